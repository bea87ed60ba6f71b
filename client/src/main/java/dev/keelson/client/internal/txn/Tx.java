package dev.keelson.client.internal.txn;

import dev.keelson.client.Commit;
import dev.keelson.client.ConflictException;
import dev.keelson.client.DatabaseReplacedException;
import dev.keelson.client.EditingSession;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.LimitExceededException;
import dev.keelson.client.NoSuchObjectException;
import dev.keelson.client.OpenTransaction;
import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.client.View;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.cache.Copy;
import dev.keelson.client.internal.cache.Cursor;
import dev.keelson.client.internal.cache.Page;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.cache.ReservedRoots;
import dev.keelson.client.internal.session.Caller;
import dev.keelson.client.internal.txn.CommitHook.LateWrites;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.client.internal.view.PastReads;
import dev.keelson.client.internal.view.Roots;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.NodeStatus;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Version;
import dev.keelson.protocol.Write;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An attempt that also writes, and that commits only if all that it read is still current. A read
 * looks in the {@link WriteSet}, then among the {@link DeferredReads}, and then at the snapshot,
 * and joins the {@link ReadSet}. A write goes through the {@link Writer}.
 *
 * <p>The view's lock guards it and all its parts. Changes take that through the {@link TxLock}.
 */
public class Tx extends Attempt implements OpenTransaction, ReservedRoots.Writer {
  private static final long FRESH_NANOS = 5_000_000;
  private static final long LONGEST_LOST_NANOS = Limits.RESERVATION_LIFE_MILLIS * 1_000_000L;

  /** What the cache has heard just before a transaction begins. */
  public enum Start {
    STALE,
    FRESH,
    /** The grant of its reservation. */
    RESERVED
  }

  protected final WriteSet writes = new WriteSet();
  final ReadSet readSet;
  final DeferredReads deferred = new DeferredReads();

  final Transactions shared;
  private final TxLock lock = new TxLock(viewLock);
  private final PartialReads partialReads = new PartialReads(this, lock, writes);
  private final CommittedValues committed = new Committed();
  private final CommitHook hook;
  private final WriteProtection protection;
  private final Writer writer;

  private final Start start;
  private boolean refreshed;
  private long refreshedNanos;
  private @Nullable Reserver reserver;
  private @Nullable Placement placement;
  private @Nullable AreaChoice areas;
  private @Nullable Contention contention;
  private NodeStatus.@Nullable Releases releases;
  String message = "";
  private boolean over;

  /**
   * Begins where the cache stands.
   *
   * @param explainsConflicts whether a {@link ConflictException} may reach the application
   */
  public Tx(
      Transactions shared, Cache cache, long present, Start start, boolean explainsConflicts) {
    super(shared.session, shared.fetcher, cache, present, shared.hotForUpdate());
    this.shared = shared;
    this.start = start;
    this.refreshed = start != Start.STALE;
    this.refreshedNanos = beganNanos;
    readSet = new ReadSet(reads, explainsConflicts ? cache.spares.takeSeenVersions() : null);
    protection = new WriteProtection(shared.guard, this, writes, committed);
    hook = shared.hooks.apply(this);
    writer = new Writer(this, lock, writes, readSet, deferred, protection, hook);
  }

  public final CommitHook hook() {
    return hook;
  }

  /** For the writes that only the library makes. */
  public final Writer system() {
    return writer;
  }

  final Contention contention() {
    if (contention == null) {
      contention =
          new Contention(
              hotReads,
              shared.warmForUpdate(),
              writes.ids(),
              reserver,
              session.platform,
              branch -> lock.run(() -> readSet.markBranch(branch)));
    }
    return contention;
  }

  @Override
  public void locate(long id, Need need) {
    checkIntact();
    try {
      locateAndNote(id, need);
    } catch (Error e) {
      lock.poisonedBy = e;
      throw e;
    }
  }

  /** Reads an object as it is committed: beneath all writes, and never as a deferred value. */
  protected void locateCommitted(long id, Need need) {
    change(
        () -> {
          if (deferred.isActive()) {
            locateBeside(id, Need.VERSION);
          }
          super.locate(id, need);
          if (hotReads.contains(id)) {
            deferred.onNumberWanted();
          }
        });
  }

