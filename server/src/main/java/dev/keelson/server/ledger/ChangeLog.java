package dev.keelson.server.ledger;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Version;
import dev.keelson.server.wire.Command;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;

/**
 * Which objects changed lately, and when. It answers both "is this read set still current?" and
 * "what has happened to this page since?".
 *
 * <p>Changes lie in a ring, in commit order. Each links to the one before it whose page has the
 * same hash, so nothing is ever removed or rehashed: a walk just ends where the ring has been
 * written over. A bucket also holds its newest commit number, so that probing a page that has not
 * changed, which is nearly every probe, touches one cache line.
 */
public final class ChangeLog {
  private static final int MAX_BUCKETS = 1 << 18;
  private static final int NEIGHBOUR_BITS = 8;
  private static final int MAX_CONFLICTS = 64;

  /**
   * Enough to find three changes of each object of a page that is rewritten whole. A count goes on
   * to the end of the commit in which it passes this.
   */
  private static final int MAX_COUNTED = 4 * Ids.SLOTS;

  // A change in the ring: the id, or its complement for a deletion; the commit number; and how far
  // back the bucket's previous change is, in commits (the high half) and in changes, or 0.
  private static final int ID = 0;
  private static final int NUMBER = 1;
  private static final int STEP = 2;
  private static final int CHANGE_LONGS = 3;

  private final int capacity;
  private final long[] ring;

  /** Two values a bucket: the commit number and the position of its newest change. */
  private final long[] buckets;

  private long nextPosition = 1;
  private long completeAfter;

  @SuppressWarnings("UnusedVariable") // Storing it keeps the compiler from dropping the loads.
  private long loaded;

  /** A log of this many changes, a power of two, that knows all changes after a commit. */
  public ChangeLog(int capacity, long completeAfter) {
    this.capacity = capacity;
    this.ring = new long[CHANGE_LONGS * capacity];
    this.buckets = new long[2 * Math.clamp(capacity / 4, 1, MAX_BUCKETS)];
    this.completeAfter = completeAfter;
  }

  /** Every change after this commit number is known. */
  public long completeAfter() {
    return completeAfter;
  }

  /** Notes that changes up to this number have been missed. */
  public void skipTo(long number) {
    completeAfter = Math.max(completeAfter, number);
  }

  /** Makes it quicker to add these ids next, with loads that do not wait for one another. */
  public void expect(long[] ids) {
    long sum = 0;
    for (long id : ids) {
      sum += buckets[bucketOf(Ids.page(id))];
    }
    loaded = sum;
  }

  public void add(Command.Commit commit, long number) {
    for (long id : commit.written()) {
      add(id, Ids.page(id), number);
    }
    for (long id : commit.deleted()) {
      add(~id, Ids.page(id), number);
    }
  }

  /** False only if the page has no known change after this number. Touches one cache line. */
  public boolean mayHaveChanged(long page, long after) {
    return buckets[bucketOf(page)] > after;
  }

  /**
   * Adds to {@code out}, without values, the newest known version of each of these objects among
   * those after one number and up to another. Returns the slots that had one.
   */
  public long newest(long page, long mask, long after, long through, List<Version> out) {
    int bucket = bucketOf(page);
    long oldest = Math.max(after, completeAfter);
    if (buckets[bucket] <= oldest) {
      return 0;
    }
    long found = 0;
    for (long position = buckets[bucket + 1];
        found != mask && nextPosition - position <= capacity; ) {
      int at = placeOf(position);
      if (ring[at + NUMBER] <= oldest) {
        break;
      }
      long id = ring[at + ID] < 0 ? ~ring[at + ID] : ring[at + ID];
      if (Ids.page(id) == page
          && ring[at + NUMBER] <= through
          && (mask & ~found & Ids.bit(id)) != 0) {
        found |= Ids.bit(id);
        out.add(Version.mark(id, ring[at + NUMBER], ring[at + ID] < 0));
      }
      if (!hasPreviousAfter(at, oldest)) {
        break;
      }
      position -= (int) ring[at + STEP];
    }
    return found;
  }

  /** How often the object has changed after this number, among its bucket's last few changes. */
  public int count(long id, long after) {
    int bucket = bucketOf(Ids.page(id));
    if (buckets[bucket] <= after) {
      return 0;
    }
    int count = 0;
    long position = buckets[bucket + 1];
    long oldest = after;
    for (int looked = 1; nextPosition - position <= capacity; looked++) {
      int at = placeOf(position);
      if (ring[at + NUMBER] <= oldest) {
        break;
      }
      oldest = looked == MAX_COUNTED ? ring[at + NUMBER] - 1 : oldest;
      count += ring[at + ID] == id ? 1 : 0;
      if (!hasPreviousAfter(at, oldest)) {
        break;
      }
      position -= (int) ring[at + STEP];
    }
    return count;
  }

