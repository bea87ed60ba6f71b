package dev.keelson.client.internal.view;

import dev.keelson.client.Commit;
import dev.keelson.client.History.Revision;
import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.client.internal.cache.Copy;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Walks back through an object's versions. They and their commits are fetched in batches, which
 * grow as the reader goes on.
 */
public final class Revisions {
  private static final int FIRST_BATCH = 32;
  private static final int GROWTH = 8;

  private final PastReads reads;
  private final long id;

  /** The next versions to give, and the commits of the first of them. */
  private final ArrayDeque<Copy> versions = new ArrayDeque<>();

  private final ArrayDeque<Commit> commits = new ArrayDeque<>();
  private int batch = FIRST_BATCH;

  private Revisions(PastReads reads, long id) {
    this.reads = reads;
    this.id = id;
    if (BaseView.isObject(id)) {
      fetchOne(reads.newest());
    }
  }

  public static Stream<Revision> of(PastReads reads, long id) {
    return Streams.until(new Revisions(reads, id)::step);
  }

  private Optional<Revision> step() {
    if (!(versions.peek() instanceof Copy copy)) {
      return Optional.empty();
    }
    boolean first = false;
    try {
      first = versions.size() == 1 && !fetchMany(copy.number() - 1) && !fetchOne(copy.number() - 1);
    } catch (SnapshotTooOldException ignored) {
      // The history ends here.
    }
    if (commits.isEmpty()) {
      commits.addAll(
          new CommitLogReader(reads).some(versions.stream().mapToLong(Copy::number).toArray()));
    }
    versions.remove();
    return Optional.of(
        new Revision(copy.number(), copy.value(), Optional.ofNullable(commits.poll()), first));
  }

  /** Finds none if the next one is large, or was made long before this commit. */
  private boolean fetchMany(long through) {
    Request request = new Request.Versions(id, through, batch);
    batch = Math.min(batch * GROWTH, Limits.LOG_COMMITS);
    return versions.addAll(
        reads.call(through, request, Reply.Scanned.class).versions().stream()
            .map(version -> Copy.of(version, null))
            .toList());
  }

  /** Returns whether the object had a version at this commit. */
  private boolean fetchOne(long commit) {
    return reads.objects(commit, id).get(id) instanceof Copy copy && versions.add(copy);
  }
}
