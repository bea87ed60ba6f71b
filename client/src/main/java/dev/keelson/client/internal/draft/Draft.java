package dev.keelson.client.internal.draft;

import dev.keelson.client.Creator;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.Transaction;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.View;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.cache.Copy;
import dev.keelson.client.internal.cache.Page;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.index.Structures;
import dev.keelson.client.internal.table.TableHook;
import dev.keelson.client.internal.table.TableReader;
import dev.keelson.client.internal.table.Upkeep;
import dev.keelson.client.internal.txn.AreaChoice;
import dev.keelson.client.internal.txn.Runner;
import dev.keelson.client.internal.txn.Transactions;
import dev.keelson.client.internal.txn.Tx;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.client.internal.view.NamedRoots;
import dev.keelson.client.internal.view.OfflineView;
import dev.keelson.client.internal.view.OverlayView;
import dev.keelson.protocol.NodeStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The transaction in which an edit's body runs. It sees the session's earlier edits, notes the
 * version of all else that it reads, and is never committed: its {@link Footprint} is kept.
 */
public final class Draft extends Tx implements Structures.Holder, TableReader.Holder {
  /** In place of a read index: the draft reads what an offline view would. */
  public static final long OFFLINE = -1;

  /** An object as an earlier edit has left it. */
  public interface Unsaved {
    /** That edit's serial number. */
    long edit();

    OverlayView.Written state();

    /** Whether the object has never been committed. */
    boolean created();
  }

  /** All but objects, as one view of an edit reads it. What is read is recorded by key. */
  public interface Sources {
    Structures structures();

    TableReader tables();

    NamedRoots roots();
  }

  /** The session's part in a draft. */
  public interface Host extends Sources {
    @Nullable Unsaved unsaved(long id);

    /** Given null, removes the name. */
    void changeRoot(String name, @Nullable Long id);

    /** For a nested read, which has these views. */
    Sources committed(View objects, BaseView nodes);

    /** The id that an earlier run of the body gave this key, or 0. */
    long formerId(Object key);

    /** Precedes the first read of a hot object, and tells whether the cache has moved. */
    boolean reserveForHotRead(long id);

    /** Does a step that may need the cluster, or the other if no node can be reached. */
    <T> T onlineOrElse(Supplier<T> online, Supplier<T> offline);

    /** An id for an object that is created offline, in this area. */
    long spareId(String area);

    /** See {@link Footprint#newestRead}, for the earlier edits. */
    long newestRead();
  }

  private final Transactions shared;
  private final Host host;

  /** What it reads once it is offline. */
  private volatile @Nullable OfflineView cached;

  /** An id and then its version, for each committed object that was read. */
  private final LongStream.Builder versions = LongStream.builder();

  /** The objects of each {@link ReadApart}, with the first number at which they were read. */
  private final Map<Long, Long> readApart = new TreeMap<>();

  /** The version of each object that has been read only through {@link #nodeView}. */
  private final Map<Long, Long> nodes = new HashMap<>();

  private final PageMasks readUnsaved = new PageMasks();
  private final Set<Long> restsOn = new HashSet<>();
  private boolean readsNode;

  /** The objects whose values the body was given before it wrote them. */
  private final PageMasks readByBody = new PageMasks();

  /** The objects that it has put without saying what the value was made from. */
  private final PageMasks putPlainly = new PageMasks();

  /** Those that it has written by {@link #putChecked} alone. */
  private final PageMasks onlyPutChecked = new PageMasks();

  /** The committed objects that only {@link #readCandidate} has read. */
  private final PageMasks onlyCandidates = new PageMasks();

  private boolean readsCandidate;

  private long newestRead;

  private final Map<Object, Long> keyed = new HashMap<>();

  /** What the hash code of {@link #keyed} must be, if no key has changed since its use. */
  private int keyedHash;

  private boolean hasUnkeyed;
  private boolean createsParts;

  public Draft(Transactions shared, Cache cache, long present, Host host) {
    super(shared, cache, present, Start.FRESH, false);
    this.shared = shared;
    this.host = host;
    if (present == OFFLINE) {
      OfflineView view = new OfflineView(session, cache, host.newestRead(), () -> {});
      cached = view;
      moveTo(view.latest());
    }
  }

