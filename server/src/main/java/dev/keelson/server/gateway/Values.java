package dev.keelson.server.gateway;

import dev.keelson.protocol.Delta;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Version;
import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.shard.ShardReader;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.support.Counter;
import dev.keelson.server.wire.PeerMessage.Exactly;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's cache of the recent versions that many workstations may want: those of hot objects,
 * and those from other nodes' shards. It reads each from its shard once at most.
 */
final class Values {
  /**
   * Up to this size even a hot object's value is sent unasked. Above it, a delta is worth trying.
   */
  static final int PUSHED_BYTES = 1024;

  private static final int ENTRY_BYTES = 128;
  private static final int MAX_LOADING = 1 << 16;
  private static final int LOAD_IDS = 1024;

  private static final byte[] NO_DELTA = {};

  /** A value or, with a base, the delta to it from that version. */
  private record Key(long id, long number, long base) {}

  private final AgentContext context;
  private final LedgerView feed;
  private final ShardReader reader;
  private final LinkedHashMap<Key, byte[]> cache = new LinkedHashMap<>();
  private final Map<Key, List<Runnable>> loading = new HashMap<>();
  private final Map<Integer, List<Key>> unsent = new TreeMap<>();
  private final HotObjects hot;
  private long bytes;

  Values(AgentContext context, LedgerView feed, HotObjects hot, ShardReader reader) {
    this.hot = hot;
    this.context = context;
    this.feed = feed;
    this.reader = reader;
  }

  long bytes() {
    return bytes;
  }

  /** The version's value, if it is at hand and no longer than this. */
  byte @Nullable [] peek(long id, long number, int longest) {
    byte[] value = cache.get(new Key(id, number, 0));
    return value != null && value.length <= longest ? value : null;
  }

  /** The marked version with its value, if that is at hand and no longer than this. */
  Version filled(Version mark, int longest) {
    byte[] value =
        mark.kind() == Version.Kind.WITHHELD ? peek(mark.id(), mark.number(), longest) : null;
    return value == null ? mark : Version.value(mark.id(), mark.number(), value);
  }

  /**
   * The length up to which a changed object's value is sent unasked. Most of a hot object's
   * versions are replaced unread, while holding back another's value only costs its next reader a
   * wait.
   */
  static int longestPushed(boolean isHot) {
    return isHot ? PUSHED_BYTES : Limits.SMALL_OBJECT_BYTES;
  }

  boolean isHot(long id) {
    return hot.isHot(id);
  }

  /** See {@link HotObjects#changesPerSecond}. */
  int changesPerSecond(long id) {
    return hot.changesPerSecond(id);
  }

  /** The version as a delta from one that the client holds, if that is at hand and pays. */
  Version shortened(Version version, long heldNumber) {
    if (heldNumber == 0 || version.bytes().length <= PUSHED_BYTES) {
      return version;
    }
    Key key = new Key(version.id(), version.number(), heldNumber);
    byte[] delta = cache.get(key);
    if (delta == null) {
      byte[] base = peek(version.id(), heldNumber, Integer.MAX_VALUE);
      delta =
          Objects.requireNonNullElse(
              base == null ? null : Delta.between(base, version.bytes()), NO_DELTA);
      keep(key, delta);
      offer(version.id(), version.number(), version.bytes()); // The next delta starts from it.
    }
    return delta.length == 0
        ? version
        : new Version(version.id(), version.number(), Version.Kind.DELTA, delta);
  }

  /** The newer versions of objects that a client holds, as far as their values are at hand. */
  List<Version> newerThan(List<Request.Held> wanted) {
    if (wanted.isEmpty()) {
      return List.of();
    }
    List<Version> found = new ArrayList<>();
    long bytes = 0;
    for (Request.Held held : wanted.subList(0, Math.min(wanted.size(), Request.Held.MAX_WANTED))) {
      List<Version> newest = new ArrayList<>(1);
      if (bytes < Limits.FETCH_BYTES
          && feed.changes()
                  .newest(
                      Ids.page(held.id()),
                      Ids.bit(held.id()),
                      held.number(),
                      Long.MAX_VALUE,
                      newest)
              != 0) {
        Version version = shortened(filled(newest.getFirst(), Integer.MAX_VALUE), held.number());
        if (version.kind() != Version.Kind.WITHHELD) {
          found.add(version);
          bytes += version.bytes().length;
        }
      }
    }
    return found;
  }

  /** Starts to read a version from another node, since a workstation will soon want it. */
  void prefetch(long id, long number) {
    if (!isLocal(id) && loading.size() < MAX_LOADING) {
      Key key = new Key(id, number, 0);
      if (!cache.containsKey(key)) {
        waitersFor(key);
      }
    }
  }

  /** Takes a committed version's value that has come unasked. */
  void offer(long id, long number, byte[] value) {
    keep(new Key(id, number, 0), value);
  }

  /**
   * Reads a version into the cache, and runs the task when that has worked or failed.
   *
   * @param heldNumber the version that a delta would start from, or 0
   */
  void load(long id, long number, long heldNumber, Runnable then) {
    Key base = new Key(id, heldNumber, 0);
    if (heldNumber != 0 && isLocal(id) && !cache.containsKey(base)) {
      waitersFor(base);
    }
    waitersFor(new Key(id, number, 0)).add(then);
  }

  /** Sends the step's loads, together by shard. */
  void step() {
    unsent.forEach(
        (shard, keys) -> {
          for (int from = 0; from < keys.size(); from += LOAD_IDS) {
            send(shard, keys.subList(from, Math.min(keys.size(), from + LOAD_IDS)));
          }
        });
    unsent.clear();
  }

  private boolean isLocal(long id) {
    return feed.ledger().topology().places(Ids.shard(id), context.node());
  }

  private void send(int shard, List<Key> keys) {
    reader.read(
        shard,
        new Exactly(
            keys.stream().mapToLong(Key::id).toArray(),
            keys.stream().mapToLong(Key::number).toArray()),
        result -> {
          for (int i = 0; i < keys.size(); i++) {
            if (i < result.versions().size()
                && result.versions().get(i).kind() == Version.Kind.VALUE) {
              keepValue(keys.get(i), result.versions().get(i).bytes());
            }
            Objects.requireNonNull(loading.remove(keys.get(i))).forEach(Runnable::run);
          }
        });
  }

  private List<Runnable> waitersFor(Key key) {
    return loading.computeIfAbsent(
        key,
        _ -> {
          unsent.computeIfAbsent(Ids.shard(key.id), _ -> new ArrayList<>()).add(key);
          return new ArrayList<>(0);
        });
  }

  private void keepValue(Key key, byte[] value) {
    if (value.length > PUSHED_BYTES) {
      context.count(Counter.HOT_READS);
    }
    keep(key, value);
  }

  private void keep(Key key, byte[] value) {
    if (cache.putIfAbsent(key, value) == null) {
      bytes += ENTRY_BYTES + value.length;
    }
    while (bytes > context.tuning().valueCacheBytes() && cache.size() > 1) {
      bytes -= ENTRY_BYTES + cache.pollFirstEntry().getValue().length;
    }
  }
}
