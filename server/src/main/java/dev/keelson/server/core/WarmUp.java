package dev.keelson.server.core;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.TxId;
import dev.keelson.server.host.Agent;
import dev.keelson.server.host.Checkpoint;
import dev.keelson.server.host.Host;
import dev.keelson.server.host.Mailbox;
import dev.keelson.server.host.PeerReceiver;
import dev.keelson.server.host.StoredObjects;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.ledger.Feed;
import dev.keelson.server.replication.Raft;
import dev.keelson.server.sequencer.ClusterClock;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.support.CoreContext;
import dev.keelson.server.wire.Command;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.Principal;
import dev.keelson.server.wire.Topology;
import dev.keelson.server.wire.WalRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Runs a leader's code before it is needed. Otherwise a node loads, links and interprets it just
 * when every transaction of the cluster waits for that. Three logs in memory elect a leader, whose
 * sequencer decides some commits. They share nothing with the node. See
 * journal/decisions/quick-fail-over.md.
 */
public final class WarmUp {
  private static final int NODES = 3;
  private static final int TICKS = 300;
  private static final int COMMITS_PER_TICK = 8;
  private static final Tuning TUNING = Tuning.forHeap(8 << 20);
  private static final Principal WRITER = new Principal("warm-up", Principal.Role.WRITER);

  private final List<Member> members = new ArrayList<>();
  private final ArrayDeque<Runnable> events = new ArrayDeque<>();
  private long nowMicros;
  private long client;
  private long lastCall;

  private WarmUp() {}

  /** Returns how many commits were made. */
  public static int run() {
    WarmUp warmUp = new WarmUp();
    List<Topology.Node> nodes =
        IntStream.rangeClosed(1, NODES)
            .mapToObj(id -> new Topology.Node(id, "", "", false))
            .toList();
    WalRecord genesis = Genesis.create(1, nodes, 1, NODES);
    nodes.forEach(node -> warmUp.members.add(warmUp.new Member(node.id(), genesis)));
    for (int tick = 0; tick < TICKS; tick++) {
      warmUp.tick();
    }
    return (int) warmUp.members.getFirst().feed.ledger().commitNumber();
  }

  private void tick() {
    nowMicros += AgentContext.TICK_MICROS;
    members.forEach(Member::tick);
    do {
      while (events.poll() instanceof Runnable event) {
        event.run();
      }
      members.forEach(Member::step);
    } while (!events.isEmpty());
  }

  /** The log and the sequencer of a node that has no disk. Followers play its gateways. */
  private final class Member implements Host, PeerReceiver {
    private final RandomGenerator random;
    private final CoreContext context;
    private final Feed feed = new Feed(TUNING);
    private final Raft raft;
    private final Routing routing;
    private final Proposals proposals;
    private long lastTicket;

    Member(int node, WalRecord genesis) {
      random = new SplittableRandom(node);
      context = new CoreContext(node, TUNING, this);
      raft = new Raft(context, feed);
      raft.replay(genesis);
      routing = new Routing(context, feed, this);
      proposals = new Proposals(context, raft, feed, routing, () -> false);
    }

    void tick() {
      raft.tick();
      proposals.tick();
      if (raft.leader() == 0 || raft.leader() == context.node()) {
        return;
      } else if (client == 0) {
        forward(new Request.Register());
      } else {
        for (int i = 0; i < COMMITS_PER_TICK; i++) {
          update();
        }
        forward(new Request.Resolve(new TxId(client, 0, lastCall + random.nextInt(2))));
      }
    }

    void step() {
      while (context.takeOwnMessage() instanceof PeerMessage own) {
        onMessage(context.node(), own);
      }
      proposals.agent().step();
      raft.applyCommitted();
      proposals.step();
      raft.flush();
    }

    private void update() {
      long id = Ids.of(Ids.FIRST_FREE_PAGE, random.nextInt(Ids.SLOTS));
      ObjectSet reads = ObjectSet.of(id);
      long reservation = random.nextBoolean() ? 0 : context.uniqueId();
      if (reservation != 0) {
        forward(new Request.Reserve(reservation, ObjectSet.EMPTY, reads, 0, 100, List.of(), false));
      }
      long call = ++lastCall;
      PeerMessage.Decide request =
          new PeerMessage.Decide(
              call,
              WRITER.name(),
              new Command.Commit(new TxId(client, 0, call), call, 0, new long[] {id}, new long[0]),
              feed.ledger().commitNumber(),
              reads,
              ObjectSet.EMPTY,
              Long.MAX_VALUE,
              feed.ledger().topology().shards().getFirst().version(),
              reservation,
              client,
              new long[0],
              "",
              List.of(),
              null,
              List.of(),
              null);
      context.send(raft.leader(), new PeerMessage.DecideRound(call, List.of(request), 1));
      members.forEach(
          replica -> replica.context.send(raft.leader(), new PeerMessage.RoundDurable(call, 1)));
    }

    private void forward(Request.Sequenced request) {
      context.send(raft.leader(), new PeerMessage.Forward(++lastCall, WRITER, request));
    }

    @Override
    public int agent() {
      return Agent.CORE;
    }

    @Override
    public void onMessage(int from, PeerMessage message) {
      switch (message) {
        case PeerMessage.ToLog toLog -> raft.onMessage(from, toLog);
        case PeerMessage.AskTime ask -> context.send(from, ClusterClock.answer(context, ask));
        case PeerMessage.CommitResult(_, _, Reply.Registered(long issued)) -> client = issued;
        default -> {}
      }
    }

    @Override
    public void send(int node, PeerMessage message) {
      PeerMessage copy = PeerMessage.CODEC.decode(PeerMessage.CODEC.encode(message));
      int from = context.node();
      events.add(() -> members.get(node - 1).routing.receiverOf(from, copy).onMessage(from, copy));
    }

    @Override
    public <T> Mailbox<T> mailbox(int agent, Consumer<T> receiver) {
      return new Mailbox<>() {
        @Override
        public void send(T message) {
          events.add(() -> receiver.accept(message));
        }

        @Override
        public boolean isFull() {
          return false;
        }
      };
    }

    @Override
    public long append(WalRecord record) {
      long ticket = ++lastTicket;
      events.add(() -> context.onDurable(ticket));
      return ticket;
    }

    @Override
    public long nowMicros() {
      return nowMicros;
    }

    @Override
    public RandomGenerator random() {
      return random;
    }

    @Override
    public void locate(int node, String address) {}

    @Override
    public long logBacklogBytes() {
      return 0;
    }

    @Override
    public void checkpoint(Checkpoint checkpoint, Consumer<StoredObjects> done) {
      throw new UnsupportedOperationException();
    }

    @Override
    public <T> void read(Supplier<T> work, Consumer<T> then) {
      events.add(() -> then.accept(work.get()));
    }

    @Override
    public boolean diskIsFull() {
      return false;
    }

    @Override
    public long storedBytes(int shard) {
      return 0;
    }
  }
}
