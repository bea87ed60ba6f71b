package dev.keelson.simulation.world;

import dev.keelson.client.internal.platform.Platform;
import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Call;
import dev.keelson.protocol.Hello;
import dev.keelson.protocol.NodeStatus;
import dev.keelson.protocol.ReleaseNumber;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.SiteAddress;
import dev.keelson.server.core.Genesis;
import dev.keelson.server.host.HistoryStore;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.wire.Command;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.Principal;
import dev.keelson.server.wire.Topology;
import dev.keelson.server.wire.WalRecord;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** The machines and workstations of one simulation, and the network between them. */
public final class Cluster {
  /** How long anything may take once nothing is broken. */
  public static final long PATIENCE_MICROS = 60 * World.SECONDS;

  private static final int FIRST_WORKSTATION = 100;

  /** The time of day at which a simulation starts. */
  public static final long START_MILLIS = 1_800_000_000_000L;

  private long shareFilledMicros = Long.MIN_VALUE;
  private long silentPinMillis;
  private HistoryStore.Budget historyBudget =
      new HistoryStore.Budget(Long.MAX_VALUE, Long.MAX_VALUE, 0, 1L << 30);

  private final World world;
  private final Network network;
  private final Tuning tuning;
  private final List<Machine> machines = new ArrayList<>();
  private final List<Connection> connections = new ArrayList<>();
  private final Map<SiteAddress, SiteMachine> siteMachines = new HashMap<>();
  private final Map<String, ReleaseNumber> releases = new HashMap<>();
  private final Map<String, String> groups = new HashMap<>();
  private final List<Tap> taps = new ArrayList<>();
  private final Tap tap = new AllTaps();
  private int workstations;
  private long longestThreadWaitMicros = Long.MAX_VALUE;

  public Cluster(World world, Conditions conditions, Tuning tuning) {
    this.world = world;
    this.network = new Network(world, conditions);
    this.tuning = tuning;
  }

  /** Some seeds give an agent a thread so slow that its node stands out. After this, none has. */
  public void makeThreadsAlike() {
    longestThreadWaitMicros = 80;
  }

  long longestThreadWaitMicros() {
    return longestThreadWaitMicros;
  }

  /** Founds a database on new machines, and starts them. Its copies stay as they are asked for. */
  public void found(int nodes, int shards, int replication) {
    found(Collections.nCopies(nodes, ""), shards, replication, new Command.FixCopies());
  }

  /** The same with a machine in each of these zones, and only what is given decided at first. */
  public void found(List<String> zones, int shards, int replication, Command... opening) {
    List<Topology.Node> members = new ArrayList<>();
    for (String zone : zones) {
      Machine machine = addMachine();
      members.add(new Topology.Node(machine.id(), machine.address(), zone, false));
    }
    long identity = world.random().nextLong(1, Long.MAX_VALUE);
    Disk first = machines.getFirst().disk();
    first.append(
        WalRecord.CODEC.encode(Genesis.create(identity, members, shards, replication, opening)));
    first.sync(1);
    machines.forEach(Machine::start);
  }

  /** A machine with an empty disk, which is not started. */
  public Machine addMachine() {
    machines.add(new Machine(this, machines.size() + 1));
    return machines.getLast();
  }

  public Workstation addWorkstation() {
    return new Workstation(this, FIRST_WORKSTATION + workstations++);
  }

  /** A machine for a site node, which is not started, and which the ledger does not know yet. */
  public SiteMachine addSiteMachine(String name, long memoryBytes) {
    SiteMachine added = new SiteMachine(this, name, memoryBytes);
    siteMachines.put(added.address(), added);
    return added;
  }

  SiteMachine siteMachine(SiteAddress address) {
    return Objects.requireNonNull(siteMachines.get(address));
  }

  /** Makes the clients of this name pass for another release. */
  public void setRelease(String name, ReleaseNumber release) {
    releases.put(name, release);
  }

  ReleaseNumber releaseOf(String name) {
    return releases.getOrDefault(name, ReleaseNumber.CURRENT);
  }

  /** Makes the clients of this name members of a group, as their certificate would. */
  public void setGroup(String name, String group) {
    groups.put(name, group);
  }

  Principal principalOf(String name) {
    return groups.get(name) instanceof String group
        ? new Principal(name, Principal.Role.WRITER, false, 0, true, false, group, "")
        : new Principal(name, Principal.Role.ADMIN);
  }

  public void addTap(Tap added) {
    taps.add(added);
  }

  public World world() {
    return world;
  }

  static boolean isNode(int site) {
    return site < FIRST_WORKSTATION;
  }

  public Network network() {
    return network;
  }

  public Tuning tuning() {
    return tuning;
  }

  public List<Machine> machines() {
    return List.copyOf(machines);
  }

