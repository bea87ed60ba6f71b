package dev.keelson.objects.internal.codec;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/**
 * Gives the work on a deeply nested value a stack that is certain to hold it. A caller's stack may
 * not: a read takes several frames for each of up to {@code Document.MAX_DEPTH} levels.
 */
final class DeepStack extends Thread {
  /** How deep a value may nest and still be handled on the caller's stack. */
  private static final int SHALLOW = 64;

  /** Address space, of which only what is used takes memory. */
  private static final long STACK_BYTES = 64 << 20;

  /** Ends work that has gone too deep for its thread. */
  @SuppressWarnings("serial")
  static final class Needed extends RuntimeException {
    private Needed() {
      super(null, null, false, false);
    }
  }

  private DeepStack(Runnable work) {
    super(null, work, "keelson-deep-value", STACK_BYTES);
    setDaemon(true);
  }

  static void check(int depth) {
    if (depth > SHALLOW && !(currentThread() instanceof DeepStack)) {
      throw new Needed();
    }
  }

  /** Does work that has no effects until it ends, and again on a deep stack if it needs one. */
  static <T> T call(Supplier<T> work) {
    try {
      return work.get();
    } catch (Needed e) {
      return callDeep(work);
    }
  }

  static <T> T callDeep(Supplier<T> work) {
    try {
      return CompletableFuture.supplyAsync(work, task -> new DeepStack(task).start()).join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
