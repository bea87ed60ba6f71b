package dev.keelson.simulation.oracle;

import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Call;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.simulation.world.Connection;
import dev.keelson.simulation.world.Tap;
import dev.keelson.simulation.world.Violation;
import java.util.IdentityHashMap;

/**
 * A sync must reach every commit that any gateway had told of when it arrived, or when the call
 * before it did if the client allows that. A stale sync seldom makes a stale read, so this catches
 * far sooner what the {@link Oracle} would catch in the end.
 */
public final class SyncCheck implements Tap {
  private record Arrival(long call, long told) {}

  private final IdentityHashMap<Connection, Arrival> lastArrivals = new IdentityHashMap<>();
  private final IdentityHashMap<Request, Long> owed = new IdentityHashMap<>();
  private long told;

  /** Every disk has been rolled back. */
  public void onHistoryLost() {
    told = 0;
    owed.clear();
    lastArrivals.replaceAll((_, arrival) -> new Arrival(arrival.call, 0));
  }

  @Override
  public void onArrival(Connection connection, Call call) {
    Arrival previous = lastArrivals.put(connection, new Arrival(call.id(), told));
    if (call.request() instanceof Request.Sync sync) {
      owed.put(sync, previous != null && previous.call > sync.afterCall() ? previous.told : told);
    } else if (call.request() instanceof Request.Open open) {
      owed.put(open, told);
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
