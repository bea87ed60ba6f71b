package dev.keelson.client.internal.txn;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * A session's saves that were in doubt and may still be repeated. The session's lock guards it.
 *
 * <p>The next save is told of one, whoever makes it. But only a repeat of its body, or a save on
 * its own thread, ends it: an autosave must not make a repeat look like new work.
 */
final class UntoldSaves {
  /** The body is the one that it ran after the edits. */
  record Untold(SaveAttempt save, Object body, Object thread) {}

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
    Optional<Untold> own = find(isRepeated).or(() -> find(save -> save.thread.equals(thread)));
    own.ifPresent(saves::remove);
    return own.or(() -> any);
  }

  private Optional<Untold> find(Predicate<Untold> test) {
    return saves.stream().filter(test).findFirst();
  }

  private static boolean hasCommitted(Untold untold) {
    return untold.save.state instanceof SaveAttempt.Committed;
  }
}
