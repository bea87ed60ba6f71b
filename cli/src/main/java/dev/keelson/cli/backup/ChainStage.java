package dev.keelson.cli.backup;

import java.util.Comparator;

/**
 * One {@link Section.Stage} of a chain of backups. A restore loads them in order.
 *
 * @param backup its place in the chain, from 0
 */
record ChainStage(int backup, long commit) implements Comparable<ChainStage> {
  static final ChainStage START = new ChainStage(-1, 0);

  private static final Comparator<ChainStage> ORDER =
      Comparator.comparingInt(ChainStage::backup).thenComparingLong(ChainStage::commit);

  @Override
  public int compareTo(ChainStage other) {
    return ORDER.compare(this, other);
  }

  boolean isAfter(ChainStage other) {
    return compareTo(other) > 0;
  }
}
