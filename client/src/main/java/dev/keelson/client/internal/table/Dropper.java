package dev.keelson.client.internal.table;

import dev.keelson.client.Database;
import dev.keelson.client.Transaction;
import dev.keelson.client.View;
import dev.keelson.client.internal.index.Node;
import dev.keelson.client.internal.index.Tree;
import dev.keelson.client.internal.table.TableDefinition.State;
import dev.keelson.client.internal.table.TableDefinition.StoredIndex;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Deletes indexes of any size. Leaves go first, so a run that was killed can be repeated. */
public final class Dropper {
  private static final int NODES_A_COMMIT = 2048;

  private Dropper() {}

  /** Tells whether the table had the index. */
  public static boolean dropIndex(Database database, long table, IndexSpec spec) {
    Optional<StoredIndex> dropped =
        database.update(
            tx -> {
              Upkeep.bypass(tx);
              TableDefinition definition = TableDefinition.read(tx, table);
              Optional<StoredIndex> index =
                  definition
                      .index(spec)
                      .map(found -> found.state() == State.DROPPING ? found : withdraw(tx, found));
              if (index.isPresent()) {
                tx.put(table, definition.with(index.get()).encode());
                countAsDeletion(tx);
              }
              return index;
            });
    if (dropped.isPresent()) {
      deleteTrees(database, dropped.get().roots(), Membership.NODE);
      database.write(
          tx -> {
            Upkeep.bypass(tx);
            TableDefinition definition = TableDefinition.read(tx, table);
            if (definition.index(spec).equals(dropped)) {
              tx.put(table, definition.without(spec).encode());
              countAsDeletion(tx);
            }
          });
    }
    return dropped.isPresent();
  }

  /**
   * Moves the roots of an index to new objects. Writers stop maintaining it with this commit, so an
   * edit that has queried it must find it deleted at once, and not check its outdated entries.
   */
  private static StoredIndex withdraw(Transaction tx, StoredIndex index) {
    tx.prefetch(index.roots().stream().mapToLong(id -> id).toArray());
    List<Long> moved = new ArrayList<>();
    for (long root : index.roots()) {
      if (tx.get(root) instanceof byte[] node) {
        moved.add(moved.isEmpty() ? tx.createApart(node) : tx.create(node, moved.getLast()));
        tx.delete(root);
      }
    }
    return new StoredIndex(index.spec(), State.DROPPING, List.copyOf(moved));
  }

  /** Deletes a table that has no members. */
  public static void dropTable(Database database, long table) {
    database.write(
        tx -> {
          Upkeep.bypass(tx);
          if (TableReader.of(tx).startingWith(table, IndexSpec.MEMBERS, TableKey.EMPTY).next()
              != null) {
            throw new IllegalStateException(
                "Table#" + table + " has members. Delete or remove them first.");
          }
          TableDefinition definition = TableDefinition.read(tx, table);
          if (!definition.maintained().equals(definition.indexes())) {
            throw new IllegalStateException(
                "An index of Table#" + table + " is half dropped. Call dropIndex again first.");
          }
          deleteEmpty(tx, table);
        });
  }

  static void deleteEmpty(Transaction tx, long table) {
    TableDefinition definition = TableDefinition.read(tx, table);
    definition
        .indexes()
        .forEach(index -> index.trees().forEach(tree -> new Tree(tx, tree).delete()));
    tx.delete(definition.users());
    tx.delete(table);
  }

  /**
   * Deletes what has been built for the tables among these objects, which an unfinished import or
   * copy has loaded.
   */
  public static void detachAmong(Database database, long[] loaded) {
    for (long table : among(database, loaded, Membership::isDefinition)) {
      TableDefinition definition =
          database.<@Nullable TableDefinition>read(view -> TableDefinition.find(view, table));
      if (definition != null && !definition.isDetached()) {
        definition.indexes().forEach(index -> dropIndex(database, table, index.spec()));
        database.write(
            tx -> {
              Upkeep.bypass(tx);
              tx.delete(definition.users());
              tx.put(table, definition.detached().encode());
            });
      }
    }
  }

  /**
   * Lets a step that only records a removal's progress pass a full disk, which takes only commits
   * that delete an object.
   */
  static void countAsDeletion(Transaction tx) {
    tx.delete(tx.create(new byte[0]));
  }

  static List<Long> among(Database database, long[] ids, Predicate<byte[]> wanted) {
    return database.read(
        view -> {
          view.prefetch(ids);
          return LongStream.of(ids)
              .filter(id -> view.get(id) instanceof byte[] value && wanted.test(value))
              .boxed()
              .toList();
        });
  }

  static void deleteTrees(Database database, List<Long> tops, String type) {
    for (int from = 0; from < tops.size(); from += NODES_A_COMMIT) {
      long[] ids =
          tops.subList(from, Math.min(tops.size(), from + NODES_A_COMMIT)).stream()
              .mapToLong(id -> id)
              .toArray();
      deleteTrees(database, database.read(view -> childrenOf(view, ids, type)), type);
      database.write(tx -> deleteAll(tx, ids));
    }
  }

  /** Deletes those that exist, without upkeep. */
  static void deleteAll(Transaction tx, long[] ids) {
    Upkeep.bypass(tx);
    tx.prefetch(ids);
    LongStream.of(ids).filter(id -> tx.read(id, new byte[0]) >= 0).forEach(tx::delete);
  }

  private static List<Long> childrenOf(View view, long[] ids, String type) {
    view.prefetch(ids);
    List<Long> children = new ArrayList<>();
    for (long id : ids) {
      if (view.get(id, TableForms.installed().nodes(type)) instanceof Node node && !node.isLeaf()) {
        IntStream.range(0, node.size()).forEach(i -> children.add(node.id(i)));
      }
    }
    return children;
  }
}
