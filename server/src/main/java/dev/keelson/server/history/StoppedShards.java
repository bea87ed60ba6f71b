package dev.keelson.server.history;

import dev.keelson.protocol.Ids;
import dev.keelson.server.history.ShardHistory.Patch;
import dev.keelson.server.history.files.CopiedObjects;
import dev.keelson.server.history.files.DamagedHistoryException;
import dev.keelson.server.history.files.HistoryFile;
import dev.keelson.server.history.files.MergedFiles;
import dev.keelson.server.history.files.PastObjects;
import dev.keelson.server.history.files.Ranges;
import dev.keelson.server.host.DamagedBlockException;
import dev.keelson.server.host.HistoryStore;
import dev.keelson.server.host.StoredObjects;
import dev.keelson.server.wire.ShardsImage;
import dev.keelson.server.wire.ShardsImage.ReplicaImage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongFunction;

/** The commit numbers at which a stopped node's store and history show its shards. */
public final class StoppedShards {
  /**
   * One way to read a shard. It is whole at the numbers from one through another. At a number after
   * {@code through}, and no less than {@code from}, it lacks only what was committed after {@code
   * through}. So {@code from} may be the higher of the two.
   *
   * @param objects given one of those numbers, or else {@code through}. A scan may show an object's
   *     later version before the one at that number
   */
  public record Part(long from, long through, LongFunction<StoredObjects> objects) {}

  private final StoredObjects store;
  private final ShardsImage image;
  private final List<Span> spans = new ArrayList<>();
  private final Map<Integer, ShardHistory> shards = new TreeMap<>();

  public StoppedShards(
      StoredObjects store, ShardsImage image, HistoryStore files, HistoryImage history) {
    this.store = store;
    this.image = image;
    HistoryRecovery.recover(history, files, spans, shards);
    for (ReplicaImage replica : image.replicas()) {
      if (replica.wholeThrough() != replica.applied()) {
        spans.forEach(span -> span.endAtCopy(replica.shard(), replica.wholeThrough()));
      }
    }
  }

  /** The quickest to read come first. */
  public List<Part> partsOf(int shard) {
    List<Part> parts = new ArrayList<>();
    for (ReplicaImage replica : image.replicas()) {
      if (replica.shard() == shard) {
        long from = newestIn(store, shard, replica.applied());
        parts.add(
            new Part(
                replica.readableFrom() <= replica.wholeThrough()
                    ? from
                    : Math.max(from, replica.readableFrom()),
                replica.wholeThrough(),
                _ -> store));
        if (shards.get(shard) instanceof ShardHistory past) {
          addHistory(past, replica, parts);
        }
      }
    }
    return parts;
  }

  /** Adds the history's files, and the stretches of which they have every version of a shard. */
  public void addVersionsOf(int shard, Ranges stretches, List<HistoryFile> files) {
    if (shards.get(shard) instanceof ShardHistory past) {
      past.ranges(spans)
          .newestFirst()
          .forEach(range -> stretches.add(range.from(), range.through()));
      spans.stream()
          .filter(span -> span.covers(shard))
          .forEach(span -> files.addAll(span.files.files()));
      past.patches.forEach(patch -> files.addAll(patch.files().files()));
    }
  }

  private void addHistory(ShardHistory past, ReplicaImage replica, List<Part> parts) {
    int shard = past.shard;
    List<Span> covering = new ArrayList<>(spans);
    if (replica.wholeThrough() == replica.applied()) {
      Span present = new Span(0, 0);
      present.from.put(shard, replica.applied());
      present.through.put(shard, replica.applied());
      present.setStoreSnapshot(store);
      covering.add(present);
    }
    for (Ranges.Range range : past.ranges(covering).newestFirst()) {
      parts.add(new Part(range.from(), range.through(), number -> at(past, covering, number)));
    }
    for (Span span : spans) {
      long from = span.from.get(shard);
      if (span.covers(shard) && !past.isInGap(from) && beganWhole(span, shard)) {
        StoredObjects then = span.storeSnapshot();
        parts.add(new Part(newestIn(then, shard, from), from, _ -> then));
      }
    }
    for (Archive archive : past.archives) {
      List<HistoryFile> files = archive.files.files();
      boolean isWhole = archive.base == Archive.NO_BASE;
      if (isWhole || past.ranges(covering).contains(archive.base)) {
        for (long number : archive.numbers) {
          parts.add(
              new Part(
                  number,
                  number,
                  _ ->
                      isWhole
                          ? new CopiedObjects(files).at(number)
                          : at(past, covering, archive.base).rewound(number, files)));
        }
      }
    }
  }

  /**
   * Whether a span's store snapshot alone shows a shard. Release 0.3.0 let a span cover the shard
   * whose copy ended in it, and the rest of that copy is then in the span's files.
   */
  private static boolean beganWhole(Span span, int shard) {
    long fromId = Ids.firstOf(shard);
    long toId = Ids.firstOf(shard + 1);
    long from = span.from.get(shard);
    boolean[] whole = {true};
    try {
      MergedFiles.scan(
          span.files.files().stream().filter(file -> file.mayHold(fromId, toId, 0, from)).toList(),
          fromId,
          from,
          toId,
          (_, number, _, _, _) -> {
            whole[0] = number > from;
            return whole[0];
          });
      return whole[0];
    } catch (DamagedHistoryException e) {
      return false;
    }
  }

  /** As {@link History#onDisk}. */
  private PastObjects at(ShardHistory past, List<Span> covering, long number) {
    List<Patch> patches = new ArrayList<>(past.patchesFrom(number));
    long end = patches.isEmpty() ? number : patches.getLast().stretch().through();
    while (!patches.isEmpty() && (past.isInGap(end) || indexOf(past, covering, end) < 0)) {
      patches.removeLast(); // It leads nowhere, so the number is among the ranges without it.
      end = patches.isEmpty() ? number : patches.getLast().stretch().through();
    }
    int index = indexOf(past, covering, end);
    Span span = covering.get(index);

    return span.objectsAt(
        past.shard,
        number,
        patches,
        index + 1 < covering.size() ? covering.get(index + 1).storeSnapshot() : store,
        store);
  }

  private static int indexOf(ShardHistory past, List<Span> covering, long number) {
    int index = covering.size() - 1;
    while (index >= 0 && !covering.get(index).covers(past.shard, number)) {
      index--;
    }
    return index;
  }

  /**
   * The number of a shard's newest version, which is at most the one given. Deletions count, so a
   * shard that is whole later is the same at every number from there on.
   */
  private static long newestIn(StoredObjects objects, int shard, long most) {
    long least = 0;
    while (least < most) {
      long middle = (least + most) >>> 1;
      if (mayHaveNewer(objects, shard, middle)) {
        least = middle + 1;
      } else {
        most = middle;
      }
    }
    return most;
  }

  private static boolean mayHaveNewer(StoredObjects objects, int shard, long than) {
    boolean[] found = {false};
    try {
      objects.scanNewer(
          Ids.firstOf(shard),
          Ids.firstOf(shard + 1),
          than,
          (_, number, _, _, _) -> {
            found[0] |= number > than;
            return !found[0];
          });
      return found[0];
    } catch (DamagedBlockException e) {
      return true;
    }
  }

  /** The versions of a shard in the history's files, or the records if it is the commit log's. */
  public List<HistoryFile> filesOf(int shard) {
    List<HistoryFile> files = new ArrayList<>();
    addVersionsOf(shard, new Ranges(), files);
    return files;
  }
}
