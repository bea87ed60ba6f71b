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
import dev.keelson.client.internal.cache.SeenVersions;
import dev.keelson.client.internal.index.Changes;
import dev.keelson.client.internal.index.Contention;
import dev.keelson.client.internal.index.Structures;
import dev.keelson.client.internal.index.Tree;
import dev.keelson.client.internal.session.Caller;
import dev.keelson.client.internal.table.IndexSpec;
import dev.keelson.client.internal.table.MemberWrites;
import dev.keelson.client.internal.table.Membership;
import dev.keelson.client.internal.table.TableDefinition;
import dev.keelson.client.internal.table.TableFormat;
import dev.keelson.client.internal.table.TableReader;
import dev.keelson.client.internal.table.Upkeep;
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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An attempt that also writes, and that commits only if all that it read is still current. */
public sealed class Tx extends Attempt
    implements OpenTransaction,
        Structures.Holder,
        TableReader.Holder,
        TableReader.ByIndex,
        TableFormat.Cluster,
        Upkeep.Bypass,
        ReservedRoots.Writer,
        Contention
    permits Draft {
  private static final long FRESH_NANOS = 5_000_000;
  private static final byte[] NO_VALUE = {};

  /**
   * Past this, it spreads no sums and splits no contested leaves, which could take it over its
   * limits.
   */
  private static final int MOST_WRITES_TO_SPREAD = 1024;

  /** What the cache has heard just before a transaction begins. */
  public enum Start {
    STALE,
    FRESH,
    /** The grant of its reservation. */
    RESERVED
  }

  /** What a write knows of the value that it replaces. */
  private enum Replaced {
    ORDINARY,
    OF_A_TABLE,
    UNSEEN
  }

  final WriteSet writes = new WriteSet();
  final PageMasks created = new PageMasks();

  private final Transactions shared;
  private final PageMasks overwritten = new PageMasks();

  private final Start start;
  private boolean refreshed;
  private long refreshedNanos;
  private @Nullable Placement placement;
  private @Nullable RootNames rootNames;
  private @Nullable QueriedIndexes queried;
  private @Nullable Additions additions;
  private NodeStatus.@Nullable Releases releases;
  @Nullable TableWrites tableWrites;

  /** The branches of tables' indexes that it has read. */
  private @Nullable PageMasks passed;

  /** See {@link #keepRead}. */
  private @Nullable PageMasks kept;

  private @Nullable PageMasks preconditions;

  /** Whether the upkeep of tables has been done, or is not wanted. */
  private boolean bypassesUpkeep;

  /** Whether the library is making the writes that follow. */
  private boolean allowsReserved;

  private @Nullable Reserver reserver;
  private @Nullable DeferredValues deferred;

  private boolean wantedNumbers;
  private boolean strayed;
  private int readCount;
  String message = "";
  private boolean over;

  /**
   * What cut a call short, such as a stack overflow. Its sets may be half changed, so it neither
   * reads nor commits after that. Setting this takes no stack and no heap.
   */
  @Nullable Error brokenBy;

  /** Null unless conflicts are explained, and once the transaction is closed. */
  private @Nullable SeenVersions seen;

  private @Nullable BiConsumer<Long, Need> readListener;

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
    this.seen = explainsConflicts ? cache.takeSeenVersions() : null;
  }

  @Override
  public void locate(long id, Need need) {
    checkIntact();
    try {
      locateAndNote(id, need);
    } catch (Error e) {
      brokenBy = e;
      throw e;
    }
    if (readListener != null) {
      readListener.accept(id, need);
    }
  }

  /** Runs a body, and tells of each object that it locates, while that is at the cursor. */
  public void followReads(BiConsumer<Long, Need> listener, Runnable body) {
    readListener = listener;
    try {
      body.run();
    } finally {
      readListener = null;
    }
  }

  /** Reads an object as it is committed: beneath all writes, and never as a deferred value. */
  void locateCommitted(long id, Need need) {
    change(
        () -> {
          if (deferred != null) {
            locateBeside(deferred, id, Need.VERSION);
          }
          super.locate(id, need);
          wantedNumbers |= hotReads.contains(id);
        });
  }

  private void locateAndNote(long id, Need need) {
    if (Ids.page(id) == Ids.ROOT_PAGE) {
      rootNames().onLocated(id);
    } else if (queried != null) {
      queried.onRead(id);
    }
    Write write = writes.get(id);
    if (write == null || (need.readsBeneathOwnWrite() && !created.contains(id))) {
      if (deferred != null) {
        locateBeside(deferred, id, need);
      } else if (need == Need.READ && write != null && reads.contains(id)) {
        locateRewritten(id);
      } else {
        super.locate(id, need);
      }
      wantedNumbers |= need == Need.VERSION && hotReads.contains(id);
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
      if (queried != null) {
        queried.onRead(id);
      }
      return writes.get(id) == null
          && (deferred == null || (deferred.find(id) == null && deferred.goesWith(id, snapshot())))
          && !holder.isPatched(Ids.slot(id))
          && (seen == null || reads.contains(id) || holder.find(Ids.slot(id), snapshot(), at))
          && super.tryToNoteRead(id, holder);
    } catch (Error e) {
      brokenBy = e;
      throw e;
    }
  }

  /** Runs a step that changes what the transaction has read or written, under its lock. */
  private <T> T changing(Supplier<T> step) {
    long outer = viewLock.acquire();
    try {
      checkIntact();
      return step.get();
    } catch (Error e) {
      brokenBy = e;
      throw e;
    } finally {
      viewLock.holder = outer;
    }
  }

  void change(Runnable step) {
    changing(
        () -> {
          step.run();
          return true;
        });
  }

  @Override
  boolean isBroken() {
    return brokenBy != null;
  }

  void checkIntact() {
    if (brokenBy != null) {
      throw new IllegalStateException(
          "This transaction cannot go on, since one of its calls was cut short by an error",
          brokenBy);
    }
  }

  @Override
  public long create(byte[] value) {
    return create(value, 0);
  }

  @Override
  public long create(byte[] value, long near) {
    return changing(
        () -> {
          WriteSet.checkSize(value);
          return add(placement().near(near, value.length), value);
        });
  }

  @Override
  public long createApart(byte[] value) {
    return changing(
        () -> {
          WriteSet.checkSize(value);
          return add(placement().apart(value.length), value);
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
          add(id, value);
        });
  }

  /** The same without asking the cluster, for an id that nobody else has been given. */
  void createAtSpare(long id, byte[] value) {
    change(
        () -> {
          checkOpen();
          readAsUnused(id);
          add(id, value);
        });
  }

  @Override
  public void put(long id, byte[] value) {
    change(
        () -> {
          readExisting(id);
          Replaced replaced = replacedAtCursor(false);
          guardAtCursor(id);
          writes.put(id, Write.Kind.PUT, value);
          noteWrite(id, replaced, value);
        });
  }

  @Override
  public void overwrite(long id, byte[] value) {
    change(
        () -> {
          Write earlier = writes.get(id);
          // Finding it absent is a read. So is finding it present, beside deferred values.
          if (!isObject(id) || deferred != null || !inspect(id).exists()) {
            readExisting(id);
          }
          if (earlier == null) {
            remember(id);
          }
          Replaced replaced = replacedAtCursor(earlier == null);
          guardAtCursor(id);
          writes.put(id, earlier == null ? Write.Kind.BLIND : earlier.kind(), value);
          overwritten.add(id);
          noteWrite(id, replaced, value);
        });
  }

  @Override
  public void delete(long id) {
    change(
        () -> {
          readExisting(id);
          Replaced replaced = replacedAtCursor(false);
          guardAtCursor(id);
          writes.put(id, Write.Kind.DELETE, NO_VALUE);
          noteWrite(id, replaced, NO_VALUE);
        });
  }

  @Override
  public void setRoot(String name, long id) {
    Roots.checkName(name);
    if (!allowsReserved && ReservedRoots.contains(name)) {
      throw ReservedRoots.refusal(name);
    } else if (!isObject(id)) {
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
    // An earlier release may have let the application give such a name to an object of its own.
    if (!allowsReserved
        && ReservedRoots.contains(name)
        && (name.equals(ReservedRoots.TABLES)
            || root(name).stream().anyMatch(id -> ownerOf(id) != null))) {
      throw ReservedRoots.refusal(name);
    }
    changeRoot(name, null);
  }

  @Override
  public void allowReserved() {
    allowsReserved = true;
  }

  private void guardAtCursor(long id) {
    if (allowsReserved || writes.get(id) != null) {
      return;
    } else if (at.length > 0) {
      guard(id, at.bytes, at.offset, at.offset + at.length);
    } else if (at.length == Cursor.WITHHELD
        && !isOffline()
        && mayHaveAlternatives()
        && inspectValue(id) instanceof byte[] value) {
      guard(id, value, 0, value.length);
    }
  }

  /** Throws if an application may not replace this object. An offline edit cannot always tell. */
  public void checkMayReplace(long id) {
    change(
        () -> {
          inspect(id);
          guardAtCursor(id);
        });
  }

  private boolean mayHaveAlternatives() {
    return inspectValue(Roots.bucketOf(ReservedRoots.ALTERNATIVES)) instanceof byte[] bucket
        && Roots.DECODER.decode(bucket).containsKey(ReservedRoots.ALTERNATIVES);
  }

  /** The object's committed value at the snapshot, without reading it. */
  private byte @Nullable [] inspectValue(long id) {
    super.locate(id, Need.EXISTENCE);
    if (at.length == Cursor.WITHHELD) {
      locateWithheld(id);
    }
    return at.exists() ? at.copyOfValue() : null;
  }

  /** Refuses to replace this value if its object is the library's own. */
  void guard(long id, byte[] bytes, int from, int to) {
    if (shared.guard.isSuspect(id, bytes, from, to) && ownerOf(id) instanceof String owner) {
      throw new IllegalArgumentException(
          "Object %d is part of %s, which only Keelson writes".formatted(id, owner));
    }
  }

  private @Nullable String ownerOf(long id) {
    return shared.guard.ownerOf(id, allRoots(), this::replacedValue);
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

  /**
   * Makes an object hold this value, which is not copied, or given null not exist, whatever it is
   * now.
   */
  public void restore(long id, byte @Nullable [] value) {
    change(
        () -> {
          if (!isObject(id)) {
            throw new NoSuchObjectException(id + " is not an object's id");
          } else if (!Arrays.equals(get(id), value)) {
            Replaced replaced = replacedAtCursor(false);
            writes.putShared(
                id,
                value == null ? Write.Kind.DELETE : Write.Kind.PUT,
                value == null ? NO_VALUE : value);
            noteWrite(id, replaced, value == null ? NO_VALUE : value);
          }
        });
  }

  /** Writes a restore's objects, which need not exist. Only those to be deleted are read. */
  public void load(List<Write> loaded) {
    bypassUpkeep();
    prefetch(
        loaded.stream()
            .filter(write -> write.kind() == Write.Kind.DELETE)
            .mapToLong(Write::id)
            .toArray());
    change(
        () -> {
          for (Write write : loaded) {
            if (write.kind() == Write.Kind.DELETE || !isObject(write.id())) {
              restore(write.id(), null);
            } else {
              writes.put(write.id(), Write.Kind.BLIND, write.value());
            }
          }
        });
  }

  @Override
  public long commit() {
    shared.bodies.checkOutside("commit");
    long outer = viewLock.acquire();
    try {
      checkOpen();
      try {
        boolean isUnfinished = hasAdditions(); // It may have to read.
        endBy(fetcher.newDeadline());
        if (isUnfinished) {
          return commitWith(takeAdditions());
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

  /** Commits in an update, which can lose on the additions and run again. */
  private long commitWith(Changes added) {
    checkIntact();
    while (!isKnownStale()) {
      BodyEffects effects = BodyEffects.of(this, added);
      Runner.Result<Boolean> result =
          shared.runner.update(
              cache,
              tx -> {
                boolean isCurrent = effects.repeatIn(tx);
                if (isCurrent) {
                  tx.finish(added);
                }
                return isCurrent;
              });
      if (result.value()) {
        sharePages();
        end(false); // The update has counted the commit.
        return result.commitNumber();
      }
      catchUp(); // It passes a change to other names in a bucket of roots.
    }
    throw conflict();
  }

  @Override
  public Structures structures() {
    long outer = viewLock.acquire();
    try {
      additions = additions == null ? new Additions(this) : additions;
      return additions;
    } finally {
      viewLock.holder = outer;
    }
  }

  /** Whether anything waits for {@link #finish}. */
  boolean hasAdditions() {
    return (additions != null && additions.areWaiting())
        || (tableWrites != null && tableWrites.needUpkeep(this));
  }

  /** Makes the changes that are no part of the body: additions, and the upkeep of tables. */
  public void finish(Changes added) {
    added.applyIn(this);
    keepTables(false);
    forgetBranches();
  }

  @Override
  public boolean isContested(long id) {
    return (hotReads.contains(id) || (reserver != null && reserver.hasLostOn(id)))
        && writes.ids().size() < MOST_WRITES_TO_SPREAD;
  }

  @Override
  public boolean isCrowded(long id) {
    return hotReads.contains(id) || (reserver != null && reserver.hasLostTwice());
  }

  @Override
  public int choose(int bound) {
    return Math.floorMod(
        reserver == null ? session.platform.randomLong() : reserver.choice(), bound);
  }

  @Override
  public void onPassed(long branch) {
    change(
        () -> {
          passed = passed == null ? new PageMasks() : passed;
          passed.add(branch);
        });
  }

  /**
   * Has the commit validate an object that was read, even if it is a branch. Whoever has not read a
   * table's definition knows only by an index's roots that its leaves are still maintained.
   */
  public void keepRead(long id) {
    kept = kept == null ? new PageMasks() : kept;
    kept.add(id);
  }

  /**
   * A leaf's range of keys changes only when the leaf is written. So once all leaves have been
   * found, validating them is enough, and the split of another leaf is no conflict.
   */
  private void forgetBranches() {
    if (passed != null && deferred == null && !writes.isEmpty() && !wasInterrupted()) {
      ObjectSet unwritten =
          passed.without(writes.ids()).without(kept == null ? ObjectSet.EMPTY : kept.toSet());
      change(
          () -> {
            unwritten.forEach(reads::remove);
            conflicts.removeIf(newer -> unwritten.contains(newer.id()));
          });
    }
  }

  /** No member may be written after this. */
  void keepTables(boolean isUndo) {
    TableWrites written = tableWrites;
    bypassUpkeep();
    if (written != null && written.needUpkeep(this)) {
      written.upkeep(this, this, isUndo).applyIn(this);
    }
  }

  @Override
  public void bypassUpkeep() {
    bypassesUpkeep = true;
    allowsReserved = true;
    tableWrites = null;
  }

  @Override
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

  @Override
  public TableReader tables() {
    return new TableReader(
        membersAsOfNow(this),
        this,
        TableReader.Scanner.of(index -> new Tree(this, index)),
        this::hasWritten,
        memberWrites());
  }

  /** Reads members through a view of this transaction, without the writes that it makes later. */
  public final TableReader.Values membersAsOfNow(View view) {
    int writesSoFar = changing(() -> tableWrites == null ? 0 : tableWrites.count());
    return id -> {
      long outer = viewLock.acquire();
      try {
        TableWrites written = tableWrites;
        if (written == null || !written.hasChangedAfter(id, writesSoFar)) {
          return view.get(id);
        } else if (written.valueAfter(id, writesSoFar) instanceof byte[] value) {
          return value;
        }
        return created.contains(id) ? null : replacedValue(id);
      } finally {
        viewLock.holder = outer;
      }
    };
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

  /** Tells the members that it has written, without those that it first writes later. */
  public final LongPredicate writtenAsOfNow() {
    int writesSoFar = changing(() -> tableWrites == null ? 0 : tableWrites.count());
    return id ->
        changing(() -> tableWrites != null && tableWrites.valueAfter(id, writesSoFar) != null);
  }

  public final boolean hasWritten(long id) {
    return changing(() -> writes.ids().contains(id));
  }

  public final boolean hasCreated(long id) {
    return changing(() -> created.contains(id));
  }

  public final List<MemberWrites> memberWrites() {
    return changing(() -> tableWrites == null ? List.of() : List.of(tableWrites.members));
  }

  /** Reads the value beneath this transaction's own write. */
  byte @Nullable [] replacedValue(long id) {
    return changing(
            () -> {
              if (deferred == null) {
                super.locate(id, Need.VALUE);
              } else {
                locateBeside(deferred, id, Need.VALUE);
              }
              return Optional.ofNullable(at.exists() ? at.copyOfValue() : null);
            })
        .orElse(null);
  }

  /** An object that is not read may have joined a table by the time of the commit. */
  private Replaced replacedAtCursor(boolean isBlind) {
    if (at.length == Cursor.WITHHELD) {
      return Replaced.UNSEEN;
    } else if (Membership.concernsTables(at.bytes, at.offset, at.offset + at.length)) {
      return Replaced.OF_A_TABLE;
    }
    return isBlind ? Replaced.UNSEEN : Replaced.ORDINARY;
  }

  /** Every write of an object comes here, whichever layer or tool makes it. */
  private void noteWrite(long id, Replaced replaced, byte[] value) {
    boolean isConcerned =
        replaced == Replaced.OF_A_TABLE
            || Membership.concernsTables(value, 0, value.length)
            || (tableWrites != null && tableWrites.concerned.contains(id));
    if (!bypassesUpkeep && (isConcerned || replaced == Replaced.UNSEEN)) {
      tableWrites = tableWrites == null ? new TableWrites() : tableWrites;
      (isConcerned ? tableWrites.concerned : tableWrites.unseen).add(id);
      tableWrites.add(id, Objects.requireNonNull(writes.get(id)).value());
    }
  }

  /** The additions to sums and sets that have not been made yet. They are then the caller's. */
  public Changes takeAdditions() {
    return additions != null && additions.areWaiting() ? additions.take() : new Changes();
  }

  /** Makes a write of another transaction, all of whose reads this one has found current. */
  public void repeat(Write write, boolean creates) {
    if (write.kind() == Write.Kind.BLIND) {
      overwrite(write.id(), write.value());
    } else {
      change(
          () -> {
            Replaced replaced = Replaced.ORDINARY;
            if (!creates && isObject(write.id())) {
              inspect(write.id());
              replaced = replacedAtCursor(false);
            }
            writes.putShared(write.id(), write.kind(), write.value());
            noteWrite(write.id(), replaced, write.value());
          });
    }
    if (creates) {
      created.add(write.id());
    }
  }

  /**
   * Notes reads whose change ends the update instead of running it again. A later attempt does not
   * queue for them, since it would wait for the very commits that end it.
   */
  public void setPreconditions(PageMasks objects) {
    preconditions = objects;
  }

  ObjectSet withoutPreconditions(PageMasks objects) {
    return preconditions == null ? objects.toSet() : objects.without(preconditions);
  }

  ObjectSet readsWorthReserving() {
    return withoutPreconditions(reads).without(created.toSet());
  }

  /** The version that a write will replace, unless it is blind or may follow a deferred commit. */
  public OptionalLong versionReplacedBy(long id) {
    return changing(
        () ->
            deferred == null && reads.contains(id) && !created.contains(id)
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
      if (seen != null && brokenBy == null) {
        cache.giveBack(reads);
        cache.giveBack(seen);
        seen = null;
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
    deferred = reserver.reservation() instanceof Reservation held ? held.deferredValues() : null;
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

  /** Whether the body asked for a number that it could not have had beside deferred values. */
  boolean wantedNumbers() {
    return wantedNumbers;
  }

  /**
   * Whether it was given deferred values, and then asked for something that does not go with them.
   */
  boolean strayed() {
    return strayed;
  }

  /** What was read at the snapshot, and what was read of the deferred values. */
  PageMasks allReads() {
    if (deferred == null) {
      return reads;
    }
    PageMasks all = new PageMasks();
    all.addAll(reads);
    all.addAll(deferred.read());
    return all;
  }

  boolean defers() {
    return reserver != null && reserver.defers(this);
  }

  List<Request.DeferredRead> deferredReads() {
    return deferred == null ? List.of() : deferred.reads();
  }

  @Override
  boolean restsOnDeferredValues() {
    return deferred != null && deferred.read().size() > 0;
  }

  @Override
  void beforeShowingNumber() {
    wantedNumbers = true;
    if (deferred != null) {
      leaveDeferredValues();
    }
  }

  @Override
  void refresh(PageMasks objects) {
    PageMasks needed = objects;
    if (deferred != null) {
      needed = new PageMasks();
      needed.addAll(objects.without(deferred.ids()));
    }
    super.refresh(needed);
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
  void sharePages() {
    if (placement != null) {
      placement.end(true);
      placement = null;
    }
  }

  /** Points at an object without reading it. */
  Cursor inspect(long id) {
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
    DeferredValues values = deferred;
    deferred = null;
    try {
      return storedVersion(id) == 0;
    } finally {
      deferred = values;
    }
  }

  /** Reads a slot of a page that is known to be empty. */
  void readAsUnused(long id) {
    at.pointAt(Copy.NEVER_USED);
    onFirstRead(id);
    reads.add(id);
  }

  /** What to throw from an attempt that has lost. */
  KeelsonException lost() {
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
    long versionRead = seen == null ? snapshot() : seen.versionOf(newer.id(), snapshot());
    return new ConflictException(newer.id(), versionRead, newer.number());
  }

  @Override
  void onFirstRead(long id) {
    countReads(1);
    remember(id);
  }

  @Override
  public boolean hasRead(long id) {
    long outer = viewLock.acquire();
    try {
      return reads.contains(id) || (deferred != null && deferred.read().contains(id));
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
      if (rootNames != null) {
        rootNames.forEachNewTarget(told);
      }
    } finally {
      viewLock.holder = outer;
    }
  }

  void countReads(int more) {
    if (readCount + more > Limits.TRANSACTION_READS) {
      throw new LimitExceededException(
          "A transaction that can write reads at most %d objects. Use read or snapshot for more."
              .formatted(Limits.TRANSACTION_READS));
    }
    readCount += more;
  }

  @Override
  long slotsThatMustExist(long pageId) {
    return overwritten.maskOf(pageId);
  }

  @Override
  protected @Nullable Long findRoot(String name) {
    checkOpen();
    return rootNames().get(name);
  }

  /** Only where a conflict would reach the application. The body of an update just runs again. */
  private boolean readsInPart() {
    return seen != null && reserver == null;
  }

  @Override
  public TableDefinition definitionFor(long table, IndexSpec spec) {
    return changing(
        () -> {
          if (!readsInPart()) {
            return TableDefinition.read(this, table);
          }
          queried = queried == null ? new QueriedIndexes() : queried;
          return queried.readFor(this, table, spec);
        });
  }

  @Override
  boolean isReadInPart(long id) {
    return readsInPart()
        && ((rootNames != null && rootNames.isReadOnlyByName(id))
            || (queried != null && queried.areAllThatWasReadOf(id)));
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
    List<Version> buckets = new ArrayList<>();
    for (Version newer : changed) {
      if (!isObject(newer.id())) {
        buckets.add(newer);
      } else if (!Objects.requireNonNull(queried).areIn(newer.id(), later.get(newer.id()))) {
        return false;
      }
    }
    return rootNames().areUnchanged(buckets, later::get, willMove);
  }

  @Override
  public boolean wantsLaterPages() {
    return deferred == null;
  }

  @Override
  boolean gainsByAdvancing() {
    return !restsOnDeferredValues();
  }

  @Override
  boolean movesForHotObject(long id) {
    if (reserver != null && reserver.reservesAfterBody()) {
      return false;
    } else if (reserver == null || !reserver.reserveForHotRead(id)) {
      boolean fresh = refreshed && session.platform.nanoTime() - refreshedNanos <= FRESH_NANOS;
      if (fresh
          || deferred != null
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

  private void locateBeside(DeferredValues values, long id, Need need) {
    if (need != Need.EXISTENCE && values.find(id) instanceof Write write) {
      checkOpen();
      if (need == Need.VERSION) {
        wantedNumbers = true;
        leaveDeferredValues();
        super.locate(id, need);
        return;
      }
      if (!values.read().contains(id)) {
        countReads(1);
        values.read().add(id);
        noteHotRead(id);
      }
      pointAt(write);
      return;
    }
    super.locate(id, need);
    if (need != Need.EXISTENCE && !values.goesWith(id, at.number())) {
      leaveDeferredValues();
    }
  }

  /**
   * Goes on at the snapshot alone. If the body has seen a deferred value, it cannot: what it asks
   * for might never have existed beside that one.
   */
  private void leaveDeferredValues() {
    strayed = true;
    if (deferred != null && restsOnDeferredValues()) {
      lostWithoutNumber.addAll(deferred.read());
      throw lost();
    }
    deferred = null;
  }

  private void pointAt(Write write) {
    at.pointAtUnnumbered(write.kind() == Write.Kind.DELETE ? null : write.value());
  }

  private void remember(long id) {
    if (seen != null && at.isNumbered()) {
      seen.add(id, at.number());
    }
  }

  private void readExisting(long id) {
    if (isObject(id)) {
      locate(id, Need.READ);
      Write write = writes.get(id);
      if (write == null ? at.exists() : write.kind() != Write.Kind.DELETE) {
        return;
      }
    }
    throw new NoSuchObjectException("Object " + id + " was deleted or never existed");
  }

  private long add(long id, byte[] value) {
    writes.put(id, Write.Kind.PUT, value);
    created.add(id);
    noteWrite(id, Replaced.ORDINARY, value);
    return id;
  }

  void changeRoot(String name, @Nullable Long id) {
    change(
        () -> {
          checkOpen();
          rootNames().set(name, id);
        });
  }

  private RootNames rootNames() {
    rootNames = rootNames == null ? new RootNames(this) : rootNames;
    return rootNames;
  }

  private Placement placement() {
    checkOpen();
    if (placement == null) {
      placement = new Placement(this, shared.spaceIn(cache));
    }
    return placement;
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
