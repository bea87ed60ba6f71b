package dev.keelson.bench.load;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * The application's compute, which is a wait that costs no CPU. Once armed, it freezes this whole
 * process with SIGSTOP from inside a rerun, so that at least one reservation is held throughout.
 */
final class Freezer implements CheckedTransaction.Compute {
  private final long freezeMillis;
  private final AtomicBoolean armed = new AtomicBoolean();
  private final AtomicInteger reruns = new AtomicInteger();
  private volatile int frozenReruns;

  Freezer(long freezeMillis) {
    this.freezeMillis = freezeMillis;
  }

  /** Waits until the time has come, by {@link System#nanoTime}. */
  static void sleepUntil(long time) {
    for (long left = time - System.nanoTime(); left > 0; left = time - System.nanoTime()) {
      LockSupport.parkNanos(left);
    }
  }

  /** Lets this process run for only a tenth of the time, for about so long. */
  static void starve(int seconds) {
    signal(
        "for _ in $(seq $1); do kill -STOP $0 || exit; sleep 0.09; kill -CONT $0; sleep 0.01; done",
        Integer.toString(10 * seconds));
  }

  @Override
  public void run(long nanos, boolean isRerun) {
    long until = System.nanoTime() + nanos;
    if (isRerun) {
      reruns.incrementAndGet();
      freezeIfArmed();
    }
    sleepUntil(until);
    if (isRerun) {
      reruns.decrementAndGet();
    }
  }

  /** Freezes in the next rerun, or after a second without one. Returns the reruns frozen. */
  int freezeSoon() {
    armed.set(true);
    sleepUntil(System.nanoTime() + 1_000_000_000);
    freezeIfArmed();
    return frozenReruns;
  }

  private void freezeIfArmed() {
    if (!armed.compareAndSet(true, false)) {
      return;
    }
    frozenReruns = reruns.get();
    signal("kill -STOP $0; sleep $1; kill -CONT $0", Double.toString(freezeMillis / 1e3));
  }

  /** Runs a script with this process's id and one more argument, and waits for its end. */
  private static void signal(String script, String argument) {
    String pid = Long.toString(ProcessHandle.current().pid());
    try {
      new ProcessBuilder("sh", "-c", script, pid, argument).start().onExit().join();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
