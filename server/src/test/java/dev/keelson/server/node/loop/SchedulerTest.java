package dev.keelson.server.node.loop;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.server.host.Agent;
import io.netty.channel.nio.NioIoHandler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class SchedulerTest {
  /** A node that looks busy is excused its stalls, and keeps its work for longer. */
  @Test
  void aThreadThatGetsNoCpuWhileCoresAreIdleIsNotReportedAsBusy() {
    var scheduler =
        new Scheduler(
            Thread.currentThread(),
            NioIoHandler.newFactory(),
            Threading.SHARED,
            _ -> {},
            _ -> true);
    scheduler
        .runner(Agent.CORE)
        .start(
            () -> {
              LockSupport.parkNanos(30_000_000);
              return 0;
            });
    List<Integer> percents = new ArrayList<>();

    try {
      scheduler.run(
          () -> percents.size() < 8,
          () -> {
            percents.add(scheduler.mainLoadPercent()); // It is asked once for each sample.
            return false;
          },
          () -> 0);
    } finally {
      scheduler.stop();
    }

    // The first samples include the thread's start and the loading of classes.
    assertThat(percents.subList(4, 8)).anyMatch(percent -> percent < 50);
  }
}