  private void locateAndNote(long id, Need need) {
    partialReads.onRead(id);
    Write write = writes.get(id);
    if (write == null || (need.readsBeneathOwnWrite() && !writes.created().contains(id))) {
      if (deferred.isActive()) {
        locateBeside(id, need);
      } else if (need == Need.READ && write != null && reads.contains(id)) {
        locateRewritten(id);
      } else {
        super.locate(id, need);
      }
      if (need == Need.VERSION && hotReads.contains(id)) {
        deferred.onNumberWanted();
      }
      return;
    }
    checkOpen();
    if (need == Need.VERSION) {
      at.pointAt(Copy.NEVER_USED);
    } else {
      pointAt(write);
    }
  }

  /** An object that has been read and written needs no fetch to be written again. */
  private void locateRewritten(long id) {
    checkOpen();
    turnTo(id);
    if (!isCached(id, Need.READ)) {
      at.pointAtUnseen();
    }
    countHit(id);
  }

  /** A large value is always patched, and must be located for its length. */
  @Override
  protected boolean tryToNoteRead(long id, Page holder) {
    checkIntact();
    try {
      partialReads.onDecodedRead(id);
      return writes.get(id) == null
          && (!deferred.isActive()
              || (deferred.find(id) == null && deferred.allows(id, snapshot())))
          && !holder.isPatched(Ids.slot(id))
          && (!readSet.keepsVersions()
              || reads.contains(id)
              || holder.find(Ids.slot(id), snapshot(), at))
          && super.tryToNoteRead(id, holder);
    } catch (Error e) {
      lock.poisonedBy = e;
      throw e;
    }
  }

  /** Runs a {@code read} that its body makes. */
  protected <T extends @Nullable Object> T readNested(Function<View, T> body) {
    // No reservation helps so long a body, which may be waiting for a change that it cannot see.
    if (!moveToPresent() && computeNanos() >= LONGEST_LOST_NANOS) {
      throw interrupt();
    }
    return new NestedRead(this).<T>run(body);
  }

  /** Tells whether all that was read is still current. */
  protected final boolean moveToPresent() {
    long outer = viewLock.acquire();
    try {
      checkOpen();
      checkIntact();
      return renewPresent();
    } finally {
      viewLock.holder = outer;
    }
  }

  /** Runs a step that changes what the transaction has read or written. */
  public final void change(Runnable step) {
    lock.run(step);
  }

  public final <T> T locked(Supplier<T> step) {
    return lock.call(step);
  }

  @Override
  protected boolean isBroken() {
    return lock.poisonedBy != null;
  }

  protected final void checkIntact() {
    lock.checkIntact();
  }

  @Override
  public long create(byte[] value) {
    return create(value, 0);
  }

  @Override
  public long create(byte[] value, long near) {
    return lock.call(
        () -> {
          WriteSet.checkSize(value);
          long id = writer.create(placement().near(near, value.length), value);
          areas().onCreated(id, near);
          return id;
        });
  }

  @Override
  public long createApart(byte[] value) {
    return createApart(value, 0);
  }

  @Override
  public long createApart(byte[] value, long near) {
    return lock.call(
        () -> {
          WriteSet.checkSize(value);
          long id = writer.create(placement().apart(near, value.length), value);
          areas().onCreated(id, near);
          return id;
        });
  }

  /** Creates an object under an id of the caller's choice, in a page that has been handed out. */
  public void createAt(long id, byte[] value) {
    change(
        () -> {
          if (version(id) != 0) {
            throw new KeelsonException(
                "Object " + id + " cannot be restored: its id has been used");
          }
          writer.create(id, value);
        });
  }

  /** The same without asking the cluster, for an id that nobody else has been given. */
  protected void createAtSpare(long id, byte[] value) {
    change(
        () -> {
          checkOpen();
          readAsUnused(id);
          writer.create(id, value);
        });
  }

  @Override
  public void put(long id, byte[] value) {
    writer.replace(id, Write.Kind.PUT, value);
  }

  @Override
  public void overwrite(long id, byte[] value) {
    writer.overwrite(id, value);
  }

  @Override
  public void delete(long id) {
    writer.replace(id, Write.Kind.DELETE, WriteSet.NO_VALUE);
  }

  @Override
  public void setRoot(String name, long id) {
    Roots.checkName(name);
    protection.checkSetRoot(name);
    if (!isObject(id)) {
      throw new NoSuchObjectException(id + " is not an object's id");
    }
    changeRoot(name, id);
  }

  /** Sets or, given null, removes any root, including those that an application must not. */
  public void restoreRoot(String name, @Nullable Long id) {
    changeRoot(name, id);
  }

  @Override
  public void removeRoot(String name) {
    protection.checkRemoveRoot(name);
    changeRoot(name, null);
  }

