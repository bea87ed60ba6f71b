package dev.keelson.client.internal.index;

import java.util.NavigableMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One index as one view sees it. Calls must not overlap. */
public interface Entries {
  /** Gives the entries of a range, and reads only as far as it has been asked. */
  interface Scan {
    /** The next entry, or null at the end. It sees each change that was made ahead of it. */
    @Nullable Entry next();

    /**
     * The next entry if giving it takes no call of the view, or else null. It may overlap calls.
     */
    default @Nullable Entry nextAtHand() {
      return null;
    }

    /** Has it tell of each stored node before it reads that. Call it before {@link #next}. */
    default void tellOfNodes(LongConsumer listener) {}

    /** Has it fetch together with other scans. Call it before {@link #next}. */
    default void share(Lookahead lookahead) {}

    /** Is told that all of its entries will be asked for, so that it may fetch them at once. */
    default void expectAll() {}

    /**
     * Lets a search leave out the entries at which its caller would only skip. An edit's scans do
     * not, since what they record is stored, and compared by other releases.
     */
    default void leaveOutUnwanted() {}
  }

  /** The id under a key, or {@link Entry#NONE}. */
  long get(Object key);

  Scan scan(KeyRange range, boolean ascending);

  /** Gives each key this id, or removes it for {@link Entry#NONE}. That counts as reading it. */
  void change(NavigableMap<Object, Long> changes);

  /** Deletes the index. */
  void delete();
}
