package dev.keelson.client.internal.cache;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Versions that are not heads, kept for open views, each with the range in which it is current. */
final class OldCopies {
  private static final int OVERHEAD_BYTES = 160;

  private record Entry(long id, Copy copy, long until) {
    long weight() {
      return OVERHEAD_BYTES + copy.weight();
    }
  }

  private final Map<Long, ArrayDeque<Entry>> byId = new HashMap<>();
  private final ArrayDeque<Entry> oldestFirst = new ArrayDeque<>();
  private long bytes;

  /** Keeps a copy that is current from its own number up to and including {@code until}. */
  void add(long id, Copy copy, long until) {
    Entry entry = new Entry(id, Copy.of(copy.number(), copy.exists(), copy.value()), until);
    byId.computeIfAbsent(id, key -> new ArrayDeque<>(1)).add(entry);
    oldestFirst.add(entry);
    bytes += entry.weight();
  }

  /** The version at the snapshot, with its value if any entry has that. */
  @Nullable Copy find(long id, long snapshot) {
    ArrayDeque<Entry> entries = byId.get(id);
    if (entries == null) {
      return null;
    }
    Copy found = null;
    for (Entry entry : entries) {
      if (entry.copy.number() <= snapshot
          && snapshot <= entry.until
          && (found == null || found.isWithheld())) {
        found = entry.copy;
      }
    }
    return found;
  }

  /** Drops the oldest entries while they are past the limit or of no use to any snapshot. */
  void trim(long limitBytes, long oldestSnapshot) {
    while (!oldestFirst.isEmpty()
        && (bytes > limitBytes || oldestFirst.getFirst().until < oldestSnapshot)) {
      Entry entry = oldestFirst.removeFirst();
      bytes -= entry.weight();
      ArrayDeque<Entry> entries = Objects.requireNonNull(byId.get(entry.id));
      entries.removeFirst();
      if (entries.isEmpty()) {
        byId.remove(entry.id);
      }
    }
  }

  long bytes() {
    return bytes;
  }
}
