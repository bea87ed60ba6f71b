package dev.keelson.server.gateway;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.PageQuery;
import dev.keelson.protocol.Version;
import dev.keelson.protocol.Write;
import dev.keelson.server.shard.ShardReader;
import dev.keelson.server.wire.PeerMessage.PagesAt;
import dev.keelson.server.wire.PeerMessage.ReadResult;
import dev.keelson.server.wire.PeerMessage.Status;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Works out whether a commit's writes leave less data than they found, so that a full disk takes
 * them. It reads what they replace, but only until that outweighs what they add. So it never
 * fetches more bytes than the commit has. Roots count on neither side. Blind writes are looked at
 * last, since validation would not notice if what they replace has changed.
 */
final class Savings {
  /** The writes shrink the data, if these blindly written objects stay as they were at a number. */
  record Proof(long number, ObjectSet counted) {}

  /** What the store keeps beside each value, so that empty objects are not free. */
  private static final int OBJECT_BYTES = 12;

  private final ShardReader reader;
  private final long snapshot;
  private final List<Write> writes;
  private final Consumer<@Nullable Proof> then;

  /** What the writes add, less what those before {@link #next} replace. */
  private long growth;

  private int next;

  private Savings(
      ShardReader reader, long snapshot, List<Write> all, Consumer<@Nullable Proof> then) {
    this.reader = reader;
    this.snapshot = snapshot;
    this.then = then;
    writes =
        all.stream()
            .filter(write -> Ids.page(write.id()) != Ids.ROOT_PAGE)
            .sorted(Comparator.comparing(Savings::isBlind))
            .toList();
    for (Write write : writes) {
      growth += write.kind() == Write.Kind.DELETE ? 0 : OBJECT_BYTES + write.value().length;
    }
  }

  /**
   * Proves that writes, which ascend by id, shrink the data as of a snapshot. It gives null if they
   * do not, or if a shard cannot be read.
   */
  static void find(
      ShardReader reader, long snapshot, List<Write> writes, Consumer<@Nullable Proof> then) {
    new Savings(reader, snapshot, writes, then).readOn();
  }

  private void readOn() {
    if (growth < 0 || next == writes.size()) {
      then.accept(growth < 0 ? proofBy(next) : null);
      return;
    }
    Write first = writes.get(next);
    int shard = Ids.shard(first.id());
    List<PageQuery> queries = new ArrayList<>();
    for (Write write : writes.subList(next, Math.min(writes.size(), next + Limits.FETCH_PAGES))) {
      if (Ids.shard(write.id()) != shard || isBlind(write) != isBlind(first)) {
        break;
      }
      queries.add(new PageQuery(Ids.page(write.id()), Ids.bit(write.id()), 0, false));
    }
    reader.read(
        shard,
        new PagesAt(snapshot, queries),
        growth + 1,
        result -> onRead(result, next + queries.size()));
  }

  private void onRead(ReadResult result, int end) {
    if (result.status() != Status.OK) {
      // If the answer is too large, the values pass the growth.
      then.accept(result.status() == Status.TOO_LARGE ? proofBy(end) : null);
      return;
    }
    for (Version version : result.versions()) {
      if (version.kind() == Version.Kind.WITHHELD) { // The answer was full.
        while (writes.get(next).id() != version.id()) {
          next++;
        }
        readOn();
        return;
      } else if (version.kind() == Version.Kind.VALUE) {
        growth -= OBJECT_BYTES + version.bytes().length;
      }
    }
    next = end;
    readOn();
  }

  /** For the case that so many of the writes replace enough. */
  private Proof proofBy(int count) {
    long[] counted =
        writes.subList(0, count).stream().filter(Savings::isBlind).mapToLong(Write::id).toArray();
    return new Proof(snapshot, ObjectSet.of(counted));
  }

  private static boolean isBlind(Write write) {
    return write.kind() == Write.Kind.BLIND;
  }
}
