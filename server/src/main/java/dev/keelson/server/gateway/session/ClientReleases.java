package dev.keelson.server.gateway.session;

import dev.keelson.protocol.Answer;
import dev.keelson.protocol.ReleaseNumber;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.support.Counter;
import java.util.List;

/** Turns away the clients that are older than the operator allows. */
public final class ClientReleases {
  private final LedgerView feed;
  private final Sessions sessions;

  /** No open session is older than this. */
  private ReleaseNumber enforced = ReleaseNumber.NONE;

  /** Every session older than this has been told that there are no site nodes. */
  private ReleaseNumber announced = ReleaseNumber.NONE;

  public ClientReleases(LedgerView feed, Sessions sessions) {
    this.feed = feed;
    this.sessions = sessions;
  }

  public boolean isOutdated(Session session) {
    return session.link.release().isBefore(feed.ledger().releases().oldestClient());
  }

  /** An outdated client may still learn what became of its commits, and ask for the status. */
  public boolean refuses(Session session, Request request) {
    return isOutdated(session)
        && session.open
        && !(request instanceof Request.Resolve || request instanceof Request.Admin.Local);
  }

  public Reply.Refused refusalOf(Session session) {
    return new Reply.Refused(
        Reply.Reason.OUTDATED,
        "This program has Keelson %s, and the cluster takes only %s or later. Upgrade its Keelson library"
            .formatted(session.link.release(), feed.ledger().releases().oldestClient()));
  }

  /**
   * Acts as soon as the floor has changed. A session with calls in flight stays open for them,
   * since their outcomes could not be asked for later, but loses its site node at once.
   */
  public void endOutdatedSessions() {
    ReleaseNumber floor = feed.ledger().releases().oldestClient();
    if (!floor.equals(announced)) {
      announced = floor;
      for (Session session : List.copyOf(sessions.all())) {
        if (session.open && isOutdated(session) && !feed.ledger().sites().isEmpty()) {
          session.link.send(new Answer(0, null, new Reply.Sites(List.of())));
        }
      }
    }
    if (floor.equals(enforced)) {
      return;
    }
    sessions.closeAll(
        session -> session.open && session.callsInFlight == 0 && isOutdated(session),
        Counter.SESSIONS_DROPPED);
    if (sessions.all().stream()
        .noneMatch(session -> isOutdated(session) && session.callsInFlight > 0)) {
      enforced = floor;
    }
  }
}
