package dev.keelson.client.internal.txn;

import dev.keelson.client.AccessDeniedException;
import dev.keelson.client.Commit;
import dev.keelson.client.ConflictException;
import dev.keelson.client.DatabaseReplacedException;
import dev.keelson.client.EditingSession;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.LimitExceededException;
import dev.keelson.client.NoSuchObjectException;
import dev.keelson.client.OpenTransaction;
import dev.keelson.client.Transaction;
import dev.keelson.client.View;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.cache.Page;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.cache.ReservedRoots;
import dev.keelson.client.internal.session.Caller;
import dev.keelson.client.internal.txn.CommitHook.LateWrites;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.client.internal.view.Roots;
import dev.keelson.protocol.Areas;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.NodeStatus;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Rights;
import dev.keelson.protocol.Undoes;
import dev.keelson.protocol.Write;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A transaction that can write: the application's calls, and its end. It commits only if all that
 * it has read as an {@link UpdateAttempt} is still current. Its writes go through the {@link
 * Writer}, new objects get their ids from the {@link Placement}, and the {@link CommitHook} adds
 * what follows from them.
 */
public class Tx extends UpdateAttempt implements OpenTransaction, ReservedRoots.Writer {
  private static final long LONGEST_LOST_NANOS = Limits.RESERVATION_LIFE_MILLIS * 1_000_000L;

  private final CommitHook hook;
  private final WriteProtection protection;
  private final Writer writer;

  private @Nullable Placement placement;
  private @Nullable AreaChoice areas;
  private NodeStatus.@Nullable Releases releases;
  String message = "";
  List<String> editNames = List.of();
  Undoes undoes = Undoes.NOTHING;
  boolean needsUndoes;

  /** The attempts of an update share these. */
  Refusals refusals = new Refusals();

  private boolean over;

  /** Null unless a body of an editing session is running. */
  private @Nullable GivenValues given;

  private boolean readsUnseen;

