package dev.keelson.client.internal.table;

import dev.keelson.client.ConstraintException;
import dev.keelson.client.Database;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.Transaction;
import dev.keelson.client.View;
import dev.keelson.client.internal.index.Entries;
import dev.keelson.client.internal.index.Entry;
import dev.keelson.client.internal.index.IndexId;
import dev.keelson.client.internal.index.KeyRange;
import dev.keelson.client.internal.index.StoredStructures;
import dev.keelson.client.internal.index.Tree;
import dev.keelson.client.internal.index.TreeWriter;
import dev.keelson.client.internal.table.TableDefinition.State;
import dev.keelson.client.internal.table.TableDefinition.StoredIndex;
import dev.keelson.client.internal.table.Upkeep.Added;
import dev.keelson.protocol.Limits;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.PrimitiveIterator;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * Fills indexes over many transactions. It sorts the entries of many members, so that a transaction
 * writes few leaves. Entering one twice does no harm, so work that was killed is simply run again.
 */
public final class IndexBuilder {
  private static final int MEMBERS_A_READ = 4096;

  /** An entry that waits takes about 150 bytes, and they may take a twentieth of the heap. */
  private static final long ENTRIES_A_ROUND =
      Math.min(4_000_000, Runtime.getRuntime().maxMemory() / 3000);

  /** Few, so that a batch seldom meets a writer, and holds none up for long. */
  private static final int ENTRIES_A_LIVE_COMMIT = 4000;

  private static final int ENTRIES_A_COMMIT = 10_000;

  private final Database database;
  private final int entriesACommit;

  /** Is given each batch in its transaction. */
  private final BiConsumer<Transaction, List<Added>> committer;

  private final Map<IndexId, List<Added>> waiting = new LinkedHashMap<>();
  private int waitingCount;

  private IndexBuilder(
      Database database, int entriesACommit, BiConsumer<Transaction, List<Added>> committer) {
    this.database = database;
    this.entriesACommit = entriesACommit;
    this.committer = committer;
  }

  /**
   * Adds an index to a table that is in use. From the first commit on, writers maintain it. If a
   * member does not fit, it is dropped again.
   */
  public static void add(Database database, long table, IndexSpec spec) {
    StoredIndex index = database.update(tx -> begin(tx, table, spec));
    if (index.state() == State.DROPPING) {
      Dropper.dropIndex(database, table, spec);
      add(database, table, spec);
    } else if (index.state() != State.READY) {
      try {
        if (index.state() == State.BUILDING) {
          fill(database, table, index);
        }
      } catch (ConstraintException | IllegalArgumentException e) {
        Dropper.dropIndex(database, table, spec);
        throw e;
      }
      database.write(tx -> advance(tx, table, index.in(State.BUILDING), State.SWEEPING));
      index.trees().forEach(tree -> sweep(database, table, tree));
      database.write(tx -> advance(tx, table, index.in(State.SWEEPING), State.READY));
    }
  }

  /**
   * Builds the indexes of tables that were loaded {@linkplain TableDefinition#detached detached},
   * and that nobody else can reach yet.
   *
   * @param loaded the ids of all their definitions and members, among any others
   * @param guard begins each commit, and throws if the load is no longer the caller's
   */
  public static void complete(
      Database database, PrimitiveIterator.OfLong loaded, Consumer<View> guard) {
    complete(database, loaded, guard, entry -> false);
  }

