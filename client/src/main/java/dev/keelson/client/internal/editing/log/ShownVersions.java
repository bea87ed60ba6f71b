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
 * The version of each object that a session first showed, and whether it has shown others. The
 * session's own save takes the place of that version, unless a colleague's came between.
 *
 * <p>Past its bound it forgets the pages that were shown longest ago. From then on, any object that
 * it does not know counts as shown by the first display, which can only add clashes.
 */
public final class ShownVersions {
  /**
   * Room for three million objects on full pages, or 300,000 that each have a page, heap allowing.
   */
  private static final long MOST_BYTES = Math.min(32 << 20, Runtime.getRuntime().maxMemory() / 32);

  private static final int PAGE_BYTES = 112;

  /** One number for each slot in the mask, in order of slot. */
  private static final class Page {
    long slots;

    /** The slots whose objects have been shown in several versions. */
    long varied;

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

  /** Any version after this number is a colleague's change since the object was first shown. */
  public synchronized OptionalLong of(long id) {
    Page page = pageWith(id);
    if (page != null) {
      return OptionalLong.of(page.numbers[page.indexOf(Ids.bit(id))]);
    }
    return hasForgotten ? OptionalLong.of(earliest) : OptionalLong.empty();
  }

  /** Whether the object may have been shown in another version than the first. */
  public synchronized boolean isVaried(long id) {
    return hasForgotten || (pageWith(id) instanceof Page page && (page.varied & Ids.bit(id)) != 0);
  }

  /** Notes a version that was shown, and that was still current at a commit. */
  public synchronized void put(long id, long version, long currentAt) {
    long first = of(id).orElse(version);
    earliest = Math.min(earliest, currentAt);
    if (version > newest && unstored != null) {
      unstored.add(Ids.page(id));
    }
    newest = Math.max(newest, version);
    set(id, Math.min(first, version), first != version);
  }

  /** An object that is varied stays so. */
  private void set(long id, long version, boolean isVaried) {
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
    long varied = page.varied | (isVaried ? Ids.bit(id) : 0);
    if (unstored != null && (isNew || page.numbers[index] != version || page.varied != varied)) {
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
    page.varied = varied;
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
    display.pages.forEach(
        (pageId, page) -> {
          int index = 0;
          for (long rest = page.slots; rest != 0; rest &= rest - 1) {
            long id = Ids.of(pageId, Long.numberOfTrailingZeros(rest));
            put(id, page.numbers[index++], snapshot, since);
          }
        });
    hasForgotten |= display.hasForgotten;
  }

  /** See {@link SaveAttempt#countsAsShown}. */
  public synchronized void onSaved(SaveAttempt save, long commit) {
    for (int i = 0; i < save.replaced.ids().length; i++) {
      onSaved(save.replaced.ids()[i], save.replaced.versions()[i], commit);
    }
  }

  /** The session's own work has made a version of an object, in place of another. */
  public synchronized void onSaved(long id, long replaced, long version) {
    of(id)
        .ifPresent(
            first -> set(id, replaced <= first ? Math.max(first, version) : first, replaced > first));
  }

  public synchronized boolean hasChanges() {
    return unstored != null && !unstored.isEmpty();
  }

  public synchronized void trackChanges() {
    unstored = new LinkedHashSet<>();
  }

  /**
   * The stored form of what has changed since the last call, or of all. An object that is varied
   * comes twice: with {@link #newest}, and then with its first version.
   */
  public synchronized Step.Versions takeChanges(boolean all) {
    LongStream.Builder ids = LongStream.builder();
    LongStream.Builder numbers = LongStream.builder();
    for (long pageId : List.copyOf(all ? pages.keySet() : Objects.requireNonNull(unstored))) {
      Page page = Objects.requireNonNull(pages.get(pageId));
      int index = 0;
      for (long rest = page.slots; rest != 0; rest &= rest - 1) {
        long id = Ids.of(pageId, Long.numberOfTrailingZeros(rest));
        if ((page.varied & Ids.bit(id)) != 0) {
          ids.add(id);
          numbers.add(newest);
        }
        ids.add(id);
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
        set(stored.ids()[i], stored.numbers()[i], i > 0 && stored.ids()[i - 1] == stored.ids()[i]);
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
