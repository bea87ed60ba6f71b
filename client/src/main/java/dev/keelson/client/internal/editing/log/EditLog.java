package dev.keelson.client.internal.editing.log;

import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.draft.Footprint;
import dev.keelson.client.internal.index.IndexId;
import dev.keelson.client.internal.index.KeyRange;
import dev.keelson.client.internal.view.OverlayView;
import dev.keelson.client.internal.work.Step;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A session's edits in order, with what they have made of each object, key and sum. It only grows:
 * to take an edit out, build another. So a display can keep the {@link Prefix} that it started
 * with, without a lock, while one other thread adds edits.
 */
public final class EditLog {
  /** A log's first so many edits. */
  public record Prefix(EditLog log, int size) {
    public OverlayView.Overlay overlay() {
      return log.objects.overlay(size);
    }

    public UnsavedStructures.@Nullable KeyState find(IndexId index, Object key) {
      return log.structures.find(index, key, size);
    }

    public UnsavedStructures.@Nullable KeyState firstIn(
        IndexId index, KeyRange range, boolean ascending) {
      return log.structures.firstIn(index, range, ascending, size);
    }

    public UnsavedStructures.@Nullable SumState sum(long id) {
      return log.structures.sum(id, size);
    }
  }

  /** The history in which the edits were made. */
  public final Cache cache;

  public final UnsavedObjects objects = new UnsavedObjects();
  public final UnsavedStructures structures = new UnsavedStructures();
  public final SaveSize size = new SaveSize();

  /** See {@link Step.Evidence#seal}. */
  public final Set<Long> seals = new ConcurrentSkipListSet<>();

  // By object, and by index and key, the serial number of the last edit that resolves a clash on
  // it.
  private final Map<Long, Long> resolvedObjects = new HashMap<>();
  private final Map<IndexId, Map<Object, Long>> resolvedKeys = new HashMap<>();

  /** By serial number, which ascends. */
  private final Map<Long, RecordedEdit> edits = new LinkedHashMap<>();

  private long heapBytes;
  private volatile long newestRead;
  private volatile int pendingAt = Integer.MAX_VALUE;

  public EditLog(Cache cache) {
    this.cache = cache;
  }

  public synchronized List<RecordedEdit> edits() {
    return List.copyOf(edits.values());
  }

  public synchronized @Nullable RecordedEdit find(long serial) {
    return edits.get(serial);
  }

  /** Whether a later edit stands in for what this one read of an object: see {@code Resolver}. */
  public synchronized boolean isResolved(RecordedEdit edit, long id) {
    return resolvedObjects.getOrDefault(id, 0L) > edit.serial;
  }

  /** The same for a key. */
  public synchronized boolean isResolved(RecordedEdit edit, IndexId index, Object key) {
    return resolutionOf(index, key) instanceof RecordedEdit later && later.serial > edit.serial;
  }

  /** The last edit that resolves a clash on a key. */
  public synchronized @Nullable RecordedEdit resolutionOf(IndexId index, Object key) {
    return find(resolvedKeys.getOrDefault(index, Map.of()).getOrDefault(key, -1L));
  }

  public synchronized boolean isEmpty() {
    return edits.isEmpty();
  }

  /** The edits so far. Later ones do not show in it. */
  public synchronized Prefix soFar() {
    return new Prefix(this, edits.size());
  }

  /** The ids that the session has been given: those of its new objects, and its seals. */
  public LongStream newIds() {
    return LongStream.concat(
        objects.ids().filter(objects::isCreated), seals.stream().mapToLong(id -> id));
  }

  public long heapBytes() {
    return heapBytes;
  }

  /** See {@link Footprint#newestRead}. It covers any prefix that was taken before. */
  public long newestRead() {
    return newestRead;
  }

  /** The edits so far, without one that is still being stored, which may yet fail. */
  public synchronized Prefix confirmed() {
    return new Prefix(this, Math.min(edits.size(), pendingAt));
  }

  /** Like {@link #add}, for an edit that displays leave out until {@link #confirm}. */
  public void addPending(RecordedEdit edit) {
    pendingAt = soFar().size;
    add(edit);
  }

  public void confirm() {
    pendingAt = Integer.MAX_VALUE;
  }

  /** Adds an edit, or else throws and changes nothing. */
  public void add(RecordedEdit edit) {
    structures.checkFits(edit);
    size.add(edit, objects, structures);
    heapBytes += edit.heapBytes();
    int position = soFar().size;
    objects.add(edit, position);
    structures.add(edit, position);
    synchronized (this) {
      newestRead = Math.max(newestRead, edit.objects.newestRead());
      if (edit.evidence.seal() != 0) {
        seals.add(edit.evidence.seal());
      }
      if (edit.origin == Step.Origin.RESOLVED) {
        // A merge that is itself unverified accepts nothing by the read of its seal.
        long mark = edit.isUnverified() ? edit.evidence.seal() : 0;
        LongStream.of(edit.reads.toArray())
            .filter(id -> id != mark)
            .forEach(id -> resolvedObjects.put(id, edit.serial));
        edit.indexes.forEach(
            (index, use) -> {
              Map<Object, Long> keys =
                  resolvedKeys.computeIfAbsent(index, unused -> new TreeMap<>());
              use.looked().keySet().forEach(key -> keys.put(key, edit.serial));
            });
      }
      edits.put(edit.serial, edit);
    }
  }

  /**
   * One of the objects that the edits write, or 0. Best is one that was read: it is cached, and no
   * save commits after a colleague has changed it.
   */
  public long witness() {
    return objects
        .ids()
        .boxed()
        .max(Comparator.comparing(size::isRead).thenComparing(id -> !objects.isCreated(id)))
        .orElse(0L);
  }
}
