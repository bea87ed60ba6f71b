package dev.keelson.server.node.disk.store;

import dev.keelson.server.limits.ScrubLimits;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Tells a bad sector of one file from a device that is away for a moment. Both give an I/O error,
 * but only the first goes on giving it for the same bytes. For any thread.
 */
public final class ReadErrors {
  private static final Duration GRACE =
      Duration.of(ScrubLimits.IO_ERROR_GRACE_MICROS, ChronoUnit.MICROS);

  private static final int MAX_OFFSETS = 256;

  private final long graceNanos;
  private final LongSupplier nanoTime;

  /** By offset, when the reads there began to fail. */
  private final Map<Long, Long> failingSince = new HashMap<>();

  private volatile boolean isEmpty = true;

  ReadErrors(Duration grace, LongSupplier nanoTime) {
    this.graceNanos = grace.toNanos();
    this.nanoTime = nanoTime;
  }

  /** A stopped node's files are read only once, so there an error counts at once. */
  public static ReadErrors of(boolean isStopped) {
    return new ReadErrors(isStopped ? Duration.ZERO : GRACE, System::nanoTime);
  }

  /** Notes a failed read, and returns whether the bytes there count as lost. */
  synchronized boolean onFailure(long offset) {
    if (failingSince.size() >= MAX_OFFSETS && !failingSince.containsKey(offset)) {
      // The oldest stay, so that each reaches the end of its grace.
      failingSince.entrySet().stream()
          .max(Map.Entry.comparingByValue())
          .ifPresent(newest -> failingSince.remove(newest.getKey()));
    }
    isEmpty = false;
    long now = nanoTime.getAsLong();
    return now - failingSince.computeIfAbsent(offset, _ -> now) >= graceNanos;
  }

  void onSuccess(long offset, int length) {
    if (!isEmpty) {
      synchronized (this) {
        failingSince.keySet().removeIf(at -> offset <= at && at < offset + length);
        isEmpty = failingSince.isEmpty();
      }
    }
  }
}
