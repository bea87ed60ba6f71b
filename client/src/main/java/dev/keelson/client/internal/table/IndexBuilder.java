package dev.keelson.client.internal.table;

import dev.keelson.client.ConstraintException;
import dev.keelson.client.Database;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.Snapshot;
import dev.keelson.client.Transaction;
import dev.keelson.client.View;
import dev.keelson.client.internal.format.Membership;
import dev.keelson.client.internal.index.Changes;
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
import dev.keelson.client.internal.txn.Tx;
import dev.keelson.protocol.Limits;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Fills indexes over many transactions. It sorts the entries of all members, so that each leaf is
 * written about once. Entering one twice does no harm, so work that was killed is simply run again.
 */
public final class IndexBuilder {
  private static final System.Logger LOG = System.getLogger(IndexBuilder.class.getName());

  private static final int MEMBERS_A_READ = 4096;

  /** The heap in which entries are sorted. One member's can come on top. */
  private static final long SORT_BYTES =
      Math.min(600_000_000, Runtime.getRuntime().maxMemory() / 20);

  /** Few, so that a batch seldom meets a writer, and holds none up for long. */
  private static final int ENTRIES_A_LIVE_COMMIT = 4000;

  private static final int ENTRIES_A_COMMIT = 10_000;

  /** The entries of the ids before position {@code end}. */
  private record Found(List<Added> entries, int end) {}

  private final Job job;
  private final int entriesACommit;

  /** Is given each member, and throws if that does not fit. */
  private final Snapshot.Visitor checker;

  /** Is given each batch in its transaction. */
  private final BiConsumer<Transaction, List<Added>> committer;

  private final EntrySorter sorter =
      new EntrySorter(
          SORT_BYTES, new SortFile(Path.of(System.getProperty("java.io.tmpdir"))), this::enter);

  private IndexBuilder(
      Job job,
      int entriesACommit,
      Snapshot.Visitor checker,
      BiConsumer<Transaction, List<Added>> committer) {
    this.job = job;
    this.entriesACommit = entriesACommit;
    this.checker = checker;
    this.committer = committer;
  }

  /**
   * Adds an index to a table that is in use. From the first commit on, writers maintain it. If a
   * member does not fit, it is dropped again. Once complete, it replaces its untyped forerunner.
   */
  public static void add(Database database, long table, IndexSpec spec) {
    add(database, table, spec, UnaryOperator.identity());
  }

