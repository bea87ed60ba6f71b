package dev.keelson.torture.workload;

/** Checks that are made on the spot. A failure goes on record as an incident. */
final class Expectations {
  private Expectations() {}

  static void require(boolean holds, String failure) {
    if (!holds) {
      throw new IllegalStateException(failure);
    }
  }
}
