package dev.keelson.objects;

import dev.keelson.client.Snapshot;
import dev.keelson.client.internal.table.IndexSpec;
import dev.keelson.client.internal.table.KeyField;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** A snapshot of the whole database that the servers keep until it is closed, for long reports. */
public final class ObjectSnapshot extends ObjectView implements AutoCloseable {
  private final Snapshot snapshot;

  private record Paths(long table, List<String> fields) {
    Paths(long table, IndexSpec index) {
      this(table, index.fields().stream().map(KeyField::path).toList());
    }
  }

  /** Nobody can mend a member of the past. So it is given, and these indexes are then refused. */
  private final @Nullable Set<Paths> misleading;

  ObjectSnapshot(Snapshot snapshot) {
    this(snapshot, null);
  }

  static ObjectSnapshot ofPast(Snapshot snapshot) {
    return new ObjectSnapshot(snapshot, ConcurrentHashMap.newKeySet());
  }

  private ObjectSnapshot(Snapshot snapshot, @Nullable Set<Paths> misleading) {
    super(snapshot);
    this.misleading = misleading;
    this.snapshot = snapshot;
  }

  @Override
  public Snapshot raw() {
    return snapshot;
  }

  @Override
  void onChangedKeys(long table, List<IndexSpec> indexes) {
    if (misleading == null) {
      super.onChangedKeys(table, indexes);
    } else {
      indexes.forEach(index -> misleading.add(new Paths(table, index)));
    }
  }

  @Override
  void checkQueryable(long table, IndexSpec index) {
    if (misleading != null && misleading.contains(new Paths(table, index))) {
      throw new WrongTypeException(
          ("A constructor changes a member's key in the %s, so a query of the past would miss it."
                  + " Filter the members that table.all gives instead")
              .formatted(index));
    }
  }

  @Override
  public void close() {
    snapshot.close();
  }
}
