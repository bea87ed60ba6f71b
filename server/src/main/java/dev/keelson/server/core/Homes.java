package dev.keelson.server.core;

import dev.keelson.server.gateway.commit.Affinity;
import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.replication.Raft;
import dev.keelson.server.support.CoreContext;
import dev.keelson.server.wire.HomeTable;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.PeerMessage.LoadReport;
import dev.keelson.server.wire.Topology;
import dev.keelson.server.wire.WriterLoad;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Spreads the workstations over the nodes. Every node that is ready reports its load to the leader,
 * which answers with the table of homes. A node that is {@linkplain SlowGateways slow}, piled up or
 * not on the {@link Roster} is also told where to send its workstations. One node decides all
 * moves, so no herd forms. The voters keep the table, so a new leader revises it instead of moving
 * everybody.
 */
final class Homes {
  private static final long PERIOD_MICROS = 2 * LoadReport.PERIOD_MICROS;

  /** A node that has not reported for this long is nobody's home. */
  private static final long SILENT_MICROS = 3 * PERIOD_MICROS;

  /** Fewer sessions than this are no load. */
  private static final int FEW_SESSIONS = 8;

  /** A node is sent this part of the sessions that it lacks in a period, as a new JVM is slow. */
  private static final double REFILL = 1.0 / 8;

  /**
   * A node with this many times the mean takes no referrals, or the last sound one would get all.
   */
  private static final double CROWDED = 1.5;

  /** A workstation gains less from its home than it would lose at one that is this much fuller. */
  private static final double FULLER = 1.15;

  /** With this many it sends the excess away, as when it was the only one that clients reached. */
  private static final double PILED = 1.8;

  /** Referrals that were made before a node was closed must not make it a pile. */
  private static final int ON_THEIR_WAY = 24;

  /**
   * Workstations that have just moved are missing from the loads, until they have written again.
   */
  private static final int UNEVEN_PERIODS = 8;

  /** After all nodes have started, each in turn is slow while it compiles and checks caches. */
  private static final long WARM_UP_MICROS = 30_000_000;

  /** A node's last report, and the sessions that it will have after the moves ordered since. */
  private static final class Heard {
    final int node;
    final LoadReport load;
    final long micros;
    int sessions;

    Heard(int node, LoadReport load, long micros) {
      this.node = node;
      this.load = load;
      this.micros = micros;
      this.sessions = load.sessions();
    }
  }

  private final CoreContext context;
  private final Raft raft;
  private final LedgerView feed;
  private final Map<Integer, Heard> reports = new TreeMap<>();
  private final Roster roster = new Roster();
  private final SlowGateways slow = new SlowGateways();
  private HomeTable table = HomeTable.EMPTY;
  private final long warmMicros;
  private long dueMicros;
  private int unevenPeriods;

  /** Whether it has heard from everybody since it began to lead. */
  private boolean isInformed;

  Homes(CoreContext context, Raft raft, LedgerView feed) {
    this.context = context;
    this.raft = raft;
    this.feed = feed;
    dueMicros = context.now() + SILENT_MICROS;
    warmMicros = context.now() + WARM_UP_MICROS;
  }

  void onReport(int from, LoadReport load) {
    Heard heard = new Heard(from, load, context.now());
    reports.put(from, heard);
    if (!isInformed) {
      return;
    } else if (!roster.members().contains(from) && Roster.isBounded(feed.ledger().topology())) {
      move(heard, load.sessions(), Integer.MAX_VALUE, false);
      return;
    }
    int leaving = judge(heard);
    List<Heard> refuges = refugesFrom(heard);
    double mean =
        (load.sessions() + refuges.stream().mapToInt(to -> to.sessions).sum())
            / (refuges.size() + (isSpared(from) ? 0.0 : 1.0));
    if (leaving > 0) {
      // The others take on no more than if a fifth of the nodes were lost, so no slowness spreads.
      int sessions = members().stream().mapToInt(member -> member.load.sessions()).sum();
      int left = Math.max(1, serving().size() - Math.ceilDiv(serving().size(), 5));
      move(heard, leaving, Math.ceilDiv(sessions, left), false);
    } else if (!refuges.isEmpty()
        && load.sessions() > Math.max(PILED * mean, mostAround(mean) + ON_THEIR_WAY)) {
      move(heard, load.sessions() - (isSpared(from) ? 0 : (int) mean), (int) Math.ceil(mean), true);
    }
  }

  /** How many sessions should leave that node because it is slow. */
  private int judge(Heard heard) {
    List<LoadReport> all = members().stream().map(member -> member.load).toList();
    int sessions = all.stream().mapToInt(LoadReport::sessions).sum();
    if (context.now() < warmMicros || sessions < FEW_SESSIONS * all.size()) {
      slow.keepOnly(List.of());
      return 0;
    }
    return slow.judge(heard.node, heard.load, context.avoids(heard.node), all, context.now());
  }

  void onTold(PeerMessage.Homes told) {
    if (!leads()) {
      table = told.table();
      roster.adopt(told.roster(), context.now());
      // Should this node come to lead, the one that leads now has failed or found itself slow.
      List<Integer> suspects = new ArrayList<>(told.closed());
      suspects.add(raft.leader());
      slow.suspect(suspects, context.now());
      publishRoster();
    }
  }

  /** A new leader first hears from everybody. It cannot wait longer, with writers of its own. */
  void tick() {
    if (!leads()) {
      reports.clear();
      isInformed = false;
      dueMicros = context.now() + (table.shards().isEmpty() ? SILENT_MICROS : PERIOD_MICROS);
    } else if (context.now() >= dueMicros) {
      isInformed = true;
      dueMicros = context.now() + PERIOD_MICROS;
      reports.values().removeIf(heard -> heard.micros < context.now() - SILENT_MICROS);
      slow.keepOnly(reports.keySet());
      revise();
      publishRoster();
      announce();
    }
  }

