package dev.keelson.server.core;

import dev.keelson.server.gateway.ToGateway;
import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.support.CoreContext;
import dev.keelson.server.support.Period;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.Topology;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Finds the nodes that this one does not hear. A link between two followers may carry nothing until
 * a third node fails, and an operator must know beforehand that it is cut. Gateways learn from it
 * which of the nodes that they wait for are only slow.
 */
final class Reachability {
  private static final long PERIOD_MICROS = 1_000_000;
  private static final long SILENT_MICROS = 5_000_000;

  /** Short enough for a promoted database to call a node that starts in the silent one's place. */
  private static final long OVERDUE_MICROS = PERIOD_MICROS * 5 / 4;

  private final CoreContext context;
  private final LedgerView feed;
  private final Consumer<ToGateway> gateways;
  private final Period period = new Period(PERIOD_MICROS);
  private final Map<Integer, Long> heardMicros = new HashMap<>();

  Reachability(CoreContext context, LedgerView feed, Consumer<ToGateway> gateways) {
    this.context = context;
    this.feed = feed;
    this.gateways = gateways;
  }

  void tick() {
    if (feed.identity() != 0 && period.isDue(context.now())) {
      heardMicros.keySet().retainAll(Set.copyOf(feed.everyMember()));
      feed.everyMember().stream().filter(node -> node != context.node()).forEach(this::greet);
    }
  }

  void onHere(int from, PeerMessage.Here here) {
    if (here.identity() == feed.identity()
        && (heardMicros.containsKey(from) || feed.everyMember().contains(from))) {
      heardMicros.put(from, context.now());
      if (here.hearsYou()) {
        gateways.accept(new ToGateway.Heard(from));
      } else {
        greet(from);
      }
    }
  }

  /** Of this node's own site. */
  List<Integer> unheard() {
    return feed.ledger().topology().siteOf(context.node()).nodes().stream()
        .map(Topology.Node::id)
        .filter(node -> node != context.node() && !isHeard(node))
        .toList();
  }

  /** Whether its greeting is late, so that it may have stopped. */
  boolean isOverdue(int node) {
    return node != context.node() && !isHeardWithin(OVERDUE_MICROS, node);
  }

  private void greet(int node) {
    context.send(node, new PeerMessage.Here(feed.identity(), isHeard(node)));
  }

  private boolean isHeard(int node) {
    return isHeardWithin(SILENT_MICROS, node);
  }

  private boolean isHeardWithin(long micros, int node) {
    return heardMicros.get(node) instanceof Long last && context.now() - last < micros;
  }
}
