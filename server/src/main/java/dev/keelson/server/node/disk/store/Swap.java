package dev.keelson.server.node.disk.store;

import java.util.List;

/**
 * A change to one stack of the {@link Manifest}, which readers see whole or not at all: some runs
 * go, and some come. Both lists have the newest first, and one of them may be empty.
 */
record Swap(List<Run> old, List<Run> made) {
  static Swap adding(Run run) {
    return new Swap(List.of(), List.of(run));
  }

  static Swap removing(Run run) {
    return new Swap(List.of(run), List.of());
  }

  /** Leaves these runs of one stack to the snapshots before a sequence. */
  static Swap retiring(List<Run> runs, long sequence) {
    return new Swap(runs, runs.stream().map(run -> run.retiredAt(sequence)).toList());
  }

  /** What the log records of some swaps. */
  static ManifestEdit editOf(List<Swap> swaps) {
    return new ManifestEdit(
        swaps.stream().flatMap(swap -> swap.made.stream()).map(Run::entry).toList(),
        swaps.stream()
            .flatMap(swap -> swap.old.stream().filter(swap::removes))
            .mapToLong(Run::id)
            .toArray());
  }

  Run any() {
    return made.isEmpty() ? old.getFirst() : made.getFirst();
  }

  private boolean removes(Run run) {
    return made.stream().noneMatch(other -> other.id() == run.id());
  }
}
