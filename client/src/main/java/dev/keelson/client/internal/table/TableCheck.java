package dev.keelson.client.internal.table;

import dev.keelson.client.ConstraintException;
import dev.keelson.client.NoSuchObjectException;
import dev.keelson.client.Snapshot;
import dev.keelson.client.View;
import dev.keelson.client.internal.format.Membership;
import dev.keelson.client.internal.index.Entries;
import dev.keelson.client.internal.index.Entry;
import dev.keelson.client.internal.index.IndexId;
import dev.keelson.client.internal.index.KeyRange;
import dev.keelson.client.internal.index.Tree;
import dev.keelson.client.internal.table.TableDefinition.State;
import dev.keelson.client.internal.table.TableDefinition.StoredIndex;
import dev.keelson.client.internal.txn.AreaChoice;
import dev.keelson.client.internal.view.BaseView;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Verifies the indexes and declared references of one snapshot.
 *
 * <p>For each index it adds up digests of the entries that the members give, and takes away those
 * of the stored entries. So both are read once and in order. Only an index that differs is
 * searched.
 */
public final class TableCheck {
  /** What was checked. */
  public record Totals(long tables, long members, long entries, long faults) {}

  private final View view;
  private final Consumer<Snapshot.Visitor> objects;
  private final Consumer<String> told;
  private final TableReader reader;
  private final Constraints constraints;
  private final Set<Long> tables = new TreeSet<>();

  /** By the id of an index. */
  private final Map<Long, Long> balances = new HashMap<>();

  /** The ids of the untyped indexes that have been noted. */
  private final Set<Long> doubted = new HashSet<>();

  private long members;
  private long entries;
  private long faults;

  private TableCheck(View view, Consumer<Snapshot.Visitor> objects, Consumer<String> told) {
    this.view = view;
    this.objects = objects;
    this.told = told;
    // There may be millions of trees, so it keeps none, nor the definitions that list them.
    reader =
        new TableReader(
            view::get,
            view,
            TableReader.Scanner.of(tree -> new Tree(view, tree)),
            id -> false,
            List.of());
    constraints = new Constraints(reader);
  }

  /**
   * Checks all tables, and tells of each fault. It also tells of an untyped index that may have
   * one.
   *
   * @param objects visits all objects of the view, each time that it is called
   */
  public static Totals run(View view, Consumer<Snapshot.Visitor> objects, Consumer<String> told) {
    return new TableCheck(view, objects, told).run();
  }

  private Totals run() {
    objects.accept(
        (id, value) -> {
          members += Membership.tableOf(value) == 0 ? 0 : 1;
          noting(
              () -> {
                if (Membership.isDefinition(value)) {
                  indexesOf(id);
                }
                if (Membership.tableOf(value) != 0) {
                  checkArea("Member", id, Membership.tableOf(value));
                }
                noteDoubts(id, value);
                forEachKey(
                    id,
                    value,
                    (index, key) -> balances.merge(index.id(), digest(key, id), Long::sum));
              });
        });
    tables.forEach(
        table -> indexesOf(table).forEach(index -> noting(() -> checkEntries(table, index))));
    balances.values().removeIf(balance -> balance == 0);
    if (!balances.isEmpty()) {
      objects.accept(
          (id, value) ->
              noting(
                  () ->
                      forEachKey(
                          id,
                          value,
                          (index, key) -> {
                            if (balances.containsKey(index.id())
                                && new Tree(reader.internals(), index.treeFor(key)).get(key)
                                    != id) {
                              fault(
                                  "The %s of Table#%d lacks \"%s\" for object %d"
                                      .formatted(index.spec(), Membership.tableOf(value), key, id));
                            }
                          })));
    }
    return new Totals(tables.size(), members, entries, faults);
  }

  /** Only the program's own declaration can tell whether an untyped index has the right keys. */
  private void noteDoubts(long id, byte[] value) {
    long table = Membership.tableOf(value);
    for (StoredIndex index : table == 0 ? List.<StoredIndex>of() : indexesOf(table)) {
      if (index.spec().isUntyped()
          && !doubted.contains(index.id())
          && doubtAbout(index.spec(), TableForms.installed().fieldsOf(value))
              instanceof String doubt) {
        doubted.add(index.id());
        told.accept(
            "Note: the %s of Table#%d lacks its types, as in release 0.5.0, and object %d %s."
                .formatted(index.spec(), table, id, doubt));
      }
    }
  }

