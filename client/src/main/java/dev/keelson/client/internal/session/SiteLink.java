package dev.keelson.client.internal.session;

import dev.keelson.client.internal.platform.Platform.Link;
import dev.keelson.client.internal.platform.Platform.Listener;
import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Call;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.MalformedException;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.SiteAddress;
import dev.keelson.protocol.Version;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A connection to a gateway and one to a site node, which together look like one to a gateway.
 *
 * <p>The site node tracks the cache, and answers all that reads into it. Everything else goes to
 * the gateway, in the client's own name. Only the site node's answers move the cache, so their
 * order is the order of I5. A gateway's answer waits until the site node has seen as much as the
 * gateway had, and then takes the site node's changes in place of its own, which are empty.
 *
 * <p>A reservation is not renewed while its grant waits, so that a site node that lags holds up no
 * other writer. An update that has lost two turns in this way does without the site node.
 *
 * <p>If the site node fails before the session is open, the link goes on without it. After that,
 * either side's failure ends both. The client's lock guards it.
 */
final class SiteLink implements Link {
  private static final int SILENT_TICKS = 6;
  private static final int PING_TICKS = 16;

  /** The site node may be opening a new session of its own. */
  private static final int JOINING_TICKS = 16;

  /**
   * How far the site node may be behind the cluster. Under a lock's lease, and long enough that a
   * burst on its link does not send the whole office to the gateways.
   */
  private static final int LAG_TICKS = 32;

  /** A grant that has waited this long for the site node is no longer renewed. */
  private static final int RENEWED_TICKS = 2;

  /** One that has waited this long has lost its lease. */
  private static final long LAPSED_TICKS =
      Limits.RESERVATION_LEASE_MILLIS * 1_000_000 / Liveness.TICK_NANOS;

  private static final int LAPSES_REMEMBERED = 256;

  /** After this many pings in a row that took longer than the gateway's, the client has moved. */
  private static final int SLOW_PINGS = 8;

  /** The session numbers its calls from 1. */
  private static final long PING_CALL = Long.MAX_VALUE;

  private enum State {
    AWAITING_GATEWAY,
    JOINING,
    JOINED,
    WITHOUT_SITE,
    CLOSED
  }

  private final Dialer dialer;
  private final ConnectionGuard guard;
  private final RoundTrips roundTrips;
  private final SiteFinder finder;
  private final SiteAddress address;
  private final Listener listener;
  private final Link gateway;
  private final Link site;

  /** By call, the gateway's answers that wait for the site node. */
  private final Map<Long, Answer> held = new HashMap<>();

  /** By call, the values that a reservation wants. They must come with the changes. */
  private final Map<Long, List<Request.Held>> wanted = new HashMap<>();

  /** By call, the reservations that are asked for. */
  private final Map<Long, Long> reserving = new LinkedHashMap<>();

  /** The reservations that have lately lapsed while their grants waited, the oldest first. */
  private final SequencedSet<Long> lapsed = new LinkedHashSet<>();

  /** The calls that wait for the site node to catch up, and their ticks, the oldest first. */
  private final SequencedMap<Long, Integer> catchingUp = new LinkedHashMap<>();

  private volatile State state = State.AWAITING_GATEWAY;
  private boolean isListed;
  private boolean starvesAnUpdate;
  private long gatewayThrough;
  private long siteThrough;

  /** The calls that the site node has yet to answer. */
  private int unanswered;

  private int ticksInState;
  private int silentTicks;
  private boolean isPinging;
  private long pingNanos;
  private int slowPings;

  SiteLink(
      Dialer dialer,
      ConnectionGuard guard,
      RoundTrips roundTrips,
      SiteFinder finder,
      SiteAddress address,
      Function<Listener, Link> toGateway,
      Listener listener) {
    this.dialer = dialer;
    this.guard = guard;
    this.roundTrips = roundTrips;
    this.finder = finder;
    this.address = address;
    this.listener = listener;
    this.gateway = toGateway.apply(new FromGateway());
    this.site = dialer.connectToSite(address, new FromSite());
  }

  boolean isJoined() {
    return state == State.JOINED;
  }

  /**
   * Whether this is a request for {@link #sendToSite}. A refresh is not, since it may be all that a
   * commit asks, and that must reach a server (promise 4).
   */
  boolean isForSite(Request request) {
    return isJoined()
        && (request instanceof Request.Sync
            || request instanceof Request.Fetch
            || request instanceof Request.Forget
            || request instanceof Request.Watch);
  }