  /** How many commits have changed a page, and how many versions they made there. */
  public record Activity(int commits, int changes) {}

  /** What has happened on a page after this number, among its bucket's last few changes. */
  public Activity activity(long page, long after) {
    int bucket = bucketOf(page);
    int commits = 0;
    int changes = 0;
    long lastNumber = 0;
    long position = buckets[bucket + 1];
    long oldest = after;
    for (int looked = 1; buckets[bucket] > after && nextPosition - position <= capacity; looked++) {
      int at = placeOf(position);
      if (ring[at + NUMBER] <= oldest) {
        break;
      }
      oldest = looked == MAX_COUNTED ? ring[at + NUMBER] - 1 : oldest;
      if (ring[at + ID] >= 0 && Ids.page(ring[at + ID]) == page) {
        changes++;
        commits += ring[at + NUMBER] == lastNumber ? 0 : 1;
        lastNumber = ring[at + NUMBER];
      }
      if (!hasPreviousAfter(at, oldest)) {
        break;
      }
      position -= (int) ring[at + STEP];
    }
    return new Activity(commits, changes);
  }

  /** Some of the known versions after a number that replace a read or delete a blind write. */
  public List<Version> conflicts(ObjectSet reads, ObjectSet blind, long after) {
    List<Version> conflicts = new ArrayList<>();
    for (int i = 0; i < blind.pageCount() && conflicts.size() < MAX_CONFLICTS; i++) {
      int start = conflicts.size();
      newest(blind.page(i), blind.mask(i), after, Long.MAX_VALUE, conflicts);
      conflicts
          .subList(start, conflicts.size())
          .removeIf(version -> version.kind() != Version.Kind.DELETED);
    }
    for (int first = 0; first < reads.pageCount(); first += Long.SIZE) {
      for (long rest = changedPages(reads, first, after);
          rest != 0 && conflicts.size() < MAX_CONFLICTS;
          rest &= rest - 1) {
        int i = first + Long.numberOfTrailingZeros(rest);
        newest(reads.page(i), reads.mask(i), after, Long.MAX_VALUE, conflicts);
      }
    }
    return conflicts;
  }

  /** A number, no lower than {@code after}, past which none of these objects has changed. */
  public long lastChange(ObjectSet objects, long after) {
    long last = Math.max(after, completeAfter);
    for (int i = 0; i < objects.pageCount(); i++) {
      last = lastChange(objects.page(i), objects.mask(i), last);
    }
    return last;
  }

  /** The same for some slots of one page. */
  public long lastChange(long page, long mask, long after) {
    long last = Math.max(after, completeAfter);
    int bucket = bucketOf(page);
    long position = buckets[bucket + 1];
    while (buckets[bucket] > last && nextPosition - position <= capacity) {
      int at = placeOf(position);
      long id = ring[at + ID] < 0 ? ~ring[at + ID] : ring[at + ID];
      if (Ids.page(id) == page && (mask & Ids.bit(id)) != 0) {
        return Math.max(last, ring[at + NUMBER]);
      } else if (!hasPreviousAfter(at, last)) {
        break;
      }
      position -= (int) ring[at + STEP];
    }
    return last;
  }

  private void add(long markedId, long page, long number) {
    int at = placeOf(nextPosition);
    int bucket = bucketOf(page);
    long step = nextPosition - buckets[bucket + 1];
    long commits = Math.min(number - buckets[bucket], Integer.MAX_VALUE);
    completeAfter = Math.max(completeAfter, ring[at + NUMBER]);
    ring[at + ID] = markedId;
    ring[at + NUMBER] = number;
    ring[at + STEP] =
        buckets[bucket + 1] == 0 || step >= capacity ? 0 : commits << Integer.SIZE | step;
    buckets[bucket] = number;
    buckets[bucket + 1] = nextPosition++;
  }

  /** It spares a walk the cache miss of looking at a change that is too old. */
  private boolean hasPreviousAfter(int at, long number) {
    return ring[at + STEP] != 0 && ring[at + NUMBER] - (ring[at + STEP] >>> Integer.SIZE) > number;
  }

  /** Which of 64 pages may have changed. It has no branches, so its cache misses overlap. */
  private long changedPages(ObjectSet objects, int first, long after) {
    long changed = 0;
    int count = Math.min(Long.SIZE, objects.pageCount() - first);
    for (int i = 0; i < count; i++) {
      changed |= ((after - buckets[bucketOf(objects.page(first + i))]) >>> 63) << i;
    }
    return changed;
  }

  private int placeOf(long position) {
    return CHANGE_LONGS * ((int) position & (capacity - 1));
  }

  /** Pages that are used together are mostly neighbours, so their buckets are too. */
  private int bucketOf(long page) {
    return (int) (HashCommon.mix(page >>> NEIGHBOUR_BITS) + page) << 1 & (buckets.length - 1);
  }
}
