package dev.keelson.server.gateway;

import dev.keelson.protocol.Call;
import dev.keelson.protocol.ClaimCall;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.NodeStatus;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Reply.Reason;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Request.Admin;
import dev.keelson.protocol.Version;
import dev.keelson.protocol.Write;
import dev.keelson.server.gateway.commit.Admission;
import dev.keelson.server.gateway.commit.Affinity;
import dev.keelson.server.gateway.commit.CommitRoute;
import dev.keelson.server.gateway.commit.Commits;
import dev.keelson.server.gateway.commit.Writer;
import dev.keelson.server.gateway.read.Fetches;
import dev.keelson.server.gateway.read.LogReads;
import dev.keelson.server.gateway.session.ClientReleases;
import dev.keelson.server.gateway.session.EarlyCalls;
import dev.keelson.server.gateway.session.Session;
import dev.keelson.server.gateway.session.Sessions;
import dev.keelson.server.gateway.session.SiteFeeds;
import dev.keelson.server.gateway.session.Workstations;
import dev.keelson.server.gateway.values.HotObjects;
import dev.keelson.server.gateway.values.Values;
import dev.keelson.server.host.ClientLink;
import dev.keelson.server.host.GatewayLogic;
import dev.keelson.server.host.Gauge;
import dev.keelson.server.host.PeerReceiver;
import dev.keelson.server.ledger.ClientOutcomes;
import dev.keelson.server.ledger.Decision;
import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.limits.GatewayLimits;
import dev.keelson.server.shard.ShardReader;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.support.Counter;
import dev.keelson.server.support.Latency;
import dev.keelson.server.support.Period;
import dev.keelson.server.support.Ticker;
import dev.keelson.server.wire.Batch;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.Principal;
import dev.keelson.server.wire.Principal.Role;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An agent that serves some of a node's workstations. It takes their calls, checks who may make
 * them, and hands each to the part that does it. It has its own place in the feed, a little behind
 * the core's.
 */
public final class Gateway implements GatewayLogic, PeerReceiver, LedgerView.Listener {

  private static final long REPORT_MICROS = 100_000;

  private final GatewayContext context;
  private final CoreLink core;
  private final LedgerView feed;
  private final ShardReader reader;
  private final Values values;
  private final HotObjects hot;
  private final Sessions sessions;
  private final Forwarder forwarder;
  private final ClaimListings claimListings;
  private final Fetches fetches;
  private final LogReads logReads;
  private final Writers writers;
  private final Affinity affinity;
  private final Evacuation evacuation;
  private final Admission admission;
  private final Commits commits;
  private final DeltaWrites deltaWrites;
  private final ReadIndex readIndex;
  private final Heartbeats heartbeats;
  private final RevocationDoubt doubt;
  private final Revocations revocations;
  private final Openings openings;
  private final AreaAccess areas;
  private final SiteFeeds siteFeeds;
  private final EarlyCalls earlyCalls;
  private final ClientReleases releases;
  private final Workstations workstations;
  private final ReservationWaits reservationWaits;
  private final Period housekeeping = new Period(1_000_000);
  private final Ticker ticker = new Ticker();
  private final Period reporting = new Period(REPORT_MICROS);

  // Since the last report.
  private Delays.Waits threadWaits = Delays.Waits.NONE;
  private Delays.Waits admissionWaits = Delays.Waits.NONE;

  /** The writes of the decisions that are left in the batch that is being applied. */
  private Iterator<List<Write>> batchWrites = Collections.emptyIterator();

