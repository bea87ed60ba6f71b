package dev.keelson.client.internal.editing;

import dev.keelson.client.NoSuchObjectException;
import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.client.internal.index.Entry;
import dev.keelson.client.internal.index.IndexId;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Tells whether an edit is about to replace an entry that the user has not seen. */
record UnseenEntries(ShownEntries shown, Accepted accepted, Past past) {
  /**
   * What the display showed under the key, if that is not what the edit has found. Otherwise null.
   *
   * @param leafVersion a commit since which the entry has been as it was found
   */
  ShownEntries.@Nullable Sight sightOtherThan(
      IndexId index, Object key, long found, LongSupplier leafVersion) {
    ShownEntries.Sight sight = shown.of(index, key);
    if (sight == null || sight.id() == found || accepted.has(index.root(), key, found)) {
      return null;
    } else if (!sight.isForgotten()) {
      return sight;
    } else if (leafVersion.getAsLong() <= sight.asOf()) {
      return null;
    }
    try {
      long then = past.tree(index, sight.asOf()).get(key);
      return then == found ? null : new ShownEntries.Sight(then, sight.asOf(), false);
    } catch (SnapshotTooOldException | NoSuchObjectException e) {
      return found == Entry.NONE ? null : sight; // Without an entry there is none to overwrite.
    }
  }
}
