package dev.keelson.objects;

import dev.keelson.client.ConflictException;
import dev.keelson.client.Database;
import dev.keelson.client.OpenTransaction;
import dev.keelson.client.Transaction;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A transaction that its caller ends. It may stay open for hours, and is never run again. */
public final class OpenObjectTransaction extends ObjectTransaction implements AutoCloseable {
  private record Overwrite<T>(Ref<T> ref, T value, long version) {}

  private final Database database;
  private final OpenTransaction open;

  /** Put off until the commit, because merging with the stored object is a read of it. */
  private final Map<Long, Overwrite<?>> overwrites = new LinkedHashMap<>();

  /** Whether the caller can read the bytes, which must then show each write at once. */
  private boolean rawInUse;

  OpenObjectTransaction(Database database) {
    this(database, database.begin());
  }

  private OpenObjectTransaction(Database database, OpenTransaction open) {
    super(open);
    this.database = database;
    this.open = open;
  }

  @Override
  public <T> void overwrite(Ref<T> ref, T value) {
    open.prefetch(ref.id());
    // Merging with the newest version refuses now what the commit would refuse.
    long version =
        rawInUse || hasWritten(ref)
            ? 0
            : database.read(
                view -> {
                  byte[] newest = view.get(ref.id());
                  if (newest == null) {
                    return 0L;
                  }
                  encodeOver(ref, value, newest, removed -> {});
                  return view.version(ref.id());
                });
    if (version == 0) {
      put(ref, value);
    } else {
      T copy = ref.codec().decode(ref.codec().encode(value));
      overwrites.put(ref.id(), new Overwrite<>(ref, copy, version));
    }
  }

  @Override
  public Transaction raw() {
    applyOverwrites();
    rawInUse = true;
    return open;
  }

  @Override
  void applyOverwrite(Ref<?> ref) {
    Overwrite<?> pending = overwrites.isEmpty() ? null : overwrites.remove(ref.id());
    if (pending != null) {
      allOrNoCommit(() -> apply(pending));
    }
  }

  private void applyOverwrites() {
    if (!overwrites.isEmpty()) {
      open.isDoomed(); // Moves to the newest versions, unless the commit must fail anyway.
      List<Ref<?>> refs = overwrites.values().stream().<Ref<?>>map(Overwrite::ref).toList();
      prefetch(refs);
      refs.forEach(this::applyOverwrite);
    }
  }

  private <T> void apply(Overwrite<T> pending) {
    long id = pending.ref().id();
    if (open.get(id) == null) {
      throw new ConflictException(id, pending.version(), open.version(id));
    }
    put(pending.ref(), pending.value());
  }

  /**
   * Commits, and returns the commit number.
   *
   * @see OpenTransaction#commit
   */
  public long commit() {
    try (open) {
      applyOverwrites();
      checkWhole();
      return open.commit();
    }
  }

  /** Asks the cluster whether something that it read has changed, so that it cannot commit. */
  public boolean isDoomed() {
    return open.isDoomed();
  }

  /** Aborts, unless it has committed. */
  @Override
  public void close() {
    open.close();
  }
}
