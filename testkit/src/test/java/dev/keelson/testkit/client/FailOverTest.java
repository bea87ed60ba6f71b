package dev.keelson.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.Checkout;
import dev.keelson.client.OpenTransaction;
import dev.keelson.client.Watch;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class FailOverTest extends ClusterTest {
  @Test
  void allThatAClientHoldsFollowsItToAnotherGateway() throws Exception {
    long counted = counter();
    long locked = counter();
    long watched = counter();
    BlockingQueue<Watch.Change> changes = new LinkedBlockingQueue<>();
    Watch watch = ann.watch(new long[] {watched}, changes::addAll);
    Checkout checkout = ann.lock(locked);
    OpenTransaction open = ann.begin();
    open.put(locked, bytes(1));
    AtomicLong acknowledged = new AtomicLong();
    Runnable count =
        () -> {
          increment(ann, counted);
          acknowledged.incrementAndGet();
        };

    during(
        () -> {
          count.run();
          cluster.stopNode(1);
          set(bob, watched, 1);
          count.run();
        },
        count,
        count);

    assertThat(read(bob, counted)).isEqualTo(acknowledged.get());
    assertThat(changes.take().value()).isEqualTo(bytes(1));
    assertThat(checkout.isHeld()).isTrue();
    open.commit();
    assertThat(read(bob, locked)).isEqualTo(1);
    assertThat(ann.stats().reconnects()).isPositive();
    watch.close();
  }
}
