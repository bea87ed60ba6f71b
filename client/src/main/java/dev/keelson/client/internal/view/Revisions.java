package dev.keelson.client.internal.view;

import dev.keelson.client.Commit;
import dev.keelson.client.History.Revision;
import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.client.internal.cache.Copy;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Walks back through an object's versions: each is what was there just before the next. */
public final class Revisions {
  private final PastReads reads;
  private final long id;
  private @Nullable Copy next;

  private Revisions(PastReads reads, long id) {
    this.reads = reads;
    this.id = id;
    next = BaseView.isObject(id) ? reads.objects(reads.newest(), id).get(id) : null;
  }

  public static Stream<Revision> of(PastReads reads, long id) {
    return Streams.until(new Revisions(reads, id)::step);
  }

  private Optional<Revision> step() {
    if (!(next instanceof Copy copy)) {
      return Optional.empty();
    }
    Optional<Commit> commit = Optional.empty();
    boolean first = false;
    try {
      commit = Optional.of(new CommitLog(reads).commit(copy.number()));
    } catch (SnapshotTooOldException ignored) {
      // The version is still current, or was when the history begins.
    }
    try {
      next = reads.objects(copy.number() - 1, id).get(id);
      first = next == null;
    } catch (SnapshotTooOldException e) {
      next = null;
    }
    return Optional.of(new Revision(copy.number(), copy.value(), commit, first));
  }
}
