package dev.keelson.client.internal.cachefile;

import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.cache.ChangedIndexes;
import dev.keelson.client.internal.cache.Copy;
import dev.keelson.client.internal.cache.Page;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Version;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/**
 * What one save writes: the changed pages as of the cache's picture, and an index of all, or in an
 * incremental save of those touched since the last. The cache moves on meanwhile, and keeps the
 * versions at that number, so the file can be read in one view. Every method but {@link #index}
 * needs the client's lock.
 */
final class Save {
  private record Entry(long page, long lastUsed, long fingerprint, long verified) {}

  final long picture;
  final long earliestView;
  final boolean isWhole;
  final boolean isIncremental;
  final List<Long> touched;
  final List<Page> changed;
  final List<SavedPages.Branch> branches = new ArrayList<>();

  /** The pages that the cache has no more use for. */
  final List<Long> dropped = new ArrayList<>();

  private final Cache cache;
  private final List<Page> listed;
  private final PageLog.Stamp stamp;
  private final List<Entry> entries = new ArrayList<>();

  /**
   * @param lastPicture the number of the last save, which left out all later versions
   * @param mayBeIncremental only if the last save was of this cache, and succeeded
   */
  Save(Cache cache, long picture, long lastPicture, boolean mayBeIncremental) {
    this.cache = cache;
    stamp = new PageLog.Stamp(cache.identity(), cache.epoch(), cache.through());
    this.picture = picture;
    earliestView = Math.min(cache.picture.earliestView(), picture);
    isWhole = cache.picture.isFilledAt(picture);
    long agreed = picture == lastPicture ? Long.MAX_VALUE : Math.min(picture, lastPicture);
    isIncremental =
        mayBeIncremental && picture >= lastPicture && cache.picture.touched.areAllKnown();
    touched = cache.picture.touched.ids();
    listed =
        isIncremental
            ? touched.stream().map(cache::page).filter(Objects::nonNull).toList()
            : cache.pages();
    changed = listed.stream().filter(page -> !page.saved || page.newest() > agreed).toList();
  }

  /** Must follow the constructor with no break in the lock. */
  void begin() {
    cache.picture.beginSaving(picture);
    dropped.addAll(cache.picture.indexes.takeDropped());
    for (ChangedIndexes.Before before : cache.picture.indexes.toCompareWith(picture)) {
      long[] children = before.children().stream().mapToLong(id -> id).toArray();
      branches.add(new SavedPages.Branch(before.id(), children, before.until()));
    }
    long[] surplus = cache.picture.indexes.surplusPages();
    if (surplus.length > 0) {
      branches.add(new SavedPages.Branch(SavedPages.Branch.SURPLUS, surplus, 0));
    }
    long[] candidates = cache.picture.indexes.candidates.toArray();
    if (candidates.length > 0) {
      branches.add(new SavedPages.Branch(SavedPages.Branch.CANDIDATES, candidates, 0));
    }
    cache.picture.touched.clear();
    for (Page page : listed) {
      if (page.newest() > picture) {
        cache.picture.touched.add(page.id); // This save leaves out its latest versions.
      }
      long verified = page.isTracked() ? Page.TRACKED : Math.min(page.verified(), stamp.through());
      entries.add(new Entry(page.id, page.lastUsed, fingerprint(page), verified));
    }
  }

  /** A page as of the picture. It knows no slot if it has been evicted. */
  SavedPages.Heads capture(Page page) {
    long verified = Math.min(page.verified(), picture);
    List<Version> versions = new ArrayList<>();
    long known = 0;
    long lost = page.wantedSlots();
    for (long rest = page.known(); rest != 0; rest &= rest - 1) {
      long id = Ids.of(page.id, Long.numberOfTrailingZeros(rest));
      if (cache.find(id, verified) instanceof Copy copy) {
        known |= Ids.bit(id);
        lost &= copy.isWithheld() ? Ids.ALL_SLOTS : ~Ids.bit(id);
        if (copy.number() != 0) {
          versions.add(copy.toVersion(id));
        }
      }
    }
    return SavedPages.of(stamp, page.id, verified, known, lost, versions);
  }

  void end() {
    cache.picture.endSaving();
  }

  SavedPages.Index index() {
    entries.sort(Comparator.comparingLong(Entry::lastUsed).reversed());
    return new SavedPages.Index(
        stamp.identity(),
        stamp.epoch(),
        stamp.through(),
        entries.stream().mapToLong(Entry::page).toArray(),
        entries.stream().mapToLong(Entry::fingerprint).toArray(),
        entries.stream().mapToLong(Entry::verified).toArray());
  }

  private static long fingerprint(Page page) {
    long newest = page.known() == Ids.ALL_SLOTS ? page.newest() : 0;
    for (long rest = newest == 0 ? page.known() : 0; rest != 0; rest &= rest - 1) {
      newest = Math.max(newest, page.number(Long.numberOfTrailingZeros(rest)));
    }
    return SavedPages.fingerprint(page.known(), newest);
  }
}
