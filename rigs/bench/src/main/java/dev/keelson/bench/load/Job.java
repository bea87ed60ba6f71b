package dev.keelson.bench.load;

import dev.keelson.bench.store.Client;
import dev.keelson.bench.store.StoreException;

/** A transaction that has been drawn, and that checks its own answers. */
interface Job {
  /** What one transaction at a time is drawn into. */
  record Blank(CheckedTransaction scripted, CheckedWalk walking) {}

  Kind kind();

  boolean readsPlan();

  /** Runs until it commits, or throws {@link StoreException}. */
  void execute(Client client);

  /** How often the body ran. */
  int attempts();

  PlanLosses planLosses();

  /** How long the last run of the body computed. */
  long computedNanos();

  /** The bytes that the last run of the body read. */
  long bytesRead();

  /** Tells the holdings what the committed run read and wrote, and returns the bytes needed. */
  long bytesNeeded(Holdings holdings);

  /** How many of those a {@link ModelCache} lacked, if the workstation has one. */
  default long bytesUncached() {
    return 0;
  }
}
