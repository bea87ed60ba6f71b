package dev.keelson.simulation.world;

/** The system did something wrong. An error, so that no code under test takes it for its own. */
public final class Violation extends AssertionError {

  public Violation(String check, String message) {
    super(check + ": " + message);
  }
}
