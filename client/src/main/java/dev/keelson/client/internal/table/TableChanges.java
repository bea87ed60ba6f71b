package dev.keelson.client.internal.table;

import dev.keelson.client.History.Change;
import dev.keelson.client.Transaction;
import dev.keelson.client.UndoRefusedException;
import dev.keelson.client.View;
import dev.keelson.client.internal.format.Membership;
import dev.keelson.client.internal.index.Entries;
import dev.keelson.client.internal.index.Entry;
import dev.keelson.client.internal.index.Node;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;

/**
 * What a commit did to tables' own objects, as an undo needs it. A table that it created is dropped
 * again, and one that it dropped returns. Other changes to nodes need no undoing, since the {@link
 * Upkeep} derives the entries from the members.
 */
public final class TableChanges {
  private static final int MOST_NAMED = 100;

  private final Map<Long, TableDefinition> created = new LinkedHashMap<>();
  private final List<Change> ofDropped = new ArrayList<>();

  /** Refuses a commit that changed a table's definition. */
  public TableChanges(long commit, List<Change> changes) {
    Map<Long, Change> byId = new HashMap<>();
    changes.forEach(change -> byId.put(change.id(), change));
    for (Change change : changes) {
      if (change.before() instanceof byte[] before && Membership.isDefinition(before)) {
        if (change.after() != null) {
          throw new UndoRefusedException(
              commit,
              "It changes which indexes a table has. Use addIndex or dropIndex",
              List.of(change.id()));
        }
        TableDefinition table = TableForms.installed().definitions().decode(before);
        ofDropped.add(change);
        if (byId.get(table.users()) instanceof Change users) {
          ofDropped.add(users);
        }
        table.indexes().forEach(index -> index.roots().forEach(root -> addTree(root, byId)));
      } else if (change.after() instanceof byte[] after && Membership.isDefinition(after)) {
        created.put(change.id(), TableForms.installed().definitions().decode(after));
      }
    }
  }

  /** The objects of the dropped tables, which return as they were. */
  public List<Change> ofDropped() {
    return ofDropped;
  }

  /** The created tables that have been dropped since, or have other indexes. */
  public List<Long> changedSince(View view) {
    List<Long> changed = new ArrayList<>();
    created.forEach(
        (table, then) -> {
          TableDefinition now = TableDefinition.find(view, table);
          if (now == null || !statesOf(now).equals(statesOf(then))) {
            changed.add(table);
          }
        });
    return changed;
  }

  /**
   * Drops the created tables, after the upkeep. Returns members that have joined them since, and
   * the caller must not commit if there are any.
   */
  public List<Long> dropCreated(Transaction tx) {
    List<Long> later = laterMembers(tx, member -> false);
    if (later.isEmpty()) {
      created.keySet().forEach(table -> Dropper.deleteEmpty(tx, table));
    }
    return later;
  }

  /** Some members of the created tables, other than those that will leave. */
  public List<Long> laterMembers(View view, LongPredicate leaves) {
    List<Long> later = new ArrayList<>();
    for (long table : created.keySet()) {
      Entries.Scan members = TableReader.of(view).startingWith(table, IndexSpec.MEMBERS, List.of());
      while (later.size() < MOST_NAMED && members.next() instanceof Entry member) {
        if (!leaves.test(member.id())) {
          later.add(member.id());
        }
      }
    }
    return later;
  }

  private void addTree(long id, Map<Long, Change> byId) {
    if (byId.get(id) instanceof Change change && change.before() instanceof byte[] value) {
      ofDropped.add(change);
      Node node = TableForms.installed().nodes(Membership.NODE).decode(value);
      for (int i = 0; !node.isLeaf() && i < node.size(); i++) {
        addTree(node.id(i), byId);
      }
    }
  }

  private static Map<IndexSpec, TableDefinition.State> statesOf(TableDefinition table) {
    return table.indexes().stream()
        .collect(
            Collectors.toMap(
                TableDefinition.StoredIndex::spec, TableDefinition.StoredIndex::state));
  }
}
