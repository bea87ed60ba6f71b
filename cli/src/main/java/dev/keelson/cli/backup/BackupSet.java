package dev.keelson.cli.backup;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The files at hand of one backup: its only file, or some or all of its parts. */
public final class BackupSet {
  private final SortedMap<Integer, BackupReader> byPart = new TreeMap<>();
  private final BackupReader first;

  BackupSet(BackupReader first) {
    this.first = first;
    byPart.put(first.preamble().part().number(), first);
  }

  /** Adds a file if it is a part of this backup. */
  boolean offer(BackupReader reader) throws IOException {
    if (!reader.preamble().name().equals(preamble().name())) {
      return false;
    }
    int number = reader.preamble().part().number();
    BackupReader twin = byPart.putIfAbsent(number, reader);
    // Increments of successive nights without a commit have one name.
    boolean isIdle = preamble().origin().since() == preamble().header().commitNumber();
    if (twin != null && partCount() > 1 && !isIdle) {
      throw new IOException(
          "%s and %s are both part %d.".formatted(twin.file(), reader.file(), number));
    }
    return twin == null;
  }

  /** That of any part serves for the whole. */
  Preamble preamble() {
    return first.preamble();
  }

  /** The file that was named first. */
  public Path file() {
    return first.file();
  }

  public int partCount() {
    return preamble().part().count();
  }

  /** The numbers of the parts at hand. */
  public List<Integer> parts() {
    return List.copyOf(byPart.keySet());
  }

  public List<Integer> missingParts() {
    return IntStream.rangeClosed(1, partCount())
        .filter(part -> !byPart.containsKey(part))
        .boxed()
        .toList();
  }

  int partOf(int shard) {
    return Section.Part.numberFor(shard, partCount());
  }

  boolean hasShard(int shard) {
    return byPart.containsKey(partOf(shard));
  }

  /** What the parts at hand hold together. They must have been verified. */
  public Contents contents() {
    List<Section.End> ends = byPart.values().stream().map(BackupReader::end).toList();
    return new Contents(
        preamble(),
        new Section.End(
            ends.stream().mapToLong(Section.End::objects).sum(),
            ends.stream().mapToLong(Section.End::bytes).sum(),
            ends.getFirst().roots()));
  }

  /** Those that any part at hand lists, oldest first. They can change between two parts' starts. */
  Collection<Section.Baseline> baselines() {
    SortedMap<Long, Section.Baseline> bySerial = new TreeMap<>();
    for (BackupReader part : byPart.values()) {
      part.preamble().past().baselines().forEach(each -> bySerial.put(each.serial(), each));
    }
    return bySerial.values();
  }

  /** Whether every part at hand has a stage of this commit. */
  boolean hasStage(long commit) {
    return byPart.values().stream().allMatch(part -> part.index().baselines().contains(commit));
  }

  Collection<BackupReader> files() {
    return byPart.values();
  }

  List<BackupIndex> indexes() {
    return byPart.values().stream().map(BackupReader::index).toList();
  }

  /** As in "part 3 of 24" or "parts 3, 7 of 24". */
  public static String nameParts(Collection<Integer> numbers, int count) {
    return numbers.stream()
        .map(String::valueOf)
        .collect(
            Collectors.joining(", ", numbers.size() == 1 ? "part " : "parts ", " of " + count));
  }
}
