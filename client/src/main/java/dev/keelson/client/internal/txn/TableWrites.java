package dev.keelson.client.internal.txn;

import dev.keelson.client.View;
import dev.keelson.client.internal.table.MemberWrites;
import dev.keelson.client.internal.table.Upkeep;
import dev.keelson.protocol.Write;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;

/** Those of a transaction's writes that may need {@link Upkeep}. Most transactions have none. */
final class TableWrites {
  final MemberWrites members = new MemberWrites();

  /** The objects that have to do with a table, before or after their write. */
  final Set<Long> concerned = new LinkedHashSet<>();

  /** Those whose replaced value the transaction has not seen, so that it may be a member's. */
  final Set<Long> unseen = new LinkedHashSet<>();

  /** Whether any needs upkeep. Unseen values are fetched only in a database that has tables. */
  boolean needUpkeep(Tx tx) {
    if (!unseen.isEmpty() && tx.root(Upkeep.ROOT).isPresent()) {
      concerned.addAll(unseen);
    }
    unseen.clear();
    return !concerned.isEmpty();
  }

  /**
   * The upkeep for the concerned objects.
   *
   * @param isUndo whether the values are ones that the objects have had
   */
  Upkeep upkeep(Tx tx, View internals, boolean isUndo) {
    Upkeep upkeep = new Upkeep(internals);
    for (long id : concerned) {
      Write write = Objects.requireNonNull(tx.writes.get(id));
      byte[] before = tx.created.contains(id) ? null : tx.replacedValue(id);
      byte[] after = write.kind() == Write.Kind.DELETE ? null : write.value();
      if (!isUndo) {
        upkeep.checkAllowed(id, before, after, tx.created::contains);
      }
      upkeep.add(id, before, after);
    }
    return upkeep;
  }
}