  /**
   * The same, but a member does not fit if the program would see it with other keys.
   *
   * @param asRead gives a stored member as the program's constructors leave it
   */
  public static void add(
      Database database, long table, IndexSpec spec, UnaryOperator<byte[]> asRead) {
    Job job = new Job(database);
    StoredIndex index = job.update(tx -> begin(tx, table, spec));
    if (index.state() == State.DROPPING) {
      Dropper.drop(job, table, index::isAsFarAs);
      add(database, table, spec, asRead);
      return;
    } else if (index.state() != State.READY) {
      try {
        if (index.state() == State.BUILDING) {
          fill(
              job,
              table,
              index,
              (id, value) -> checkReadsAsStored(spec, id, value, asRead.apply(value)));
        }
      } catch (ConstraintException | IllegalArgumentException e) {
        // Unless a colleague has mended the member since, and finished the index.
        Dropper.drop(job, table, index::isAsFarAs);
        throw e;
      }
      job.write(tx -> advance(tx, table, index.in(State.BUILDING), State.SWEEPING));
      sweep(job, table, index);
      job.write(tx -> advance(tx, table, index.in(State.SWEEPING), State.READY));
    }
    Predicate<StoredIndex> isForerunner =
        other -> other.spec().equals(spec.untyped()) && !other.roots().equals(index.roots());
    if (index.spec().isUntyped()) {
      if (spec.kind() == IndexSpec.Kind.UNIQUE && spec.needsTypes()) {
        LOG.log(
            System.Logger.Level.WARNING,
            "The %s of Table#%d compares values as they are stored, without defaults or rounding. To mend that, %s."
                .formatted(spec, table, TableFormat.HOW_TO_UPGRADE));
      }
    } else if (job.<Boolean>read(
        view -> TableDefinition.read(view, table).indexes().stream().anyMatch(isForerunner))) {
      Dropper.drop(job, table, isForerunner);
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
    complete(new Job(database), loaded, guard, entry -> false);
  }

  /** The same, but the caller may take it on itself to check an entry's target later. */
  static void complete(
      Job job,
      PrimitiveIterator.OfLong loaded,
      Consumer<View> guard,
      Predicate<Added> checksLater) {
    IndexBuilder builder =
        new IndexBuilder(
            job,
            ENTRIES_A_COMMIT,
            (id, value) -> {},
            (tx, batch) -> {
              guard.accept(tx);
              Tx.markAsLoadStep(tx);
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
    builder.build(() -> readLoaded(job, loaded, guard, builder));
  }

  private static void readLoaded(
      Job job, PrimitiveIterator.OfLong loaded, Consumer<View> guard, IndexBuilder builder) {
    Map<Long, List<StoredIndex>> attached = new HashMap<>();
    while (loaded.hasNext()) {
      LongStream.Builder some = LongStream.builder();
      for (int i = 0; i < MEMBERS_A_READ && loaded.hasNext(); i++) {
        some.add(loaded.nextLong());
      }
      long[] ids = some.build().toArray();
      for (long table : job.<Set<Long>>read(view -> tablesOf(view, ids))) {
        attached.computeIfAbsent(
            table,
            unused ->
                job.update(
                    tx -> {
                      guard.accept(tx);
                      Tx.markAsLoadStep(tx);
                      return attach(tx, table);
                    }));
      }
      builder.read(ids, table -> attached.getOrDefault(table, List.of()));
    }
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
      tx.put(
          table,
          TableDefinition.withEmptyTrees(tx, table, loaded.format(), loaded.ready())
              .withRecords(loaded.records())
              .encode());
      Upkeep.noteTable(tx);
    }
    return TableDefinition.read(tx, table).maintained();
  }

  private static StoredIndex begin(Transaction tx, long table, IndexSpec declared) {
    Upkeep.bypass(tx);
    TableDefinition before = TableDefinition.read(tx, table);
    TableDefinition definition = before.in(before.format().upgraded(tx));
    IndexSpec spec = declared.storedIn(definition.format());
    if (definition.index(spec).orElse(null) instanceof StoredIndex known) {
      return known;
    }
    // An untyped index that has the same keys only needs to be given the types.
    StoredIndex index =
        definition
            .index(spec.untyped())
            .filter(untyped -> !spec.needsTypes())
            .map(untyped -> new StoredIndex(spec, untyped.state(), untyped.roots()))
            .orElseGet(
                () -> StoredIndex.create(tx, table, definition.format(), spec, State.BUILDING));
    tx.put(table, definition.without(index).with(index).encode());
    return index;
  }

  /** Does nothing if another builder has been first. */
  private static void advance(Transaction tx, long table, StoredIndex index, State next) {
    Upkeep.bypass(tx);
    TableDefinition definition = stillWith(tx, table, index);
    definition
        .current(index)
        .ifPresent(now -> tx.put(table, definition.without(now).with(now.in(next)).encode()));
  }

  /**
   * A key that a member had when it was read still stands, unless a writer has left a tombstone for
   * it. So a batch reads no member again.
   */
  private static void fill(Job job, long table, StoredIndex index, Snapshot.Visitor checker) {
    IndexBuilder builder =
        new IndexBuilder(
            job,
            ENTRIES_A_LIVE_COMMIT,
            checker,
            (tx, batch) -> {
              if (TableDefinition.read(tx, table).current(index).isEmpty()) {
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
    StoredIndex members =
        job.read(view -> TableDefinition.read(view, table).index(IndexSpec.MEMBERS).orElseThrow());
    Consumer<List<Entry>> reader =
        some ->
            builder.read(
                some.stream().mapToLong(Entry::id).toArray(),
                its -> its == table ? List.of(index) : List.of());
    builder.build(() -> walk(job, view -> stillWith(view, table, index), members, reader));
  }

  private static void checkReadsAsStored(IndexSpec spec, long member, byte[] stored, byte[] read) {
    if (!spec.hasSameKeysIn(stored, read)) {
      throw new IllegalArgumentException(
          ("Object %d does not fit the %s: its record's constructor changes the stored key, or supplies"
                  + " an absent one. Store that with tx.modify(member, same -> same) for each member, and call"
                  + " addIndex again.")
              .formatted(member, spec));
    }
  }

  private static void sweep(Job job, long table, StoredIndex index) {
    walk(
        job,
        view -> stillWith(view, table, index),
        index,
        some -> {
          List<Entry> tombstones = some.stream().filter(entry -> entry.id() == table).toList();
          if (!tombstones.isEmpty()) {
            job.write(
                tx -> {
                  Upkeep.bypass(tx);
                  stillWith(tx, table, index);
                  Changes removals = new Changes();
                  for (Entry tombstone : tombstones) {
                    IndexId tree = index.treeFor((TableKey) tombstone.key());
                    if (new Tree(tx, tree).get(tombstone.key()) == table) {
                      removals.of(tree).put(tombstone.key(), Entry.NONE);
                    }
                  }
                  removals.applyIn(tx);
                });
          }
        });
  }

  /**
   * Tells of an index's entries, tree by tree, and some from each transaction. Each begins with the
   * guard.
   */
  private static void walk(
      Job job, Consumer<View> guard, StoredIndex index, Consumer<List<Entry>> told) {
    List<Entry> some = entriesAfter(job, guard, index, null);
    told.accept(some);
    while (some.size() == MEMBERS_A_READ) {
      some = entriesAfter(job, guard, index, (TableKey) some.getLast().key());
      told.accept(some);
    }
  }

  private static List<Entry> entriesAfter(
      Job job, Consumer<View> guard, StoredIndex index, @Nullable TableKey last) {
    List<IndexId> trees = index.trees();
    int first = last == null ? 0 : trees.indexOf(index.treeFor(last));
    return job.read(
        view -> {
          guard.accept(view);
          if (last == null) {
            view.prefetch(trees.stream().mapToLong(IndexId::root).toArray());
          }
          List<Entry> some = new ArrayList<>();
          for (int i = first; i < trees.size() && some.size() < MEMBERS_A_READ; i++) {
            KeyRange range =
                last != null && i == first ? KeyRange.ALL.beyond(last, true) : KeyRange.ALL;
            Entries.Scan scan = new Tree(view, trees.get(i)).scan(range, true);
            while (some.size() < MEMBERS_A_READ && scan.next() instanceof Entry entry) {
              some.add(entry);
            }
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

  /** Enters the entries of all members that the task {@linkplain #read reads}. */
  private void build(Runnable reading) {
    try (sorter) {
      reading.run();
      sorter.flush();
    }
  }

  private void read(long[] ids, LongFunction<List<StoredIndex>> indexesOfTable) {
    for (int done = 0; done < ids.length; ) {
      long[] rest = Arrays.copyOfRange(ids, done, ids.length);
      Found found = job.read(view -> firstThatFit(view, rest, indexesOfTable));
      sorter.addAll(found.entries);
      done += found.end;
    }
  }

  private Found firstThatFit(
      View view, long[] ids, LongFunction<List<StoredIndex>> indexesOfTable) {
    view.prefetch(ids);
    List<Added> entries = new ArrayList<>();
    long bytes = 0;
    int end = 0;
    while (end < ids.length && bytes < sorter.room()) {
      long id = ids[end++];
      if (view.get(id) instanceof byte[] value && Membership.tableOf(value) != 0) {
        long table = Membership.tableOf(value);
        TableForms.Fields fields = TableForms.installed().fieldsOf(value);
        for (StoredIndex index : indexesOfTable.apply(table)) {
          checker.visit(id, value);
          for (TableKey key : index.spec().keysOf(id, fields)) {
            entries.add(new Added(table, index, key, id));
            bytes += EntrySorter.bytesOf(key);
          }
        }
      }
    }
    return new Found(entries, end);
  }

  private void enter(Iterator<Added> sorted) {
    List<Added> batch = new ArrayList<>();
    long mostBytes = 0;
    while (sorted.hasNext()) {
      Added entry = sorted.next();
      batch.add(entry);
      // Each may go to a leaf of its own.
      mostBytes += (long) TreeWriter.MAX_ENTRIES * (entry.key().bytes().length + 2 * Long.BYTES);
      if (batch.size() == entriesACommit
          || mostBytes > Limits.TRANSACTION_BYTES / 2
          || !sorted.hasNext()) {
        commit(batch);
        batch.clear();
        mostBytes = 0;
      }
    }
  }

  private void commit(List<Added> batch) {
    job.write(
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
