package dev.keelson.server.gateway;

import dev.keelson.protocol.NodeStatus;
import dev.keelson.protocol.Request.Admin;
import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.limits.GatewayLimits;
import dev.keelson.server.wire.Principal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Says when this node cannot know whether a name has been revoked, and so must refuse it. A node
 * learns of revocations from its leader, and a rehearsal also from its original.
 */
final class RevocationDoubt {
  private static final String CUT_OFF =
      "cannot tell who has been revoked until it has caught up with a leader, so it shows its"
          + " full status only on its own machine";
  private static final String UNHEARD =
      "is a rehearsal that does not hear from its original who has been revoked, so it takes only"
          + " its own credentials. Use `admin` in the restored cluster's folder, or give that"
          + " --folder to `keelson credentials issue` or `renew`. An `admin` from before 0.7.0 must be renewed first";

  private final LedgerView feed;
  private final LongSupplier clock;
  private long knowsOwnUntil = Long.MIN_VALUE;
  private long knowsOriginalsUntil = Long.MIN_VALUE;

  RevocationDoubt(LedgerView feed, LongSupplier clock) {
    this.feed = feed;
    this.clock = clock;
  }

  /** The node has a leader, and has caught up with it. */
  void onLeaderHeard() {
    knowsOwnUntil = clock.getAsLong() + GatewayLimits.REVOCATION_NEWS_MICROS;
  }

  /** The original has just listed all that it has revoked. */
  void onOriginalHeard() {
    knowsOriginalsUntil = clock.getAsLong() + GatewayLimits.REVOCATION_NEWS_MICROS;
  }

  /** A cluster that awaits its restore has no original yet, and nothing to show. */
  boolean missesOriginal() {
    Ledger ledger = feed.ledger();
    return ledger.isRehearsal()
        && !ledger.source().isEmpty()
        && clock.getAsLong() >= knowsOriginalsUntil;
  }

  /** Why it may have no session, in words that follow the node's name, or null if it may. */
  @Nullable String againstSessionOf(Principal client) {
    return !client.isIssuedHere() && missesOriginal() ? UNHEARD : null;
  }

  /** The same for the status and the lists of sessions and sites, which need no quorum. */
  @Nullable String againstStatusFor(Principal client) {
    return !client.isOnThisMachine() && clock.getAsLong() >= knowsOwnUntil
        ? CUT_OFF
        : againstSessionOf(client);
  }

  /**
   * Whether the call gives an admin more than anybody gets, on no quorum's word. The applied ledger
   * is then not enough to go by.
   */
  boolean needsVetting(Principal client, Admin.Local request) {
    return switch (request) {
      case Admin.RevokedNames _, Admin.RevokedNodes _, Admin.Sessions _, Admin.Sites _ -> false;
      case Admin.Status _ -> client.may(Principal.Role.ADMIN) && againstStatusFor(client) != null;
      default -> true;
    };
  }

  /**
   * What the client may see of the status. In doubt, that is who the node is, since workstations go
   * by that. An admin also sees whom it waits for, which {@code vouch} and {@code promote} need.
   */
  NodeStatus shownTo(Principal client, NodeStatus all) {
    String why = againstStatusFor(client);
    if (why == null) {
      return all;
    }
    boolean isAdmin = client.may(Principal.Role.ADMIN);
    List<String> waiting = new ArrayList<>(isAdmin ? all.waiting() : List.of());
    waiting.add(why);
    NodeStatus.Releases releases = all.releases();
    return new NodeStatus(
        all.node(),
        all.identity(),
        all.leader(),
        all.term(),
        isAdmin ? all.commitNumber() : 0,
        waiting,
        isAdmin ? all.members() : List.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        isAdmin ? all.standing() : new NodeStatus.Standing(true, List.of(), List.of()),
        new NodeStatus.Releases(
            releases.node(),
            releases.clusterVersion(),
            releases.newestVersion(),
            releases.oldestClient(),
            List.of()),
        isAdmin ? all.mirrors() : List.of(),
        List.of());
  }
}
