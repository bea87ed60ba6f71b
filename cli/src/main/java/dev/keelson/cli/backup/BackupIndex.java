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
import java.util.TreeMap;
import java.util.function.IntPredicate;

/** Where the batches of a checked backup file lie, so that they can be read in any order. */
final class BackupIndex {
  /** One batch: where it is, and how much it holds. */
  record Entry(Path file, long offset, int shard, long lastId, int objects, long bytes) {
    Section.Changes read() throws IOException {
      try (SeekableByteChannel channel = Files.newByteChannel(file).position(offset)) {
        Frame frame = Frame.read(file, offset, Channels.newInputStream(channel));
        if (frame != null && frame.decode() instanceof Section.Changes changes) {
          return changes;
        }
        throw Frame.damaged(file, offset, "it has changed since it was checked");
      }
    }
  }

  private final Path file;
  private final Map<Integer, List<Entry>> byShard = new TreeMap<>();

  BackupIndex(Path file) {
    this.file = file;
  }

  void add(long offset, long[] ids, long bytes) {
    if (ids.length > 0) {
      int shard = Ids.shard(ids[0]);
      byShard
          .computeIfAbsent(shard, _ -> new ArrayList<>())
          .add(new Entry(file, offset, shard, ids[ids.length - 1], ids.length, bytes));
    }
  }

  /**
   * The wanted shards' batches in an order that keeps this many busy, however the parts have them.
   * Each shard's stay in order, so that its nodes store long runs of ids and need not merge them.
   */
  static List<Entry> interleaved(List<BackupIndex> parts, IntPredicate wanted, int shards) {
    Map<Integer, List<Entry>> byShard = new TreeMap<>();
    parts.forEach(part -> byShard.putAll(part.byShard));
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
