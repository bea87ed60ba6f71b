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
 * fetches more than twice the bytes that the commit has. Roots count on neither side.
 *
 * <p>A blind write that is counted must be validated, and then loses to any other write. So blind
 * writes are looked at last, and those that save the most are counted first.
 */
final class Savings {
  /** The writes shrink the data, if these blindly written objects stay as they were at a number. */
  record Proof(long number, ObjectSet counted) {}

  /** The bytes that a blind write replaces, and how many fewer it leaves. */
  private record Overwritten(long id, long bytes, long savedBytes) {}

  /** What the store keeps beside each value, so that empty objects are not free. */
  private static final int OBJECT_BYTES = 12;

  private final ShardReader reader;
  private final long snapshot;
  private final List<Write> writes;
  private final Consumer<@Nullable Proof> then;

  private final List<Overwritten> overwritten = new ArrayList<>();

  /** What the writes add, less what those before {@link #next} replace unless they are blind. */
  private long growth;

  /** What the blind writes before {@link #next} replace, if they make their objects smaller. */
  private long shrunkBytes;

  private int next;
  private int writesPerRead = Limits.FETCH_PAGES;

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
    if (growth < shrunkBytes || next == writes.size()) {
      then.accept(proof());
      return;
    }
    Write first = writes.get(next);
    int shard = Ids.shard(first.id());
    long creditBytes = growth - shrunkBytes + 1;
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
    if (isBlind(write)) {
      long savedBytes = valueBytes - write.value().length;
      overwritten.add(new Overwritten(write.id(), bytes, savedBytes));
      shrunkBytes += savedBytes > 0 ? bytes : 0;
    } else {
      growth -= bytes;
    }
  }

  private @Nullable Proof proof() {
    overwritten.sort(Comparator.comparingLong(Overwritten::savedBytes).reversed());
    long rest = growth;
    int count = 0;
    while (rest >= 0 && count < overwritten.size()) {
      rest -= overwritten.get(count++).bytes();
    }
    long[] counted = overwritten.stream().limit(count).mapToLong(Overwritten::id).toArray();
    return rest < 0 ? new Proof(snapshot, ObjectSet.of(counted)) : null;
  }

  private static boolean isBlind(Write write) {
    return write.kind() == Write.Kind.BLIND;
  }
}