  /** From now on it does without the cluster, and reads what the cache has at its snapshot. */
  public void goOffline() {
    if (cached == null) {
      cached = OfflineView.at(session, cache, snapshot());
    }
  }

  @Override
  public <T> T onlineOrElse(Supplier<T> online, Supplier<T> offline) {
    return isOffline()
        ? offline.get()
        : host.onlineOrElse(
            online,
            () -> {
              goOffline();
              return offline.get();
            });
  }

  /**
   * Reads a value only to check that it may be replaced. In an edit, the new value then does not
   * count as made from this one.
   */
  public static byte @Nullable [] readToReplace(Transaction tx, long id) {
    return tx instanceof Tx own
        ? own.<byte @Nullable []>readingUnseen(() -> tx.get(id))
        : tx.get(id);
  }

  /** Does work of the library whose reads give the body no value. */
  public static void runUnseen(Transaction tx, Runnable work) {
    if (tx instanceof Tx own) {
      own.readingUnseen(
          () -> {
            work.run();
            return true;
          });
    } else {
      work.run();
    }
  }

  /**
   * Puts a value that was made from the one that it replaces, and from no display of the object.
   */
  public static void putDerived(Transaction tx, long id, byte[] value) {
    if (tx instanceof Draft edit) {
      edit.putUnmarked(id, value);
    } else if (tx instanceof Tx own) {
      own.putMadeFromStored(id, value);
    } else {
      tx.put(id, value);
    }
  }

  /** The same, if the caller has checked that the user knows the old value of all that changes. */
  public static void putChecked(Transaction tx, long id, byte[] value) {
    if (tx instanceof Draft edit) {
      edit.change(
          () -> {
            boolean isAlone = !edit.hasWritten(id) || edit.onlyPutChecked.contains(id);
            edit.putUnmarked(id, value);
            if (isAlone) {
              edit.onlyPutChecked.add(id);
            }
          });
    } else {
      putDerived(tx, id, value);
    }
  }

  private void putUnmarked(long id, byte[] value) {
    change(
        () -> {
          putMadeFromStored(id, value);
          onlyPutChecked.remove(id);
        });
  }

  @Override
  public void put(long id, byte[] value) {
    change(
        () -> {
          super.put(id, value);
          onlyPutChecked.remove(id);
          putPlainly.add(id);
        });
  }

  /** Whether the body, which has ended, wrote an object by {@link #putChecked} alone. */
  public boolean wasOnlyPutChecked(long id) {
    return onlyPutChecked.contains(id) && !writes.overwritten().contains(id);
  }

  /** Whether all that the body, which has ended, put in an object was made from its value. */
  public boolean wasOnlyDerived(long id) {
    return !putPlainly.contains(id) && !writes.overwritten().contains(id);
  }

  /** Whether the body, which has ended, put an object by {@link #put}. */
  public boolean wasPutPlainly(long id) {
    return putPlainly.contains(id);
  }

  @Override
  protected boolean isReadByBody() {
    return !readsNode && super.isReadByBody();
  }

  /**
   * Whether the body, which has ended, was given the value that its write of this object replaces.
   */
  public boolean wasReadByBody(long id) {
    return readByBody.contains(id);
  }

  /** Reads a member only for a query to decide whether it is in the result. */
  public byte @Nullable [] readCandidate(TableReader.Values members, long id) {
    long outer = viewLock.acquire();
    try {
      if (!hasRead(id) && !readApart.containsKey(id) && host.unsaved(id) == null) {
        onlyCandidates.add(id);
      }
      readsCandidate = true;
      return this.<byte @Nullable []>readingUnseen(() -> members.get(id));
    } finally {
      readsCandidate = false;
      viewLock.holder = outer;
    }
  }

  /** Whether the body, which has ended, used an object in no other way. */
  public boolean isOnlyCandidate(long id) {
    return onlyCandidates.contains(id) && !hasWritten(id);
  }

  /** Runs the body, and ends the reading. */
  public void run(Consumer<Transaction> body) {
    try {
      shared.bodies.run(
          this,
          () -> {
            body.accept(this);
            checkAreas();
            return true;
          });
    } catch (Throwable e) {
      // Only a nested read that the draft could not follow leaves it unconfirmed.
      if (isConfirmed() || isBroken() || Runner.stands(e, this)) {
        throw e;
      }
      KeelsonException conflict = lost();
      conflict.initCause(e);
      throw conflict;
    }
    checkOpen();
    checkIntact();
    endReading();
    if (wasInterrupted()) {
      throw lost();
    }
    writes.ids().toSet().forEach(this::restOn);
  }

