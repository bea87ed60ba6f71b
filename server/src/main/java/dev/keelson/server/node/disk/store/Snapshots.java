package dev.keelson.server.node.disk.store;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.toMap;

import dev.keelson.server.host.StoredObjects;
import dev.keelson.server.node.disk.store.CheckpointRecord.ShardSequence;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The store's live snapshots. Any thread may use it, and its monitor is never held while waiting.
 *
 * <p>A snapshot is taken at the present, or combined from live ones. So once no snapshot shows a
 * shard at an old sequence, none ever will again, and merges may cross that sequence.
 */
final class Snapshots {
  private final ObjectStore store;
  private final Manifest manifest;
  private final Set<StoreSnapshot> live = ConcurrentHashMap.newKeySet();
  private long present;

  Snapshots(ObjectStore store, Manifest manifest) {
    this.store = store;
    this.manifest = manifest;
  }

  /** The manifest has all of the checkpoint with this sequence. */
  synchronized void advanceTo(long sequence) {
    present = sequence;
  }

  synchronized long present() {
    return present;
  }

  synchronized StoreSnapshot take() {
    return add(new StoreSnapshot(store, manifest, present, Map.of()), -1);
  }

  synchronized StoreSnapshot recover(CheckpointRecord.Snapshot kept) {
    Map<Integer, Long> exceptions =
        kept.exceptions().stream().collect(toMap(ShardSequence::shard, ShardSequence::sequence));
    return add(new StoreSnapshot(store, manifest, kept.sequence(), exceptions), kept.name());
  }

  /** See {@link dev.keelson.server.host.HistoryStore#combine}. */
  synchronized Optional<StoredObjects> combine(
      StoreSnapshot older, IntPredicate fromOlder, StoreSnapshot newer) {
    List<Integer> taken =
        manifest.shards().stream()
            .filter(shard -> older.sequenceOf(shard) != newer.sequenceOf(shard))
            .filter(shard -> !fromOlder.test(shard))
            .toList();
    if (taken.isEmpty()) {
      return Optional.empty();
    }
    StoreSnapshot combined = add(older.taking(taken, newer), older.name());
    older.keepAs(-1);
    return Optional.of(combined);
  }

  synchronized void remove(StoreSnapshot snapshot) {
    live.remove(snapshot);
  }

  boolean isLive(StoreSnapshot snapshot) {
    return live.contains(snapshot);
  }

  synchronized List<StoreSnapshot> all() {
    return List.copyOf(live);
  }

  /** Those that are to outlast restarts. */
  synchronized List<CheckpointRecord.Snapshot> toRecord() {
    return live.stream().map(StoreSnapshot::toRecord).filter(kept -> kept.name() >= 0).toList();
  }

  /** The kept snapshot with the lowest name from this one on. */
  @Nullable StoreSnapshot oldestFrom(long name) {
    return all().stream()
        .filter(snapshot -> snapshot.name() >= Math.max(0, name))
        .min(comparingLong(StoreSnapshot::name))
        .orElse(null);
  }

  private StoreSnapshot add(StoreSnapshot snapshot, long name) {
    snapshot.keepAs(name);
    live.add(snapshot);
    return snapshot;
  }
}
