package dev.keelson.server.core;

import dev.keelson.protocol.NodeStatus;
import dev.keelson.protocol.ReleaseNumber;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.SessionList;
import dev.keelson.protocol.Write;
import dev.keelson.server.gateway.Delays;
import dev.keelson.server.gateway.Gateway;
import dev.keelson.server.gateway.GatewayContext;
import dev.keelson.server.gateway.ToCore;
import dev.keelson.server.gateway.ToGateway;
import dev.keelson.server.host.Agent;
import dev.keelson.server.host.Host;
import dev.keelson.server.host.Mailbox;
import dev.keelson.server.ledger.Decision;
import dev.keelson.server.ledger.Feed;
import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.mirror.Mirroring;
import dev.keelson.server.replication.QuorumRead;
import dev.keelson.server.replication.Raft;
import dev.keelson.server.shard.LocalReplicas;
import dev.keelson.server.shard.Shards;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.support.CoreContext;
import dev.keelson.server.support.Period;
import dev.keelson.server.wire.Batch;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.Principal;
import dev.keelson.server.wire.Topology;
import dev.keelson.server.wire.WriterLoad;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * The core's end of its gateways' mailboxes. It publishes the feed to them, answers their
 * questions, and adds up their reports. It never calls a gateway.
 */
final class Gateways implements LedgerView.Listener {
  private static final long FADE_MICROS = 10_000_000;

  final Previews previews;

  private final CoreContext context;
  private final Routing routing;
  private final Raft raft;
  private final QuorumRead quorumRead;
  private final Feed feed;
  private final Shards shards;
  private final LocalAdmin localAdmin;
  private final AdminVetting vetting;
  private final Mirroring mirroring;
  private final Supplier<NodeStatus> status;
  private final List<Link> links = new ArrayList<>();
  private final ContentionCounts contention = new ContentionCounts();
  private final Period fading = new Period(FADE_MICROS);

  /** For each decision of the batch that is being applied, its writes that are at hand. */
  private List<List<Write>> writes = new ArrayList<>();

  private ToGateway.LogState published = new ToGateway.LogState(0, 0, 0, 0, false, true);
  private boolean cutOff;

  /** Of all gateways, since the leader was last told. */
  private Delays delays = Delays.NONE;

  Gateways(
      CoreContext context,
      Routing routing,
      Raft raft,
      QuorumRead quorumRead,
      Feed feed,
      Shards shards,
      LocalAdmin localAdmin,
      AdminVetting vetting,
      Mirroring mirroring,
      Supplier<NodeStatus> status) {
    this.context = context;
    this.routing = routing;
    this.raft = raft;
    this.quorumRead = quorumRead;
    this.feed = feed;
    this.shards = shards;
    this.localAdmin = localAdmin;
    this.vetting = vetting;
    this.mirroring = mirroring;
    this.status = status;
    this.previews = new Previews(context.tuning().retainedLogBytes() / 8);
    for (int agent = 1; agent <= context.tuning().gateways(); agent++) {
      links.add(new Link(agent));
    }
  }

  /** The agents, for the host to run. */
  List<Gateway> agents() {
    return links.stream().map(link -> link.gateway).toList();
  }

  List<AgentContext> contexts() {
    return links.stream().<AgentContext>map(link -> link.own).toList();
  }

  /** Whether a gateway is so far behind that the feed must wait for it. */
  boolean isBackedUp() {
    for (Link link : links) {
      if (link.mailbox.isFull()) {
        return true;
      }
    }
    return false;
  }

  @Override
  public void onDecision(Decision decision) {
    if (decision.logged() != null) {
      writes.add(decision.logged().writes());
    } else if (previews.take(decision.commit().stageKey()) instanceof List<Write> previewed) {
      writes.add(previewed);
    } else {
      writes.add(shards.stagedWrites(decision));
    }
  }

  @Override
  public void onBatch(Batch batch) {
    publish(new ToGateway.Applied(batch, writes));
    writes = new ArrayList<>();
  }

  @Override
  public void onGap(long lastNumber) {
    links.forEach(link -> link.mailbox.send(new ToGateway.Restored(feed.ledger().outline())));
  }

  /**
   * A result may be for a gateway that an earlier incarnation of the node had, and this one has
   * not.
   */
  void onResult(int from, PeerMessage.Result result) {
    int index = AgentContext.callerOf(result) - 1;
    if (index < links.size()) {
      links.get(index).send(new ToGateway.Received(from, result));
    }
  }

  void publish(ToGateway message) {
    long bytes = message.bytes();
    for (Link link : links) {
      link.mailbox.send(message, bytes);
    }
  }

  /** Ends a step of the core. */
  void publishLogState() {
    if (shards.lendIfChanged() instanceof LocalReplicas replicas) {
      publish(new ToGateway.Lent(replicas));
    }
    var state =
        new ToGateway.LogState(
            raft.term(),
            raft.leader(),
            raft.appliedIndex(),
            feed.ledger().commitNumber(),
            cutOff,
            raft.isRejoining());
    if (!state.equals(published)) {
      published = state;
      publish(state);
    }
  }

  void tick() {
    cutOff = quorumRead.isCutOff();
    if (fading.isDue(context.now())) {
      contention.fade();
    }
  }

