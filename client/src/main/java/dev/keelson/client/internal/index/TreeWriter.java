package dev.keelson.client.internal.index;

import org.jspecify.annotations.Nullable;

/**
 * Changes a {@link Tree} within one transaction.
 *
 * <p>A node is written only if it changes, so most writes touch one leaf. The root keeps its id for
 * life: it grows by pushing its entries down, and shrinks by pulling its last child's up.
 */
public final class TreeWriter {
  /** The most entries in a node. Small nodes keep writers apart and commits short. */
  public static final int MAX_ENTRIES = 64;

  /** The fewest entries in a node other than the root, unless it was split as contested. */
  public static final int MIN_ENTRIES = MAX_ENTRIES / 4;

  /** How full a bulk load leaves nodes, so that the next single puts do not all split one. */
  private static final int FILL_ENTRIES = MAX_ENTRIES * 3 / 4;

  /** A leaf on which writers meet is split if it has this many. */
  private static final int CONTESTED_ENTRIES = 6;

  private final Tree nodes;
  private final long root;

  /** How many of the keys to remove have been dealt with. */
  private int removed;

  TreeWriter(Tree nodes) {
    this.nodes = nodes;
    this.root = nodes.root();
  }

  /** Adds or replaces the entries of a leaf of any size. */
  void putAll(Node entries) {
    Node top = insert(root, entries);
    if (top == null) {
      return;
    }
    for (int pieces = piecesOf(top, root, 0, entries.key(0));
        pieces > 1;
        pieces = piecesFor(top.size())) {
      Node.Builder parent = new Node.Builder(top.height() + 1, 2);
      // Each level starts on a page of its own, so that branches ship with branches.
      store(top, top.key(0), parent, nodes.createApart(), pieces);
      top = parent.build();
    }
    nodes.put(root, top);
  }

  /** The node with the entries added under it, perhaps overfull; null if it stays as it is. */
  private @Nullable Node insert(long id, Node entries) {
    Node node = nodes.load(id);
    return node.isLeaf() ? insertInLeaf(node, entries) : insertInBranch(id, node, entries);
  }

  private static @Nullable Node insertInLeaf(Node leaf, Node entries) {
    Node.Builder merged = new Node.Builder(0, leaf.size() + entries.size());
    boolean changed = false;
    int copied = 0;
    for (int i = 0; i < entries.size(); i++) {
      int found = leaf.search(entries.key(i));
      int position = found < 0 ? -found - 1 : found;
      changed |= found < 0 || leaf.id(found) != entries.id(i);
      merged.add(leaf, copied, position);
      merged.add(found < 0 ? entries.key(i) : leaf.key(found), entries.id(i));
      copied = found < 0 ? position : position + 1;
    }
    merged.add(leaf, copied, leaf.size());
    return changed ? merged.build() : null;
  }

  private @Nullable Node insertInBranch(long id, Node branch, Node entries) {
    Node.Builder grown = new Node.Builder(branch.height(), branch.size() + 1);
    int copied = 0;
    int from = 0;
    while (from < entries.size()) {
      int child = branch.childFor(entries.key(from));
      int to = child + 1 < branch.size() ? entries.ceiling(branch.key(child + 1)) : entries.size();
      if (to <= from || child < copied) {
        throw new IllegalStateException("The keys of index " + root + " are out of order");
      }
      Node changed = insert(branch.id(child), entries.slice(from, to));
      if (changed != null) {
        grown.add(branch, copied, child);
        store(
            changed,
            branch.key(child),
            grown,
            branch.id(child),
            piecesOf(changed, branch.id(child), id, entries.key(from)));
        copied = child + 1;
      }
      from = to;
    }
    grown.add(branch, copied, branch.size());
    Node result = grown.build();
    return result.size() == branch.size() ? null : result;
  }

  /** Removes the keys of a leaf of any size, as far as they are present, one leaf at a time. */
  void removeAll(Node keys) {
    removed = 0;
    while (removed < keys.size()) {
      Node top = remove(nodes.load(root), keys, keys.size());
      if (top != null) {
        if (!top.isLeaf() && top.size() == 1) {
          long child = top.id(0);
          top = nodes.load(child);
          nodes.deleteNode(child);
        }
        nodes.put(root, top);
      }
    }
  }

