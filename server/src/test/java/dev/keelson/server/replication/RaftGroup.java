package dev.keelson.server.replication;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.keelson.protocol.NodeStatus;
import dev.keelson.server.host.GatewayLogic;
import dev.keelson.server.host.NodeLogic;
import dev.keelson.server.host.Recovered;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.support.CoreContext;
import dev.keelson.server.support.Period;
import dev.keelson.server.support.ScriptedNetwork;
import dev.keelson.server.support.ScriptedNode;
import dev.keelson.server.wire.LogSnapshot;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.WalRecord;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Raft and quorum reads on their own. The replicated state is the text of all entries so far. */
final class RaftGroup extends ScriptedNetwork<RaftGroup.Member> {
  static final long IDENTITY = 77;

  /** Keeps 1 MiB of the log for nodes that lag. */
  private static final Tuning TUNING = Tuning.forHeap(64 << 20);

  /** One node's logic. */
  static final class Member implements NodeLogic, StateMachine {
    final CoreContext context;
    private final List<Integer> members;
    private final Raft raft;
    private final QuorumRead quorumRead;
    private final Period ticking = new Period(CoreContext.TICK_MICROS);
    private StringBuilder text = new StringBuilder();
    private long identity;
    private long voterChanges;
    int encodings;

    Member(ScriptedNode<Member> host, Recovered disk, List<Integer> members) {
      this.members = members;
      context = new CoreContext(host.id, TUNING, host);
      raft = new Raft(context, this);
      quorumRead = new QuorumRead(context, raft);
      disk.log().forEach(raft::replay);
    }

    @Override
    public void onMessage(int from, PeerMessage message) {
      if (message instanceof PeerMessage.ToLog toLog) {
        raft.onMessage(from, toLog);
      } else {
        quorumRead.onMessage(from, (PeerMessage.ToQuorumRead) message);
      }
    }

    @Override
    public void onLinkDown(int node) {
      raft.onLinkDown(node);
    }

    @Override
    public void onDurable(long ticket) {
      context.onDurable(ticket);
    }

    @Override
    public long step() {
      if (ticking.isDue(context.now())) {
        raft.tick();
      }
      quorumRead.step();
      for (PeerMessage own; (own = context.takeOwnMessage()) != null; ) {
        onMessage(context.node(), own);
      }
      raft.applyCommitted();
      raft.runWaiters();
      raft.flush();
      return raft.hasWorkDue() ? context.now() : ticking.nextMicros();
    }

    @Override
    public List<GatewayLogic> gateways() {
      return List.of();
    }

    @Override
    public NodeStatus status() {
      throw new UnsupportedOperationException();
    }

    @Override
    public long identity() {
      return identity;
    }

    @Override
    public List<Integer> members() {
      return members;
    }

    @Override
    public byte[] apply(byte[] data) {
      text.append(new String(data, ISO_8859_1));
      return data;
    }

    @Override
    public void applyVoterChanges(long changes) {
      voterChanges = changes;
    }

    /** Each entry begins an epoch, which the hash of the text names. */
    @Override
    public long epoch() {
      return text.toString().hashCode();
    }

    @Override
    public boolean hasPassedThrough(long epoch) {
      return IntStream.rangeClosed(1, text.length())
          .anyMatch(end -> text.substring(0, end).hashCode() == epoch);
    }

    @Override
    public long voterChanges() {
      return voterChanges;
    }

    /** The text, and a byte of zero for each change of the voters. */
    @Override
    public Supplier<byte[]> capture() {
      String captured = text + "\0".repeat((int) voterChanges);
      return () -> {
        encodings++;
        return captured.getBytes(ISO_8859_1);
      };
    }

    @Override
    public void restore(byte[] state) {
      identity = IDENTITY;
      text = new StringBuilder(new String(state, ISO_8859_1).replace("\0", ""));
      voterChanges = (long) state.length - text.length();
    }
  }

  /** Every node starts at index 1 of term 1. Those past the voters are learners. */
  private RaftGroup(int voters, int nodes) {
    super(nodes, (host, disk) -> new Member(host, disk, upTo(nodes)));
    byte[] state = new byte[Raft.FOUNDING_VOTER_CHANGES];
    for (ScriptedNode<Member> node : nodes()) {
      node.log().add(new WalRecord.Snapshot(new LogSnapshot(1, 1, upTo(voters), state)));
    }
  }

  /** A group in which no node runs yet. */
  static RaftGroup stopped(int voters) {
    return new RaftGroup(voters, voters);
  }

  /** A group that node 1 leads, in which every node counts. */
  static RaftGroup of(int voters) {
    return of(voters, 0);
  }

  static RaftGroup of(int voters, int learners) {
    RaftGroup group = new RaftGroup(voters, voters + learners);
    group.nodes().forEach(ScriptedNode::start);
    group.elect(1);
    group.runUntil(() -> group.nodes().stream().noneMatch(n -> n.logic().raft.isRejoining()));
    group.run(100);
    group.forgetSent();
    return group;
  }

  Raft raft(int node) {
    return node(node).logic().raft;
  }

  /** What the node has applied. */
  String text(int node) {
    return node(node).logic().text.toString();
  }

  void elect(int node) {
    nominate(node);
    runUntil(raft(node)::isEstablishedLeader);
  }

  void propose(int leader, String text) {
    raft(leader).propose(raft(leader).term(), text.getBytes(ISO_8859_1));
    settle();
  }

  /** Starts a quorum read, whose result is what the node has applied when it ends. */
  CompletableFuture<String> read(int node) {
    CompletableFuture<String> result = new CompletableFuture<>();
    node(node).logic().quorumRead.whenPresent(() -> result.complete(text(node)));
    run(1);
    return result;
  }

  private static List<Integer> upTo(int count) {
    return IntStream.rangeClosed(1, count).boxed().toList();
  }
}
