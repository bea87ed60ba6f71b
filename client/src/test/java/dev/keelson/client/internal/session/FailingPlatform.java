package dev.keelson.client.internal.session;

import dev.keelson.client.internal.platform.Platform;
import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Hello;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/** Runs out of memory at one chosen step, on whichever thread takes it. */
final class FailingPlatform implements Platform {
  private static final long SUPERVISION_NANOS = 100_000_000;

  private final Platform real;
  private final AtomicInteger stepsLeft = new AtomicInteger();

  FailingPlatform(Platform real) {
    this.real = real;
  }

  void failAtStep(int step) {
    stepsLeft.set(step);
  }

  /** Tells whether the step was reached. */
  boolean stopFailing() {
    return stepsLeft.getAndSet(0) <= 0;
  }

  static void ignoringFailure(Runnable task) {
    try {
      task.run();
    } catch (OutOfMemoryError injected) {
      // The thread would end, and nobody would be told.
    }
  }

  @Override
  public long nanoTime() {
    return real.nanoTime();
  }

  @Override
  public long randomLong() {
    step();
    return real.randomLong();
  }

  @Override
  public Link connect(String address, Hello.Client hello, Listener listener) {
    step();
    return real.connect(
        address,
        hello,
        new Listener() {
          @Override
          public void onAnswer(Answer answer) {
            try {
              listener.onAnswer(answer);
            } catch (OutOfMemoryError injected) {
              onClosed("its reader failed", false);
            }
          }

          @Override
          public void onProgress() {
            listener.onProgress();
          }

          @Override
          public void onClosed(String reason, boolean denied) {
            ignoringFailure(() -> listener.onClosed(reason, denied));
          }
        });
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    step();
    real.schedule(
        delayNanos,
        () ->
            ignoringFailure(
                () -> {
                  step();
                  task.run();
                }));
  }

  @Override
  public void supervise(BooleanSupplier check) {
    real.schedule(
        SUPERVISION_NANOS,
        () -> {
          try {
            if (!check.getAsBoolean()) {
              return;
            }
          } catch (OutOfMemoryError injected) {
            // The next round tries again.
          }
          supervise(check);
        });
  }

  @Override
  public void start(String name, Runnable task) {
    step();
    real.start(name, () -> ignoringFailure(task));
  }

  @Override
  public void startPreemptible(String name, Runnable task) {
    step();
    real.startPreemptible(name, () -> ignoringFailure(task));
  }

  @Override
  public Signal newSignal() {
    step();
    return real.newSignal();
  }

  private void step() {
    if (stepsLeft.decrementAndGet() == 0) {
      throw new OutOfMemoryError("injected");
    }
  }
}