  /** The same, but the caller may take it on itself to check an entry's target later. */
  static void complete(
      Database database,
      PrimitiveIterator.OfLong loaded,
      Consumer<View> guard,
      Predicate<Added> checksLater) {
    IndexBuilder builder =
        new IndexBuilder(
            database,
            ENTRIES_A_COMMIT,
            (tx, batch) -> {
              guard.accept(tx);
              List<Added> references =
                  batch.stream()
                      .filter(entry -> entry.target() != 0)
                      .filter(checksLater.negate())
                      .toList();
              // A target's table may come later among the loaded objects.
              tablesOf(tx, references.stream().mapToLong(Added::target).distinct().toArray())
                  .forEach(table -> attach(tx, table));
              Upkeep upkeep = new Upkeep(tx);
              batch.forEach(upkeep::enter);
              references.forEach(upkeep::requireTarget);
              upkeep.applyIn(tx);
            });
    Map<Long, List<StoredIndex>> attached = new HashMap<>();
    while (loaded.hasNext()) {
      LongStream.Builder some = LongStream.builder();
      for (int i = 0; i < MEMBERS_A_READ && loaded.hasNext(); i++) {
        some.add(loaded.nextLong());
      }
      long[] ids = some.build().toArray();
      for (long table : database.<Set<Long>>read(view -> tablesOf(view, ids))) {
        attached.computeIfAbsent(
            table,
            unused ->
                database.update(
                    tx -> {
                      guard.accept(tx);
                      return attach(tx, table);
                    }));
      }
      builder.read(ids, table -> attached.getOrDefault(table, List.of()));
    }
    builder.flush();
  }

  private static Set<Long> tablesOf(View view, long[] ids) {
    view.prefetch(ids);
    Set<Long> tables = new TreeSet<>();
    for (long id : ids) {
      byte[] value = view.get(id);
      tables.add(Membership.isDefinition(value) ? id : Membership.tableOf(value));
    }
    tables.remove(0L);
    return tables;
  }

  private static List<StoredIndex> attach(Transaction tx, long table) {
    Upkeep.bypass(tx);
    if (TableDefinition.find(tx, table) instanceof TableDefinition loaded && loaded.isDetached()) {
      tx.put(table, TableDefinition.withEmptyTrees(tx, loaded.ready()).encode());
      Upkeep.noteTable(tx);
    }
    return TableDefinition.read(tx, table).maintained();
  }

  private static StoredIndex begin(Transaction tx, long table, IndexSpec spec) {
    Upkeep.bypass(tx);
    TableDefinition definition = TableDefinition.read(tx, table);
    return definition
        .index(spec)
        .orElseGet(
            () -> {
              StoredIndex index = StoredIndex.create(tx, spec, State.BUILDING);
              tx.put(table, definition.with(index).encode());
              return index;
            });
  }

  /** Does nothing if another builder has been first. */
  private static void advance(Transaction tx, long table, StoredIndex index, State next) {
    Upkeep.bypass(tx);
    TableDefinition definition = stillWith(tx, table, index);
    if (definition.indexes().contains(index)) {
      tx.put(table, definition.with(index.in(next)).encode());
    }
  }

  /**
   * A key that a member had when it was read still stands, unless a writer has left a tombstone for
   * it. So a batch reads no member again.
   */
  private static void fill(Database database, long table, StoredIndex index) {
    IndexBuilder builder =
        new IndexBuilder(
            database,
            ENTRIES_A_LIVE_COMMIT,
            (tx, batch) -> {
              if (!TableDefinition.read(tx, table).indexes().contains(index)) {
                return; // Another builder has finished, and writers leave no more tombstones.
              }
              Map<IndexId, List<Object>> keys = new LinkedHashMap<>();
              batch.forEach(
                  entry ->
                      keys.computeIfAbsent(index.treeFor(entry.key()), unused -> new ArrayList<>())
                          .add(entry.key()));
              Tree.prefetchLeaves(tx, keys);
              StoredStructures stored = new StoredStructures(tx);
              Upkeep upkeep = new Upkeep(tx);
              for (Added entry : batch) {
                if (stored.entries(index.treeFor(entry.key())).get(entry.key()) == Entry.NONE) {
                  upkeep.enter(entry);
                  upkeep.requireTarget(entry);
                }
              }
              upkeep.applyIn(tx);
            });
    IndexId members =
        database.read(
            view ->
                TableDefinition.read(view, table)
                    .index(IndexSpec.MEMBERS)
                    .orElseThrow()
                    .trees()
                    .getFirst());
    walk(
        database,
        members,
        some ->
            builder.read(
                some.stream().mapToLong(Entry::id).toArray(),
                its -> its == table ? List.of(index) : List.of()));
    builder.flush();
  }

