package dev.keelson.client.internal.editing.log;

import dev.keelson.client.internal.cache.Copy;
import dev.keelson.client.internal.index.IndexId;
import dev.keelson.client.internal.txn.Attempt;
import dev.keelson.client.internal.work.Step;
import dev.keelson.protocol.ObjectSet;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to commit a session's edits, from the end of its body. Displays look at it without
 * the session's lock, since edits must never be shown over a snapshot that has their own save.
 */
public final class SaveAttempt {
  /** It goes from {@link Sent} to any other, and from the next two to one of the last three. */
  public sealed interface State {}

  public record Sent() implements State {}

  public record InDoubt(String transactionId) implements State {}

  /** An earlier run may have sent it. Its {@linkplain IdempotencyKeys receipt} will tell. */
  record Interrupted() implements State {}

  public record Lost() implements State {}

  /** Nobody can tell any more, and the session has none of its edits left. */
  public record Forgotten() implements State {}

  public record Committed(long number) implements State {}

  /**
   * What the edits write.
   *
   * @param ids in ascending order
   * @param versions for each, the version that it replaces, or 0 if it is new or replaces any
   */
  public record Replaced(long[] ids, long[] versions) {}

  /** If it commits, its number is higher than this. */
  public final long after;

  /** An object that it writes, so that a snapshot without a newer version of it lacks the save. */
  public final long witness;

  final Replaced replaced;

  /** The entries that the edits change, by index. */
  final Map<IndexId, NavigableMap<Object, UnsavedStructures.KeyState>> keys;

  /** All the objects that it writes, nodes and sums included. */
  private final long[] written;

  public volatile State state;

  /** The session's next attempt, so that a display can find those which were made while it ran. */
  public volatile @Nullable SaveAttempt next;

  /** For a session that has made none. */
  public SaveAttempt() {
    this(0, ObjectSet.EMPTY, 0, new Replaced(new long[0], new long[0]), Map.of());
    state = new Lost();
  }

  /**
   * @param preferredWitness one of the written objects, or 0 if any will do
   */
  public SaveAttempt(
      long after,
      ObjectSet written,
      long preferredWitness,
      Replaced replaced,
      Map<IndexId, NavigableMap<Object, UnsavedStructures.KeyState>> keys) {
    LongStream.Builder ids = LongStream.builder();
    written.forEach(ids::add);
    this.written = ids.build().toArray();
    this.after = after;
    this.witness =
        preferredWitness == 0 && this.written.length > 0 ? this.written[0] : preferredWitness;
    this.replaced = replaced;
    this.keys = keys;
    state = new Sent();
  }

  public static SaveAttempt interrupted(EditLog log, Step.Saving saving) {
    SaveAttempt save =
        new SaveAttempt(
            saving.after(),
            ObjectSet.of(IdempotencyKeys.receipt(saving)),
            log.witness(),
            log.objects.replacedAsRead(),
            log.structures.keys());
    save.state = new Interrupted();
    return save;
  }

  /**
   * The version that counts as shown, given one that was. The session's own saves, from this one
   * on, are no news to its display, unless a colleague's version came between.
   */
  public long countsAsShown(long id, long version) {
    long shown = version;
    for (SaveAttempt save = this; save != null; save = save.next) {
      if (save.state instanceof Committed(long number) && number > shown) {
        int index = Arrays.binarySearch(save.replaced.ids, id);
        if (index >= 0 && save.replaced.versions[index] <= shown) {
          shown = number;
        }
      }
    }
    return shown;
  }

  /**
   * Whether a snapshot is sure to lack it, since something that it writes is still as it was. After
   * the answer "unknown" it then never commits: had it been deferred, asking has numbered it (I12).
   */
  public boolean isMissingFrom(Attempt view) {
    long outer = view.viewLock.acquire();
    try {
      view.prefetch(written);
      return Arrays.stream(written).anyMatch(id -> view.committedVersion(id) <= after);
    } finally {
      view.viewLock.holder = outer;
    }
  }

  /**
   * Has a view read something that it writes and that is still as it was, if the view can find one
   * without fetching more than the witness. The caller holds the view's lock.
   */
  public boolean isKeptOutOf(Attempt view) {
    return view.committedVersion(witness) <= after
        || Arrays.stream(written)
            .anyMatch(id -> isCachedUnchanged(view, id) && view.committedVersion(id) <= after);
  }

  private boolean isCachedUnchanged(Attempt view, long id) {
    return view.session.callInOrder(
        () -> view.cache.find(id, view.snapshot()) instanceof Copy copy && copy.number() <= after);
  }

  /** For an attempt that is decided: its state, without its writes and its successors. */
  public SaveAttempt outcomeOnly() {
    SaveAttempt outcome = new SaveAttempt();
    outcome.state = state;
    return outcome;
  }

  /** Whether only the cluster can tell its outcome. */
  public boolean isInDoubt() {
    State now = state;
    return now instanceof InDoubt || now instanceof Interrupted;
  }

  public boolean mayHaveWritten() {
    return witness != 0 && isUndecided();
  }

  public boolean isUndecided() {
    State now = state;
    return now instanceof Sent || now instanceof InDoubt || now instanceof Interrupted;
  }
}
