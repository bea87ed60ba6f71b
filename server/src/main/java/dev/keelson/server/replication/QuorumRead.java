package dev.keelson.server.replication;

import dev.keelson.server.support.Context;
import dev.keelson.server.support.Counter;
import dev.keelson.server.support.Period;
import dev.keelson.server.wire.PeerMessage.AskPresent;
import dev.keelson.server.wire.PeerMessage.Present;
import dev.keelson.server.wire.PeerMessage.ToQuorumRead;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Brings a node up to the present in one round trip, shared by everyone who is waiting.
 *
 * <p>The node asks the leader for its commit index and, side by side, enough other voters for their
 * terms. If a majority had seen no term above the leader's, then no later leader had committed
 * anything when the round began. The node's own answer counts, so among three nodes a round is one
 * message each way, and none of it waits for a disk.
 */
public final class QuorumRead {
  /** The least time between rounds, which bounds their cost however many syncs arrive. */
  private static final long PACE_MICROS = Long.getLong("keelson.readPace", 400);

  private static final long RETRY_MICROS = 20_000;

  private final Context context;
  private final Raft raft;
  private final Period pace = new Period(PACE_MICROS);
  private final Map<Integer, Present> answers = new TreeMap<>();
  private List<Runnable> waitingForNext = new ArrayList<>();
  private List<Runnable> waitingForRound = List.of();

  /** The voters whose answers made the last majority. Only they are asked at first. */
  private List<Integer> quick = List.of();

  private long round;
  private long retryMicros;

  public QuorumRead(Context context, Raft raft) {
    this.context = context;
    this.raft = raft;
    this.round = context.randomId();
  }

  /** Runs the task once this node has applied every commit acknowledged before this call. */
  public void whenPresent(Runnable task) {
    waitingForNext.add(task);
  }

  /** Whether a round is open in which most voters have not answered. */
  public boolean isCutOff() {
    return !waitingForRound.isEmpty()
        && raft.voters().stream().filter(answers::containsKey).count() <= raft.voters().size() / 2;
  }

  public void onMessage(int from, ToQuorumRead message) {
    switch (message) {
      case AskPresent ask -> context.send(from, raft.present(ask.round()));
      case Present present -> {
        if (present.round() == round
            && !waitingForRound.isEmpty()
            && present.identity() == raft.identity()) {
          answers.put(from, present);
          answers.values().stream()
              .filter(answer -> answer.commitIndex() > 0)
              .max(Comparator.comparingLong(Present::term))
              .ifPresent(this::tryToFinish);
        }
      }
    }
  }

  public void step() {
    long now = context.now();
    if (!waitingForRound.isEmpty()) {
      if (now >= retryMicros) {
        ask(raft.voters());
      }
    } else if (!waitingForNext.isEmpty()) {
      if (pace.isDue(now)) {
        start();
      } else {
        context.wakeBy(pace.nextMicros());
      }
    }
  }

  private void start() {
    round++;
    waitingForRound = waitingForNext;
    waitingForNext = new ArrayList<>();
    answers.clear();
    context.count(Counter.QUORUM_READS);
    ask(quick.contains(raft.leader()) ? quick : raft.voters());
  }

  private void ask(List<Integer> voters) {
    retryMicros = context.now() + RETRY_MICROS;
    for (int voter : voters) {
      context.send(voter, new AskPresent(round));
    }
  }

  private void tryToFinish(Present leaders) {
    List<Integer> agreeing = new ArrayList<>();
    for (int voter : leaders.voters()) {
      if (answers.get(voter) instanceof Present answer
          && answer.counts()
          && answer.term() <= leaders.term()) {
        agreeing.add(voter);
      }
    }
    int majority = leaders.voters().size() / 2 + 1;
    if (agreeing.size() >= majority) {
      agreeing.sort(
          Comparator.comparing(voter -> voter != raft.leader() && voter != context.node()));
      quick = agreeing.subList(0, majority);
      List<Runnable> tasks = waitingForRound;
      waitingForRound = List.of();
      raft.whenApplied(leaders.commitIndex(), () -> tasks.forEach(Runnable::run));
    }
  }
}