  private static void sweep(Database database, long table, IndexId tree) {
    walk(
        database,
        tree,
        some -> {
          List<Object> tombstones =
              some.stream().filter(entry -> entry.id() == table).map(Entry::key).toList();
          if (!tombstones.isEmpty()) {
            database.write(
                tx -> {
                  Upkeep.bypass(tx);
                  Tree now = new Tree(tx, tree);
                  NavigableMap<Object, Long> removals = new TreeMap<>();
                  tombstones.stream()
                      .filter(key -> now.get(key) == table)
                      .forEach(key -> removals.put(key, Entry.NONE));
                  now.change(removals);
                });
          }
        });
  }

  /** Tells of a tree's entries, some from each transaction. */
  private static void walk(Database database, IndexId tree, Consumer<List<Entry>> told) {
    List<Entry> some = firstEntries(database, tree, KeyRange.ALL);
    told.accept(some);
    while (some.size() == MEMBERS_A_READ) {
      some = firstEntries(database, tree, KeyRange.ALL.beyond(some.getLast().key(), true));
      told.accept(some);
    }
  }

  private static List<Entry> firstEntries(Database database, IndexId tree, KeyRange range) {
    return database.read(
        view -> {
          Entries.Scan scan = new Tree(view, tree).scan(range, true);
          List<Entry> some = new ArrayList<>();
          while (some.size() < MEMBERS_A_READ && scan.next() instanceof Entry entry) {
            some.add(entry);
          }
          return some;
        });
  }

  private static TableDefinition stillWith(View view, long table, StoredIndex index) {
    TableDefinition definition = TableDefinition.read(view, table);
    if (definition.maintained().stream().noneMatch(other -> other.id() == index.id())) {
      throw new KeelsonException("The " + index.spec() + " was dropped while it was being built");
    }
    return definition;
  }

  private void read(long[] ids, LongFunction<List<StoredIndex>> indexesOfTable) {
    List<Added> entries =
        database.read(
            view -> {
              view.prefetch(ids);
              List<Added> found = new ArrayList<>();
              for (long id : ids) {
                if (view.get(id) instanceof byte[] value && Membership.tableOf(value) != 0) {
                  long table = Membership.tableOf(value);
                  TableForms.Fields fields = TableForms.installed().fieldsOf(value);
                  for (StoredIndex index : indexesOfTable.apply(table)) {
                    index
                        .spec()
                        .keysOf(id, fields)
                        .forEach(key -> found.add(new Added(table, index, key, id)));
                  }
                }
              }
              return found;
            });
    entries.forEach(
        entry ->
            waiting
                .computeIfAbsent(entry.index().treeFor(entry.key()), unused -> new ArrayList<>())
                .add(entry));
    waitingCount += entries.size();
    if (waitingCount >= ENTRIES_A_ROUND) {
      flush();
    }
  }

  private void flush() {
    List<Added> batch = new ArrayList<>();
    long mostBytes = 0;
    for (List<Added> ofTree : waiting.values()) {
      ofTree.sort(Comparator.comparing(Added::key));
      for (Added entry : ofTree) {
        batch.add(entry);
        // Each may go to a leaf of its own.
        mostBytes += (long) TreeWriter.MAX_ENTRIES * (entry.key().bytes().length + 2 * Long.BYTES);
        if (batch.size() == entriesACommit || mostBytes > Limits.TRANSACTION_BYTES / 2) {
          commit(batch);
          batch.clear();
          mostBytes = 0;
        }
      }
    }
    if (!batch.isEmpty()) {
      commit(batch);
    }
    waiting.clear();
    waitingCount = 0;
  }

  private void commit(List<Added> batch) {
    database.write(
        tx -> {
          Upkeep.bypass(tx);
          Set<Long> checked = new HashSet<>();
          for (Added entry : batch) {
            if (checked.add(entry.index().id())) {
              stillWith(tx, entry.table(), entry.index());
            }
          }
          committer.accept(tx, batch);
        });
  }
}
