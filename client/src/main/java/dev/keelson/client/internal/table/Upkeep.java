package dev.keelson.client.internal.table;

import dev.keelson.client.Transaction;
import dev.keelson.client.View;
import dev.keelson.client.internal.cache.ReservedRoots;
import dev.keelson.client.internal.format.Membership;
import dev.keelson.client.internal.index.Changes;
import dev.keelson.client.internal.index.Entry;
import dev.keelson.client.internal.index.IndexId;
import dev.keelson.client.internal.index.StoredStructures;
import dev.keelson.client.internal.index.Tree;
import dev.keelson.client.internal.table.TableDefinition.StoredIndex;
import dev.keelson.client.internal.txn.AreaChoice;
import dev.keelson.client.internal.txn.Tx;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Brings the indexes into line with one transaction's writes. It is the one rule for every way to
 * write: <b>an object is in the table that its stored bytes name, and each commit derives the
 * entries from the bytes before and after.</b> A write is refused if it drops a member's mark, or
 * changes a table's own objects.
 */
public final class Upkeep {
  public static final String ROOT = ReservedRoots.TABLES;

  /** An entry that is added. */
  record Added(long table, StoredIndex index, TableKey key, long member) {
    /** The object that must exist, or 0. */
    long target() {
      return index.spec().restricts() ? key.target() : 0;
    }
  }

  /** A member that is in no table any more. */
  private record Departure(long table, long member) {}

  private record Move(long from, long to) {}

  private record Use(long table, long usedTable) {}

  private final View view;

  private final Map<Long, List<StoredIndex>> indexes = new HashMap<>();
  private final Changes changes = new Changes();
  private final List<Added> added = new ArrayList<>();
  private final List<Added> references = new ArrayList<>();
  private final List<Departure> departures = new ArrayList<>();
  private final Set<Move> moves = new LinkedHashSet<>();
  private long newTable;

  /** See {@link TableHook#noteInMicroseconds}. */
  LongPredicate isInMicroseconds = member -> false;

  /** The view gives definitions and nodes. */
  public Upkeep(View view) {
    this.view = view;
  }

  public static void bypass(Transaction tx) {
    ((Tx) tx).bypassHook();
  }

  /** Refuses a write that only an undo or the library may make. */
  public void checkAllowed(
      long id, byte @Nullable [] before, byte @Nullable [] after, LongPredicate isNew) {
    boolean isAllowed =
        before == null || !(Membership.isInternal(before) || Membership.isInternal(after));
    if (isAllowed && after != null && Membership.isDefinition(after)) {
      isAllowed = isNew.test(TableForms.installed().definitions().decode(after).users());
      newTable = id;
    }
    if (!isAllowed) {
      throw new IllegalArgumentException(
          "Object %d is part of a table's definition or indexes, which only Keelson writes"
              .formatted(id));
    } else if (after != null
        && Membership.tableOf(before) != 0
        && Membership.markOf(after) == null) {
      throw new IllegalArgumentException(
          "Object %d is a member of Table#%d, so its value must keep the field \"%s\". To take it out, use Table.remove."
              .formatted(id, Membership.tableOf(before), Membership.FIELD));
    }
  }

  /** Takes in one write. Null stands for an object that does not exist. */
  public void add(long id, byte @Nullable [] before, byte @Nullable [] after) {
    long from = Membership.tableOf(before);
    long to = Membership.tableOf(after);
    TableForms.Fields old =
        before == null || from == 0 ? null : TableForms.installed().fieldsOf(before);
    TableForms.Fields next =
        after == null || to == 0 ? null : TableForms.installed().fieldsOf(after);
    if (old != null && next != null && from == to) {
      for (StoredIndex index : indexesOf(to)) {
        if (index.state() != TableDefinition.State.READY || !index.spec().isSameIn(old, next)) {
          removeKeys(id, old, from, index);
          addKeys(id, next, to, index);
        }
      }
      return;
    }
    if (old != null) {
      indexesOf(from).forEach(index -> removeKeys(id, old, from, index));
      if (to == 0) {
        departures.add(new Departure(from, id));
      } else {
        moves.add(new Move(from, to));
      }
    }
    if (next != null) {
      indexesOf(to).forEach(index -> addKeys(id, next, to, index));
    }
  }

