package dev.keelson.client.internal.editing.log;

import dev.keelson.client.EditingSession.Edit;
import dev.keelson.client.Transaction;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.draft.Footprint;
import dev.keelson.client.internal.heap.ObjectSizes;
import dev.keelson.client.internal.index.IndexId;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.client.internal.work.Step;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Write;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What one run of an edit's body read and changed. All but the body is plain, unchanging data. */
public final class RecordedEdit implements Edit {
  /** In {@link #madeFrom}: the value was made from the one that it replaces. */
  public static final long REPLACED = 0;

  /** In {@link #madeFrom}: it was made from no value, or from one that is no longer known. */
  public static final long NO_BASE = -1;

  private static final int EDIT_BYTES = 768;

  /** A write or an addition, and its entries in the {@link EditLog}. */
  private static final int WRITE_BYTES = 256;

  private static final int PAGE_BYTES = 64;
  private static final int PART_BYTES = 24;

  /** Tells it from the session's other edits. A redo keeps it. */
  public final long serial;

  /** Null if it was read from storage, or resolves a clash. */
  public final @Nullable Consumer<Transaction> body;

  public final Footprint objects;
  public final Map<IndexId, IndexUse> indexes;

  /** By the id of a sum, the amount that it adds. */
  public final Map<Long, Long> added;

  /**
   * The sums whose values it read, each with the parts that it had. It rests on all earlier
   * additions to them.
   */
  public final Map<Long, List<Long>> sumsRead;

  final Step.Growth growth;

  public final Creations creations;

  /** For each write, a number at which the committed object was as the edit found it. */
  final long[] replaced;

  /**
   * For each write, {@link #REPLACED} unless it is over a later version than the display that it
   * rests on. Then it is {@link #NO_BASE}, or the latest version that its value can come from,
   * apart from those beneath an unsaved value. The version that it has read is the earliest.
   */
  final long[] madeFrom;

  /** The committed objects that it read. */
  public final ObjectSet reads;

  public final Step.Origin origin;

  public final Step.Evidence evidence;

  private final String label;

  /**
   * Shared with its {@linkplain EditRevision revisions}, which the application takes for this edit.
   */
  Object identity = new Object();

  /** Shared with the other runs of its body too. */
  Object firstRun = identity;

  /** How often this process has carried it over to another history. */
  int rebases;

  /**
   * This commit is older than the edit, so no copy has saved it by then. It is 0 once the edit has
   * been reloaded or revised. Is set before it joins a log.
   */
  public long madeAfter;

  /** No display before this edit showed a later commit. Guarded by the session's lock. */
  public long newestShown = Long.MAX_VALUE;

  /**
   * The objects that its body read and plainly put, before the session had ever shown them. No
   * other plain put is redone over a change. Is set before the edit joins a log.
   */
  public ObjectSet putsFromOwnReads = ObjectSet.EMPTY;

  /**
   * The objects that its body wrote only by {@code modify} or {@code put(ref, from, to)}, so that
   * it changed just the fields that differ from the value it replaced. Is set before it joins a
   * log.
   */
  public ObjectSet derived = ObjectSet.EMPTY;

  /** For each write, what its value was made from. Is set when it first joins a log. */
  volatile UnsavedObjects.Sources @Nullable [] sources;

  /** See {@link ShownVersions#date}. */
  volatile @Nullable Object history;

  /** Whether a copy of its file has been found to have saved it. */
  volatile boolean isSavedByCopy;

  public RecordedEdit(
      long serial,
      String label,
      @Nullable Consumer<Transaction> body,
      Footprint objects,
      long[] replaced,
      long[] madeFrom,
      Map<IndexId, IndexUse> indexes,
      Map<Long, Long> added,
      Map<Long, List<Long>> sumsRead,
      Step.Growth growth,
      Creations creations,
      Step.Origin origin,
      Step.Evidence evidence) {
    this.serial = serial;
    this.label = label;
    this.body = body;
    this.objects = objects;
    this.replaced = replaced;
    this.madeFrom = madeFrom;
    this.indexes = indexes;
    this.added = added;
    this.sumsRead = sumsRead;
    this.growth = growth;
    this.creations = creations;
    this.origin = origin;
    this.evidence = evidence;
    PageMasks read = new PageMasks();
    for (int i = 0; i < objects.versions().length; i += 2) {
      read.add(objects.versions()[i]);
    }
    reads = read.toSet();
  }

