package dev.keelson.client.internal.table;

import dev.keelson.client.NoSuchObjectException;
import dev.keelson.client.View;
import dev.keelson.client.internal.cache.CandidateNodes;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.format.Membership;
import dev.keelson.client.internal.index.Entries;
import dev.keelson.client.internal.index.Entry;
import dev.keelson.client.internal.index.IndexId;
import dev.keelson.client.internal.index.KeyRange;
import dev.keelson.client.internal.index.Lookahead;
import dev.keelson.client.internal.index.StoredStructures;
import dev.keelson.client.internal.index.Tree;
import dev.keelson.client.internal.index.UnionScan;
import dev.keelson.client.internal.table.TableDefinition.StoredIndex;
import dev.keelson.client.internal.txn.Attempt;
import dev.keelson.client.internal.txn.PartialReads;
import dev.keelson.client.internal.txn.Tx;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Queries tables as one view sees them. Indexes change only at a commit, so the members that the
 * view has written are laid over the committed entries.
 *
 * @param members the members' values when the query began. So a loop that moves what it finds meets
 *     each once
 * @param internals gives definitions and nodes. What an edit reads through it cannot clash
 * @param trees gives the committed entries
 * @param isWritten whether an object may differ from what those say
 * @param knownKeys the keys of the written members that have been met
 * @param readsToTheEnd whether all of the query's result will be asked for
 */
