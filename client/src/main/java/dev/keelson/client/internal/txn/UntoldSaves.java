package dev.keelson.client.internal.txn;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * A session's saves that were in doubt and may still be repeated. The session's lock guards it.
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
  record Untold(SaveAttempt save, Object body, Object thread, boolean isOvertaken) {
    Untold overtaken() {
      return new Untold(save, body, thread, true);
    }
  }

  private final List<Untold> saves = new ArrayList<>();
  private Optional<Untold> forNextSave = Optional.empty();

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
    Optional<Untold> own =
        find(isRepeated).or(() -> find(save -> !save.isOvertaken && thread.equals(save.thread)));
    own.ifPresent(saves::remove);
    own.filter(isRepeated.negate()).ifPresent(told -> saves.add(told.overtaken()));
    return own.or(() -> any);
  }

  private Optional<Untold> find(Predicate<Untold> test) {
    return saves.stream().filter(test).findFirst();
  }

  private static boolean hasCommitted(Untold untold) {
    return untold.save.state instanceof SaveAttempt.Committed;
  }
}