  /** The position of an object's write among writes in ascending order, or a negative number. */
  public static int indexOf(List<Write> writes, long id) {
    Write key = new Write(id, Write.Kind.PUT, new byte[0]);
    return Collections.binarySearch(writes, key, Comparator.comparingLong(Write::id));
  }

  /** The objects, indexes and sums that an edit with these parts changes. */
  public static LongStream changedIds(
      Footprint objects, Map<IndexId, IndexUse> indexes, Map<Long, Long> added) {
    return Stream.of(
            objects.writes().stream().mapToLong(Write::id),
            added.keySet().stream().mapToLong(id -> id),
            indexes.entrySet().stream()
                .filter(index -> !index.getValue().changed().isEmpty())
                .mapToLong(index -> index.getKey().root()))
        .flatMapToLong(ids -> ids)
        .filter(BaseView::isObject);
  }

  public LongStream changedIds() {
    return changedIds(objects, indexes, added);
  }

  /** The heap that it takes, but for what its body has captured. */
  public long heapBytes() {
    return EDIT_BYTES
        + 2L * (label.length() + objects.message().length())
        + Stream.concat(objects.writes().stream(), evidence.bases().stream())
            .mapToLong(write -> WRITE_BYTES + ObjectSizes.bytes(write.value().length))
            .sum()
        + (long) WRITE_BYTES * (added.size() + sumsRead.size())
        + indexes.values().stream().mapToLong(IndexUse::heapBytes).sum()
        + (long) Long.BYTES
            * (objects.versions().length
                + evidence.digests().length
                + 4L * objects.restsOn().size())
        + sumsRead.values().stream().mapToLong(parts -> (long) PART_BYTES * parts.size()).sum()
        + creations.heapBytes()
        + (long) PAGE_BYTES
            * (reads.pageCount()
                + putsFromOwnReads.pageCount()
                + derived.pageCount()
                + objects.readUnsaved().pageCount()
                + objects.nodes().pageCount());
  }

  /** The oldest version of a committed object that it rests on, if it has read the object. */
  public OptionalLong versionRead(long id) {
    long[] versions = objects.versions();
    return IntStream.iterate(0, i -> i < versions.length, i -> i + 2)
        .filter(i -> versions[i] == id)
        .mapToLong(i -> versions[i + 1])
        .min();
  }

  /** See {@link #replaced}, for an object that it writes. */
  public long versionReplaced(long id) {
    return replaced[indexOf(objects.writes(), id)];
  }

  /** See {@link #madeFrom}, for an object that it writes. */
  public long versionMadeFrom(long id) {
    return madeFrom[indexOf(objects.writes(), id)];
  }

  @Override
  public String label() {
    return label;
  }

  @Override
  public long[] written() {
    return objects.writes().stream().mapToLong(Write::id).filter(BaseView::isObject).toArray();
  }

  @Override
  public byte @Nullable [] value(long id) {
    List<Write> writes = objects.writes();
    int index = indexOf(writes, id);
    return index < 0 || writes.get(index).kind() == Write.Kind.DELETE
        ? null
        : writes.get(index).value().clone();
  }

  /** See {@link EditRevision#markUnverified}. */
  public boolean isUnverified() {
    long[] versions = objects.versions();
    return evidence.seal() != 0
        && IntStream.iterate(0, i -> i < versions.length, i -> i + 2)
            .anyMatch(i -> versions[i] == evidence.seal() && versions[i + 1] == EditRevision.STALE);
  }

  /** Whether the other is this edit, and their version numbers belong to one history. */
  public boolean equalsInHistory(@Nullable RecordedEdit other) {
    return other != null && equals(other) && rebases == other.rebases;
  }

  /** Is called before the program can see it. */
  public void succeed(RecordedEdit redone) {
    firstRun = redone.firstRun;
  }

  /** Whether the other is this edit, before or after any redos. */
  public boolean isRunOf(Edit other) {
    return other instanceof RecordedEdit edit && firstRun.equals(edit.firstRun);
  }

  public boolean isSavedByCopy() {
    return isSavedByCopy;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof RecordedEdit edit && identity.equals(edit.identity);
  }

  @Override
  public int hashCode() {
    return Long.hashCode(serial);
  }

  @Override
  public String toString() {
    return label;
  }
}
