package dev.keelson.simulation.world;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Version;
import dev.keelson.server.host.Checkpoint;
import dev.keelson.server.host.ObjectVisitor;
import dev.keelson.server.host.PageLookup;
import dev.keelson.server.host.Recovered;
import dev.keelson.server.host.StoredObjects;
import dev.keelson.server.wire.WalRecord;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a node has stored: its last checkpoint, and the log since then. */
public final class Disk {
  private byte @Nullable [] state;
  private NavigableMap<Long, Version> objects = new TreeMap<>();
  private final List<byte[]> log = new ArrayList<>();
  private int syncedRecords;

  final Map<Long, byte[]> historyFiles = new TreeMap<>();

  /** The values of the checkpoint that is being stored. */
  ByteArrayOutputStream table = new ByteArrayOutputStream();

  /**
   * The old store snapshots that the last checkpoint recorded, and those that the next one will.
   */
  private Map<Long, NavigableMap<Long, Version>> recordedStoreSnapshots = Map.of();

  private final Map<Long, StoreSnapshot> keptStoreSnapshots = new TreeMap<>();

  /** A disk with nothing on it. */
  public Disk() {}

  /** What a power cut would leave now: all that is synced, and some of what follows. */
  public Disk afterPowerCut(World world) {
    Disk left = new Disk();
    left.state = state;
    left.objects = objects;
    left.historyFiles.putAll(historyFiles);
    left.recordedStoreSnapshots = new TreeMap<>(recordedStoreSnapshots);
    if (!keptStoreSnapshots.isEmpty() && world.chance(0.5)) {
      left.recordedStoreSnapshots.keySet().removeIf(name -> !isKept(name));
      left.recordedStoreSnapshots.replaceAll(
          (name, old) ->
              keptStoreSnapshots.get(name) instanceof StoreSnapshot now ? now.objects : old);
    }
    left.syncedRecords =
        world.chance(0.5) ? syncedRecords : world.random().nextInt(syncedRecords, log.size() + 1);
    left.log.addAll(log.subList(0, left.syncedRecords));
    return left;
  }

  /** The checkpointed objects of a shard, deleted ones too. */
  public Collection<Version> objects(int shard) {
    return shard(objects, shard).values();
  }

  /** What the checkpointed objects take. Deleted ones take nothing. */
  public long liveBytes() {
    return bytesOf(objects);
  }

  /** What the objects take in the largest snapshot of the store that the history holds. */
  public long largestStoreSnapshotBytes() {
    return keptStoreSnapshots.values().stream()
        .filter(each -> !each.released)
        .mapToLong(each -> bytesOf(each.objects))
        .reduce(0, Math::max);
  }

  /** How much larger a shard is in any snapshot of the store that the history holds. */
  long replacedBytes(int shard) {
    long liveBytes = bytesOf(shard(objects, shard));
    return keptStoreSnapshots.values().stream()
        .filter(each -> !each.released)
        .mapToLong(
            each ->
                each.bytesByShard.computeIfAbsent(shard, _ -> bytesOf(shard(each.objects, shard)))
                    - liveBytes)
        .reduce(0, Math::max);
  }

  private static long bytesOf(Map<Long, Version> objects) {
    return objects.values().stream().mapToLong(version -> version.bytes().length).sum();
  }

  /** Deletes the files of the history, as an operator in need of room might. */
  public void loseHistory() {
    historyFiles.clear();
  }

  /** Flips a bit in the history file that has this value, and tells whether one has. */
  public boolean damageHistoryAt(byte[] value) {
    String wanted = new String(value, StandardCharsets.ISO_8859_1);
    for (Map.Entry<Long, byte[]> file : historyFiles.entrySet()) {
      int at = new String(file.getValue(), StandardCharsets.ISO_8859_1).indexOf(wanted);
      if (at >= 0) {
        file.setValue(file.getValue().clone());
        file.getValue()[at] ^= 1;
        return true;
      }
    }
    return false;
  }

  Recovered recover() {
    return new Recovered(
        state == null ? null : state.clone(),
        storeSnapshot(false),
        log.stream().map(WalRecord.CODEC::decode).toList());
  }

  StoredObjects storeSnapshot(boolean warm) {
    return new StoreSnapshot(objects, warm);
  }

  Map<Long, StoredObjects> recoverStoreSnapshots() {
    keptStoreSnapshots.clear();
    recordedStoreSnapshots.forEach(
        (name, old) -> keptStoreSnapshots.put(name, new StoreSnapshot(old, false)));
    return new TreeMap<>(keptStoreSnapshots);
  }

  void keep(long name, StoredObjects storeSnapshot) {
    keptStoreSnapshots.put(name, (StoreSnapshot) storeSnapshot);
  }

  Optional<StoredObjects> combine(
      long name, StoredObjects older, IntPredicate fromOlder, StoredObjects newer) {
    NavigableMap<Long, Version> own = ((StoreSnapshot) older).objects;
    NavigableMap<Long, Version> other = ((StoreSnapshot) newer).objects;
    int[] taken =
        IntStream.concat(shardsIn(own), shardsIn(other))
            .filter(each -> !fromOlder.test(each) && !shard(own, each).equals(shard(other, each)))
            .toArray();
    if (taken.length == 0) {
      return Optional.empty();
    }
    NavigableMap<Long, Version> both = new TreeMap<>(own);
    for (int each : taken) {
      shard(both, each).clear();
      both.putAll(shard(other, each));
    }
    StoredObjects combined = new StoreSnapshot(both, false);
    keep(name, combined);
    return Optional.of(combined);
  }

