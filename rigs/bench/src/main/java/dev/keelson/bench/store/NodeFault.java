package dev.keelson.bench.store;

import dev.keelson.torture.fault.Slowdown;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What befalls a node a third of the way into each full run.
 *
 * @param which leader, follower, all or a node's number
 * @param slowdown how it is slowed, or null if it is ended and started again
 * @param orderly whether it is ended in good order, and all of several one after another
 * @param length how long it stays slow or down
 */
public record NodeFault(
    String which, @Nullable Slowdown slowdown, boolean orderly, Duration length) {
  /** For somebody who watches the run. */
  public String describe() {
    String what =
        slowdown != null ? "slowing (" + slowdown.label() + ")" : orderly ? "stopping" : "killing";
    return what + " node '" + which + "' for " + length.toSeconds() + " s";
  }
}