  @Override
  public void allowReserved() {
    protection.lift();
  }

  @Override
  public void setMessage(String text) {
    if (text.length() > Limits.MESSAGE_CHARS) {
      throw new LimitExceededException(
          "A commit's message has at most %d characters, not %d"
              .formatted(Limits.MESSAGE_CHARS, text.length()));
    } else if (!StandardCharsets.UTF_8.newEncoder().canEncode(text)) {
      throw new IllegalArgumentException("A commit's message must be text");
    }
    long outer = viewLock.acquire();
    try {
      checkOpen();
      message = text;
    } finally {
      viewLock.holder = outer;
    }
  }

  @Override
  public long commit() {
    shared.bodies.checkOutside("commit");
    long outer = viewLock.acquire();
    try {
      checkOpen();
      try {
        checkAreas();
        boolean isUnfinished = hook.hasWork(); // It may have to read.
        endBy(fetcher.newDeadline());
        if (isUnfinished) {
          return commitWith(hook.takeLateWrites());
        }
      } catch (RuntimeException | Error e) {
        end(false);
        throw e;
      }
      long number = tryCommit(null).orElseThrow(this::conflict);
      shared.refiller.awaitOwnWork(deadline());
      return number;
    } finally {
      viewLock.holder = outer;
    }
  }

  /** Commits in an update, which can lose on the hook's writes and run again. */
  private long commitWith(LateWrites late) {
    checkIntact();
    while (!isKnownStale()) {
      BodyEffects effects = BodyEffects.of(this, late);
      Runner.Result<Boolean> result = shared.runner.update(cache, effects::repeatIn);
      if (result.value()) {
        sharePages();
        end(false); // The update has counted the commit.
        return result.commitNumber();
      }
      catchUp(); // It passes a change to other names in a bucket of roots.
    }
    throw conflict();
  }

  /** Makes the changes that are no part of the body: these, and what the hook derives. */
  public void finish(LateWrites late) {
    late.applyIn(this);
    hook.finish();
    if (readSet.hasBranches() && !deferred.isActive() && !writes.isEmpty() && !wasInterrupted()) {
      change(
          () -> {
            ObjectSet removed = readSet.removeBranches(writes.ids());
            conflicts.removeIf(newer -> removed.contains(newer.id()));
          });
    }
  }

  /**
   * Has the commit validate an object that was read, even if it is a branch. Whoever has not read a
   * table's definition knows only by an index's roots that its leaves are still maintained.
   */
  public void keepRead(long id) {
    readSet.keep(id);
  }

  /** Does without the hook from now on, for code that makes its writes itself. */
  public void bypassHook() {
    hook.disable();
    protection.lift();
  }

  /** How far the cluster's upgrade has come. Null in an offline edit. */
  public NodeStatus.@Nullable Releases releases() {
    checkOpen();
    if (releases == null) {
      fetcher.readIndex(cache, deadline()); // A node gives its status from its own ledger.
      releases =
          new Caller(session, deadline())
              .call(cache, new Request.Admin.Status(), Reply.Status.class)
              .status()
              .releases();
    }
    return releases;
  }

  /** Whether a write that the view sees, and that is not committed, has deleted the object. */
  public static boolean hasUncommittedDeletion(View view, long id) {
    if (!(view instanceof BaseView own) || !isObject(id)) {
      return false;
    }
    long outer = own.viewLock.acquire();
    try {
      own.locate(id, Need.VALUE);
      return !own.at.exists() && !own.at.isNumbered();
    } finally {
      own.viewLock.holder = outer;
    }
  }

  /** Its last write of an object. The caller holds the view's lock. */
  public final @Nullable Write writeOf(long id) {
    return writes.get(id);
  }

  public final boolean hasWritten(long id) {
    return lock.call(() -> writes.ids().contains(id));
  }

  public final boolean hasCreated(long id) {
    return lock.call(() -> writes.created().contains(id));
  }

  /** Reads the value beneath this transaction's own write. */
  public byte @Nullable [] replacedValue(long id) {
    return lock.call(
            () -> {
              if (!deferred.isActive()) {
                super.locate(id, Need.VALUE);
              } else {
                locateBeside(id, Need.VALUE);
              }
              return Optional.ofNullable(at.exists() ? at.copyOfValue() : null);
            })
        .orElse(null);
  }

  /** Like {@link #replacedValue} for any object, and without reading it. */
  protected byte @Nullable [] inspectValue(long id) {
    return deferred.find(id) instanceof Write write ? write.value() : committed.inspect(id);
  }

