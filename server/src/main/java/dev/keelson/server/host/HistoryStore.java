package dev.keelson.server.host;

import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/**
 * Where a node keeps its past: files that never change, and old snapshots of the store. The logic
 * names both, and lists them in its checkpoints. Either may be gone after a crash.
 *
 * <p>The defaults keep nothing, so that old versions last only as long as they are in memory.
 */
public interface HistoryStore {
  HistoryStore NONE = new HistoryStore() {};

  /**
   * How much history there may be just now.
   *
   * @param keepMillis how long it is kept
   * @param shareBytes the most that its files and store snapshots may take
   * @param snapshotBytes what the store holds only for the old store snapshots that are charged
   * @param spareBytes the room left before history must give way to new writes; may be negative
   * @param takenBytes how much more room there would be, had other programs not taken it
   */
  record Budget(
      long keepMillis, long shareBytes, long snapshotBytes, long spareBytes, long takenBytes) {
    /** For a disk that the node has to itself. */
    public Budget(long keepMillis, long shareBytes, long snapshotBytes, long spareBytes) {
      this(keepMillis, shareBytes, snapshotBytes, spareBytes, 0);
    }
  }

  /** What an earlier incarnation left. The logic deletes or releases what it has no use for. */
  record Found(Set<Long> files, Map<Long, StoredObjects> storeSnapshots) {}

  /** Takes a file's bytes, in order. */
  interface Sink {
    void write(byte[] bytes, int offset, int length);
  }

  /** Asked once, at the start. */
  default Found recover() {
    return new Found(Set.of(), Map.of());
  }

  default Budget budget() {
    return new Budget(0, 0, 0, 0);
  }

  /**
   * How long the snapshots of a silent workstation are kept, room permitting. It may be asleep for
   * a holiday, but one that was switched off or killed never says so.
   */
  default long silentPinMillis() {
    return 90 * 86_400_000L;
  }

  /** Store snapshots with a lower name are kept only for pins, and are not charged to the share. */
  default void chargeFrom(long name) {}

  /** Says whether any of the history could still give way. If not, it counts as data. */
  default void setClearable(boolean clearable) {}

  /** Has a store snapshot outlast restarts, from the next checkpoint until it is released. */
  default void keep(long name, StoredObjects storeSnapshot) {}

  /**
   * Makes a store snapshot that shows some shards as an older one does, and all others as a newer
   * one does, unless the older one is so already. It is kept in place of the older one, which must
   * still be released. Never waits.
   */
  default Optional<StoredObjects> combine(
      long name, StoredObjects older, IntPredicate fromOlder, StoredObjects newer) {
    return Optional.empty();
  }

  /** Writes a file durably, or returns false if there is no room. Waits, on any thread. */
  default boolean write(long file, Consumer<Sink> contents) {
    return false;
  }

  /**
   * Durably makes the table that a checkpoint has just written a file of the history too, without
   * writing it again. Returns its length, or 0 if that cannot be done. Waits, on any thread.
   */
  default long share(long file, long table) {
    return 0;
  }

  /** Lets this one file be written from the reserve, where others are refused. */
  default void favour(long file) {}

  /**
   * Repeats a write that returns false for as long as the disk shows room for it, as under a quota,
   * within reason. Old history gives way if that lasts. Waits, on any thread.
   */
  default void insistOn(BooleanSupplier write) {
    var _ = write.getAsBoolean();
  }

  /**
   * Fills the array, or returns false if those bytes are lost. Waits, on any thread.
   *
   * @throws ReadFailedException on an error that may pass
   */
  default boolean read(long file, long offset, byte[] into) {
    return false;
  }

  /** No read of the file is running or will follow. Never waits. */
  default void delete(long file) {}
}