  void sendToSite(Call call) {
    unanswered += call.request() instanceof Request.Forget ? 0 : 1;
    if (call.request() instanceof Request.Sync || call.request() instanceof Request.Refresh) {
      catchingUp.put(call.id(), ticksInState);
    }
    site.send(call);
  }

  @Override
  public void send(Call call) {
    Request request = call.request();
    if (request instanceof Request.Heartbeat heartbeat) {
      call = new Call(call.id(), withoutWaitingGrants(heartbeat));
    } else if (isJoined()) {
      if (siteThrough > gatewayThrough) {
        gatewayThrough = siteThrough;
        gateway.send(await(siteThrough));
      }
      if (request instanceof Request.Reserve reserve) {
        wanted.put(call.id(), reserve.wanted());
        reserving.put(call.id(), reserve.reservation());
        // An update numbers its reservations consecutively.
        starvesAnUpdate |=
            lapsed.contains(reserve.reservation() - 1)
                && lapsed.contains(reserve.reservation() - 2);
        call = new Call(call.id(), reserve.withNothingWanted());
      } else if (request instanceof Request.Refresh refresh) {
        wanted.put(call.id(), refresh.wanted());
        call = new Call(call.id(), new Request.Refresh(List.of()));
      }
    }
    gateway.send(call);
  }

  private Request.Heartbeat withoutWaitingGrants(Request.Heartbeat all) {
    List<Long> waiting =
        reserving.keySet().stream()
            .filter(call -> ticksAtSite(call) >= RENEWED_TICKS)
            .map(reserving::get)
            .toList();
    return new Request.Heartbeat(
        all.lockingClient(),
        all.stamp(),
        LongStream.of(all.reservations()).filter(id -> !waiting.contains(id)).toArray(),
        all.pins(),
        all.holder(),
        all.turn(),
        all.usage());
  }

  private int ticksAtSite(long call) {
    return ticksInState - catchingUp.getOrDefault(call, ticksInState);
  }

  private void endReserving(long call) {
    if (reserving.remove(call) instanceof Long id && ticksAtSite(call) >= LAPSED_TICKS) {
      lapsed.add(id);
      if (lapsed.size() > LAPSES_REMEMBERED) {
        lapsed.removeFirst();
      }
    }
  }

  @Override
  public void flush() {
    site.flush();
    gateway.flush();
  }

  @Override
  public void close() {
    state = State.CLOSED;
    site.close();
    gateway.close();
  }

  @Override
  public boolean isLookingUp() {
    return gateway.isLookingUp();
  }

  @Override
  public long bytesSent() {
    return gateway.bytesSent() + site.bytesSent();
  }

  @Override
  public long bytesReceived() {
    return gateway.bytesReceived() + site.bytesReceived();
  }

  /** Like {@link Liveness}, it counts ticks and not time. */
  void tick() {
    if (state != State.JOINING && state != State.JOINED) {
      return;
    }
    ticksInState++;
    silentTicks = unanswered > 0 ? silentTicks + 1 : 0;
    if (silentTicks > SILENT_TICKS) {
      giveUp("fell silent", false);
    } else if (isBehind() || starvesAnUpdate) {
      giveUp("is behind the cluster", false);
    } else if (roundTrips.isClearlyNear()) {
      giveUp("is of no use so near the cluster", false); // A backlog only made it look distant.
    } else {
      if (state == State.JOINING) {
        listener.onProgress(); // The gateway has answered, and is not to blame.
      }
      if (!isPinging && (silentTicks > 1 || ticksInState % PING_TICKS == 0)) {
        isPinging = true;
        pingNanos = dialer.platform.nanoTime();
        sendToSite(new Call(PING_CALL, Request.Heartbeat.PING));
        dialer.platform.schedule(0, site::flush);
      }
    }
  }

  private boolean isBehind() {
    return state == State.JOINING
        ? ticksInState > JOINING_TICKS
        : !catchingUp.isEmpty() && ticksInState - catchingUp.firstEntry().getValue() > LAG_TICKS;
  }

  private void onGatewayAnswer(Answer answer) {
    Answer.Changes changes = answer.changes();
    if (answer.reply() instanceof Reply.Sites(List<SiteAddress> sites)) {
      isListed = sites.contains(address);
    }
    if (!isListed && (state != State.AWAITING_GATEWAY || changes != null)) {
      giveUp("has been removed", false);
    }
    if (changes == null || state == State.WITHOUT_SITE || state == State.CLOSED) {
      endReserving(answer.id());
      listener.onAnswer(answer);
      return;
    }
    gatewayThrough = Math.max(gatewayThrough, changes.through());
    if (answer.reply() instanceof Reply.Welcome welcome) {
      enter(State.JOINING);
      hold(
          answer,
          changes,
          new Request.Open(welcome.identity(), changes.epoch(), changes.through()));
    } else if (answer.id() == 0 || answer.reply() instanceof Reply.Synced) {
      listener.onAnswer(
          new Answer(answer.id(), null, answer.reply())); // News, or a probe's answer.
    } else {
      List<Request.Held> values = wanted.remove(answer.id());
      hold(answer, changes, new Request.Refresh(values == null ? List.of() : values));
    }
  }

