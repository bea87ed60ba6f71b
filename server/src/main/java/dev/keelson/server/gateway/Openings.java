package dev.keelson.server.gateway;

import dev.keelson.protocol.Answer;
import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Reply.Reason;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.TakeOver;
import dev.keelson.server.gateway.session.ClientReleases;
import dev.keelson.server.gateway.session.Session;
import dev.keelson.server.gateway.session.Sessions;
import dev.keelson.server.gateway.session.SiteFeeds;
import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.limits.GatewayLimits;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.support.Counter;
import dev.keelson.server.wire.Principal.Role;
import dev.keelson.server.wire.Topology;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Opens sessions, tells them which database and nodes they have reached, and closes them when the
 * feed shows that they can no longer be served here.
 */
final class Openings implements LedgerView.Listener {
  private static final String AT_SECOND_SITE =
      "it is a mirror, which serves only after `keelson take-over` or `keelson switch-over`";

  private static final int FEW_OPENINGS = 8;

  private final AgentContext context;
  private final LedgerView feed;
  private final Sessions sessions;
  private final ReadIndex readIndex;
  private final Revocations revocations;
  private final RevocationDoubt doubt;
  private final ClientReleases releases;
  private Reply.Members announced = new Reply.Members(List.of());
  private boolean draining;
  private boolean hasServed;
  private int queuedAtStart;

  Openings(
      AgentContext context,
      LedgerView feed,
      Sessions sessions,
      ReadIndex readIndex,
      Revocations revocations,
      RevocationDoubt doubt,
      ClientReleases releases) {
    this.context = context;
    this.feed = feed;
    this.sessions = sessions;
    this.readIndex = readIndex;
    this.revocations = revocations;
    this.doubt = doubt;
    this.releases = releases;
  }

  void open(Session session, long call, Request.Open request) {
    if (isMirror()) {
      turnAway(session, call, Reason.UNAVAILABLE, AT_SECOND_SITE);
    } else if (sessions.all().size() > GatewayLimits.MAX_SESSIONS) {
      turnAway(session, call, Reason.OVERLOADED, "This gateway has too many sessions");
    } else if (session.name.length() > Limits.NAME_CHARS) {
      turnAway(
          session,
          call,
          Reason.LIMIT,
          "A client's name may have " + Limits.NAME_CHARS + " characters at most");
    } else {
      boolean isPassedOn = !hasServed && isOthersTurn();
      readIndex.whenPresent(
          session,
          Request.Sync.NOW,
          () -> {
            hasServed = true;
            if (isPassedOn) {
              turnAway(session, call, Reason.UNAVAILABLE, "it has just started, and has its share");
            } else {
              welcome(session, call, request);
            }
          });
    }
  }

  /**
   * After an outage all workstations queue at the node that listened first. It keeps its share of
   * that queue. The others try another node, before any has begun to check its cache here.
   */
  private boolean isOthersTurn() {
    return ++queuedAtStart > FEW_OPENINGS && queuedAtStart % Math.max(1, gateways().size()) != 0;
  }

  Reply describe(Session session) {
    Ledger ledger = feed.ledger();
    return new Reply.Described(
        ledger.identity(),
        ledger.isRestoring(),
        ledger.isRehearsal(),
        ledger.source(),
        ledger.restoredAt(),
        feed.everyMember(),
        gateways(),
        ledger.nextPages(),
        List.copyOf(ledger.revoked()),
        ledger.describeEpochs(),
        ledger.rehearsalChangedWithoutCommit(),
        ledger.droppedByRehearsal(),
        mirrors(),
        scopeOf(session));
  }

  @Override
  public void onGap(long lastNumber) {
    sessions.closeAll(session -> session.open, Counter.SESSIONS_DROPPED);
  }

  /** A workstation needs the current nodes to fail over, and to tell a restore from a rehearsal. */
  @Override
  public void onRearranged() {
    boolean wasDraining = draining;
    draining =
        feed.ledger().topology().node(context.node()).map(Topology.Node::draining).orElse(false);
    if (draining && !wasDraining) {
      sessions.closeAll(session -> session.open, Counter.SESSIONS_DROPPED);
    }
    Reply.Members members = new Reply.Members(gateways(), mirrors());
    if (!members.equals(announced)) {
      announced = members;
      for (Session session : sessions.all().stream().filter(one -> one.open).toList()) {
        sessions.tell(session, members);
      }
    }
    if (isMirror()) {
      sessions.closeAll(session -> session.open, Counter.SESSIONS_DROPPED);
    }
  }

  @Override
  public void onAudienceChanged() {
    sessions.closeAll(
        session -> session.open && objection(session) != null, Counter.SESSIONS_DROPPED);
  }

