package dev.keelson.client.internal.txn;

import dev.keelson.client.EditingSession;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.client.internal.view.OverlayView;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What an editing session shows: the database with the unsaved edits laid over it. It notes the
 * versions that it shows, and refuses a structure that the edits no longer fit.
 */
final class Display extends OverlayView implements EditingSession.Structures {
  /** Where a display notes what it shows. */
  interface Notes {
    void put(long id, long version);
  }

  private final BaseView committed;
  private final EditLog log;
  private final Set<Long> wholeRoots = new HashSet<>();
  private final Overlay overlay;
  private final ShownVersions shownBefore;
  private final Notes shown;
  private final Consumer<ShownSpans.Span> shownKeys;

  /**
   * @param shownBefore the session's table
   */
  Display(
      BaseView committed,
      EditLog log,
      Overlay overlay,
      ShownVersions shownBefore,
      Notes shown,
      Consumer<ShownSpans.Span> shownKeys) {
    super(committed, overlay);
    this.committed = committed;
    this.log = log;
    this.overlay = overlay;
    this.shownBefore = shownBefore;
    this.shown = shown;
    this.shownKeys = shownKeys;
  }

  @Override
  public void locate(long id, Need need) {
    if (need == Need.VALUE && !isObject(id)) {
      checkPart(id); // Unrelated roots share a bucket.
    }
    super.locate(id, need);
    if (need != Need.VALUE) {
      return;
    } else if (at.isNumbered()) {
      shown.put(id, at.number());
    } else if (overlay.find(id) instanceof Written unsaved) {
      // An unsaved value shows nothing of the committed one, so an earlier sight of that stands.
      if (shownBefore.of(id).isEmpty()) {
        shown.put(id, unsaved.replaces);
      }
    }
  }

  @Override
  public void addPart(long root, long part) {
    throw new IllegalStateException("A display cannot write");
  }

  @Override
  public void onEntriesRead(
      long root, long part, @Nullable Comparable<?> from, @Nullable Comparable<?> to) {
    shownKeys.accept(new ShownSpans.Span(root, from, to));
  }

  @Override
  public void checkWhole(long root) {
    try (var guard = viewLock.acquire()) {
      if (wholeRoots.contains(root)) {
        return;
      }
      long[] parts = log.partsOf(root);
      committed.prefetch(parts);
      for (long part : parts) {
        checkPart(part);
      }
      wholeRoots.add(root);
    }
  }

  private void checkPart(long id) {
    if (overlay.find(id) instanceof Written unsaved) {
      unsaved.checkFits(id, committed.committedVersion(id));
    }
  }
}
