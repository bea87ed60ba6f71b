package dev.keelson.cli.backup;

/** Hears the running totals of a long copy. */
@FunctionalInterface
public interface Meter {
  void passed(long objects, long bytes);
}
