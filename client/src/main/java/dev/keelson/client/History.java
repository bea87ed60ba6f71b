package dev.keelson.client;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The database's past. The servers keep it for a set time and share of their disks. Asking for more
 * throws {@link SnapshotTooOldException}, and never gives a newer value. Asking for a commit that
 * has not happened throws {@link IllegalArgumentException}.
 */
public interface History {
  /**
   * What a commit did to one object.
   *
   * @param before null if it did not exist
   * @param after null if it was deleted
   */
  record Change(long id, byte @Nullable [] before, byte @Nullable [] after) {}

  /**
   * One version of an object.
   *
   * @param value null for a deletion
   * @param commit empty if it is older than the history
   * @param first whether the object is known to have begun with this version
   */
  record Revision(long number, byte @Nullable [] value, Optional<Commit> commit, boolean first) {}

  /** Gives every commit once, in order, also across reconnections. For one thread. */
  interface Follower {
    /** The next commit, or empty if there is none within this time. */
    Optional<Commit> next(Duration wait);

    /** The number of the last commit given. {@link #follow} goes on from it. */
    long position();
  }

  /** The number of the last commit, at least that of every one acknowledged so far. */
  long newest();

  /**
   * Where the history begins: the database can be read as of this commit and every later one, and
   * the later ones are all in the log. It is 0 if nothing has been dropped.
   *
   * @throws UnavailableException if a node that does not answer may have more
   */
  long oldest();

  /**
   * The last commit made by this time, on the servers' clock. It waits for a time that is a few
   * seconds ahead of theirs.
   *
   * @throws IllegalArgumentException if the time is further ahead, if it lies in a stretch of
   *     {@linkplain Commit#isDated undated} commits, or if most servers' clocks were set back so
   *     that it names no single commit
   */
  long commitAt(Instant time);

  /** Pins the whole database as a commit left it, until closed. */
  Snapshot asOf(long commit);

  /** Pins the whole database as it was at this time, until closed. */
  default Snapshot asOf(Instant time) {
    return asOf(commitAt(time));
  }

  /**
   * The whole database as a baseline shows it, pinned until closed.
   *
   * @throws IllegalArgumentException if no baseline has this name
   */
  default Snapshot asOf(String baseline) {
    return asOf(commitOf(baseline));
  }

  /**
   * Keeps the whole database as a commit left it, until the baseline is {@linkplain #drop dropped}.
   * It returns once a majority of every shard's replicas have saved that, which takes a checkpoint.
   * If it throws {@link UnavailableException} the baseline may yet appear, so repeat it with the
   * same commit.
   *
   * <p>The call usually takes a second or two. To move a name to another commit, drop it first.
   *
   * @throws IllegalArgumentException if the name is blank or too long, or is another commit's
   */
  Baseline keep(String name, long commit);

  /** Keeps the newest commit. */
  default Baseline keep(String name) {
    return keep(name, newest());
  }

  /** All baselines, in the order in which they were named. */
  List<Baseline> baselines();

  Optional<Baseline> baseline(String name);

  /**
   * Lets a baseline go for good. Returns false if there is none of that name.
   *
   * @throws AccessDeniedException unless this client is its author or an admin
   */
  boolean drop(String baseline);

  /**
   * The objects whose values differ between two commits, in order of id, fetched as they are
   * consumed. {@code before} is the value at {@code from}, which may be the later of the two. Each
   * commit must be in the history or a baseline's, and those between them need not be. Roots are
   * not compared.
   *
   * <p>Its cost depends on how much has changed.
   */
  Stream<Change> between(long from, long to);

  /** The same between two baselines. */
  default Stream<Change> between(String from, String to) {
    return between(commitOf(from), commitOf(to));
  }

  /**
   * The commit that a baseline names.
   *
   * @throws IllegalArgumentException if no baseline has this name
   */
  default long commitOf(String baseline) {
    return baseline(baseline)
        .orElseThrow(
            () -> new IllegalArgumentException("There is no baseline \"" + baseline + "\""))
        .commit();
  }

  /** Who made a commit, when, and to which objects. */
  Commit commit(long number);

  /** The commits after this one and up to the present, in order, fetched as they are consumed. */
  Stream<Commit> commitsAfter(long number);

  /** Follows the commits after this one, those still to come included. */
  Follower follow(long after);

  /**
   * The values of a commit's objects before and after it, in order of id. If the earlier values
   * exceed a quarter of the heap, the list is not {@link java.util.RandomAccess}, and fetches them
   * in parts as it is read. It then needs the connection and the history, as a stream here does.
   *
   * <p>It reads ahead while it is called for one commit after another.
   */
  default List<Change> changes(long commit) {
    return changes(commit, change -> true);
  }

  /** The same for those that pass a test. The others are not kept. */
  List<Change> changes(long commit, Predicate<Change> wanted);

  /**
   * An object's versions, newest first, fetched as they are consumed. They end with the {@link
   * Revision#first} one, or with the oldest that is kept. If a node that does not answer may have
   * older ones, the stream throws {@link UnavailableException} instead of ending.
   *
   * <p>A sum, an index or a set has a version for each commit that changed any part of it. The
   * value is always that of the object with this id, so read the contents through {@link #asOf}.
   */
  Stream<Revision> versions(long id);

  /**
   * Puts back what a commit changed, in an ordinary transaction, and returns that one's number, or
   * {@link Commit#NONE} if there was nothing to put back. Deleted objects return under their own
   * ids, and created ones are deleted.
   *
   * <p>Indexes and sets are undone by entry, so only a later change of the same key is in the way.
   * A sum loses what the commit added, and keeps later additions, even one that was meant as a
   * correction.
   *
   * <p>A commit is taken back only once, by an undo or a revert, unless that has been undone in
   * turn. A later change of one of its objects, roots or entries is in the way until it is undone,
   * even if others restored the same value. Where the present values cannot show either, the log is
   * read from the commit on. Where the changes of a revert's commits cancel out, its undo is
   * refused while an earlier change of the same object, root or entry has been taken back since.
   *
   * <p>A program without {@code keelson-objects} cannot undo an addition to a sum.
   *
   * <p>A table that the commit created is dropped, and later members or indexes are in the way. A
   * dropped table returns, and so does a merged or dropped alternative, unless another has its
   * name. An edit of an alternative is refused. So is every step of an import, a copy or a restore,
   * except that the roots which an import or a copy set can be put back.
   *
   * <p>Later references to an object that the commit created are left dangling. If that or anything
   * else would break a table's constraint, {@link UndoRefusedException#objects} names the members
   * in the way. Undoing {@link Commit#NONE} throws {@link IllegalArgumentException}.
   *
   * <p>An undo that no transaction can hold takes several commits, and returns the last. It checks
   * everything first. Entries of indexes and sets return with their objects, and every commit keeps
   * the tables' constraints. The last one changes the sums, which cannot be read until then.
   * Objects that constraints tie together, as a cycle of declared references does, must fit one
   * transaction, or it throws {@link LimitExceededException}. Where only entries or undeclared
   * references tie over 32 MiB together, an entry can lag and a reference dangle until the last
   * commit. A repeated call keeps any work on the objects and entries that had returned. If a
   * colleague has deleted an object again while a root or an entry is still to return for it, undo
   * that deletion first.
   *
   * @throws UndoRefusedException if it is not in force, or later work is in the way
   * @throws UndoIncompleteException if it stops between several commits. Calling it again goes on
   *     from there, as it does after a crash. Two baselines keep what it needs until then
   */
  long undo(long commit);
}
