package dev.keelson.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.keelson.client.Checkout;
import dev.keelson.client.LockedException;
import dev.keelson.protocol.Limits;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** An interrupt closes a JDK channel that its thread uses, which must not end a client's locks. */
class InterruptedHolderTest extends ClusterTest {
  @Test
  void aLockOutlastsAWholeLeaseOfInterruptedCalls() throws InterruptedException {
    long locked = counter();
    long other = counter();
    Checkout checkout = ann.lock(locked);

    long end = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(Limits.LOCK_LEASE_MILLIS + 1000);
    while (System.nanoTime() - end < 0) {
      callInterrupted(() -> read(ann, locked));
      callInterrupted(() -> increment(ann, other));
      callInterrupted(checkout::isHeld);
      try (var open = ann.begin()) {
        open.put(locked, bytes(1));
        callInterrupted(open::commit);
      }
      Thread.sleep(50);
    }

    assertThatThrownBy(() -> increment(bob, locked)).isInstanceOf(LockedException.class);
    assertThat(checkout.isHeld()).isTrue();
    assertThat(increment(ann, locked)).isPositive();
  }

  /** The call itself may fail. */
  private static void callInterrupted(Runnable call) {
    Thread.currentThread().interrupt();
    Throwable thrown = catchThrowable(call::run);
    assertThat(Thread.interrupted()).as("still interrupted after %s", thrown).isTrue();
  }
}