public record TableReader(
    Values members,
    View internals,
    Scanner trees,
    LongPredicate isWritten,
    List<MemberWrites> writes,
    Map<MemberIn, Set<TableKey>> knownKeys,
    BooleanSupplier readsToTheEnd) {
  private static final int MEMBERS_A_FETCH = 1024;

  /** A member in one index. */
  record MemberIn(long index, long member) {}

  public TableReader(
      Values members,
      View internals,
      Scanner trees,
      LongPredicate isWritten,
      List<MemberWrites> writes) {
    this(members, internals, trees, isWritten, writes, new HashMap<>(), () -> false);
  }

  /** Gives an object's value, or null if it does not exist. */
  public interface Values {
    byte @Nullable [] get(long id);
  }

  /** Scans the stripes of an index, and the scans of uncommitted candidates, as one. */
  public interface Scanner {
    Entries.Scan scan(
        List<IndexId> stripes, List<Entries.Scan> candidates, KeyRange range, boolean ascending);

    /** For a query that members' values decide, and not their entries alone. */
    default Scanner ofCandidates() {
      return this;
    }

    /** Lets a view see a query as a whole. */
    default Entries.Scan answer(TableQuery query, TableReader reader) {
      return query.run(reader);
    }

    static Scanner of(Function<IndexId, Entries> trees) {
      return (stripes, candidates, range, ascending) -> {
        List<Entries.Scan> sources = new ArrayList<>();
        stripes.forEach(stripe -> sources.add(trees.apply(stripe).scan(range, ascending)));
        sources.forEach(Entries.Scan::leaveOutUnwanted);
        sources.addAll(candidates);
        return sources.size() == 1 ? sources.getFirst() : new UnionScan(sources, ascending);
      };
    }
  }

  /** A view that has uncommitted writes. */
  public interface Holder {
    TableReader tables();
  }

  public static TableReader of(View view) {
    if (view instanceof Holder holder) {
      return holder.tables();
    }
    return view instanceof Tx tx
        ? TableHook.of(tx).tables()
        : ofStored(view, new StoredStructures(view));
  }

  static TableReader ofStored(View view, StoredStructures stored) {
    return new TableReader(view::get, view, Scanner.of(stored::entries), id -> false, List.of());
  }

  /** See {@link Scanner#ofCandidates}. The cache learns which nodes such a query reads. */
  TableReader ofCandidates() {
    Scanner candidates = trees.ofCandidates();
    return with(
        members,
        (stripes, uncommitted, range, ascending) -> {
          Entries.Scan scan = candidates.scan(stripes, uncommitted, range, ascending);
          if (internals instanceof CandidateNodes.Holder view) {
            scan.tellOfNodes(view.candidateNodes()::add);
          }
          return scan;
        });
  }

  public TableReader with(Values values, Scanner scanner) {
    return new TableReader(values, internals, scanner, isWritten, writes, knownKeys, readsToTheEnd);
  }

  private Entries.Scan answer(long table, IndexSpec spec, TableQuery.Condition condition) {
    AtomicBoolean all = new AtomicBoolean();
    Entries.Scan result =
        trees.answer(
            new TableQuery(table, spec, condition),
            new TableReader(members, internals, trees, isWritten, writes, knownKeys, all::get));
    return new Entries.Scan() {
      @Override
      public @Nullable Entry next() {
        return result.next();
      }

      @Override
      public void expectAll() {
        all.set(true);
      }
    };
  }

  /** Tells of each member of a table. */
  public void forEachMember(long table, LongConsumer told) {
    Entries.Scan all = startingWith(table, IndexSpec.MEMBERS, List.of());
    all.expectAll();
    for (Entry entry = all.next(); entry != null; entry = all.next()) {
      told.accept(entry.id());
    }
  }

  /** Fetches the members that have no entry in an index, or given null all, and tells of each. */
  void forEachMemberNotIn(long table, @Nullable StoredIndex index, LongConsumer told) {
    if (internals instanceof Attempt view) {
      view.onFullScan();
    }
    PageMasks rest = new PageMasks();
    forEachMember(table, rest::add);
    if (index != null) {
      Entries.Scan all = range(table, index, KeyRange.ALL, true);
      while (all.next() instanceof Entry entry) {
        rest.remove(entry.id());
      }
    }
    LongStream.Builder found = LongStream.builder();
    rest.toSet().forEach(found::add);
    long[] ids = found.build().toArray();
    for (int from = 0; from < ids.length; from += MEMBERS_A_FETCH) {
      long[] some = Arrays.copyOfRange(ids, from, Math.min(ids.length, from + MEMBERS_A_FETCH));
      internals.prefetch(some);
      LongStream.of(some).forEach(told);
    }
  }

  /** The entries whose first values are these. */
  public Entries.Scan startingWith(long table, IndexSpec spec, List<Object> values) {
    return values.isEmpty()
        ? range(table, spec, null, null, true)
        : answer(table, spec, new TableQuery.Prefix(spec.keyOf(values)));
  }

  Entries.Scan startingWith(long table, StoredIndex index, TableKey values) {
    return inOneStripe(table, index, values.extensions());
  }

  /** For a range whose keys share their first value. */
  Entries.Scan inOneStripe(long table, StoredIndex index, KeyRange range) {
    TableKey first = (TableKey) Objects.requireNonNull(range.from().key());
    return scan(table, index, List.of(index.treeFor(first)), range, true);
  }

  /** The entries from some first values up to, but not including, others. Null is an open end. */
  public Entries.Scan range(
      long table,
      IndexSpec spec,
      @Nullable List<Object> from,
      @Nullable List<Object> to,
      boolean ascending) {
    return answer(
        table,
        spec,
        new TableQuery.Range(
            from == null ? null : spec.keyOf(from), to == null ? null : spec.keyOf(to), ascending));
  }

  TableForms.Fields fieldsOf(long member) {
    return members.get(member) instanceof byte[] value
        ? TableForms.installed().fieldsOf(value)
        : field -> List.of();
  }

  Entries.Scan range(long table, StoredIndex index, KeyRange range, boolean ascending) {
    return scan(table, index, index.trees(), range, ascending);
  }

  /** The entries whose boxes meet the one with these {@linkplain Grid#box corners}. */
  public Entries.Scan meeting(long table, IndexSpec spec, List<? extends Number> numbers) {
    return answer(table, spec, new TableQuery.Box(numbers));
  }

  /**
   * Reads a definition only for the index that serves this query, so that a transaction can outlast
   * a change to the table's other indexes. See {@link ByIndex}.
   */
  public TableDefinition definitionFor(long table, IndexSpec spec) {
    return internals instanceof Tx tx
        ? tx.readInPart(
            table,
            () -> TableDefinition.read(tx, table),
            definition -> definition.serving(spec).map(QueriedIndex::new))
        : TableDefinition.read(internals, table);
  }

  private record QueriedIndex(StoredIndex index) implements PartialReads.Part {
    @Override
    public boolean isIn(byte[] later) {
      return TableForms.installed().definitions().decode(later).current(index).isPresent();
    }
  }

  StoredIndex ready(long table, IndexSpec spec) {
    TableDefinition definition = definitionFor(table, spec);
    if (definition.serving(spec).orElse(null) instanceof StoredIndex index) {
      return index;
    }
    members.get(table); // An edit rests on the definition that tells it so.
    throw new NoSuchObjectException(
        "Table#%d has no %s %s. Call addIndex. It has: %s"
            .formatted(
                table,
                spec,
                definition.index(spec.storedIn(definition.format())).isPresent()
                    ? "that is complete"
                    : "with these types and defaults",
                definition.ready()));
  }

  Lookahead lookahead(StoredIndex index, List<IndexId> stripes, KeyRange range, boolean ascending) {
    List<Tree> stored = stripes.stream().map(stripe -> new Tree(internals, stripe)).toList();
    return new Lookahead(stored, index.roots(), range, ascending, readsToTheEnd);
  }

  private Entries.Scan scan(
      long table, StoredIndex index, List<IndexId> stripes, KeyRange range, boolean ascending) {
    return scan(
        table, index, stripes, range, ascending, lookahead(index, stripes, range, ascending));
  }

  Entries.Scan scan(
      long table,
      StoredIndex index,
      List<IndexId> stripes,
      KeyRange range,
      boolean ascending,
      Lookahead lookahead) {
    List<Entries.Scan> sources = new ArrayList<>();

    for (MemberWrites written : writes) {
      NavigableMap<Object, Long> candidates = written.candidates(table, index);
      if (!candidates.isEmpty()) {
        sources.add(onlyWritten(UnionScan.of(candidates, range, ascending)));
      }
    }
    Entries.Scan all = trees.scan(stripes, sources, range, ascending);
    all.share(lookahead);
    return () -> {
      Entry entry = all.next();
      while (entry != null
          && (entry.id() == table // A tombstone.
              || (isWritten.test(entry.id())
                  && Grid.matters(range, entry.key())
                  && !keysOfWritten(table, index, entry.id()).contains((TableKey) entry.key())))) {
        entry = all.next();
      }
      return entry;
    };
  }

  /** A session's candidates include those of edits that are later than the view. */
  private Entries.Scan onlyWritten(Entries.Scan candidates) {
    return only(candidates, entry -> isWritten.test(entry.id()));
  }

  static Entries.Scan only(Entries.Scan candidates, Predicate<Entry> wanted) {
    return () -> {
      Entry entry = candidates.next();
      while (entry != null && !wanted.test(entry)) {
        entry = candidates.next();
      }
      return entry;
    };
  }

  /** Whether the member's value gives this entry. */
  boolean stands(long table, StoredIndex index, Entry entry) {
    return keysOf(table, index, entry.id()).contains((TableKey) entry.key());
  }

  private Set<TableKey> keysOfWritten(long table, StoredIndex index, long member) {
    return knownKeys.computeIfAbsent(
        new MemberIn(index.id(), member), unused -> keysOf(table, index, member));
  }

  private Set<TableKey> keysOf(long table, StoredIndex index, long member) {
    return members.get(member) instanceof byte[] value && Membership.tableOf(value) == table
        ? index.spec().enteredKeysOf(member, TableForms.installed().fieldsOf(value))
        : Set.of();
  }
}
