package dev.keelson.client.internal.editing;

import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.editing.log.EditLog;
import dev.keelson.client.internal.editing.log.RecordedEdit;
import dev.keelson.client.internal.editing.log.Seals;
import dev.keelson.client.internal.work.Step;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Ties a session's file to the history of the database in which its edits were made (I10). */
final class FileBinding {
  private final SessionState state;

  /** The file's commits that the cluster has not vouched for yet. */
  private volatile List<Step.Position> unverified;

  private volatile boolean isForeign;
  private volatile Cache cache;

  /** See {@link Step#origin}. */
  private long origin;

  FileBinding(SessionState state, @Nullable Step last) {
    this.state = state;
    unverified = last == null ? List.of() : last.basis();
    origin = last == null ? 0 : last.origin();
    cache = state.log.cache;
  }

  /** Whether the file belongs to another history than the session's log. */
  boolean isForeign(boolean mayAsk) {
    List<Step.Position> stored = unverified;
    if (!cache.equals(state.log.cache)
        || (!stored.isEmpty() && stored.getFirst().identity() != state.position().identity())) {
      return true;
    } else if (mayAsk && !isForeign && !stored.isEmpty()) {
      if (stored.stream().allMatch(this::isInHistory) && idsStand(stored)) {
        unverified = List.of();
      } else {
        isForeign = true;
      }
    }
    return isForeign;
  }

  /** For a file that has just been opened and is foreign: the identity of its database. */
  long identity() {
    return unverified.getFirst().identity();
  }

  /** Whether restores connect such a file's database with this one, so that ids mean the same. */
  boolean isRelatedTo(Lineage lineage) {
    return lineage.isRelatedTo(identity(), origin);
  }

  long origin() {
    return origin;
  }

  /** For a file that is not foreign. */
  void learnOrigin() {
    if (origin == 0) {
      origin = Lineage.ask(state.shared, state.log.cache).origin();
    }
  }

  /** For a file that has nothing of another history left. */
  void moveToPresent() {
    origin = 0;
    unverified = List.of();
    cache = state.log.cache;
    isForeign = false;
  }

  /** See {@link Step#basis}. */
  List<Step.Position> basis() {
    if (isForeign(false) && !unverified.isEmpty()) {
      return unverified;
    }
    Step.Position now = state.position();
    return Stream.concat(
            unverified.stream()
                .filter(old -> old.epoch() != now.epoch() || old.number() > now.number()),
            Stream.of(now))
        .toList();
  }

  /** A rollback that loses no commit may still lose the handing out of the file's pages. */
  private boolean idsStand(List<Step.Position> stored) {
    EditLog log = state.log;
    if (log.isEmpty()) {
      return true;
    }
    long epoch = state.position().epoch();
    Lineage lineage = Lineage.ask(state.shared, state.log.cache);
    return log.edits().stream().allMatch(edit -> idsStand(edit, lineage))
        && (stored.stream().allMatch(each -> each.epoch() == epoch)
            || lineage.rights().isRestricted() // It adopts no seals.
            || !state.shared.runner.read(log.cache, view -> Seals.haveMoved(view, log)));
  }

  private static boolean idsStand(RecordedEdit edit, Lineage lineage) {
    return !lineage.hasLostSeal(edit)
        && LongStream.of(edit.objects.created().toArray())
            .noneMatch(id -> lineage.mustMove(edit, id));
  }

  private boolean isInHistory(Step.Position stored) {
    state.readIndex();
    Step.Position now = state.position();
    return stored.epoch() == now.epoch()
        ? stored.number() <= now.number()
        : state.shared.session.historyContains(
            stored.identity(), stored.epoch(), stored.number(), state.shared.fetcher.newDeadline());
  }
}
