package dev.keelson.simulation.world;

/**
 * The system did something wrong, or hung. An error, so that no code under test takes it for its
 * own. It is no {@link AssertionError}, so that it never passes for a test's expected failure.
 */
public final class Violation extends Error {

  public Violation(String check, String message) {
    super(check + ": " + message);
  }
}
