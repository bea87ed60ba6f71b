package dev.keelson.server.node.disk.store;

/**
 * A run or an archive, and the snapshots that show it. Checkpoints are numbered by their
 * <em>sequence</em>, and a snapshot at sequence s shows the entries with {@code from <= s < until}.
 *
 * @param id names the entry. Within an extent, a higher id is a newer run. What a merge makes takes
 *     over the id and the sequences of its newest input
 * @param until {@link #PRESENT}, or the sequence at which the run was <em>retired</em>: its shard
 *     was dropped, or it was archived
 */
public record ManifestEntry(long id, long from, long until, Place place) {
  /** As {@code until}: the present shows the run. */
  static final long PRESENT = Long.MAX_VALUE;

  boolean isRetired() {
    return until != PRESENT;
  }

  ManifestEntry retiredAt(long sequence) {
    return new ManifestEntry(id, from, sequence, place);
  }

  ManifestEntry movedTo(Place other) {
    return new ManifestEntry(id, from, until, other);
  }
}
