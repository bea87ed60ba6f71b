package dev.keelson.server.gateway;

import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Credentials;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.server.gateway.session.Session;
import dev.keelson.server.gateway.session.Sessions;
import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.ledger.RestoreSource;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Ends the sessions of revoked names, and tells the others which nodes not to trust. */
final class Revocations {
  private final LedgerView feed;
  private final Sessions sessions;
  private final RevocationDoubt doubt;

  /** How many names were revoked at the last look. No revocation is ever undone. */
  private int seen;

  private List<String> nodes = List.of();

  /**
   * The names that a rehearsal's original has revoked. They count until `promote` has revoked them.
   */
  private final Set<String> byOriginal = new HashSet<>();

  Revocations(LedgerView feed, Sessions sessions, RevocationDoubt doubt) {
    this.feed = feed;
    this.sessions = sessions;
    this.doubt = doubt;
  }

  private static Reply.Refused refusalOf(Session session) {
    return Ledger.refusalOfRevoked(session.name);
  }

  Reply.RevokedNodes nodes() {
    return new Reply.RevokedNodes(
        nodes, feed.ledger().isRehearsal(), Openings.gatewaysIn(feed.ledger()));
  }

  boolean shutsOut(Session session) {
    return feed.ledger().isRevoked(session.link.principal())
        || (feed.ledger().isRehearsal()
            && (byOriginal.contains(session.name)
                || byOriginal.contains(session.link.principal().key())));
  }

  /** Nodes' names are left out, since the rehearsal's own nodes may have the same. */
  void onRevokedByOriginal(Reply.RevokedNames answer) {
    if (byOriginal.addAll(answer.names().stream().filter(name -> !isNode(name)).toList())) {
      endSessions();
    }
    if (answer.isComplete()) {
      doubt.onOriginalHeard();
    }
  }

  private static boolean isNode(String name) {
    return name.matches("node-\\d{1,10}");
  }

  /**
   * @param isPresent whether the ledger has every commit from before the request
   */
  Reply namesFor(Session session, Request.Admin.RevokedNames request, boolean isPresent) {
    Ledger ledger = feed.ledger();
    if (!request.databases().contains(ledger.identity())
        && (ledger.isRehearsal()
            || Collections.disjoint(
                request.databases(), RestoreSource.replacedIn(ledger.source())))) {
      return new Reply.Refused(Reply.Reason.INVALID, "This node belongs to another database");
    }
    return new Reply.RevokedNames(
        shutsOut(session)
            ? List.of(session.name)
            : Stream.concat(
                    ledger.revoked().stream(),
                    byOriginal.stream().filter(_ -> ledger.isRehearsal()))
                .distinct()
                .toList(),
        isPresent && !shutsOut(session) && !doubt.missesOriginal(),
        request.databases().contains(ledger.identity()) ? ledger.era() : 0);
  }

  /**
   * Another database's node may only retire this one in favour of its own, as a promoted restore
   * does, and ask what that or a rehearsal needs. It may not even do so if this database has
   * replaced its own. A node's certificate that names no database may be any cluster's, so it
   * retires nothing.
   */
  boolean barsAsForeign(Session session, Request request) {
    long other = session.link.principal().otherDatabase();
    if (other == 0) {
      return request instanceof Request.Admin.Retire
          && isNode(session.name)
          && !session.link.principal().isIssuedHere();
    }
    boolean isOfRestore =
        switch (request) {
          case Request.Admin.DescribeOwn _, Request.Admin.RevokedNames _ -> true;
          case Request.Admin.Retire retire ->
              other != Credentials.UNNAMED_DATABASE && retire.successor() == other;
          default -> false;
        };
    return !isOfRestore || RestoreSource.replacedIn(feed.ledger().source()).contains(other);
  }

  /** Answers a call of a session that is shut out, and closes it. */
  void turnAway(Session session, long call) {
    tellToErase(session);
    sessions.answer(session, call, refusalOf(session));
    sessions.close(session);
  }

  /** Acts on new revocations. It must run before a later commit reaches any session. */
  void catchUp() {
    if (feed.ledger().revoked().size() == seen) {
      return;
    }
    seen = feed.ledger().revoked().size();
    endSessions();
    List<String> names = feed.ledger().revoked().stream().filter(Revocations::isNode).toList();
    if (!names.equals(nodes)) {
      nodes = names;
      sessions.all().stream().filter(session -> session.open).toList().forEach(this::inform);
    }
  }

  /** Also ends those that have connected since, and have not finished a call. */
  void endSessions() {
    if (seen > 0 || !byOriginal.isEmpty()) {
      for (Session session : List.copyOf(sessions.all())) {
        if (shutsOut(session)) {
          tellToErase(session);
          // Not as the answer to a call, since a commit that is under way may still succeed.
          session.link.send(new Answer(0, null, refusalOf(session)));
          sessions.close(session);
        }
      }
    }
  }

  /** What a rehearsal revokes says nothing of the live database, which a cache file is of. */
  private void tellToErase(Session session) {
    if (!feed.ledger().isRehearsal()) {
      Stream<Long> originals = RestoreSource.databasesIn(feed.ledger().source()).stream();
      List<Long> databases = Stream.concat(Stream.of(feed.identity()), originals).toList();
      List<String> restoredAt =
          feed.ledger().source().isEmpty() ? List.of() : Openings.gatewaysIn(feed.ledger());
      session.link.send(new Answer(0, null, new Reply.Revoked(databases, restoredAt)));
    }
  }

  void inform(Session session) {
    if (!nodes.isEmpty()) {
      session.link.send(new Answer(0, null, nodes()));
    }
  }
}
