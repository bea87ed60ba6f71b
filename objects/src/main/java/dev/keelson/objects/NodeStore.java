package dev.keelson.objects;

import dev.keelson.client.EditingSession.Structures;
import dev.keelson.client.NoSuchObjectException;
import dev.keelson.client.Transaction;
import dev.keelson.client.View;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The index nodes with one type of key, as one view sees them. The client caches only what is
 * committed, so the nodes that a transaction has written are remembered here, to save decoding them
 * again for every key.
 */
final class NodeStore {
  private static final byte[] NO_BYTES = {};

  /** A node, and the half-open range of keys that belong under it. A null end is open. */
  record Part(long id, Node node, @Nullable Object from, @Nullable Object to) {}

  /** Is held while the tree is walked or changed. */
  final ViewGuard guard;

  private final View view;
  private final NodeCodec codec;
  private final Map<Long, Node> written = new HashMap<>();

  /** How often a node has been replaced or deleted. */
  private final AtomicLong changes = new AtomicLong();

  NodeStore(View view, NodeCodec codec, ViewGuard guard) {
    this.guard = guard;
    this.view = view;
    this.codec = codec;
  }

  /**
   * Reads an index, unless its unsaved nodes no longer fit the committed ones. That is asked again
   * afterwards, since loading a node can advance the view's snapshot.
   */
  <T> T walk(long root, Supplier<T> reading) {
    try (var held = guard.lock()) {
      checkWhole(root);
      try {
        return reading.get();
      } finally {
        checkWhole(root);
      }
    }
  }

  void checkWhole(long root) {
    if (view instanceof Structures session) {
      session.checkWhole(root);
    }
  }

  Part top(long root) {
    return reach(root, root, null, null);
  }

  Part child(long root, Part branch, int index) {
    Node node = branch.node;
    Object from = index == 0 ? branch.from : node.key(index);
    Object to = index + 1 == node.size() ? branch.to : node.key(index + 1);
    return reach(root, node.id(index), from, to);
  }

  private Part reach(long root, long id, @Nullable Object from, @Nullable Object to) {
    Node node = load(id);
    if (view instanceof Structures session && node.isLeaf()) {
      session.onEntriesRead(root, id, (Comparable<?>) from, (Comparable<?>) to);
    }
    return new Part(id, node, from, to);
  }

  Node load(long id) {
    Node node = written.isEmpty() ? null : written.get(id);
    if (node != null) {
      checkOpen(id);
    }
    try {
      node = node == null ? view.get(id, codec) : node;
    } catch (WrongTypeException e) {
      throw e.at("Cannot read Index#" + id);
    }
    if (node == null) {
      throw new NoSuchObjectException("Index#" + id + " was deleted or never existed");
    }
    return node;
  }

  /** Has the view throw if it has ended. The node is one that it has read or written already. */
  void checkOpen(long id) {
    view.read(id, NO_BYTES);
  }

  void prefetch(long[] ids) {
    view.prefetch(ids);
  }

  long createApart(Transaction tx, Node node) {
    return remember(tx.createApart(codec.encode(node)), node);
  }

  long create(Transaction tx, Node node, long near) {
    return remember(tx.create(codec.encode(node), near), node);
  }

  void put(Transaction tx, long root, long id, Node node) {
    tx.put(id, codec.encode(node));
    written.put(id, node);
    addPart(root, id);
  }

  void delete(Transaction tx, long root, long id) {
    tx.delete(id);
    written.remove(id);
    addPart(root, id);
  }

  long changes() {
    return changes.get();
  }

  private void addPart(long root, long id) {
    changes.incrementAndGet();
    if (view instanceof Structures session) {
      session.addPart(root, id);
    }
  }

  private long remember(long id, Node node) {
    written.put(id, node);
    return id;
  }
}
