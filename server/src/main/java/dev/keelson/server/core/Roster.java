package dev.keelson.server.core;

import dev.keelson.server.limits.GatewayLimits;
import dev.keelson.server.support.Period;
import dev.keelson.server.wire.PeerMessage.LoadReport;
import dev.keelson.server.wire.Topology;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.IntPredicate;

/**
 * The nodes that should serve workstations. In a small cluster that is all. In a large one it is a
 * few that do not vote, since each gateway costs the voters its own quorum reads, and one with few
 * workstations has nothing to batch. Any node can serve, so a wrong roster costs only time.
 */
final class Roster {
  /** Up to so many nodes, all serve. */
  private static final int SMALL_CLUSTER = 12;

  private static final int FEWEST = 7;
  private static final int MOST = 24;
  private static final int SESSIONS_A_MEMBER = 300;

  /** The last one to join needs this long to get its workstations. */
  private static final long GROWING_MICROS = 3_000_000;

  /** A member that leaves moves all its workstations, so one that is not needed stays a while. */
  private static final long SHRINKING_MICROS = 300_000_000;

  private final SortedSet<Integer> members = new TreeSet<>();
  private final Period growing = new Period(GROWING_MICROS);

  /** When it last had no member to spare. */
  private long neededMicros;

  static boolean isBounded(Topology topology) {
    return topology.nodes().size() > SMALL_CLUSTER;
  }

  SortedSet<Integer> members() {
    return Collections.unmodifiableSortedSet(members);
  }

  /** Goes on from another leader's roster. */
  void adopt(Collection<Integer> told, long now) {
    members.clear();
    members.addAll(told);
    neededMicros = now;
  }

  /**
   * @param loads of the nodes that are ready to serve
   * @param isSlow which of them take no more workstations for now
   */
  void revise(
      Topology topology,
      List<Integer> voters,
      Map<Integer, LoadReport> loads,
      IntPredicate isSlow,
      long now) {
    members.retainAll(loads.keySet());
    if (!isBounded(topology)) {
      members.addAll(loads.keySet());
      return;
    }
    members.removeAll(voters);
    List<LoadReport> sound =
        members.stream().filter(node -> !isSlow.test(node)).map(loads::get).toList();
    int sessions = loads.values().stream().mapToInt(LoadReport::sessions).sum();
    int lacking = Math.max(FEWEST, sessions / SESSIONS_A_MEMBER) - sound.size();
    if (2 * sound.stream().filter(Roster::isBusy).count() > sound.size()) {
      lacking = Math.max(lacking, growing.isDue(now) ? 1 : 0);
    }
    if (lacking >= 0) {
      neededMicros = now;
    } else if (now > neededMicros + SHRINKING_MICROS) {
      neededMicros = now;
      members.remove(
          Collections.min(
              members,
              Comparator.comparingInt(n -> Objects.requireNonNull(loads.get(n)).sessions())));
    }
    for (; lacking > 0 && members.size() < MOST; lacking--) {
      topology.nodes().stream()
          .filter(node -> loads.containsKey(node.id()) && !isSlow.test(node.id()))
          .filter(node -> !members.contains(node.id()) && !voters.contains(node.id()))
          .min(Comparator.comparingLong(node -> membersIn(node.zone(), topology)))
          .ifPresent(node -> members.add(node.id()));
    }
  }

  private static boolean isBusy(LoadReport load) {
    return load.lagMicros() > GatewayLimits.TARGET_LAG_MICROS;
  }

  private long membersIn(String zone, Topology topology) {
    return topology.nodes().stream()
        .filter(node -> members.contains(node.id()) && node.zone().equals(zone))
        .count();
  }
}
