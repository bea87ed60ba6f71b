package dev.keelson.client.internal.view;

import dev.keelson.client.Commit;
import dev.keelson.client.History.Revision;
import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.client.internal.cache.Copy;
import dev.keelson.client.internal.cache.ValueFormat;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Walks back through an object's versions. They and their commits are fetched in batches, which
 * grow as the reader goes on. The changes of a structure's parts are found one at a time.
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

  /** All versions after this commit have been given. */
  private long through;

  /** The parts under the next of the {@link #versions}, once they have been looked for. */
  private @Nullable StructureParts parts;

  private boolean hasGivenAny;

  private Revisions(PastReads reads, long id) {
    this.reads = reads;
    this.id = id;
    if (BaseView.isObject(id)) {
      through = reads.newest();
      fetchOne(through);
    }
  }

  public static Stream<Revision> of(PastReads reads, long id) {
    return Streams.until(new Revisions(reads, id)::step);
  }

  private Optional<Revision> step() {
    if (!(versions.peek() instanceof Copy copy)) {
      return Optional.empty();
    }
    long changed;
    try {
      changed = lastChangeOfParts(copy);
    } catch (SnapshotTooOldException e) {
      if (!hasGivenAny) {
        throw e;
      }
      return Optional.empty();
    }
    Revision next = changed > copy.number() ? ofParts(copy, changed) : take(copy);
    through = next.number() - 1;
    hasGivenAny = true;
    return Optional.of(next);
  }

  /** Is 0 for an ordinary object. */
  private long lastChangeOfParts(Copy root) {
    if (parts == null) {
      ValueFormat format = reads.format();
      parts = new StructureParts(format, StructureParts.listedByRoot(format, id, root.value()));
    }
    parts.forgetAfter(through);
    return parts.read((ids, found) -> reads.forEachObject(through, ids, found));
  }

  private Revision ofParts(Copy root, long number) {
    Optional<Commit> commit =
        new CommitLogReader(reads).some(new long[] {number}).stream().findFirst();
    return new Revision(number, Objects.requireNonNull(root.value()).clone(), commit, false);
  }

  private Revision take(Copy copy) {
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
    parts = null;
    return new Revision(copy.number(), copy.value(), Optional.ofNullable(commits.poll()), first);
  }

  /** Finds none if the next one is large, or was made long before this commit. */
  private boolean fetchMany(long commit) {
    Request request = new Request.Versions(id, commit, batch);
    batch = Math.min(batch * GROWTH, Limits.LOG_COMMITS);
    return versions.addAll(
        reads.call(commit, request, Reply.Scanned.class).versions().stream()
            .map(version -> Copy.of(version, null))
            .toList());
  }

  /** Returns whether the object had a version at this commit. */
  private boolean fetchOne(long commit) {
    return reads.objects(commit, id).get(id) instanceof Copy copy && versions.add(copy);
  }
}