  private void removeKeys(long id, TableForms.Fields fields, long table, StoredIndex index) {
    long removed = index.state() == TableDefinition.State.BUILDING ? table : Entry.NONE;
    for (TableKey key : index.spec().enteredKeysOf(id, fields)) {
      changes.of(index.treeFor(key)).put(key, removed);
    }
  }

  private void addKeys(long id, TableForms.Fields fields, long table, StoredIndex index) {
    for (TableKey key : index.spec().keysOf(id, fields)) {
      if (changes.of(index.treeFor(key)).remove(key) == null) {
        Added entry = new Added(table, index, key, id);
        enter(entry);
        requireTarget(entry);
      }
    }
  }

  void enter(Added entry) {
    changes.of(entry.index.treeFor(entry.key)).put(entry.key, entry.member);
    added.add(entry);
  }

  void requireTarget(Added entry) {
    if (entry.target() != 0) {
      references.add(entry);
    }
  }

  /** Changes the indexes. If that breaks a constraint it throws, and the caller must not commit. */
  public void applyIn(Transaction tx) {
    prefetch();
    StoredStructures stored = new StoredStructures(tx);
    changes.entries().forEach((tree, entries) -> stored.entries(tree).change(entries));
    Constraints constraints = new Constraints(TableReader.ofStored(tx, stored));
    for (Use use : check(constraints)) {
      List<Long> known = constraints.tablesUsing(use.usedTable);
      if (!known.contains(use.table)) {
        tx.put(
            TableDefinition.read(tx, use.usedTable).users(),
            TableForms.installed()
                .encodeUsers(Stream.concat(known.stream(), Stream.of(use.table)).toList()));
      }
    }
    if (newTable != 0) {
      noteTable(tx);
    }
  }

  /** Throws what a commit would throw now. */
  public void tryOut(TableReader reader) {
    prefetch();
    check(new Constraints(reader));
  }

  /** The keys that it would add or remove, by tree. */
  public Map<IndexId, Set<Object>> changedKeys() {
    changes.entries().values().removeIf(Map::isEmpty);
    Map<IndexId, Set<Object>> keys = new LinkedHashMap<>();
    changes.entries().forEach((tree, entries) -> keys.put(tree, entries.keySet()));
    return keys;
  }

  static void noteTable(Transaction tx) {
    if (tx.root(ROOT).isEmpty()) {
      ReservedRoots.allowIn(tx);
      tx.setRoot(
          ROOT, tx.create(TableForms.installed().encodeUsers(List.of()), AreaChoice.OUTSIDE));
    }
  }

  private void prefetch() {
    Tree.prefetchLeaves(view, changedKeys());
    if (references.size() > 1) {
      view.prefetch(references.stream().mapToLong(Added::target).distinct().toArray());
    }
  }

  private Set<Use> check(Constraints constraints) {
    departures.forEach(gone -> constraints.checkUnused(gone.table, gone.member));
    added.forEach(
        entry -> constraints.checkUnique(entry.table, entry.index, entry.key, entry.member));
    added.stream()
        .filter(entry -> isInMicroseconds.test(entry.member))
        .forEach(
            entry ->
                constraints.checkUniqueInMicroseconds(
                    entry.table, entry.index, entry.key, entry.member));
    Map<Long, Long> tablesOfTargets = new HashMap<>();
    Set<Use> uses = new LinkedHashSet<>();
    for (Move move : moves) {
      constraints.tablesUsing(move.from).forEach(user -> uses.add(new Use(user, move.to)));
    }
    for (Added entry : references) {
      uses.add(
          new Use(
              entry.table,
              tablesOfTargets.computeIfAbsent(
                  entry.target(), target -> constraints.checkTarget(target, entry.member))));
    }
    return uses;
  }

  private List<StoredIndex> indexesOf(long table) {
    return indexes.computeIfAbsent(table, unused -> TableDefinition.read(view, table).maintained());
  }
}
