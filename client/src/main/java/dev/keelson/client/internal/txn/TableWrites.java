package dev.keelson.client.internal.txn;

import dev.keelson.client.View;
import dev.keelson.client.internal.table.MemberWrites;
import dev.keelson.client.internal.table.Upkeep;
import dev.keelson.protocol.Write;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Those of a transaction's writes that may need {@link Upkeep}. Most transactions have none. */
final class TableWrites {
  /** An object's value after the write with this position. It is empty for a deletion. */
  private record Value(int position, byte[] bytes, @Nullable Value previous) {}

  final MemberWrites members = new MemberWrites();

  /** The objects that have to do with a table, before or after their write. */
  final Set<Long> concerned = new LinkedHashSet<>();

  /** Those whose replaced value the transaction has not seen, so that it may be a member's. */
  final Set<Long> unseen = new LinkedHashSet<>();

  private final Map<Long, Value> latest = new HashMap<>();
  private int count;

  void add(long id, byte[] value) {
    members.add(id, value);
    latest.put(id, new Value(count++, value, latest.get(id)));
  }

  int count() {
    return count;
  }

  boolean hasChangedAfter(long id, int writes) {
    return latest.get(id) instanceof Value value && value.position >= writes;
  }

  /** An object's value after the first so many writes, or null if they did not write it. */
  byte @Nullable [] valueAfter(long id, int writes) {
    Value value = latest.get(id);
    while (value != null && value.position >= writes) {
      value = value.previous;
    }
    return value == null ? null : value.bytes;
  }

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
