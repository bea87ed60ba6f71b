package dev.keelson.client.internal.session;

import dev.keelson.client.AccessDeniedException;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.ClientStats;
import dev.keelson.client.DatabaseReplacedException;
import dev.keelson.client.Decoder;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.platform.Platform;
import dev.keelson.client.internal.platform.Platform.Link;
import dev.keelson.client.internal.session.Standby.Motive;
import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Call;
import dev.keelson.protocol.Hello;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.MalformedException;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Request.Open.Wanted;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a session open with some gateway, carries calls over it, and applies its answers to the
 * cache in the order in which they arrive. It has <i>the client's lock</i>, which guards the
 * connection and the cache, and which nobody holds while waiting. Nobody takes a monitor while
 * holding it, or takes it while holding a monitor: see {@link ClientLock}.
 *
 * <p>A connection is opening, then open, then gone; the next one is a new session (I6). A call
 * waits until a session is open and its link has room, and is then sent once. If the session ends
 * first the call is lost, and its caller decides whether it may be sent again (I7).
 *
 * <p>An {@link Error} can strike any thread half-way through a change of the cache or the
 * connection. So those are made in {@link #runInOrder}, which then stops using the connection at
 * once. The cache stands still and stays right, and the next tick starts a new session.
 */
public final class Session {
  private static final System.Logger LOG = System.getLogger(Session.class.getName());

  /** Leaves room for heartbeats and the client's own calls. */
  private static final int MAX_SENT = Limits.CALLS_IN_FLIGHT - 256;

  /** How long calls in flight may take once their gateway has told the client to leave. */
  private static final long LEAVING_NANOS = 100_000_000;

  /** A move to a site node waits this long for calls in flight, and is put off for longer ones. */
  private static final long LONG_CALL_NANOS = 1_000_000_000;

  /** How long new calls wait for those in flight, so that a referral loses none. */
  private static final long DRAINING_NANOS = 400_000_000;

  /** While a transaction fetches, evicted pages are forgotten this many at a time. */
  private static final int FORGET_PAGES = 256;

  /** A timer that is this late may have been lost. */
  private static final long OVERDUE_NANOS = 500_000_000;

  /** For this long after it was turned away for its release, the client does not ask again. */
  private static final long OUTDATED_NANOS = 60_000_000_000L;

  /** A part of the client with business of its own. Called under the lock; it may post. */
  public interface Participant {
    default void onOpened() {}

    /** The open session has ended. */
    default void onLost() {}

    default void onAnswer() {}

    /** Is shown each answer once the cache has taken it in. */
    default void onNews(Answer answer) {}

    /** A caller's request is about to be written, and what is posted now goes with it. */
    default void onRequest() {}

    default void onTick() {}

    /** Whether it needs a gateway that reaches the sequencer even while nothing is asked. */
    boolean isRelying();
  }

  public final Platform platform;
  public final Leases leases = new Leases();
  public final Counters counters = new Counters();
  public final RoundTrips roundTrips = new RoundTrips();

  private final ClientLock lock = new ClientLock();
  private final Hello.Client hello;
  private final KnownGateways gateways;
  private final IdentityCheck identityCheck;
  private final List<IdentityProbe> probes = new ArrayList<>();
  private final UsageMeter usage;
  final Liveness liveness = new Liveness();
  private final LockKeepAlive lockKeepAlive;
  private final ParallelDials dials;
  private final SiteFinder sites;
  private final List<Participant> participants = new ArrayList<>();
  private final Set<Exchange> queued = new LinkedHashSet<>();
  private final SendWindow window = new SendWindow();
  private final Map<Long, Exchange> sent = new LinkedHashMap<>();
  private volatile Cache cache;
  private volatile @Nullable Connection connection;
  private @Nullable Standby standby;
  private long lastCallId;

  /** When a call last became due, or bytes last came. */
  private long quietSinceNanos;

  private volatile long movedAtNanos;
  private boolean unflushed;
  private boolean probing;
  private long probeNanos;
  private volatile long lastTick;
  private volatile long tickDueNanos;

  /** When the next connection is due, while there is none. */
  private long connectDueNanos;

  /** Whether an error has left work half done. There is no connection until that is mended. */
  private boolean failed;

  private @Nullable Connection abandoned;
  private boolean resting;
  private boolean operator;
  private boolean usesSites = true;
  private Wanted wanted;
  private boolean started;
  private volatile boolean closed;
  private String trouble = "no node has answered yet";
  private @Nullable String denial;

  /** Why the cluster refuses this release, or null. Only a later call makes it connect again. */
  private @Nullable String outdated;

  private long outdatedNanos;

  /** The addresses at which a stranger answered last, since the last session. */
  private final Set<String> strangers = new HashSet<>();

  public Session(Platform platform, ClientOptions options, Cache cache) {
    this.platform = platform;
    usage = new UsageMeter(counters, platform.nanoTime());
    this.hello = new Hello.Client(options.name());
    this.gateways = new KnownGateways(platform, options.addresses());
    this.lockKeepAlive = new LockKeepAlive(this, hello, gateways);
    this.dials = new ParallelDials(this, hello, gateways, options);
    this.sites = new SiteFinder(this, hello);
    this.identityCheck = new IdentityCheck(options.addresses());
    this.cache = cache;
    this.wanted = options.rehearsal() ? Wanted.REHEARSAL : Wanted.LIVE;
  }

  /** Takes the client's lock, for a try-with-resources. */
  public ClientLock lock() {
    return lock.acquire();
  }

  /** Asks to be served even during a restore. Call it before the first call. */
  public void openAsOperator() {
    try (var held = lock()) {
      operator = true;
      usesSites = false;
    }
  }

  /** Reads from gateways alone. Call it before the first call. */
  public void neverUseSite() {
    try (var held = lock()) {
      usesSites = false;
    }
  }

  /** Takes a rehearsal and a live database alike. Call it before the first call. */
  public void acceptEitherKind() {
    try (var held = lock()) {
      wanted = Wanted.EITHER;
    }
  }

  /** Chooses the first gateway to try. Call it before the first call. */
  public void startAt(String address) {
    try (var held = lock()) {
      gateways.startAt(address);
    }
  }

  public void addParticipant(Participant participant) {
    try (var held = lock()) {
      participants.add(participant);
    }
  }

  public Cache cache() {
    return cache;
  }

  /** Whether the notice is from the cache's database, or from one that has taken its place. */
  public boolean concernsCache(Reply.Revoked notice) {
    return notice.concerns(cache().identity()) || identityCheck.wouldStartWith(notice);
  }

  public long identityOf(Cache history) {
    try (var held = lock()) {
      return history.identity();
    }
  }

  /** Asks the gateway whether its database descends from this commit (I10). */
  public boolean historyContains(long identity, long epoch, long number, Deadline deadline) {
    Request open = new Request.Open(identity, epoch, number, operator, wanted);
    Call call = new Call(callInOrder(this::takeCallId), open);
    if (connection instanceof Connection current
        && HistoryProbe.ask(platform, current.address, hello, call, deadline.endNanos())
            instanceof Reply.Welcome welcome) {
      return welcome.trusted();
    }
    throw new UnavailableException(
        "No node has said whether its database is the one of these edits");
  }

  /** Starts a reader where the cache stands, and returns the cache's clock. */
  public long openReader(Cache history, Cache.Reader reader) {
    try (var held = lock()) {
      reader.moveTo(history.through());
      return history.open(reader);
    }
  }

  public void closeReader(Cache history, Cache.Reader reader) {
    try (var held = lock()) {
      history.close(reader);
    }
  }

  public <T> void keepDecoded(Cache history, long id, long number, Decoder<T> decoder, T value) {
    long bytes = decoder.heapBytes(value) + decoder.extraBytes(value);
    runInOrder(() -> history.keepDecoded(id, number, decoder, value, bytes));
  }

  /**
   * Runs a task between two answers, so that the cache stands still during it. It is for work in
   * several steps on the cache's pages. The task must not wait.
   */
  public void runInOrder(Runnable task) {
    try (var held = lock()) {
      try {
        task.run();
      } catch (Error e) {
        abandon();
        throw e;
      }
    }
  }

  /** Like {@link #runInOrder}, with a result. */
  public <T extends @Nullable Object> T callInOrder(Supplier<T> task) {
    try (var held = lock()) {
      try {
        return task.get();
      } catch (Error e) {
        abandon();
        throw e;
      }
    }
  }

  /** Needs no memory. Leaves the rest to {@link #mend}. */
  private void abandon() {
    failed = true;
    abandoned = connection != null ? connection : abandoned;
    connection = null;
  }

  /** If it fails too, it is repeated. */
  private void mend() {
    closeStandby();
    if (abandoned != null) {
      abandoned.link.close();
      counters.retire(abandoned.link);
      abandoned = null;
    }
    trouble = "the client ran out of memory or stack";
    cache.mend();
    participants.forEach(Participant::onLost);
    loseSent();
    failed = false;
    connect();
  }

  /** How long ago the cache last moved, or {@link Long#MAX_VALUE} if no session is open. */
  public long nanosSinceMoved() {
    return isOpen() ? platform.nanoTime() - movedAtNanos : Long.MAX_VALUE;
  }

  /** Needs no lock, so that calls which time out together do not queue for it. */
  public boolean isOpen() {
    Connection current = connection;
    return current != null && current.open;
  }

  /** Whether a session is open and its gateway has not fallen silent. */
  public boolean hearsGateway() {
    try (var held = lock()) {
      return isOpen() && !liveness.isSilent();
    }
  }

  /** Whether the session reads through a site node. Needs no lock. */
  public boolean hasSite() {
    return connection instanceof Connection current
        && current.link instanceof SiteLink both
        && both.isJoined();
  }

  /** Whether calls wait in the client because its link is full. */
  public boolean isBackedUp() {
    try (var held = lock()) {
      return isOpen() && window.isBackedUp();
    }
  }

  /** Whether no address leads to a node of the client's cluster, as on somebody else's network. */
  public boolean meetsOnlyStrangers() {
    try (var held = lock()) {
      return strangers.containsAll(gateways.all());
    }
  }

  /** Whether it was turned away for its release, and has not tried again since. */
  public boolean isOutdated() {
    try (var held = lock()) {
      return outdated != null;
    }
  }

  /** In plain words, why a call may have gone unanswered. */
  public String trouble() {
    try (var held = lock()) {
      Connection current = connection;
      return current != null && current.open ? current.address + " has not answered" : trouble;
    }
  }

  /** Sends a call as soon as a session is open. The first one starts the connecting. */
  public Exchange submit(
      @Nullable Cache history, Request request, @Nullable Consumer<Reply> onReply) {
    Exchange exchange = submitUnflushed(history, request, onReply);
    flush();
    return exchange;
  }

  /** Like {@link #submit}, but it leaves with the next call or {@link #flush}. */
  public Exchange submitUnflushed(
      @Nullable Cache history, Request request, @Nullable Consumer<Reply> onReply) {
    Exchange exchange = new Exchange(request, history, onReply, platform.newSignal());
    runInOrder(() -> enqueue(exchange));
    return exchange;
  }

  private void enqueue(Exchange exchange) {
    checkNotClosed();
    if (!started) {
      scheduleTick(0);
      platform.supervise(this::reviveTicks);
      started = true;
      connect();
    } else if (outdated instanceof String why) {
      if (platform.nanoTime() - outdatedNanos < OUTDATED_NANOS) {
        exchange.failure = () -> new AccessDeniedException(why);
        exchange.wake();
        return;
      }
      outdated = null;
      connect();
    } else if (connection == null
        && connectDueNanos - platform.nanoTime() > KnownGateways.LONGEST_PAUSE_NANOS) {
      connectAfter(
          KnownGateways.LONGEST_PAUSE_NANOS); // A caller does not wait out a denial's backoff.
    }
    if (!window.hold(exchange, platform.nanoTime())) {
      queued.add(exchange);
    }
    if (cache.pullBusyPages()
        || !(exchange.request instanceof Request.Fetch)
        || cache.forgettablePages() >= FORGET_PAGES) {
      sendForget();
    }
    sendQueued();
    participants.forEach(Participant::onRequest);
    unflushed = false;
  }

  /** Returns the reply, or null if there is none by the deadline. The call is not sent later. */
  public @Nullable Reply await(Exchange exchange, long deadlineNanos) {
    if (Objects.requireNonNull(exchange.signal).await(deadlineNanos)) {
      return exchange.reply;
    }
    try (var held = lock()) {
      queued.remove(exchange);
      exchange.crowdedOut = window.giveUp(exchange, platform.nanoTime());
      return exchange.reply;
    }
  }

  /**
   * Sends a call that nobody waits for, if a session is open. It needs a {@link #flush} afterwards
   * unless the caller is a participant being called.
   *
   * @param onReply is not told if the session ends first
   */
  public void post(Request request, @Nullable Consumer<Reply> onReply) {
    runInOrder(
        () -> {
          if (isOpen()) {
            send(new Exchange(request, null, onReply, null));
          }
        });
  }

  /** Tells the servers of the readers' pins without waiting for the next heartbeat. */
  public void announcePins() {
    runInOrder(this::postHeartbeat);
    flush();
  }

  /** The call that has the readers' pins logged, this commit among them. */
  public Request.Pin pinning(long commit) {
    Request.Heartbeat all =
        callInOrder(() -> leases.heartbeat(cache.pins(platform.nanoTime()), platform::randomLong));
    return new Request.Pin(commit, all.pins(), all.holder(), all.turn());
  }

  private void postHeartbeat() {
    send(
        new Exchange(
            leases
                .heartbeat(cache.pins(platform.nanoTime()), platform::randomLong)
                .with(usage.last()),
            null,
            null,
            null));
  }

  /** For how long the oldest unanswered heartbeat has waited, or 0. */
  long heartbeatWaitNanos() {
    return sent.values().stream()
        .filter(call -> call.request instanceof Request.Heartbeat)
        .mapToLong(call -> platform.nanoTime() - call.sentNanos)
        .findFirst()
        .orElse(0);
  }

  /** Waits until locks are renewed on a link of their own, but not past this time. */
  void renewLocksApart(long deadlineNanos) {
    Supplier<Platform.@Nullable Signal> open =
        () ->
            leases.renewsLocks() && connection instanceof Connection current && current.open
                ? lockKeepAlive.openAhead(current.address, deadlineNanos)
                : null;
    if (this.<Platform.@Nullable Signal>callInOrder(open) instanceof Platform.Signal opened) {
      opened.await(deadlineNanos);
    }
  }

  public void flush() {
    Connection current = connection;
    if (current != null) {
      current.link.flush();
    }
  }

  /** Leaves a gateway that has had this long to do better. */
  void moveOn(long patienceNanos, String reason) {
    runInOrder(
        () -> {
          Connection current = connection;
          if (current != null && platform.nanoTime() - current.sinceNanos >= patienceNanos) {
            dials.exclude(current.address);
            drop(current, reason, false);
          }
        });
  }

  public ClientStats stats() {
    try (var held = lock()) {
      Connection current = connection;
      return counters.toStats(cache.bytes(), current == null ? null : current.link);
    }
  }

  public void close() {
    try (var held = lock()) {
      closed = true;
      if (failed) {
        mend();
      }
      closeStandby();
      closeProbes();
      dials.reset();
      lockKeepAlive.rest();
      sites.endSearch();
      Connection current = connection;
      if (current != null) {
        drop(current, "the client was closed", false);
      }
      failQueued(Session::closedException);
    }
  }

  /**
   * Ends all pins for good, and waits for a gateway's word, since closing the link would drop what
   * is still on its way. Pins that no gateway hears of in time stay until they expire.
   */
  public void releasePins(long patienceNanos) {
    Request.Heartbeat release;
    try (var held = lock()) {
      if (!leases.endPins()) {
        return;
      }
      release = leases.heartbeat(new long[0], platform::randomLong);
    }
    // A thread that was told to stop closes things on its way out.
    boolean interrupted = Thread.interrupted();
    try {
      new Caller(this, patienceNanos).call(null, release);
    } catch (KeelsonException | IllegalStateException e) {
      LOG.log(Level.DEBUG, "Cannot release the pinned snapshots", e);
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  public void checkNotClosed() {
    if (closed) {
      throw closedException();
    }
  }

  static IllegalStateException closedException() {
    return new IllegalStateException("This client is closed");
  }

  private final class Connection implements Platform.Listener {
    final String address;
    final long sinceNanos = platform.nanoTime();
    final Link link;
    volatile boolean open;

    /** Whether the client is about to move. New calls then wait for the next session. */
    boolean leaving;

    /** Whether new calls wait, for a while, so that those in flight can end before a move. */
    boolean draining;

    boolean stranger;

    Connection(String address) {
      this.address = address;
      this.link = sites.connect(listener -> platform.connect(address, hello, listener), this);
    }

    Connection(Standby standby) {
      this.address = standby.address;
      this.link = sites.connect(standby::adopt, this);
    }

    @Override
    public void onAnswer(Answer answer) {
      if (Session.this.<@Nullable Exchange>callInOrder(() -> take(answer))
          instanceof Exchange answered) {
        answered.wake();
      }
    }

    private @Nullable Exchange take(Answer answer) {
      if (connection != this) {
        return null;
      }
      Exchange answered = apply(this, answer);
      flushLater();
      return answered;
    }

    boolean holdsCallsBack() {
      return leaving || draining;
    }

    @Override
    public void onProgress() {
      try (var held = lock()) {
        if (connection == this) {
          quietSinceNanos = platform.nanoTime();
          liveness.onProgress();
          window.onProgress(quietSinceNanos);
          leases.onProgress(quietSinceNanos);
        }
      }
    }

    @Override
    public void onClosed(String reason, boolean denied) {
      runInOrder(
          () -> {
            if (connection == this) {
              drop(this, reason, denied);
            }
          });
    }

    /** A client that has known its database waits for it, unless no address can lead there. */
    @Override
    public void onStranger(String reason) {
      runInOrder(
          () -> {
            if (connection == this) {
              stranger = true;
              strangers.add(address);
              drop(this, reason, cache.identity() == 0 || meetsOnlyStrangers());
            }
          });
    }
  }

  private void connect() {
    if (!closed && !failed && outdated == null && connection == null) {
      askToOpen(new Connection(gateways.next()));
    }
  }

  /** Sets the next connection's time, in place of any other. */
  private void connectAfter(long pauseNanos) {
    long due = platform.nanoTime() + pauseNanos;
    connectDueNanos = due;
    Runnable connectIfStillDue =
        () -> {
          if (connectDueNanos == due) {
            connect();
          }
        };
    platform.schedule(pauseNanos, () -> runInOrder(connectIfStillDue));
  }

  private void askToOpen(Connection fresh) {
    connection = fresh;
    liveness.onConnecting();
    if (identityCheck.wantsIdentities()) {
      Consumer<Reply> identify =
          reply -> {
            if (reply instanceof Reply.Status answer) {
              identityCheck.onIdentified(fresh.address, answer.status().identity());
            }
          };
      send(new Exchange(new Request.Admin.Status(), null, identify, null));
    }
    send(new Exchange(opening(), null, null, null));
    flushLater();
  }

  Request opening() {
    return new Request.Open(cache.identity(), cache.epoch(), cache.through(), operator, wanted);
  }

  private void prepareToMove(String address, Motive motive) {
    closeStandby();
    standby = new Standby(this, hello, address, motive);
  }

  /** Tracking cannot move within a session, so the client opens another. */
  void onSiteFound() {
    if (standby == null && connection instanceof Connection current) {
      prepareToMove(current.address, Motive.SITE_FOUND);
    }
  }

  /**
   * A writer in a hot object's queue is never idle, and its referral is what shortens the queue.
   * One that only reads the hot object stays, since its turn could come and go during the move.
   */
  private boolean queuesToWrite() {
    return sent.values().stream()
        .anyMatch(
            exchange ->
                exchange.request instanceof Request.Reserve reserve
                    && reserve.exclusive().pageCount() > 0
                    && reserve.holdMillis() == 0);
  }

  /** Moves to the standby if its time has come, or gives it up. Needs the lock. */
  void considerMoving() {
    if (standby == null
        && connection instanceof Connection silent
        && liveness.isConnectingInSilence()
        && dials.takeAnswered(liveness.isWorthLeaving()) instanceof Standby answered) {
      standby = answered;
      drop(silent, answered.motive.reason, false);
    }
    if (!(standby instanceof Standby next && connection instanceof Connection current)) {
      return;
    }
    if (next.motive == Motive.SILENCE && !liveness.isSuspect()) {
      closeStandby();
    } else if (next.hasFailed()) {
      closeStandby();
      if (gateways.nextBut(current.address, next.address) instanceof String other) {
        standby = next.retryAt(other);
      }
    } else if (next.isReady()) {
      // A move takes two round trips, for which others would wait behind a reservation.
      boolean mayPause =
          next.motive != Motive.REFERRED || current.holdsCallsBack() || !leases.hasReservations();
      if (liveness.isWorthLeaving()) {
        drop(current, Liveness.FELL_SILENT, false);
      } else if (next.motive != Motive.SILENCE && sent.isEmpty() && mayPause) {
        drop(current, next.motive.reason, false);
      } else if (!current.leaving
          && (next.motive == Motive.SENT_AWAY
              || (next.motive == Motive.REFERRED && queuesToWrite()))) {
        current.leaving = true;
        platform.schedule(LEAVING_NANOS, () -> current.onClosed(next.motive.reason, false));
      } else if (!current.leaving
          && next.motive == Motive.SITE_FOUND
          && !hasCallOlderThan(LONG_CALL_NANOS)) {
        current.leaving = true;
        platform.schedule(LONG_CALL_NANOS, () -> current.onClosed(next.motive.reason, false));
      } else if (next.motive == Motive.REFERRED
          && mayPause
          && !hasCallOlderThan(DRAINING_NANOS)
          && next.takeTurnToDrain()) {
        current.draining = true; // A client with a backlog is never idle.
        platform.schedule(DRAINING_NANOS, () -> endDraining(current));
      }
    }
  }

  private boolean hasCallOlderThan(long nanos) {
    long now = platform.nanoTime();
    return sent.values().stream().anyMatch(call -> now - call.sentNanos > nanos);
  }

  private boolean awaitsGateway() {
    for (Exchange exchange : sent.values()) {
      if (!exchange.isAtSite) {
        return true;
      }
    }
    return false;
  }

  private void endDraining(Connection drained) {
    runInOrder(
        () -> {
          drained.draining = false;
          sendQueued();
        });
    flush();
  }

  private void closeStandby() {
    if (standby != null) {
      standby.close();
      standby = null;
    }
  }

  /** Every call that is sent from now on has a higher number. */
  public long lastCallId() {
    try (var held = lock()) {
      return lastCallId;
    }
  }

  long takeCallId() {
    return ++lastCallId;
  }

  private @Nullable Exchange apply(Connection from, Answer answer) {
    Reply reply = answer.reply();
    Answer.Changes changes = answer.changes();
    // A push shows only that the gateway can speak, not that it hears.
    long now = platform.nanoTime();
    // It stays among the sent until all is done, so that it is lost if anything here throws.
    Exchange exchange = sent.get(answer.id());
    boolean isGateways = exchange == null || !exchange.isAtSite;
    if (answer.id() != 0 && isGateways) {
      quietSinceNanos = now;
      liveness.onReply(reply);
    }
    if (exchange != null && exchange.request instanceof Request.Open) {
      sent.remove(answer.id());
      open(from, reply, changes);
      return null;
    }
    if (exchange != null && isGateways) {
      roundTrips.onAnswer(exchange.sentNanos, now, exchange.request instanceof Request.Heartbeat);
      liveness.onRoundTrip(now - exchange.sentNanos);
      window.onDistance(roundTrips.shortestNanos());
    }
    if (reply instanceof Reply.Stamp stamp) {
      leases.onStamp(stamp, exchange == null ? now : exchange.sentNanos, now);
    } else if (reply instanceof Reply.Revoked notice) {
      identityCheck.onRevoked(from.address, notice);
    } else if (reply instanceof Reply.Sites listed && usesSites) {
      sites.onListed(listed.sites());
    } else if (from.open && isGateways && Liveness.showsQuorum(reply)) {
      lockKeepAlive.onQuorum();
    }
    if (changes != null && from.open) {
      cache.advance(changes);
      movedAtNanos = now;
    }
    if (exchange != null) {
      if (isGateways) {
        window.onAnswered(answer.id(), exchange.request, reply, now);
      }
      usage.onAnswered(exchange, reply, now);
      if (exchange.onReply != null) {
        exchange.onReply.accept(reply);
      }
      exchange.reply = reply;
    }
    cache.trim();
    for (Participant participant : participants) {
      participant.onNews(answer);
      participant.onAnswer();
    }
    sent.remove(answer.id());
    sendQueued();
    if (reply instanceof Reply.Leave leave) {
      prepareToMove(leave.address(), Motive.SENT_AWAY);
    } else if (reply instanceof Reply.Redirect redirect
        && standby == null
        && gateways.takesReferral(redirect.isUrgent())) {
      prepareToMove(redirect.address(), Motive.REFERRED);
    } else if (reply instanceof Reply.Members members && from.open) {
      learn(from, members.gateways());
    }
    considerMoving();
    return exchange;
  }

  private void open(Connection from, Reply reply, Answer.@Nullable Changes changes) {
    if (reply instanceof Reply.Refused(Reply.Reason reason, String why)
        && reason == Reply.Reason.OUTDATED) {
      outdated = why;
      outdatedNanos = platform.nanoTime();
      closeStandby();
      dials.reset();
      drop(from, why, false);
      failQueued(() -> new AccessDeniedException(why));
      return;
    } else if (reply instanceof Reply.Refused refused) {
      drop(from, refused.message(), refused.reason() == Reply.Reason.DENIED);
      return;
    }
    if (!(reply instanceof Reply.Welcome welcome) || changes == null) {
      throw new MalformedException("a session was opened with " + reply);
    }
    String objection =
        identityCheck.objection(
            cache.identity(),
            from.address,
            welcome.identity(),
            welcome.gateways(),
            changes.through());
    if (objection != null) {
      if (probes.isEmpty() && identityCheck.wantsIdentities()) {
        identityCheck
            .untried()
            .forEach(at -> probes.add(new IdentityProbe(this, identityCheck, hello, at)));
        if (!probes.isEmpty() && cache.identity() == 0) {
          gateways.turnTo(from.address); // Asking again while they run saves a round trip.
          dials.reset(); // An earlier dial that took over would cost one.
        }
      }
      drop(from, objection, false);
      return;
    }
    if (gateways.prefersAnother(from.address, welcome.gateways())) {
      drop(from, "it was only asked for the other nodes", false);
      return;
    }
    if (cache.identity() != 0 && !(welcome.trusted() && welcome.identity() == cache.identity())) {
      cache = cache.replace();
    }
    if (cache.identity() == 0) {
      cache.moveTo(welcome.identity(), changes.epoch(), changes.through());
    }
    cache.advance(changes);
    from.open = true;
    dials.reset();
    denial = null;
    strangers.clear();
    movedAtNanos = platform.nanoTime();
    counters.onSession();
    LOG.log(Level.DEBUG, "{0} has a session with {1}", hello.name(), from.address);
    learn(from, welcome.gateways());
    participants.forEach(Participant::onOpened);
    if (counters.sessions() > 1) {
      postHeartbeat();
      lockKeepAlive.onQuorum();
    }
    sendQueued();
  }

  private void learn(Connection from, List<String> members) {
    gateways.onOpened(from.address, members);
    identityCheck.onOpened(members);
    closeProbes();
  }

  /** Goes straight back to a node that serves. A round of those that do not may outlast a call. */
  void onProbed() {
    Connection current = connection;
    if (identityCheck.unrivalledOffer() instanceof String address
        && (current == null || !current.address.equals(address))) {
      gateways.turnTo(address);
      if (current != null) {
        drop(current, "it was left for " + address, false);
      }
    }
  }

  private void closeProbes() {
    probes.forEach(IdentityProbe::close);
    probes.clear();
  }

  private void drop(Connection gone, String reason, boolean denied) {
    gone.link.close();
    connection = null;
    counters.retire(gone.link);
    trouble = gone.address + ": " + reason;
    LOG.log(Level.DEBUG, "{0} leaves {1}", hello.name(), trouble);
    denial = denied ? trouble : denial;
    if (!gone.stranger) {
      strangers.remove(gone.address);
    }
    if (gone.open) {
      cache.onGap();
      participants.forEach(Participant::onLost);
    } else {
      identityCheck.onTried(gone.address);
    }
    loseSent();
    if (closed) {
      return;
    }
    long pauseNanos = gateways.onFailed(denied);
    if (gateways.allHaveFailed()) {
      liveness.onOutage();
    }
    if (standby instanceof Standby next) {
      standby = null;
      askToOpen(new Connection(next));
    } else {
      connectAfter(pauseNanos);
    }
    String why = denial;
    if (why != null && gateways.allHaveFailed()) {
      denial = null;
      failQueued(() -> new AccessDeniedException("Cannot connect to " + why));
    }
  }

  private void loseSent() {
    probing = false;
    window.onLost();
    for (Exchange exchange : sent.values()) {
      unqueue(exchange); // An error may have left it in both.
      exchange.lost = true;
      exchange.wake();
    }
    sent.clear();
  }

  private void failQueued(Supplier<RuntimeException> failure) {
    for (Exchange exchange : Stream.concat(queued.stream(), window.held()).toList()) {
      exchange.failure = failure;
      exchange.wake();
      unqueue(exchange);
    }
  }

  private void unqueue(Exchange exchange) {
    queued.remove(exchange);
    window.remove(exchange);
  }

  private @Nullable Exchange nextToSend() {
    return queued.isEmpty() ? window.next(platform.nanoTime()) : queued.iterator().next();
  }

  private void sendQueued() {
    boolean leaving = connection instanceof Connection current && current.holdsCallsBack();
    while (isOpen()
        && !leaving
        && sent.size() < MAX_SENT
        && nextToSend() instanceof Exchange exchange) {
      if (exchange.cache != null && exchange.cache.isVoid()) {
        exchange.failure = DatabaseReplacedException::new;
        exchange.wake();
      } else {
        send(exchange);
      }
      unqueue(exchange);
    }
  }

  private void send(Exchange exchange) {
    Connection current = connection;
    if (current == null) {
      return;
    }
    Request request = exchange.request;
    exchange.sent = true;
    exchange.sentNanos = platform.nanoTime();
    long id = takeCallId();
    if (!awaitsGateway()) {
      quietSinceNanos = exchange.sentNanos;
    }
    if (!(request instanceof Request.Forget || request instanceof Request.Release)) {
      sent.put(id, exchange);
    }
    if (!(request instanceof Request.Heartbeat)) {
      counters.onRequest();
    }

    if (resting) {
      scheduleTick(0);
    }
    if (current.link instanceof SiteLink both && both.isForSite(request) && !exchange.isProbe) {
      exchange.isAtSite = true;
      both.sendToSite(new Call(id, request));
    } else {
      leases.onCall(request);
      window.onSent(exchange, id, exchange.sentNanos);
      current.link.send(new Call(id, request));
    }
    unflushed = true;
  }

  /**
   * Skips pages with a fetch in flight, since its answer would wrongly say that they are tracked.
   */
  private void sendForget() {
    if (cache.forgettablePages() == 0) {
      return;
    }
    Set<Long> fetching = new HashSet<>();
    for (Exchange exchange : sent.values()) {
      if (exchange.request instanceof Request.Fetch fetch) {
        fetch.queries().forEach(query -> fetching.add(query.page()));
      }
    }
    ObjectSet objects = cache.takeForgettable(fetching::contains);
    if (objects.pageCount() > 0) {
      post(Request.Forget.of(objects), null);
    }
  }

  /** Has another thread write what a callback sent, since a callback must not block. */
  private void flushLater() {
    if (unflushed) {
      unflushed = false;
      platform.schedule(0, this::flush);
    }
  }

  /** Sets the next tick, in place of any other. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the holder of the lock writes.
  private void scheduleTick(int skipped) {
    long number = ++lastTick;
    resting = skipped > 0;
    long delayNanos = (1 + skipped) * Liveness.TICK_NANOS;
    tickDueNanos = platform.nanoTime() + delayNanos;
    Runnable tick = () -> runInOrder(() -> onTimer(number));
    platform.schedule(delayNanos, tick, () -> runIfBrief(tick));
  }

  /** All clients share the timer's thread, so a tick that may take long goes to another. */
  private boolean runIfBrief(Runnable tick) {
    try (var held = lock.tryAcquire()) {
      boolean isBrief = held != null && isOpen() && sent.isEmpty() && !isRelying();
      if (isBrief) {
        tick.run();
      }
      return isBrief;
    }
  }

  /** Repeats a tick that is overdue, and tells whether to look again. Needs no lock. */
  private boolean reviveTicks() {
    long number = lastTick;
    if (platform.nanoTime() - tickDueNanos > OVERDUE_NANOS) {
      platform.schedule(0, () -> runInOrder(() -> onTimer(number)));
    }
    return !closed;
  }

  /** An idle client rests until its next heartbeat or call. */
  private void onTimer(long number) {
    if (closed || number != lastTick) {
      return;
    }
    resting = false;
    try {
      tick();
    } finally {
      boolean quiet = isOpen() && sent.isEmpty() && !cache.hasReaders() && !isRelying();
      scheduleTick(quiet && !hasSite() ? leases.skipIdleTicks() : 0);
    }
  }

  private void onProbe(long sentNanos) {
    probing = false;
    probeNanos = Math.max(platform.nanoTime() - sentNanos, probeNanos / 2);
  }

  /** How long a read index has lately taken beside a slow call. */
  long probeNanos() {
    try (var held = lock()) {
      return probeNanos;
    }
  }

  private boolean isRelying() {
    return participants.stream().anyMatch(Participant::isRelying);
  }

  private void tick() {
    if (failed) {
      mend();
    }
    cache.dropUnneededCopies();
    cache.budget.edits.releaseCollected();
    if (outdated != null) {
      lockKeepAlive.rest();
      return;
    }
    lockKeepAlive.tick();
    Connection current = connection;
    if (current == null) {
      if (platform.nanoTime() - connectDueNanos > OVERDUE_NANOS) {
        connect();
      }
      return;
    }
    if (current.link instanceof SiteLink both) {
      both.tick();
      if (!current.equals(connection)) {
        return;
      }
    }
    if (current.open && standby == null && !hasSite()) {
      sites.tick();
    }
    boolean workDue =
        sent.values().stream()
            .anyMatch(call -> !call.isAtSite && !(call.request instanceof Request.Heartbeat));
    long quietNanos = awaitsGateway() ? platform.nanoTime() - quietSinceNanos : 0;
    String failure = liveness.tick(quietNanos, workDue);
    if (standby != null) {
      standby.tick();
      considerMoving();
    } else if (liveness.isConnectingInSilence()) {
      dials.onSilentTick(current.address);
      considerMoving();
    } else if (current.open
        && liveness.isSuspect()
        && gateways.nextBut(current.address) instanceof String other) {
      prepareToMove(other, Motive.SILENCE);
    }
    if (!current.equals(connection)) {
      return;
    } else if (failure != null) {
      if (!liveness.isWorthLeaving()) {
        dials.exclude(current.address); // It answers, but reaches no quorum.
      }
      drop(
          current,
          current.link.isLookingUp() ? "its name did not resolve in time" : failure,
          false);
      return;
    }
    boolean hasUsage = usage.tick(platform.nanoTime()) && current.open;
    if (leases.tick(cache.pins(platform.nanoTime()))
        || hasUsage
        || liveness.wantsPing()
        || (current.open && sites.wantsPing())
        || roundTrips.takePing()) {
      postHeartbeat();
    }
    if (current.open) {
      if (!probing && liveness.wantsProbe(isRelying())) {
        probing = true;
        long sentNanos = platform.nanoTime();
        Exchange probe = new Exchange(Request.Sync.PLAIN, null, reply -> onProbe(sentNanos), null);
        probe.isProbe = true;
        send(probe);
        if (hasSite() && cache.picture.isKept()) {
          post(Request.Sync.PLAIN, null); // Only the site node's answers bring changes.
        }
      }
      sendForget();
      participants.forEach(Participant::onTick);
    }
    flushLater();
  }
}
