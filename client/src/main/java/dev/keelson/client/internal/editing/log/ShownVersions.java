package dev.keelson.client.internal.editing.log;

import dev.keelson.client.internal.view.BaseView;
import dev.keelson.client.internal.work.Step;
import dev.keelson.protocol.Ids;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The version of each object that a session first showed, and the latest that it has shown. The
 * session's own save takes the place of the first, unless a colleague's came between.
 *
 * <p>Past its bound it forgets the pages that were shown longest ago. From then on, any object that
 * it does not know counts as shown by the first display, which can only add clashes.
 *
 * <p>While it has room, it also keeps a digest for each object that it has shown in one version
 * only. In another history such an object counts as shown at 0, until an equal value is found
 * there.
 */
public final class ShownVersions {
  /**
   * Room for three million objects on full pages, or 300,000 that each have a page, heap allowing.
   */
  private static final long MOST_BYTES = Math.min(32 << 20, Runtime.getRuntime().maxMemory() / 32);

  private static final int PAGE_BYTES = 104;
  private static final int LATER_BYTES = 88;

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

  /**
   * A version whose digest is wanted.
   *
   * @param history tells the history in which that number counts
   */
  public record Sight(long id, long version, Object history) {}

  private interface Note {
    void put(long id, long version);
  }

  private final long mostBytes;
  private final SequencedMap<Long, Page> pages = new LinkedHashMap<>(16, 0.75f, true);

  /** The latest version of each object that has been shown in several. */
  private final Map<Long, Long> later = new HashMap<>();

  private final ShownDigests digests = new ShownDigests();

  /**
   * The objects whose last shown versions are still to be digested. Null if it keeps no digests.
   */
  private @Nullable SequencedMap<Long, Long> undigested;

  private OwnSaves ownSaves = new OwnSaves();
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

  /** The table of a session, which keeps digests, unlike that of a single display. */
  public static ShownVersions withDigests() {
    ShownVersions table = new ShownVersions();
    table.undigested = new LinkedHashMap<>();
    return table;
  }

  /** No version that was shown is later than this. */
  public synchronized long newest() {
    return hasForgotten ? Long.MAX_VALUE : newest;
  }

  public synchronized long bytes() {
    return bytes + (long) LATER_BYTES * later.size() + digests.bytes();
  }

  /** Any version after this number is a colleague's change since the object was first shown. */
  public synchronized OptionalLong of(long id) {
    Page page = pageWith(id);
    if (page != null) {
      return OptionalLong.of(page.numbers[page.indexOf(Ids.bit(id))]);
    }
    return hasForgotten ? OptionalLong.of(earliest) : OptionalLong.empty();
  }

  /** Whether this version of the object, or a later one, is known to have been shown. */
  public synchronized boolean hasShown(long id, long version) {
    return version <= last(id);
  }

  /** No later version of the object has been shown. */
  public synchronized long newestOf(long id) {
    return hasForgotten ? Long.MAX_VALUE : last(id);
  }

  /** Any version after this number is a colleague's change that has not been shown. */
  public synchronized OptionalLong lastOf(long id) {
    return later.get(id) instanceof Long version ? OptionalLong.of(version) : of(id);
  }

  private long last(long id) {
    return lastOf(id).orElse(0);
  }

  /** Notes a version that was shown, and that was still current at a commit. */
  public synchronized void put(long id, long version, long currentAt) {
    long first = Math.min(of(id).orElse(version), version);
    long last = pageWith(id) == null ? version : Math.max(last(id), version);
    earliest = Math.min(earliest, currentAt);
    set(id, first, last);
  }

  /**
   * Notes a version that the program was given, but may not have displayed. If it is later than the
   * last one shown it stays news, and a plain put of the object may then come from any version.
   */
  public synchronized void putGiven(long id, long version, long currentAt) {
    if (lastOf(id).orElse(version) < version) {
      newest = Math.max(newest, version);
      earliest = Math.min(earliest, currentAt);
      set(id, 0, last(id));
      setDigest(id, Evidences.UNKNOWN);
    } else {
      put(id, version, currentAt);
    }
  }

