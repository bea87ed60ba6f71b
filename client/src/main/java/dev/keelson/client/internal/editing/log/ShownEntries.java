package dev.keelson.client.internal.editing.log;

import dev.keelson.client.internal.index.Cut;
import dev.keelson.client.internal.index.Entry;
import dev.keelson.client.internal.index.IndexId;
import dev.keelson.client.internal.index.KeyRange;
import dev.keelson.client.internal.index.Node;
import dev.keelson.client.internal.work.Step;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The entries that a session's display last showed under each key, and the ranges between them that
 * it showed as empty.
 *
 * <p>Past its bound it forgets what was shown longest ago. It then keeps, for each index, one range
 * around all that it forgot and the earliest commit at which that was shown.
 */
public final class ShownEntries {
  private static final long MOST_BYTES = Math.min(16 << 20, Runtime.getRuntime().maxMemory() / 64);
  private static final int INDEX_BYTES = 256;

  /**
   * What was shown under a key, as of a commit.
   *
   * @param id also {@link Entry#NONE} or {@link EntryRead#UNKNOWN}
   * @param isForgotten whether the key counts as shown as it was then, whatever that was
   */
  public record Sight(long id, long asOf, boolean isForgotten) {}

  private static final class Segment {
    final IndexId index;
    final EntryRead read;
    long asOf;
    final long bytes;

    Segment(IndexId index, EntryRead read, long asOf) {
      this.index = index;
      this.read = read;
      this.asOf = asOf;
      bytes = read.heapBytes();
    }
  }

  /**
   * What is left of some segments.
   *
   * @param range lies around all that they showed
   * @param occupied lies around all the keys under which they showed an entry. It may be empty.
   */
  private record Forgotten(KeyRange range, KeyRange occupied, long asOf) {
    static Forgotten of(EntryRead read, long asOf) {
      Node found = read.found();
      return new Forgotten(
          read.range(),
          found.size() == 0
              ? new KeyRange(Cut.LAST, Cut.FIRST)
              : new KeyRange(Cut.below(found.key(0)), Cut.above(found.key(found.size() - 1))),
          asOf);
    }

    Forgotten and(Forgotten other) {
      return new Forgotten(
          around(range, other.range), around(occupied, other.occupied), Math.min(asOf, other.asOf));
    }

    private static KeyRange around(KeyRange one, KeyRange other) {
      return new KeyRange(
          Collections.min(List.of(one.from(), other.from())),
          Collections.max(List.of(one.to(), other.to())));
    }
  }

  private final long mostBytes;

  /** By index and by where they begin. No two overlap. */
  private final Map<IndexId, NavigableMap<Cut, Segment>> segments = new HashMap<>();

  private final SequencedSet<Segment> oldestFirst = new LinkedHashSet<>();
  private final Map<IndexId, Forgotten> forgotten = new HashMap<>();
  private long bytes;
  private long newest;

  /** The segments that are new since the last were stored. Null unless the session has a file. */
  private @Nullable Set<Segment> unstored;

  private boolean hasForgottenMore;

  public ShownEntries() {
    this(MOST_BYTES);
  }

  ShownEntries(long mostBytes) {
    this.mostBytes = mostBytes;
  }

  /** No entry was shown as of a later commit than this. */
  public synchronized long newest() {
    return forgotten.isEmpty() ? newest : Long.MAX_VALUE;
  }

  public synchronized long bytes() {
    return bytes + (long) INDEX_BYTES * (segments.size() + forgotten.size());
  }

  /** Null if the key has never been shown. */
  public synchronized @Nullable Sight of(IndexId index, Object key) {
    Sight exact =
        segmentWith(index, key) instanceof Segment segment
            ? new Sight(segment.read.found().idOf(key), segment.asOf, false)
            : null;
    return (exact == null || exact.id == EntryRead.UNKNOWN)
            && forgotten.get(index) instanceof Forgotten vague
            && vague.range.contains(key)
        ? new Sight(EntryRead.UNKNOWN, vague.asOf, true)
        : exact;
  }

