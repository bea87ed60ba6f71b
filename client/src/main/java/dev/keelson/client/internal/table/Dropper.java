package dev.keelson.client.internal.table;

import dev.keelson.client.Database;
import dev.keelson.client.NoSuchObjectException;
import dev.keelson.client.Transaction;
import dev.keelson.client.View;
import dev.keelson.client.internal.format.Membership;
import dev.keelson.client.internal.index.Node;
import dev.keelson.client.internal.index.Tree;
import dev.keelson.client.internal.table.TableDefinition.State;
import dev.keelson.client.internal.table.TableDefinition.StoredIndex;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Deletes indexes of any size. Leaves go first, so a run that was killed can be repeated. */
public final class Dropper {
  private static final int NODES_A_COMMIT = 2048;

  private Dropper() {}

  /** Drops all variants of an index, and tells whether the table had any. */
  public static boolean dropIndex(Database database, long table, IndexSpec spec) {
    return drop(new Job(database), table, index -> index.spec().isVariantOf(spec));
  }

  /**
   * Drops the indexes that are chosen in its first transaction, and tells whether there were any.
   */
  static boolean drop(Job job, long table, Predicate<StoredIndex> chosen) {
    List<StoredIndex> dropped = job.update(tx -> withdrawAll(tx, table, chosen));
    for (StoredIndex index : dropped) {
      deleteTrees(job, index.roots(), Membership.NODE);
      job.write(
          tx -> {
            Upkeep.bypass(tx);
            TableDefinition definition = TableDefinition.read(tx, table);
            if (definition.current(index).isPresent()) {
              tx.put(table, definition.without(index).encode());
              countAsDeletion(tx);
            }
          });
    }
    return !dropped.isEmpty();
  }

  private static List<StoredIndex> withdrawAll(
      Transaction tx, long table, Predicate<StoredIndex> chosen) {
    Upkeep.bypass(tx);
    TableDefinition definition = TableDefinition.read(tx, table);
    List<StoredIndex> withdrawn = new ArrayList<>();
    for (StoredIndex index : definition.indexes().stream().filter(chosen).toList()) {
      withdrawn.add(index.state() == State.DROPPING ? index : withdraw(tx, index));
      definition = definition.without(index).with(withdrawn.getLast());
    }
    if (!withdrawn.isEmpty()) {
      tx.put(table, definition.encode());
      countAsDeletion(tx);
    }
    return withdrawn;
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
        moved.add(moved.isEmpty() ? tx.createApart(node, root) : tx.create(node, moved.getLast()));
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
          if (TableReader.of(tx).startingWith(table, IndexSpec.MEMBERS, List.of()).next() != null) {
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
    detachAmong(new Job(database), loaded);
  }

  static void detachAmong(Job job, long[] loaded) {
    for (long table : among(job, loaded, Membership::isDefinition)) {
      try {
        detach(job, table);
      } catch (NoSuchObjectException e) {
        // Nothing was built for it yet, or another discard has detached or deleted it.
      }
    }
  }

  private static void detach(Job job, long table) {
    TableDefinition detached = job.read(view -> TableDefinition.read(view, table).detached());
    drop(job, table, index -> true);
    job.write(
        tx -> {
          Upkeep.bypass(tx);
          tx.delete(TableDefinition.read(tx, table).users());
          tx.put(table, detached.encode());
        });
  }

  /**
   * Lets a step that only records a removal's progress pass a full disk, which takes only commits
   * that delete an object.
   */
  static void countAsDeletion(Transaction tx) {
    tx.delete(tx.create(new byte[0]));
  }

  static List<Long> among(Job job, long[] ids, Predicate<byte[]> wanted) {
    return job.read(
        view -> {
          view.prefetch(ids);
          return LongStream.of(ids)
              .filter(id -> view.get(id) instanceof byte[] value && wanted.test(value))
              .boxed()
              .toList();
        });
  }

  static void deleteTrees(Job job, List<Long> tops, String type) {
    for (int from = 0; from < tops.size(); from += NODES_A_COMMIT) {
      long[] ids =
          tops.subList(from, Math.min(tops.size(), from + NODES_A_COMMIT)).stream()
              .mapToLong(id -> id)
              .toArray();
      deleteTrees(job, job.read(view -> childrenOf(view, ids, type)), type);
      job.write(tx -> deleteAll(tx, ids));
    }
  }

  /** Deletes those that exist, without upkeep, and returns how many did. */
  public static int deleteAll(Transaction tx, long[] ids) {
    Upkeep.bypass(tx);
    tx.prefetch(ids);
    long[] live = LongStream.of(ids).filter(id -> tx.read(id, new byte[0]) >= 0).toArray();
    LongStream.of(live).forEach(tx::delete);
    return live.length;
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
