package dev.keelson.client.internal.table;

import dev.keelson.client.NoSuchObjectException;
import dev.keelson.client.Transaction;
import dev.keelson.client.View;
import dev.keelson.client.internal.index.IndexId;
import dev.keelson.client.internal.index.Node;
import dev.keelson.client.internal.index.StoredForms;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The object that a table's id names. Every commit that writes a member reads it.
 *
 * @param users the object that lists the tables with declared references to its members, or 0 if
 *     the definition is {@linkplain #detached detached}
 */
public record TableDefinition(List<StoredIndex> indexes, long users) {
  /** Writers maintain an index unless it is being dropped. Queries use it only when it is ready. */
  public enum State {
    /**
     * A writer leaves a <i>tombstone</i> for each key that it removes: an entry with the table's
     * own id.
     */
    BUILDING,
    /** It has all its entries, and the tombstones are being removed. */
    SWEEPING,
    READY,
    DROPPING
  }

  /**
   * One index.
   *
   * @param roots those of its stripes
   */
  public record StoredIndex(IndexSpec spec, State state, List<Long> roots) {
    /** Creates the empty trees. */
    static StoredIndex create(Transaction tx, IndexSpec spec, State state) {
      StoredForms.Nodes form = TableForms.installed().nodes(Membership.NODE);
      byte[] empty = form.encode(Node.EMPTY, 0);
      List<Long> roots = new ArrayList<>(List.of(tx.createApart(empty)));
      while (roots.size() < spec.stripes()) {
        roots.add(
            roots.size() % form.nodesAPage() == 0
                ? tx.createApart(empty)
                : tx.create(empty, roots.getLast()));
      }
      return new StoredIndex(spec, state, List.copyOf(roots));
    }

    IndexId treeFor(TableKey key) {
      return new IndexId(roots.get(key.stripe(roots.size())), Membership.NODE);
    }

    List<IndexId> trees() {
      return roots.stream().map(root -> new IndexId(root, Membership.NODE)).toList();
    }

    /** Tells it from an index with the same fields that was dropped, or is added later. */
    long id() {
      return roots.getFirst();
    }

    StoredIndex in(State next) {
      return new StoredIndex(spec, next, roots);
    }
  }

  /** Creates an empty table, and returns its id. */
  public static long create(Transaction tx, List<IndexSpec> specs) {
    TableDefinition table =
        withEmptyTrees(
            tx, Stream.concat(Stream.of(IndexSpec.MEMBERS), specs.stream()).distinct().toList());
    return tx.create(table.encode(), table.users);
  }

  static TableDefinition withEmptyTrees(Transaction tx, List<IndexSpec> specs) {
    return new TableDefinition(
        specs.stream().map(spec -> StoredIndex.create(tx, spec, State.READY)).toList(),
        tx.createApart(TableForms.installed().encodeUsers(List.of())));
  }

  public static TableDefinition read(View view, long table) {
    TableDefinition definition = find(view, table);
    if (definition == null || definition.isDetached()) {
      throw new NoSuchObjectException("Table#" + table + " was deleted or never existed");
    }
    return definition;
  }

  static @Nullable TableDefinition find(View view, long table) {
    return view.get(table, TableForms.installed().definitions());
  }

  /** As an export or a copy carries it: without entries, since those depend on ids. */
  public TableDefinition detached() {
    return new TableDefinition(
        ready().stream().map(spec -> new StoredIndex(spec, State.READY, List.of())).toList(), 0);
  }

  public boolean isDetached() {
    return users == 0;
  }

  public List<IndexSpec> ready() {
    return indexes.stream()
        .filter(index -> index.state == State.READY)
        .map(StoredIndex::spec)
        .toList();
  }

  public byte[] encode() {
    return TableForms.installed().encode(this);
  }

  List<StoredIndex> maintained() {
    return indexes.stream().filter(index -> index.state != State.DROPPING).toList();
  }

  /** The index that was added with this declaration. An untyped one stands for all its variants. */
  public Optional<StoredIndex> index(IndexSpec spec) {
    return indexes.stream()
        .filter(
            index ->
                index.spec.isUntyped() ? index.spec.isVariantOf(spec) : index.spec.equals(spec))
        .findFirst();
  }

  /** The complete index that answers a query: if possible, one that reads the fields as it does. */
  public Optional<StoredIndex> serving(IndexSpec wanted) {
    return indexes.stream()
        .filter(index -> index.state == State.READY && index.spec.serves(wanted))
        .max(
            Comparator.comparing((StoredIndex index) -> index.spec.fields().equals(wanted.fields()))
                .thenComparing(index -> !index.spec.isCoarserThan(wanted)));
  }

  TableDefinition with(StoredIndex index) {
    return new TableDefinition(Stream.concat(indexes.stream(), Stream.of(index)).toList(), users);
  }

  TableDefinition without(StoredIndex index) {
    return new TableDefinition(
        indexes.stream().filter(other -> !other.equals(index)).toList(), users);
  }
}