  /** Whether a write that it sees, and that has no commit number yet, is of this object. */
  protected boolean hasUncommittedWrite(long id) {
    return writes.ids().contains(id) || deferred.find(id) != null;
  }

  /** The objects whose values its body may have been given. */
  protected PageMasks objectsSeen() {
    PageMasks seen = new PageMasks();
    seen.addAll(allReads());
    return seen;
  }

  /**
   * Notes reads whose change ends the update instead of running it again. A later attempt does not
   * queue for them, since it would wait for the very commits that end it.
   */
  public void setPreconditions(PageMasks objects) {
    readSet.setPreconditions(objects);
  }

  /** The version that a write will replace, unless it is blind or may follow a deferred commit. */
  public OptionalLong versionReplacedBy(long id) {
    return lock.call(
        () ->
            !deferred.isActive() && reads.contains(id) && !writes.created().contains(id)
                ? OptionalLong.of(inspectVersion(id))
                : OptionalLong.empty());
  }

  /** The objects and buckets of roots that it has written so far. */
  public ObjectSet writtenIds() {
    return writes.ids().toSet();
  }

  public String message() {
    return message;
  }

  /** Like {@link #setMessage} for the joined messages of a session, which may be longer. */
  public void setJoinedMessage(String text) {
    message = text;
  }

  @Override
  public boolean isDoomed() {
    long outer = viewLock.acquire();
    try {
      checkOpen();
      try {
        return isBroken() || isKnownStale() || !catchUp();
      } catch (DatabaseReplacedException e) {
        return true;
      }
    } finally {
      viewLock.holder = outer;
    }
  }

  @Override
  public void abort() {
    long outer = viewLock.acquire();
    try {
      closeReading();
      end(false);
    } finally {
      viewLock.holder = outer;
    }
  }

  /** Only the application closes one, so nothing looks at what it read after this. */
  @Override
  public void close() {
    long outer = viewLock.acquire();
    try {
      abort();
      if (!isBroken()) {
        readSet.recycle(cache);
      }
    } finally {
      viewLock.holder = outer;
    }
  }

  /** One that is free to advance and cannot do so cannot commit, so it needs no old versions. */
  @Override
  public boolean needsPin(long nowNanos) {
    return standsStill() && super.needsPin(nowNanos);
  }

  /** Lets the attempt reserve hot objects as it meets them. Only the body of an update may. */
  void reserveThrough(Reserver reserver) {
    this.reserver = reserver;
    deferred.begin(
        reserver.reservation() instanceof Reservation held ? held.deferredValues() : null);
  }

  /** Notes that the attempt has lost, if it has read something that these values replace. */
  void onReplacedBy(DeferredValues values) {
    values
        .ids()
        .toSet()
        .forEach(
            id -> {
              if (reads.contains(id)) {
                lostWithoutNumber.add(id);
              }
            });
  }

  /** What was read at the snapshot, and what was read of the deferred values. */
  PageMasks allReads() {
    return deferred.plus(reads);
  }

  boolean defers() {
    return reserver != null && reserver.defers(this);
  }

  @Override
  boolean restsOnDeferredValues() {
    return !deferred.isEmpty();
  }

  @Override
  protected void beforeShowingNumber() {
    deferred.onNumberWanted();
    if (deferred.isActive()) {
      leaveDeferredValues();
    }
  }

  @Override
  void refresh(PageMasks objects) {
    super.refresh(deferred.notDeferred(objects));
  }

  /**
   * Ends a transaction whose reading has ended. Returns its commit number, which is {@link
   * Commit#NONE} if it wrote nothing, or empty after a conflict.
   */
  OptionalLong tryCommit(@Nullable Reservation reservation) {
    OptionalLong number = OptionalLong.empty();
    try {
      checkIntact();
      if (writes.isEmpty()) {
        if (!isKnownStale() && !restsOnDeferredValues() && catchUp()) {
          if (reads.pageCount() > 0) {
            shared.locks.checkNoneExpired(this);
            shared.claims.checkNoneBroken(this);
          }
          number = OptionalLong.of(Commit.NONE);
        }
      } else {
        advance(false);
        if (!isKnownStale()) {
          do {
            number = shared.committer.commit(this, reservation);
          } while (number.isEmpty() && movesPastConflicts());
        }
      }
      return number;
    } finally {
      end(number.isPresent());
    }
  }

