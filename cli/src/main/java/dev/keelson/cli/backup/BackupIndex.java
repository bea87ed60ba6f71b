package dev.keelson.cli.backup;

import dev.keelson.protocol.Ids;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/** Where the batches of a checked backup file lie, so that they can be read in any order. */
final class BackupIndex {
  /** One batch: where it is, and how much it holds. */
  record Entry(Path file, long offset, int shard, long lastId, int objects, long bytes) {
    Section.Changes read() throws IOException {
      return sectionAt(file, offset, Section.Changes.class);
    }
  }

  private final Path file;

  /** By the commit of their stage, and then by shard. */
  private final Map<Long, Map<Integer, List<Entry>>> batches = new TreeMap<>();

  /** By commit, where each stage's own section is. */
  private final NavigableMap<Long, Long> stageOffsets = new TreeMap<>();

  BackupIndex(Path file) {
    this.file = file;
  }

  private static <S extends Section> S sectionAt(Path file, long offset, Class<S> kind)
      throws IOException {
    try (SeekableByteChannel channel = Files.newByteChannel(file).position(offset)) {
      Frame frame = Frame.read(file, offset, Channels.newInputStream(channel));
      Section section = frame == null ? null : frame.decode();
      if (section != null && kind.isInstance(section)) {
        return kind.cast(section);
      }
      throw Frame.damaged(file, offset, "it has changed since it was checked");
    }
  }

  void begin(long offset, long stage) {
    stageOffsets.put(stage, offset);
  }

  /** The commits of its stages before the last, in order. */
  Set<Long> baselines() {
    return stageOffsets.headMap(Section.Stage.LAST).keySet();
  }

  List<Section.Root> rootsAt(long baseline) throws IOException {
    return sectionAt(file, Objects.requireNonNull(stageOffsets.get(baseline)), Section.Stage.class)
        .roots();
  }

  void add(long offset, long[] ids, long bytes) {
    if (ids.length > 0) {
      int shard = Ids.shard(ids[0]);
      long stage = stageOffsets.isEmpty() ? Section.Stage.LAST : stageOffsets.lastKey();
      batches
          .computeIfAbsent(stage, _ -> new TreeMap<>())
          .computeIfAbsent(shard, _ -> new ArrayList<>())
          .add(new Entry(file, offset, shard, ids[ids.length - 1], ids.length, bytes));
    }
  }

  /**
   * The wanted shards' batches of a stage, in an order that keeps this many busy, however the parts
   * have them. Each shard's stay in order, so that its nodes store long runs of ids and need not
   * merge them.
   */
  static List<Entry> interleaved(
      List<BackupIndex> parts, long stage, IntPredicate wanted, int shards) {
    Map<Integer, List<Entry>> byShard = new TreeMap<>();
    parts.forEach(part -> byShard.putAll(part.batches.getOrDefault(stage, Map.of())));
    byShard.keySet().removeIf(shard -> !wanted.test(shard));
    record Placed(int group, double share, Entry entry) {}
    List<Placed> placed = new ArrayList<>();
    int rank = 0;
    for (List<Entry> entries : byShard.values()) {
      int group = rank++ / shards;
      for (int i = 0; i < entries.size(); i++) {
        placed.add(new Placed(group, (i + 0.5) / entries.size(), entries.get(i)));
      }
    }
    placed.sort(Comparator.comparingInt(Placed::group).thenComparingDouble(Placed::share));
    return placed.stream().map(Placed::entry).toList();
  }
}
