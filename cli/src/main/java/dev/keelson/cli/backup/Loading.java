package dev.keelson.cli.backup;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.Transaction;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Write;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/**
 * One run's loading of a restore's batches, many at a time, each as a transaction of blind writes.
 *
 * <p>Every run sets the root {@link Restore#UNFINISHED} to a mark of its own, and each of its
 * transactions reads that root. So nothing that an earlier run still has in flight can commit over
 * a later file's values, or over what users write once the restore has ended.
 */
final class Loading {
  /** A batch spends most of its time waiting for credit, disks and the sequencer. */
  private static final int BATCHES_PER_CONNECTION = 4;

  /** The mark is saved about this many times, and at least once in {@link #MAX_UNSAVED} batches. */
  private static final int SAVES = 20;

  private static final int MAX_UNSAVED = 512;

  private final long markId;
  private final RestoreMark mark;
  private final Meter meter;
  private final List<BackupIndex.Entry> batches = new ArrayList<>();

  /** Where each file's batches end. */
  private final List<Integer> ends = new ArrayList<>();

  private final BitSet loaded = new BitSet();
  private int saved;
  private long objects;
  private long bytes;

  Loading(List<BackupIndex> files, long markId, RestoreMark mark, Meter meter) {
    this.markId = markId;
    this.mark = mark;
    this.meter = meter;
    for (BackupIndex file : files) {
      batches.addAll(file.interleaved(mark.shards()));
      ends.add(batches.size());
    }
    saved = mark.batches();
    loaded.set(0, saved);
    batches.subList(0, saved).forEach(this::count);
  }

  /**
   * A file begins only when the one before it is loaded, since it may replace that one's values.
   */
  void run(ClientOptions cluster, Reply.Described target) throws IOException {
    for (int end : ends) {
      int from = loaded.nextClearBit(0);
      Workers.run(
          cluster,
          target,
          BATCHES_PER_CONNECTION,
          IntStream.range(from, end).boxed().toList(),
          this::load);
    }
  }

  void checkOwnership(Transaction transaction) {
    if (!transaction.root(Restore.UNFINISHED).equals(OptionalLong.of(markId))) {
      throw new KeelsonException("Another run of this restore has taken over.");
    }
  }

  private void load(AdminClient worker, int batch) {
    BackupIndex.Entry entry = batches.get(batch);
    synchronized (this) {
      count(entry);
      meter.passed(objects, bytes);
    }
    try {
      worker.load(writesOf(entry.read()), this::checkOwnership);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    onLoaded(batch)
        .ifPresent(
            count ->
                worker
                    .database()
                    .write(
                        transaction -> {
                          checkOwnership(transaction);
                          transaction.overwrite(markId, mark.at(count).encode());
                        }));
  }

  /** Returns how many batches the mark should show, if it is time to save it. */
  private synchronized OptionalInt onLoaded(int batch) {
    loaded.set(batch);
    int count = loaded.nextClearBit(0);
    if (count - saved < Math.clamp(batches.size() / SAVES, 1, MAX_UNSAVED)) {
      return OptionalInt.empty();
    }
    saved = count;
    return OptionalInt.of(count);
  }

  private void count(BackupIndex.Entry entry) {
    objects += entry.objects();
    bytes += entry.bytes();
  }

  private static List<Write> writesOf(Section.Changes changes) {
    List<Write> writes = new ArrayList<>(changes.items().size() + changes.deleted().length);
    changes
        .items()
        .forEach(item -> writes.add(new Write(item.id(), Write.Kind.BLIND, item.value())));
    Arrays.stream(changes.deleted())
        .forEach(id -> writes.add(new Write(id, Write.Kind.DELETE, new byte[0])));
    return writes;
  }
}
