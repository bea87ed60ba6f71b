package dev.keelson.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.Checkout;
import dev.keelson.client.LockedException;
import dev.keelson.protocol.Limits;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CheckoutTest extends ClusterTest {
  @Test
  void aLockKeepsOthersOutAndNamesItsHolder() {
    long x = counter();
    long y = counter();
    Checkout checkout = ann.lock(x);
    assertThat(checkout.isHeld()).isTrue();
    assertThat(bob.lockHolder(x)).contains("ann");
    assertThatThrownBy(() -> increment(bob, x))
        .isInstanceOf(LockedException.class)
        .hasMessageContaining("ann");
    assertThatThrownBy(() -> bob.write(tx -> tx.overwrite(x, bytes(9))))
        .isInstanceOf(LockedException.class);
    assertThatThrownBy(() -> bob.lock(y, x)).isInstanceOf(LockedException.class);
    assertThat(ann.lockHolder(y)).isEmpty();
    increment(ann, x);
    assertThat(read(bob, x)).isEqualTo(1);

    checkout.close();
    assertThat(checkout.isHeld()).isFalse();
    increment(bob, x);
  }

  @Test
  void aClientsOwnLocksMayOverlapAndEndWithIt() {
    long x = counter();
    Checkout first = ann.lock(x);
    Checkout second = ann.lock(x);
    assertThat(second.isHeld()).isTrue();
    first.close();
    assertThat(second.isHeld()).isTrue();
    ann.close();
    assertThat(bob.lockHolder(x)).isEmpty();
  }

  @Test
  void aHolderKeepsItsLockWhileNoVirtualThreadCanRun() throws InterruptedException {
    Checkout checkout = ann.lock(counter());
    List<Thread> hogs =
        IntStream.range(0, Runtime.getRuntime().availableProcessors())
            .mapToObj(_ -> Thread.startVirtualThread(() -> Hog.run()))
            .toList();
    for (Thread hog : hogs) {
      hog.join();
    }
    assertThat(checkout.isHeld()).isTrue();
  }

  /** A virtual thread that initializes a class, or waits for that, keeps its carrier. */
  private static final class Hog {
    static {
      try {
        Thread.sleep(Limits.LOCK_LEASE_MILLIS + 1500);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    }

    static void run() {}
  }

  @Test
  void anIdleHolderKeepsItsLockPastTheLease() throws InterruptedException {
    Checkout checkout = ann.lock(counter());
    Thread.sleep(Limits.LOCK_LEASE_MILLIS + 1000);
    assertThat(checkout.isHeld()).isTrue();
  }
}