  public Gateway(GatewayContext context, Ledger outline) {
    this.context = context;
    this.core = new CoreLink(context, context.core);
    this.feed = new LedgerView(context.tuning().rememberedChanges());
    feed.skipTo(outline);
    this.reader = new ShardReader(context, feed);
    this.hot = new HotObjects(feed);
    this.values = new Values(context, feed, hot, reader);
    this.sessions = new Sessions(context, feed, values);
    this.doubt = new RevocationDoubt(feed, context::now);
    this.revocations = new Revocations(feed, sessions, doubt);
    this.releases = new ClientReleases(feed, sessions);
    this.areas = new AreaAccess(feed, sessions, releases);
    this.forwarder = new Forwarder(context, core, this::sendWithBatches);
    this.claimListings = new ClaimListings(context, sessions, forwarder);
    this.fetches = new Fetches(context, feed, sessions, values, hot, reader);
    this.logReads = new LogReads(feed, sessions, reader);
    this.writers = new Writers(sessions, forwarder);
    this.affinity = new Affinity(context, context.agent - 1, core, feed, writers::all);
    this.evacuation =
        new Evacuation(context, sessions, session -> affinity.refugesFor(writers.of(session)));
    this.admission = new Admission(context, this::inFlight);
    this.commits =
        new Commits(
            context,
            core,
            feed,
            affinity,
            new CommitRoute(
                context, feed, hot::isHot, this::sharedBusyRate, affinity::hasWorkstations));
    this.deltaWrites = new DeltaWrites(context, feed, values, commits::bytesInFlight);
    this.readIndex = new ReadIndex(context, core, feed, sessions, ticker);
    this.heartbeats = new Heartbeats(context, feed, forwarder);
    this.workstations = new Workstations(context, sessions);
    this.reservationWaits = new ReservationWaits(hot);
    this.openings = new Openings(context, feed, sessions, readIndex, revocations, doubt, releases);
    this.siteFeeds = new SiteFeeds(context, feed, sessions, releases);
    this.earlyCalls = new EarlyCalls(feed, sessions, this::takeUp);
    feed.subscribe(this);
    feed.subscribe(openings);
  }

  /** Takes a message from the core. */
  public void onMessage(ToGateway message) {
    switch (message) {
      case ToGateway.Applied(Batch batch, List<List<Write>> writes) -> {
        batchWrites = writes.iterator();
        feed.apply(batch);
        AgentContext.check(!batchWrites.hasNext(), "each decision comes with its writes");
      }
      case ToGateway.Restored(Ledger outline) -> feed.skipTo(outline);
      case ToGateway.Lent lent -> fetches.onLent(lent.replicas());
      case ToGateway.LogState state -> {
        AgentContext.check(
            state.commitNumber() == feed.ledger().commitNumber(),
            "an answer that waits for an index follows that entry's changes (I5)");
        core.onLogState(state);
      }
      case ToGateway.Present(long ticket, long number, long lagMicros) -> {
        AgentContext.check(
            number <= feed.ledger().commitNumber(),
            "a read index follows the commits that it covers (I3)");
        commits.onRoundTrip(core.onPresent(ticket));
        commits.onLag(Math.max(lagMicros, ticker.lagMicros()));
        admission.onLag(Math.max(lagMicros, ticker.lagMicros()));
      }
      case ToGateway.Received(int from, PeerMessage received) -> onMessage(from, received);
      case ToGateway.Advice advice -> {
        context.avoid(advice.avoided());
        evacuation.spreadOver(advice.evacuationMicros());
      }
      case ToGateway.InTransit news -> context.setTransit(news.node(), news.transit());
      case ToGateway.RevokedByOriginal news -> revocations.onRevokedByOriginal(news.answer());
      case ToGateway.Heard(int node) -> commits.onHeard(node);
      case ToGateway.LinkDown(int node) -> {
        reader.onLinkDown(node);
        commits.onLinkDown(node);
      }
    }
  }

  @Override
  public boolean isBackedUp() {
    return context.core.isFull();
  }

  @Override
  public ClientLink.Listener onConnect(ClientLink link) {
    Session session =
        sessions.connect(link.principal().isRestricted() ? new RestrictedLink(link, feed) : link);
    return new ClientLink.Listener() {
      @Override
      public void onCall(Call call) {
        session.heardMicros = context.now();
        if (!session.closed) {
          earlyCalls.onCall(session, call);
        }
      }

      @Override
      public void onProgress() {
        session.heardMicros = context.now();
        heartbeats.onProgress(session);
      }

      @Override
      public void onClosed() {
        sessions.close(session);
      }
    };
  }

  @Override
  public void onDecision(Decision decision) {
    revocations.catchUp();
    releases.catchUp();
    areas.catchUp();
    siteFeeds.catchUp();
    List<Write> writes = batchWrites.next();
    if (!writes.isEmpty() && (decision.isKept() || changesSharedPage(decision))) {
      keepValues(decision, writes);
    }
    sessions.onDecision(decision, writes, Writers.sessionOf(commits.onDecision(decision)));
  }

  @Override
  public long step() {
    if (ticker.isDue(context.now())) {
      tick();
    }
    revocations.catchUp();
    releases.catchUp();
    areas.catchUp();
    releases.endOutdatedSessions();
    siteFeeds.step();
    earlyCalls.step();
    core.runWaiters();
    commits.step();

    admission.step();
    sessions.step();
    fetches.step();
    values.step();
    reader.step();
    core.flush();
    context.wakeBy(ticker.nextMicros());
    return context.takeWakeTime();
  }

