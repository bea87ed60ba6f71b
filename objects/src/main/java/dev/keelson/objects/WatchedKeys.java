package dev.keelson.objects;

import dev.keelson.client.Database;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.internal.table.IndexSpec;
import dev.keelson.client.internal.table.TableDefinition;
import dev.keelson.objects.internal.codec.AlteredMember;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Keeps a batch of changes from showing a key that a query would miss, as {@link ObjectView#get}
 * does. It reads a table's indexes once, and only for a member that its constructors change.
 */
final class WatchedKeys {
  private final Database database;
  private final Map<Long, Optional<TableDefinition>> definitions = new ConcurrentHashMap<>();

  WatchedKeys(Database database) {
    this.database = database;
  }

  void check(AlteredMember member) {
    List<IndexSpec> missing = definitionOf(member.table()).map(member::missedBy).orElse(List.of());
    if (!missing.isEmpty()) {
      throw ObjectView.changedKey(missing.getFirst());
    }
  }

  /** Empty if an outage finds it uncached, or once the connection is closed. */
  private Optional<TableDefinition> definitionOf(long table) {
    Optional<TableDefinition> definition = definitions.get(table);
    if (definition == null) {
      definition = cachedInAnOutage(table).or(() -> read(table));
      definitions.put(table, definition);
    }
    return definition;
  }

  private Optional<TableDefinition> cachedInAnOutage(long table) {
    try {
      return database.isOnline()
          ? Optional.empty()
          : new ObjectView(database.offline()).definitionOf(table);
    } catch (UnavailableException | IllegalStateException cannotRead) {
      return Optional.empty();
    }
  }

  private Optional<TableDefinition> read(long table) {
    try {
      return database.read(view -> new ObjectView(view).definitionOf(table));
    } catch (UnavailableException | IllegalStateException cannotRead) {
      return Optional.empty();
    }
  }
}