  public Machine machine(int id) {
    return machines.get(id - 1);
  }

  public List<Machine> running() {
    return machines.stream().filter(Machine::isUp).toList();
  }

  /** The node that believes it leads, in the highest term. */
  public Optional<Machine> leader() {
    return running().stream()
        .filter(machine -> machine.status().leader() == machine.id())
        .max(Comparator.comparingLong(machine -> machine.status().term()));
  }

  /** The open connections of a node or a workstation. */
  public List<Connection> connections(int site) {
    connections.removeIf(connection -> !connection.isOpen());
    return connections.stream()
        .filter(c -> c.gateway().id() == site || c.workstation().site() == site)
        .toList();
  }

  /** What each node has to say, for the report of a failure. */
  public String describe() {
    StringBuilder text = new StringBuilder();
    for (Machine machine : running()) {
      NodeStatus status = machine.status();
      text.append(
          "%n  %s: leader %d, term %d, commit %d, waiting %s"
              .formatted(
                  machine,
                  status.leader(),
                  status.term(),
                  status.commitNumber(),
                  status.waiting()));
    }
    leader()
        .ifPresent(l -> text.append("\n  " + l.status().members() + "\n  " + l.status().shards()));
    return text.toString();
  }

  Tap tap() {
    return tap;
  }

  Connection connect(
      Workstation from, String address, Hello.Client hello, Platform.Listener listener) {
    Machine gateway =
        machines.stream().filter(m -> m.address().equals(address)).findFirst().orElseThrow();
    connections.add(new Connection(this, from, gateway, hello, listener));
    return connections.getLast();
  }

  /** Lengthens a workstation's round trip to the present nodes. */
  public void moveAway(Workstation workstation, long roundTripMicros) {
    for (Machine node : machines()) {
      network.delay(workstation.site(), node.id(), roundTripMicros / 2);
      network.delay(node.id(), workstation.site(), roundTripMicros / 2);
    }
  }

  /** What distance adds to a workstation's round trip to the nodes. */
  public long distanceMicros(Workstation workstation) {
    return machines.stream()
        .mapToLong(node -> 2 * network.delayMicros(workstation.site(), node.id()))
        .reduce(0, Math::max);
  }

  private final class AllTaps implements Tap {
    @Override
    public boolean passes(int from, int to, PeerMessage message) {
      boolean passes = true;
      for (Tap each : taps) {
        passes &= each.passes(from, to, message);
      }
      return passes;
    }

    @Override
    public void onHeard(int from, int to, PeerMessage message, long nowMicros) {
      taps.forEach(each -> each.onHeard(from, to, message, nowMicros));
    }

    @Override
    public void onLogged(int node, WalRecord record) {
      taps.forEach(each -> each.onLogged(node, record));
    }

    @Override
    public void onSynced(int node, WalRecord record) {
      taps.forEach(each -> each.onSynced(node, record));
    }

    @Override
    public void onRequest(Connection connection, Request request) {
      taps.forEach(each -> each.onRequest(connection, request));
    }

    @Override
    public void onArrival(Connection connection, Call call) {
      taps.forEach(each -> each.onArrival(connection, call));
    }

    @Override
    public void onAnswer(Connection connection, Request request, Answer answer) {
      taps.forEach(each -> each.onAnswer(connection, request, answer));
    }

    @Override
    public void onPush(Connection connection, Answer answer) {
      taps.forEach(each -> each.onPush(connection, answer));
    }

    @Override
    public void onSiteAnswer(Workstation workstation, Request request, Answer answer) {
      taps.forEach(each -> each.onSiteAnswer(workstation, request, answer));
    }
  }

  public HistoryStore.Budget historyBudget() {
    return historyBudget;
  }

  void onShareFilled() {
    shareFilledMicros = world.nowMicros();
  }

  /** When a node's history last took more than its share. */
  public long shareFilledMicros() {
    return shareFilledMicros;
  }

  /** History from before this time may have gone for its age. */
  public long historyAgedByMicros() {
    // A node's clock may run fast.
    long keptMicros = Math.min(historyBudget.keepMillis(), Integer.MAX_VALUE) * 1000 * 3 / 4;
    return world.nowMicros() - keptMicros;
  }

  /** At first as long as a node may be silent, so that a run can wait for pins to expire. */
  long silentPinMillis() {
    return Math.max(silentPinMillis, tuning().deadNodeMicros() / 1000);
  }

  public void keepSilentPinsFor(long millis) {
    silentPinMillis = millis;
  }

  /** Limits each node's history from now on. At first there is no limit. */
  public void limitHistory(long keepMillis, long shareBytes) {
    historyBudget = new HistoryStore.Budget(keepMillis, shareBytes, 0, historyBudget.spareBytes());
  }
}
