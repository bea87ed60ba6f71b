package dev.keelson.client.internal.editing.log;

import java.util.ArrayDeque;
import java.util.Arrays;

/**
 * A session's last saves in one history of the database. They tell whether a colleague has changed
 * an object since an edit that has left the session. Forgetting one can only add clashes.
 */
final class OwnSaves {
  /** They take 256 KiB. */
  private static final int MOST_WRITES = 1 << 14;

  /** What a save weighs beside its writes. */
  private static final int WRITES_A_SAVE = 8;

  private record Save(SaveAttempt.Replaced replaced, long commit) {
    int weight() {
      return WRITES_A_SAVE + replaced.ids().length;
    }
  }

  /** An edit that has this was made in the same history. It keeps no save alive. */
  final Object history = new Object();

  private final ArrayDeque<Save> saves = new ArrayDeque<>();
  private long weight;

  void add(SaveAttempt.Replaced replaced, long commit) {
    saves.addLast(new Save(replaced, commit));
    weight += saves.getLast().weight();
    while (weight > MOST_WRITES) {
      weight -= saves.removeFirst().weight();
    }
  }

  /** See {@link SaveAttempt#countsAsShown}. */
  long countsAsShown(long id, long version) {
    long shown = version;
    for (Save save : saves) {
      int index = Arrays.binarySearch(save.replaced.ids(), id);
      if (index >= 0 && save.replaced.versions()[index] <= shown) {
        shown = Math.max(shown, save.commit);
      }
    }
    return shown;
  }
}
