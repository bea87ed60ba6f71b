package dev.keelson.client.internal.table;

import dev.keelson.client.internal.format.Membership;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * Every uncommitted value that a transaction or a session has given to a member. Their keys are
 * worked out when a query first needs them. They are only candidates, since a value may have been
 * replaced, or be later than the view that asks.
 */
public final class MemberWrites {
  private record Value(long member, byte[] bytes) {}

  private static final class Candidates {
    final NavigableMap<Object, Long> members = new ConcurrentSkipListMap<>();
    int valuesEntered;
  }

  private final Map<Long, List<Value>> byTable = new HashMap<>();
  private final Map<Long, Candidates> byIndex = new HashMap<>();

  /** Notes a value, which nobody will change, if it is a member's. */
  public void add(long id, byte[] value) {
    long table = Membership.tableOf(value);
    if (table != 0) {
      synchronized (this) {
        byTable.computeIfAbsent(table, unused -> new ArrayList<>()).add(new Value(id, value));
      }
    }
  }

  synchronized List<Long> tables() {
    return List.copyOf(byTable.keySet());
  }

  synchronized NavigableMap<Object, Long> candidates(
      long table, TableDefinition.StoredIndex index) {
    List<Value> values = byTable.get(table);
    if (values == null) {
      return Collections.emptyNavigableMap();
    }
    Candidates known = byIndex.computeIfAbsent(index.id(), unused -> new Candidates());
    for (; known.valuesEntered < values.size(); known.valuesEntered++) {
      Value value = values.get(known.valuesEntered);
      index
          .spec()
          .enteredKeysOf(value.member, TableForms.installed().fieldsOf(value.bytes))
          .forEach(key -> known.members.put(key, value.member));
    }
    return known.members;
  }
}