  /**
   * Begins where the cache stands.
   *
   * @param explainsConflicts whether a {@link ConflictException} may reach the application
   */
  public Tx(
      Transactions shared, Cache cache, long present, Start start, boolean explainsConflicts) {
    super(shared, cache, present, start, explainsConflicts);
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

  /** Whether it is never committed, and its writes are shown over other snapshots. */
  protected boolean isEdit() {
    return false;
  }

  /** A reference that it adds leads to an object that had been created by this commit. */
  protected void onTargetFound(long target, long version) {}

  /** Runs a {@code read} that its body makes. */
  protected <T extends @Nullable Object> T readNested(Function<View, T> body) {
    // No reservation helps so long a body, which may be waiting for a change that it cannot see.
    if (!moveToPresent() && computeNanos() >= LONGEST_LOST_NANOS) {
      throw interrupt();
    }
    return new NestedRead(this).<T>run(body);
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
          long id = writer.create(placementFor(value).near(near, value.length), value);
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
          long id = writer.create(placementFor(value).apart(near, value.length), value);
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
    if (given instanceof GivenValues values && !cache.format.mayBePart(value, 0, value.length)) {
      lock.run(() -> values.checkPlainPut(id));
    }
    putMadeFromStored(id, value);
  }

  /** Puts a value that the caller has made from the one that it replaces. */
  public final void putMadeFromStored(long id, byte[] value) {
    writer.replace(id, Write.Kind.PUT, value);
  }

  /** Runs a body of an editing session, whose plain puts need {@link GivenValues}. */
  public final void runSessionsBody(Consumer<Transaction> body) {
    lock.run(() -> given = new GivenValues(writes));
    try {
      body.accept(this);
    } finally {
      given = null;
    }
  }

  /** For a call by which the program says that it replaces whatever is stored. */
  public static void allowPlainPut(Transaction transaction, long id) {
    if (transaction instanceof Tx tx && tx.given != null) {
      tx.lock.run(() -> tx.onGiven(id));
    }
  }

  /** Makes reads on which it rests, but whose values its body is not given. */
  public final <T extends @Nullable Object> T readingUnseen(Supplier<T> reads) {
    long outer = viewLock.acquire();
    boolean wasUnseen = readsUnseen;
    try {
      readsUnseen = true;
      return reads.get();
    } finally {
      readsUnseen = wasUnseen;
      viewLock.holder = outer;
    }
  }

  /** Whether the body gets the value that is being read. */
  protected boolean isReadByBody() {
    return !readsUnseen;
  }

  protected final void onGiven(long id) {
    if (given != null && isReadByBody()) {
      given.add(id);
    }
  }

  /** A nested read shows none of the uncommitted writes, which a put of its value would undo. */
  protected final void onGivenCommitted(long id) {
    if (given != null && !hasUncommittedWrite(id)) {
      onGiven(id);
    }
  }

  @Override
  public void locate(long id, Need need) {
    super.locate(id, need);
    if (need == Need.VALUE) {
      onGiven(id);
    }
  }

  @Override
  protected void locateCommitted(long id, Need need) {
    super.locateCommitted(id, need);
    if (need == Need.VALUE) {
      onGivenCommitted(id);
    }
  }

  @Override
  protected boolean tryToNoteRead(long id, Page holder) {
    return given == null && super.tryToNoteRead(id, holder);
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

  /** Does without the hook from now on, for code that makes its writes itself. */
  public void bypassHook() {
    hook.disable();
    protection.lift();
  }

  /** How far the cluster's upgrade has come. Null in an offline edit, and for a group. */
  public NodeStatus.@Nullable Releases releases() {
    checkOpen();
    if (releases == null) {
      fetcher.readIndex(cache, deadline()); // A node gives its status from its own ledger.
      if (cache.knownRights().isRestricted()) {
        return null;
      }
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

  /** The objects and buckets of roots that it has written so far. */
  public ObjectSet writtenIds() {
    return writes.ids().toSet();
  }

  public String message() {
    return message;
  }

  /** Like {@link #setMessage} for the joined messages of a session, which may be longer. */
  public void describeSave(String text, List<String> edits) {
    message = text;
    editNames = edits;
  }

  /**
   * Records what it takes back.
   *
   * @param textSuffices whether the message says the same, for a cluster that keeps only that
   */
  public void describeUndo(Undoes what, String text, boolean textSuffices) {
    setMessage(text);
    undoes = what;
    needsUndoes = !textSuffices;
  }

  /** Tells a group, from which the journals of imports and copies are hidden, not to undo it. */
  public static void markAsLoadStep(Transaction tx) {
    ((Tx) tx).undoes = Undoes.of(Undoes.Kind.LOAD_STEP);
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

  boolean defers() {
    return reserver != null && reserver.defers(this);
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
          // It may have found its work done, which no later view may deny.
          session.runInOrder(() -> cache.picture.onOwnWork(newestVersionRead()));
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

  /** At most the snapshot, which stands for what the cache no longer has. */
  private long newestVersionRead() {
    long newest = 0;
    for (int i = 0; i < reads.pageCount() && newest < snapshot(); i++) {
      Page read = cache.page(reads.page(i));
      for (long rest = reads.mask(i); rest != 0; rest &= rest - 1) {
        int slot = Long.numberOfTrailingZeros(rest);
        newest = Math.max(newest, read == null ? snapshot() : read.number(slot));
      }
    }
    return Math.min(newest, snapshot());
  }

  private boolean movesPastConflicts() {
    if (conflicts.isEmpty() || !conflicts.stream().allMatch(newer -> isReadInPart(newer.id()))) {
      return false;
    }
    conflicts.clear();
    return catchUp();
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

  protected void changeRoot(String name, @Nullable Long id) {
    change(
        () -> {
          checkOpen();
          Rights rights = cache.knownRights();
          if (!rights.hasOwnRoots()) {
            partialReads.roots().set(name, id);
          } else if (id == null || !id.equals(allRoots().get(name))) {
            throw new AccessDeniedException(
                rights.denial(Roots.bucketOf(name), Areas.Right.WRITE).message());
          }
        });
  }

  private Placement placementFor(byte[] value) {
    checkOpen();
    if (placement == null) {
      placement = new Placement(this);
    }
    if (hook.concerns(value, 0, value.length)) {
      placement.keepToBlocks();
    }
    return placement;
  }

  public final AreaChoice areas() {
    if (areas == null) {
      areas = new AreaChoice(this);
    }
    return areas;
  }

  /** Follows the body. What the library writes after this has no say in its objects' area. */
  public final void checkAreas() {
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
}