  private static @Nullable String doubtAbout(IndexSpec spec, TableForms.Fields member) {
    if (spec.fields().stream().filter(field -> member.at(field).size() > 1).count() > 1) {
      return "has keys that mix the elements of collections. Drop the index";
    }
    for (KeyField field : spec.fields()) {
      List<Object> values = member.at(field);
      if (values.isEmpty() && field.order() != KeyField.Order.NONE) {
        return "has no %s. If that field has a default, %s"
            .formatted(field.path(), TableFormat.HOW_TO_UPGRADE);
      } else if (values.stream().anyMatch(value -> isRounded(value, Number::doubleValue))) {
        return "has more digits in %s than a double. If that field is a float or a double, %s"
            .formatted(field.path(), TableFormat.HOW_TO_UPGRADE);
      } else if (values.stream().anyMatch(value -> isRounded(value, Number::floatValue))) {
        return "has more digits in %s than a float. If that field is one, %s"
            .formatted(field.path(), TableFormat.HOW_TO_UPGRADE);
      }
    }
    return null;
  }

  private static boolean isRounded(Object value, UnaryOperator<Number> reader) {
    return value instanceof Number number
        && !TableKey.EMPTY.and(number).equals(TableKey.EMPTY.and(reader.apply(number)));
  }

  private void forEachKey(long id, byte[] value, BiConsumer<StoredIndex, TableKey> each) {
    long table = Membership.tableOf(value);
    if (table != 0) {
      TableForms.Fields fields = TableForms.installed().fieldsOf(value);
      indexesOf(table)
          .forEach(
              index -> index.spec().keysOf(id, fields).forEach(key -> each.accept(index, key)));
    }
  }

  private List<StoredIndex> indexesOf(long table) {
    List<StoredIndex> indexes = TableDefinition.read(view, table).indexes();
    tables.add(table);
    return indexes.stream().filter(index -> index.state() == State.READY).toList();
  }

  /** Release 0.7.0 could store a table's parts outside its area. */
  private void checkArea(String kind, long id, long table) {
    String own = BaseView.areaOf(view, id);
    String tables = BaseView.areaOf(view, table);
    if (!own.equals(tables)) {
      fault(
          "%s %d is %s, and its Table#%d is %s. To mend that, copy the ship with `keelson area copy`"
              .formatted(kind, id, AreaChoice.describe(own), table, AreaChoice.describe(tables)));
    }
  }

  private void checkEntries(long table, StoredIndex index) {
    if (!BaseView.areaOf(view, table).isEmpty()) {
      for (IndexId tree : index.trees()) {
        new Tree(view, tree).forEachNode(node -> checkArea("Index node", node, table));
      }
    }
    Entries.Scan all = reader.range(table, index, KeyRange.ALL, true);
    long balance = balances.getOrDefault(index.id(), 0L);
    TableKey previous = null;
    while (all.next() instanceof Entry entry) {
      TableKey key = (TableKey) entry.key();
      entries++;
      balance -= digest(key, entry.id());
      if (previous != null && previous.compareTo(key) >= 0) {
        fault("The %s of Table#%d is out of order at \"%s\"".formatted(index.spec(), table, key));
      } else if (previous != null && previous.values().equals(key.values())) {
        noting(() -> constraints.checkUnique(table, index, key, entry.id()));
      } else if (index.spec().restricts() && key.target() != 0) {
        noting(
            () -> {
              if (!constraints
                  .tablesUsing(constraints.checkTarget(key.target(), entry.id()))
                  .contains(table)) {
                fault(
                    "The table of object %d does not know that Table#%d uses it"
                        .formatted(key.target(), table));
              }
            });
      }
      previous = key;
    }
    balances.put(index.id(), balance);
    if (balance != 0) {
      Entries.Scan again = reader.range(table, index, KeyRange.ALL, true);
      while (again.next() instanceof Entry entry) {
        if (!reader.stands(table, index, entry)) {
          fault(
              "The %s of Table#%d has \"%s\" for object %d, which has no such key"
                  .formatted(index.spec(), table, entry.key(), entry.id()));
        }
      }
    }
  }

  static long digest(TableKey key, long member) {
    long hash = member;
    for (byte next : key.bytes()) {
      hash = (hash + next + 1) * 0xD6E8FEB86659FD93L;
      hash ^= hash >>> Integer.SIZE;
    }
    return hash;
  }

  private void noting(Runnable check) {
    try {
      check.run();
    } catch (ConstraintException | NoSuchObjectException | IllegalArgumentException e) {
      fault(String.valueOf(e.getMessage()));
    }
  }

  private void fault(String description) {
    faults++;
    told.accept(description);
  }
}
