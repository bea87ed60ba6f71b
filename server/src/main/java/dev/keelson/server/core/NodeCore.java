package dev.keelson.server.core;

import dev.keelson.protocol.NodeStatus;
import dev.keelson.protocol.Reply;
import dev.keelson.server.gateway.Gateway;
import dev.keelson.server.gateway.ToGateway;
import dev.keelson.server.history.CommitLog;
import dev.keelson.server.history.HistoryImage;
import dev.keelson.server.host.Agent;
import dev.keelson.server.host.Gauge;
import dev.keelson.server.host.Host;
import dev.keelson.server.host.NodeLogic;
import dev.keelson.server.host.PeerReceiver;
import dev.keelson.server.host.Predecessors;
import dev.keelson.server.host.Recovered;
import dev.keelson.server.host.RevocationSources;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.ledger.Decision;
import dev.keelson.server.ledger.Feed;
import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.ledger.RestoreSource;
import dev.keelson.server.mirror.Mirroring;
import dev.keelson.server.outliers.Outliers;
import dev.keelson.server.replication.QuorumRead;
import dev.keelson.server.replication.Raft;
import dev.keelson.server.sequencer.ClusterClock;
import dev.keelson.server.shard.ShardReader;
import dev.keelson.server.shard.Shards;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.support.CoreContext;
import dev.keelson.server.support.Counter;
import dev.keelson.server.support.Period;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.ShardsImage;
import dev.keelson.server.wire.StageAssembler;
import dev.keelson.server.wire.Staged;
import dev.keelson.server.wire.Topology;
import dev.keelson.server.wire.WalRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's core agent: the log and the replicas, as one deterministic state machine. They stay
 * together because they share a write-ahead log, and a checkpoint cuts them at one instant. Events
 * only change memory and queue messages; {@link #step} then does the work that they made due, once
 * for all of them.
 */
public final class NodeCore implements NodeLogic {
  private static final Logger LOG = LoggerFactory.getLogger(NodeCore.class);
  private static final long REPORT_MICROS = 250_000;

  private final CoreContext context;
  private final Feed feed;
  private final Raft raft;
  private final QuorumRead quorumRead;
  private final ShardReader reader;
  private final Shards shards;
  private final LocalAdmin localAdmin;
  private final AdminVetting vetting;
  private final Routing routing;
  private final BiConsumer<Integer, PeerMessage> courier;
  private final Proposals proposals;
  private final Gateways gateways;
  private final Checkpointer checkpointer;
  private final Outliers outliers;
  private final Homes homes;
  private final Reachability reachability;
  private final Soundings soundings;
  private final Readmission readmission;
  private final LedgerDigests digests;
  private final Mirroring mirroring;
  private final Period reporting = new Period(REPORT_MICROS);
  private final Period offering = new Period(PeerMessage.LoadReport.PERIOD_MICROS);
  private Consumer<Staged> rescue;
  private Consumer<CommitLog.Entry> rescueRecord;
  private int announcedLeader;
  private boolean reportedFull;
  private boolean announcedReady;

  public NodeCore(int node, Tuning tuning, Host host, Recovered recovered) {
    context = new CoreContext(node, tuning, host);
    feed = new Feed(tuning);
    context.shutOut(this::isRevoked);
    routing = new Routing(context, feed, this);
    feed.subscribe(routing);
    courier = routing.newCourier();
    raft = new Raft(context, feed);
    quorumRead = new QuorumRead(context, raft);
    reader = new ShardReader(context, feed);

    // A snapshot may replace entries whose writes this node has acknowledged, now or in its last
    // run, and entries of commits that no other node has a record of.
    List<Staged> staged = new ArrayList<>();
    List<CommitLog.Entry> records = new ArrayList<>();
    rescue = staged::add;
    rescueRecord = records::add;
    feed.subscribe(
        new LedgerView.Listener() {
          private Ledger replaced = feed.ledger();

          @Override
          public void onGap(long lastNumber) {
            CommitLog.committedIn(raft.unapplied(), replaced, feed.ledger()).forEach(rescueRecord);
            replaced = feed.ledger();
            raft.unapplied().flatMap(Feed::writesIn).forEach(rescue);
          }
        });
    ShardsImage shardsImage = ShardsImage.EMPTY;
    HistoryImage history = HistoryImage.EMPTY;
    if (recovered.state() != null) {
      NodeImage.WithHistory state = NodeImage.decode(recovered.state());
      NodeImage image = state.node();
      history = state.history();
      raft.replay(new WalRecord.Snapshot(image.log()));
      shardsImage = image.shards();
    }
    StageAssembler stages = new StageAssembler();
    for (WalRecord record : recovered.log()) {
      raft.replay(record);
      stages.replay(record, staged::add);
    }

    shards =
        new Shards(
            context, feed, reader, recovered.objects(), shardsImage, history, staged, records);
    rescue = shards::rescue;
    rescueRecord = shards::rescue;
    AddressBook addresses = new AddressBook(context);
    localAdmin = new LocalAdmin(context, raft, feed, addresses);
    vetting = new AdminVetting(context, raft, feed);
    proposals = new Proposals(context, raft, feed, routing, localAdmin::isSuspended);
    reachability = new Reachability(context, feed, this::publish);
    mirroring =
        new Mirroring(
            new Mirroring.Parts(
                context,
                raft,
                feed,
                shards,
                reader,
                other -> !reachability.isOverdue(other),
                addresses::follow));
    gateways =
        new Gateways(
            context,
            routing,
            raft,
            quorumRead,
            feed,
            shards,
            localAdmin,
            vetting,
            mirroring,
            this::status);
    checkpointer = new Checkpointer(context, raft, feed, shards);
    outliers =
        new Outliers(
            context,
            raft,
            feed,
            new Outliers.Listener() {
              @Override
              public void onAdvice(Set<Integer> avoided, long evacuationMicros) {
                context.avoid(avoided);
                gateways.publish(new ToGateway.Advice(avoided, evacuationMicros));
              }

              @Override
              public void onSilent(int other) {
                proposals.onLinkDown(other);
              }
            });
    context.setFitness(outliers::byFitness);
    feed.subscribe(shards);
    feed.subscribe(gateways);
    feed.subscribe(
        new LedgerView.Listener() {
          @Override
          public void onDecision(Decision decision) {
            if (decision.isKept()
                && Arrays.stream(decision.shards())
                    .anyMatch(shard -> feed.ledger().topology().places(shard, node))) {
              raft.acknowledgePromptly();
            }
          }

          @Override
          public void onRearranged() {
            addresses.follow(feed.ledger().topology());
          }
        });
    addresses.follow(feed.ledger().topology());
    // An election may need a node that only the log's unapplied end has the address of.
    raft.unapplied().flatMap(Feed::topologiesIn).forEach(addresses::follow);
    digests = new LedgerDigests(context, raft, feed);
    feed.subscribe(digests);
    feed.subscribe(new VersionFollower(host, feed));

    homes = new Homes(context, raft, feed);
    soundings = new Soundings(context, gateways::publish);
    readmission = new Readmission(context, raft, feed, shards::onPresent);
  }

  /** Whether a core threw this because it has applied commits that the voters have lost (I10). */
  public static boolean hasDiverged(Throwable failure) {
    return Raft.DIVERGED.equals(failure.getMessage());
  }

  @Override
  public void onMessage(int from, PeerMessage message) {
    if (localAdmin.isRetired() || (raft.isAheadOfMainSite() && from != context.node())) {
      return;
    } else if (isRevoked(from)) {
      context.count(Counter.FOREIGN_MESSAGES);
      return;
    }
    switch (message) {
      case PeerMessage.Append append -> {
        VersionFollower.checkLeader(append, feed.identity());
        raft.onMessage(from, append);
      }
      case PeerMessage.ToLog toLog -> raft.onMessage(from, toLog);
      case PeerMessage.ToQuorumRead toRead -> quorumRead.onMessage(from, toRead);
      case PeerMessage.ToOutliers toOutliers -> outliers.onMessage(from, toOutliers);
      case PeerMessage.ToShards toShards -> {
        if (!mirroring.takes(from, toShards)) {
          shards.onMessage(from, toShards);
        }
      }
      case PeerMessage.OfMirrors ofMirrors -> mirroring.onMessage(from, ofMirrors);
      case PeerMessage.Here here -> reachability.onHere(from, here);
      case PeerMessage.AskRevoked ask -> vetting.onAsk(from, ask);
      case PeerMessage.TellRevoked told -> vetting.onTold(from, told);
      case PeerMessage.AskTime ask -> context.send(from, ClusterClock.answer(context, ask));
      case PeerMessage.LeaseStamp stamp -> {
        if (from == raft.leader()) {
          gateways.publish(new ToGateway.Received(from, stamp));
        }
      }
      case PeerMessage.ToSoundings sounding -> soundings.onMessage(from, sounding);
      case PeerMessage.Preview preview -> gateways.previews.add(preview);
      case PeerMessage.Digest digest -> digests.onDigest(from, digest);
      case PeerMessage.LoadReport load -> {
        outliers.onReady(from);
        homes.onReport(from, load);
      }
      case PeerMessage.Homes told -> {
        if (from == raft.leader()) {
          homes.onTold(told);
          gateways.publish(new ToGateway.Received(from, told));
        }
      }
      case PeerMessage.Result result when AgentContext.callerOf(result) != CORE ->
          gateways.onResult(from, result);
      case PeerMessage.Result result -> context.onResult(from, result);
      case PeerMessage.ToSequencer _, PeerMessage.TellTime _ -> courier.accept(from, message);
    }
  }

  @Override
  public PeerReceiver receiverOf(int from, PeerMessage message) {
    return routing.receiverOf(from, message);
  }

  @Override
  public Agent sequencer() {
    return proposals.agent();
  }

  @Override
  public void onArriving(int from) {
    soundings.onArriving(from);
  }

  @Override
  public void onLinkDown(int node) {
    soundings.onLinkDown(node);
    raft.onLinkDown(node);
    reader.onLinkDown(node);
    mirroring.onLinkDown(node);
    gateways.publish(new ToGateway.LinkDown(node));
    proposals.onLinkDown(node);
  }

  @Override
  public List<Gateway> gateways() {
    return gateways.agents();
  }

  @Override
  public void onDurable(long ticket) {
    context.onDurable(ticket);
  }

  @Override
  public long step() {
    if (localAdmin.isRetired()) {
      return Long.MAX_VALUE;
    } else if (context.ticker.isDue(context.now())) {
      tick();
    }
    deliverOwnMessages();
    if (!gateways.isBackedUp()) {
      raft.applyCommitted();
    }
    do {
      shards.step();
      mirroring.step();
      raft.runWaiters();
      proposals.step();
      quorumRead.step();
    } while (deliverOwnMessages());
    reader.step();
    raft.flush();
    outliers.step();
    gateways.publishLogState();
    context.wakeBy(raft.hasWorkDue() ? context.now() : context.ticker.nextMicros());
    return context.takeWakeTime();
  }

  @Override
  public boolean prepareToStop() {
    outliers.beginStop();
    return outliers.hasHandedOver() && !(outliers.isEvacuating() && gateways.sessions() > 0);
  }

  @Override
  public NodeStatus status() {
    Ledger ledger = feed.ledger();
    Topology topology = ledger.topology();
    List<NodeStatus.Measure> gauges = new ArrayList<>(gateways.gauges());
    gauges.addAll(shards.gauges());
    gauges.addAll(mirroring.gauges());
    gauges.addAll(shards.history().gauges());
    gauges.add(Gauge.RESTORING.of(ledger.isRestoring() ? 1 : 0));
    gauges.add(Gauge.REHEARSAL.of(ledger.isRehearsal() ? 1 : 0));
    gauges.add(Gauge.SUSPENDED.of(localAdmin.isSuspended() ? 1 : 0));
    gauges.add(Gauge.UNSETTLED_BATCHES.of(feed.unsettledBatches()));
    gauges.add(Gauge.CORE_LAG_MICROS.of(context.ticker.lagMicros()));
    gauges.add(Gauge.DISK_HUNG.of(outliers.isDiskHung() ? 1 : 0));
    gauges.addAll(context.host().gauges());
    List<AgentContext> agents = new ArrayList<>(gateways.contexts());
    agents.add(context);
    agents.add(proposals.agentContext());
    List<NodeStatus.Measure> counters = new ArrayList<>(AgentContext.totals(agents));
    counters.addAll(context.host().counters());
    return new NodeStatus(
        context.node(),
        ledger.identity(),
        raft.leader(),
        raft.term(),
        ledger.commitNumber(),
        waiting(),
        membersOf(topology.nodes()),
        shardsOf(topology.shards()),
        counters,
        gauges,
        gateways.contended(),
        outliers.status(),
        AgentContext.latencies(agents),
        standing(),
        NodeStatus.Releases.of(
            ledger.version(), ledger.releases().oldestClient(), gateways.clients()),
        membersOf(topology.mirrorNodes()),
        shardsOf(topology.mirrorShards()));
  }

  private List<NodeStatus.Member> membersOf(List<Topology.Node> site) {
    return site.stream()
        .map(
            node ->
                new NodeStatus.Member(
                    node.id(),
                    node.address(),
                    node.zone(),
                    raft.voters().contains(node.id()),
                    node.draining(),
                    node.maintenanceLeftAt(feed.ledger().timeMillis())))
        .toList();
  }

  private List<NodeStatus.Shard> shardsOf(List<Topology.Placement> site) {
    List<NodeStatus.Shard> placed = new ArrayList<>();
    for (Topology.Placement placement : site) {
      Ledger.ShardNotes notes = feed.ledger().shard(placed.size());
      placed.add(
          new NodeStatus.Shard(
              placed.size(),
              placement.replicas(),
              placement.joining() != 0 ? placement.joining() : placement.leaving(),
              notes.nextPage(),
              notes.bytes(),
              notes.noGrowth()));
    }
    return placed;
  }

  @Override
  public List<Integer> members() {
    return feed.everyMember();
  }

  @Override
  public boolean isLeader() {
    return raft.leader() == context.node();
  }

  @Override
  public long commitNumber() {
    return feed.ledger().commitNumber();
  }

  @Override
  public boolean lacksRedundancy() {
    Topology topology = feed.ledger().topology();
    return topology.nodes().stream().filter(node -> raft.voters().contains(node.id())).count() < 2
        || topology.shards().stream().anyMatch(shard -> shard.replicas().size() < 2);
  }

  @Override
  public Predecessors predecessors() {
    Ledger ledger = feed.ledger();
    if (ledger.isRehearsal()
        || ledger.source().isEmpty()
        || !raft.voters().contains(context.node())) {
      return Predecessors.NONE;
    }
    return new Predecessors(
        ledger.identity(),
        RestoreSource.declaredGoneIn(ledger.source()),
        RestoreSource.addressesIn(ledger.source()),
        ledger.topology().nodes().stream()
            .filter(node -> !reachability.isOverdue(node.id()))
            .map(Topology.Node::address)
            .toList());
  }

  @Override
  public RevocationSources revocationSources() {
    return localAdmin.revocationSources(mirroring.missesSecondSite());
  }

  @Override
  public void onRevokedByPeer(String peer, long era) {
    localAdmin.onRevokedByPeer(peer, era);
  }

  @Override
  public void onRevokedByOriginal(Reply.RevokedNames answer) {
    gateways.publish(new ToGateway.RevokedByOriginal(answer));
  }

  @Override
  public Optional<String> addressIfAlone() {
    if (!raft.voters().equals(List.of(context.node()))) {
      return Optional.empty();
    }
    return raft.unapplied()
        .flatMap(Feed::topologiesIn)
        .reduce(feed.ledger().topology(), (_, later) -> later)
        .node(context.node())
        .map(Topology.Node::address);
  }

  private NodeStatus.Standing standing() {
    List<Integer> behind =
        shards.reports().stream()
            .filter(replica -> !replica.ready())
            .map(PeerMessage.ReplicaReport::shard)
            .toList();
    return new NodeStatus.Standing(raft.isRejoining(), behind, reachability.unheard());
  }

  private void publish(ToGateway message) {
    gateways.publish(message);
  }

  private boolean isRevoked(int node) {
    return node != context.node() && feed.ledger().isRevoked(node);
  }

  private List<String> waiting() {
    List<String> waiting = new ArrayList<>();
    if (!mirroring.waiting().isEmpty()) {
      waiting.addAll(mirroring.waiting());
    } else if (feed.identity() == 0) {
      waiting.add("has an empty disk, and waits for the database from the other nodes");
    } else if (raft.leader() == 0 && raft.foreignNode() != 0) {
      waiting.add("belongs to another database than node " + raft.foreignNode());
    } else if (raft.leader() == 0 && raft.isOutdated()) {
      waiting.add(
          "has a disk from before the voters changed or the cluster was upgraded, and waits for the present voters");
    } else if (raft.findsVotersEmpty()) {
      waiting.add(
          "finds the disks of most of nodes "
              + raft.voters()
              + " empty, and waits for later voters, or for an operator to vouch for it");
    } else if (raft.leader() == 0 && raft.lastIndex() == Genesis.INDEX) {
      waiting.add(
          "holds a new database, and waits for all of nodes " + raft.voters() + " to start");
    } else if (raft.leader() == 0 && raft.isRejoining()) {
      waiting.add(
          "has restarted, and waits for a majority that did not, or for all of nodes "
              + raft.voters()
              + ", or for an operator to vouch for a majority");
    } else if (raft.leader() == 0) {
      waiting.add("waits for nodes " + raft.voters() + " to elect the sequencer's leader");
    } else if (raft.isRejoining()) {
      waiting.add("is catching up with the sequencer's log");
    }
    if (localAdmin.isSuspended()) {
      waiting.add("is suspended by `keelson promote`. Run that to its end, or restart the node");
    }
    if (shards.fill().isFull()) {
      waiting.add("is out of disk space. Delete objects, free some space there, or add a node");
    }
    waiting.addAll(digests.waiting());
    waiting.addAll(outliers.waiting());
    if (shards.hasDamagedPages()) {
      waiting.add("has damaged pages on its disk, and waits for another replica's copies");
    }
    waiting.addAll(shards.waiting());
    for (long commit : shards.history().unobtainableBaselines().toArray()) {
      waiting.add(
          "lacks the baseline of commit "
              + commit
              + ", which no node that answers can supply."
              + " Bring back any node that is down or full. Otherwise it is lost, so drop it");
    }
    if (waiting.isEmpty() && !feed.ledger().history().hasHorizon()) {
      waiting.add("was upgraded, and is comparing its history with the other nodes'");
    } else if (waiting.isEmpty() && shards.history().lacksHistory()) {
      waiting.add("is fetching history from the other nodes");
    } else if (waiting.isEmpty() && shards.history().lacksRoomForPin()) {
      waiting.add("has no room for its copy of an open snapshot or a baseline");
    }
    return waiting;
  }

  private void tick() {
    context.steadyClock.tick();
    raft.tick();

    localAdmin.tick();
    vetting.tick();
    readmission.tick();
    reachability.tick();
    mirroring.tick();
    homes.tick();
    soundings.tick();
    outliers.tick();
    reader.tick();
    shards.tick();
    gateways.tick();
    checkpointer.tick();
    proposals.tick();
    if (offering.isDue(context.now()) && announcedReady) {
      gateways.reportLoad();
    }
    PeerMessage.Fill fill = shards.fill();
    if (reporting.isDue(context.now()) || (fill.isFull() && !reportedFull)) {
      reportedFull = fill.isFull();
      announceChanges();
      context.setCatchingUp(!shards.waiting().isEmpty());
      // While its disk hangs it can store nothing, so the leader should take it for silent.
      if (raft.leader() != 0 && !outliers.isDiskHung()) {
        context.send(raft.leader(), PeerMessage.Running.ofThisBuild(feed.identity()));
        context.send(raft.leader(), shards.history().report());
        context.send(
            raft.leader(),
            new PeerMessage.Report(
                feed.identity(),
                fill,
                context.host().diskSpace().spareBytes(),
                shards.wantedBytes(),
                context.tuning().waitingBytes(),
                shards.isBusy(),
                shards.reports(),
                shards.staleCopies()));
      }
    }
  }

  private boolean deliverOwnMessages() {
    boolean any = false;
    for (PeerMessage message; (message = context.takeOwnMessage()) != null; any = true) {
      onMessage(context.node(), message);
    }
    return any;
  }

  private void announceChanges() {
    if (raft.leader() != announcedLeader && raft.leader() != 0) {
      announcedLeader = raft.leader();
      LOG.info("Node {} leads the sequencer", announcedLeader);
    }
    List<String> waiting = waiting();
    if (waiting.isEmpty() != announcedReady) {
      announcedReady = waiting.isEmpty();
      LOG.info(
          "Node {} {}",
          context.node(),
          announcedReady ? "counts in every group" : waiting.getFirst());
    }
  }
}
