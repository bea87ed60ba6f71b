package dev.keelson.client.internal.undo;

import static java.util.Objects.requireNonNull;

import dev.keelson.client.History.Change;
import dev.keelson.client.UndoRefusedException;
import dev.keelson.client.internal.format.IndexNodes;
import dev.keelson.client.internal.format.Membership;
import dev.keelson.client.internal.index.IndexId;
import dev.keelson.client.internal.index.Node;
import dev.keelson.client.internal.index.StoredForms;
import dev.keelson.client.internal.index.Tree;
import dev.keelson.client.internal.txn.Tx;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/**
 * The indexes, sets and sums that a commit deleted. They return with the first part of its undo,
 * since the objects that return may refer to them. An index is built anew under its own id, so that
 * some of its entries can follow later.
 */
public final class DeletedStructures {
  private static final int ENTRIES_AT_ONCE = 4096;

  private final long commit;
  private final Map<Long, byte[]> nodes = new HashMap<>();
  private final Map<Long, IndexId> indexes = new LinkedHashMap<>();
  private final List<SumChange> sums = new ArrayList<>();
  private final Set<Long> ids = new HashSet<>();

  /** Finds none without the typed layer, and no index whose nodes do not name it. */
  public DeletedStructures(long commit, List<Change> structures) {
    this.commit = commit;
    if (StoredForms.ifInstalled().isEmpty()) {
      return;
    }
    for (Change change : structures) {
      if (change.after() == null
          && change.before() instanceof byte[] value
          && IndexNodes.isNode(value)
          && !Membership.isInternal(value)) {
        nodes.put(change.id(), value);
      }
    }
    structures.stream().map(Change::id).filter(nodes::containsKey).forEach(this::addIfRoot);
    for (SumChange sum : SumChange.of(structures.stream().filter(Undo::isOfSum).toList())) {
      if (sum.isDeletion()) {
        sums.add(sum);
        sum.objects.forEach(each -> ids.add(each.id()));
      }
    }
  }

  private void addIfRoot(long id) {
    Set<Long> tree = new HashSet<>();
    if (decode(id).isRoot(id) && collect(id, tree)) {
      indexes.put(id, new IndexId(id, StoredForms.installed().typeOf(valueOf(id))));
      ids.addAll(tree);
    }
  }

  /** Tells whether the commit deleted all of the tree. */
  private boolean collect(long id, Set<Long> tree) {
    if (!nodes.containsKey(id) || !tree.add(id)) {
      return false;
    }
    Node node = decode(id);
    for (int i = 0; !node.isLeaf() && i < node.size(); i++) {
      if (!collect(node.id(i), tree)) {
        return false;
      }
    }
    return true;
  }

  /** Whether this is one of their objects. */
  public boolean contains(long id) {
    return ids.contains(id);
  }

  public List<Long> sums() {
    return sums.stream().map(sum -> sum.id).toList();
  }

  /** The indexes' entries that lead to these targets. */
  public List<LinkChange> entriesLeadingTo(LongPredicate targets) {
    List<LinkChange> entries = new ArrayList<>();
    for (IndexId index : indexes.values()) {
      forEachLeaf(
          index.root(),
          leaf -> {
            for (int i = 0; i < leaf.size(); i++) {
              if (targets.test(leaf.id(i))) {
                entries.add(new LinkChange(new Link.Key(index, leaf.key(i)), leaf.id(i), 0));
              }
            }
          });
    }
    return entries;
  }

  public boolean includesAny(LongPredicate wanted) {
    return ids.stream().anyMatch(wanted::test);
  }

  public long bytes() {
    return nodes.values().stream().mapToLong(node -> node.length).sum();
  }

  /**
   * Refuses if one of them exists.
   *
   * @param comesLater tells the targets whose entries to leave out
   */
  public void bringBack(Tx tx, LongPredicate comesLater) {
    for (SumChange sum : sums) {
      checkAbsent(tx, sum.id);
      sum.objects.forEach(each -> tx.system().restore(each.id(), each.before()));
    }
    for (IndexId index : indexes.values()) {
      checkAbsent(tx, index.root());
      build(tx, index, comesLater);
    }
  }

  private void checkAbsent(Tx tx, long id) {
    if (tx.get(id) != null) {
      throw new UndoRefusedException(commit, List.of(id), List.of());
    }
  }

  private void build(Tx tx, IndexId index, LongPredicate isLeftOut) {
    StoredForms.Nodes form = StoredForms.installed().nodes(index.type());
    tx.system().restore(index.root(), form.encode(Node.EMPTY, index.root()));
    NavigableMap<Object, Long> entries = new TreeMap<>();
    forEachLeaf(
        index.root(),
        leaf -> {
          if (entries.size() >= ENTRIES_AT_ONCE) {
            new Tree(tx, index).change(entries);
            entries.clear();
          }
          for (int i = 0; i < leaf.size(); i++) {
            if (!isLeftOut.test(leaf.id(i))) {
              entries.put(leaf.key(i), leaf.id(i));
            }
          }
        });
    new Tree(tx, index).change(entries);
  }

  private void forEachLeaf(long id, Consumer<Node> each) {
    Node node = decode(id);
    if (node.isLeaf()) {
      each.accept(node);
      return;
    }
    for (int i = 0; i < node.size(); i++) {
      forEachLeaf(node.id(i), each);
    }
  }

  private Node decode(long id) {
    return PastNodes.nodeIn(valueOf(id));
  }

  private byte[] valueOf(long id) {
    return requireNonNull(nodes.get(id));
  }
}
