package dev.keelson.client.internal.index;

import dev.keelson.client.NoSuchObjectException;
import dev.keelson.client.Transaction;
import dev.keelson.client.View;
import dev.keelson.client.internal.txn.Contention;
import dev.keelson.client.internal.view.BaseView;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The B+tree of one index, as one view sees it. The client caches only what is committed, so the
 * nodes that a transaction has written are remembered here, to save decoding them for every key.
 */
public final class Tree implements Entries {
  private static final byte[] NO_BYTES = {};

  /** A node and its object. */
  public record Stored(long id, Node node) {}

  private final View view;
  private final IndexId index;

  /** Null for an index whose nodes the application may also read as objects. */
  private final @Nullable Contention contention;

  private final StoredForms.Nodes form;
  private final Map<Long, Node> written = new HashMap<>();

  /** How often a node has been replaced or deleted. */
  private final AtomicLong changes = new AtomicLong();

  public Tree(View view, IndexId index) {
    this.view = view;
    this.index = index;
    contention = isOfTable() ? Contention.of(view) : null;
    this.form = StoredForms.installed().nodes(index.type());
  }

  public long root() {
    return index.root();
  }

  @Override
  public long get(Object key) {
    if (!(view instanceof BaseView base && base.isDistant())) {
      return leafFor(key).node.idOf(key);
    }
    WholeLevels levels = new WholeLevels(this, List.of(root()));
    levels.beforeReading(root());
    return leafFor(key, levels::beforeReading).node.idOf(key);
  }

  /** The leaf where a key is or would be. */
  public Stored leafFor(Object key) {
    return leafFor(key, id -> {});
  }

  private Stored leafFor(Object key, LongConsumer beforeReading) {
    long id = root();
    Node node = load(id);
    while (!node.isLeaf()) {
      id = node.id(node.childFor(key));
      beforeReading.accept(id);
      node = load(id);
    }
    return new Stored(id, node);
  }

  @Override
  public TreeScan scan(KeyRange range, boolean ascending) {
    return new TreeScan(this, range, ascending);
  }

  @Override
  public void change(NavigableMap<Object, Long> changes) {
    prefetchLeaves(changes.keySet());
    Node.Builder put = new Node.Builder(0, changes.size());
    Node.Builder removed = new Node.Builder(0, 0);
    changes.forEach((key, id) -> (id == Entry.NONE ? removed : put).add(key, id));
    TreeWriter writer = new TreeWriter(this);
    writer.putAll(put.build());
    writer.removeAll(removed.build());
  }

  @Override
  public void delete() {
    new TreeWriter(this).delete();
  }

  /** Tells of each node's id, and reads only the root and the branches. */
  public void forEachNode(LongConsumer told) {
    told.accept(root());
    forEachNodeBelow(load(root()), told);
  }

  private void forEachNodeBelow(Node node, LongConsumer told) {
    for (int i = 0; !node.isLeaf() && i < node.size(); i++) {
      told.accept(node.id(i));
      if (node.height() > 1) {
        forEachNodeBelow(load(node.id(i)), told);
      }
    }
  }

  /** Brings the leaves of these ascending keys into the cache, in a round trip for each level. */
  public void prefetchLeaves(Collection<Object> keys) {
    if (keys.size() > 1) {
      descend(view, keys.stream().map(key -> new Descent(this, key, root())).toList());
    }
  }

  /** The same for many trees at once. */
  public static void prefetchLeaves(View view, Map<IndexId, ? extends Collection<Object>> keys) {
    List<Descent> all = new ArrayList<>();
    keys.forEach(
        (index, ascending) -> {
          Tree tree = new Tree(view, index);
          ascending.forEach(key -> all.add(new Descent(tree, key, index.root())));
        });
    if (all.size() > 1) {
      view.prefetch(keys.keySet().stream().mapToLong(IndexId::root).toArray());
      descend(view, all);
    }
  }

  /** How far the search for a key has come. */
  private record Descent(Tree tree, Object key, long node) {}

  private static void descend(View view, List<Descent> level) {
    List<Descent> below = new ArrayList<>();
    Set<Long> children = new LinkedHashSet<>();
    long parent = 0;
    Node node = Node.EMPTY;
    for (Descent at : level) {
      if (at.node != parent) {
        parent = at.node;
        node = at.tree.load(parent);
      }
      if (!node.isLeaf()) {
        long child = node.id(node.childFor(at.key));
        children.add(child);
        if (node.height() > 1) {
          below.add(new Descent(at.tree, at.key, child));
        }
      }
    }
    if (!children.isEmpty()) {
      view.prefetch(children.stream().mapToLong(id -> id).toArray());
      descend(view, below);
    }
  }

  /** The length of a node's object. */
  public int storedBytes(long id) {
    return view.read(id, NO_BYTES);
  }

  public View view() {
    return view;
  }

  Node load(long id) {
    Node node = written.isEmpty() ? null : written.get(id);
    if (node != null) {
      checkOpen();
      return node;
    }
    node = view.get(id, form);
    if (node == null) {
      throw new NoSuchObjectException("Index#" + id + " was deleted or never existed");
    }
    if (contention != null && !node.isLeaf()) {
      contention.onPassed(id);
    }
    return node;
  }

  Node decode(byte[] value) {
    return form.decode(value);
  }

  /** Whether other writers are in the way at this node. */
  boolean isContested(long id) {
    return contention != null && contention.isContested(id);
  }

  /** Whether that is more than chance. */
  boolean isCrowded(long id) {
    return contention != null && contention.isCrowded(id);
  }

  /** Has the view throw if it has ended. It has read or written the root already. */
  void checkOpen() {
    view.read(root(), NO_BYTES);
  }

  private boolean isOfTable() {
    return index.type().equals(IndexId.TABLE);
  }

  long changes() {
    return changes.get();
  }

  /** Takes an id on a page of its own, for a node that is about to be put. */
  long createApart() {
    return transaction().createApart(NO_BYTES, root());
  }

  /** Stores the piece of a split node that has this position. */
  long create(Node node, long position, long near) {
    byte[] value = form.encode(node, root());
    long id =
        position % form.nodesAPage() == 0
            ? transaction().createApart(value, root())
            : transaction().create(value, near);
    written.put(id, node);
    return id;
  }

  void put(long id, Node node) {
    transaction().put(id, form.encode(node, root()));
    written.put(id, node);
    changes.incrementAndGet();
  }

  void deleteNode(long id) {
    transaction().delete(id);
    written.remove(id);
    changes.incrementAndGet();
  }

  private Transaction transaction() {
    return (Transaction) view;
  }
}
