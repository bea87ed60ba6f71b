package dev.keelson.client.internal;

import dev.keelson.client.AccessDeniedException;
import dev.keelson.client.Alternative;
import dev.keelson.client.Checkout;
import dev.keelson.client.Claim;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.ClientStats;
import dev.keelson.client.Database;
import dev.keelson.client.DatabaseReplacedException;
import dev.keelson.client.EditingSession;
import dev.keelson.client.History;
import dev.keelson.client.LimitExceededException;
import dev.keelson.client.LostCommits;
import dev.keelson.client.NoSuchObjectException;
import dev.keelson.client.OpenTransaction;
import dev.keelson.client.Outcome;
import dev.keelson.client.OverloadedException;
import dev.keelson.client.Snapshot;
import dev.keelson.client.Transaction;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.View;
import dev.keelson.client.Watch;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.cachefile.CacheFile;
import dev.keelson.client.internal.editing.Editor;
import dev.keelson.client.internal.editing.KeptSessions;
import dev.keelson.client.internal.format.TypedFormat;
import dev.keelson.client.internal.platform.Platform;
import dev.keelson.client.internal.platform.SocketPlatform;
import dev.keelson.client.internal.session.Caller;
import dev.keelson.client.internal.session.Deadline;
import dev.keelson.client.internal.session.Session;
import dev.keelson.client.internal.session.StackHeadroom;
import dev.keelson.client.internal.table.Copier;
import dev.keelson.client.internal.table.TableHook;
import dev.keelson.client.internal.txn.AreaChoice;
import dev.keelson.client.internal.txn.Attempt;
import dev.keelson.client.internal.txn.Bodies;
import dev.keelson.client.internal.txn.Checkouts;
import dev.keelson.client.internal.txn.Doubt;
import dev.keelson.client.internal.txn.RecentSnapshot;
import dev.keelson.client.internal.txn.Runner;
import dev.keelson.client.internal.txn.Transactions;
import dev.keelson.client.internal.txn.Tx;
import dev.keelson.client.internal.txn.UpdateAttempt;
import dev.keelson.client.internal.view.AreaRootsLoader;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.client.internal.view.Fetcher;
import dev.keelson.client.internal.view.OfflineView;
import dev.keelson.client.internal.view.PinnedView;
import dev.keelson.client.internal.view.Refiller;
import dev.keelson.client.internal.view.Revalidator;
import dev.keelson.client.internal.view.Watches;
import dev.keelson.client.internal.work.Alternatives;
import dev.keelson.client.internal.work.Bookkeeping;
import dev.keelson.client.internal.work.WriterClaims;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The client library, put together. */
public final class Client implements Database, Copier.Loader, Attempt.Watching {
  private static final System.Logger LOG = System.getLogger(Client.class.getName());
  private static final long CLOSE_PATIENCE_NANOS = 1_000_000_000;

  /** How long a client with a cache file waits at its start: for a node, then for its pages. */
  private static final long START_PATIENCE_NANOS = 3_000_000_000L;

  /** A timeout that is meant for the network must leave room for a healthy disk's work. */
  private static final long LEAST_DISK_TIMEOUT_NANOS = 3_000_000_000L;

  /** What {@link #close} keeps of its time for the last save, unless that is over half of it. */
  private static final long LAST_SAVE_NANOS = 5_000_000_000L;

  private static final Duration LONGEST_TIMEOUT = Duration.ofDays(36_500);

  public final Session session;
  public final Fetcher fetcher;
  final Transactions transactions;
  final Runner runner;
  final Bodies bodies;
  final long timeoutNanos;

  private final ClientHistory history = new ClientHistory(this);
  private final Checkouts locks;
  private final Watches watches;
  private final KeptSessions keptSessions;
  private final Revalidator revalidator;
  private final Refiller refiller;
  private final @Nullable CacheFile cacheFile;
  private volatile boolean hasWorkedOnline;

  /** If set, all work is in this cache's history, and fails once that has been replaced. */
  volatile @Nullable Cache only;

