package dev.keelson.objects;

import dev.keelson.client.Baseline;
import dev.keelson.client.Commit;
import dev.keelson.client.History;
import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.client.UndoRefusedException;
import dev.keelson.objects.internal.codec.ObjectCodec;
import java.time.Instant;
import java.util.AbstractList;
import java.util.List;
import java.util.Optional;
import java.util.RandomAccess;
import java.util.stream.Stream;

/**
 * The database's past, as typed objects. Past its end, calls throw {@link SnapshotTooOldException}.
 * {@link History} has the details.
 */
public final class ObjectHistory {
  /**
   * One version of an object.
   *
   * @param commit empty if it is older than the history
   * @param first whether the object is known to have begun with this version
   */
  public record Revision<T>(Change<T> change, Optional<Commit> commit, boolean first) {
    /** The number of the commit that made it. */
    public long number() {
      return change.version();
    }

    /** The value, or empty for a deletion. */
    public Optional<T> value() {
      return change.value();
    }
  }

  /**
   * What became of one object, in a commit or between two.
   *
   * @param before empty if it did not exist
   * @param after empty if it was deleted
   */
  public record Difference<T>(Ref<T> ref, Optional<T> before, Optional<T> after) {}

  private final History history;

  ObjectHistory(History history) {
    this.history = history;
  }

  /** Pins the whole database as a commit left it, until closed. */
  public ObjectSnapshot asOf(long commit) {
    return ObjectSnapshot.ofPast(history.asOf(commit));
  }

  /** Pins the whole database as it was at this time, until closed. */
  public ObjectSnapshot asOf(Instant time) {
    return ObjectSnapshot.ofPast(history.asOf(time));
  }

  /**
   * The whole database as a baseline shows it, pinned until closed.
   *
   * @throws IllegalArgumentException if no baseline has this name
   */
  public ObjectSnapshot asOf(String baseline) {
    return ObjectSnapshot.ofPast(history.asOf(baseline));
  }

  /**
   * Keeps the newest commit under a name until it is dropped. See {@link History#keep(String,
   * long)}.
   */
  public Baseline keep(String name) {
    return history.keep(name);
  }

  /** The same for any commit that can still be read. */
  public Baseline keep(String name, long commit) {
    return history.keep(name, commit);
  }

  /** All baselines, in the order in which they were named. */
  public List<Baseline> baselines() {
    return history.baselines();
  }

  public Optional<Baseline> baseline(String name) {
    return history.baseline(name);
  }

  /** Lets a baseline go for good. Returns false if there is none of that name. */
  public boolean drop(String baseline) {
    return history.drop(baseline);
  }

  /**
   * The objects of this type that differ between two commits, in order of id, fetched as they are
   * consumed. See {@link History#between(long, long)}.
   */
  public <T> Stream<Difference<T>> between(long from, long to, Class<T> type) {
    ObjectCodec<T> codec = ObjectCodecs.of(type);
    return history
        .between(from, to)
        .filter(raw -> isOfType(codec, raw))
        .map(raw -> decode(codec, raw, from, to));
  }

  /** The same between two baselines. */
  public <T> Stream<Difference<T>> between(String from, String to, Class<T> type) {
    return between(history.commitOf(from), history.commitOf(to), type);
  }

  /** An object's versions that are kept, newest first, fetched as they are consumed. */
  public <T> Stream<Revision<T>> versions(Ref<T> ref) {
    return history
        .versions(ref.id())
        .map(
            raw ->
                new Revision<>(
                    new Change<>(ref, raw.number(), raw.value()), raw.commit(), raw.first()));
  }

  /** The number of the last commit. */
  public long newest() {
    return history.newest();
  }

  /** The commit after which the log of commits begins. It is 0 if nothing has been dropped. */
  public long oldest() {
    return history.oldest();
  }

  /** The last commit made by this time, on the servers' clock. */
  public long commitAt(Instant time) {
    return history.commitAt(time);
  }

  /**
   * What a commit did to objects of this type, in order of id. That includes all that {@link
   * ObjectView#get} would read as its {@link Fallback}. A list that is {@linkplain
   * History#changes(long) too large to hold} is fetched and decoded as it is read.
   */
  public <T> List<Difference<T>> changes(long commit, Class<T> type) {
    ObjectCodec<T> codec = ObjectCodecs.of(type);

    List<History.Change> changes = history.changes(commit, raw -> isOfType(codec, raw));
    List<Difference<T>> differences =
        new AbstractList<>() {
          @Override
          public Difference<T> get(int index) {
            return decode(codec, changes.get(index), commit - 1, commit);
          }

          @Override
          public int size() {
            return changes.size();
          }
        };
    return changes instanceof RandomAccess ? List.copyOf(differences) : differences;
  }

  /** Who made a commit, when, and to which objects. */
  public Commit commit(long number) {
    return history.commit(number);
  }

  /** The commits after this one and up to the present, in order, fetched as they are consumed. */
  public Stream<Commit> commitsAfter(long number) {
    return history.commitsAfter(number);
  }

  /** Follows the commits after this one, those still to come included. */
  public History.Follower follow(long after) {
    return history.follow(after);
  }

  /**
   * Puts back what a commit changed, in an ordinary transaction, and returns that one's number. If
   * no transaction can hold that, it takes several, and returns the last.
   *
   * @throws UndoRefusedException if any of its objects, roots or entries of indexes is no longer as
   *     it left it
   * @see History#undo
   */
  public long undo(long commit) {
    return history.undo(commit);
  }

  /** The same history, as ids and bytes. */
  public History raw() {
    return history;
  }

  private static boolean isOfType(ObjectCodec<?> codec, History.Change raw) {
    return (raw.after() instanceof byte[] after && codec.isTypeOf(after))
        || (raw.before() instanceof byte[] before && codec.isTypeOf(before));
  }

  private static <T> Difference<T> decode(
      ObjectCodec<T> codec, History.Change raw, long from, long to) {
    Ref<T> ref = new Ref<>(codec, raw.id());
    return new Difference<>(
        ref,
        new Change<>(ref, from, raw.before()).value(),
        new Change<>(ref, to, raw.after()).value());
  }
}
