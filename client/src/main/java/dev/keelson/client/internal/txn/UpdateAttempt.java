package dev.keelson.client.internal.txn;

import dev.keelson.client.ConflictException;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.cache.Copy;
import dev.keelson.client.internal.cache.Cursor;
import dev.keelson.client.internal.cache.Page;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.view.PastReads;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Version;
import dev.keelson.protocol.Write;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * How a {@link Tx} reads. A read looks in the {@link WriteSet}, then among the {@link
 * DeferredReads}, and then at the snapshot, and joins the {@link ReadSet}. The first read of a hot
 * object may reserve it.
 *
 * <p>The view's lock guards it and all its parts. Changes take that through the {@link TxLock}.
 */
public abstract class UpdateAttempt extends Attempt {
  private static final long FRESH_NANOS = 5_000_000;

  /** What the cache has heard just before a transaction begins. */
  public enum Start {
    STALE,
    FRESH,
    /** The grant of its reservation. */
    RESERVED
  }

  final Transactions shared;
  final TxLock lock = new TxLock(viewLock);
  protected final WriteSet writes = new WriteSet();
  final ReadSet readSet;
  final DeferredReads deferred = new DeferredReads();
  final PartialReads partialReads = new PartialReads(this, lock, writes);
  final CommittedValues committed = new Committed();

  /** Null unless it runs the body of an update. */
  @Nullable Reserver reserver;

  private final Start start;
  private boolean refreshed;
  private long refreshedNanos;
  private @Nullable Contention contention;

  UpdateAttempt(
      Transactions shared, Cache cache, long present, Start start, boolean explainsConflicts) {
    super(shared.session, shared.fetcher, cache, present, shared.hotForUpdate());
    this.shared = shared;
    this.start = start;
    this.refreshed = start != Start.STALE;
    this.refreshedNanos = beganNanos;
    readSet = new ReadSet(reads, explainsConflicts ? cache.spares.takeSeenVersions() : null);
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

  /**
   * Has the commit validate an object that was read, even if it is a branch. Whoever has not read a
   * table's definition knows only by an index's roots that its leaves are still maintained.
   */
  public void keepRead(long id) {
    readSet.keep(id);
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

  /** Whether what it has read of this object is a deferred commit's value. */
  public boolean hasReadDeferred(long id) {
    return deferred.contains(id);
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

  /** An update must reserve it all the same. */
  @Override
  final boolean countsAsHot(long id, Need need) {
    return true;
  }

  boolean ranReserved() {
    return start == Start.RESERVED;
  }

  /** Whether the cache has heard from its gateway since the update was called. */
  boolean wasRefreshed() {
    return refreshed;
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

  /** See {@link dev.keelson.client.Transaction#hasRead}. */
  public boolean hasRead(long id) {
    long outer = viewLock.acquire();
    try {
      return reads.contains(id) || deferred.contains(id);
    } finally {
      viewLock.holder = outer;
    }
  }

  @Override
  long slotsThatMustExist(long pageId) {
    return writes.overwritten().maskOf(pageId);
  }

  @Override
  protected @Nullable Long findRoot(String name, long bucket) {
    return partialReads.roots().get(name, bucket);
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

  private final class Committed implements CommittedValues {
    @Override
    public byte @Nullable [] read(long id) {
      return replacedValue(id);
    }

    @Override
    public byte @Nullable [] inspect(long id) {
      UpdateAttempt.super.locate(id, Need.EXISTENCE);
      if (at.length == Cursor.WITHHELD) {
        locateWithheld(id);
      }
      return at.exists() ? at.copyOfValue() : null;
    }

    @Override
    public void tryOnline(Runnable step) {
      UpdateAttempt.this.tryOnline(step);
    }
  }
}
