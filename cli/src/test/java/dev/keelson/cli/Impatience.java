package dev.keelson.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.api.AbstractThrowableAssert;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/**
 * Cuts short a call that must not be served. A short timeout would do that too, but on a slow
 * machine it would also fail the same client's other calls.
 */
final class Impatience {
  private Impatience() {}

  /** Interrupts the call after this long, which ends it as a timeout does. It must throw. */
  static AbstractThrowableAssert<?, Throwable> assertThrownWithin(
      Duration patience, ThrowingCallable call) throws InterruptedException {
    CompletableFuture<Throwable> thrown = new CompletableFuture<>();
    Thread thread = Thread.ofPlatform().start(() -> thrown.complete(catchThrowable(call)));
    if (!thread.join(patience)) {
      thread.interrupt();
    }
    return assertThat(thrown.join()).as("what the call threw").isNotNull();
  }
}
