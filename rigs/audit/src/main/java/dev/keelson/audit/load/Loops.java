package dev.keelson.audit.load;

import dev.keelson.audit.record.Event.Breach;
import dev.keelson.audit.record.Rule;
import dev.keelson.audit.record.Tape;
import dev.keelson.client.InDoubtException;
import dev.keelson.client.LockedException;
import dev.keelson.client.OverloadedException;
import dev.keelson.client.UnavailableException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The threads of a workstation's process, each of which repeats one kind of work. */
final class Loops {
  private static volatile boolean stopping;

  private final List<Thread> threads = new ArrayList<>();
  private final Tape tape;
  private final double calm;

  /** All thinking times are multiplied by {@code calm}. */
  Loops(Tape tape, double calm) {
    this.tape = tape;
    this.calm = calm;
  }

  static boolean isStopping() {
    return stopping;
  }

  /** Sleeps, but not past the end of the load. */
  static void pause(long millis) {
    for (long left = millis; left > 0 && !stopping; left -= 200) {
      Chance.sleep(Math.min(200, left));
    }
  }

  void repeat(int thinkMillis, Runnable work) {
    threads.add(
        Thread.ofPlatform()
            .start(
                () -> {
                  while (!stopping) {
                    try {
                      work.run();
                    } catch (LockedException
                        | InDoubtException
                        | UnavailableException
                        | OverloadedException e) {
                      tape.count("other_calls_refused");
                    } catch (RuntimeException | Error e) {
                      tape.add(
                          new Breach(
                              Rule.DOCUMENTED_ERROR, e + " " + Arrays.toString(e.getStackTrace())));
                    }
                    pause((long) (Chance.below(2 * thinkMillis) * calm));
                  }
                }));
  }

  static void requestStop() {
    stopping = true;
  }

  void join() throws InterruptedException {
    for (Thread thread : threads) {
      thread.join();
    }
  }
}
