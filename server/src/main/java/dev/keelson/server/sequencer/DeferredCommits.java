package dev.keelson.server.sequencer;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.TxId;
import dev.keelson.protocol.Version;
import dev.keelson.protocol.Write;
import dev.keelson.server.limits.SequencerLimits;
import dev.keelson.server.wire.Command;
import dev.keelson.server.wire.PeerMessage.Decide;
import dev.keelson.server.wire.Staged;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Commits that are validated and logged, and can no longer abort, but take their numbers later.
 * Until then, updates that read the values which they replace can still commit, ahead of them. The
 * next writer is shown their values at once, so a hot object's changes do not wait for its readers.
 *
 * <p>{@link Reservations} choose when a commit is deferred and when it is numbered, but any time is
 * safe, because of these rules (I12):
 *
 * <ol>
 *   <li>A value is shown only once the entry that defers it is committed.
 *   <li>A commit is numbered after those whose values it was shown.
 *   <li>A commit is deferred only if it read the newest logged value of everything.
 *   <li>A deferred commit is numbered before any later commit, lock or claim on what it read or
 *       wrote, before its client's ids are fenced, and before its staged writes expire or move.
 *   <li>A new leader first numbers them all, since what they read is not logged.
 *   <li>An attempt that is shown a value reads only what it has reserved, and the fourth rule then
 *       covers that too. So even if it is thrown away, it saw the state after some commit.
 * </ol>
 */
final class DeferredCommits {
  /** The log's clock moves by a second at most in one step, so this leaves room to spare. */
  private static final long EXPIRY_MARGIN_MILLIS = 5_000;

  /** How many attempts may be shown one commit's values. */
  private static final int MAX_VIEWERS = 16;

  /** The pages that all of them guard, which one step may have to go through. */
  private static final int MAX_GUARDED_PAGES = 1 << 18;

  /** An attempt that was shown a value which is no longer remembered runs again. */
  private static final int MAX_REMEMBERED = 1024;

  /**
   * What a grant shows.
   *
   * @param batch the last one that defers any of the values
   */
  record Showing(List<Reply.DeferredWrite> writes, long batch) {
    static final Showing NOTHING = new Showing(List.of(), 0);
  }

  private record Numbered(ObjectSet writes, long number) {}

  /**
   * One deferred commit.
   *
   * @param guarded the objects that no later commit may write ahead of it
   * @param predecessors the keys of the earlier ones that must be numbered first
   */
  private record Deferred(
      int gateway,
      Decide request,
      List<Write> values,
      ObjectSet writes,
      List<ObjectSet> guarded,
      long[] predecessors,
      long batch) {
    long key() {
      return request.commit().stageKey();
    }

    boolean guardsAny(ObjectSet objects) {
      return guarded.stream().anyMatch(objects::intersects);
    }

    boolean sharesLaneWith(TxId other) {
      TxId id = request.commit().id();
      return id.client() == other.client() && id.lane() == other.lane();
    }
  }

  private final SpeculativeState speculative;
  private final LoggedWrites loggedWrites;
  private final Consumer<Decide> onNumbered;

  /** By stage key, in the order of the log. */
  private final Long2ObjectLinkedOpenHashMap<Deferred> deferred =
      new Long2ObjectLinkedOpenHashMap<>();

  private final Long2ObjectLinkedOpenHashMap<Numbered> numbered =
      new Long2ObjectLinkedOpenHashMap<>();

  /** By page, at least the slots that they guard, so that most commits need one look at a page. */
  private final Long2LongOpenHashMap guardedSlots = new Long2LongOpenHashMap();

  private int numberedSinceRebuild;

  /** The size of the deferred commits' values. */
  private long bytes;

  /** The pages that the deferred commits guard, counted once for each set that has them. */
  private long guardedPages;

  /** Begins a term by numbering what earlier leaders left deferred. */
  DeferredCommits(
      SpeculativeState speculative, LoggedWrites loggedWrites, Consumer<Decide> onNumbered) {
    this.speculative = speculative;
    this.loggedWrites = loggedWrites;
    this.onNumbered = onNumbered;
    for (Command.Defer left : speculative.ledger().deferred()) {
      loggedWrites.log(left.commit(), left.writes(), left.message(), left.edits(), left.undoes());
    }
  }