  /** What the node's status shows of this gateway. */
  public ToCore.Report takeReport() {
    Delays delays = new Delays(threadWaits, admissionWaits, core.takeWaits());
    threadWaits = Delays.Waits.NONE;
    admissionWaits = Delays.Waits.NONE;
    affinity.setBehind(GatewayLimits.isBehind(delays.meanMicros(), commits.wereLatelyLimited()));
    return new ToCore.Report(
        sessions.all().size(),
        affinity.loads(),
        delays,
        commits.wereLatelyLimited(),
        gauges(),
        commits.takeConflicts(),
        commits.areHeldBack(),
        workstations.list(),
        reservationWaits.take());
  }

  @Override
  public int agent() {
    return context.agent;
  }

  @Override
  public void onMessage(int from, PeerMessage message) {
    switch (message) {
      case PeerMessage.StageResult staged -> commits.onStaged(from, staged);
      case PeerMessage.Result result -> context.onResult(from, result);
      case PeerMessage.LeaseStamp(Reply.Stamp stamp) -> heartbeats.onStamp(stamp);
      case PeerMessage.Homes homes ->
          affinity.onHomes(homes, writer -> Writers.isActive(writer, context.now()));
      default -> throw new IllegalStateException("A gateway was sent " + message.getClass());
    }
  }

  private boolean changesSharedPage(Decision decision) {
    for (long id : decision.commit().written()) {
      if (values.sharedPages.has(Ids.page(id))) {
        return true;
      }
    }
    return false;
  }

  /** Keeps what the replicas may not have yet, and what the next fetch of a busy page will want. */
  private void keepValues(Decision decision, List<Write> writes) {
    long page = -1;
    boolean isWanted = false;
    for (Write write : writes) {
      if (Ids.page(write.id()) != page) {
        page = Ids.page(write.id());
        isWanted = decision.isKept() || sharedBusyRate(page) > 0;
      }
      if (isWanted && write.kind() != Write.Kind.DELETE) {
        values.offer(write.id(), decision.number(), write.value());
      }
    }
  }

  /** The commits a second on a page that is busy and that many fetch, or 0 for any other. */
  private int sharedBusyRate(long page) {
    return values.sharedPages.has(page) ? hot.commitsPerSecondIfBusy(page) : 0;
  }

  private void sendWithBatches(int node, PeerMessage message) {
    commits.sendWithBatches(node, message);
  }

  private int inFlight() {
    return commits.inFlight() + readIndex.inFlight();
  }

  private void tick() {
    threadWaits = threadWaits.plusOneOf(ticker.lastWaitMicros());
    reader.tick();
    long now = context.now();
    sessions.tick();
    evacuation.tick();
    hot.tick(now);
    forwarder.tick();
    claimListings.tick();
    commits.tick();
    admission.tick();
    readIndex.tick(now, admission.isBusy());
    if (housekeeping.isDue(now)) {
      sessions.expireSilent();
      writers.forgetClosed();
      revocations.endSessions();
      if (doubt.missesOriginal()) {
        openings.onAudienceChanged();
      }
    }
    if (core.followsLeader()) {
      doubt.onLeaderHeard();
    }
    heartbeats.tick();
    if (reporting.isDue(now)) {
      context.core.send(takeReport());
    }
  }

  private List<NodeStatus.Measure> gauges() {
    return List.of(
        Gauge.SESSIONS.of(sessions.openCount()),
        Gauge.INTEREST_BYTES.of(sessions.interest().bytes()),
        Gauge.VALUE_CACHE_BYTES.of(values.bytes() + fetches.sharedBytes()),
        Gauge.COMMITS_IN_FLIGHT.of(commits.inFlight()),
        Gauge.UPDATE_LIMIT.of(commits.windowLimit()));
  }

  private void takeUp(Session session, Call call) {
    dispatch(session, call.id(), call.request());
    readIndex.onCall(session, call.id());
  }