  /** Whether a key whose sight is forgotten may have been shown with an entry. */
  public synchronized boolean mayHaveShownEntry(IndexId index, Object key) {
    return forgotten.get(index) instanceof Forgotten vague && vague.occupied.contains(key);
  }

  /** Counts every key of an index as shown at this commit or at a later one. */
  public synchronized void forgetAll(IndexId index, long asOf) {
    forget(index, new Forgotten(KeyRange.ALL, KeyRange.ALL, asOf));
  }

  /** Takes in forgotten sights. They may be later than the segments in their range, so those go. */
  private void forget(IndexId index, Forgotten vague) {
    forgotten.merge(index, vague, Forgotten::and);
    hasForgottenMore = true;
    while (lastOverlapping(index, vague.range) instanceof Segment older) {
      forget(older);
    }
  }

  private void forget(Segment segment) {
    remove(segment);
    hasForgottenMore = true;
    forgotten.merge(segment.index, Forgotten.of(segment.read, segment.asOf), Forgotten::and);
  }

  /** If this is what the key last showed, counts it as shown just now and returns true. */
  public synchronized boolean renew(IndexId index, Object key, long id) {
    if (segmentWith(index, key) instanceof Segment segment
        && segment.read.found().idOf(key) == id) {
      oldestFirst.addLast(segment);
      return true;
    }
    return false;
  }

  /** Notes a range that was shown as it was at a commit. */
  public synchronized void put(IndexId index, EntryRead read, long asOf) {
    newest = Math.max(newest, asOf);
    // Most of a redraw shows what the last one did.
    if (segments.get(index) instanceof NavigableMap<Cut, Segment> shown
        && shown.get(read.range().from()) instanceof Segment same
        && same.read.isSameAs(read)) {
      same.asOf = asOf;
      oldestFirst.addLast(same);
      return;
    }
    clear(index, read.range());
    add(new Segment(index, read, asOf));
    while (bytes > mostBytes) {
      forget(oldestFirst.getFirst());
    }
  }

  /** The same for a display that began when this was the session's last attempt to save. */
  public synchronized void put(IndexId index, EntryRead read, long asOf, SaveAttempt since) {
    put(index, read, asOf);
    for (SaveAttempt save = since; save != null; save = save.next) {
      if (save.state instanceof SaveAttempt.Committed(long number) && number > asOf) {
        onSaved(save, number, index, read.range());
      }
    }
  }

  /** Takes over what one display showed at its snapshot. Nothing else may be using that table. */
  public synchronized void putAll(ShownEntries display, long snapshot, SaveAttempt since) {
    display.forgotten.forEach(
        (index, vague) -> forget(index, new Forgotten(vague.range, vague.occupied, snapshot)));
    display.oldestFirst.forEach(segment -> put(segment.index, segment.read, snapshot, since));
  }

  /** The session's own save is no news to its display, unless a colleague's entry came between. */
  public synchronized void onSaved(SaveAttempt save, long commit) {
    for (IndexId index : save.keys.keySet()) {
      if (segments.containsKey(index) || forgotten.containsKey(index)) {
        onSaved(save, commit, index, KeyRange.ALL);
      }
    }
  }

  private void onSaved(SaveAttempt save, long commit, IndexId index, KeyRange range) {
    var keys = save.keys.get(index);
    KeyRange rest = range;
    while (keys != null
        && rest.firstIn(keys, true) instanceof Map.Entry<Object, UnsavedStructures.KeyState> next) {
      UnsavedStructures.KeyState saved = next.getValue();
      if (of(index, saved.key()) instanceof Sight sight
          && sight.asOf < commit
          && (sight.isForgotten || !saved.restsOnDisplay() || sight.id == saved.replaced())) {
        put(index, EntryRead.of(saved.key(), saved.id()), commit);
      }
      rest = rest.beyond(next.getKey(), true);
    }
  }

