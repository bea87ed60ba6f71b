package dev.keelson.client.internal.platform;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What is known about revoked nodes, by the names in their certificates. The nodes' lists are not
 * signed, and a revoked node may accuse the others in turn. So there are two degrees:
 *
 * <ul>
 *   <li>A node is <i>convicted</i> by the client's credentials, or by two nodes that are not
 *       convicted. That is for ever, and nothing that it has said or says counts.
 *   <li>A node is <i>refused</i> if it is convicted, or accused by one that is not.
 * </ul>
 *
 * One stolen certificate thus convicts nobody, and two good nodes silence it.
 */
final class RevokedNodes {
  /** How long after a node's last answer its list counts as current. */
  private static final long CURRENT_NANOS = 5_000_000_000L;

  /** One node's word that another is revoked. */
  record Accusation(String accuser, String accused) {}

  private final Set<String> convicted = new HashSet<>();

  /** By accused node, its accusers that are not convicted. */
  private final Map<String, Set<String>> accusers = new HashMap<>();

  private final Set<Accusation> unsaved = new LinkedHashSet<>();
  private final Map<String, Long> heardNanos = new HashMap<>();
  private volatile Set<String> refused = Set.of();

  /** Takes what the credentials' folder holds. */
  synchronized void onRead(Collection<String> issuedAfter, List<Accusation> saved) {
    issuedAfter.forEach(this::convict);
    saved.forEach(this::add);
    saved.forEach(unsaved::remove);
    judge();
  }

  /**
   * Takes a node's list, and returns what should now be saved. The word of a refused node is not,
   * so that it does no harm once that node is gone.
   */
  synchronized List<Accusation> onList(String from, List<String> revoked) {
    revoked.stream()
        .map(name -> new Accusation(from, name))
        .filter(this::add)
        .forEach(unsaved::add);
    judge();
    List<Accusation> due = new ArrayList<>(unsaved);
    due.removeIf(one -> refused.contains(one.accuser));
    due.forEach(unsaved::remove);
    return due;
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
                    && !isRefused(other.getKey()));
  }

  boolean isRefused(String node) {
    return refused.contains(node);
  }

  synchronized boolean isConvicted(String node) {
    return convicted.contains(node);
  }

  /** How many nodes stand accused on this one's word alone. */
  synchronized long accusedBy(String node) {
    return accusers.values().stream().filter(all -> all.contains(node)).count();
  }

  /** Returns whether it is news. */
  private boolean add(Accusation one) {
    if (one.accuser.equals(one.accused)
        || convicted.contains(one.accuser)
        || convicted.contains(one.accused)) {
      return false;
    }
    Set<String> all = accusers.computeIfAbsent(one.accused, name -> new HashSet<>());
    boolean isNews = all.add(one.accuser);
    if (all.size() > 1) {
      convict(one.accused);
    }
    return isNews;
  }

  private void convict(String node) {
    if (convicted.add(node)) {
      accusers.remove(node);
      accusers.values().forEach(all -> all.remove(node));
      accusers.values().removeIf(Set::isEmpty);
      unsaved.removeIf(one -> one.accuser.equals(node));
    }
  }

  private void judge() {
    refused =
        Stream.concat(convicted.stream(), accusers.keySet().stream())
            .collect(Collectors.toUnmodifiableSet());
  }
}
