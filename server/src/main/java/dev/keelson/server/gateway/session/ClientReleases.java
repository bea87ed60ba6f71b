package dev.keelson.server.gateway.session;

import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Credentials;
import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.ReleaseNumber;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.support.Counter;
import java.util.List;

/**
 * Keeps every session on a protocol that can tell all that it must know. It turns away the clients
 * that are too old for that or for the operator, and has the others connect again if they can speak
 * a newer one.
 */
public final class ClientReleases {
  private static final ReleaseNumber WITH_AREAS = ReleaseNumber.parse(FormatVersion.V0_7.release());
  private static final ReleaseNumber WITH_OWN_ROOTS =
      ReleaseNumber.parse(FormatVersion.V0_8.release());

  /** The oldest releases that may connect. */
  private record Floors(ReleaseNumber ofAll, ReleaseNumber ofGroups) {
    static final Floors NONE = new Floors(ReleaseNumber.NONE, ReleaseNumber.NONE);
  }

  private final LedgerView feed;
  private final Sessions sessions;

  /** No open session is behind this version. */
  private FormatVersion followed = FormatVersion.OLDEST_WRITTEN;

  /** No open session is older than this. */
  private Floors enforced = Floors.NONE;

  /** Every session older than this has been told that there are no site nodes. */
  private Floors announced = Floors.NONE;

  /** How many names were revoked when the site nodes were last checked. */
  private int revokedCount;

  public ClientReleases(LedgerView feed, Sessions sessions) {
    this.feed = feed;
    this.sessions = sessions;
  }

  /** Whether it was greeted before this node knew the cluster version, or before that rose. */
  public boolean isBehind(Session session) {
    return session.link.isBehind(feed.ledger().version());
  }

  /** Acts on a new version or revocation. It must run before a later commit reaches any session. */
  public void catchUp() {
    if (followed != feed.ledger().version()) {
      followed = feed.ledger().version();
      sessions.closeAll(session -> session.open && isBehind(session), Counter.SESSIONS_DROPPED);
    }
    if (revokedCount != feed.ledger().revoked().size()) {
      revokedCount = feed.ledger().revoked().size();
      sessions.closeAll(session -> session.isSite && isOutdated(session), Counter.SESSIONS_DROPPED);
    }
  }

  public boolean isOutdated(Session session) {
    return session.link.release().isBefore(floorFor(session));
  }

  private ReleaseNumber floorFor(Session session) {
    ReleaseNumber floor = session.link.principal().isRestricted() ? floorOfGroups() : floor();
    return floor.isBefore(WITH_AREAS)
            && session.link.release().isBefore(WITH_AREAS)
            && isSite(session)
            && hasRevokedKey()
        ? WITH_AREAS
        : floor;
  }

  private ReleaseNumber floorOfGroups() {
    ReleaseNumber needed = feed.ledger().givesGroupsOwnRoots() ? WITH_OWN_ROOTS : WITH_AREAS;
    return floor().isBefore(needed) ? needed : floor();
  }

  /** The operator's, unless the database has something that such clients cannot be told of. */
  private ReleaseNumber floor() {
    Ledger ledger = feed.ledger();
    ReleaseNumber chosen = ledger.releases().oldestClient();
    boolean needsMore =
        !ledger.areas().isEmpty()
            || !ledger.takeOvers().isEmpty()
            || !ledger.topology().mirrorNodes().isEmpty();
    return needsMore && chosen.isBefore(WITH_AREAS) ? WITH_AREAS : chosen;
  }

  private boolean isSite(Session session) {
    return feed.ledger().sites().stream().anyMatch(site -> site.name().equals(session.name));
  }

  private boolean hasRevokedKey() {
    return feed.ledger().revoked().stream()
        .anyMatch(name -> name.startsWith(Credentials.KEY_PREFIX));
  }

  /** An outdated client may still learn what became of its commits, and ask for the status. */
  public boolean refuses(Session session, Request request) {
    return isOutdated(session)
        && session.open
        && !(request instanceof Request.Resolve || request instanceof Request.Admin.Local);
  }

  public Reply.Refused refusalOf(Session session) {
    String from = session.link.principal().isRestricted() ? " from a group" : "";
    return new Reply.Refused(
        Reply.Reason.OUTDATED,
        "This program has Keelson %s, and the cluster takes only %s or later%s. Upgrade its Keelson library"
            .formatted(session.link.release(), floorFor(session), from));
  }

  /**
   * Acts as soon as the floor has changed. A session with calls in flight stays open for them,
   * since their outcomes could not be asked for later, but loses its site node at once.
   */
  public void endOutdatedSessions() {
    Floors floors = new Floors(floor(), floorOfGroups());
    if (!floors.equals(announced)) {
      announced = floors;
      for (Session session : List.copyOf(sessions.all())) {
        if (session.open && isOutdated(session) && !feed.ledger().sites().isEmpty()) {
          session.link.send(new Answer(0, null, new Reply.Sites(List.of())));
        }
      }
    }
    if (floors.equals(enforced)) {
      return;
    }
    sessions.closeAll(
        session -> session.open && session.callsInFlight == 0 && isOutdated(session),
        Counter.SESSIONS_DROPPED);
    if (sessions.all().stream()
        .noneMatch(session -> isOutdated(session) && session.callsInFlight > 0)) {
      enforced = floors;
    }
  }
}
