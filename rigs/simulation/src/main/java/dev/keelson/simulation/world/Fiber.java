package dev.keelson.simulation.world;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;

/**
 * A thread that runs only when told to, on its caller's stack. It is the JDK's own continuation,
 * which needs {@code --add-exports java.base/jdk.internal.vm=ALL-UNNAMED}. A fiber that is never
 * resumed is simply garbage, which is how a client crashes. The caller of {@link #resume} must hold
 * no monitor, or the fiber takes it along when it suspends.
 */
final class Fiber {
  private static final MethodHandle CREATE;
  private static final MethodHandle RUN;
  private static final MethodHandle YIELD;

  static {
    try {
      Class<?> type = Class.forName("jdk.internal.vm.Continuation");
      Class<?> scopeType = Class.forName("jdk.internal.vm.ContinuationScope");
      Object scope = scopeType.getConstructor(String.class).newInstance("simulation");
      MethodHandles.Lookup lookup = MethodHandles.lookup();
      CREATE =
          lookup.unreflectConstructor(type.getConstructor(scopeType, Runnable.class)).bindTo(scope);
      RUN = lookup.unreflect(type.getMethod("run"));
      YIELD = lookup.unreflect(type.getMethod("yield", scopeType)).bindTo(scope);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Run with --add-exports java.base/jdk.internal.vm=ALL-UNNAMED", e);
    }
  }

  private final Object continuation;

  Fiber(Runnable body) {
    try {
      continuation = CREATE.invoke(body);
    } catch (Throwable e) {
      throw unchecked(e);
    }
  }

  /** Runs the fiber until it suspends or ends, and throws what it throws. */
  void resume() {
    try {
      RUN.invoke(continuation);
    } catch (Throwable e) {
      throw unchecked(e);
    }
  }

  /** Returns from the running fiber to whoever resumed it. */
  static void suspend() {
    try {
      YIELD.invoke();
    } catch (Throwable e) {
      throw unchecked(e);
    }
  }

  private static RuntimeException unchecked(Throwable thrown) {
    if (thrown instanceof Error error) {
      throw error;
    }
    return thrown instanceof RuntimeException e ? e : new IllegalStateException(thrown);
  }
}
