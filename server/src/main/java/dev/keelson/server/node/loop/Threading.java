package dev.keelson.server.node.loop;

import java.util.Locale;

/** How a node's agents are put on threads. All but the first are for tests and measurements. */
public enum Threading {
  /** Gateways get threads of their own as the load needs them. */
  ADAPTIVE,
  /** Every agent runs on one thread. */
  SHARED,
  /** Every agent has its own thread. */
  DEDICATED,
  /** Gateways keep moving between threads. */
  RESTLESS;

  /** What the system property {@code keelson.threading} asks for, by default {@link #ADAPTIVE}. */
  public static Threading ofThisProcess() {
    return valueOf(System.getProperty("keelson.threading", "adaptive").toUpperCase(Locale.ROOT));
  }
}
