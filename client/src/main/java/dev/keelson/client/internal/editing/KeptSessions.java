package dev.keelson.client.internal.editing;

import dev.keelson.client.EditingSession;
import dev.keelson.client.History;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.internal.txn.Transactions;
import dev.keelson.client.internal.work.Alternatives;
import dev.keelson.client.internal.work.SparePages;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Opens a client's sessions in files and its alternatives, and closes them with the client. */
public final class KeptSessions {
  private static final System.Logger LOG = System.getLogger(KeptSessions.class.getName());

  private final Transactions shared;
  private final Supplier<History> history;
  private final SparePages sparePages;
  private final List<Editor> open = new CopyOnWriteArrayList<>();

  public KeptSessions(Transactions shared, Supplier<History> history, @Nullable Path cacheFile) {
    sparePages = new SparePages(shared, cacheFile);
    this.shared = shared;
    this.history = history;
  }

  public EditingSession openFile(Path path, EditingSession.References references) {
    shared.session.checkNotClosed();
    SessionState state = new SessionState(shared, history.get(), references);
    FileKeeper keeper = new FileKeeper(state, path, sparePages);
    Editor editor = register(state, keeper);
    try {
      editor.lock.alone(
          () -> {
            keeper.start(editor.outcomes);
            editor.saver.onOpened();
          });
      shared.recent.stayFromNow(state.log.cache);
      return editor;
    } catch (RuntimeException | Error e) {
      editor.close();
      throw e;
    }
  }

  public EditingSession openAlternative(String name, EditingSession.References references) {
    SessionState state = new SessionState(shared, history.get(), references);
    Alternatives all = new Alternatives(shared, state.log.cache);
    Editor editor = register(state, new AlternativeKeeper(state, steps -> all.take(name, steps)));
    editor.lock.alone(() -> {}); // Counts its edits against the heap.
    return editor;
  }

  public EditingSession viewAlternative(String name) {
    SessionState state = new SessionState(shared, history.get(), (value, id) -> {});
    Alternatives all = new Alternatives(shared, state.log.cache);
    state.keeper = new AlternativeKeeper(state, steps -> all.view(name, steps));
    return new Editor(state, editor -> {});
  }

  /** Waits for their calls that are under way. */
  public void close() {
    for (Editor editor : open) {
      try {
        editor.close();
      } catch (KeelsonException e) {
        LOG.log(System.Logger.Level.WARNING, "Cannot close an editing session", e);
      }
    }
  }

  private Editor register(SessionState state, Keeper keeper) {
    state.keeper = keeper;
    Editor editor = new Editor(state, open::remove);
    open.add(editor);
    return editor;
  }
}
