package dev.keelson.client.internal.txn;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A session's saves that were in doubt and may still be repeated. The session's lock guards it.
 *
 * <p>The next save is told of one, whoever makes it, and so is the next on its own thread. But only
 * a repeat of its body ends it: an autosave must not make a repeat look like new work.
 */
final class UntoldSaves {
  /**
   * @param body the one that it ran after the edits
   * @param thread the one that made it, or null once that has been told of it by another save
   */
  record Untold(SaveAttempt save, Object body, @Nullable Object thread) {}

  private final List<Untold> saves = new ArrayList<>();
  private Optional<Untold> forNextSave = Optional.empty();

  void add(Untold save) {
    saves.add(save);
    forNextSave = Optional.of(save);
  }

  /** After a further edit, any save is a new one. */
  void clear() {
    saves.clear();
    forNextSave = Optional.empty();
  }

  /** The one that has committed and that a save on this thread is to be told of, if any. */
  Optional<Untold> take(Object thread, Predicate<Untold> isRepeated) {
    Optional<Untold> any = forNextSave.filter(UntoldSaves::hasCommitted);
    forNextSave = Optional.empty();
    saves.removeIf(save -> !hasCommitted(save));
    Optional<Untold> own = find(isRepeated).or(() -> find(save -> thread.equals(save.thread)));
    own.ifPresent(saves::remove);
    own.filter(isRepeated.negate())
        .ifPresent(told -> saves.add(new Untold(told.save, told.body, null)));
    return own.or(() -> any);
  }

  private Optional<Untold> find(Predicate<Untold> test) {
    return saves.stream().filter(test).findFirst();
  }

  private static boolean hasCommitted(Untold untold) {
    return untold.save.state instanceof SaveAttempt.Committed;
  }
}
