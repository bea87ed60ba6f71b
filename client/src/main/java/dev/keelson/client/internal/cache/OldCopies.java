package dev.keelson.client.internal.cache;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Versions that are not heads, each with the range in which it is current. They are kept for those
 * who read at a number in that range.
 */
final class OldCopies {
  /**
   * Who needs a version. If several do, the last of them counts. An open view can fetch it again.
   */
  enum Need {
    NOBODY,
    OPEN_VIEW,
    PICTURE,
    OFFLINE_VIEW
  }

  interface Needs {
    /** The most pressing need of any number in this range, both ends included. */
    Need in(long from, long to);
  }

  interface Losses {
    /** A version that was current in this range, both ends included, had to go. */
    void on(long id, long from, long to);
  }

  private static final int OVERHEAD_BYTES = 160;

  /** Shrinking looks at every entry, so it frees this share of the limit too. */
  private static final int SLACK_SHARE = 16;

  private record Entry(long id, Copy copy, long until) {
    long weight() {
      return weightOf(copy);
    }
  }

  private final Map<Long, ArrayDeque<Entry>> byId = new HashMap<>();
  private final Needs needs;
  private final Losses onLost;
  private ArrayDeque<Entry> oldestFirst = new ArrayDeque<>();
  private long bytes;
  private long sweptBytes;

  /** What only the picture needed when the limit was last passed. */
  private long pictureBytes;

  /**
   * @param onLost is told of each version that had to go although it was needed
   */
  OldCopies(Needs needs, Losses onLost) {
    this.needs = needs;
    this.onLost = onLost;
  }

  static long weightOf(Copy copy) {
    return OVERHEAD_BYTES + copy.weight();
  }

  /** Keeps a copy that is current from its own number through {@code until}, if it is needed. */
  void offer(long id, Copy copy, long until) {
    if (needs.in(copy.number(), until) == Need.NOBODY) {
      return;
    }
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

  /** Drops the oldest entries while nobody needs them, and looks at all each time they double. */
  void dropUnneeded() {
    while (!oldestFirst.isEmpty() && needOf(oldestFirst.getFirst()) == Need.NOBODY) {
      unlist(oldestFirst.removeFirst());
    }
    if (bytes > 2 * sweptBytes) {
      drop(Need.NOBODY, 0);
      sweptBytes = bytes;
    }
    sweptBytes = Math.min(sweptBytes, bytes);
  }

  /**
   * Gets within the limit, which the views and the picture have each, so that neither pushes out
   * the other's versions. Those of open views go before those of offline ones.
   */
  void shrinkTo(long limitBytes) {
    if (bytes <= limitBytes + Math.min(pictureBytes, limitBytes)) {
      return;
    }
    long targetBytes = limitBytes - limitBytes / SLACK_SHARE;
    drop(Need.NOBODY, 0);
    long viewBytes =
        oldestFirst.stream()
            .filter(entry -> needOf(entry) != Need.PICTURE)
            .mapToLong(Entry::weight)
            .sum();
    if (bytes - viewBytes > limitBytes) {
      drop(Need.PICTURE, viewBytes + targetBytes);
    }
    pictureBytes = bytes - viewBytes;
    drop(Need.OPEN_VIEW, pictureBytes + targetBytes);
    if (bytes > pictureBytes + limitBytes) {
      drop(Need.OFFLINE_VIEW, pictureBytes + targetBytes);
    }
  }

  private void drop(Need need, long targetBytes) {
    ArrayDeque<Entry> kept = new ArrayDeque<>();
    for (Entry entry : oldestFirst) {
      if (bytes <= targetBytes || needOf(entry) != need) {
        kept.add(entry);
        continue;
      }
      unlist(entry);
      if (need != Need.NOBODY) {
        onLost.on(entry.id, entry.copy.number(), entry.until);
      }
    }
    oldestFirst = kept;
  }

  private Need needOf(Entry entry) {
    return needs.in(entry.copy.number(), entry.until);
  }

  private void unlist(Entry entry) {
    bytes -= entry.weight();
    ArrayDeque<Entry> entries = Objects.requireNonNull(byId.get(entry.id));
    entries.remove(entry);
    if (entries.isEmpty()) {
      byId.remove(entry.id);
    }
  }

  long bytes() {
    return bytes;
  }
}