  /**
   * A view for the nodes of indexes and the buckets of roots. What it reads keeps the draft at one
   * snapshot, but is left out of the versions that the edit rests on.
   */
  public BaseView nodeView() {
    return nodesOf(this);
  }

  Sources sourcesOf(BaseView nestedRead) {
    return host.committed(nestedRead, nodesOf(nestedRead));
  }

  /** A {@link #nodeView} over this draft or a nested read of it. */
  private BaseView nodesOf(BaseView source) {
    return new OverlayView(source, id -> null) {
      @Override
      protected void locateBelow(long id, Need need) {
        readsNode = true;
        try {
          source.locate(id, need);
        } finally {
          readsNode = false;
        }
        if (!at.exists() && isObject(id)) {
          restOnNode(id); // The body is told that the index is gone.
        }
      }
    };
  }

  @Override
  public Structures structures() {
    return host.structures();
  }

  @Override
  public TableReader tables() {
    return host.tables();
  }

  @Override
  public NodeStatus.@Nullable Releases releases() {
    return this.<Optional<NodeStatus.Releases>>onlineOrElse(
            () -> Optional.ofNullable(super.releases()), Optional::empty)
        .orElse(null);
  }

  @Override
  protected NamedRoots rootsByName() {
    return host.roots();
  }

  @Override
  protected void changeRoot(String name, @Nullable Long id) {
    change(
        () -> {
          checkOpen();
          host.changeRoot(name, id);
          AreaChoice.onChanging(this, AreaChoice.OUTSIDE);
        });
  }

  /** The upkeep that the body's writes would need now. Empty if none does. */
  public Optional<Upkeep> upkeep() {
    return TableHook.of(this).preview(this::nodeView);
  }

  @Override
  public byte @Nullable [] replacedValue(long id) {
    return host.unsaved(id) instanceof Unsaved unsaved
        ? new OverlayView(this, unused -> unsaved.state()).get(id)
        : super.replacedValue(id);
  }

  @Override
  protected byte @Nullable [] inspectValue(long id) {
    return host.unsaved(id) != null ? replacedValue(id) : super.inspectValue(id);
  }

  @Override
  protected boolean hasUncommittedWrite(long id) {
    return super.hasUncommittedWrite(id) || host.unsaved(id) != null;
  }

  @Override
  protected PageMasks objectsSeen() {
    PageMasks seen = super.objectsSeen();
    seen.addAll(readUnsaved);
    readApart.keySet().forEach(seen::add);
    return seen;
  }

  @Override
  public long create(byte[] value, long near) {
    return place(null, value, near, () -> super.create(value, near));
  }

  @Override
  public long createApart(byte[] value, long near) {
    return place(null, value, near, () -> super.createApart(value, near));
  }

  @Override
  public Creator keyed(Object key) {
    CreationKeys.check(key);
    return new Creator() {
      @Override
      public long create(byte[] value) {
        return create(value, 0);
      }

      @Override
      public long create(byte[] value, long near) {
        return place(key, value, near, () -> Draft.super.create(value, near));
      }

      @Override
      public long createApart(byte[] value) {
        return createApart(value, 0);
      }

      @Override
      public long createApart(byte[] value, long near) {
        return place(key, value, near, () -> Draft.super.createApart(value, near));
      }
    };
  }

  /**
   * Creates the inner objects of a structure. The program holds no id of those: none needs a key.
   */
  public static <T> T creatingParts(Transaction tx, Supplier<T> creations) {
    if (!(tx instanceof Draft edit)) {
      return creations.get();
    }
    long outer = edit.viewLock.acquire();
    try {
      edit.createsParts = true;
      return creations.get();
    } finally {
      edit.createsParts = false;
      edit.viewLock.holder = outer;
    }
  }

  /** The id of each key under which the body, which has ended, created an object. */
  public Map<Object, Long> idsByKey() {
    if (keyed.hashCode() != keyedHash) {
      throw new IllegalArgumentException(
          "A key was changed after its use. Give keyed an immutable value, such as List.copyOf(path).");
    }
    return keyed;
  }

