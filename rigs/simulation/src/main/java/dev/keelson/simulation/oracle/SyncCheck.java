package dev.keelson.simulation.oracle;

import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Call;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.simulation.world.Connection;
import dev.keelson.simulation.world.Tap;
import dev.keelson.simulation.world.Violation;
import java.util.ArrayDeque;
import java.util.IdentityHashMap;

/**
 * A sync must reach every commit that any gateway had told of when it arrived, or when the first
 * call of its transaction did if the client allows that. A stale sync seldom makes a stale read, so
 * this catches far sooner what the {@link Oracle} would catch in the end.
 */
public final class SyncCheck implements Tap {
  private static final int KEPT_ARRIVALS = 16;

  private record Arrival(long call, long told) {}

  private final IdentityHashMap<Connection, ArrayDeque<Arrival>> lastArrivals =
      new IdentityHashMap<>();
  private final IdentityHashMap<Request, Long> owed = new IdentityHashMap<>();
  private long told;

  /** Every disk has been rolled back. */
  public void onHistoryLost() {
    told = 0;
    owed.clear();
    lastArrivals.replaceAll(
        (_, arrivals) ->
            new ArrayDeque<>(arrivals.stream().map(old -> new Arrival(old.call, 0)).toList()));
  }

  @Override
  public void onArrival(Connection connection, Call call) {
    ArrayDeque<Arrival> arrivals =
        lastArrivals.computeIfAbsent(connection, _ -> new ArrayDeque<>());
    if (call.request() instanceof Request.Sync sync) {
      owed.put(
          sync,
          arrivals.stream()
              .filter(earlier -> earlier.call > sync.afterCall())
              .mapToLong(Arrival::told)
              .min()
              .orElse(told));
    } else if (call.request() instanceof Request.Open open) {
      owed.put(open, told);
    }
    if (call.id() != 0) {
      arrivals.add(new Arrival(call.id(), told));
    }
    if (arrivals.size() > KEPT_ARRIVALS) {
      arrivals.removeFirst();
    }
  }

  @Override
  public void onAnswer(Connection connection, Request request, Answer answer) {
    Long least = owed.remove(request);
    if (answer.changes() instanceof Answer.Changes changes) {
      if (least != null
          && changes.through() < least
          && !(answer.reply() instanceof Reply.Refused)) {
        throw new Violation(
            "sync",
            connection.gateway() + " answers with commit " + changes.through() + " after " + least);
      }
      told = Math.max(told, changes.through());
    }
  }
}
