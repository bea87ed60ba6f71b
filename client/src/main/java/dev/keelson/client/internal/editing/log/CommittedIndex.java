package dev.keelson.client.internal.editing.log;

import dev.keelson.client.View;
import dev.keelson.client.internal.cache.StoredVersions;
import dev.keelson.client.internal.index.Entries;
import dev.keelson.client.internal.index.IndexId;
import dev.keelson.client.internal.index.KeyRange;
import dev.keelson.client.internal.index.Tree;
import dev.keelson.client.internal.index.TreeScan;
import dev.keelson.client.internal.view.BaseView;
import java.util.Collection;
import java.util.function.LongSupplier;

/** The committed entries of an index, or the committed roots, as one view sees them. */
public interface CommittedIndex {
  /**
   * A scan of a range.
   *
   * @param lastLeaf gives the leaf that was read last, or 0
   */
  record LeafScan(Entries.Scan entries, LongSupplier lastLeaf) {}

  static CommittedIndex of(View view, IndexId index) {
    return index.equals(RootIndex.ID)
        ? new RootIndex((BaseView) view)
        : new OfTree(new Tree(view, index));
  }

  /** The leaf where a key is or would be. */
  Tree.Stored leafFor(Object key);

  LeafScan scan(KeyRange range, boolean ascending);

  /** Brings the leaves of these ascending keys into the cache. */
  void prefetchLeaves(Collection<Object> keys);

  /** The length of a leaf's object. */
  int storedBytes(long leaf);

  /** The commit that last wrote a leaf. */
  long version(long leaf);

  /** An index, a set, or a stripe of a table's index. */
  record OfTree(Tree tree) implements CommittedIndex {
    @Override
    public Tree.Stored leafFor(Object key) {
      return tree.leafFor(key);
    }

    @Override
    public LeafScan scan(KeyRange range, boolean ascending) {
      TreeScan scan = tree.scan(range, ascending);
      return new LeafScan(scan, scan::leafId);
    }

    @Override
    public void prefetchLeaves(Collection<Object> keys) {
      tree.prefetchLeaves(keys);
    }

    @Override
    public int storedBytes(long leaf) {
      return tree.storedBytes(leaf);
    }

    @Override
    public long version(long leaf) {
      return StoredVersions.of(tree.view(), leaf);
    }
  }
}
