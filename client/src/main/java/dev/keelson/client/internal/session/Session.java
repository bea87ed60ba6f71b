package dev.keelson.client.internal.session;

import dev.keelson.client.AccessDeniedException;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.ClientStats;
import dev.keelson.client.Decoder;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.LostCommits;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.platform.Platform;
import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Hello;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.TakeOver;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The client's way to the cluster: it takes calls from any thread, and keeps a session open with
 * some gateway to carry them. It builds the parts that do so, and runs them in order on each call,
 * event of the connection and tick. The package's comment names the parts.
 *
 * <p>It has <i>the client's lock</i>, which guards those parts and the cache, and which nobody
 * holds while waiting. Nobody takes a monitor while holding it, or takes it while holding a
 * monitor: see {@link ClientLock}.
 */
public final class Session {
  private static final System.Logger LOG = System.getLogger(Session.class.getName());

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
  public final Dialer dialer;
  public final Leases leases = new Leases();
  public final Counters counters = new Counters();
  public final RoundTrips roundTrips = new RoundTrips();
  public final OptionalWaits optionalWaits = new OptionalWaits(this);

  private final ClientLock lock = new ClientLock();
  private final ConnectionGuard guard = new ConnectionGuard(lock);
  private final Liveness liveness = new Liveness();
  private final List<Participant> participants = new ArrayList<>();
  private final KnownGateways gateways;
  private final Ticker ticker;
  private final ForgetPace forgetPace;
  private final CallQueue calls;
  private final Handshake handshake;
  private final Failover failover;
  private final Heartbeats heartbeats;
  private final LockKeepAlive lockKeepAlive;
  private final AnswerApplier answers;
  private boolean started;

  public Session(Platform platform, ClientOptions options, Cache cache) {
    this.platform = platform;
    UsageMeter usage = new UsageMeter(counters, platform.nanoTime());
    gateways = new KnownGateways(platform, options.addresses());
    forgetPace = new ForgetPace(platform.nanoTime());
    ticker = new Ticker(platform, lock, guard, new Ticks());
    calls = new CallQueue(platform, guard, leases, counters, ticker::wake);
    dialer = new Dialer(platform, new Hello.Client(options.name()), counters, calls::takeCallId);
    handshake = new Handshake(options, dialer, guard, calls, this::cache);
    failover =
        new Failover(
            guard,
            dialer,
            handshake,
            calls,
            gateways,
            liveness,
            leases,
            new Events(),
            options,
            roundTrips);
    heartbeats = new Heartbeats(platform, calls, leases, liveness, roundTrips, usage, this::cache);
    lockKeepAlive =
        new LockKeepAlive(dialer, guard, gateways, leases, handshake::opening, this::hearsGateway);
    answers =
        new AnswerApplier(
            platform,
            calls,
            failover,
            heartbeats,
            lockKeepAlive,
            handshake.identities,
            liveness,
            leases,
            roundTrips,
            usage,
            counters,
            participants,
            cache);
  }

  /** Takes the client's lock, for a try-with-resources. */
  public ClientLock lock() {
    return lock.acquire();
  }

  /** Asks to be served even during a restore. Call it before the first call. */
  public void openAsOperator() {
    try (var held = lock()) {
      handshake.openAsOperator();
      failover.neverUseSite();
    }
  }

  /** Reads from gateways alone. Call it before the first call. */
  public void neverUseSite() {
    try (var held = lock()) {
      failover.neverUseSite();
    }
  }

  /** Takes a rehearsal and a live database alike. Call it before the first call. */
  public void acceptEitherKind() {
    try (var held = lock()) {
      handshake.acceptEitherKind();
    }
  }

  /** Chooses the first gateway to try. Call it before the first call. */
  public void startAt(String address) {
    try (var held = lock()) {
      gateways.startAt(address);
    }
  }

  /** For bulk transfers, which would fill the few gateways that a large cluster refers all to. */
  public void declineReferrals() {
    try (var held = lock()) {
      gateways.declineReferrals();
    }
  }

  public void addParticipant(Participant participant) {
    try (var held = lock()) {
      participants.add(participant);
    }
  }

  /** The database's, oldest first. Needs the client's lock. */
  public List<TakeOver> takeOvers() {
    return answers.takeOvers;
  }

  public void onLostCommits(Consumer<LostCommits> listener) {
    try (var held = lock()) {
      answers.losses.addListener(listener);
    }
  }

  public Cache cache() {
    return answers.cache();
  }

  /** Whether the notice is from the cache's database, or from one that has taken its place. */
  public boolean concernsCache(Reply.Revoked notice) {
    return notice.concerns(cache().identity()) || handshake.identities.wouldStartWith(notice);
  }

