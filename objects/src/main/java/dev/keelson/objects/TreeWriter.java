package dev.keelson.objects;

import dev.keelson.client.Transaction;
import dev.keelson.objects.NodeStore.Part;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Changes the B+tree of an {@link Index} within one transaction.
 *
 * <p>A node is written only if it changes, so most writes touch one leaf. The root keeps its id for
 * life: it grows by pushing its entries down, and shrinks by pulling its last child's up.
 */
final class TreeWriter {
  /** The most entries in a node. Small nodes keep writers apart and commits short. */
  static final int MAX_ENTRIES = 64;

  /** The fewest entries in a node other than the root. */
  static final int MIN_ENTRIES = MAX_ENTRIES / 4;

  /** How full a bulk load leaves nodes, so that the next single puts do not all split one. */
  private static final int FILL_ENTRIES = MAX_ENTRIES * 3 / 4;

  private final Transaction tx;
  private final NodeStore nodes;
  private final long root;

  TreeWriter(Transaction tx, NodeStore nodes, long root) {
    this.tx = tx;
    this.nodes = nodes;
    this.root = root;
  }

  /** Adds or replaces the entries of a leaf of any size. */
  void putAll(Node entries) {
    Node top = insert(nodes.top(root), entries);
    if (top == null) {
      return;
    }
    while (top.size() > MAX_ENTRIES) {
      Node.Builder parent = new Node.Builder(top.height() + 1, 2);
      // Each level starts on a page of its own, so that branches ship with branches.
      store(top, top.key(0), parent, nodes.createApart(tx, Node.EMPTY));
      top = parent.build();
    }
    nodes.put(tx, root, root, top);
  }

  /** The node with the entries added under it, perhaps overfull; null if it stays as it is. */
  private @Nullable Node insert(Part part, Node entries) {
    return part.node().isLeaf()
        ? insertInLeaf(part.node(), entries)
        : insertInBranch(part, entries);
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

  private @Nullable Node insertInBranch(Part part, Node entries) {
    Node branch = part.node();
    if (entries.size() > 1) {
      nodes.prefetch(
          IntStream.range(0, entries.size())
              .mapToLong(i -> branch.id(branch.childFor(entries.key(i))))
              .distinct()
              .toArray());
    }
    Node.Builder grown = new Node.Builder(branch.height(), branch.size() + 1);
    int copied = 0;
    int from = 0;
    while (from < entries.size()) {
      int child = branch.childFor(entries.key(from));
      int to = child + 1 < branch.size() ? entries.ceiling(branch.key(child + 1)) : entries.size();
      if (to <= from || child < copied) {
        throw new IllegalStateException("The keys of index " + root + " are out of order");
      }
      Node changed = insert(nodes.child(root, part, child), entries.slice(from, to));
      if (changed != null) {
        grown.add(branch, copied, child);
        store(changed, branch.key(child), grown, branch.id(child));
        copied = child + 1;
      }
      from = to;
    }
    grown.add(branch, copied, branch.size());
    Node result = grown.build();
    return result.size() == branch.size() ? null : result;
  }

  /** Removes a key that is present. */
  void remove(Object key) {
    Node top = remove(nodes.top(root), key);
    if (top == null) {
      return;
    }
    if (!top.isLeaf() && top.size() == 1) {
      long child = top.id(0);
      top = nodes.load(child);
      nodes.delete(tx, root, child);
    }
    nodes.put(tx, root, root, top);
  }

  /** The node without the key under it, perhaps underfull; null if it stays as it is. */
  private @Nullable Node remove(Part part, Object key) {
    Node node = part.node();
    Node.Builder rest = new Node.Builder(node.height(), node.size());
    if (node.isLeaf()) {
      int position = node.search(key);
      rest.add(node, 0, position);
      rest.add(node, position + 1, node.size());
      return rest.build();
    }
    int child = node.childFor(key);
    Node changed = remove(nodes.child(root, part, child), key);
    if (changed == null) {
      return null;
    }
    if (changed.size() >= MIN_ENTRIES) {
      nodes.put(tx, root, node.id(child), changed);
      return null;
    }
    // Join it with a neighbour. If the two are too much for one node, storing splits them evenly.
    int left = Math.max(0, child - 1);
    Node.Builder joined = new Node.Builder(changed.height(), MIN_ENTRIES + MAX_ENTRIES);
    for (int i = left; i <= left + 1; i++) {
      joined.add(i == child ? changed : nodes.child(root, part, i).node());
    }
    nodes.delete(tx, root, node.id(left + 1));
    rest.add(node, 0, left);
    store(joined.build(), node.key(left), rest, node.id(left));
    rest.add(node, left + 2, node.size());
    return rest.build();
  }

  /** Writes a node to its object, and to new ones if it is overfull, and lists them in a parent. */
  private void store(Node node, Object key, Node.Builder parent, long id) {
    int size = node.size();
    int pieces = size <= MAX_ENTRIES ? 1 : Math.ceilDiv(size, FILL_ENTRIES);
    nodes.put(tx, root, id, node.slice(0, size / pieces));
    parent.add(key, id);
    long previous = id;
    for (long i = 1; i < pieces; i++) {
      Node piece = node.slice((int) (i * size / pieces), (int) ((i + 1) * size / pieces));
      previous = nodes.create(tx, piece, previous);
      parent.add(piece.key(0), previous);
    }
  }

  /** Deletes every node. */
  void delete() {
    delete(nodes.top(root));
  }

  private void delete(Part part) {
    Node node = part.node();
    if (!node.isLeaf()) {
      nodes.prefetch(node.ids(0, node.size()));
      IntStream.range(0, node.size()).forEach(i -> delete(nodes.child(root, part, i)));
    }
    nodes.delete(tx, root, part.id());
  }
}