  private static IntStream shardsIn(NavigableMap<Long, Version> objects) {
    return Stream.iterate(
            objects.ceilingKey(0L),
            Objects::nonNull,
            id -> objects.ceilingKey(Ids.firstOf(Ids.shard(id) + 1)))
        .mapToInt(Ids::shard);
  }

  private boolean isKept(long name) {
    return !(keptStoreSnapshots.get(name) instanceof StoreSnapshot storeSnapshot
        && storeSnapshot.released);
  }

  int records() {
    return log.size();
  }

  void append(byte[] record) {
    log.add(record);
  }

  void sync(int records) {
    syncedRecords += records;
  }

  public long historyBytes() {
    return historyFiles.values().stream().mapToLong(file -> file.length).sum();
  }

  public long logBytes() {
    return log.stream().mapToLong(record -> record.length).sum();
  }

  long unsyncedBytes() {
    return log.subList(syncedRecords, log.size()).stream().mapToLong(record -> record.length).sum();
  }

  void drop(List<Integer> shards) {
    objects = new TreeMap<>(objects);
    shards.forEach(shard -> shard(objects, shard).clear());
  }

  /** Stores a checkpoint, and discards so many records from the start of the log. */
  void store(Checkpoint checkpoint, int cut) {
    drop(checkpoint.droppedShards());

    checkpoint.contents().forEach(new Storing());
    state = checkpoint.state().get();
    table = new ByteArrayOutputStream();
    keptStoreSnapshots.values().removeIf(storeSnapshot -> storeSnapshot.released);
    recordedStoreSnapshots = new TreeMap<>();
    keptStoreSnapshots.forEach(
        (name, storeSnapshot) -> recordedStoreSnapshots.put(name, storeSnapshot.objects));
    log.subList(0, cut).clear();
    syncedRecords -= cut;
  }

  private static Map<Long, Version> shard(NavigableMap<Long, Version> objects, int shard) {
    return objects.subMap(Ids.firstOf(shard), Ids.firstOf(shard + 1));
  }

  private final class Storing implements Checkpoint.TableVisitor {
    private long lastId;
    private long lastOffset;

    @Override
    public boolean visit(long id, long number, byte[] bytes, int offset, int length) {
      if (id <= lastId) {
        throw new Violation("host", "a checkpoint's ids do not ascend at " + id);
      }
      lastId = id;
      lastOffset = table.size();
      Version version = ObjectVisitor.copyOf(id, number, bytes, offset, length);
      table.writeBytes(version.bytes());
      objects.put(id, version);
      return true;
    }

    @Override
    public long table() {
      return 0;
    }

    @Override
    public long lastOffset() {
      return lastOffset;
    }
  }

  private static final class StoreSnapshot implements StoredObjects {
    private final NavigableMap<Long, Version> objects;
    private final boolean warm;
    private final Map<Integer, Long> bytesByShard = new TreeMap<>();
    private boolean released;

    StoreSnapshot(NavigableMap<Long, Version> objects, boolean warm) {
      this.objects = objects;
      this.warm = warm;
    }

    @Override
    public void scan(long fromId, long toId, ObjectVisitor visitor) {
      checkHeld();
      for (Version version : objects.subMap(fromId, toId).values()) {
        // The bytes are lent at an offset and then spoilt, which shows up a visitor that keeps
        // them.
        byte[] lent = new byte[version.bytes().length + 3];
        System.arraycopy(version.bytes(), 0, lent, 2, version.bytes().length);
        int length =
            version.kind() == Version.Kind.DELETED ? ObjectVisitor.DELETED : version.bytes().length;
        boolean more = visitor.visit(version.id(), version.number(), lent, 2, length);
        Arrays.fill(lent, (byte) -1);
        if (!more) {
          return;
        }
      }
    }

    @Override
    public void tryRead(List<? extends PageLookup> lookups) {
      for (PageLookup lookup : lookups) {
        if (!tryRead(lookup.page(), lookup.missing(), lookup)) {
          lookup.giveUp();
        }
      }
    }

    private boolean tryRead(long page, long slots, ObjectVisitor visitor) {
      if (released || !warm || (page + objects.size()) % 4 == 0) {
        return false;
      }
      // Some reads give up halfway.
      boolean whole = (page + objects.size()) % 4 != 1;
      scan(
          Ids.of(page, 0),
          Ids.of(page, 0) + (whole ? Ids.SLOTS : 2),
          (id, number, bytes, offset, length) -> {
            if ((slots & Ids.bit(id)) != 0) {
              visitor.visit(id, number, bytes, offset, length);
            }
            return true;
          });
      return whole;
    }

    @Override
    public void release() {
      checkHeld();
      released = true;
    }

    private void checkHeld() {
      if (released) {
        throw new Violation("host", "a snapshot of the store is used after its release");
      }
    }
  }
}
