package dev.keelson.server.replication;

import dev.keelson.server.limits.GatewayLimits;
import dev.keelson.server.support.CoreContext;
import dev.keelson.server.support.Counter;
import dev.keelson.server.support.Hedging;
import dev.keelson.server.support.Latency;
import dev.keelson.server.wire.Eras;
import dev.keelson.server.wire.PeerMessage.AskPresent;
import dev.keelson.server.wire.PeerMessage.Present;
import dev.keelson.server.wire.PeerMessage.ToQuorumRead;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Brings a node up to the present in one round trip, shared by everyone who is waiting.
 *
 * <p>The node asks the leader for its commit index and, side by side, enough other voters for their
 * terms. If a majority had seen no term above the leader's, then no later leader had committed
 * anything when the round began. The node's own answer counts, so among three nodes a round is one
 * message each way, and none of it waits for a disk. A round that takes much longer than usual asks
 * every voter, and those that answer first are asked from then on.
 */
public final class QuorumRead {

  /**
   * The next round starts without waiting for the last, so a slow network costs little waiting. The
   * nodes share this many open rounds, so a leader that they have slowed is asked less often. Each
   * may have two. See journal/decisions/rounds-of-the-read-index.md.
   */
  private static final int ROUNDS_OF_CLUSTER = 48;

  private static final long MIN_OVERLAP_MICROS = 900;

  private static final long MAX_OVERLAP_MICROS = 5_000;

  private static final long RETRY_MICROS = 20_000;
  private static final int MAX_ROUNDS = 32;

  private record Round(long number, long startMicros, List<Runnable> tasks) {}

  private final CoreContext context;
  private final Raft raft;
  private final ArrayDeque<Round> open = new ArrayDeque<>();

  /** Each voter's latest answer, which serves for its round and all before. */
  private final Map<Integer, Present> answers = new TreeMap<>();

  /** When each voter last answered any round, even one that had ended. */
  private final Int2LongOpenHashMap answeredMicros = new Int2LongOpenHashMap();

  /** The tasks that came after the last round began, so that no open round can serve them. */
  private List<Runnable> waitingForNext = new ArrayList<>();

  /** The voters whose answers made the last majority. Only they are asked at first. */
  private List<Integer> quick = List.of();

  private final Hedging hedging = new Hedging(RETRY_MICROS);

  /** The last round that was put to every voter. */
  private long roundAskedOfAll;

  /**
   * The last round's number. It starts at random, so that answers to an earlier incarnation match
   * no round.
   */
  private long lastRound;

  /** When the last round began, on the monotonic clock. */
  private long startMicros = Long.MIN_VALUE;

  /** When every voter is asked again, if a round is still open. */
  private long retryMicros;

  /** The least time between the starts of two open rounds, as a moving average. */
  private long overlapMicros = MIN_OVERLAP_MICROS;

  /** The worst lag that the last round's majority reported. */
  private long lagMicros;

  public QuorumRead(CoreContext context, Raft raft) {
    this.context = context;
    this.raft = raft;
    this.lastRound = context.randomId();
  }

  /** Runs the task once this node has applied every commit acknowledged before this call. */
  public void whenPresent(Runnable task) {
    waitingForNext.add(task);
  }

  /** The worst lag of this node's core and of the cores that made the last round's majority. */
  public long lagMicros() {
    return Math.max(lagMicros, context.lagMicros());
  }

  /**
   * Whether a round is open which most voters have not answered, nor lately any other. On links
   * that are only full, answers to the last round's retries keep coming.
   */
  public boolean isCutOff() {
    return !open.isEmpty()
        && raft.voters().stream().filter(this::isAnswering).count() <= raft.voters().size() / 2;
  }

  private boolean isAnswering(int voter) {
    return answerFor(open.getFirst(), voter) != null
        || answeredMicros.getOrDefault(voter, Long.MIN_VALUE)
            > context.now() - GatewayLimits.CUT_OFF_MICROS;
  }

  public void onMessage(int from, ToQuorumRead message) {
    switch (message) {
      case AskPresent ask -> context.send(from, raft.present(ask.round()));
      case Present present when present.identity() != raft.identity() -> {}
      case Present present -> {
        answeredMicros.put(from, context.now());
        if (!open.isEmpty()
            && present.round() >= open.getFirst().number
            && present.round() <= lastRound) {
          answers.put(from, present);
          while (!open.isEmpty() && tryToFinish(open.getFirst())) {
            long micros = context.now() - open.removeFirst().startMicros;
            hedging.onAnswer(micros);
            context.time(Latency.QUORUM_READ, micros);
            long share = micros / roundsAtOnce();
            overlapMicros +=
                (Math.clamp(share, MIN_OVERLAP_MICROS, MAX_OVERLAP_MICROS) - overlapMicros) / 8;
            retryMicros = context.now() + retryDelayMicros();
          }
        }
      }
    }
  }

