package dev.keelson.server.core;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Write;
import dev.keelson.server.history.files.DamagedHistoryException;
import dev.keelson.server.history.files.HistoryFile;
import dev.keelson.server.history.files.MergedFiles;
import dev.keelson.server.host.DamagedBlockException;
import dev.keelson.server.host.ObjectVisitor;
import dev.keelson.server.host.StoredObjects;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Each object's last write in a stretch of a shard's commits, as far as some logs, history files
 * and stores have it. Nothing is read until it is asked for.
 */
final class ShardChanges {
  /** A write, and the commit that made it. */
  record Change(long number, Write write) {}

  /** The files may hold days of writes, so about this much of them is in memory at once. */
  private static final long WINDOW_BYTES = 8 << 20;

  private static final int CHANGE_HEAP_BYTES = 150;

  private final long after;
  private final long through;
  private final Supplier<NavigableMap<Long, Change>> logFinder;
  private final List<HistoryFile> files;
  private final List<StoredObjects> stores;
  private @Nullable NavigableMap<Long, Change> logged;

  // What the files and stores have from one id up to but not including another.
  private final NavigableMap<Long, Change> window = new TreeMap<>();
  private long windowFrom;
  private long windowTo;

  // The last damage that kept a window from beginning, and the id at which that was tried.
  private @Nullable DamagedHistoryException damage;
  private long damagedFrom;

  /** The stretch is after one number and up to another. The logs give their part of it by id. */
  ShardChanges(
      long after,
      long through,
      Supplier<NavigableMap<Long, Change>> logs,
      List<HistoryFile> files,
      List<StoredObjects> stores) {
    this.after = after;
    this.through = through;
    this.logFinder = logs;
    this.files = files;
    this.stores = stores;
  }

  /**
   * The write with the lowest id from one up to but not including another, or null.
   *
   * @throws DamagedHistoryException if that cannot be told
   */
  @Nullable Write first(long fromId, long toId) {
    logged = logged == null ? logFinder.get() : logged;
    Change inLog = firstIn(logged, fromId, toId);
    Change inFiles = firstInFiles(fromId, inLog == null ? toId : inLog.write.id() + 1);
    if (inFiles != null
        && (inLog == null
            || inFiles.write.id() < inLog.write.id()
            || inFiles.number > inLog.number)) {
      return inFiles.write;
    }
    return inLog == null ? null : inLog.write;
  }

  /** Whether it is known that {@link #first} fails from each id of a range. */
  boolean failsThroughout(long fromId, long toId) {
    return damage != null && damagedFrom <= fromId && toId <= damage.lastId();
  }

  private @Nullable Change firstInFiles(long fromId, long toId) {
    for (long id = fromId; id < toId; id = windowTo) {
      if (id < windowFrom || id >= windowTo) {
        fillWindow(id);
      }
      if (firstIn(window, id, toId) instanceof Change change) {
        return change;
      }
    }
    return null;
  }

  private void fillWindow(long fromId) {
    if (damage != null && failsThroughout(fromId, fromId + 1)) {
      throw damage;
    }
    long shardEnd = Ids.firstOf(Ids.shard(fromId) + 1);
    window.clear();
    windowFrom = fromId;
    windowTo = fromId;
    long[] room = {WINDOW_BYTES};
    try {
      MergedFiles.scan(
          files.stream().filter(file -> file.mayHold(fromId, shardEnd, after, through)).toList(),
          fromId,
          through,
          shardEnd,
          (id, number, bytes, offset, length) -> {
            if (number <= through && id >= windowTo) { // Its newest version comes first.
              windowTo = id + 1;
              if (number > after) {
                window.put(id, new Change(number, writeOf(id, bytes, offset, length)));
                room[0] -= CHANGE_HEAP_BYTES + length;
              }
            }
            return room[0] > 0;
          });
      windowTo = room[0] > 0 ? shardEnd : windowTo;
    } catch (DamagedHistoryException e) {
      if (windowTo == fromId) {
        damage = e;
        damagedFrom = fromId;
        throw e;
      }
    }
    stores.forEach(store -> addSound(store, fromId, windowTo));
    window.tailMap(windowTo).clear();
  }

  /** Adds a store's writes to the window, which may then end sooner. It passes over damage. */
  private void addSound(StoredObjects store, long fromId, long toId) {
    long[] room = {WINDOW_BYTES};
    try {
      store.scanNewer(
          fromId,
          Math.min(toId, windowTo),
          after,
          (id, number, bytes, offset, length) -> {
            if (number > after && number <= through) {
              Change change = new Change(number, writeOf(id, bytes, offset, length));
              window.merge(id, change, (old, _) -> old.number > number ? old : change);
              room[0] -= CHANGE_HEAP_BYTES + length;
            }
            windowTo = room[0] > 0 ? windowTo : id + 1;
            return room[0] > 0;
          });
    } catch (DamagedBlockException e) {
      long middle =
          ShardRebuild.middleOf(fromId, toId, e.page() != DamagedBlockException.MANY_PAGES);
      if (middle > fromId) {
        addSound(store, fromId, middle);
        if (middle < windowTo) {
          addSound(store, middle, toId);
        }
      }
    }
  }

  private static Write writeOf(long id, byte[] bytes, int offset, int length) {
    return length == ObjectVisitor.DELETED
        ? new Write(id, Write.Kind.DELETE, new byte[0])
        : new Write(id, Write.Kind.PUT, Arrays.copyOfRange(bytes, offset, offset + length));
  }

  private static @Nullable Change firstIn(NavigableMap<Long, Change> byId, long fromId, long toId) {
    return byId.ceilingEntry(fromId) instanceof Map.Entry<Long, Change> entry
            && entry.getKey() < toId
        ? entry.getValue()
        : null;
  }
}
