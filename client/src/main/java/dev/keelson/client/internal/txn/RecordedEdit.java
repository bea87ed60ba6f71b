package dev.keelson.client.internal.txn;

import dev.keelson.client.EditingSession;
import dev.keelson.client.Transaction;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.heap.Layout;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Write;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** What one run of an edit's body read and wrote. It does not change. */
final class RecordedEdit implements EditingSession.Edit {
  private static final int EDIT_BYTES = 512;

  /** A write, and its entries in the {@link EditLog}. */
  private static final int WRITE_BYTES = 256;

  private static final int PAGE_BYTES = 64;

  final Consumer<Transaction> body;

  /** In ascending order of id. */
  final List<Write> writes;

  /** For each write, a number at which the committed object was as the edit found it. */
  final long[] replaced;

  /** By the root of a structure, the parts that it wrote. */
  final Map<Long, Set<Long>> parts;

  final ObjectSet created;

  /** The committed objects that it read. */
  final ObjectSet reads;

  /** The objects that it read, wrote or referred to as an earlier edit had left them. */
  final ObjectSet readUnsaved;

  /** The edits that wrote {@link #readUnsaved}. */
  final Set<RecordedEdit> restsOn;

  /** What the body gave to {@link Transaction#setMessage}, or empty. */
  final String message;

  /** The newest of the committed versions that it read. It fits no earlier commit. */
  final long newestRead;

  /** Whether the user has accepted the versions that it replaces, by a redo. */
  final boolean isRedone;

  private final String label;

  /** Pairs of an id and a number. The read is stale once the object has a later version. */
  private final long[] versions;

  private final long snapshot;

  RecordedEdit(
      String label,
      Consumer<Transaction> body,
      Draft draft,
      ShownVersions shown,
      ShownSpans shownKeys,
      @Nullable Map<Long, Long> accepted) {
    this.label = label;
    this.body = body;
    isRedone = accepted != null;
    message = draft.message;
    writes = draft.writes.inOrder();
    created = draft.created.toSet();
    PageMasks allReads = new PageMasks();
    allReads.addAll(draft.reads);
    draft.readApart.keySet().forEach(allReads::add);
    reads = allReads.toSet();
    readUnsaved = draft.readUnsaved.toSet();
    restsOn = Set.copyOf(draft.restsOn);
    long[] own = draft.versions.build().toArray();
    LongStream apart =
        draft.readApart.entrySet().stream()
            .flatMapToLong(read -> LongStream.of(read.getKey(), read.getValue()));
    versions = LongStream.concat(Arrays.stream(own), apart).toArray();
    newestRead =
        IntStream.range(0, versions.length / 2).mapToLong(i -> versions[2 * i + 1]).max().orElse(0);
    snapshot = draft.snapshot();
    parts = Map.copyOf(draft.parts);
    replaced = new long[writes.size()];
    Arrays.fill(replaced, snapshot);
    for (int i = 0; i < own.length; i += 2) {
      long id = versions[i];
      if (draft.writes.get(id) != null) {
        long version = versions[i + 1];
        replaced[indexOf(id)] = version;
        // The person may have computed the new value from the display, and so rests on that too.
        if (!readUnsaved.contains(id) && !created.contains(id)) {
          if (draft.spans.get(id) instanceof ShownSpans.Span span) {
            shownKeys.numberOf(id, span).ifPresent(number -> shown.putIfAbsent(id, number));
          }
          long known = accepted == null ? 0 : accepted.getOrDefault(id, 0L);
          versions[i + 1] = Math.min(version, Math.max(known, shown.of(id).orElse(version)));
        }
      }
    }
  }

  /** Raises each object's number to the version that this edit rests on. */
  void addVersionsTo(Map<Long, Long> known) {
    for (int i = 0; i < versions.length; i += 2) {
      known.merge(versions[i], versions[i + 1], Math::max);
    }
  }

  /** Reads again, through this view, all that the edit read, and reports what has changed. */
  void findClashes(BaseView now, Consumer<EditingSession.Clash> found) {
    PageMasks stale = new PageMasks();
    for (int i = 0; i < versions.length; i += 2) {
      long current = now.committedVersion(versions[i]);
      if (current > versions[i + 1]) {
        stale.add(versions[i]);
        found.accept(new EditingSession.Clash(this, versions[i], versions[i + 1], current));
      }
    }
    // A save's commit checks that these still exist. Any other view is only as current as its
    // reads.
    BaseView.Need need = now instanceof Tx ? BaseView.Need.EXISTENCE : BaseView.Need.READ;
    for (Write write : writes) {
      long id = write.id();
      if (write.kind() == Write.Kind.BLIND && !stale.contains(id) && !readUnsaved.contains(id)) {
        now.locate(id, need);
        if (!now.at.exists()) {
          found.accept(new EditingSession.Clash(this, id, snapshot, now.committedVersion(id)));
        }
      }
    }
  }

  /** The heap that it takes, but for what its body has captured. */
  long heapBytes() {
    return EDIT_BYTES
        + 2L * (label.length() + message.length())
        + writes.stream().mapToLong(write -> WRITE_BYTES + Layout.bytes(write.value().length)).sum()
        + (long) Long.BYTES * versions.length
        + (long) PAGE_BYTES * (reads.pageCount() + readUnsaved.pageCount())
        + Layout.references(2L * restsOn.size());
  }

  /** Whether it read or wrote one of these objects. */
  boolean touches(PageMasks objects) {
    return objects.intersects(reads)
        || objects.intersects(readUnsaved)
        || writes.stream().anyMatch(write -> objects.contains(write.id()));
  }

  @Override
  public String label() {
    return label;
  }

  @Override
  public long[] written() {
    return writes.stream().mapToLong(Write::id).filter(BaseView::isObject).toArray();
  }

  @Override
  public byte @Nullable [] value(long id) {
    int index = indexOf(id);
    return index < 0 || writes.get(index).kind() == Write.Kind.DELETE
        ? null
        : writes.get(index).value().clone();
  }

  private int indexOf(long id) {
    Write key = new Write(id, Write.Kind.PUT, new byte[0]);
    return Collections.binarySearch(writes, key, Comparator.comparingLong(Write::id));
  }

  @Override
  public String toString() {
    return label;
  }
}
