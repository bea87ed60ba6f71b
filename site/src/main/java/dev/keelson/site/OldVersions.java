package dev.keelson.site;

import dev.keelson.protocol.Version;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The versions that were replaced last, for workstations whose snapshots are a little old, and as
 * the bases of differences.
 */
final class OldVersions {
  private static final int ENTRY_BYTES = 160;

  /** A hot object has no use for more, and finding one of them stays cheap. */
  private static final int MAX_AN_OBJECT = 64;

  /** A version that is current from its number up to {@code until}. */
  private record Old(Version version, long until) {}

  private final Long2ObjectOpenHashMap<List<Old>> byObject = new Long2ObjectOpenHashMap<>();
  private final ArrayDeque<Old> oldestFirst = new ArrayDeque<>();
  private final long budgetBytes;
  private long bytes;

  OldVersions(long budgetBytes) {
    this.budgetBytes = budgetBytes;
  }

  long bytes() {
    return bytes;
  }

  void add(Version version, long until) {
    Old old = new Old(version, until);
    List<Old> versions = byObject.computeIfAbsent(version.id(), _ -> new ArrayList<>(1));
    if (versions.size() == MAX_AN_OBJECT) {
      versions.removeFirst();
    }
    versions.add(old);
    oldestFirst.add(old);
    bytes += ENTRY_BYTES + version.bytes().length;
    while (bytes > budgetBytes) {
      drop(oldestFirst.remove());
    }
  }

  /** The object's version at a snapshot, with its value if possible. */
  @Nullable Version find(long id, long snapshot) {
    Version found = null;
    for (Old old : byObject.getOrDefault(id, List.of())) {
      if (old.version.number() <= snapshot
          && snapshot <= old.until
          && (found == null || found.kind() == Version.Kind.WITHHELD)) {
        found = old.version;
      }
    }
    return found;
  }

  /** The object's newest version that has a value, and no higher number than this. */
  @Nullable Version newestValue(long id, long atMost) {
    Version found = null;
    for (Old old : byObject.getOrDefault(id, List.of())) {
      Version version = old.version;
      if (version.kind() == Version.Kind.VALUE
          && version.number() <= atMost
          && (found == null || version.number() > found.number())) {
        found = version;
      }
    }
    return found;
  }

  private void drop(Old old) {
    bytes -= ENTRY_BYTES + old.version.bytes().length;
    if (byObject.get(old.version.id()) instanceof List<Old> versions
        && versions.remove(old)
        && versions.isEmpty()) {
      byObject.remove(old.version.id());
    }
  }
}
