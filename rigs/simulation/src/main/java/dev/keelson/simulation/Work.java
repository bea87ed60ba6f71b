package dev.keelson.simulation;

import dev.keelson.client.EditingSession;
import dev.keelson.simulation.oracle.Run;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * A random change, which can be made in any way of writing. Each run of a body takes a {@link Run}
 * from the supplier, and tells it what it saw and wrote.
 */
interface Work {
  /** An editing session for this kind of change. */
  interface Session {
    EditingSession raw();

    void edit(String label, Supplier<Run> runs);

    void display(Supplier<Run> runs);

    /** Chooses a call that saves, which can be repeated. */
    LongSupplier saving(Supplier<Run> runs);
  }

  long update(Supplier<Run> runs);

  long beginAndCommit(Run run);

  Session openSession();
}
