package dev.keelson.client.internal.txn;

import dev.keelson.client.EditingSession;
import dev.keelson.client.LimitExceededException;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.view.OverlayView;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Write;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A session's edits in order, with each object's latest write. It only grows: to take an edit out,
 * build another. So a display can keep the {@link #overlay} that it started with, without a lock,
 * while one other thread adds edits.
 */
final class EditLog {
  /**
   * An object's state after an edit.
   *
   * @param position the edit's place in the log
   * @param kind how it will be committed, given the writes before it
   * @param created whether it has never been committed
   */
  record Unsaved(
      RecordedEdit edit,
      int position,
      Write.Kind kind,
      byte[] value,
      OverlayView.Written state,
      boolean created,
      @Nullable Unsaved previous) {}

  /** The history in which the edits were made. */
  final Cache cache;

  private final List<RecordedEdit> edits = new ArrayList<>();
  private final Map<Long, Unsaved> latest = new ConcurrentHashMap<>();
  private final Map<Long, Set<Long>> parts = new ConcurrentHashMap<>();
  private final PageMasks reads = new PageMasks();
  private final Set<String> messages = new LinkedHashSet<>();
  private int messageChars;
  private int readCount;
  private long bytes;
  private long heapBytes;
  private boolean hasCreated;
  private volatile long newestRead;

  EditLog(Cache cache) {
    this.cache = cache;
  }

  synchronized List<RecordedEdit> edits() {
    return List.copyOf(edits);
  }

  synchronized boolean isEmpty() {
    return edits.isEmpty();
  }

  long heapBytes() {
    return heapBytes;
  }

  boolean hasCreated() {
    return hasCreated;
  }

  /** See {@link RecordedEdit#newestRead}. It covers any overlay that was taken before. */
  long newestRead() {
    return newestRead;
  }

  @Nullable Unsaved latest(long id) {
    return latest.get(id);
  }

  /** The objects that the edits have written. */
  private long[] written() {
    return latest.keySet().stream().mapToLong(id -> id).toArray();
  }

  /**
   * One of them, or 0. Best is one that was read: it is cached, and no save commits after a
   * colleague has changed it.
   */
  long witness() {
    return LongStream.of(written())
        .boxed()
        .max(
            Comparator.comparing((Long id) -> reads.contains(id))
                .thenComparing(id -> latest.get(id) instanceof Unsaved state && !state.created))
        .orElse(0L);
  }

  /** The committed parts of a structure that the edits have replaced or deleted. */
  long[] partsOf(long root) {
    return parts.getOrDefault(root, Set.of()).stream().mapToLong(id -> id).toArray();
  }

  /** The writes of the edits so far. Later ones do not show in it. */
  synchronized OverlayView.Overlay overlay() {
    int size = edits.size();
    return id -> {
      Unsaved unsaved = latest.get(id);
      while (unsaved != null && unsaved.position >= size) {
        unsaved = unsaved.previous;
      }
      return unsaved == null ? null : unsaved.state;
    };
  }

  /** Adds an edit, or else throws and changes nothing. */
  void add(RecordedEdit edit) {
    countIn(edit);
    heapBytes += edit.heapBytes();
    reads.addAll(edit.reads);
    hasCreated |= edit.created.pageCount() > 0;
    for (int i = 0; i < edit.writes.size(); i++) {
      Write write = edit.writes.get(i);
      Unsaved previous = latest.get(write.id());
      if (previous != null) {
        previous.state.dropDecoded();
      }
      long replaces = previous == null ? edit.replaced[i] : previous.state.replaces;
      Write.Kind kind =
          previous != null && write.kind() == Write.Kind.BLIND ? previous.kind : write.kind();
      boolean created = previous == null ? edit.created.contains(write.id()) : previous.created;
      var state =
          new OverlayView.Written(kind == Write.Kind.DELETE ? null : write.value(), replaces);
      latest.put(
          write.id(),
          new Unsaved(edit, edits.size(), kind, write.value(), state, created, previous));
    }
    edit.parts.forEach(
        (root, ids) ->
            ids.stream()
                .filter(id -> latest.get(id) instanceof Unsaved part && !part.created)
                .forEach(
                    parts.computeIfAbsent(root, unused -> ConcurrentHashMap.newKeySet())::add));
    synchronized (this) {
      newestRead = Math.max(newestRead, edit.newestRead);
      edits.add(edit);
    }
  }

  /** Reads all that the edits read through this view, and lists what has changed. */
  List<EditingSession.Clash> clashes(Attempt now) {
    List<EditingSession.Clash> clashes = new ArrayList<>();
    List<RecordedEdit> soFar = edits(); // A display asks while another thread may add one.
    PageMasks read = new PageMasks();
    soFar.forEach(edit -> read.addAll(edit.reads));
    try (var guard = now.viewLock.acquire()) {
      now.prefetch(read);
      soFar.forEach(edit -> edit.findClashes(now, clashes::add));
    }
    return clashes;
  }

  /** What a save in this transaction replaces. It has found no clash, and written nothing yet. */
  SaveAttempt.Replaced replacedIn(Tx tx) {
    long[] ids = LongStream.of(written()).sorted().toArray();
    try (var guard = tx.viewLock.acquire()) {
      return new SaveAttempt.Replaced(
          ids,
          LongStream.of(ids).map(id -> restsOnDisplay(id) ? tx.committedVersion(id) : 0).toArray());
    }
  }

  /** False if the object's first write creates it, is blind, or was redone. */
  private boolean restsOnDisplay(long id) {
    Unsaved first = Objects.requireNonNull(latest.get(id));
    while (first.previous != null) {
      first = first.previous;
    }
    return !first.created && !first.edit.isRedone && first.edit.reads.contains(id);
  }

  /** Makes the edits' writes in a transaction in which {@link #clashes} has found none. */
  void writeIn(Tx tx) {
    latest.forEach(
        (id, unsaved) -> {
          if (unsaved.kind == Write.Kind.BLIND) {
            tx.overwrite(id, unsaved.value);
          } else {
            tx.writes.put(id, unsaved.kind, unsaved.value);
          }
          if (unsaved.created) {
            tx.created.add(id);
          }
        });
  }

  /** The edits' distinct messages and then a save's own, one a line. */
  String messagesAnd(String last) {
    return Stream.concat(messages.stream(), Stream.of(last))
        .filter(message -> !message.isEmpty())
        .distinct()
        .collect(Collectors.joining("\n"));
  }

  private void countIn(RecordedEdit edit) {
    int totalReads = readCount;
    for (int i = 0; i < edit.reads.pageCount(); i++) {
      totalReads += Long.bitCount(edit.reads.mask(i) & ~reads.maskOf(edit.reads.page(i)));
    }
    int totalWrites = latest.size();
    long totalBytes = bytes;
    for (Write write : edit.writes) {
      Unsaved replaced = latest.get(write.id());
      totalWrites += replaced == null ? 1 : 0;
      totalBytes += write.value().length - (replaced == null ? 0 : replaced.value.length);
    }
    if (totalReads > Limits.TRANSACTION_READS
        || totalWrites > Limits.TRANSACTION_WRITES
        || totalBytes > Limits.TRANSACTION_BYTES) {
      throw new LimitExceededException(
          "A session's edits read at most %d objects, and write at most %d objects and %d bytes. Save it first."
              .formatted(
                  Limits.TRANSACTION_READS, Limits.TRANSACTION_WRITES, Limits.TRANSACTION_BYTES));
    }
    if (!edit.message.isEmpty() && !messages.contains(edit.message)) {
      if (messageChars + edit.message.length() + 1 > Limits.SESSION_MESSAGE_CHARS) {
        throw new LimitExceededException(
            ("The distinct messages of a session's edits have at most %d characters together. This"
                    + " edit was not made. Save the session first.")
                .formatted(Limits.SESSION_MESSAGE_CHARS));
      }
      messages.add(edit.message);
      messageChars += edit.message.length() + 1;
    }
    readCount = totalReads;
    bytes = totalBytes;
  }
}