  private void dispatch(Session session, long call, Request request) {
    if (revocations.shutsOut(session)) {
      if (request instanceof Admin.RevokedNames asked) {
        sessions.answer(session, call, revocations.namesFor(session, asked, false));
        sessions.close(session);
      } else {
        revocations.turnAway(session, call);
      }
      return;
    } else if (revocations.barsAsForeign(session, request)) {
      sessions.refuse(
          session, call, Reason.DENIED, session.name + " is a node of another database");
      sessions.close(session);
      return;
    } else if (releases.isBehind(session)) {
      sessions.close(session);
      return;
    }
    switch (request) {
      case Request.Heartbeat heartbeat -> {
        workstations.onHeartbeat(session, heartbeat);
        heartbeats.onHeartbeat(session, call, heartbeat);
      }
      case Request.Forget forget ->
          sessions.interest().forget(session, session.roots.toStored(forget));
      case Request.Release release -> {
        session.turns.onEnded(release.reservation(), context.now());
        forwarder.release(session, release.reservation());
      }
      default -> {
        session.activeMicros = session.heardMicros;
        if (!(request instanceof Request.Fetch fetch && fetch.guess())) {
          session.awaitedCall = call;
        }
        if (++session.callsInFlight > Limits.CALLS_IN_FLIGHT) {
          sessions.refuse(
              session, call, Reason.OVERLOADED, "This client has too many calls waiting");
        } else if (checkAccess(session, request) instanceof Reply.Refused denial) {
          if (request instanceof Request.Commit commit) {
            forwarder.release(session, commit.reservation());
          }
          sessions.answer(session, call, denial);
        } else if (!session.link.principal().may(roleFor(request))) {
          sessions.refuse(
              session,
              call,
              Reason.DENIED,
              "%s has %s rights, and this needs %s"
                  .formatted(session.name, session.link.principal().role(), roleFor(request)));
        } else if (request instanceof Admin.Local
            && !(request instanceof Admin.RevokedNodes)
            && SiteFeeds.checkCertificate(feed.ledger(), session)
                instanceof Reply.Refused refusal) {
          sessions.answer(session, call, refusal);
        } else if (releases.refuses(session, request)) {
          sessions.answer(session, call, releases.refusalOf(session));
        } else if (request instanceof Admin.Local local
            && doubt.needsVetting(session.link.principal(), local)) {
          vetAndServe(session, call, local);
        } else {
          serve(session, call, session.roots.toStored(call, request));
        }
      }
    }
  }

  /** A successor's call must not wait, since a node that has restarted serves soon after. */
  private void vetAndServe(Session session, long call, Admin.Local request) {
    Principal admin = session.link.principal();
    boolean mayWait = !(request instanceof Admin.Status) && admin.otherDatabase() == 0;
    core.ask(
        asked -> new ToCore.Vet(asked, admin, mayWait),
        verdict -> {
          if (verdict instanceof Reply.Refused) {
            sessions.answer(session, call, verdict);
          } else {
            serve(session, call, request);
          }
        });
  }

  private Reply.@Nullable Refused checkAccess(Session session, Request request) {
    return areas.check(session, request) instanceof Reply.Refused denial
        ? denial
        : openings.checkNotRestoring(session, request);
  }

  private static Role roleFor(Request request) {
    return switch (request) {
      case Admin.Status _, Admin.RevokedNodes _, Request.Inspect _, Request.Now _ -> Role.READER;
      case Request.Claims(ClaimCall.Query _), Request.Ticket _ -> Role.READER;
      case Request.Pin pin -> pin.holder() == Request.Pin.BACKUPS ? Role.ADMIN : Role.READER;
      case Request.Pins _ -> Role.ADMIN;
      case Admin.Sessions _, Admin.Sites _ -> Role.READER;
      case Request.Ticketed ticketed -> roleFor(ticketed.change());
      case Admin _, Request.Claims(ClaimCall.Break _) -> Role.ADMIN;
      case Request.Commit _, Request.Sequenced _ -> Role.WRITER;
      default -> Role.READER;
    };
  }

