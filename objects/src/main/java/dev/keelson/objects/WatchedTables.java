package dev.keelson.objects;

import dev.keelson.client.View;
import dev.keelson.client.Watch;
import dev.keelson.client.internal.format.Membership;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.protocol.Ids;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The stored definitions of the tables that a batch of changes are members of, at the batch's
 * snapshot. With its definition, a {@link Change} checks its keys without a node.
 */
final class WatchedTables {
  private final Map<Long, byte[]> definitions = new HashMap<>();

  /** Reads the definitions of these values' tables, and fetches them together. */
  void readFor(View view, List<Watch.Change> changes) {
    view.prefetch(
        changes.stream()
            .mapToLong(change -> Membership.tableOf(change.value()))
            .filter(table -> Ids.isValid(table) && BaseView.mayRead(view, table))
            .distinct()
            .toArray());
    changes.forEach(change -> readFor(view, change.value()));
  }

  /** Reads the definition of this value's table, if it has one. */
  void readFor(View view, byte @Nullable [] value) {
    long table = Membership.tableOf(value);
    if (table != 0
        && !definitions.containsKey(table)
        && BaseView.mayRead(view, table)
        && view.get(table) instanceof byte[] definition
        && Membership.isDefinition(definition)) {
      definitions.put(table, definition);
    }
  }

  <T> Change<T> change(Ref<T> ref, long version, byte @Nullable [] value) {
    return new Change<>(ref, version, value, definitions.get(Membership.tableOf(value)));
  }
}
