package dev.keelson.client.internal.session;

import dev.keelson.client.AccessDeniedException;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.internal.platform.Platform;
import dev.keelson.client.internal.platform.Platform.Link;
import dev.keelson.client.internal.session.Standby.Motive;
import dev.keelson.protocol.Reply;
import java.lang.System.Logger.Level;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Decides which gateway the client is connected to, and when it leaves for another.
 *
 * <pre>
 *   state       left for    when
 *   pausing     opening     the pause after a failure is over
 *   opening     open        the gateway's welcome is accepted
 *               pausing     it refuses, fails or is objected to
 *               opening     it is silent, and one of the {@link ParallelDials} answers
 *               outdated    the cluster refuses this release
 *   open        moving      it is suspect, refers the client or sends it away, or a site node is found
 *               pausing     it fails
 *   moving      opening     the {@link Standby} is ready and the calls in flight allow, or it fails
 *               open        the standby fails or is no longer needed
 *   outdated    opening     a call is made a minute later
 * </pre>
 *
 * <p>It is pausing or outdated while the guard has no connection, and moving while it has a
 * standby. The client's lock guards it.
 */
final class Failover {
  private static final System.Logger LOG = System.getLogger(Session.class.getName());

  /** How long calls in flight may take once their gateway has told the client to leave. */
  private static final long LEAVING_NANOS = 100_000_000;

  /** A move to a site node waits this long for calls in flight, and is put off for longer ones. */
  private static final long LONG_CALL_NANOS = 1_000_000_000;

  /** How long new calls wait for those in flight, so that a referral loses none. */
  private static final long DRAINING_NANOS = 400_000_000;

  /** For this long after it was turned away for its release, the client does not ask again. */
  private static final long OUTDATED_NANOS = 60_000_000_000L;

  /** Hears of each connection that is made. */
  interface Listener extends Connection.Events {
    /** Is called under the lock, before the connection's calls in flight are lost. */
    void onDropped(Connection gone);
  }

  private final Platform platform;
  private final ConnectionGuard guard;
  private final Dialer dialer;
  private final Handshake handshake;
  private final CallQueue calls;
  private final KnownGateways gateways;
  private final Liveness liveness;
  private final Leases leases;
  private final Listener listener;
  private final Standby.Factory standbys;
  private final ParallelDials dials;
  private final SiteFinder sites;
  private final SecondSiteProbe secondSite;
  private @Nullable Standby standby;
  private boolean usesSites = true;

  /** When the next connection is due, while there is none. */
  private long connectDueNanos;

  private String trouble = "no node has answered yet";

  private @Nullable String denial;

  /** Why the cluster refuses this release, or null. Only a later call makes it connect again. */
  private @Nullable String outdated;

  private long outdatedNanos;

  /** The addresses at which a stranger answered last, since the last session. */
  private final Set<String> strangers = new HashSet<>();

  Failover(
      ConnectionGuard guard,
      Dialer dialer,
      Handshake handshake,
      CallQueue calls,
      KnownGateways gateways,
      Liveness liveness,
      Leases leases,
      Listener listener,
      ClientOptions options,
      RoundTrips roundTrips) {
    this.guard = guard;
    this.dialer = dialer;
    this.handshake = handshake;
    this.calls = calls;
    this.gateways = gateways;
    this.liveness = liveness;
    this.leases = leases;
    this.listener = listener;

    platform = dialer.platform;
    standbys = new Standby.Factory(dialer, guard, liveness, this::considerMoving);
    dials = new ParallelDials(standbys, gateways, options);
    sites = new SiteFinder(dialer, guard, roundTrips, this::onSiteFound);
    secondSite = new SecondSiteProbe(dialer, guard, gateways, handshake, this::onSecondSiteServing);
  }

  void neverUseSite() {
    usesSites = false;
  }

  /** Connects to the next gateway, unless there is a connection or may be none. */
  void connect() {
    if (!guard.isClosed() && !guard.hasFailed() && outdated == null && guard.current() == null) {
      String address = gateways.next();
      askToOpen(address, link -> dialer.connect(address, link));
    }
  }

  /** Hurries the next connection for a caller's call. Returns why it is refused, or null. */
  @Nullable String onCall() {
    if (outdated instanceof String why) {
      if (platform.nanoTime() - outdatedNanos < OUTDATED_NANOS) {
        return why;
      }
      outdated = null;
      connect();
    } else if (guard.current() == null
        && connectDueNanos - platform.nanoTime() > KnownGateways.LONGEST_PAUSE_NANOS) {
      // A caller does not wait out a denial's backoff.
      connectAfter(KnownGateways.LONGEST_PAUSE_NANOS);
    }
    return null;
  }

  /** The gateway has refused to open a session. */
  void onRefused(Connection from, Reply.Refused refused) {
    String why = refused.message();
    if (refused.reason() == Reply.Reason.OUTDATED) {
      outdated = why;
      outdatedNanos = platform.nanoTime();
      closeStandby();
      dials.reset();
      drop(from, why, false);
      calls.failQueued(() -> new AccessDeniedException(why));
    } else {
      drop(from, why, refused.reason() == Reply.Reason.DENIED);
    }
  }

