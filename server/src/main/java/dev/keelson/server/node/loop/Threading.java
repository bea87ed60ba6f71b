package dev.keelson.server.node.loop;

import java.util.Locale;

/** How a node's agents are put on threads. */
public enum Threading {
  /** Agents get further threads as the load needs them. */
  ADAPTIVE,
  /**
   * Every agent runs on one thread. That saves up to a fifth of the CPU under a load that would
   * spread them, but caps a node at one core, so it is only for measuring. See
   * journal/decisions/agents.md.
   */
  SHARED,
  /**
   * Every agent has its own thread. That took an update's p99 from 56 to 32 ms at half the peak,
   * for a fifth to a third more CPU, which is why it is off. Choose it on servers with idle cores,
   * if the tail matters more. See journal/measurements/carrying-the-peak.md.
   */
  DEDICATED,
  /** Gateways keep moving between threads, which only tests want. */
  RESTLESS;

  /** What the system property {@code keelson.threading} asks for, by default {@link #ADAPTIVE}. */
  public static Threading ofThisProcess() {
    return valueOf(System.getProperty("keelson.threading", "adaptive").toUpperCase(Locale.ROOT));
  }
}