  private void serve(Session session, long call, Request request) {
    switch (request) {
      case Admin.Status _ -> {
        context.core.send(takeReport());
        core.ask(
            ToCore.AskStatus::new,
            reply -> sessions.answer(session, call, shownTo(session, reply)));
      }
      case Admin.Sessions _, Admin.Sites _
          when doubt.againstStatusFor(session.link.principal()) instanceof String why ->
          sessions.refuse(session, call, Reason.UNAVAILABLE, "This node " + why);
      case Admin.Sessions _ -> {
        context.core.send(takeReport());
        core.ask(ToCore.AskSessions::new, reply -> sessions.answer(session, call, reply));
      }
      case Admin.RevokedNodes _ -> sessions.answer(session, call, revocations.nodes());
      case Admin.RevokedNames asked -> listRevoked(session, call, asked);
      case Admin.Sites _ -> sessions.answer(session, call, new Reply.Sites(feed.ledger().sites()));
      case Admin.Vouch _,
          Admin.OfTakeOver _,
          Admin.Introduce _,
          Admin.Suspend _,
          Admin.Resume _,
          Admin.Retire _
          when doubt.againstSessionOf(session.link.principal()) instanceof String why ->
          sessions.refuse(session, call, Reason.UNAVAILABLE, "This node " + why);
      case Admin.Vouch _ ->
          core.ask(ToCore.Vouch::new, reply -> sessions.answer(session, call, reply));
      case Admin.OfTakeOver step ->
          core.ask(
              asked -> new ToCore.TakeOver(asked, step),
              reply -> sessions.answer(session, call, reply));
      case Request.Mirrored _ when session.open ->
          readIndex.whenPresent(
              session,
              Request.Sync.NOW,
              () -> core.ask(ToCore.AskCut::new, reply -> sessions.answer(session, call, reply)));
      case Admin.DescribeRights _ ->
          core.ask(ToCore.DescribeRights::new, reply -> sessions.answer(session, call, reply));
      case Admin.DescribeOwn _ ->
          core.ask(ToCore.DescribeOwn::new, reply -> sessions.answer(session, call, reply));
      case Admin.Identify _ ->
          core.ask(ToCore.Identify::new, reply -> sessions.answer(session, call, reply));
      case Admin.Introduce introduce ->
          core.ask(
              asked -> new ToCore.Introduce(asked, introduce),
              reply -> sessions.answer(session, call, reply));
      case Admin.Suspend suspend ->
          core.ask(
              asked -> new ToCore.Suspend(asked, suspend),
              reply -> sessions.answer(session, call, reply));
      case Admin.Resume(long successor) ->
          core.ask(
              asked -> new ToCore.Resume(asked, successor),
              reply -> sessions.answer(session, call, reply));
      case Admin.Retire retire ->
          core.ask(
              asked -> new ToCore.Retire(asked, retire),
              reply -> sessions.answer(session, call, reply));
      case Request.Open open when !session.open -> openings.open(session, call, open);
      case Request.Follow _ when session.open -> siteFeeds.follow(session, call);
      case Request.Describe _ when session.open ->
          sessions.answer(session, call, openings.describe(session));
      case Request.Sync sync when session.open -> admit(session, call, sync);
      case Request.Refresh refresh when session.open -> refresh(session, call, refresh);
      case Request.Fetch fetch when session.open -> fetches.fetch(session, call, fetch);
      case Request.Pin pin when session.open -> {
        heartbeats.onPinning(session);
        forward(session, call, pin);
      }
      case Request.OfLog ofLog when session.open -> logReads.serve(session, call, ofLog);
      case Request.Scan scan when session.open ->
          fetches.scan(session, call, areas.within(session, scan));
      case Request.Commit commit when session.open -> commit(session, call, commit);
      case Request.Watch watch when session.open -> watch(session, call, watch.objects());
      case Request.Claims claims when session.open && ClaimListings.takes(claims) ->
          claimListings.add(session, call, claims);
      case Request.Sequenced sequenced when session.open -> forward(session, call, sequenced);
      default ->
          sessions.refuse(
              session, call, Reason.INVALID, "A session must be opened first, and only once");
    }
  }

  private Reply shownTo(Session session, Reply reply) {
    return reply instanceof Reply.Status(NodeStatus all)
        ? new Reply.Status(doubt.shownTo(session.link.principal(), all))
        : reply;
  }

  /** A rehearsal goes by the answer, so it gets one that a quorum has confirmed if there is one. */
  private void listRevoked(Session session, long call, Admin.RevokedNames asked) {
    if (session.link.principal().otherDatabase() != 0 && core.followsLeader()) {
      readIndex.whenPresent(
          session,
          Request.Sync.NOW,
          () -> sessions.answer(session, call, revocations.namesFor(session, asked, true)));
    } else {
      sessions.answer(session, call, revocations.namesFor(session, asked, false));
    }
  }

