package dev.keelson.client.internal.editing;

import dev.keelson.client.View;
import dev.keelson.client.internal.cache.Copy;
import dev.keelson.client.internal.editing.log.EditLog;
import dev.keelson.client.internal.editing.log.EntryRead;
import dev.keelson.client.internal.editing.log.MergedEntries;
import dev.keelson.client.internal.editing.log.RootIndex;
import dev.keelson.client.internal.editing.log.ShownEntries;
import dev.keelson.client.internal.editing.log.UnsavedObjects;
import dev.keelson.client.internal.editing.log.UnsavedStructures;
import dev.keelson.client.internal.index.Changes;
import dev.keelson.client.internal.index.Entries;
import dev.keelson.client.internal.index.Entry;
import dev.keelson.client.internal.index.IndexId;
import dev.keelson.client.internal.index.KeyRange;
import dev.keelson.client.internal.index.StoredStructures;
import dev.keelson.client.internal.index.Structures;
import dev.keelson.client.internal.index.Tree;
import dev.keelson.client.internal.table.TableReader;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.client.internal.view.NamedRoots;
import dev.keelson.client.internal.view.OverlayView;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What an editing session shows: the database with the unsaved edits laid over it. It notes the
 * versions and the entries that it shows.
 */
final class Display extends OverlayView
    implements Structures.Holder, Structures, TableReader.Holder {
  /** Where a display notes what it shows. */
  interface Notes {
    void onObject(long id, long version);

    /** An unsaved value shows its oldest source, and may hide what changed after that. */
    void onUnsaved(long id, UnsavedObjects.Sources sources);

    /**
     * Is told of a range with all its entries.
     *
     * @param asOf gives a commit at which the entries were so
     */
    void onEntries(IndexId index, EntryRead read, LongSupplier asOf);

    /** How many entries a scan may show before they are noted. */
    int entriesANote();
  }

  private final BaseView committed;
  private final EditLog.Prefix edits;
  private final Overlay overlay;
  private final SessionState editing;
  private final Notes notes;
  private final Map<IndexId, ShownIndex> indexes = new ConcurrentHashMap<>();

  Display(BaseView committed, EditLog.Prefix edits, SessionState editing, Notes notes) {
    super(committed, edits.overlay());
    this.committed = committed;
    this.edits = edits;
    this.overlay = edits.overlay();
    this.editing = editing;
    this.notes = notes;
  }

  /** Notes what is still to be noted. The body has ended. */
  void end() {
    indexes.values().forEach(MergedEntries::endScans);
  }

  @Override
  public void locate(long id, Need need) {
    if (need == Need.VERSION && overlay.find(id) != null && edits.log().objects.isCreated(id)) {
      checkOpen();
      at.pointAt(Copy.NEVER_USED); // No cache knows the page of an object that was made offline.
      return;
    }
    super.locate(id, need);
    if (need != Need.VALUE) {
      return;
    } else if (at.isNumbered()) {
      notes.onObject(id, at.number());
    } else if (edits.log().objects.after(edits.size(), id)
        instanceof UnsavedObjects.State unsaved) {
      if (unsaved.created()) {
        notes.onObject(id, unsaved.sources().oldest());
      } else {
        notes.onUnsaved(id, unsaved.sources());
      }
    }
  }

  @Override
  public Structures structures() {
    return this;
  }

  /** No edit writes a table's entries, so those that are shown need no notes. */
  @Override
  public TableReader tables() {
    View unnoted = new OverlayView(committed, overlay);
    return new TableReader(
        unnoted::get,
        unnoted,
        TableReader.Scanner.of(index -> new Tree(unnoted, index)),
        id -> overlay.find(id) != null,
        List.of(edits.log().objects.members));
  }

  @Override
  public Entries entries(IndexId index) {
    return indexes.computeIfAbsent(index, ShownIndex::new);
  }

  @Override
  protected NamedRoots rootsByName() {
    return RootIndex.named(entries(RootIndex.ID));
  }

  @Override
  public long sum(long id) {
    long added = edits.sum(id) instanceof UnsavedStructures.SumState unsaved ? unsaved.total() : 0;
    return Changes.plus(id, new StoredStructures(this).sum(id), added);
  }

  @Override
  public void setBlindly(IndexId set, Object key, long id) {
    throw readOnly();
  }

  @Override
  public void add(long sum, long amount) {
    throw readOnly();
  }

  @Override
  public void deleteSum(long id) {
    throw readOnly();
  }

  private static IllegalStateException readOnly() {
    return new IllegalStateException("A display cannot write");
  }

  private final class ShownIndex extends MergedEntries {
    ShownIndex(IndexId index) {
      super(new OverlayView(Display.this.committed, overlay), index, notes.entriesANote());
    }

    @Override
    protected @Nullable Entry firstUnsaved(KeyRange range, boolean ascending) {
      return edits.firstIn(index, range, ascending) instanceof UnsavedStructures.KeyState state
          ? new Entry(state.key(), state.id())
          : null;
    }

    /** An unsaved entry shows nothing of the committed one, so an earlier sight of that stands. */
    @Override
    protected long onUnsavedRead(Object key) {
      return editing.shownEntries.of(index, key) instanceof ShownEntries.Sight sight
              && !sight.isForgotten()
          ? sight.id()
          : Objects.requireNonNull(edits.find(index, key)).replaced();
    }

    @Override
    protected void onLookUp(Object key, long id, long leaf) {
      // Most of a redraw shows what the last one did.
      if (!editing.shownEntries.renew(index, key, id)) {
        onScanned(EntryRead.of(key, id), leaf);
      }
    }

    @Override
    protected void onScanned(EntryRead read, long leaf) {
      notes.onEntries(index, read, () -> overlay.find(leaf) == null ? committed.version(leaf) : 0);
    }

    @Override
    public void change(NavigableMap<Object, Long> changes) {
      throw readOnly();
    }

    @Override
    public void delete() {
      throw readOnly();
    }
  }
}
