package dev.keelson.server.gateway;

import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Areas;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Rights;
import dev.keelson.server.gateway.session.ClientReleases;
import dev.keelson.server.gateway.session.Session;
import dev.keelson.server.gateway.session.Sessions;
import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.ledger.RequestRights;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the requests of groups within their areas, and their sessions up with their rights. {@link
 * RestrictedLink} checks the answers.
 */
final class AreaAccess {
  private final LedgerView feed;
  private final Sessions sessions;
  private final ClientReleases releases;

  /** What the sessions were last told of. */
  private Areas seen;

  private boolean hadOwnRoots;

  AreaAccess(LedgerView feed, Sessions sessions, ClientReleases releases) {
    this.releases = releases;
    this.feed = feed;
    this.sessions = sessions;
    this.seen = feed.ledger().areas();
    this.hadOwnRoots = feed.ledger().givesGroupsOwnRoots();
  }

  /** The denial of a request, or null. */
  Reply.@Nullable Refused check(Session session, Request request) {
    catchUp();
    return session.link.principal().isRestricted()
        ? new RequestRights(rightsOf(session)).check(request)
        : null;
  }

  /** The scan that skips the shards which the session may not read. */
  Request.Scan within(Session session, Request.Scan scan) {
    if (!session.link.principal().isRestricted()
        || (scan.fromId() != 0 && !Ids.isValid(scan.fromId()))) {
      return scan;
    }
    int from = Ids.shard(scan.fromId());
    int next = rightsOf(session).nextReadable(from);
    // The first shard that does not exist ends a scan.
    int shard = next >= 0 ? next : feed.ledger().topology().shards().size();
    return shard == from
        ? scan
        : new Request.Scan(scan.snapshot(), Ids.firstOf(shard), scan.since());
  }

  /** Acts on changed areas. It must run before a later commit reaches any session. */
  @SuppressWarnings("ReferenceEquality") // It runs for every commit.
  void catchUp() {
    Areas before = seen;
    boolean ownRootsBefore = hadOwnRoots;
    seen = feed.ledger().areas();
    hadOwnRoots = feed.ledger().givesGroupsOwnRoots();
    if (seen == before && hadOwnRoots == ownRootsBefore) {
      return;
    }
    Map<String, Rights> earlier = new HashMap<>();
    for (Session session : List.copyOf(sessions.all())) {
      Rights now = rightsOf(session);
      Rights old =
          earlier.computeIfAbsent(now.group(), group -> new Rights(group, before, hadOwnRoots));
      // One that is outdated ends once its calls have been answered.
      boolean losesStoredRoots =
          now.hasOwnRoots() && !ownRootsBefore && session.open && !releases.isOutdated(session);
      if (!now.includes(old) || losesStoredRoots) {
        sessions.close(session);
      } else if (session.open
          && !releases.isOutdated(session)
          && !now.areas().equals(old.areas())) {
        session.link.send(new Answer(0, null, Reply.Scope.of(now)));
      }
    }
  }

  private Rights rightsOf(Session session) {
    return feed.ledger().rightsOf(session.link.principal().group());
  }
}