  public synchronized boolean hasChanges() {
    return unstored != null && (hasForgottenMore || !unstored.isEmpty());
  }

  public synchronized void trackChanges() {
    unstored = new LinkedHashSet<>();
    hasForgottenMore = false;
  }

  /** The stored form of what has changed since the last call, or of all. */
  public synchronized List<Step.ShownRange> takeChanges(boolean all) {
    List<Step.ShownRange> ranges = new ArrayList<>();
    if (all || hasForgottenMore) {
      forgotten.forEach(
          (index, vague) ->
              ranges.add(
                  stored(
                      index, new EntryRead(vague.range, Node.EMPTY), vague.asOf, vague.occupied)));
    }
    for (Segment segment : all ? oldestFirst : Objects.requireNonNull(unstored)) {
      ranges.add(stored(segment.index, segment.read, segment.asOf, null));
    }
    trackChanges();
    return ranges;
  }

  public synchronized void load(Step.ShownRange stored) {
    IndexId index = new IndexId(stored.root(), stored.type().intern());
    StoredKeys keys = new StoredKeys(index.type());
    EntryRead read = keys.load(stored.range());
    if (stored.isForgotten()) {
      KeyRange occupied =
          (stored.occupied() instanceof Step.Range known ? keys.load(known) : read).range();
      forget(index, new Forgotten(read.range(), occupied, stored.asOf()));
    } else {
      put(index, read, stored.asOf());
    }
  }

  public synchronized void clear() {
    List.copyOf(oldestFirst).forEach(this::remove);
    forgotten.clear();
    newest = 0;
  }

  /** Only a forgotten range has the last argument. */
  private static Step.ShownRange stored(
      IndexId index, EntryRead read, long asOf, @Nullable KeyRange occupied) {
    StoredKeys keys = new StoredKeys(index.type());
    return new Step.ShownRange(
        index.root(),
        index.type(),
        keys.store(read),
        asOf,
        occupied != null,
        occupied == null ? null : keys.store(new EntryRead(occupied, Node.EMPTY)));
  }

  private @Nullable Segment lastOverlapping(IndexId index, KeyRange range) {
    return segments.get(index) instanceof NavigableMap<Cut, Segment> shown
            && shown.lowerEntry(range.to()) instanceof Map.Entry<Cut, Segment> last
            && last.getValue().read.range().to().compareTo(range.from()) > 0
        ? last.getValue()
        : null;
  }

  private @Nullable Segment segmentWith(IndexId index, Object key) {
    return segments.get(index) instanceof NavigableMap<Cut, Segment> shown
            && shown.floorEntry(Cut.below(key)) instanceof Map.Entry<Cut, Segment> floor
            && floor.getValue().read.range().contains(key)
        ? floor.getValue()
        : null;
  }

  /** Cuts a range out of the segments that overlap it. */
  private void clear(IndexId index, KeyRange range) {
    while (lastOverlapping(index, range) instanceof Segment old) {
      remove(old);
      KeyRange had = old.read.range();
      if (had.from().compareTo(range.from()) < 0) {
        add(new Segment(index, old.read.within(had.from(), range.from()), old.asOf));
      }
      if (had.to().compareTo(range.to()) > 0) {
        add(new Segment(index, old.read.within(range.to(), had.to()), old.asOf));
      }
    }
  }

  private void add(Segment segment) {
    segments
        .computeIfAbsent(segment.index, unused -> new TreeMap<>())
        .put(segment.read.range().from(), segment);
    oldestFirst.add(segment);
    if (unstored != null) {
      unstored.add(segment);
    }
    bytes += segment.bytes;
  }

  private void remove(Segment segment) {
    NavigableMap<Cut, Segment> shown = Objects.requireNonNull(segments.get(segment.index));
    shown.remove(segment.read.range().from());
    if (shown.isEmpty()) {
      segments.remove(segment.index);
    }
    oldestFirst.remove(segment);
    if (unstored != null) {
      unstored.remove(segment);
    }
    bytes -= segment.bytes;
  }
}
