package dev.keelson.client.internal.txn;

import dev.keelson.client.internal.platform.Platform;
import dev.keelson.protocol.ObjectSet;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * The commits that this client's updates have sent. An update that has read what one of them writes
 * will almost surely lose, but only after its writes have been staged on every replica. It waits
 * for that commit's answer instead, and so loses here.
 */
final class CommitsUnderWay {
  /** In usual commits. One that takes longer is stuck, and may well be overtaken. */
  private static final int PATIENCE = 4;

  private static final class Flight {
    final ObjectSet written;
    final Queue<Platform.Signal> waiters = new ConcurrentLinkedQueue<>();
    volatile boolean ended;

    Flight(ObjectSet written) {
      this.written = written;
    }
  }

  private final Platform platform;
  private final HotObjectUsage usage;
  private final Queue<Flight> flights = new ConcurrentLinkedQueue<>();

  CommitsUnderWay(Platform platform, HotObjectUsage usage) {
    this.platform = platform;
    this.usage = usage;
  }

  /** Commits as {@link Tx#tryCommit} does. Those that queue at the sequencer take no part. */
  OptionalLong tryCommit(Tx tx, @Nullable Reservation reservation) {
    if (tx.writes.isEmpty() || tx.ranReserved() || tx.writesHotObject()) {
      return tx.tryCommit(reservation);
    }
    for (Flight earlier : flights) {
      if (!tx.isKnownStale() && dooms(earlier.written, tx, reservation)) {

        await(earlier, reservation, tx.deadline().remainingNanos());
        break;
      }
    }
    Flight own = new Flight(tx.writes.ids().toSet());
    flights.add(own);
    try {
      return tx.tryCommit(reservation);
    } finally {
      flights.remove(own);
      own.ended = true;
      own.waiters.forEach(Platform.Signal::raise);
    }
  }

  /** A commit of something that the update has reserved waits for the update. */
  private static boolean dooms(ObjectSet written, Tx tx, @Nullable Reservation reservation) {
    return tx.reads.intersects(written)
        && (reservation == null || !reservation.coversAnyOf(written));
  }

  private void await(Flight earlier, @Nullable Reservation reservation, long remainingNanos) {
    if (reservation != null) {
      reservation.release();
    }
    Platform.Signal signal = platform.newSignal();
    earlier.waiters.add(signal);
    if (!earlier.ended) {
      signal.await(
          platform.nanoTime() + Math.min(PATIENCE * usage.commitNanos(false), remainingNanos));
    }
  }
}