  /**
   * Removes the next key, and the following ones that belong in its leaf.
   *
   * @param end the position of the first of the keys that lies beyond this node
   * @return the node without them, perhaps underfull; null if it stays as it is
   */
  private @Nullable Node remove(Node node, Node keys, int end) {
    Node.Builder rest = new Node.Builder(node.height(), node.size());
    if (node.isLeaf()) {
      int copied = 0;
      for (; removed < end; removed++) {
        int position = node.search(keys.key(removed));
        if (position >= 0) {
          rest.add(node, copied, position);
          copied = position + 1;
        }
      }
      rest.add(node, copied, node.size());
      return copied == 0 ? null : rest.build();
    }
    int child = node.childFor(keys.key(removed));
    int childEnd = child + 1 < node.size() ? keys.ceiling(node.key(child + 1)) : end;
    if (childEnd <= removed) {
      throw new IllegalStateException("The keys of index " + root + " are out of order");
    }
    Node former = nodes.load(node.id(child));
    Node changed = remove(former, keys, childEnd);
    if (changed == null) {
      return null;
    }
    if (changed.size() >= (former.isLeaf() && former.size() < MIN_ENTRIES ? 1 : MIN_ENTRIES)) {
      nodes.put(node.id(child), changed);
      return null;
    }
    // Join it with a neighbour. If the two are too much for one node, storing splits them evenly.
    int left = Math.max(0, child - 1);
    Node.Builder joined = new Node.Builder(changed.height(), MIN_ENTRIES + MAX_ENTRIES);
    for (int i = left; i <= left + 1; i++) {
      joined.add(i == child ? changed : nodes.load(node.id(i)));
    }
    nodes.deleteNode(node.id(left + 1));
    rest.add(node, 0, left);
    store(joined.build(), node.key(left), rest, node.id(left), piecesFor(joined.size()));
    rest.add(node, left + 2, node.size());
    return rest.build();
  }

  /**
   * Into how many pieces a node goes that has taken in this key, among others. A leaf on which
   * writers meet is halved, so that they meet less. If that is no chance, each entry gets a leaf.
   * Neither is any use if they all append, and a small leaf is not worth meeting on its parent.
   *
   * @param parent 0 for the root
   */
  private int piecesOf(Node node, long id, long parent, Object added) {
    int size = node.size();
    boolean splits =
        node.isLeaf()
            && size >= CONTESTED_ENTRIES
            && nodes.isContested(id)
            && node.search(added) < size - 1
            && (parent == 0 || size >= MIN_ENTRIES || !nodes.isContested(parent));
    if (!splits) {
      return piecesFor(size);
    }
    return Math.max(piecesFor(size), nodes.isCrowded(id) ? Math.min(size, MAX_ENTRIES) : 2);
  }

  private static int piecesFor(int size) {
    return size <= MAX_ENTRIES ? 1 : Math.ceilDiv(size, FILL_ENTRIES);
  }

  /**
   * Writes a node's first piece to its object and the others to new ones, and lists them in a
   * parent.
   */
  private void store(Node node, Object key, Node.Builder parent, long id, int pieces) {
    int size = node.size();
    nodes.put(id, node.slice(0, size / pieces));
    parent.add(key, id);
    long previous = id;
    for (long i = 1; i < pieces; i++) {
      Node piece = node.slice((int) (i * size / pieces), (int) ((i + 1) * size / pieces));
      previous = nodes.create(piece, i, previous);
      parent.add(piece.key(0), previous);
    }
  }

  /** Deletes every node. */
  void delete() {
    delete(root);
  }

  private void delete(long id) {
    Node node = nodes.load(id);
    if (!node.isLeaf()) {
      long[] children = node.ids(0, node.size());
      nodes.view().prefetch(children);
      for (long child : children) {
        delete(child);
      }
    }
    nodes.deleteNode(id);
  }
}