  /** Makes no connection until the first call. */
  Client(ClientOptions options, Platform platform) {
    Duration timeout = options.timeout();
    timeoutNanos = (timeout.compareTo(LONGEST_TIMEOUT) < 0 ? timeout : LONGEST_TIMEOUT).toNanos();
    session =
        new Session(
            platform,
            options,
            new Cache(options.cacheBytes(), TypedFormat.INSTANCE, platform::forcesRarePath));
    fetcher = new Fetcher(session, timeoutNanos);
    revalidator = new Revalidator(session, fetcher);
    refiller = new Refiller(session, revalidator, this::awaitSaved);
    transactions =
        new Transactions(
            session,
            fetcher,
            refiller,
            Bookkeeping.GUARD,
            TableHook::new,
            options.area(),
            timeoutNanos);
    locks = transactions.locks;
    watches = new Watches(session, fetcher, refiller);
    bodies = transactions.bodies;
    runner = transactions.runner;
    session.addParticipant(locks);
    session.addParticipant(watches);
    session.addParticipant(revalidator);
    session.addParticipant(refiller);
    session.addParticipant(new AreaRootsLoader(session));
    // A later run could take a rehearsal's objects for the live database's, and read them offline.
    Path path = options.rehearsal() ? null : options.cacheFile();
    keptSessions = new KeptSessions(transactions, this::history, path);
    cacheFile = path == null ? null : CacheFile.open(path, session, diskTimeoutNanos());
  }

  /** Connects over real sockets. */
  public static Database connect(ClientOptions options) {
    return connect(options, new SocketPlatform(options));
  }

  /** Connects through any platform. It blocks, so a simulation calls it from a client's thread. */
  public static Database connect(ClientOptions options, Platform platform) {
    return connect(options, platform, false);
  }

  /** With an admin's credentials, it gets into a full node and into an unfinished restore. */
  public static Database connectAsOperator(ClientOptions options) {
    return connect(options, new SocketPlatform(options), true);
  }

  private static Database connect(ClientOptions options, Platform platform, boolean isOperator) {
    long startNanos = platform.nanoTime();
    Client client = new Client(options, platform);
    if (isOperator) {
      client.session.openAsOperator();
    }
    Deadline deadline = new Deadline(platform, client.diskTimeoutNanos());
    deadline.shorten(platform.nanoTime() - startNanos);
    try {
      client.start(deadline);
      return client;
    } catch (RuntimeException e) {
      try {
        client.close(deadline);
      } catch (RuntimeException alsoFailed) {
        e.addSuppressed(alsoFailed);
      }
      throw e;
    }
  }

  private long diskTimeoutNanos() {
    return Math.max(timeoutNanos, LEAST_DISK_TIMEOUT_NANOS);
  }

  /** With pages from a cache file a client can start offline. Its session keeps trying. */
  private void start(Deadline deadline) {
    if (cacheFile == null || !cacheFile.hadPages()) {
      inOneHistory(cache -> fetcher.readIndex(cache, deadline.atMost(timeoutNanos)));
      return;
    }
    long patienceNanos = Math.min(timeoutNanos, START_PATIENCE_NANOS);
    try {
      inOneHistory(cache -> fetcher.readIndex(cache, deadline.atMost(patienceNanos)));
      if (cacheFile.wasLoadedAtOnce()) {
        Deadline check = deadline.atMost(patienceNanos);
        revalidator.await(check.remainingNanos());
        refiller.awaitPresent(check.endNanos());
      }
    } catch (UnavailableException | OverloadedException e) {
      LOG.log(Level.DEBUG, "Starting offline, from the cache file", e);
    } catch (AccessDeniedException e) {
      if (!session.meetsOnlyStrangers()) {
        throw e;
      }
      LOG.log(Level.WARNING, "Starting offline, from the cache file. " + e.getMessage());
    }
  }

  @Override
  public <T extends @Nullable Object> T read(Function<View, T> body) {
    return this.<T>inOneHistory(cache -> runner.read(cache, body));
  }

  @Override
  public <T extends @Nullable Object> T readRecent(Duration maxAge, Function<View, T> body) {
    long maxAgeNanos = RecentSnapshot.nanosOf(maxAge);
    return this.<T>inOneHistory(cache -> runner.readRecent(cache, maxAgeNanos, body));
  }

  @Override
  public <T extends @Nullable Object> T update(Function<Transaction, T> body) {
    bodies.checkOutside("update");
    return this.<T>inOneHistory(cache -> runner.<T>update(cache, body).value());
  }

  @Override
  public long write(Consumer<Transaction> body) {
    bodies.checkOutside("write");
    Function<Transaction, Boolean> run =
        tx -> {
          body.accept(tx);
          return true;
        };
    return inOneHistory(cache -> runner.update(cache, run).commitNumber());
  }

  @Override
  public OpenTransaction begin() {
    bodies.checkOutside("begin");
    return inOneHistory(
        cache -> {
          Tx tx =
              new Tx(
                  transactions,
                  cache,
                  runner.readIndexToBegin(cache),
                  UpdateAttempt.Start.FRESH,
                  true);
          tx.awaitPicturesFrom(refiller);
          return tx;
        });
  }

  @Override
  public EditingSession edit(EditingSession.References references) {
    return new Editor(transactions, history(), references);
  }

  @Override
  public EditingSession edit(Path file, EditingSession.References references) {
    bodies.checkOutside("edit");
    return keptSessions.openFile(file, references);
  }

