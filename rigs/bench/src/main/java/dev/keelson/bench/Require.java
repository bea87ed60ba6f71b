package dev.keelson.bench;

/** Checks of options, with messages that name them. */
final class Require {
  private Require() {}

  static void that(boolean holds, String otherwise) {
    if (!holds) {
      throw new IllegalArgumentException(otherwise);
    }
  }

  static int within(String option, int value, int least, int most) {
    return (int) within(option, (double) value, least, most);
  }

  static double within(String option, double value, long least, long most) {
    that(
        value >= least && value <= most, "%s must be from %d to %d".formatted(option, least, most));
    return value;
  }
}