  public long identityOf(Cache history) {
    try (var held = lock()) {
      return history.identity();
    }
  }

  /** Asks the gateway whether its database descends from this commit (I10). */
  public boolean historyContains(long identity, long epoch, long number, Deadline deadline) {
    Request open = handshake.opening(identity, epoch, number);
    if (guard.current() instanceof Connection current) {
      long timeoutNanos = deadline.endNanos() - platform.nanoTime();
      try (NodeCall call = dialer.call(current.address, open, timeoutNanos)) {
        if (call.reply() instanceof Reply.Welcome welcome) {
          return welcome.trusted();
        }
      }
    }
    throw new UnavailableException(
        "No node has said whether its database is the one of these edits");
  }

  /** Starts a reader where the cache stands, and returns the cache's clock. */
  public long openReader(Cache history, Cache.Reader reader) {
    try (var held = lock()) {
      reader.moveTo(history.through());
      return history.views.open(reader);
    }
  }

  public void closeReader(Cache history, Cache.Reader reader) {
    try (var held = lock()) {
      history.close(reader);
    }
  }

  public <T> void keepDecoded(Cache history, long id, long number, Decoder<T> decoder, T value) {
    long bytes = decoder.heapBytes(value) + decoder.extraBytes(value);
    runInOrder(() -> history.store.keepDecoded(id, number, decoder, value, bytes));
  }

  /**
   * Runs a task between two answers, so that the cache stands still during it. It is for work in
   * several steps on the cache's pages. The task must not wait. See {@link ConnectionGuard}.
   */
  public void runInOrder(Runnable task) {
    guard.runInOrder(task);
  }

  /** Like {@link #runInOrder}, with a result. */
  public <T extends @Nullable Object> T callInOrder(Supplier<T> task) {
    return guard.callInOrder(task);
  }

  /** Starts afresh after an error. If it fails too, it is repeated. */
  private void mend() {
    failover.onError();
    cache().mend();
    participants.forEach(Participant::onLost);
    heartbeats.onLost();
    calls.loseSent();
    guard.onMended();
    failover.connect();
  }

  /** How long ago the cache last moved, or {@link Long#MAX_VALUE} if no session is open. */
  public long nanosSinceMoved() {
    return isOpen() ? platform.nanoTime() - answers.movedAtNanos() : Long.MAX_VALUE;
  }

  /** Needs no lock, so that calls which time out together do not queue for it. */
  public boolean isOpen() {
    return guard.isOpen();
  }

  /** Whether a session is open and its gateway has not fallen silent. */
  public boolean hearsGateway() {
    try (var held = lock()) {
      return isOpen() && !liveness.isSilent();
    }
  }

  /** Whether the session reads through a site node. Needs no lock. */
  public boolean hasSite() {
    return guard.current() instanceof Connection current && current.hasSite();
  }

  /** Whether calls wait in the client because its link is full. */
  public boolean isBackedUp() {
    try (var held = lock()) {
      return isOpen() && calls.isBackedUp();
    }
  }

  /** Whether no address leads to a node of the client's cluster, as on somebody else's network. */
  public boolean meetsOnlyStrangers() {
    try (var held = lock()) {
      return failover.meetsOnlyStrangers();
    }
  }

  /** Whether it was turned away for its release, and has not tried again since. */
  public boolean isOutdated() {
    try (var held = lock()) {
      return failover.isOutdated();
    }
  }

  /** In plain words, why a call may have gone unanswered. */
  public String trouble() {
    try (var held = lock()) {
      return failover.trouble();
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
      ticker.start();
      started = true;
      failover.connect();
    } else if (failover.onCall() instanceof String refusal) {
      exchange.failure = () -> new AccessDeniedException(refusal);
      exchange.wake();
      return;
    }
    calls.add(exchange);
    boolean anyPulled = cache().tracking.pullBusyPages();
    if (forgetPace.isDueWithRequest(
        cache().tracking.forgettablePages(), anyPulled, platform.nanoTime())) {
      sendForget();
    }
    calls.sendQueued();
    participants.forEach(Participant::onRequest);
    calls.leaveFlushToCaller();
  }

