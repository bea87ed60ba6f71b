package dev.keelson.server.host;

import dev.keelson.protocol.Ids;
import java.util.List;
import java.util.Set;

/**
 * An unchanging snapshot of the store, with one version of each object. Any thread may read it, and
 * a read may wait for the disk. A read that finds a damaged page reports it for repair, and throws
 * {@link DamagedBlockException}. Other damage stops the node. An error that may pass throws a plain
 * {@link ReadFailedException}.
 */
public interface StoredObjects {
  /** Visits, in order, the objects from one id up to but not including another. */
  void scan(long fromId, long toId, ObjectVisitor visitor);

  /** The same, but it need not read or visit the versions up to a commit number. */
  default void scanNewer(long fromId, long toId, long since, ObjectVisitor visitor) {
    scan(fromId, toId, visitor);
  }

  /** The same as {@link #scan}, but it need not visit deleted objects. */
  default void scanLive(long fromId, long toId, ObjectVisitor visitor) {
    scan(fromId, toId, visitor);
  }

  /** Shows a lookup the slots that it misses, and perhaps others of its page. */
  default void read(PageLookup lookup) {
    long slots = lookup.missing();
    scanNewer(
        Ids.of(lookup.page(), Long.numberOfTrailingZeros(slots)),
        Ids.of(lookup.page() + 1, 0) - Long.numberOfLeadingZeros(slots),
        lookup.since(),
        lookup);
  }

  /** About what these slots of a page take. It reads no value, and gives 0 if it cannot tell. */
  default long bytesOf(long page, long slots) {
    return 0;
  }

  /**
   * Shows each lookup the slots that it misses, or has it give up if that would mean waiting. It
   * may be called after {@link #release} too.
   */
  default void tryRead(List<? extends PageLookup> lookups) {
    lookups.forEach(PageLookup::giveUp);
  }

  /**
   * The shards of which it is known to show a damaged block that the newest store snapshot does not
   * show. Repairing the present's pages does not mend that. Never waits.
   */
  default Set<Integer> damagedShards() {
    return Set.of();
  }

  /** The pages of the present that were found damaged since the last call. Never waits. */
  default List<Long> takeDamagedPages() {
    return List.of();
  }

  /** Frees the store snapshot. No read of it is running or will follow. */
  void release();
}
