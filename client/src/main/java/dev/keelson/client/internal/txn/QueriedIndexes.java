package dev.keelson.client.internal.txn;

import dev.keelson.client.View;
import dev.keelson.client.internal.table.IndexSpec;
import dev.keelson.client.internal.table.TableDefinition;
import dev.keelson.client.internal.table.TableDefinition.StoredIndex;
import dev.keelson.client.internal.table.TableForms;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The indexes that a transaction has queried. The servers validate a table's whole definition, but
 * the transaction can move past a change that leaves these indexes complete.
 */
final class QueriedIndexes {
  /** For each definition that nothing but queries has read. */
  private final Map<Long, List<StoredIndex>> byTable = new HashMap<>();

  private boolean isQuerying;

  /** Is told of each object that the transaction reads. */
  void onRead(long id) {
    if (!isQuerying) {
      byTable.remove(id);
    }
  }

  TableDefinition readFor(View view, long table, boolean wasRead, IndexSpec spec) {
    List<StoredIndex> queried = wasRead ? byTable.get(table) : new ArrayList<>();
    TableDefinition definition;
    isQuerying = true;
    try {
      definition = TableDefinition.read(view, table);
    } finally {
      isQuerying = false;
    }
    if (queried != null && definition.serving(spec).orElse(null) instanceof StoredIndex index) {
      if (!queried.contains(index)) {
        queried.add(index);
      }
      byTable.put(table, queried);
    } else {
      byTable.remove(table);
    }
    return definition;
  }

  boolean areAllThatWasReadOf(long id) {
    return byTable.containsKey(id);
  }

  /** Whether a later value of the table's definition has them all. */
  boolean areIn(long table, byte @Nullable [] later) {
    if (later == null) {
      return false;
    }
    TableDefinition definition = TableForms.installed().definitions().decode(later);
    return byTable.getOrDefault(table, List.of()).stream()
        .allMatch(index -> definition.current(index).isPresent());
  }
}