  /**
   * Tells whether the client takes the session that is offered. If not, the connection is dropped.
   *
   * @param isFirst whether the cache belongs to no database yet
   */
  boolean accept(Connection from, Reply.Welcome welcome, long through, boolean isFirst) {
    if (handshake.objection(from.address, welcome, through) instanceof String objection) {
      if (handshake.startProbes(this::onProbed) && isFirst) {
        gateways.turnTo(from.address); // Asking again while they run saves a round trip.
        dials.reset(); // An earlier dial that took over would cost one.
      }
      drop(from, objection, false);
      return false;
    }
    gateways.setMirrors(welcome.mirrors());
    if (gateways.prefersAnother(from.address, welcome.gateways())) {
      drop(from, "it was only asked for the other nodes", false);
      return false;
    }
    return true;
  }

  /** The cache has taken in the welcome that was accepted. */
  void onOpened(Connection from, Reply.Welcome welcome) {
    from.open = true;
    secondSite.stop();
    dials.reset();
    denial = null;
    strangers.clear();
    LOG.log(Level.DEBUG, "{0} has a session with {1}", dialer.hello.name(), from.address);
    learn(from, welcome.gateways());
  }

  boolean usesSites() {
    return usesSites;
  }

  void onSitesListed(Reply.Sites listed) {
    sites.onListed(listed.sites());
  }

  /** Follows every answer but the one that opens a session, once that has been applied. */
  void afterAnswer(Connection from, Reply reply) {
    if (reply instanceof Reply.Leave leave) {
      prepareToMove(leave.address(), Motive.SENT_AWAY);
    } else if (reply instanceof Reply.Redirect redirect
        && standby == null
        && gateways.takesReferral(redirect.isUrgent())) {
      prepareToMove(redirect.address(), Motive.REFERRED);
    } else if (reply instanceof Reply.Members members && from.open) {
      gateways.setMirrors(members.mirrors());
      learn(from, members.gateways());
    }
    considerMoving();
  }

  void onClosed(Connection from, String reason, boolean denied) {
    if (guard.isCurrent(from)) {
      drop(from, reason, denied);
    }
  }

  /** A client that has known its database waits for it, unless no address can lead there. */
  void onStranger(Connection from, String reason, boolean isFirst) {
    if (guard.isCurrent(from)) {
      from.stranger = true;
      strangers.add(from.address);
      drop(from, reason, isFirst || meetsOnlyStrangers());
    }
  }

  /** Closes what an error has left behind. If that fails too, it is repeated. */
  void onError() {
    closeStandby();
    if (guard.abandoned() instanceof Connection abandoned) {
      abandoned.link.close();
      dialer.retire(abandoned.link);
      guard.onAbandonedClosed();
    }
    trouble = "the client ran out of memory or stack";
  }

  /** Leaves a gateway that has had this long to do better. */
  void moveOn(long patienceNanos, String reason) {
    Connection current = guard.current();
    if (current != null && platform.nanoTime() - current.sinceNanos >= patienceNanos) {
      dials.exclude(current.address);
      drop(current, reason, false);
    }
  }

  /** Judges the connection. Returns it if it has lasted through the tick, and otherwise null. */
  @Nullable Connection tick() {
    Connection current = guard.current();
    if (hearsSession()) {
      secondSite.stop();
    } else {
      secondSite.tick();
    }
    if (current == null) {
      if (platform.nanoTime() - connectDueNanos > Ticker.OVERDUE_NANOS) {
        connect();
      }
      return null;
    }
    if (current.link instanceof SiteLink both) {
      both.tick();
      if (!guard.isCurrent(current)) {
        return null;
      }
    }
    if (current.open && standby == null && !current.hasSite()) {
      sites.tick();
    }
    // A holder's heartbeats may only be in a queue, and its gateway then goes on sending it stamps.
    boolean keepsPlace = current.open ? leases.renewsLocks() : current.accepted;
    String failure = liveness.tick(calls.quietNanos(), calls.isWorkDue(), keepsPlace);
    if (standby != null) {
      standby.tick();
      considerMoving();
    } else if (liveness.isConnectingInSilence()) {
      dials.onSilentTick(current.address, current.accepted);
      considerMoving();
    } else if (current.open
        && liveness.isSuspect()
        && gateways.nextBut(current.address) instanceof String other) {
      prepareToMove(other, Motive.SILENCE);
    }
    if (!guard.isCurrent(current)) {
      return null;
    } else if (failure != null) {
      if (!liveness.isWorthLeaving()) {
        dials.exclude(current.address); // It answers, but reaches no quorum.
      }
      drop(
          current,
          current.link.isLookingUp() ? "its name did not resolve in time" : failure,
          false);
      return null;
    }
    return current;
  }

  /** Whether it needs more round trips to choose a site node. */
  boolean wantsPing() {
    return sites.wantsPing();
  }

  boolean meetsOnlyStrangers() {
    return strangers.containsAll(gateways.all());
  }

  boolean isOutdated() {
    return outdated != null;
  }