  private boolean movesPastConflicts() {
    if (conflicts.isEmpty() || !conflicts.stream().allMatch(newer -> isReadInPart(newer.id()))) {
      return false;
    }
    conflicts.clear();
    return catchUp();
  }

  boolean writesHotObject() {
    return (hotReads.pageCount() > 0 && writes.ids().intersects(hotReads.toSet()))
        || writes.ids().intersects(shared.hotForUpdate())
        || (lostWithoutNumber.pageCount() > 0
            && writes.ids().intersects(lostWithoutNumber.toSet()));
  }

  /** Whether it runs again under the reservation of a distant or long update. */
  boolean isInRound() {
    return reserver != null && reserver.reservation() instanceof Reservation held && held.isSlow();
  }

  /** Makes a call whose time is not the body's own. */
  <T extends @Nullable Object> T waitingFor(Supplier<T> call) {
    long startNanos = session.platform.nanoTime();
    T result = call.get();
    waitedNanos += session.platform.nanoTime() - startNanos;
    return result;
  }

  boolean ranReserved() {
    return start == Start.RESERVED;
  }

  /** Whether the cache has heard from its gateway since the update was called. */
  boolean wasRefreshed() {
    return refreshed;
  }

  @Override
  boolean wasEmpty(long page) {
    return placement != null && placement.wasEmpty(page);
  }

  /** Lets later transactions create objects beside this one's, although it will not commit. */
  protected void sharePages() {
    if (placement != null) {
      placement.end(true);
      placement = null;
    }
  }

  /** Reads which of these objects do not exist, without fetching large values. */
  public List<Long> findAbsent(long[] ids) {
    PageMasks wanted = new PageMasks();
    Arrays.stream(ids).forEach(wanted::add);
    return lock.call(
        () -> {
          prefetchVersions(wanted);
          return Arrays.stream(ids)
              .filter(
                  id -> {
                    if (writes.get(id) instanceof Write write) {
                      return write.kind() == Write.Kind.DELETE;
                    }
                    locate(id, Need.VERSION);
                    return !at.exists();
                  })
              .boxed()
              .toList();
        });
  }

  /** Points at an object without reading it. */
  protected Cursor inspect(long id) {
    locate(id, Need.EXISTENCE);
    return at;
  }

  /** The object's version at the snapshot, without reading it. */
  long inspectVersion(long id) {
    super.locate(id, Need.EXISTENCE);
    return at.number();
  }

  /** Reads a slot of this client's own page. The body never sees it, so it need not be reserved. */
  boolean readIfUnused(long id) {
    return (deferred.isActive() ? deferred.bypass(() -> storedVersion(id)) : storedVersion(id))
        == 0;
  }

  /** Reads a slot of a page that is known to be empty. */
  void readAsUnused(long id) {
    at.pointAt(Copy.NEVER_USED);
    onFirstRead(id);
    reads.add(id);
  }

  /** What to throw from an attempt that has lost. */
  protected KeelsonException lost() {
    if (!isKnownStale() && wasInterrupted()) {
      return super.stuck();
    }
    return conflicts.isEmpty()
        ? new KeelsonException(
            "This attempt met a commit that has no number yet, so its body will run again")
        : conflict();
  }

  ConflictException conflict() {
    Version newer = conflicts.getFirst();
    long versionRead = readSet.versionOf(newer.id(), snapshot());
    return new ConflictException(newer.id(), versionRead, newer.number());
  }

  @Override
  protected void onFirstRead(long id) {
    readSet.onFirstRead(id, at);
  }

  @Override
  public boolean hasRead(long id) {
    long outer = viewLock.acquire();
    try {
      return reads.contains(id) || deferred.contains(id);
    } finally {
      viewLock.holder = outer;
    }
  }

  /** Tells of each id that the written objects hold, or that has been given a root's name. */
  public void forEachReference(EditingSession.References references, LongConsumer told) {
    long outer = viewLock.acquire();
    try {
      for (Write write : writes.inOrder()) {
        if (isObject(write.id()) && write.kind() != Write.Kind.DELETE) {
          references.forEach(write.value().clone(), told);
        }
      }
      partialReads.roots().forEachNewTarget(told);
    } finally {
      viewLock.holder = outer;
    }
  }

  @Override
  long slotsThatMustExist(long pageId) {
    return writes.overwritten().maskOf(pageId);
  }

  @Override
  protected @Nullable Long findRoot(String name) {
    checkOpen();
    return partialReads.roots().get(name);
  }