  /** Whether the body, which has ended, created an object without a key. */
  public boolean hasUnkeyed() {
    return hasUnkeyed;
  }

  private long place(@Nullable Object key, byte[] value, long near, LongSupplier fresh) {
    long outer = viewLock.acquire();
    try {
      if (key != null && keyed.containsKey(key)) {
        throw new IllegalArgumentException(
            "This edit has already created an object under the key %s. Each needs its own."
                .formatted(key));
      }
      long id = key == null ? 0 : host.formerId(key);
      if (id == 0) {
        id = onlineOrElse(fresh::getAsLong, () -> createOffline(value, near));
      } else {
        areas().onReusing(id, near);
        createAt(id, value);
      }
      if (key != null) {
        keyed.put(key, id);
        keyedHash += Map.entry(key, id).hashCode();
      } else if (!createsParts) {
        hasUnkeyed = true;
      }
      return id;
    } finally {
      viewLock.holder = outer;
    }
  }

  private long createOffline(byte[] value, long near) {
    long id = host.spareId(areas().areaNear(near));
    areas().onReusing(id, near);
    createAtSpare(id, value);
    return id;
  }

  @Override
  public void locate(long id, Need need) {
    locateOverEdits(id, need);
    if (need == Need.VALUE) {
      onGiven(id);
    }
    onLocated(id, need);
  }

  private void onLocated(long id, Need need) {
    if (!readsNode && need != Need.EXISTENCE) {
      restOnNode(id);
    }
    if (isReadByBody() && need == Need.VALUE && !writes.ids().contains(id)) {
      readByBody.add(id);
    }
  }

  @Override
  protected void locateCommitted(long id, Need need) {
    super.locateCommitted(id, need);
    onLocated(id, need);
  }

  @Override
  public boolean isOffline() {
    return cached != null;
  }

  @Override
  protected void pointAtCommitted(long id, Need need, boolean first) {
    if (cached == null && isCached(id, need)) {
      super.pointAtCommitted(id, need, first);
    } else if (cached == null) {
      tryOnline(() -> super.pointAtCommitted(id, need, first));
    }
    if (cached instanceof OfflineView view) {
      at.pointAt(view.copyOf(id, need));
      moveTo(view.latest());
    }
  }

  @Override
  protected void beforeShowingNumber() {
    super.beforeShowingNumber();
    if (cached instanceof OfflineView view) {
      moveTo(view.commitNumber());
    }
  }

  @Override
  public void prefetchReachable(long id, int depth, Function<byte[], long[]> references) {
    tryOnline(() -> super.prefetchReachable(id, depth, references));
  }

  private void locateOverEdits(long id, Need need) {
    Unsaved unsaved = host.unsaved(id);
    if (unsaved == null || (!need.readsBeneathOwnWrite() && writes.get(id) != null)) {
      super.locate(id, need);
      return;
    }
    checkOpen();
    if (need != Need.EXISTENCE) {
      restOn(id);
    }
    if (need != Need.VERSION) {
      if (need == Need.READ && !unsaved.created()) {
        super.locate(id, need); // The earlier write may have been blind.
      }
      if (!isObject(id)) {
        // A bucket that 0.5.0 stored. This read keeps the snapshot where the bucket fits.
        super.locate(id, Need.VERSION);
        unsaved.state().checkFits(id, at.number());
      }
      unsaved.state().showIn(at);
    } else if (unsaved.created()) {
      at.pointAt(Copy.NEVER_USED);
    } else {
      super.locate(id, need);
    }
  }

  /** Whether an object exists. Only if it does not is that a read of it. */
  public boolean existsUnread(long id) {
    long outer = viewLock.acquire();
    try {
      if (inspect(id).exists()) {
        restOn(id);
        newestRead = Math.max(newestRead, at.isNumbered() ? at.number() : 0);
        return true;
      }
      return get(id) != null;
    } finally {
      viewLock.holder = outer;
    }
  }

  @Override
  protected boolean isEdit() {
    return true;
  }

  /** The latest commit of which the body's exception may tell. */
  public long newestSeen() {
    return Math.max(snapshot(), newestRead);
  }