  /** An incarnation that this node does not know, or not yet, is left to the sequencer. */
  private void commit(Session session, long call, Request.Commit request) {
    session.turns.onEnded(request.reservation(), context.now());
    Consumer<Reply.Refused> refuse =
        refusal -> {
          forwarder.release(session, request.reservation());
          sessions.answer(session, call, refusal);
        };
    Runnable proceed =
        () ->
            deltaWrites.expand(
                request, whole -> commits.commit(writers.of(session), call, whole), refuse);
    long client = request.id().client();
    if (client == session.ownClient) {
      proceed.run();
      return;
    }
    core.ask(
        asked -> new ToCore.AskOwner(asked, client),
        reply -> {
          if (reply instanceof Reply.Holder(String owner)) {
            if (!owner.equals(session.name)) {
              refuse.accept(ClientOutcomes.NOT_THE_OWNER);
              return;
            }
            session.ownClient = client;
          }
          proceed.run();
        });
  }

  private void forward(Session session, long call, Request.Sequenced request) {
    if (ForwardChecks.check(request) instanceof Reply.Refused refusal) {
      sessions.answer(session, call, refusal);
    } else if (forwarder.isFull()) {
      sessions.refuse(
          session, call, Reason.OVERLOADED, "Too many requests are waiting for the sequencer");
    } else if (request instanceof Request.Reserve reserve) {
      reserve(session, call, reserve);
    } else {
      if (request instanceof Request.Resolve resolve) {
        commits.onResolving(writers.of(session), resolve.id());
      }
      forwarder.forward(
          session,
          request,
          reply -> {
            if (reply instanceof Reply.Registered(long client)) {
              session.ownClient = client;
            }
            sessions.answer(session, call, reply);
          });
    }
  }

  private void reserve(Session session, long call, Request.Reserve request) {
    long arrivedMicros = context.now();
    Writer writer = writers.of(session);
    forwarder.forward(
        session,
        request,
        reply -> {
          if (reply instanceof Reply.Refused) {
            sessions.answer(session, call, reply);
          } else {
            context.time(
                request.exclusive().pageCount() == 0
                    ? Latency.READ_RESERVATION
                    : Latency.WRITE_RESERVATION,
                context.now() - arrivedMicros);
            writer.onGranted(request.reservation(), context.now() - arrivedMicros);
            reservationWaits.onGranted(request, context.now() - arrivedMicros);
            if (request.slowMillis() > 0) { // Fetching a value might take a long round trip.
              values.whenLoaded(request::covers, () -> grant(session, call, request, reply));
            } else {
              grant(session, call, request, reply);
            }
          }
        });
  }

  /** Others wait while the client reads what it has reserved, so the values come along. */
  private void grant(Session session, long call, Request.Reserve reserve, Reply grant) {
    session.turns.onGranted(reserve.reservation(), context.now());
    List<Version> wanted = values.newerThan(reserve.wanted());
    sessions.answer(
        session,
        call,
        grant instanceof Reply.Granted shown
            ? new Reply.Granted(wanted, shown.number(), shown.deferred())
            : new Reply.Refreshed(wanted),
        id -> reserve.covers(id) && wanted.stream().noneMatch(version -> version.id() == id));
  }

  private void refresh(Session session, long call, Request.Refresh request) {
    context.count(Counter.REFRESHES);
    sessions.answer(session, call, new Reply.Refreshed(values.newerThan(request.wanted())));
  }

  private void admit(Session session, long call, Request.Sync request) {
    long arrivedMicros = context.now();
    admission.admit(
        writers.of(session),
        call,
        () -> {
          admissionWaits = admissionWaits.plusOneOf(context.now() - arrivedMicros);
          sync(session, call, request);
        });
  }

  private void sync(Session session, long call, Request.Sync request) {
    long arrivedMicros = context.now();
    readIndex.whenPresent(
        session,
        request.afterCall(),
        () -> {
          context.count(Counter.SYNCS);
          long micros = context.now() - arrivedMicros;
          context.count(Counter.SYNC_MICROS, micros);
          context.time(Latency.SYNC, micros);
          sessions.answer(session, call, new Reply.Synced(values.newerThan(request.wanted())));
          fetches.tellTrends(session);
        });
  }

  private void watch(Session session, long call, ObjectSet objects) {
    if (objects.size() > Limits.WATCHED_OBJECTS) {
      sessions.refuse(
          session,
          call,
          Reason.LIMIT,
          "A client may watch " + Limits.WATCHED_OBJECTS + " objects at most");
    } else {
      sessions.watch(session, objects);
      sessions.answer(session, call, Reply.DONE);
    }
  }
}