  private void publishRoster() {
    boolean isBounded = Roster.isBounded(feed.ledger().topology());
    context.setRoster(isBounded ? Set.copyOf(roster.members()) : Set.of());
  }

  private void revise() {
    Topology topology = feed.ledger().topology();
    Map<Integer, LoadReport> loads = new TreeMap<>();
    reports.forEach((node, heard) -> loads.put(node, heard.load));
    roster.revise(topology, raft.voters(), loads, this::isSlow, context.now());
    SortedSet<Integer> homes = new TreeSet<>(roster.members());
    homes.removeIf(this::isSpared);
    if (homes.isEmpty()) {
      return;
    }
    List<WriterLoad> writers =
        loads.values().stream().flatMap(load -> load.writers().stream()).toList();
    HomeTable revised =
        HomePlanner.revise(
            table, topology, homes, node -> !isClosed(node) && !slow.isLate(node), writers);
    unevenPeriods = revised.equals(table) ? 0 : unevenPeriods + 1;
    // A first table is made from the first few writers, and should not be followed for long.
    if (unevenPeriods >= UNEVEN_PERIODS
        || context.now() < warmMicros
        || writers.stream().anyMatch(writer -> !homes.contains(table.homeOf(writer.page())))) {
      table = revised;
    }
  }

  /** Sessions without a home refill the emptiest node, such as one that has restarted. */
  private void announce() {
    List<Heard> members = members();
    double mean = members.stream().mapToInt(heard -> heard.sessions).average().orElse(0);
    double excess = members.stream().mapToDouble(heard -> Math.max(0, heard.sessions - mean)).sum();
    Heard emptiest =
        members.stream()
            .filter(heard -> heard.node != context.node() && !isClosed(heard.node))
            .filter(heard -> mean - heard.sessions > Math.max(FEW_SESSIONS, mean / 8))
            .min(Comparator.comparingInt(heard -> heard.sessions))
            .orElse(null);
    List<Integer> others = new ArrayList<>(feed.members());
    for (Heard heard : reports.values()) {
      if (emptiest != null && heard.sessions > mean) {
        double leaving = REFILL * (mean - emptiest.sessions) * (heard.sessions - mean) / excess;
        tell(
            heard,
            emptiest.node,
            (int) Math.ceil(1000 * leaving / heard.sessions),
            List.of(),
            false);
      } else if (members.contains(heard) || raft.voters().contains(heard.node)) {
        tell(heard, 0, 0, List.of(), false);
      } else {
        continue;
      }
      others.remove(Integer.valueOf(heard.node));
    }
    if (!context.roster().isEmpty()) {
      var bare =
          new PeerMessage.Homes(
              HomeTable.EMPTY,
              0,
              0,
              List.copyOf(roster.members()),
              List.of(),
              List.of(),
              false,
              List.of());
      others.stream()
          .filter(node -> !raft.voters().contains(node))
          .forEach(node -> context.send(node, bare));
    }
  }

  /** Sends each of so many sessions to the node that then has the fewest, up to a limit there. */
  private void move(Heard from, int count, int limit, boolean isPiled) {
    List<Heard> refuges = refugesFrom(from);
    List<Integer> moves = new ArrayList<>();
    while (moves.size() < count && !refuges.isEmpty()) {
      Heard to = Collections.min(refuges, Comparator.comparingInt(heard -> heard.sessions));
      if (to.sessions >= limit) {
        break;
      }
      to.sessions++;
      moves.add(to.node);
    }
    from.sessions -= moves.size();
    if (!moves.isEmpty()) {
      tell(from, 0, 0, moves, isPiled);
    }
  }

  /** A node that rests is one, since these workstations must go somewhere. */
  private List<Heard> refugesFrom(Heard from) {
    return serving().stream()
        .filter(to -> to.node != from.node && !isSlow(to.node) && !slow.isLate(to.node))
        .filter(to -> to.micros > context.now() - PERIOD_MICROS)
        .toList();
  }

  private static double mostAround(double mean) {
    return CROWDED * mean + FEW_SESSIONS;
  }

  private void tell(Heard to, int emptiest, int permille, List<Integer> moves, boolean isPiled) {
    List<Integer> members = List.copyOf(roster.members());
    double most =
        mostAround(serving().stream().mapToInt(heard -> heard.sessions).average().orElse(0));
    List<Integer> closed =
        members().stream()
            .filter(
                heard ->
                    isClosed(heard.node) || (heard.node != context.node() && heard.sessions > most))
            .map(heard -> heard.node)
            .toList();
    List<Integer> fuller =
        members().stream()
            .filter(heard -> heard.sessions > FULLER * to.sessions + FEW_SESSIONS)
            .map(heard -> heard.node)
            .toList();
    context.send(
        to.node,
        new PeerMessage.Homes(table, emptiest, permille, members, closed, moves, isPiled, fuller));
  }

  private List<Heard> members() {
    return roster.members().stream().map(reports::get).toList();
  }

  private List<Heard> serving() {
    return members().stream().filter(heard -> !isSpared(heard.node)).toList();
  }

  /** A leader that is spared gets only the hot writers, who are few and need it soon. */
  private boolean isClosed(int node) {
    return isSpared(node)
        ? context.avoids(node) || (slow.isSlow(node) && slow.isLate(node))
        : isSlow(node) || slow.isResting(node, context.now());
  }

  private boolean isSlow(int node) {
    return context.avoids(node) || slow.isSlow(node);
  }

  private boolean isSpared(int node) {
    return node == context.node() && Affinity.sparesLeader(feed.ledger().topology());
  }

  private boolean leads() {
    return raft.leader() == context.node();
  }
}
