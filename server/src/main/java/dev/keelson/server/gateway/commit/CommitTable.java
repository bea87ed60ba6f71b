package dev.keelson.server.gateway.commit;

import static dev.keelson.server.support.AgentContext.check;

import dev.keelson.protocol.QueueOrder;
import dev.keelson.protocol.TxId;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/** A gateway's commits in flight, and the queue of those for which there is no room. */
final class CommitTable {
  /** A step looks no further down the queue once this many commits have had to stay. */
  private static final int MAX_LOOKED_AT = 64;

  /** By stage key, oldest first. */
  private final Long2ObjectLinkedOpenHashMap<Commit> inFlight =
      new Long2ObjectLinkedOpenHashMap<>();

  /** The small ones that wait for room at the replicas, or in the log. */
  private final SequencedSet<Commit> queued = new LinkedHashSet<>();

  private final QueueOrder order = new QueueOrder();

  /** Those and the bulk commits that wait for credit, oldest first. */
  private final SequencedMap<TxId, Commit> waiting = new LinkedHashMap<>();

  /** By stage key, the commits that have ended with a result that the feed has yet to bring. */
  private final Long2ObjectOpenHashMap<Commit> decided = new Long2ObjectOpenHashMap<>();

  /** The size of the values of those in flight. */
  private long bytes;

  int size() {
    return inFlight.size();
  }

  long bytes() {
    return bytes;
  }

  Collection<Commit> oldestFirst() {
    return inFlight.values();
  }

  Collection<Commit> waiting() {
    return waiting.values();
  }

  @Nullable Commit waiting(TxId id) {
    return waiting.get(id);
  }

  @Nullable Commit get(long key) {
    return inFlight.get(key);
  }

  @Nullable Commit decided(long key) {
    return decided.get(key);
  }

  void add(Commit commit) {
    inFlight.put(commit.key, commit);
    bytes += commit.bytes;
  }

  void awaitCredit(Commit commit) {
    waiting.put(commit.id(), commit);
  }

  void awaitRoom(Commit commit) {
    queued.add(commit);
    waiting.put(commit.id(), commit);
  }

  void onSent(Commit commit) {
    waiting.remove(commit.id(), commit);
  }

  void onGaveUpOnRoom(Commit commit, long now) {
    order.onGaveUp(commit.arrivedMicros, now);
  }

  /** Gives any room to those that wait for it. */
  void sendQueued(long now) {
    int stayed = 0;
    Iterator<Commit> each = (order.isNewestFirst(now) ? queued.reversed() : queued).iterator();
    while (each.hasNext() && stayed < MAX_LOOKED_AT) {
      if (each.next().tryToSend(/* mayAskAhead= */ false)) {
        each.remove();
      } else {
        stayed++;
      }
    }
  }

  void remove(Commit commit) {
    check(inFlight.remove(commit.key) != null, "a commit ends once");
    bytes -= commit.bytes;
    waiting.remove(commit.id(), commit);
    if (!queued.isEmpty()) {
      queued.remove(commit);
    }
  }

  void awaitFeed(Commit commit) {
    decided.put(commit.key, commit);
  }

  void onFed(Commit commit) {
    decided.remove(commit.key);
  }
}
