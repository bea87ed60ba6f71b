package dev.keelson.client.internal.table;

import dev.keelson.client.Creator;
import dev.keelson.client.Database;
import dev.keelson.client.NoSuchObjectException;
import dev.keelson.client.Transaction;
import dev.keelson.client.View;
import dev.keelson.client.internal.format.Membership;
import dev.keelson.client.internal.index.IndexId;
import dev.keelson.client.internal.index.Node;
import dev.keelson.client.internal.index.StoredForms;
import java.util.ArrayList;
import java.util.Collection;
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
 * @param records the stored names of the records that it is declared for, in order. If there are
 *     none it takes any, as it always does in format 1
 */
public record TableDefinition(
    TableFormat format, List<StoredIndex> indexes, long users, List<String> records) {
  /** One that takes any record. */
  public TableDefinition(TableFormat format, List<StoredIndex> indexes, long users) {
    this(format, indexes, users, List.of());
  }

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
    /** The nodes of a list of members are small, and every scan reads all its roots. */
    private static final int MEMBER_ROOTS_A_PAGE = 16;

    /** Creates the empty trees, in the area of a table, or given 0 of a new one. */
    static StoredIndex create(
        Transaction tx, long table, TableFormat format, IndexSpec spec, State state) {
      StoredForms.Nodes form = TableForms.installed().nodes(Membership.NODE);
      byte[] empty = form.encode(Node.EMPTY, 0);
      List<Long> roots = new ArrayList<>(List.of(tx.createApart(empty, table)));
      int rootsAPage = spec.fields().isEmpty() ? MEMBER_ROOTS_A_PAGE : form.nodesAPage();
      while (roots.size() < spec.stripes(format)) {
        roots.add(
            roots.size() % rootsAPage == 0
                ? tx.createApart(empty, table)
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

    /** Whether both are one index in one state. It may have gained or lost its types between. */
    boolean isAsFarAs(StoredIndex other) {
      return state == other.state && roots.equals(other.roots);
    }

    StoredIndex in(State next) {
      return new StoredIndex(spec, next, roots);
    }
  }

  /** Creates the inner objects of an empty table. {@link #createBy} completes it. */
  public static TableDefinition createParts(Transaction tx, List<IndexSpec> specs) {
    return withEmptyTrees(
        tx,
        0,
        TableFormat.ofNewTable(tx),
        Stream.concat(Stream.of(IndexSpec.MEMBERS), specs.stream()).toList());
  }

  /** Stores this as a new table, and returns its id. */
  public long createBy(Creator creator) {
    return creator.create(encode(), users);
  }

  static TableDefinition withEmptyTrees(
      Transaction tx, long table, TableFormat format, List<IndexSpec> specs) {
    return new TableDefinition(
        format,
        specs.stream()
            .map(spec -> spec.storedIn(format))
            .distinct()
            .map(spec -> StoredIndex.create(tx, table, format, spec, State.READY))
            .toList(),
        tx.createApart(TableForms.installed().encodeUsers(List.of()), table));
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
        format,
        ready().stream().map(spec -> new StoredIndex(spec, State.READY, List.of())).toList(),
        0,
        records);
  }

  public TableDefinition withRecords(Collection<String> more) {
    List<String> all = Stream.concat(records.stream(), more.stream()).distinct().sorted().toList();
    return new TableDefinition(format, indexes, users, all);
  }

  /** Declares a table for these records too. */
  public static void addRecords(Database database, long table, Collection<String> records) {
    database.write(
        tx -> {
          TableDefinition old = read(tx, table);
          if (!old.records.containsAll(records)) {
            Upkeep.bypass(tx);
            tx.put(table, old.withRecords(records).encode());
          }
        });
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

  /**
   * Whether a client that passes over types would spoil the table: it would derive other keys, or
   * take two indexes for one.
   */
  public boolean needsTypes() {
    return indexes.stream().anyMatch(index -> index.spec.needsTypes())
        || indexes.stream().map(index -> index.spec.untyped()).distinct().count() < indexes.size();
  }

  Optional<StoredIndex> index(IndexSpec stored) {
    return indexes.stream().filter(index -> index.spec.equals(stored)).findFirst();
  }

  /** The index as it is now, unless it has left that state. */
  public Optional<StoredIndex> current(StoredIndex index) {
    return indexes.stream().filter(index::isAsFarAs).findFirst();
  }

  /** Whether an index that was added with this declaration, in either format, is complete. */
  public boolean has(IndexSpec declared) {
    return ready().contains(declared.storedIn(format)) || ready().contains(declared.untyped());
  }

  /** The complete index that answers a query: if possible, one that reads the fields as it does. */
  public Optional<StoredIndex> serving(IndexSpec wanted) {
    return indexes.stream()
        .filter(index -> index.state == State.READY && index.spec.serves(wanted))
        .max(
            Comparator.comparing((StoredIndex index) -> index.spec.fields().equals(wanted.fields()))
                .thenComparing(index -> !wanted.hasDefaultsNotIn(index.spec))
                .thenComparing(index -> !index.spec.isCoarserThan(wanted)));
  }

  TableDefinition in(TableFormat other) {
    return new TableDefinition(other, indexes, users, records);
  }

  TableDefinition with(StoredIndex index) {
    return new TableDefinition(
        format, Stream.concat(indexes.stream(), Stream.of(index)).toList(), users, records);
  }

  TableDefinition without(StoredIndex index) {
    return new TableDefinition(
        format, indexes.stream().filter(other -> !other.isAsFarAs(index)).toList(), users, records);
  }
}
