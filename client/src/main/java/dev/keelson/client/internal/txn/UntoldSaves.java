package dev.keelson.client.internal.txn;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;

/**
 * A session's saves that were in doubt and may still be repeated. Changing it takes the session's
 * lock.
 *
 * <p>The next save is told of one, whoever makes it, and so is the next on its own thread. But only
 * a repeat of its body, or an edit on its thread, ends it: an autosave or another thread's edit
 * must not make a repeat look like new work.
 */
final class UntoldSaves {
  /**
   * @param body the one that it ran after the edits
   * @param thread the one that made it
   * @param isOvertaken whether a save of the same body may now also be meant as new work
   */
  record Untold(
      SaveAttempt save, String transactionId, Object body, Object thread, boolean isOvertaken) {
    Untold overtaken() {
      return new Untold(save, transactionId, body, thread, true);
    }
  }

  private final List<Untold> saves = new CopyOnWriteArrayList<>();
  private volatile Optional<Untold> forNextSave = Optional.empty();

  void add(Untold save) {
    saves.add(save);
    forNextSave = Optional.of(save);
  }

  /**
   * The thread that has made an edit means new work by its next save. Others may not know of it.
   */
  void onEdit(Object thread) {
    saves.removeIf(save -> thread.equals(save.thread));
    saves.replaceAll(Untold::overtaken);
    forNextSave = Optional.empty();
  }

  void clear() {
    saves.clear();
    forNextSave = Optional.empty();
  }

  /** The one that has committed and that a save on this thread is to be told of, if any. */
  Optional<Untold> take(Object thread, Predicate<Untold> isRepeated) {
    Optional<Untold> any = forNextSave.filter(UntoldSaves::hasCommitted);
    forNextSave = Optional.empty();
    saves.removeIf(save -> !hasCommitted(save));
    Optional<Untold> own = find(isRepeated).or(() -> ownOf(thread));
    own.ifPresent(saves::remove);
    own.filter(isRepeated.negate()).ifPresent(told -> saves.add(told.overtaken()));
    return own.or(() -> any);
  }

  /** The one that may have committed and that a save without a body on this thread repeats. */
  Optional<Untold> dueTo(Object thread) {
    return ownOf(thread).or(() -> forNextSave.filter(UntoldSaves::mayHaveCommitted));
  }

  /** The first that may have committed and passes a test. */
  Optional<Untold> find(Predicate<Untold> test) {
    return saves.stream().filter(UntoldSaves::mayHaveCommitted).filter(test).findFirst();
  }

  private Optional<Untold> ownOf(Object thread) {
    return find(save -> !save.isOvertaken && thread.equals(save.thread));
  }

  private static boolean mayHaveCommitted(Untold untold) {
    return !(untold.save.state instanceof SaveAttempt.Lost);
  }

  private static boolean hasCommitted(Untold untold) {
    return untold.save.state instanceof SaveAttempt.Committed;
  }
}
