package dev.keelson.objects;

import dev.keelson.client.Database;
import dev.keelson.client.EditingSession;
import dev.keelson.client.EditingSession.Clash;
import dev.keelson.client.EditingSession.Edit;
import dev.keelson.client.Transaction;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A person's unsaved work on typed objects: edits that {@link #save} commits as one transaction.
 * What is only displayed never makes the save fail, but an edit clashes if it replaces a later
 * version than the display last showed. {@link EditingSession} has the details.
 */
public final class ObjectEditingSession {
  /** It equals another with the same body, by which the session knows a repeated save. */
  private record Body(UnsavedCuts cuts, long place, Consumer<ObjectTransaction> body)
      implements Consumer<Transaction> {
    @Override
    public void accept(Transaction raw) {
      cuts.apply(
          raw,
          place,
          tx -> {
            body.accept(tx);
            return tx;
          });
    }
  }

  private final EditingSession session;
  private final UnsavedCuts cuts = new UnsavedCuts();

  ObjectEditingSession(Database database) {
    session = database.edit(ObjectEditingSession::references);
  }

  /** Makes an edit. The body runs once, on the present database with the earlier edits. */
  public <T extends @Nullable Object> T update(String label, Function<ObjectTransaction, T> body) {
    cuts.keepThoseOf(session);
    long place = cuts.nextPlace();
    return session.<T>update(label, raw -> cuts.<T>apply(raw, place, body));
  }

  /** Like {@link #update} for a body without a result. */
  public Edit write(String label, Consumer<ObjectTransaction> body) {
    cuts.keepThoseOf(session);
    return session.write(label, new Body(cuts, cuts.nextPlace(), body));
  }

  /** Like {@link Keelson#read}, with the edits laid over the present database. */
  public <T extends @Nullable Object> T read(Function<ObjectView, T> body) {
    return session.<T>read(view -> body.apply(new ObjectView(view)));
  }

  /** Like {@link Keelson#offline}, with the edits laid over it. */
  public ObjectView offline() {
    return new ObjectView(session.offline());
  }

  /** The unsaved edits, oldest first. */
  public List<Edit> edits() {
    return session.edits();
  }

  /** The value that an edit gave an object, or empty if it deleted or did not write it. */
  public <T> Optional<T> valueIn(Edit edit, Ref<T> ref) {
    return Optional.ofNullable(edit.value(ref.id())).map(ref.codec()::decode);
  }

  /** Asks the cluster for everything that would make a save conflict now. */
  public List<Clash> clashes() {
    return session.clashes();
  }

  /** Takes back an edit and the later ones that rest on it, and returns them. */
  public List<Edit> discard(Edit edit) {
    return session.discard(edit);
  }

  /** Runs the edits that clash again, and those that this affects, and returns the new edits. */
  public List<Edit> redo() {
    cuts.keepThoseOf(session);
    return session.redo();
  }

  /**
   * Commits all the edits, and returns the commit number, or 0 if they write nothing. After any
   * exception they stay.
   *
   * @see EditingSession#save()
   */
  public long save() {
    return session.save();
  }

  /** Like {@link #save()}, and runs a body after the edits, as {@link Keelson#write} does. */
  public long save(Consumer<ObjectTransaction> last) {
    cuts.keepThoseOf(session);
    return session.save(new Body(cuts, Long.MAX_VALUE, last));
  }

  /** The same session, as ids and bytes. */
  public EditingSession raw() {
    return session;
  }

  private static void references(byte[] value, LongConsumer id) {
    LongStream.of(Links.in(value, Set.of())).forEach(id);
  }
}
