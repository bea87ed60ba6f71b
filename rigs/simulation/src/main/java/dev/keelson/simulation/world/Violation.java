package dev.keelson.simulation.world;

/** The system did something wrong. An error, so that no code under test takes it for its own. */
public final class Violation extends AssertionError {
  private final String check;

  public Violation(String check, String message) {
    super(check + ": " + message);
    this.check = check;
  }

  /** The name of the check that failed. */
  public String check() {
    return check;
  }
}
