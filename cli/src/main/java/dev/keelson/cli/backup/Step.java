package dev.keelson.cli.backup;

import java.util.Comparator;

/**
 * One {@link Section.Stage} of a chain of backups. A restore loads them in order.
 *
 * @param backup its place in the chain, from 0
 */
record Step(int backup, long commit) implements Comparable<Step> {
  static final Step START = new Step(-1, 0);

  private static final Comparator<Step> ORDER =
      Comparator.comparingInt(Step::backup).thenComparingLong(Step::commit);

  @Override
  public int compareTo(Step other) {
    return ORDER.compare(this, other);
  }

  boolean isAfter(Step other) {
    return compareTo(other) > 0;
  }
}
