package dev.keelson.client.internal.editing;

import dev.keelson.client.EditingSession.Clash;
import dev.keelson.client.EditingSession.EntryChange;
import dev.keelson.client.View;
import dev.keelson.client.internal.editing.log.CommittedIndex;
import dev.keelson.client.internal.editing.log.EntryRead;
import dev.keelson.client.internal.index.IndexId;
import dev.keelson.client.internal.index.Tree;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Bisects the history for the commit that gave a key its present entry. The last commit to write
 * its leaf is the first guess, but that may have changed another key.
 */
final class EntrySearch {
  /** Most leaves are written seldom, so a few steps back beat a bisection of all commits. */
  private static final int MOST_STEPS_BACK = 8;

  private final IndexId index;
  private final EntryChange entry;

  /** The key had another entry as of {@code low}, and has the present one as of {@code high}. */
  private long low;

  private long high;

  /** How often it has looked just before the last write of the leaf. */
  private int stepsBack;

  EntrySearch(Clash clash, EntryChange entry) {
    this.entry = entry;
    index = new IndexId(clash.id(), clash.type());
    high = clash.currentVersion();
    boolean isKnownToDiffer =
        entry.readId() != EntryRead.UNKNOWN && entry.readId() != entry.currentId();
    low = isKnownToDiffer ? clash.versionRead() : high;
  }

  /** Narrows every search whose range has this commit, since a snapshot costs round trips. */
  static void probe(List<EntrySearch> searches, long commit, View then) {
    Map<IndexId, List<EntrySearch>> byIndex =
        searches.stream()
            .filter(search -> search.spans(commit))
            .collect(
                Collectors.groupingBy(
                    search -> search.index, LinkedHashMap::new, Collectors.toList()));
    byIndex.forEach(
        (index, some) -> {
          CommittedIndex tree = CommittedIndex.of(then, index);
          TreeSet<Object> keys = new TreeSet<>();
          some.forEach(search -> keys.add(search.entry.key()));
          tree.prefetchLeaves(keys);
          some.forEach(search -> search.narrow(tree, commit));
        });
  }

  boolean isOver() {
    return high <= low + 1;
  }

  boolean spans(long commit) {
    return low < commit && commit < high;
  }

  long nextProbe() {
    return stepsBack < MOST_STEPS_BACK ? high - 1 : low + (high - low) / 2;
  }

  /** The commit, or 0 if it has not been found. */
  long found() {
    return high == low + 1 ? high : 0;
  }

  private void narrow(CommittedIndex then, long commit) {
    stepsBack += commit == high - 1 ? 1 : 0;
    Tree.Stored leaf = then.leafFor(entry.key());
    if (leaf.node().idOf(entry.key()) == entry.currentId()) {
      high = then.version(leaf.id());
    } else {
      low = commit;
    }
  }
}
