package dev.keelson.server.guards;

import static dev.keelson.server.guards.Client.blind;
import static dev.keelson.server.guards.Client.put;
import static dev.keelson.server.guards.Client.text;
import static dev.keelson.server.replication.Raft.FOUNDING_VOTER_CHANGES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.NodeStatus;
import dev.keelson.protocol.PageQuery;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Write;
import dev.keelson.server.core.Genesis;
import dev.keelson.server.core.NodeCore;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.support.ScriptedNetwork;
import dev.keelson.server.support.ScriptedNode;
import dev.keelson.server.wire.Batch;
import dev.keelson.server.wire.Command;
import dev.keelson.server.wire.LogEntry;
import dev.keelson.server.wire.PeerMessage.Append;
import dev.keelson.server.wire.PeerMessage.Appended;
import dev.keelson.server.wire.PeerMessage.CommitResult;
import dev.keelson.server.wire.PeerMessage.Decide;
import dev.keelson.server.wire.PeerMessage.Forward;
import dev.keelson.server.wire.PeerMessage.PagesAt;
import dev.keelson.server.wire.PeerMessage.Query;
import dev.keelson.server.wire.PeerMessage.Read;
import dev.keelson.server.wire.PeerMessage.ReadResult;
import dev.keelson.server.wire.PeerMessage.Stage;
import dev.keelson.server.wire.PeerMessage.StageResult;
import dev.keelson.server.wire.PeerMessage.Status;
import dev.keelson.server.wire.Staged;
import dev.keelson.server.wire.Topology;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Whole nodes on a scripted network. The tests of this package reach a node only by its messages,
 * its disk and its status, so they hold however its parts are arranged.
 *
 * <p>Node 1 leads, and each node has a replica of both shards. Objects {@link #a} and {@link #b}
 * share a page of shard 0, {@link #z} is on shard 1, and each starts as "0".
 */
final class Cluster extends ScriptedNetwork<NodeCore> {
  static final long IDENTITY = 77;

  /** A node that does not exist, in whose name a script asks things. */
  static final int STRANGER = 9;

  private static final int REMEMBERED_CHANGES = 256;
  private static final long HISTORY_MILLIS = 3000;
  private static final int KEPT_LOG_BYTES = 8 << 10;

  /** Nothing goes in the log with this, so every commit is staged. */
  private static final long ALL_STAGED = 0;

  final long a;
  final long b;
  final long z;

  /** The commit that created the objects. */
  final long created;

  private final List<Topology.Node> members;
  private final long scratchPage;

  Cluster() {
    this(3);
  }

  Cluster(int size) {
    this(size, ALL_STAGED);
  }

  Cluster(int size, long loggedWriteBytes) {
    super(size, (host, disk) -> new NodeCore(host.id, tuning(loggedWriteBytes), host, disk));
    members = nodes().stream().map(n -> new Topology.Node(n.id, "n" + n.id, "", false)).toList();
    node(1).log().add(Genesis.create(IDENTITY, members, 2, Math.min(3, size)));
    nominate(1);
    nodes().forEach(ScriptedNode::start);
    awaitReady();
    run(600); // A shard hands out pages only once its replicas have reported.
    Client founder = connect(1);
    a = Ids.of(founder.allocate(0), 0);
    b = a + 1;
    z = Ids.of(founder.allocate(1), 0);
    scratchPage = founder.allocate(1);
    created = founder.commit(put(a, "0"), put(b, "0"), put(z, "0"));
    run(10);
    forgetSent();
  }

  private static Tuning tuning(long loggedWriteBytes) {
    return new Tuning(
        1 << 20,
        1_000_000,
        1 << 24,
        HISTORY_MILLIS * 1000,
        REMEMBERED_CHANGES,
        KEPT_LOG_BYTES,
        1 << 24,
        1 << 20,
        1 << 30,
        300_000_000,
        64,
        loggedWriteBytes,
        1,
        64 << 20);
  }

  /** Opens a session that has seen the present, and registers it. */
  Client connect(int gateway) {
    return connect(gateway, "ann");
  }

  Client connect(int gateway, String name) {
    return new Client(this, gateway, name).open();
  }

  NodeStatus status(int node) {
    return node(node).logic().status();
  }

  /** A counter or a gauge. */
  long measure(int node, String name) {
    return Stream.concat(status(node).counters().stream(), status(node).gauges().stream())
        .filter(measure -> measure.name().equals(name))
        .findFirst()
        .orElseThrow()
        .value();
  }

  void awaitReady() {
    runUntil(() -> nodes().stream().allMatch(n -> !n.isUp() || status(n.id).waiting().isEmpty()));
  }

  /** Waits until the node has stored a checkpoint that began after this call. */
  void awaitCheckpoint(int node) {
    long before = measure(node, "checkpoints");
    runUntil(() -> measure(node, "checkpoints") > before && !node(node).isCheckpointing());
  }

  /** Waits until the leader has dropped the decisions that a majority has checkpointed. */
  void awaitSettled() {
    runUntil(() -> measure(1, "unsettled_batches") == 0);
  }

  /** Waits until the running nodes have only the newest version of each object. */
  void forgetOldVersions() {
    awaitSettled();
    run(HISTORY_MILLIS + 1500);
  }

  /** Changes more other objects than a node remembers changes. */
  void overflowChanges() {
    Client writer = connect(1);
    for (int changes = 0; changes <= REMEMBERED_CHANGES; changes += Ids.SLOTS) {
      writer.commit(scratchWrites());
    }
  }

  /** Commits more than the leader keeps of its log, so that a node that missed it has a gap. */
  void overflowLog() {
    Client writer = connect(1);
    for (int bytes = 0; bytes <= KEPT_LOG_BYTES; bytes += 64) {
      writer.commit(blind(Ids.of(scratchPage, 0), "x"));
    }
    run(20);
  }

  /** Writes a whole page that no script looks at. */
  Write[] scratchWrites() {
    return IntStream.range(0, Ids.SLOTS)
        .mapToObj(slot -> blind(Ids.of(scratchPage, slot), "x"))
        .toArray(Write[]::new);
  }

  /** Starts a commit, and keeps its gateway's request from the sequencer. */
  Decide stageOnly(Client client, Request.Commit commit) {
    Hold request = hold(Decide.class, client.gateway, ANY);
    var _ = client.send(commit);
    runUntil(() -> !request.held().isEmpty());
    request.discard();
    hold(Forward.class, client.gateway, ANY);
    return (Decide) request.held().getFirst().message();
  }

  /** Hands the request to node 1, and returns its commit result. */
  Reply decide(Decide request) {
    deliver(STRANGER, 1, request);
    runUntil(() -> !commitResults().isEmpty());
    Reply commitResult = commitResults().getLast();
    forgetSent();
    return commitResult;
  }

  /** What node 1 has answered to the requests of {@link #STRANGER}. */
  List<Reply> commitResults() {
    return sent(CommitResult.class, 1, STRANGER).stream().map(CommitResult::reply).toList();
  }

  /** How the node's replica of shard 0 answers a stage. It counts if the answer is OK. */
  Status probe(int node) {
    return stage(node, IDENTITY);
  }

  Status stage(int node, long identity) {
    Staged staged = new Staged(-1, 0, Long.MAX_VALUE, List.of(put(a, "never decided")));
    deliver(STRANGER, node, new Stage(identity, -1, List.of(staged), 0));
    return sent(StageResult.class, node, STRANGER).getLast().parts().getFirst().status();
  }

  /** What the node's replica of shard 0 answers. */
  ReadResult read(int node, long identity, Query query) {
    int before = sent(ReadResult.class, node, STRANGER).size();
    deliver(STRANGER, node, new Read(identity, 1, 0, query, Read.ANY_SIZE));
    runUntil(() -> sent(ReadResult.class, node, STRANGER).size() > before);
    return sent(ReadResult.class, node, STRANGER).getLast();
  }

  /** The values of a and b in the node's replica, such as "1,0", or else how it declined. */
  String replica(int node, long snapshot) {
    ReadResult result = read(node, IDENTITY, new PagesAt(snapshot, List.of(wholePage(0))));
    return result.status() == Status.OK ? text(result.versions()) : result.status().name();
  }

  /** Asks for what changed after a number on the page of a and b, and to track it. */
  PageQuery wholePage(long since) {
    return new PageQuery(Ids.page(a), Ids.ALL_SLOTS, since, true);
  }

  /** Plays the leader to one node, and tells it that shard 0 now has these replicas. */
  void announceReplicas(int node, List<Integer> replicas) {
    Appended last = sent(Appended.class, node, 1).getLast();
    var shards =
        List.of(
            new Topology.Placement((int) last.index(), replicas, 0, 0, 0),
            new Topology.Placement(1, List.of(1, 2, 3), 0, 0, 0));
    var batch = new Batch(0, List.of(new Command.Rearrange(new Topology(members, shards, 3))));
    var entry = new LogEntry(last.term(), new LogEntry.Data(Batch.CODEC.encode(batch)));
    long index = last.index();
    deliver(
        1,
        node,
        new Append(
            IDENTITY,
            last.term(),
            index,
            last.term(),
            List.of(entry),
            index + 1,
            0,
            0,
            FOUNDING_VOTER_CHANGES));
  }

  /** A copy of a message with one field changed. */
  @SuppressWarnings("unchecked") // The copy comes from a constructor of the original's class.
  static <R extends Record> R with(R message, String field, Object value) {
    RecordComponent[] fields = message.getClass().getRecordComponents();
    assertThat(fields).extracting(RecordComponent::getName).contains(field);
    Class<?>[] types = new Class<?>[fields.length];
    Object[] values = new Object[fields.length];
    try {
      for (int i = 0; i < fields.length; i++) {
        types[i] = fields[i].getType();
        boolean changed = fields[i].getName().equals(field);
        values[i] = changed ? value : fields[i].getAccessor().invoke(message);
      }
      return (R) message.getClass().getConstructor(types).newInstance(values);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(e.getMessage(), e);
    }
  }
}
