package dev.keelson.audit.load;

import com.sun.management.OperatingSystemMXBean;
import dev.keelson.audit.record.Event.Stalled;
import dev.keelson.audit.record.Span;
import dev.keelson.audit.record.Tape;
import java.lang.management.ManagementFactory;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Records when a thread of this process was due to run, and did not. */
final class Stalls {
  private static final int PERIOD_MILLIS = 5;
  private static final long PERIOD = PERIOD_MILLIS * Span.SECOND / 1000;

  /** In a flood, a turn at the tape takes seconds, during which the probe would see nothing. */
  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().factory());

  private final Thread probe;
  private volatile boolean ended;

  Stalls(String process, Tape tape) {
    probe = Thread.startVirtualThread(() -> watch(process, tape));
  }

  /** Returns once every stall so far is on the tape. */
  void end() throws InterruptedException {
    ended = true;
    probe.join();
    writer.close();
  }

  private void watch(String process, Tape tape) {
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    long used = system.getProcessCpuTime();
    long ran = System.nanoTime();
    while (!ended) {
      Chance.sleep(PERIOD_MILLIS);
      Span late = Span.since(ran + PERIOD);
      ran = late.to();
      long cpuNanos = system.getProcessCpuTime() - used;
      used += cpuNanos;
      if (late.length() > PERIOD) {
        writer.execute(() -> tape.add(new Stalled(process, late, cpuNanos)));
      }
    }
  }
}
