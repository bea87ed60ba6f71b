package dev.keelson.client.internal.table;

import dev.keelson.protocol.NodeStatus;
import org.jspecify.annotations.Nullable;

/** What tables need of a transaction, beyond its reads and writes. */
public interface TableTransaction extends TableReader.Holder {
  /**
   * Reads a definition only for the index that serves this query, so that the transaction can
   * outlast a change to the table's other indexes.
   */
  TableDefinition definitionFor(long table, IndexSpec spec);

  /** How far the cluster's upgrade has come. Null in an offline edit. */
  NodeStatus.@Nullable Releases releases();

  /** Does without {@link Upkeep} from now on, for code that keeps the tables right itself. */
  void bypassUpkeep();
}
