package dev.keelson.audit.load;

import java.util.concurrent.ThreadLocalRandom;

/** Unseeded choices and pauses. The timing of real processes decides the rest anyway. */
public final class Chance {
  private Chance() {}

  static int below(int bound) {
    return ThreadLocalRandom.current().nextInt(bound);
  }

  static boolean oneIn(int times) {
    return below(times) == 0;
  }

  static int among(int... values) {
    return values[below(values.length)];
  }

  /** A number that no other attempt writes. */
  static long stamp() {
    return ThreadLocalRandom.current().nextLong(1, 1L << 40);
  }

  public static void sleep(long millis) {
    try {
      Thread.sleep(millis);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }
}
