package dev.keelson.client.internal.txn;

import dev.keelson.client.internal.cache.Cache;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.TxId;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** A client as the sequencer knows it, with its lanes (I7). */
final class Incarnation {
  final long id;
  final Cache cache;

  /** The last id used in each lane that is free. */
  private final ArrayDeque<TxId> free = new ArrayDeque<>();

  private int lanesOpened;
  private volatile int lanesRetired;
  private volatile boolean forgotten;
  private @Nullable TxId lastClaimId;

  Incarnation(long id, Cache cache) {
    this.id = id;
    this.cache = cache;
  }

  /** Whether the cluster still knows it, as far as the client has heard. */
  boolean isKnown() {
    return !forgotten && !cache.isVoid();
  }

  /** Whether new commits may use it. It is replaced before they would queue for its last lanes. */
  boolean isUsable() {
    return isKnown() && lanesRetired < Limits.LANES / 2;
  }

  void onForgotten() {
    forgotten = true;
  }

  /** An id that has never been used, or null while every lane is busy. */
  synchronized @Nullable TxId takeId() {
    TxId last = free.pollLast();
    if (last != null) {
      return new TxId(id, last.lane(), last.sequence() + 1);
    }
    return lanesOpened < Limits.LANES ? new TxId(id, lanesOpened++, 1) : null;
  }

  /**
   * Like {@link #takeId}, always in one lane, so that no change to claims lands after a later one.
   */
  synchronized @Nullable TxId takeClaimId() {
    TxId last = lastClaimId;
    lastClaimId = last == null ? takeId() : new TxId(id, last.lane(), last.sequence() + 1);
    return lastClaimId;
  }

  /** Frees the lane of a commit whose outcome is known. */
  synchronized void settle(TxId done) {
    free.add(done);
  }

  /** A lane with a commit in doubt is never used again, so that its outcome stays on record. */
  synchronized void retireLane() {
    lanesRetired++;
  }
}
