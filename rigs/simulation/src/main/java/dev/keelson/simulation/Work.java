package dev.keelson.simulation;

import dev.keelson.client.EditingSession;
import dev.keelson.simulation.oracle.Run;
import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A random change, which can be made in any way of writing. Each run of a body takes a {@link Run}
 * from the supplier, and tells it what it saw and wrote.
 */
interface Work {
  /** An editing session for this kind of change. */
  interface Session {
    EditingSession raw();

    /** With a maximum age, it runs on the recent snapshot. So does a display. */
    void edit(String label, @Nullable Duration maxAge, Supplier<Run> runs);

    void display(@Nullable Duration maxAge, Supplier<Run> runs);

    /** Chooses a call that saves, which can be repeated. */
    LongSupplier saving(Supplier<Run> runs);
  }

  long update(Supplier<Run> runs);

  long beginAndCommit(Run run);

  Session openSession();
}
