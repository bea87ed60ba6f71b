package dev.keelson.client.internal.editing;

import dev.keelson.client.NoSuchObjectException;
import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.client.internal.editing.log.EntryRead;
import dev.keelson.client.internal.editing.log.ShownEntries;
import dev.keelson.client.internal.index.Entry;
import dev.keelson.client.internal.index.IndexId;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Tells whether an edit is about to replace an entry that the user has not seen. */
record UnseenEntries(ShownEntries shown, Accepted accepted, Past past) {
  /** Each takes a few round trips. Past these the key clashes. */
  private static final int MOST_LEAF_VERSIONS = 100;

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
      return sight.id() == EntryRead.UNKNOWN ? null : sight;
    } else if (found == Entry.NONE && !shown.mayHaveShownEntry(index, key)) {
      return null;
    }
    try {
      return earlierEntry(index, key, found, leafVersion.getAsLong(), sight);
    } catch (SnapshotTooOldException | NoSuchObjectException e) {
      return sight;
    }
  }

  /**
   * A forgotten key was shown at the sight's commit or at any later one. So its entry counts as
   * seen only if each version of its leaf since then has had it.
   */
  private ShownEntries.@Nullable Sight earlierEntry(
      IndexId index, Object key, long found, long leafVersion, ShownEntries.Sight forgotten) {
    long since = leafVersion;
    for (int versions = 0; since > forgotten.asOf(); versions++) {
      if (versions == MOST_LEAF_VERSIONS) {
        return forgotten;
      }
      long commit = since - 1;
      Past.Leaf leaf = past.leafFor(index, commit, key);
      if (leaf.node().idOf(key) != found) {
        return new ShownEntries.Sight(leaf.node().idOf(key), commit, false);
      }
      since = leaf.version();
    }
    return null;
  }
}
