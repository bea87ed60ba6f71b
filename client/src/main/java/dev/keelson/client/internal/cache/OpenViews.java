package dev.keelson.client.internal.cache;

import dev.keelson.client.internal.cache.Cache.Reader;
import dev.keelson.protocol.Limits;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The views that are reading the cache: their snapshots, which decide what old copies are kept, and
 * the clock that counts them. The client's lock guards it, except where a method says otherwise.
 */
public final class OpenViews {
  private static final int HOT_READ_TRANSACTIONS = 16;

  private final ArrayPool pool;

  /** The open views, the oldest first. */
  private final Map<Reader, ArrayPool.Epochs> readers = new LinkedHashMap<>();

  /** Counts the views that have begun. Recency and heat are measured in it. */
  private long clock = 1;

  private long lastHotRead;

  /** The {@link #clock} when the hot object {@link #lastHotRead} was read. */
  private long lastHotReadAt;

  OpenViews(ArrayPool pool) {
    this.pool = pool;
  }

  public long clock() {
    return clock;
  }

  /** Registers a view and returns its tick of the clock. */
  public long open(Reader reader) {
    readers.put(reader, pool.onOpened());
    return ++clock;
  }

  /** The view is between two reads, so no cursor of its own points into a page. */
  public void onQuiet(Reader reader) {
    if (readers.get(reader) instanceof ArrayPool.Epochs epochs) {
      pool.onQuiet(epochs);
      freeArrays();
    }
  }

  void close(Reader reader) {
    readers.remove(reader);
    freeArrays();
  }

  /** Lets the pool reuse the arrays that no view can see any more. */
  void freeArrays() {
    pool.free(readers.values());
  }

  Collection<Reader> all() {
    return readers.keySet();
  }

  public boolean hasReaders() {
    return !readers.isEmpty();
  }

  /** Whether all open views could use pages that are newer than their snapshots. */
  public boolean mayReadersAdvance() {
    return readers.keySet().stream().allMatch(Reader::wantsLaterPages);
  }

  /** Whether an open view's snapshot is in this range, both ends included. */
  boolean hasReaderIn(long from, long to) {
    for (Reader reader : readers.keySet()) {
      long snapshot = reader.snapshot();
      if (from <= snapshot && snapshot <= to) {
        return true;
      }
    }
    return false;
  }

  public long[] pins(long nowNanos) {
    if (readers.isEmpty()) {
      return new long[0];
    }
    return readers.keySet().stream()
        .filter(reader -> reader.needsPin(nowNanos))
        .mapToLong(Reader::snapshot)
        .sorted()
        .distinct()
        .limit(Limits.HEARTBEAT_PINS)
        .toArray();
  }

  /** Notes a read of a hot object. Like {@link #likelyHotObject}, a hint that needs no lock. */
  public void noteHotRead(long id, long readAt) {
    lastHotRead = id;
    lastHotReadAt = readAt;
  }

  /** A hot object that the next transaction may well read, or 0. */
  public long likelyHotObject() {
    return clock - lastHotReadAt <= HOT_READ_TRANSACTIONS ? lastHotRead : 0;
  }
}
