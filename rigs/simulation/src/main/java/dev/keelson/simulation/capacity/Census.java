package dev.keelson.simulation.capacity;

import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.simulation.world.Connection;
import dev.keelson.simulation.world.Tap;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Counts the messages between nodes by kind, and those that one node sends or is sent. */
public final class Census implements Tap {
  /** Kinds with fewer messages for a commit are not listed. */
  private static final double RARE = 0.005;

  private final int leader;
  private final Map<String, LongSummaryStatistics> sizes = new TreeMap<>();
  private long commits;

  Census(int leader) {
    this.leader = leader;
  }

  @Override
  public boolean passes(int from, int to, PeerMessage message) {
    String way = from == leader ? "from the leader" : to == leader ? "to the leader" : "others";
    sizes
        .computeIfAbsent(
            way + ": " + message.getClass().getSimpleName(), _ -> new LongSummaryStatistics())
        .accept(PeerMessage.CODEC.encode(message).length);
    return true;
  }

  @Override
  public void onAnswer(Connection connection, Request request, Answer answer) {
    commits += answer.reply() instanceof Reply.Committed ? 1 : 0;
  }

  /** A line for each kind, at the model's size. */
  public String describe() {
    double each = Math.max(1, commits);
    return sizes.entrySet().stream()
        .filter(kind -> kind.getValue().getCount() >= RARE * each)
        .map(
            kind ->
                String.format(
                    Locale.ROOT,
                    "%-36s %6.3f a commit, %5.0f bytes",
                    kind.getKey(),
                    kind.getValue().getCount() / each,
                    kind.getValue().getSum() / each))
        .collect(Collectors.joining(System.lineSeparator()));
  }
}
