package dev.keelson.client.internal.txn;

import dev.keelson.client.EditingSession;
import dev.keelson.client.internal.cache.Copy;
import dev.keelson.client.internal.cache.Page;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.protocol.ObjectSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The transaction in which an edit's body runs. It sees the session's earlier edits, notes the
 * version of all else that it reads, and is never committed: a {@link RecordedEdit} is made of it.
 */
final class Draft extends Tx implements EditingSession.Structures {
  /** What a nested read saw as of a commit to which the draft could not move. */
  record ReadApart(ObjectSet objects, long number) {}

  /** An id and then its version, for each committed object that was read. */
  final LongStream.Builder versions = LongStream.builder();

  /** The objects of each {@link ReadApart}, with the first number at which they were read. */
  final Map<Long, Long> readApart = new TreeMap<>();

  final PageMasks readUnsaved = new PageMasks();
  final Set<RecordedEdit> restsOn = new HashSet<>();

  /** By the root of a structure, the parts that it has written. */
  final Map<Long, Set<Long>> parts = new HashMap<>();

  /** The range of each part when it was first read. */
  final Map<Long, ShownSpans.Span> spans = new HashMap<>();

  private final EditLog earlier;

  /** By the root of a structure, the snapshot that its unsaved parts were last found to fit. */
  private final Map<Long, Long> wholeAt = new HashMap<>();

  Draft(Transactions shared, EditLog earlier, long present) {
    super(shared, earlier.cache, present, Start.FRESH, false);
    this.earlier = earlier;
  }

  @Override
  public void locate(long id, Need need) {
    EditLog.Unsaved unsaved = earlier.latest(id);
    if (unsaved == null || (!need.readsBeneathOwnWrite() && writes.get(id) != null)) {
      super.locate(id, need);
      return;
    }
    checkOpen();
    if (need != Need.EXISTENCE) {
      restOn(id);
    }
    if (need != Need.VERSION) {
      if (need == Need.READ && !unsaved.created()) {
        super.locate(id, need); // The earlier write may have been blind.
      }
      if (!isObject(id)) {
        // Unrelated roots share a bucket. This read keeps the snapshot where the bucket fits.
        super.locate(id, Need.VERSION);
        unsaved.state().checkFits(id, at.number());
      }
      unsaved.state().showIn(at);
    } else if (unsaved.created()) {
      at.pointAt(Copy.NEVER_USED);
    } else {
      super.locate(id, need);
    }
  }

  /** An edit needs the number of all that it reads. */
  @Override
  protected boolean tryToNoteRead(long id, Page holder) {
    return false;
  }

  @Override
  public boolean hasRead(long id) {
    try (var guard = viewLock.acquire()) {
      return super.hasRead(id) || readUnsaved.contains(id);
    }
  }

  @Override
  public void addPart(long root, long part) {
    try (var guard = viewLock.acquire()) {
      parts.computeIfAbsent(root, unused -> new HashSet<>()).add(part);
    }
  }

  @Override
  public void onEntriesRead(
      long root, long part, @Nullable Comparable<?> from, @Nullable Comparable<?> to) {
    try (var guard = viewLock.acquire()) {
      spans.putIfAbsent(part, new ShownSpans.Span(root, from, to));
    }
  }

  /** The parts do not count as read, so they are checked again if the snapshot has advanced. */
  @Override
  public void checkWhole(long root) {
    try (var guard = viewLock.acquire()) {
      while (wholeAt.getOrDefault(root, -1L) != snapshot()) {
        long checked = snapshot();
        PageMasks unsaved = new PageMasks();
        LongStream.of(earlier.partsOf(root)).forEach(unsaved::add);
        checkParts(unsaved);
        wholeAt.put(root, checked);
      }
    }
  }

  private void checkParts(PageMasks unsaved) {
    if (unsaved.pageCount() > 0) {
      prefetch(unsaved);
      unsaved.toSet().forEach(this::checkPart);
    }
  }

  private void checkPart(long id) {
    if (earlier.latest(id) instanceof EditLog.Unsaved unsaved) {
      unsaved.state().checkFits(id, inspectVersion(id));
    }
  }

  /** What the draft has read already is checked from an earlier number. */
  void dependOn(ReadApart read) {
    change(
        () ->
            read.objects.forEach(
                id -> {
                  if (!reads.contains(id)) {
                    readApart.putIfAbsent(id, read.number);
                  }
                }));
  }

  /** Makes this edit depend on the earlier one that last wrote the object, if any did. */
  void restOn(long id) {
    EditLog.Unsaved unsaved = earlier.latest(id);
    if (unsaved != null) {
      readUnsaved.add(id);
      restsOn.add(unsaved.edit());
    }
  }

  @Override
  void onFirstRead(long id) {
    super.onFirstRead(id);
    versions.add(id).add(at.number());
  }

  /** An edit has just asked for the present, and may stand unsaved for hours anyway. */
  @Override
  boolean movesForHotObject(long id) {
    return false;
  }
}