  public void step() {
    long now = context.now();
    if (!waitingForNext.isEmpty() && open.size() < MAX_ROUNDS) {
      long dueMicros = startMicros + (open.isEmpty() ? 0 : overlapMicros);
      if (now >= dueMicros) {
        start(now);
      } else {
        context.wakeBy(dueMicros);
      }
    }
    if (!open.isEmpty() && now >= retryMicros) {
      retryMicros = now + retryDelayMicros();
      askAll();
    }
    if (!open.isEmpty() && open.getFirst().number > roundAskedOfAll) {
      hedgeIfLate(now);
    }
  }

  /** This node's share. It leaves room under {@link #MAX_ROUNDS} for rounds that are late. */
  private int roundsAtOnce() {
    return Math.clamp(ROUNDS_OF_CLUSTER / Math.max(1, raft.memberCount()), 2, MAX_ROUNDS / 2);
  }

  /** Questions to cores that lag are queued and not lost, and more would lengthen those queues. */
  private long retryDelayMicros() {
    return Math.clamp(8 * lagMicros(), RETRY_MICROS, GatewayLimits.CUT_OFF_MICROS / 2);
  }

  private void start(long now) {
    if (open.isEmpty()) {
      retryMicros = now + retryDelayMicros();
    }
    startMicros = now;
    open.add(new Round(++lastRound, now, waitingForNext));
    waitingForNext = new ArrayList<>();
    context.count(Counter.QUORUM_READS);
    ask();
  }

  /** Nobody can answer in the leader's place, so a round that waits for it is not hedged. */
  private void hedgeIfLate(long now) {
    Round oldest = open.getFirst();
    long dueMicros = oldest.startMicros + hedging.delayMicros();
    if (answerFor(oldest, raft.leader()) == null) {
      return;
    } else if (now < dueMicros) {
      context.wakeBy(dueMicros);
    } else {
      hedging.onHedge();
      askAll();
    }
  }

  private void ask() {
    boolean usable = quick.contains(raft.leader());
    for (int voter : quick) {
      usable &= voter == raft.leader() || voter == context.node() || !context.avoids(voter);
    }
    if (usable) {
      askThese(quick);
    } else {
      askAll();
    }
  }

  private void askAll() {
    quick = List.of();
    roundAskedOfAll = lastRound;
    askThese(raft.voters());
  }

  private void askThese(List<Integer> voters) {
    AskPresent ask = new AskPresent(lastRound);
    for (int voter : voters) {
      context.send(voter, ask);
    }
  }

  private @Nullable Present answerFor(Round round, int voter) {
    return answers.get(voter) instanceof Present answer && answer.round() >= round.number
        ? answer
        : null;
  }

  private boolean tryToFinish(Round round) {
    Present leaders = null;
    for (Present answer : answers.values()) {
      if (answer.round() >= round.number
          && answer.commitIndex() > 0
          && (leaders == null || answer.term() > leaders.term())) {
        leaders = answer;
      }
    }
    if (leaders == null || raft.isOutdated() || Eras.of(leaders.term()) < raft.era()) {
      return false;
    }
    List<Integer> agreeing = new ArrayList<>();
    for (int voter : leaders.voters()) {
      if (answerFor(round, voter) instanceof Present answer
          && answer.counts()
          && answer.term() <= leaders.term()) {
        agreeing.add(
            voter == raft.leader() || voter == context.node() ? 0 : agreeing.size(), voter);
      }
    }
    int majority = leaders.voters().size() / 2 + 1;
    if (agreeing.size() < majority) {
      return false;
    }
    quick = agreeing.subList(0, majority);
    lagMicros = 0;
    for (int voter : quick) {
      lagMicros = Math.max(lagMicros, Objects.requireNonNull(answers.get(voter)).lagMicros());
    }
    raft.whenApplied(
        leaders.commitIndex(),
        () -> round.tasks.forEach(Runnable::run),
        () -> waitingForNext.addAll(round.tasks));
    return true;
  }
}