  /** Why the deferred values that a commit has read are not current, or null if they are. */
  @Nullable Reply objection(Decide request) {
    List<Version> newer = new ArrayList<>();
    for (Request.DeferredRead read : request.deferredReads()) {
      long id = read.id();
      if (numbered.get(read.key()) instanceof Numbered(ObjectSet writes, long number)
          && writes.contains(id)
          && number >= speculative.changes().completeAfter()) {
        speculative.changes().newest(Ids.page(id), Ids.bit(id), number, Long.MAX_VALUE, newer);
      } else if (!(deferred.get(read.key()) instanceof Deferred one && one.writes.contains(id))) {
        return new Reply.Conflict(newer);
      }
    }
    return newer.isEmpty() ? null : new Reply.Conflict(newer);
  }

  /** Defers a valid commit if the rules and the bounds allow it, and tells whether it did. */
  boolean tryToDefer(int gateway, Decide request) {
    List<Write> values = request.deferrableWrites();
    if (values.isEmpty()
        || !hasRoomToGuard(request.reads().pageCount())
        || deferred.size() >= SequencerLimits.MAX_DEFERRED_COMMITS
        || bytes > SequencerLimits.MAX_DEFERRED_BYTES
        || request.expiryMillis() < speculative.ledger().timeMillis() + EXPIRY_MARGIN_MILLIS / 2
        || !hasReadNewest(request)) {
      return false;
    }
    speculative.log(
        new Command.Defer(
            request.commit(),
            request.unstaged(),
            request.message(),
            request.edits(),
            request.undoes()));
    ObjectSet writes = writesOf(request.commit());
    long[] predecessors =
        deferred.values().stream()
            .filter(earlier -> precedes(earlier, request, writes))
            .mapToLong(Deferred::key)
            .toArray();
    Deferred one =
        new Deferred(
            gateway, request, values, writes, new ArrayList<>(), predecessors, speculative.batch());
    deferred.put(one.key(), one);
    bytes += Staged.weightOf(values);
    guard(one, writes);
    guard(one, request.reads());
    return true;
  }

  /** Numbers the commit if it is deferred, and tells whether it is or has lately been. */
  boolean number(Decide request) {
    long key = request.commit().stageKey();
    if (deferred.get(key) instanceof Deferred one) {
      number(one);
    }
    return numbered.containsKey(key);
  }

  /** Numbers those that must come before a commit that is not deferred. Tells if there were any. */
  boolean numberPredecessors(Decide request) {
    if (deferred.isEmpty()) {
      return false;
    }
    Command.Commit commit = request.commit();
    ObjectSet writes =
        mayBeGuarded(commit.written()) || mayBeGuarded(commit.deleted())
            ? writesOf(commit)
            : ObjectSet.EMPTY;
    return numberAll(one -> precedes(one, request, writes));
  }

  /** Numbers those that a lock or a claim on these objects would have kept out. */
  void numberTouching(ObjectSet objects) {
    numberAll(one -> one.guardsAny(objects));
  }

  /** Numbers those that a fence of this id would cover, or that might be taken for it. */
  void numberInLaneOf(TxId id) {
    numberAll(one -> one.sharesLaneWith(id));
  }

  void numberAll() {
    numberAll(_ -> true);
  }

  /** The newest deferred values of what a writer has reserved, which is guarded from now on. */
  Showing show(Request.Reserve reserve) {
    if (!reserve.defers() || deferred.isEmpty()) {
      return Showing.NOTHING;
    }
    Map<Long, Reply.DeferredWrite> newest = new TreeMap<>();
    for (Deferred one : deferred.values()) {
      for (Write write : one.values) {
        if (reserve.covers(write.id())) {
          newest.put(write.id(), new Reply.DeferredWrite(one.key(), write));
        }
      }
    }
    Collection<Reply.DeferredWrite> writes = newest.values();
    List<Deferred> shown =
        writes.stream()
            .map(Reply.DeferredWrite::key)
            .distinct()
            .map(key -> deferred.get((long) key))
            .toList();
    if (Staged.weightOf(writes.stream().map(Reply.DeferredWrite::write).toList())
            > SequencerLimits.MAX_SHOWN_BYTES
        || !hasRoomToGuard((long) shown.size() * reserve.pageCount())
        || shown.stream().anyMatch(one -> one.guarded.size() > 2 * MAX_VIEWERS)) {
      shown.forEach(this::number);
      return Showing.NOTHING;
    }
    long batch = 0;
    for (Deferred one : shown) {
      guard(one, reserve.shared());
      guard(one, reserve.exclusive());
      batch = Math.max(batch, one.batch);
    }
    return new Showing(List.copyOf(writes), batch);
  }