  /** Tells the leader how busy this node is, so that it can send workstations here or away. */
  void reportLoad() {
    Topology topology = feed.ledger().topology();
    if (raft.leader() != 0
        && !topology.isMirror(context.node())
        && !topology.node(context.node()).map(Topology.Node::draining).orElse(false)) {
      List<WriterLoad> writers =
          links.stream().flatMap(link -> link.report.writers().stream()).toList();
      context.send(
          raft.leader(),
          new PeerMessage.LoadReport(
              sessions(),
              writers,
              delays.thread().meanMicros(),
              delays.meanMicros(),
              links.stream().anyMatch(link -> link.report.limitsUpdates())));
    }
    delays = Delays.NONE;
  }

  int sessions() {
    return links.stream().mapToInt(link -> link.report.sessions()).sum();
  }

  List<NodeStatus.Clients> clients() {
    Map<ReleaseNumber, List<String>> names = new TreeMap<>();
    workstations()
        .forEach(
            one -> names.computeIfAbsent(one.release(), _ -> new ArrayList<>()).add(one.name()));
    return names.entrySet().stream()
        .map(of -> new NodeStatus.Clients(of.getKey().toString(), of.getValue()))
        .toList();
  }

  private List<SessionList.Workstation> workstations() {
    return links.stream().flatMap(link -> link.report.workstations().stream()).toList();
  }

  private Reply listSessions() {
    return new Reply.Sessions(
        new SessionList(workstations(), contended(), List.of()),
        feed.ledger().topology().nodes().stream().map(Topology.Node::address).toList());
  }

  List<NodeStatus.Contended> contended() {
    return contention.worst(feed.ledger());
  }

  List<NodeStatus.Measure> gauges() {
    Map<String, Long> totals = new LinkedHashMap<>();
    for (Link link : links) {
      link.report.gauges().forEach(gauge -> totals.merge(gauge.name(), gauge.value(), Long::sum));
    }
    return totals.entrySet().stream()
        .map(total -> new NodeStatus.Measure(total.getKey(), total.getValue()))
        .toList();
  }

  private final class Link {
    final GatewayContext own;
    final Gateway gateway;
    final Mailbox<ToGateway> mailbox;
    ToCore.Report report;

    Link(int agent) {
      Host host = context.host();
      own =
          new GatewayContext(
              context.node(),
              agent,
              context.tuning().forOneGateway(),
              context.randomId(),
              host::nowMicros,
              host.mailbox(Agent.CORE, this::onMessage),
              routing.senderFor(agent));
      gateway = new Gateway(own, feed.ledger().outline());
      mailbox = host.mailbox(agent, gateway::onMessage);
      report = gateway.takeReport();
      routing.add(gateway);
    }

    void send(ToGateway message) {
      mailbox.send(message, message.bytes());
    }

    private void onMessage(ToCore message) {
      switch (message) {
        case ToCore.Send(PeerMessage sent) -> context.send(context.node(), sent);
        case ToCore.AwaitPresent(long ticket) ->
            quorumRead.whenPresent(
                () ->
                    mailbox.send(
                        new ToGateway.Present(
                            ticket, feed.ledger().commitNumber(), quorumRead.lagMicros())));
        case ToCore.AskStatus(long call) ->
            answer(call, localAdmin.unlessRevoked(() -> new Reply.Status(status.get())));
        case ToCore.AskSessions(long call) ->
            answer(call, localAdmin.unlessRevoked(() -> listSessions()));
        case ToCore.Vet(long call, Principal admin, boolean mayWait) ->
            vetting.vet(admin, mayWait, reply -> answer(call, reply));
        case ToCore.Identify(long call) -> answer(call, localAdmin.identify());
        case ToCore.Introduce(long call, Request.Admin.Introduce request) ->
            answer(call, localAdmin.introduce(request));
        case ToCore.Vouch(long call) -> answer(call, localAdmin.vouch());
        case ToCore.AskCut(long call) -> answer(call, mirroring.describeCut());
        case ToCore.TakeOver(long call, Request.Admin.OfTakeOver step) ->
            mirroring.carryOut(step, reply -> answer(call, reply));
        case ToCore.DescribeOwn(long call) -> answer(call, localAdmin.describe());
        case ToCore.DescribeRights(long call) -> answer(call, localAdmin.describeRights());
        case ToCore.Suspend(long call, Request.Admin.Suspend request) ->
            answer(call, localAdmin.suspend(request));
        case ToCore.Resume(long call, long successor) -> answer(call, localAdmin.resume(successor));
        case ToCore.Retire(long call, Request.Admin.Retire request) -> {
          Reply reply = localAdmin.retire(request);
          if (localAdmin.isRetired()) {
            routing.retire();
          }
          answer(call, reply);
        }
        case ToCore.AskOwner(long call, long client) ->
            answer(
                call,
                feed.ledger().clients().nameOf(client) instanceof String owner
                    ? new Reply.Holder(owner)
                    : new Reply.Unknown());
        case ToCore.Report latest -> {
          report = latest;
          delays = delays.plus(latest.delays());
          context.setHoldsWritesBack(
              links.stream().anyMatch(link -> link.report.holdsWritesBack()));
          contention.note(latest.conflicts(), latest.waits());
        }
      }
    }

    private void answer(long call, Reply reply) {
      onResult(context.node(), new PeerMessage.CommitResult(call, 0, reply));
    }
  }
}