  /** Returns the reply, or null if there is none by the deadline. The call is not sent later. */
  public @Nullable Reply await(Exchange exchange, long deadlineNanos) {
    if (Objects.requireNonNull(exchange.signal).await(deadlineNanos)) {
      return exchange.reply;
    }
    try (var held = lock()) {
      calls.giveUp(exchange);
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
            calls.post(request, onReply);
          }
        });
  }

  /** Tells the servers of the readers' pins without waiting for the next heartbeat. */
  public void announcePins() {
    runInOrder(heartbeats::send);
    flush();
  }

  /** The call that has the readers' pins logged, this commit among them. */
  public Request.Pin pinning(long commit) {
    Request.Heartbeat all = callInOrder(heartbeats::next);
    return new Request.Pin(commit, all.pins(), all.holder(), all.turn());
  }

  /** Waits until locks are renewed on a link of their own, but not past this time. */
  void renewLocksApart(long deadlineNanos) {
    Supplier<Platform.@Nullable Signal> open =
        () ->
            leases.renewsLocks() && guard.current() instanceof Connection current && current.open
                ? lockKeepAlive.openAhead(current.address, deadlineNanos)
                : null;
    if (this.<Platform.@Nullable Signal>callInOrder(open) instanceof Platform.Signal opened) {
      opened.await(deadlineNanos);
    }
  }

  public void flush() {
    guard.flush();
  }

  /** Leaves a gateway that has had this long to do better. */
  void moveOn(long patienceNanos, String reason) {
    runInOrder(() -> failover.moveOn(patienceNanos, reason));
  }

  public ClientStats stats() {
    try (var held = lock()) {
      Connection current = guard.current();
      return counters.toStats(cache().store.bytes(), current == null ? null : current.link);
    }
  }

  public void close() {
    try (var held = lock()) {
      guard.close();
      if (guard.hasFailed()) {
        mend();
      }
      lockKeepAlive.rest();
      failover.close();
      calls.failQueued(Session::closedException);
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
    if (guard.isClosed()) {
      throw closedException();
    }
  }

  static IllegalStateException closedException() {
    return new IllegalStateException("This client is closed");
  }

  /** Every call that is sent from now on has a higher number. */
  public long lastCallId() {
    try (var held = lock()) {
      return calls.lastCallId();
    }
  }

  /**
   * Skips pages with a fetch in flight, since its answer would wrongly say that they are tracked.
   */
  private void sendForget() {
    if (cache().tracking.forgettablePages() == 0) {
      return;
    }
    ObjectSet objects = cache().tracking.takeForgettable(calls.pagesBeingFetched()::contains);
    if (objects.pageCount() > 0) {
      post(Request.Forget.of(objects), null);
      forgetPace.onSent(platform.nanoTime());
    }
  }

  /** How long a read index has lately taken beside a slow call. */
  long probeNanos() {
    try (var held = lock()) {
      return heartbeats.probeNanos();
    }
  }

  private boolean isRelying() {
    return participants.stream().anyMatch(Participant::isRelying);
  }

  private final class Events implements Failover.Listener {
    @Override
    public void onAnswer(Connection from, Answer answer) {
      if (guard.<@Nullable Exchange>callInOrder(() -> take(from, answer))
          instanceof Exchange answered) {
        answered.wake();
      }
    }

    private @Nullable Exchange take(Connection from, Answer answer) {
      if (!guard.isCurrent(from)) {
        return null;
      }
      Exchange answered = answers.apply(from, answer);
      calls.flushLater();
      return answered;
    }

    @Override
    public void onProgress(Connection from) {
      try (var held = lock()) {
        if (guard.isCurrent(from)) {
          answers.onProgress();
        }
      }
    }

    @Override
    public void onClosed(Connection from, String reason, boolean denied) {
      runInOrder(() -> failover.onClosed(from, reason, denied));
    }

    @Override
    public void onStranger(Connection from, String reason) {
      runInOrder(() -> failover.onStranger(from, reason, cache().identity() == 0));
    }

    @Override
    public void onDropped(Connection gone) {
      if (gone.open) {
        cache().tracking.onGap();
        participants.forEach(Participant::onLost);
      }
      heartbeats.onLost();
    }
  }

  private final class Ticks implements Ticker.Work {
    @Override
    public void tick() {
      if (guard.hasFailed()) {
        mend();
      }
      cache().store.dropUnneededCopies();
      cache().budget.edits.releaseCollected();
      if (failover.isOutdated()) {
        lockKeepAlive.rest();
        return;
      }
      lockKeepAlive.tick(calls::heartbeatWaitNanos);
      if (failover.tick() instanceof Connection current) {
        heartbeats.tick(current, current.open && failover.wantsPing(), Session.this::isRelying);
        if (current.open) {
          if (forgetPace.isDueAlone(cache().tracking.forgettablePages(), platform.nanoTime())) {
            sendForget();
          }
          participants.forEach(Participant::onTick);
        }
        calls.flushLater();
      }
    }

    @Override
    public boolean isBrief() {
      return isOpen() && calls.hasNoneInFlight() && !isRelying();
    }

    @Override
    public int skipIdleTicks() {
      boolean quiet =
          isOpen() && calls.hasNoneInFlight() && !cache().views.hasReaders() && !isRelying();
      return quiet && !hasSite() ? leases.skipIdleTicks() : 0;
    }
  }
}
