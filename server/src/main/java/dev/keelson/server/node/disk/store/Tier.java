package dev.keelson.server.node.disk.store;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Neighbouring runs of an extent, of which every snapshot shows all or none. {@link Tiers} owns it.
 */
final class Tier {
  final Extent extent;

  /** Tells tiers apart in sorted sets. */
  final long serial;

  /** Newest first. None is retired. */
  final List<Run> runs = new ArrayList<>();

  Layer layer;

  /** What the runs take. */
  long bytes;

  /** The sum of the runs' {@link Run#hiddenBytes}: what merging them all would drop. */
  long hiddenBytes;

  /**
   * What lower tiers hold of versions whose next version is in this tier. Only the snapshots
   * between the two need those. As last tallied, so it errs on the low side.
   */
  long replacedBytes;

  Tier(Extent extent, Layer layer, long serial) {
    this.extent = extent;
    this.layer = layer;
    this.serial = serial;
  }

  int depth() {
    return runs.size();
  }

  long mergedBytes() {
    return bytes - hiddenBytes;
  }

  double bloat() {
    return (double) bytes / mergedBytes();
  }

  /** The tiers of one extent, and how well its waste is known. */
  static final class Extent {
    final long number;

    /** Newest first. */
    final List<Tier> tiers = new ArrayList<>();

    /** How many of its runs may hold values. */
    int valueRuns;

    /** What a tally of it costs. See {@link Waste#workFor}. */
    long work;

    /** The same for the runs that have come, or have joined another tier, since the last tally. */
    long staleWork;

    /** What the newest version of each object took at the last tally. */
    long liveBytes;

    /** How much of its runs is known to be replaced versions. It never errs on the high side. */
    long outdatedBytes;

    Extent(long number) {
      this.number = number;
    }
  }

  /** A shard's tiers between two neighbouring snapshots: at most one of each extent. */
  static final class Layer {
    final Map<Extent, Tier> tiers = new LinkedHashMap<>();

    /** The sum over its tiers. */
    long replacedBytes;
  }
}
