package dev.keelson.client.internal.editing.log;

import dev.keelson.client.internal.view.BaseView;
import dev.keelson.client.internal.work.Step;
import dev.keelson.protocol.Ids;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The version of each object that a session's display last showed.
 *
 * <p>Past its bound it forgets the pages that were shown longest ago. From then on, any object that
 * it does not know counts as shown by the first display, which can only add clashes.
 */
public final class ShownVersions {
  /**
   * Room for three million objects on full pages, or 300,000 that each have a page, heap allowing.
   */
  private static final long MOST_BYTES = Math.min(32 << 20, Runtime.getRuntime().maxMemory() / 32);

  private static final int PAGE_BYTES = 104;

  /** One number for each slot in the mask, in order of slot. */
  private static final class Page {
    long slots;
    long[] numbers = new long[1];

    int indexOf(long bit) {
      return Long.bitCount(slots & (bit - 1));
    }

    long bytes() {
      return PAGE_BYTES + (long) Long.BYTES * numbers.length;
    }
  }

  private final long mostBytes;
  private final SequencedMap<Long, Page> pages = new LinkedHashMap<>(16, 0.75f, true);
  private long bytes;
  private long newest;
  private boolean hasForgotten;

  /** All that was shown was current at this commit, or at a later one. */
  private long earliest = Long.MAX_VALUE;

  /**
   * The pages that have changed since they were last stored. Null unless the session has a file.
   */
  private @Nullable Set<Long> unstored;

  public ShownVersions() {
    this(MOST_BYTES);
  }

  ShownVersions(long mostBytes) {
    this.mostBytes = mostBytes;
  }

  /** No version that was shown is later than this. */
  public synchronized long newest() {
    return hasForgotten ? Long.MAX_VALUE : newest;
  }

  public synchronized long bytes() {
    return bytes;
  }

  /** A number that no version of the object has passed unless the display has missed it. */
  public synchronized OptionalLong of(long id) {
    Page page = pageWith(id);
    if (page != null) {
      return OptionalLong.of(page.numbers[page.indexOf(Ids.bit(id))]);
    }
    return hasForgotten ? OptionalLong.of(earliest) : OptionalLong.empty();
  }

  /** Notes a version that was shown, and that was still current at a commit. */
  public synchronized void put(long id, long version, long currentAt) {
    earliest = Math.min(earliest, currentAt);
    newest = Math.max(newest, version);
    Page page = pages.get(Ids.page(id));
    if (page == null) {
      page = new Page();
      pages.put(Ids.page(id), page);
    } else {
      bytes -= page.bytes();
    }
    int index = page.indexOf(Ids.bit(id));
    boolean isNew = (page.slots & Ids.bit(id)) == 0;
    if (unstored != null && (isNew || page.numbers[index] != version)) {
      unstored.add(Ids.page(id));
    }
    if (isNew) {
      int size = Long.bitCount(page.slots);
      if (size == page.numbers.length) {
        page.numbers = Arrays.copyOf(page.numbers, 2 * size);
      }
      System.arraycopy(page.numbers, index, page.numbers, index + 1, size - index);
      page.slots |= Ids.bit(id);
    }
    page.numbers[index] = version;
    bytes += page.bytes();
    while (bytes > mostBytes) {
      Map.Entry<Long, Page> oldest = pages.pollFirstEntry();
      bytes -= oldest.getValue().bytes();
      if (unstored != null) {
        unstored.remove(oldest.getKey());
      }
      hasForgotten = true;
    }
  }

  /**
   * The same as {@link #put} for a display that began when this was the session's last attempt to
   * save.
   */
  public synchronized void put(long id, long version, long currentAt, SaveAttempt since) {
    put(id, since.countsAsShown(id, version), currentAt);
  }

  /** Takes over what one display showed at its snapshot. Nothing else may be using that table. */
  public synchronized void putAll(ShownVersions display, long snapshot, SaveAttempt since) {
    hasForgotten |= display.hasForgotten;
    display.pages.forEach(
        (pageId, page) -> {
          int index = 0;
          for (long rest = page.slots; rest != 0; rest &= rest - 1) {
            long id = Ids.of(pageId, Long.numberOfTrailingZeros(rest));
            put(id, page.numbers[index++], snapshot, since);
          }
        });
  }

  /** See {@link SaveAttempt#countsAsShown}. */
  public synchronized void onSaved(SaveAttempt save, long commit) {
    for (long id : save.replaced.ids()) {
      of(id).ifPresent(version -> put(id, version, commit, save));
    }
  }

  public synchronized boolean hasChanges() {
    return unstored != null && !unstored.isEmpty();
  }

  public synchronized void trackChanges() {
    unstored = new LinkedHashSet<>();
  }

  /** The stored form of what has changed since the last call, or of all. */
  public synchronized Step.Versions takeChanges(boolean all) {
    LongStream.Builder ids = LongStream.builder();
    LongStream.Builder numbers = LongStream.builder();
    for (long pageId : List.copyOf(all ? pages.keySet() : Objects.requireNonNull(unstored))) {
      Page page = Objects.requireNonNull(pages.get(pageId));
      int index = 0;
      for (long rest = page.slots; rest != 0; rest &= rest - 1) {
        ids.add(Ids.of(pageId, Long.numberOfTrailingZeros(rest)));
        numbers.add(page.numbers[index++]);
      }
    }
    trackChanges();
    return new Step.Versions(
        ids.build().toArray(), numbers.build().toArray(), earliest, hasForgotten);
  }

  public synchronized void load(Step.Versions stored) {
    hasForgotten |= stored.hasForgotten();
    earliest = Math.min(earliest, stored.earliest());
    for (int i = 0; i < stored.ids().length; i++) {
      if (BaseView.isObject(stored.ids()[i])) {
        put(stored.ids()[i], stored.numbers()[i], earliest);
      }
    }
  }

  public synchronized void clear() {
    pages.clear();
    bytes = 0;
    newest = 0;
    hasForgotten = false;
    earliest = Long.MAX_VALUE;
    trackChanges();
  }

  private @Nullable Page pageWith(long id) {
    Page page = pages.get(Ids.page(id));
    return page != null && (page.slots & Ids.bit(id)) != 0 ? page : null;
  }
}
