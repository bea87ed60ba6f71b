package dev.keelson.site;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Version;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A site node's pages on disk. They are only a cache, so any may be lost at any time. All that it
 * holds lie in one history. No method waits for the disk, and each takes effect in the order of the
 * calls.
 */
public interface PageStore {
  /** A commit in one history of one database (I10). */
  record Place(long identity, long epoch, long number) {
    public static final Place NOWHERE = new Place(0, 0, 0);
  }

  /**
   * Some of a page's objects.
   *
   * @param page the page's id, or the {@link #keyOfLarge} of the only version
   * @param place where the site node stood when it saved them
   * @param verified no version was replaced up to this number
   * @param versions a slot that was never used has a deletion with the number 0
   */
  record SavedPage(long page, Place place, long verified, List<Version> versions) {}

  /**
   * A large value is saved alone, under this in place of a page's id. A page may hold a gigabyte of
   * them, and few of its readers want any.
   */
  static long keyOfLarge(long id) {
    return -id;
  }

  /** The page that a page's id or a {@link #keyOfLarge} belongs to. */
  static long pageOf(long key) {
    return key < 0 ? Ids.page(-key) : key;
  }

  /** The latest place of the pages that it held when it was opened. */
  Place place();

  boolean contains(long page);

  /** Whether it holds any part of such a page. */
  boolean containsAny(LongPredicate pages);

  /** Whether writes are queueing, so that any more may be dropped. */
  boolean isBusy();

  void write(SavedPage page);

  /** Gives the page, or null if it is lost, later and on any thread. */
  void read(long page, Consumer<@Nullable SavedPage> then);

  /** Erases all pages. Not even a crash brings one back beside a later one. */
  void clear();

  long bytes();
}
