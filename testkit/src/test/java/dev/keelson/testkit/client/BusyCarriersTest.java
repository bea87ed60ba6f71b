package dev.keelson.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.Database;
import dev.keelson.client.KeelsonException;
import dev.keelson.testkit.TestDatabase;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Thousands of calls on virtual threads time out together, in a program that is short of CPU. */
class BusyCarriersTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** The timeout, the second to resolve, and one to spare. */
  private static final Duration LATE = TIMEOUT.plusSeconds(2);

  private final AtomicBoolean isAnyLate = new AtomicBoolean();

  @Test
  @ExpectedToFail(
      value = "The JVM does not preempt a virtual thread for one whose wait has ended",
      withExceptions = AssertionError.class)
  void callsReturnInTimeWhileOtherThreadsCompute() {
    var scheduler = ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
    int carriers = scheduler.getParallelism();
    try (TestDatabase yard = TestDatabase.start();
        Database db = Database.connect(yard.options().withTimeout(TIMEOUT))) {
      yard.stopNode(1);
      scheduler.setParallelism(1);
      try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
        for (int i = 0; i < 3000; i++) {
          threads.execute(() -> callAndCompute(db));
        }
      }
    } finally {
      scheduler.setParallelism(carriers);
    }

    assertThat(isAnyLate).isFalse();
  }

  private void callAndCompute(Database db) {
    long began = System.nanoTime();
    try {
      db.write(tx -> tx.setMessage("flood"));
    } catch (KeelsonException _) {
      long returned = System.nanoTime();
      if (returned - began > LATE.toNanos()) {
        isAnyLate.set(true);
      }
      while (!isAnyLate.get() && System.nanoTime() - returned < 10_000_000) {
        Thread.onSpinWait();
      }
    }
  }
}