  /** Numbers those whose staged writes would soon expire. */
  void step() {
    long soon = speculative.ledger().timeMillis() + EXPIRY_MARGIN_MILLIS;
    numberAll(one -> one.request.expiryMillis() < soon);
  }

  private static ObjectSet writesOf(Command.Commit commit) {
    long[] ids = Arrays.copyOf(commit.written(), commit.written().length + commit.deleted().length);
    System.arraycopy(commit.deleted(), 0, ids, commit.written().length, commit.deleted().length);
    return ObjectSet.of(ids);
  }

  private static boolean precedes(Deferred earlier, Decide request, ObjectSet writes) {
    for (Request.DeferredRead read : request.deferredReads()) {
      if (read.key() == earlier.key()) {
        return true;
      }
    }
    return earlier.sharesLaneWith(request.commit().id())
        || (writes.pageCount() > 0 && earlier.guardsAny(writes));
  }

  private boolean hasReadNewest(Decide request) {
    Map<Long, Long> newestKeys = new TreeMap<>();
    for (Deferred one : deferred.values()) {
      if (one.sharesLaneWith(request.commit().id())) {
        return false;
      }
      for (Write write : one.values) {
        if (request.reads().contains(write.id())) {
          newestKeys.put(write.id(), one.key());
        } else if (write.kind() == Write.Kind.DELETE && request.blind().contains(write.id())) {
          return false;
        }
      }
    }
    request.deferredReads().forEach(read -> newestKeys.remove(read.id(), read.key()));
    return newestKeys.isEmpty();
  }

  private boolean mayBeGuarded(long[] ids) {
    for (long id : ids) {
      if ((guardedSlots.get(Ids.page(id)) & Ids.bit(id)) != 0) {
        return true;
      }
    }
    return false;
  }

  private boolean hasRoomToGuard(long pages) {
    return guardedPages + pages <= MAX_GUARDED_PAGES;
  }

  private void guard(Deferred one, ObjectSet objects) {
    guardedPages += objects.pageCount();
    one.guarded.add(objects);
    addGuardedSlots(objects);
  }

  private void addGuardedSlots(ObjectSet objects) {
    for (int i = 0; i < objects.pageCount(); i++) {
      guardedSlots.mergeLong(objects.page(i), objects.mask(i), (old, more) -> old | more);
    }
  }

  private boolean numberAll(Predicate<Deferred> which) {
    List<Deferred> chosen = List.of();
    for (Deferred one : deferred.values()) {
      if (which.test(one)) {
        chosen = chosen.isEmpty() ? new ArrayList<>() : chosen;
        chosen.add(one);
      }
    }
    chosen.forEach(this::number);
    return !chosen.isEmpty();
  }

  /** Numbers it unless that has been done, after the earlier ones that must come first. */
  private void number(Deferred one) {
    if (!deferred.containsKey(one.key())) {
      return;
    }
    for (long key : one.predecessors) {
      if (deferred.get(key) instanceof Deferred earlier) {
        number(earlier);
      }
    }
    deferred.remove(one.key());
    bytes -= Staged.weightOf(one.values);
    guardedPages -= one.guarded.stream().mapToLong(ObjectSet::pageCount).sum();
    loggedWrites.commit(one.gateway, one.request);
    numbered.put(one.key(), new Numbered(one.writes, speculative.ledger().commitNumber()));
    if (numbered.size() > MAX_REMEMBERED) {
      numbered.removeFirst();
    }
    if (++numberedSinceRebuild > deferred.size()) {
      numberedSinceRebuild = 0;
      guardedSlots.clear();
      deferred.values().forEach(left -> left.guarded.forEach(this::addGuardedSlots));
    }
    onNumbered.accept(one.request);
  }
}