  private void set(long id, long first, long last) {
    newest = Math.max(newest, last);
    Page page = pages.get(Ids.page(id));
    if (page == null) {
      page = new Page();
      pages.put(Ids.page(id), page);
    } else {
      bytes -= page.bytes();
    }
    int index = page.indexOf(Ids.bit(id));
    boolean isNew = (page.slots & Ids.bit(id)) == 0;
    Long laterBefore = last > first ? later.put(id, last) : later.remove(id);
    long lastBefore = isNew ? -1 : laterBefore == null ? page.numbers[index] : laterBefore;
    if (isNew || page.numbers[index] != first || lastBefore != last) {
      noteUnstored(id);
      onChanged(id, first, last, lastBefore);
    }
    if (isNew) {
      int size = Long.bitCount(page.slots);
      if (size == page.numbers.length) {
        page.numbers = Arrays.copyOf(page.numbers, 2 * size);
      }
      System.arraycopy(page.numbers, index, page.numbers, index + 1, size - index);
      page.slots |= Ids.bit(id);
    }
    page.numbers[index] = first;
    bytes += page.bytes();
    shrink();
  }

  /** The first version that is shown in another history is compared with the digest. */
  private void onChanged(long id, long first, long last, long lastBefore) {
    boolean isCompared = first == 0 && lastBefore == 0 && digests.of(id) != Evidences.UNKNOWN;
    if (!isCompared) {
      digests.put(id, Evidences.UNKNOWN);
    }
    if (undigested != null && last > 0 && (isCompared || first == last)) {
      undigested.merge(Ids.page(id), Ids.bit(id), (one, other) -> one | other);
    }
  }

  /** The next page's versions that want a digest, or none. */
  public synchronized List<Sight> takeUndigested() {
    List<Sight> sights = new ArrayList<>();
    if (undigested != null && undigested.pollFirstEntry() instanceof Map.Entry<Long, Long> page) {
      for (long rest = page.getValue(); rest != 0; rest &= rest - 1) {
        long id = Ids.of(page.getKey(), Long.numberOfTrailingZeros(rest));
        sights.add(new Sight(id, last(id), ownSaves.history));
      }
    }
    return sights;
  }

  /** Null unless a digest from an earlier history waits to be compared with this version. */
  public synchronized @Nullable Sight toCompare(long id, long version) {
    return version > 0 && digests.of(id) != Evidences.UNKNOWN && of(id).orElse(-1) == 0
        ? new Sight(id, version, ownSaves.history)
        : null;
  }

  /** Keeps a version's digest, or compares it with the one from an earlier history. */
  public synchronized void onDigest(Sight sight, long digest) {
    long id = sight.id;
    if (undigested == null || !sight.history.equals(ownSaves.history) || pageWith(id) == null) {
      return;
    }
    long first = of(id).orElseThrow();
    long last = last(id);
    if (first == sight.version && last == first) {
      setDigest(id, digest);
    } else if (first == 0) {
      boolean isSame =
          digest != Evidences.UNKNOWN
              && digest == digests.of(id)
              && (last == 0 || last == sight.version);
      if (isSame) {
        set(id, sight.version, sight.version);
      }
      setDigest(id, isSame ? digest : Evidences.UNKNOWN);
    }
  }

  private void setDigest(long id, long digest) {
    if (undigested == null
        || digests.put(id, digest)) { // The file may have one that was dropped here.
      noteUnstored(id);
      shrink();
    }
  }

  private void noteUnstored(long id) {
    if (unstored != null) {
      unstored.add(Ids.page(id));
    }
  }

