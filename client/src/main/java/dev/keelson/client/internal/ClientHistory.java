package dev.keelson.client.internal;

import dev.keelson.client.Commit;
import dev.keelson.client.History;
import dev.keelson.client.LimitExceededException;
import dev.keelson.client.Snapshot;
import dev.keelson.client.internal.cache.Copy;
import dev.keelson.client.internal.txn.Undo;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.client.internal.view.CommitLog;
import dev.keelson.client.internal.view.PastReads;
import dev.keelson.client.internal.view.PastView;
import dev.keelson.client.internal.view.Revisions;
import dev.keelson.client.internal.view.Timeline;
import dev.keelson.protocol.CommitRecord;
import dev.keelson.protocol.Limits;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A client's {@link History}. A commit number means nothing in another database, so no call starts
 * afresh if the database is replaced.
 */
final class ClientHistory implements History {
  private final Client client;

  ClientHistory(Client client) {
    this.client = client;
  }

  @Override
  public long newest() {
    return reads().newest();
  }

  @Override
  public long oldest() {
    return new CommitLog(reads()).oldest();
  }

  @Override
  public long commitAt(Instant time) {
    return new Timeline(reads()).commitAt(time);
  }

  @Override
  public Snapshot asOf(long commit) {
    return PastView.open(reads(), commit);
  }

  @Override
  public Commit commit(long number) {
    return new CommitLog(reads()).commit(number);
  }

  @Override
  public Stream<Commit> commitsAfter(long number) {
    return new CommitLog(reads()).after(number);
  }

  @Override
  public Follower follow(long after) {
    return new CommitLog(reads()).follow(after);
  }

  @Override
  public List<Change> changes(long commit) {
    return changes(reads(), commit, Long.MAX_VALUE).stream()
        .filter(each -> BaseView.isObject(each.id()))
        .toList();
  }

  @Override
  public Stream<Revision> versions(long id) {
    return Revisions.of(reads(), id);
  }

  @Override
  public long undo(long commit) {
    client.bodies.checkOutside("undo");
    if (commit == Commit.NONE) {
      throw new IllegalArgumentException(
          "There is no commit 0 to undo. A write or save returns 0 if it wrote nothing.");
    }
    PastReads reads = reads();
    List<Change> changes = changes(reads, commit, Limits.TRANSACTION_BYTES);
    return client
        .runner
        .update(reads.cache(), tx -> Undo.apply(tx, commit, changes))
        .commitNumber();
  }

  /** The limit is on the earlier values, since a commit may have deleted any amount. */
  private static List<Change> changes(PastReads reads, long commit, long limitBytes) {
    CommitRecord record = new CommitLog(reads).record(commit);
    long[] ids =
        LongStream.concat(Arrays.stream(record.written()), Arrays.stream(record.deleted()))
            .sorted()
            .toArray();
    Map<Long, Copy> before = new HashMap<>();
    long[] bytes = {0};
    reads.forEachObject(
        commit - 1,
        ids,
        (id, copy) -> {
          before.put(id, copy);
          bytes[0] += copy.value() instanceof byte[] value ? value.length : 0;
          if (bytes[0] > limitBytes) {
            throw new LimitExceededException(
                ("Commit %d replaced or deleted over %d bytes, which is more than a transaction can"
                        + " write. Nothing was changed. The values can be read as of commit %d.")
                    .formatted(commit, limitBytes, commit - 1));
          }
        });
    Map<Long, Copy> after = reads.objects(commit, ids);
    return Arrays.stream(ids)
        .mapToObj(
            id ->
                new Change(
                    id,
                    before.getOrDefault(id, Copy.NEVER_USED).value(),
                    after.getOrDefault(id, Copy.NEVER_USED).value()))
        .toList();
  }

  private PastReads reads() {
    return new PastReads(client.session, client.fetcher, client.session.cache());
  }
}
