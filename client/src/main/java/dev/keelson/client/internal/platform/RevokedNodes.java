package dev.keelson.client.internal.platform;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What the nodes have said about revoked nodes, by the names in their certificates. The lists are
 * not signed, and a revoked node may accuse the others in turn. So a node is refused if one of its
 * accusers has no more accusers than it has itself. A tie refuses both.
 */
final class RevokedNodes {
  /** How long after a node's last answer its list counts as current. */
  private static final long CURRENT_NANOS = 5_000_000_000L;

  private final Map<String, Set<String>> lists = new HashMap<>();
  private final Map<String, Long> heardNanos = new HashMap<>();

  synchronized void onList(String from, List<String> revoked) {
    lists.put(from, Set.copyOf(revoked));
  }

  /** The node has answered on a link where it also reports new revocations. */
  synchronized void onHeard(String node, long nowNanos) {
    heardNanos.put(node, nowNanos);
  }

  /** Whether another node, itself in good standing, would have named this one by now. */
  synchronized boolean isCurrentFor(String node, long nowNanos) {
    return heardNanos.entrySet().stream()
        .anyMatch(
            other ->
                !other.getKey().equals(node)
                    && nowNanos - other.getValue() < CURRENT_NANOS
                    && !isRevoked(other.getKey()));
  }

  synchronized boolean isRevoked(String node) {
    List<String> accusers = accusersOf(node);
    return accusers.stream().anyMatch(accuser -> accusersOf(accuser).size() <= accusers.size());
  }

  private List<String> accusersOf(String node) {
    return lists.entrySet().stream()
        .filter(list -> list.getValue().contains(node))
        .map(Map.Entry::getKey)
        .toList();
  }
}
