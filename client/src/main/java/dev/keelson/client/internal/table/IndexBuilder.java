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
import java.util.PrimitiveIterator;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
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
  private static final int ENTRIES_A_LIVE_COMMIT = 1000;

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
    } else if (index.state() == State.BUILDING) {
      try {
        fill(database, table, index);
      } catch (ConstraintException | IllegalArgumentException e) {
        Dropper.dropIndex(database, table, spec);
        throw e;
      }
      database.write(
          tx -> {
            Upkeep.bypass(tx);
            tx.put(table, stillWith(tx, table, index).with(index.in(State.READY)).encode());
          });
    }
  }

  /**
   * Builds the indexes of tables that were loaded {@linkplain TableDefinition#detached detached},
   * and that nobody else can reach yet.
   *
   * @param loaded the ids of all their definitions and members, among any others
   */
  public static void complete(Database database, PrimitiveIterator.OfLong loaded) {
    complete(database, loaded, entry -> false);
  }

  /** The same, but the caller may take it on itself to check an entry's target later. */
  static void complete(
      Database database, PrimitiveIterator.OfLong loaded, Predicate<Added> checksLater) {
    IndexBuilder builder =
        new IndexBuilder(
            database,
            ENTRIES_A_COMMIT,
            (tx, batch) -> {
              Upkeep upkeep = new Upkeep(tx);
              batch.forEach(upkeep::enter);
              batch.stream().filter(checksLater.negate()).forEach(upkeep::requireTarget);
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
        attached.computeIfAbsent(table, unused -> database.update(tx -> attach(tx, table)));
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

  private static void fill(Database database, long table, StoredIndex index) {
    long begun = database.<Long>read(view -> view.version(table));
    IndexBuilder builder =
        new IndexBuilder(
            database,
            ENTRIES_A_LIVE_COMMIT,
            (tx, batch) -> {
              tx.prefetch(batch.stream().mapToLong(Added::member).toArray());
              Upkeep upkeep = new Upkeep(tx);
              TableReader reader = TableReader.of(tx);
              for (Added entry : batch) {
                // A writer enters only the keys that it changes.
                if (tx.version(entry.member()) <= begun
                    || reader.stands(table, index, new Entry(entry.key(), entry.member()))) {
                  upkeep.enter(entry);
                  upkeep.requireTarget(entry);
                }
              }
              upkeep.applyIn(tx);
            });
    List<Entry> some = firstMembers(database, table, KeyRange.ALL);
    while (!some.isEmpty()) {
      builder.read(
          some.stream().mapToLong(Entry::id).toArray(),
          its -> its == table ? List.of(index) : List.of());
      some = firstMembers(database, table, KeyRange.ALL.beyond(some.getLast().key(), true));
      if (builder.waitingCount >= 64 * ENTRIES_A_LIVE_COMMIT) {
        builder.flush(); // While the members are still cached.
      }
    }
    builder.flush();
  }

  private static List<Entry> firstMembers(Database database, long table, KeyRange range) {
    return database.read(
        view -> {
          Entries.Scan scan = TableReader.of(view).range(table, IndexSpec.MEMBERS, range, true);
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