  private void welcome(Session session, long call, Request.Open request) {
    if (revocations.shutsOut(session)) {
      revocations.turnAway(session, call);
      return;
    } else if (releases.isBehind(session)) {
      turnAway(session, call, Reason.UNAVAILABLE, "it greeted this client in an old protocol");
      return;
    }
    Ledger ledger = feed.ledger();
    session.operator = request.operator() && session.link.principal().may(Role.ADMIN);
    session.wanted = request.wanted();
    if (objection(session) instanceof String why) {
      turnAway(session, call, Reason.UNAVAILABLE, why);
      return;
    } else if (hasSeenTakeOver(request)) {
      turnAway(
          session,
          call,
          Reason.UNAVAILABLE,
          "this client has worked at the second site, which has taken over from this node's");
      return;
    } else if (SiteFeeds.checkCertificate(ledger, session) instanceof Reply.Refused refusal) {
      turnAway(session, call, refusal.reason(), refusal.message());
      return;
    } else if (releases.isOutdated(session)) {
      turnAway(session, call, Reason.OUTDATED, releases.refusalOf(session).message());
      return;
    }
    revocations.inform(session);
    if (!ledger.sites().isEmpty()) {
      session.link.send(new Answer(0, null, new Reply.Sites(SiteFeeds.sitesFor(session, ledger))));
    }
    sessions.open(session);
    context.count(Counter.SESSIONS_OPENED);
    boolean trusted =
        request.identity() == ledger.identity()
            && ledger.descendsFrom(request.epoch(), request.number());
    sessions.answer(
        session,
        call,
        new Reply.Welcome(
            ledger.identity(),
            trusted,
            gateways(),
            mirrors(),
            ledger.takeOvers(),
            trusted ? 0 : sharedThrough(request),
            scopeOf(session)));
  }

  /** Only a take-over gives a client a commit number that is so far ahead. */
  private boolean hasSeenTakeOver(Request.Open request) {
    Ledger ledger = feed.ledger();
    return request.identity() == ledger.identity()
        && request.number() > ledger.commitNumber() + TakeOver.FEWEST_SKIPPED / 2;
  }

  /** A cache that reached a lost commit in an epoch of this history shares that epoch's start. */
  private long sharedThrough(Request.Open request) {
    Ledger ledger = feed.ledger();
    return request.identity() == ledger.identity()
            && TakeOver.thatLost(request.number(), ledger.takeOvers()) instanceof TakeOver loss
            && ledger.descendsFrom(request.epoch(), loss.lastKept())
        ? loss.lastKept()
        : 0;
  }

  private Reply.Scope scopeOf(Session session) {
    return Reply.Scope.of(feed.ledger().rightsOf(session.link.principal().group()));
  }

  private boolean isMirror() {
    return feed.ledger().topology().isMirror(context.node());
  }

  private List<String> mirrors() {
    return feed.ledger().topology().mirrorNodes().stream().map(Topology.Node::address).toList();
  }

  /**
   * Only the restore changes an unfinished restore, since all that it holds at its end passes for
   * the backup. Its sessions are those that take a database of either kind.
   */
  Reply.@Nullable Refused checkNotRestoring(Session session, Request request) {
    return feed.ledger().isRestoring()
            && session.wanted != Request.Open.Wanted.EITHER
            && isChange(request)
        ? new Reply.Refused(
            Reason.INVALID,
            "Nothing can be changed until `keelson restore`, of the nodes' release, has finished")
        : null;
  }

  private static boolean isChange(Request request) {
    return request instanceof Request.Ticketed ticketed
        ? isChange(ticketed.change())
        : request instanceof Request.Commit
            || request instanceof Request.DropBaseline
            || request instanceof Request.Admin.Grant;
  }

  /** Why this database is not for the session, or null if it is. */
  private @Nullable String objection(Session session) {
    Ledger ledger = feed.ledger();
    if (isMirror()) {
      return AT_SECOND_SITE;
    } else if (session.link.principal().isRestricted() && ledger.isRehearsal()) {
      // Its rights are those of the backup's time.
      return "it holds a restored database, which serves no group until `keelson promote`";
    } else if (session.link.principal().isRestricted()
        && !ledger.version().includes(FormatVersion.V0_7)) {
      return "it serves no group until `keelson upgrade finish`";
    } else if (ledger.isRestoring()
        && (!session.operator || session.wanted == Request.Open.Wanted.LIVE)) {
      String why =
          ledger.source().isEmpty()
              ? "its database is empty, and waits for a restore or for `keelson open`"
              : "its database waits for a restore to finish";
      return session.operator ? why + ". To reach it all the same, give --rehearsal" : why;
    }
    String otherKind =
        switch (session.wanted) {
          case LIVE ->
              ledger.isRehearsal()
                  ? "it holds a restored database, which is a rehearsal until `keelson promote`."
                      + " To look at it, give --rehearsal or ClientOptions.withRehearsal"
                  : null;
          case REHEARSAL ->
              ledger.isRehearsal() ? null : "it holds a live database, not a rehearsal";
          case EITHER -> null;
        };
    return otherKind == null
            && doubt.againstSessionOf(session.link.principal()) instanceof String why
        ? "it " + why
        : otherKind;
  }

  private void turnAway(Session session, long call, Reason reason, String why) {
    sessions.refuse(session, call, reason, why);
    sessions.close(session);
  }

  private List<String> gateways() {
    return gatewaysIn(feed.ledger());
  }

  static List<String> gatewaysIn(Ledger ledger) {
    return ledger.topology().nodes().stream()
        .filter(node -> !node.draining())
        .map(Topology.Node::address)
        .toList();
  }
}
