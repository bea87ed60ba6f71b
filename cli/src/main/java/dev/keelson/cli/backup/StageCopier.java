package dev.keelson.cli.backup;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.Snapshot;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Version;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Writes the changes that take a file's shards from one commit to another, several at a time. */
record StageCopier(
    ClientOptions cluster, Reply.Described ledger, Preamble preamble, BackupWriter writer) {
  private static final int SHARDS_PER_CONNECTION = 2;
  private static final int READS_AT_ONCE = 1024;

  /**
   * Goes on where the writer stands. It goes back in time if a baseline was given to a commit from
   * before an increment's base. The history may no longer have that base, so it writes the earlier
   * value of all that has changed up to the backup's own commit.
   */
  void copy(long from, Snapshot to) throws IOException {
    Section.Header header = preamble.header();
    long target = to.commitNumber();
    Workers.run(
        () -> AdminClient.connect(cluster),
        ledger,
        SHARDS_PER_CONNECTION,
        IntStream.range(0, header.nextPages().size())
            .filter(preamble.part()::holds)
            .boxed()
            .toList(),
        (worker, shard) -> {
          if (from <= target) {
            worker.scan(target, writer.nextId(shard), from, writer::add);
          } else {
            worker.scan(
                header.commitNumber(), writer.nextId(shard), target, later -> putBack(later, to));
          }
        });
  }

  private void putBack(List<Version> later, Snapshot earlier) {
    List<Section.Item> items = new ArrayList<>();
    LongStream.Builder deleted = LongStream.builder();
    long bytes = 0;
    for (List<Version> some :
        later.stream().gather(Gatherers.windowFixed(READS_AT_ONCE)).toList()) {
      long[] ids = some.stream().mapToLong(Version::id).toArray();
      earlier.prefetch(ids);
      for (long id : ids) {
        byte[] value = earlier.get(id);
        if (value != null) {
          items.add(new Section.Item(id, value));
          bytes += value.length;
        } else {
          deleted.add(id);
        }
        if (bytes >= BackupWriter.BATCH_BYTES) {
          writer.append(new Section.Changes(items, deleted.build().toArray()));
          items.clear();
          deleted = LongStream.builder();
          bytes = 0;
        }
      }
    }
    writer.append(new Section.Changes(items, deleted.build().toArray()));
  }
}