  /** No display may show the reference without its target. Its later changes do not matter. */
  @Override
  protected void onTargetFound(long target, long version) {
    Copy then =
        version > snapshot()
            ? session.<@Nullable Copy>callInOrder(() -> cache.find(target, snapshot()))
            : null;
    if (then != null && then.number() != 0) {
      newestRead = Math.max(newestRead, then.number());
    } else if (version <= snapshot() || !isOffline()) {
      newestRead = Math.max(newestRead, version);
    } else if (then != null) {
      // Nothing could complete a later view, so this edit would make other objects unreadable.
      throw new UnavailableException(
          "Nothing was edited. Object %d is newer than the offline view, so refer to it when connected."
              .formatted(target));
    } // Otherwise an offline view cannot read the target, and so does not call it absent.
  }

  /** An edit needs the number of all that it reads. */
  @Override
  protected boolean tryToNoteRead(long id, Page holder) {
    return false;
  }

  @Override
  public boolean hasRead(long id) {
    long outer = viewLock.acquire();
    try {
      return super.hasRead(id) || readUnsaved.contains(id);
    } finally {
      viewLock.holder = outer;
    }
  }

  /** If it cannot move to the present, it rests on what the last attempt there has read. */
  @Override
  protected <T extends @Nullable Object> T readNested(Function<View, T> body) {
    checkOpen();
    checkIntact();
    if (!isOffline() && moveToPresent() && isConfirmed()) {
      return new JoinedRead(this).<T>run(body);
    }
    List<ReadApart> attempts = new ArrayList<>();
    try {
      return shared.runner.<T>readApart(
          cache,
          attempt -> {
            attempts.add(new ReadApart(attempt, host, () -> viewLock.isHeld() && readsCandidate));
            return body.apply(attempts.getLast());
          });
    } finally {
      if (!attempts.isEmpty()) {
        dependOn(attempts.getLast());
      }
    }
  }

  /** What the draft has read already is checked from an earlier number. */
  private void dependOn(ReadApart read) {
    long number = read.attempt.snapshot();
    change(
        () -> {
          newestRead = Math.max(newestRead, number);
          read.objects
              .toSet()
              .forEach(
                  id -> {
                    if (read.seen.contains(id)) {
                      restOnNode(id);
                      onGivenCommitted(id);
                    }
                    readByBody.add(id);
                    if (!reads.contains(id)) {
                      readApart.putIfAbsent(id, number);
                    }
                  });
        });
  }

  /** Makes this edit depend on the earlier one that last wrote the object, if any did. */
  public void restOn(long id) {
    if (host.unsaved(id) instanceof Unsaved unsaved) {
      readUnsaved.add(id);
      restsOn.add(unsaved.edit());
    }
  }

  public void restOnEdit(long serial) {
    long outer = viewLock.acquire();
    try {
      restsOn.add(serial);
    } finally {
      viewLock.holder = outer;
    }
  }

  /** Is called once, after {@link #run}. */
  public Footprint footprint() {
    readApart.forEach((id, number) -> versions.add(id).add(number));
    PageMasks passed = new PageMasks();
    nodes.keySet().forEach(passed::add);
    return new Footprint(
        snapshot(),
        writes.inOrder(),
        writes.created().toSet(),
        versions.build().toArray(),
        readUnsaved.toSet(),
        passed.toSet(),
        Set.copyOf(restsOn),
        newestRead,
        message());
  }

  /** The edit is kept, so later transactions may create objects beside its own. */
  public void keep() {
    sharePages();
  }

  @Override
  protected void onFirstRead(long id) {
    super.onFirstRead(id);
    newestRead = Math.max(newestRead, at.number());
    if (readsNode) {
      nodes.put(id, at.number());
    } else {
      versions.add(id).add(at.number());
    }
  }

  /** A node or a candidate that is read as an object counts like any other. */
  private void restOnNode(long id) {
    if (!readsCandidate) {
      onlyCandidates.remove(id);
    }
    if (!nodes.isEmpty() && nodes.remove(id) instanceof Long version) {
      versions.add(id).add(version);
    }
  }

  /** An edit has just asked for the present, so only a reservation moves it. */
  @Override
  protected boolean movesForHotObject(long id) {
    return !readsNode && host.reserveForHotRead(id);
  }
}
