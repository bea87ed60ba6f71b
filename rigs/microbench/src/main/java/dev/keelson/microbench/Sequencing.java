package dev.keelson.microbench;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.TxId;
import dev.keelson.server.core.Genesis;
import dev.keelson.server.host.Agent;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.ledger.Feed;
import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.replication.Raft;
import dev.keelson.server.sequencer.LogEvent;
import dev.keelson.server.sequencer.LogRequest;
import dev.keelson.server.sequencer.SequencerAgent;
import dev.keelson.server.sequencer.SequencerContext;
import dev.keelson.server.support.CoreContext;
import dev.keelson.server.wire.Command;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.PeerMessage.Decide;
import dev.keelson.server.wire.Principal;
import dev.keelson.server.wire.Topology;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Level;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;
import org.openjdk.jmh.annotations.Warmup;

/** Decoding a request, and the sequencer's work on it: validating it, and encoding the decision. */
@BenchmarkMode(Mode.Throughput)
@OutputTimeUnit(TimeUnit.SECONDS)
@Warmup(iterations = 3, time = 1)
@Measurement(iterations = 5, time = 2)
@Fork(
    value = 2,
    jvmArgsAppend = {"-Xms4g", "-Xmx4g", "-XX:+UseTransparentHugePages", "-XX:+AlwaysPreTouch"})
@State(Scope.Thread)
@SuppressWarnings("NullAway.Init") // JMH calls the set-up methods.
public class Sequencing {
  private static final int BATCH = 200;
  private static final int WRITES = 6;
  private static final int GATEWAY = 2;
  private static final int PLACEMENT_VERSION = 1;
  private static final String NAME = "workstation";

  /** The pages of a 1.5 TB ship. */
  private static final long PAGES = 60_000_000;

  /** The commits that a gateway has yet to see: 5 ms of them at ten times the peak. */
  private static final int UNSEEN = 2000;

  /** The pages that a transaction's 1,100 reads lie on. */
  @Param({"35", "1100"})
  public int pages;

  private final byte[][] requests = new byte[8 * UNSEEN][];
  private final long[] clients = new long[3000];
  private final ArrayDeque<LogRequest> proposals = new ArrayDeque<>();
  private LoneHost host;
  private Ledger ledger;
  private SequencerAgent sequencer;
  private long count;

  @Setup(Level.Trial)
  public void drawRequests() {
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < requests.length; i++) {
      long[] read = random.longs(pages, Ids.FIRST_FREE_PAGE, PAGES).distinct().toArray();
      ObjectSet reads =
          ObjectSet.ofPages(
              read, _ -> pages < 100 ? random.nextLong() | 1 : 1L << random.nextInt(Ids.SLOTS));
      long[] written = new long[WRITES];
      for (int write = 0; write < WRITES; write++) {
        int index = write * reads.pageCount() / WRITES;
        written[write] = Ids.of(reads.page(index), Long.numberOfTrailingZeros(reads.mask(index)));
      }
      requests[i] = PeerMessage.CODEC.encode(request(new TxId(1, 0, 1), 0, reads, written));
    }
    IO.println("A request has " + requests[0].length + " bytes");
  }

  @Setup(Level.Iteration)
  public void elect() {
    host = new LoneHost();
    CoreContext context = new CoreContext(1, Tuning.forHeap(8L << 30), host);
    Feed feed = new Feed(context.tuning());
    new Raft(context, feed)
        .replay(Genesis.create(1, List.of(new Topology.Node(1, "alone:1", "", false)), 1, 1));
    ledger = feed.ledger();
    sequencer =
        new SequencerAgent(
            new SequencerContext(context, host::send), host.mailbox(Agent.CORE, proposals::add));
    var group = new LogEvent.Leading(1, List.of(1), List.of(1), Set.of(1), true, 0, 0, 0);
    sequencer.onEvent(new LogEvent.Established(group, ledger, feed.recallChanges(), 1));
    for (int i = 0; i < clients.length; i++) {
      Principal writer = new Principal(NAME, Principal.Role.WRITER);
      sequencer.onMessage(GATEWAY, new PeerMessage.Forward(0, writer, new Request.Register()));
      endBatch();
      clients[i] = ((Reply.Registered) host.lastCommitResult).client();
    }
    count = 0;
  }

  @TearDown(Level.Iteration)
  public void checkThatTheyCommitted() {
    if (ledger.commitNumber() < 0.95 * (double) count) {
      throw new IllegalStateException(ledger.commitNumber() + " of " + count + " committed");
    }
  }

  @Benchmark
  @OperationsPerInvocation(BATCH)
  public void decide() {
    long checkedThrough = Math.max(0, ledger.commitNumber() - UNSEEN);
    for (int i = 0; i < BATCH; i++, count++) {
      Decide drawn = (Decide) PeerMessage.CODEC.decode(requests[(int) (count % requests.length)]);
      TxId id = new TxId(clients[(int) (count % clients.length)], 0, count + 1);
      sequencer.onMessage(
          GATEWAY, request(id, checkedThrough, drawn.reads(), drawn.commit().written()));
    }
    endBatch();
  }

  private void endBatch() {
    sequencer.step();
    while (proposals.poll() instanceof LogRequest.Propose proposal) {
      proposal.answers().forEach(answer -> host.lastCommitResult = answer.reply());
      sequencer.onEvent(new LogEvent.Committed(proposal.batch(), proposal.batch()));
    }
  }

  private static Decide request(TxId id, long checkedThrough, ObjectSet reads, long[] written) {
    Command.Commit commit = new Command.Commit(id, Long.MAX_VALUE >> 1, 3, written, new long[0]);
    return new Decide(
        Long.MAX_VALUE >> 1,
        NAME,
        commit,
        checkedThrough,
        reads,
        ObjectSet.EMPTY,
        Long.MAX_VALUE,
        PLACEMENT_VERSION,
        0,
        id.client(),
        new long[0],
        "",
        List.of(),
        null,
        List.of(),
        null);
  }
}
