package dev.keelson.server.gateway.commit;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.PageQuery;
import dev.keelson.protocol.Version;
import dev.keelson.protocol.Write;
import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.shard.ShardReader;
import dev.keelson.server.wire.PeerMessage.PagesAt;
import dev.keelson.server.wire.PeerMessage.ReadResult;
import dev.keelson.server.wire.PeerMessage.Status;
import dev.keelson.server.wire.Saving;
import dev.keelson.server.wire.Topology;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Works out whether a commit's writes leave less data than they found, so that a full disk takes
 * them, and how much they add to each node even so. It reads what they replace, but only until that
 * outweighs what they add. Roots count on neither side.
 *
 * <p>A blind write that counts for a node must be validated, and then loses to any other write. So
 * blind writes are looked at last, and as few as possible are counted.
 */
final class Savings {
  /** The saving holds if these blindly written objects stay as they were at a number. */
  record Proof(long number, ObjectSet counted, Saving saving) {}

  /** The bytes that a blind write replaces. */
  private record Overwritten(long id, long bytes) {}

  /** The writes to one node, or all of them. */
  private static final class Balance {
    /** What they add, less what those before {@link #next} replace. */
    long growth;

    /** What was replaced by blind writes that leave no less, and had better not be counted. */
    long doubtfulBytes;

    long missingBytes() {
      return growth + doubtfulBytes;
    }

    void credit(long bytes, boolean isDoubtful) {
      growth -= bytes;
      doubtfulBytes += isDoubtful ? bytes : 0;
    }
  }

  /** What the store keeps beside each value, so that empty objects are not free. */
  private static final int OBJECT_BYTES = 12;

  private final ShardReader reader;
  private final long snapshot;
  private final Topology topology;
  private final List<Write> writes;
  private final ObjectSet busy;
  private final Consumer<@Nullable Proof> then;

  private final List<Overwritten> overwritten = new ArrayList<>();
  private final Balance whole = new Balance();
  private final Map<Integer, Balance> byNode = new TreeMap<>();
  private final Map<Integer, List<Balance>> byShard = new HashMap<>();

  private int next;
  private int writesPerRead = Limits.FETCH_PAGES;

  private Savings(
      ShardReader reader,
      Ledger ledger,
      List<Write> all,
      ObjectSet busy,
      Consumer<@Nullable Proof> then) {
    this.reader = reader;
    this.busy = busy;
    this.then = then;
    snapshot = ledger.commitNumber();
    topology = ledger.topology();
    writes =
        all.stream()
            .filter(write -> Ids.page(write.id()) != Ids.ROOT_PAGE)
            .sorted(Comparator.comparing(Savings::isBlind))
            .toList();
    whole.growth = 1; // As a whole, it must do better than break even.
    for (Write write : writes) {
      long bytes = write.kind() == Write.Kind.DELETE ? 0 : OBJECT_BYTES + write.value().length;
      whole.growth += bytes;
      nodesOf(write.id()).forEach(node -> node.growth += bytes);
    }
  }

  /**
   * Proves that writes, which ascend by id, shrink the present data. It gives null if they do not,
   * or if a shard cannot be read.
   *
   * @param busy blindly written objects that are not to be counted, since others keep changing them
   */
  static void find(
      ShardReader reader,
      Ledger ledger,
      List<Write> writes,
      ObjectSet busy,
      Consumer<@Nullable Proof> then) {
    new Savings(reader, ledger, writes, busy, then).readOn();
  }

  private List<Balance> nodesOf(long id) {
    return byShard.computeIfAbsent(
        Ids.shard(id),
        shard -> {
          Topology.Placement placement = topology.shards().get(shard);
          return placement.replicasAnd(placement.joining()).stream()
              .map(node -> byNode.computeIfAbsent(node, _ -> new Balance()))
              .toList();
        });
  }

  /** How much would have to be replaced in this write's shard for no more to be needed. */
  private long missingBytes(Write write) {
    return nodesOf(write.id()).stream()
        .mapToLong(Balance::missingBytes)
        .reduce(whole.missingBytes(), Math::max);
  }

  private void readOn() {
    while (next < writes.size() && missingBytes(writes.get(next)) <= 0) {
      next++;
    }
    if (next == writes.size()) {
      then.accept(whole.growth <= 0 ? proof() : null);
      return;
    }
    Write first = writes.get(next);
    int shard = Ids.shard(first.id());
    long creditBytes = missingBytes(first);
    List<PageQuery> queries = new ArrayList<>();
    for (Write write : writes.subList(next, Math.min(writes.size(), next + writesPerRead))) {
      if (Ids.shard(write.id()) != shard || isBlind(write) != isBlind(first)) {
        break;
      }
      queries.add(new PageQuery(Ids.page(write.id()), Ids.bit(write.id()), 0, false));
      creditBytes += isBlind(write) ? write.value().length : 0; // Its object may not shrink.
    }
    reader.read(
        shard,
        new PagesAt(snapshot, queries),
        creditBytes,
        result -> onRead(result, next + queries.size()));
  }

  private void onRead(ReadResult result, int end) {
    if (result.status() == Status.TOO_LARGE) {
      onTooLarge(result.nextId(), end);
      return;
    } else if (result.status() != Status.OK) {
      then.accept(null);
      return;
    }
    for (Version version : result.versions()) {
      while (writes.get(next).id() != version.id()) {
        next++;
      }
      if (version.kind() == Version.Kind.WITHHELD) { // The answer was full.
        readOn();
        return;
      } else if (version.kind() == Version.Kind.VALUE) {
        onReplaced(writes.get(next), version.bytes().length);
      }
    }
    next = end;
    writesPerRead = Math.min(2 * writesPerRead, Limits.FETCH_PAGES);
    readOn();
  }

  /** These writes replace enough. If they are blind, it remains to find which of them do. */
  private void onTooLarge(long valueBytes, int end) {
    if (isBlind(writes.get(next)) && end - next > 1) {
      writesPerRead = Math.ceilDiv(end - next, 2);
    } else {
      onReplaced(writes.get(next), valueBytes);
      next = end;
    }
    readOn();
  }

  private void onReplaced(Write write, long valueBytes) {
    long bytes = OBJECT_BYTES + valueBytes;
    boolean isDoubtful = isBlind(write) && valueBytes <= write.value().length;
    whole.credit(bytes, isDoubtful);
    if (!(isBlind(write) && busy.contains(write.id()))) {
      nodesOf(write.id()).forEach(node -> node.credit(bytes, isDoubtful));
      if (isBlind(write)) {
        overwritten.add(new Overwritten(write.id(), bytes));
      }
    }
  }

  /** Leaves out the blind writes that the rest make needless, smallest first. */
  private Proof proof() {
    overwritten.sort(Comparator.comparingLong(Overwritten::bytes));
    LongStream.Builder counted = LongStream.builder();
    for (Overwritten each : overwritten) {
      List<Balance> nodes = nodesOf(each.id());
      if (nodes.stream().allMatch(node -> node.growth + each.bytes() <= 0)) {
        nodes.forEach(node -> node.growth += each.bytes());
      } else {
        counted.add(each.id());
      }
    }
    List<Saving.Growth> growths =
        byNode.entrySet().stream()
            .filter(node -> node.getValue().growth > 0)
            .map(node -> new Saving.Growth(node.getKey(), node.getValue().growth))
            .toList();
    return new Proof(snapshot, ObjectSet.of(counted.build().toArray()), new Saving(growths));
  }

  private static boolean isBlind(Write write) {
    return write.kind() == Write.Kind.BLIND;
  }
}
