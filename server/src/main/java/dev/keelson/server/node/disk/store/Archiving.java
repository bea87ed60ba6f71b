package dev.keelson.server.node.disk.store;

import static java.util.Comparator.comparingInt;
import static java.util.stream.Collectors.groupingBy;

import dev.keelson.server.host.ObjectVisitor;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The work of moving a region's stacks that hold only deletions into its {@link DeletionArchive}.
 * Older snapshots keep the runs and the archive that they had, which are small.
 */
record Archiving(long region, List<List<Run>> stacks, @Nullable Run old) {
  /** An archive is rewritten whole, so this many stacks gather first. */
  static final int DUE_STACKS = 256;

  /** The work for the region with the most such stacks, if the store has enough of them. */
  static Optional<Archiving> dueIn(Tiers tiers, Manifest manifest, long present) {
    if (tiers.onlyDeletions().size() < DUE_STACKS) {
      return Optional.empty();
    }
    return tiers.onlyDeletions().stream()
        .map(extent -> manifest.stack(extent.number, present))
        .collect(groupingBy(stack -> DeletionArchive.regionOf(stack.getFirst().extent())))
        .entrySet()
        .stream()
        .max(comparingInt(group -> group.getValue().size()))
        .map(
            most ->
                new Archiving(
                    most.getKey(), most.getValue(), manifest.archiveOf(most.getKey(), present)));
  }

  /** Visits what the new archive holds, in order. */
  void forEach(ObjectVisitor visitor) {
    TreeMap<Long, List<Run>> all = new TreeMap<>();
    stacks.forEach(stack -> all.put(stack.getFirst().extent(), new ArrayList<>(stack)));
    if (old != null) {
      DeletionArchive archive = old.archive();
      LongStream.range(region, region + DeletionArchive.REGION_EXTENTS)
          .filter(archive::has)
          .forEach(
              extent ->
                  all.computeIfAbsent(extent, _ -> new ArrayList<>()).add(archive.run(extent)));
    }
    all.values().forEach(stack -> Overlay.scanBelow(stack, 0, visitor));
  }
}
