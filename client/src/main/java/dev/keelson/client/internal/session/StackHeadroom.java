package dev.keelson.client.internal.session;

/**
 * Makes a stack that is about to overflow do so now, before shared state is half changed or a lock
 * is taken that could not be released. The client works on the application's threads, whose
 * recursion may have left it any amount of stack.
 */
public final class StackHeadroom {
  /** At 80 bytes or more a level, enough for what is done under a lock. */
  private static final int LOCK_LEVELS = 64;

  private static final int UNLOCK_LEVELS = 16;

  private StackHeadroom() {}

  /** Leaves room to release a lock of the JDK's that is taken next. */
  public static void checkForUnlock() {
    check(UNLOCK_LEVELS);
  }

  static void checkForLock() {
    check(LOCK_LEVELS);
  }

  /** Leaves room for the locks that a whole call takes, so that it can always clean up. */
  public static void checkForCall() {
    check(2 * LOCK_LEVELS);
  }

  private static void check(int levels) {
    long unused = descend(levels, 1, 2, 3, 4, 5, 6, 7, 8);
  }

  /** The values outlive the inner call, so no compiler can make the frame much smaller. */
  private static long descend(
      int levels, long a, long b, long c, long d, long e, long f, long g, long h) {
    long below =
        levels == 0
            ? 0
            : descend(levels - 1, a + b, b + c, c + d, d + e, e + f, f + g, g + h, h + a);
    return (((((((below ^ a) + b) ^ c) + d) ^ e) + f) ^ g) + h;
  }
}