  @Override
  public EditingSession alternative(String name, EditingSession.References references) {
    bodies.checkOutside("alternative");
    return inOneHistory(cache -> keptSessions.openAlternative(name, references));
  }

  @Override
  public EditingSession viewAlternative(String name) {
    bodies.checkOutside("viewAlternative");
    return inOneHistory(cache -> keptSessions.viewAlternative(name));
  }

  /** For an import, which adds alternatives in a transaction of its own. */
  public Alternatives alternativesIn(Tx tx) {
    return new Alternatives(transactions, tx.cache);
  }

  @Override
  public List<Alternative> alternatives() {
    return inOneHistory(cache -> new Alternatives(transactions, cache).list());
  }

  @Override
  public boolean dropAlternative(String name) {
    bodies.checkOutside("dropAlternative");
    return inOneHistory(cache -> new Alternatives(transactions, cache).drop(name));
  }

  @Override
  public Snapshot snapshot() {
    return inOneHistory(
        cache -> {
          Deadline deadline = fetcher.newDeadline();
          Caller caller = new Caller(session, deadline);
          while (true) {
            fetcher.readIndex(cache, deadline);
            PinnedView view = new PinnedView(session, fetcher, cache);
            view.awaitPicturesFrom(refiller);
            if (view.pinOrClose(caller)) {
              return view;
            }
            caller.checkTime();
          }
        });
  }

  @Override
  public View offline() {
    return new OfflineView(session, session.cache(), 0, bodies::checkOfflineRead);
  }

  /** The commit with which the database's history begins if it was restored, or else 0. */
  public long restoredAt() {
    return restoredAt(new Caller(session, timeoutNanos));
  }

  static long restoredAt(Caller caller) {
    return caller.call(null, new Request.Describe(), Reply.Described.class).restoredAt();
  }

  @Override
  public boolean isOnline() {
    return session.isOpen();
  }

  @Override
  public Checkout lock(long... ids) {
    bodies.checkOutside("lock");
    ObjectSet objects = objects(ids, Limits.LOCKED_OBJECTS, "lock");
    return inOneHistory(cache -> afterCheckout(cache, locks.lock(cache, objects)));
  }

  /** Whoever has checked objects out expects no clash with an earlier change. */
  private <T> T afterCheckout(Cache cache, T result) {
    transactions.recent.stayFromNow(cache);
    return result;
  }

  @Override
  public Optional<String> lockHolder(long id) {
    return Optional.ofNullable(BaseView.isObject(id) ? locks.holder(id) : null)
        .map(Reply.Holder::name);
  }

  @Override
  public Claim claim(String name, Duration life, long... ids) {
    bodies.checkOutside("claim");
    ObjectSet objects = objects(ids, Limits.CLAIMED_OBJECTS, "claim");
    return inOneHistory(
        cache -> afterCheckout(cache, transactions.claims.take(cache, name, life, objects)));
  }

  @Override
  public void releaseClaim(String name) {
    bodies.checkOutside("releaseClaim");
    inOneHistory(
        cache -> {
          transactions.claims.release(cache, name);
          return true;
        });
  }

  @Override
  public List<Claim> claims() {
    return transactions.claims.list(false);
  }

  @Override
  public List<Claim> ownClaims() {
    WriterClaims ofAlternatives = new WriterClaims(transactions.claims, session.cache());
    return transactions.claims.list(true).stream()
        .filter(claim -> !ofAlternatives.includes(claim))
        .toList();
  }

  @Override
  public Optional<Claim> claimOn(long id) {
    return transactions.claims.on(id);
  }

  @Override
  public long[] claimedObjects(long claim) {
    return transactions.claims.objectsOf(claim);
  }

  @Override
  public Watch watch(long[] ids, Consumer<List<Watch.Change>> listener) {
    bodies.checkOutside("watch");
    ObjectSet objects = objects(ids, Limits.WATCHED_OBJECTS, "watch");
    return inOneHistory(cache -> watches.watch(cache, objects, listener));
  }

  @Override
  public Outcome resolve(String transactionId) {
    Doubt doubt = Doubt.parse(transactionId);
    Deadline deadline = fetcher.newDeadline();
    Outcome outcome = inOneHistory(cache -> transactions.committer.resolve(cache, doubt));
    refiller.awaitOwnWork(deadline);
    return outcome;
  }

  /** For the command that takes back these commits, which must be in order. */
  public Revert revertOf(
      String author,
      long start,
      long last,
      Executor threads,
      BiConsumer<Long, History.Change> listener) {
    return history.revertOf(author, start, last, threads, listener);
  }

  @Override
  public void awaitSecondSite(long commit) {
    bodies.checkOutside("awaitSecondSite");
    new SecondSiteWait(session, timeoutNanos).forCommit(commit);
  }

