package dev.keelson.client.internal.editing;

import dev.keelson.client.EditingSession;
import dev.keelson.client.EditingSession.Clash;
import dev.keelson.client.EditingSession.Edit;
import dev.keelson.client.History;
import dev.keelson.client.NoSuchObjectException;
import dev.keelson.client.Outcome;
import dev.keelson.client.Transaction;
import dev.keelson.client.View;
import dev.keelson.client.internal.session.Deadline;
import dev.keelson.client.internal.txn.Transactions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An {@link EditingSession}, put together. */
public final class Editor implements EditingSession {
  private final Transactions shared;
  private final SessionState state;
  private final SaveOutcomes outcomes;
  private final SessionLock lock;
  private final Drafter drafter;
  private final Displays displays;
  private final Saver saver;

  /** What {@link #clashes} last returned. */
  private volatile List<Clash> listed = List.of();

  public Editor(Transactions shared, History history, References references) {
    this.shared = shared;
    state = new SessionState(shared, history, references);
    outcomes = new SaveOutcomes(state);
    lock = new SessionLock(state, outcomes);
    drafter = new Drafter(state);
    displays = new Displays(state, outcomes);
    saver = new Saver(state, outcomes, lock);
  }

  @Override
  public <T extends @Nullable Object> T update(String label, Function<Transaction, T> body) {
    List<T> result = new ArrayList<>(Collections.nCopies(1, null));
    write(label, tx -> result.set(0, body.apply(tx)));
    return result.getFirst();
  }

  @Override
  public Edit write(String label, Consumer<Transaction> body) {
    Objects.requireNonNull(label, "label");
    saver.checkNoDoubt();
    return lock.online(
        () -> {
          saver.checkNoDoubt();
          Deadline deadline = shared.fetcher.newDeadline();
          long present = shared.fetcher.readIndex(state.log.cache, deadline);
          try {
            Edit edit = deadline.excluding(() -> drafter.make(label, body, present));
            shared.refiller.awaitPicture(deadline);
            return edit;
          } catch (NoSuchObjectException e) {
            throw state.explained(e, state.log.isEmpty() ? List.of() : state.findClashes());
          }
        });
  }

  @Override
  public <T extends @Nullable Object> T read(Function<View, T> body) {
    shared.bodies.checkOutside("An editing session");
    return displays.<T>read(body);
  }

  @Override
  public View offline() {
    return displays.offline();
  }

  @Override
  public List<Edit> edits() {
    return List.copyOf(state.log.edits());
  }

  @Override
  public List<Clash> clashes() {
    return lock.online(
        () -> {
          listed = Culprits.name(state.history, state.findClashes());
          return listed;
        });
  }

  @Override
  public List<Edit> discard(Edit edit) {
    return lock.locally(
        () -> {
          EditLog kept = new EditLog(state.log.cache);
          List<RecordedEdit> dropped = new ArrayList<>();
          Withdrawn withdrawn = new Withdrawn();
          for (RecordedEdit each : state.log.edits()) {
            if (each.equals(edit) || withdrawn.support(each)) {
              dropped.add(each);
              withdrawn.add(each);
            } else {
              kept.add(each);
            }
          }
          if (!state.lastSave.isUndecided()) {
            dropped.forEach(each -> state.abandoned.addAll(each.objects.created()));
          }
          state.log = kept;
          if (kept.isEmpty() && !dropped.isEmpty()) {
            outcomes.dropDoubt();
          }
          return List.<Edit>copyOf(dropped);
        });
  }

  @Override
  public List<Edit> redo() {
    return redo(listed);
  }

  @Override
  public List<Edit> redo(List<Clash> accepted) {
    return lock.online(() -> new Redo(state, drafter, accepted).run());
  }

  @Override
  public long save() {
    return saver.save(null);
  }

  @Override
  public long save(Consumer<Transaction> last) {
    return saver.save(Objects.requireNonNull(last, "last"));
  }

  @Override
  public Outcome resolve() {
    return saver.resolve();
  }
}