  /** The digests go before any version does. */
  private void shrink() {
    if (bytes() > mostBytes) {
      digests.clear();
      undigested = null;
    }
    while (bytes() > mostBytes) {
      Map.Entry<Long, Page> oldest = pages.pollFirstEntry();
      bytes -= oldest.getValue().bytes();
      for (long rest = oldest.getValue().slots; rest != 0; rest &= rest - 1) {
        later.remove(Ids.of(oldest.getKey(), Long.numberOfTrailingZeros(rest)));
      }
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
    takeOver(display, (id, version) -> put(id, version, snapshot, since));
  }

  /** The same for a display that threw. See {@link #putGiven}. */
  public synchronized void putAllGiven(ShownVersions display, long snapshot, SaveAttempt since) {
    takeOver(display, (id, version) -> putGiven(id, since.countsAsShown(id, version), snapshot));
  }

  private void takeOver(ShownVersions display, Note note) {
    display.pages.forEach(
        (pageId, page) -> {
          int index = 0;
          for (long rest = page.slots; rest != 0; rest &= rest - 1) {
            note.put(Ids.of(pageId, Long.numberOfTrailingZeros(rest)), page.numbers[index++]);
          }
        });
    display.later.forEach(note::put);
    hasForgotten |= display.hasForgotten;
    earliest = Math.min(earliest, display.earliest);
  }

  /**
   * See {@link SaveAttempt#countsAsShown}. A save stays news if it has a colleague's change that
   * was neither shown nor asked about.
   */
  public synchronized void onSaved(SaveAttempt save, long commit, LongPredicate isUnasked) {
    ownSaves.add(save.replaced, commit);
    for (int i = 0; i < save.replaced.ids().length; i++) {
      long id = save.replaced.ids()[i];
      long replaced = save.replaced.versions()[i];
      if (hasShown(id, replaced) || !isUnasked.test(id)) {
        onSaved(id, replaced, commit);
      }
    }
  }

  /**
   * Notes that the numbers in these edits are of the same history as this table's. Call it before
   * they leave the session, and before the table is cleared.
   */
  public synchronized void date(EditLog log) {
    for (RecordedEdit edit : log.edits()) {
      if (edit.history == null) {
        edit.history = ownSaves.history;
      }
    }
  }

  /**
   * The versions that the value of a saved or discarded edit counts as. They are 0 for an edit of
   * another session or history.
   */
  public synchronized UnsavedObjects.Sources sourcesOfFormer(RecordedEdit edit, long id) {
    UnsavedObjects.Sources[] all = edit.sources;
    if (all == null || !ownSaves.history.equals(edit.history)) {
      return new UnsavedObjects.Sources(0, 0);
    }
    UnsavedObjects.Sources then = all[RecordedEdit.indexOf(edit.objects.writes(), id)];
    return new UnsavedObjects.Sources(
        ownSaves.countsAsShown(id, then.oldest()), ownSaves.countsAsShown(id, then.newest()));
  }

  /** The session's own work has made a version of an object, in place of another. */
  public synchronized void onSaved(long id, long replaced, long version) {
    of(id)
        .ifPresent(
            first ->
                set(
                    id,
                    replaced <= first ? Math.max(first, version) : first,
                    Math.max(last(id), version)));
  }

  public synchronized boolean hasChanges() {
    return unstored != null && !unstored.isEmpty();
  }

  public synchronized void trackChanges() {
    unstored = new LinkedHashSet<>();
  }

  /**
   * The stored form of what has changed since the last call, or of all. An object that was shown in
   * several versions comes twice: with the latest, and then with the first.
   */
  public synchronized Step.Versions takeChanges(boolean all) {
    LongStream.Builder ids = LongStream.builder();
    LongStream.Builder numbers = LongStream.builder();
    LongStream.Builder values = LongStream.builder();
    for (long pageId : List.copyOf(all ? pages.keySet() : Objects.requireNonNull(unstored))) {
      Page page = Objects.requireNonNull(pages.get(pageId));
      int index = 0;
      for (long rest = page.slots; rest != 0; rest &= rest - 1) {
        long id = Ids.of(pageId, Long.numberOfTrailingZeros(rest));
        if (later.get(id) instanceof Long last) {
          ids.add(id);
          numbers.add(last);
          values.add(Evidences.UNKNOWN);
        }
        ids.add(id);
        numbers.add(page.numbers[index++]);
        values.add(later.containsKey(id) ? Evidences.UNKNOWN : digests.of(id));
      }
    }
    trackChanges();
    return Step.Versions.of(
        ids.build().toArray(),
        numbers.build().toArray(),
        digests.bytes() == 0 ? new long[0] : values.build().toArray(),
        earliest,
        hasForgotten);
  }

  public synchronized void load(Step.Versions stored) {
    hasForgotten |= stored.hasForgotten();
    earliest = Math.min(earliest, stored.earliest());
    for (int i = 0; i < stored.ids().length; i++) {
      long id = stored.ids()[i];
      if (BaseView.isObject(id)) {
        set(
            id,
            stored.numbers()[i],
            stored.numbers()[i > 0 && stored.ids()[i - 1] == id ? i - 1 : i]);
        setDigest(id, stored.digest(i));
      }
    }
    if (undigested != null) {
      undigested.clear(); // The numbers may be of another history than the cache's.
    }
  }

  public synchronized void clear() {
    pages.clear();
    later.clear();
    digests.clear();
    ownSaves = new OwnSaves();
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