  @Override
  public void onLostCommits(Consumer<LostCommits> listener) {
    session.onLostCommits(listener);
  }

  @Override
  public History history() {
    return history;
  }

  @Override
  public ClientStats stats() {
    return session.stats();
  }

  @Override
  public void close() {
    close(new Deadline(session.platform, diskTimeoutNanos()));
  }

  /** The last save gets a second even if the other steps have used up the time. */
  private void close(Deadline deadline) {
    keptSessions.close();
    watches.close();
    long patienceNanos = Math.min(timeoutNanos, CLOSE_PATIENCE_NANOS);
    locks.close(patienceNanos);
    long leftNanos = deadline.remainingNanos();
    Deadline beforeSave = deadline.atMost(leftNanos - Math.min(leftNanos / 2, LAST_SAVE_NANOS));
    catchUpLargeFile(beforeSave);
    refiller.awaitPresent(beforeSave.atMost(patienceNanos).endNanos());
    session.releasePins(patienceNanos);
    session.close();
    Runnable clear = () -> session.runInOrder(() -> session.cache().clear());
    if (cacheFile == null) {
      clear.run();
    } else {
      cacheFile.close(Math.max(deadline.remainingNanos(), CLOSE_PATIENCE_NANOS), clear);
    }
  }

  /**
   * Does for a large cache file what {@link #start} did not wait for. Pages that stayed unchecked
   * could not be read offline together with what this run has read or written.
   */
  private boolean catchUpLargeFile(Deadline deadline) {
    if (cacheFile == null || !mayBeUnchecked(cacheFile)) {
      return false;
    }
    cacheFile.awaitLoaded(deadline);
    revalidator.awaitWhileProgressing(START_PATIENCE_NANOS, deadline);
    return true;
  }

  private boolean mayBeUnchecked(CacheFile file) {
    Cache cache = session.cache();
    return !file.wasLoadedAtOnce()
        && session.isOpen()
        && !session.callInOrder(() -> cache.picture.reaches(cache.through()));
  }

  /**
   * The first commit or edit online catches up too, since its save leaves unchecked pages behind.
   */
  private void awaitSaved(Deadline deadline) {
    if (cacheFile == null) {
      return;
    }
    if (!hasWorkedOnline && session.isOpen()) {
      Deadline half = deadline.atMost(deadline.remainingNanos() / 2);
      if (catchUpLargeFile(half)) {
        refiller.awaitPicture(half);
      }
      hasWorkedOnline = true;
    }
    cacheFile.awaitSaved(deadline);
  }

  /** Does some work, and starts it afresh if the database turns out to have been replaced. */
  <T extends @Nullable Object> T inOneHistory(Function<Cache, T> work) {
    StackHeadroom.checkForCall();
    while (true) {
      Cache cache = cache();
      try {
        return work.apply(cache);
      } catch (DatabaseReplacedException e) {
        if (!cache.isVoid() || only != null) {
          throw e; // It concerns some older view that the body used, or earlier work.
        }
      }
    }
  }

  /** The cache of the history in which work starts. */
  Cache cache() {
    return only instanceof Cache kept ? kept : session.cache();
  }

  @Override
  public void onReporting(Attempt ended) {
    transactions.recent.stayFrom(ended.cache, ended.snapshot());
  }

  @Override
  public void checkMayFollow() {
    bodies.checkOutside("follow");
  }

  @Override
  public Watch watchSince(Attempt ended, ObjectSet objects, Runnable onChanged) {
    return watches.watchForQuery(
        ended.cache, objects, ended.snapshot(), ended.rootPages, onChanged);
  }

  @Override
  public String area() {
    return transactions.homeArea(cache());
  }

  /** Whether a page that an earlier run was handed is one that {@link #allocate} could give. */
  public boolean isInItsArea(long page) {
    return AreaChoice.liesIn(cache().rights(), Ids.of(page, 0), area());
  }

  @Override
  public long allocate(int pages, long bytes) {
    return new Caller(session, timeoutNanos)
        .call(cache(), new Request.Allocate(0, pages, bytes, area()), Reply.Allocated.class)
        .firstPage();
  }

  private static ObjectSet objects(long[] ids, int limit, String verb) {
    if (ids.length == 0) {
      throw new IllegalArgumentException("Give at least one object to " + verb);
    }
    for (long id : ids) {
      if (!BaseView.isObject(id)) {
        throw new NoSuchObjectException(id + " is not an object's id");
      }
    }
    ObjectSet objects = ObjectSet.of(ids);
    if (objects.size() > limit) {
      throw new LimitExceededException("One call can " + verb + " at most " + limit + " objects");
    }
    return objects;
  }
}