  /** Only where a conflict would reach the application. The body of an update just runs again. */
  private boolean readsInPart() {
    return readSet.keepsVersions() && reserver == null;
  }

  /** Reads an object, so that a change which leaves one part of it alone need be no conflict. */
  public final <T> T readInPart(
      long id, Supplier<T> read, Function<T, Optional<PartialReads.Part>> partOf) {
    return lock.call(
        () -> readsInPart() ? partialReads.read(id, hasRead(id), read, partOf) : read.get());
  }

  @Override
  boolean isReadInPart(long id) {
    return readsInPart() && partialReads.contains(id);
  }

  @Override
  boolean partsAreUnchanged(List<Version> changed, long number, boolean willMove) {
    Map<Long, byte @Nullable []> later = new HashMap<>();
    try {
      new PastReads(session, fetcher, cache, this::deadline)
          .objects(number, changed.stream().mapToLong(Version::id).toArray())
          .forEach((id, copy) -> later.put(id, copy.value()));
    } catch (SnapshotTooOldException e) {
      return false;
    }
    return partialReads.areUnchanged(changed, later::get, willMove);
  }

  /** Another thread may ask before the constructor has set the field. */
  @Override
  public boolean wantsLaterPages() {
    return deferred == null || !deferred.isActive();
  }

  @Override
  boolean gainsByAdvancing() {
    return !restsOnDeferredValues();
  }

  @Override
  protected boolean movesForHotObject(long id) {
    if (reserver != null && reserver.reservesAfterBody()) {
      return false;
    } else if (reserver == null || !reserver.reserveForHotRead(id)) {
      boolean fresh = refreshed && session.platform.nanoTime() - refreshedNanos <= FRESH_NANOS;
      if (fresh
          || deferred.isActive()
          || (reserver != null
              && reserver.reservation() instanceof Reservation held
              && held.covers(id))) {
        return false;
      }
      fetcher.refresh(cache, id, deadline());
    }
    refreshed = true;
    refreshedNanos = session.platform.nanoTime();
    return true;
  }

  @Override
  boolean hasBody() {
    return reserver != null;
  }

  @Override
  KeelsonException stuck() {
    return lost();
  }

  /** Reads an object's deferred value or, if it has none, its version at the snapshot. */
  private void locateBeside(long id, Need need) {
    if (need != Need.EXISTENCE && deferred.find(id) instanceof Write write) {
      checkOpen();
      if (need == Need.VERSION) {
        deferred.onNumberWanted();
        leaveDeferredValues();
        super.locate(id, need);
        return;
      }
      if (!deferred.contains(id)) {
        readSet.count(1);
        deferred.add(id);
        noteHotRead(id);
      }
      pointAt(write);
      return;
    }
    super.locate(id, need);
    if (need != Need.EXISTENCE && deferred.isActive() && !deferred.allows(id, at.number())) {
      leaveDeferredValues();
    }
  }

  private void leaveDeferredValues() {
    if (!deferred.tryToLeave(lostWithoutNumber)) {
      throw lost();
    }
  }

  private void pointAt(Write write) {
    at.pointAtUnnumbered(write.kind() == Write.Kind.DELETE ? null : write.value());
  }

  protected void changeRoot(String name, @Nullable Long id) {
    change(
        () -> {
          checkOpen();
          partialReads.roots().set(name, id);
        });
  }

  private Placement placement() {
    checkOpen();
    if (placement == null) {
      placement = new Placement(this);
    }
    return placement;
  }

  protected final AreaChoice areas() {
    if (areas == null) {
      areas = new AreaChoice(this);
    }
    return areas;
  }

  /** Follows the body. See {@link AreaChoice#check}. */
  protected final void checkAreas() {
    if (areas != null) {
      lock.run(areas::check);
    }
  }

  private void end(boolean committed) {
    endReading();
    if (over) {
      return;
    }
    over = true;
    if (placement != null) {
      placement.end(committed);
    }
    if (committed) {
      session.counters.onCommit();
    }
  }

  private final class Committed implements CommittedValues {
    @Override
    public byte @Nullable [] read(long id) {
      return replacedValue(id);
    }

    @Override
    public byte @Nullable [] inspect(long id) {
      Tx.super.locate(id, Need.EXISTENCE);
      if (at.length == Cursor.WITHHELD) {
        locateWithheld(id);
      }
      return at.exists() ? at.copyOfValue() : null;
    }

    @Override
    public boolean canFetch() {
      return !isOffline();
    }
  }
}