  private void hold(Answer answer, Answer.Changes changes, Request forChanges) {
    held.put(answer.id(), answer);
    site.send(await(changes.through()));
    sendToSite(new Call(answer.id(), forChanges));
    dialer.platform.schedule(0, site::flush);
  }

  /** It has no number, so that refusing it ends the connection, and no later call runs early. */
  private static Call await(long commit) {
    return new Call(0, new Request.Await(commit));
  }

  private void onSiteAnswer(Answer answer) {
    if (state != State.JOINING && state != State.JOINED) {
      return;
    } else if (answer.id() != 0) {
      unanswered--;
      endReserving(answer.id());
      catchingUp.remove(answer.id());
      silentTicks = 0;
    }
    Answer.Changes changes = answer.changes();
    if (answer.id() == PING_CALL) {
      onPinged();
    } else if (changes == null) {
      giveUp("refused: " + answer.reply(), false);
    } else {
      siteThrough = changes.through();
      if (state == State.JOINING) {
        enter(State.JOINED);
      }
      Answer waiting = held.remove(answer.id());
      listener.onAnswer(waiting == null ? answer : merge(waiting, changes, answer.reply()));
    }
  }

  /** The gateway's reply, with the site node's changes and values. */
  private static Answer merge(Answer ofGateway, Answer.Changes changes, Reply ofSite) {
    Answer.Changes replaced = Objects.requireNonNull(ofGateway.changes());
    if (changes.through() < replaced.through()) {
      throw new MalformedException("the site node answered before it had seen the commit");
    }
    List<Version> values = ofSite instanceof Reply.Moved moved ? moved.wanted() : List.of();
    Reply reply =
        switch (ofGateway.reply()) {
          case Reply.Refreshed plain -> new Reply.Refreshed(values);
          case Reply.Granted grant -> new Reply.Granted(values, grant.number(), grant.deferred());
          default -> ofGateway.reply();
        };
    List<Answer.Hot> hot = Stream.concat(changes.hot().stream(), replaced.hot().stream()).toList();
    return new Answer(
        ofGateway.id(),
        new Answer.Changes(changes.epoch(), changes.through(), changes.versions(), hot),
        reply);
  }

  private void onPinged() {
    isPinging = false;
    boolean isSlow = dialer.platform.nanoTime() - pingNanos > roundTrips.shortestNanos();
    slowPings = isSlow ? slowPings + 1 : 0;
    if (slowPings >= SLOW_PINGS) {
      giveUp("is further away than the cluster", false);
    }
  }

  private void enter(State next) {
    state = next;
    ticksInState = 0;
  }

  /** With {@code mayServeAgain}, the site node may only have lost its own session. */
  private void giveUp(String why, boolean mayServeAgain) {
    switch (state) {
      case AWAITING_GATEWAY, JOINING -> {
        enter(State.WITHOUT_SITE);
        site.close();
        finder.onFailed(why, 0, false);
        List.copyOf(held.values()).forEach(listener::onAnswer);
      }
      case JOINED -> {
        finder.onFailed(why, ticksInState, mayServeAgain);
        listener.onClosed("the site node " + address.name() + " " + why, false);
      }
      case WITHOUT_SITE, CLOSED -> {}
    }
  }

  private final class FromGateway implements Listener {
    @Override
    public void onAnswer(Answer answer) {
      guard.runInOrder(() -> onGatewayAnswer(answer));
    }

    @Override
    public void onAccepted() {
      listener.onAccepted();
    }

    @Override
    public void onProgress() {
      listener.onProgress();
    }

    @Override
    public void onClosed(String reason, boolean denied) {
      listener.onClosed(reason, denied);
    }

    @Override
    public void onStranger(String reason) {
      listener.onStranger(reason);
    }
  }

  private final class FromSite implements Listener {
    @Override
    public void onAnswer(Answer answer) {
      guard.runInOrder(() -> onSiteAnswer(answer));
    }

    @Override
    public void onProgress() {
      guard.runInOrder(() -> silentTicks = 0);
    }

    @Override
    public void onClosed(String reason, boolean denied) {
      guard.runInOrder(() -> giveUp("is gone: " + reason, true));
    }
  }
}
