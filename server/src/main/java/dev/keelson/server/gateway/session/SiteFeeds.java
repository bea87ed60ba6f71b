package dev.keelson.server.gateway.session;

import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Reply.Reason;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.SiteAddress;
import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.support.AgentContext;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tells workstations which site nodes there are, and keeps the sessions of site nodes up with the
 * feed. Such a session is otherwise a reader's, so nothing here waits for it.
 */
public final class SiteFeeds {
  /** A distant commit is acknowledged once its site node has heard of it, so this adds to each. */
  private static final long PUSH_MICROS = 3_000;

  private final AgentContext context;
  private final LedgerView feed;
  private final Sessions sessions;
  private final ClientReleases releases;
  private final Set<Session> followers = new LinkedHashSet<>();

  // What the sessions were last told.
  private List<SiteAddress> sites = List.of();
  private int revokedCount;
  private long pushedNumber;

  private long nextPushMicros = Long.MIN_VALUE;

  public SiteFeeds(
      AgentContext context, LedgerView feed, Sessions sessions, ClientReleases releases) {
    this.releases = releases;
    this.context = context;
    this.feed = feed;
    this.sessions = sessions;
  }

  /**
   * The refusal of a site node's certificate that is not for this database, or null. A restore
   * forgets all sites.
   */
  public static Reply.@Nullable Refused checkCertificate(Ledger ledger, Session session) {
    return session.link.principal().isSite() ? checkListed(ledger, session) : null;
  }

  /** A workstation trusts what a site node shows, so it hears only of those of its own group. */
  public static List<SiteAddress> sitesFor(Session session, Ledger ledger) {
    String group = session.link.principal().group();
    return ledger.sites().stream().filter(site -> site.group().equals(group)).toList();
  }

  private static Reply.@Nullable Refused checkListed(Ledger ledger, Session session) {
    String name = session.name;
    return sitesFor(session, ledger).stream().anyMatch(site -> site.name().equals(name))
        ? null
        : new Reply.Refused(Reason.DENIED, name + " is unknown here. Run `keelson site add`");
  }

  /** Serves a {@link Request.Follow}. */
  public void follow(Session session, long call) {
    if (checkListed(feed.ledger(), session) instanceof Reply.Refused refusal) {
      sessions.answer(session, call, refusal);
      return;
    }
    followers.add(session);
    session.isSite = true;
    session.watchesAll = true;
    tellRevoked(session);
    sessions.answer(session, call, Reply.DONE);
  }

  /** Passes on changes to the sites and revocations, before a later commit reaches any session. */
  public void catchUp() {
    if (feed.ledger().revoked().size() != revokedCount) {
      revokedCount = feed.ledger().revoked().size();
      followers.forEach(this::tellRevoked);
    }
    if (!feed.ledger().sites().equals(sites)) {
      sites = feed.ledger().sites();

      for (Session session :
          sessions.all().stream().filter(one -> one.open && !releases.isOutdated(one)).toList()) {
        session.link.send(new Answer(0, null, new Reply.Sites(sitesFor(session, feed.ledger()))));
      }
    }
  }

  public void step() {
    catchUp();
    if (followers.isEmpty() || (feed.ledger().commitNumber() == pushedNumber && !owesValues())) {
      return;
    } else if (context.now() < nextPushMicros) {
      context.wakeBy(nextPushMicros);
      return;
    }
    pushedNumber = feed.ledger().commitNumber();
    nextPushMicros = context.now() + PUSH_MICROS;
    followers.removeIf(session -> session.closed);
    followers.forEach(session -> sessions.tell(session, Reply.DONE));
  }

  /** A change whose value was still being read stays pending, and its site node waits for that. */
  private boolean owesValues() {
    return followers.stream().anyMatch(session -> session.pendingCount > 0);
  }

  private void tellRevoked(Session session) {
    List<String> names = List.copyOf(feed.ledger().revoked());
    session.link.send(new Answer(0, null, new Reply.RevokedNames(names)));
  }
}