  /** In plain words, why a call may have gone unanswered. */
  String trouble() {
    Connection current = guard.current();
    return current != null && current.open ? current.address + " has not answered" : trouble;
  }

  /** Closes all its links. The guard must be closed first. */
  void close() {
    closeStandby();
    handshake.closeProbes();
    dials.reset();
    sites.endSearch();
    secondSite.stop();
    if (guard.current() instanceof Connection current) {
      drop(current, "the client was closed", false);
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
    platform.schedule(pauseNanos, () -> guard.runInOrder(connectIfStillDue));
  }

  private void askToOpen(String address, Function<Platform.Listener, Link> toGateway) {
    guard.use(
        new Connection(
            address, platform.nanoTime(), listener, link -> sites.connect(toGateway, link)));
    liveness.onConnecting();
    handshake.begin(address);
  }

  private void learn(Connection from, List<String> members) {
    gateways.onOpened(from.address, members);
    handshake.identities.onOpened(members);
    handshake.closeProbes();
  }

  /** Goes straight back to a node that serves. A round of those that do not may outlast a call. */
  private void onProbed() {
    Connection current = guard.current();
    if (handshake.identities.unrivalledOffer() instanceof String address
        && (current == null || !current.address.equals(address))) {
      gateways.turnTo(address);
      if (current != null) {
        drop(current, "it was left for " + address, false);
      }
    }
  }

  private boolean hearsSession() {
    return guard.isOpen() && !liveness.isSilent();
  }

  private void onSecondSiteServing(String address, Reply.Welcome welcome) {
    if (!hearsSession() && handshake.isOwn(welcome)) {
      closeStandby();
      dials.reset();
      gateways.setMirrors(welcome.mirrors());
      gateways.onOtherSiteServing(address, welcome.gateways());
      if (guard.current() instanceof Connection current) {
        drop(current, "it was left for the second site", false);
      }
      connect();
    }
  }

  private void prepareToMove(String address, Motive motive) {
    closeStandby();
    standby = standbys.dial(address, motive);
  }

  /** Tracking cannot move within a session, so the client opens another. */
  private void onSiteFound() {
    if (standby == null && guard.current() instanceof Connection current) {
      prepareToMove(current.address, Motive.SITE_FOUND);
    }
  }

  /** Moves to the standby if its time has come, or gives it up. */
  private void considerMoving() {
    if (standby == null
        && guard.current() instanceof Connection silent
        && liveness.isConnectingInSilence()
        && dials.takeAnswered(liveness.isWorthLeaving()) instanceof Standby answered) {
      standby = answered;
      drop(silent, answered.motive.reason, false);
    }
    if (!(standby instanceof Standby next && guard.current() instanceof Connection current)) {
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
      } else if (next.motive != Motive.SILENCE && calls.hasNoneInFlight() && mayPause) {
        drop(current, next.motive.reason, false);
      } else if (!current.leaving
          && (next.motive == Motive.SENT_AWAY
              || (next.motive == Motive.REFERRED && calls.queuesToWrite()))) {
        current.leaving = true;
        platform.schedule(LEAVING_NANOS, () -> current.onClosed(next.motive.reason, false));
      } else if (!current.leaving
          && next.motive == Motive.SITE_FOUND
          && !calls.hasCallOlderThan(LONG_CALL_NANOS)) {
        current.leaving = true;
        platform.schedule(LONG_CALL_NANOS, () -> current.onClosed(next.motive.reason, false));
      } else if (next.motive == Motive.REFERRED
          && mayPause
          && !calls.hasCallOlderThan(DRAINING_NANOS)
          && next.takeTurnToDrain()) {
        current.draining = true; // A client with a backlog is never idle.
        platform.schedule(DRAINING_NANOS, () -> endDraining(current));
      }
    }
  }

  private void endDraining(Connection drained) {
    guard.runInOrder(
        () -> {
          drained.draining = false;
          calls.sendQueued();
        });
    guard.flush();
  }

  private void closeStandby() {
    if (standby != null) {
      standby.close();
      standby = null;
    }
  }

  private void drop(Connection gone, String reason, boolean denied) {
    gone.link.close();
    guard.use(null); // Before its traffic is counted, so that an error cannot count it twice.
    dialer.retire(gone.link);
    trouble = gone.address + ": " + reason;
    LOG.log(Level.DEBUG, "{0} leaves {1}", dialer.hello.name(), trouble);
    denial = denied ? trouble : denial;
    if (!gone.stranger) {
      strangers.remove(gone.address);
    }
    if (!gone.open) {
      handshake.identities.onTried(gone.address);
    }
    listener.onDropped(gone);
    calls.loseSent();
    if (guard.isClosed()) {
      return;
    }
    long pauseNanos = gateways.onFailed(denied);
    if (gateways.allHaveFailed()) {
      liveness.onOutage();
    }
    if (standby instanceof Standby next) {
      standby = null;
      askToOpen(next.address, next::adopt);
    } else {
      connectAfter(pauseNanos);
    }
    String why = denial;
    if (why != null && gateways.allHaveFailed()) {
      denial = null;
      calls.failQueued(() -> new AccessDeniedException("Cannot connect to " + why));
    }
  }
}
