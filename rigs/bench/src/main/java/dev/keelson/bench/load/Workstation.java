package dev.keelson.bench.load;

import dev.keelson.bench.store.Client;
import java.util.ArrayDeque;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A client, what it does, and its arrivals that wait for one of its few lanes. */
final class Workstation {
  /** Draws a workstation's next transaction. */
  interface Role {
    Job draw(Job.Blank blank);

    static Role scripted(BiConsumer<Script, RandomGenerator> drawer) {
      return blank -> {
        drawer.accept(blank.scripted().script, blank.scripted().random());
        return blank.scripted();
      };
    }

    static Role walking(BiConsumer<Walk, RandomGenerator> drawer) {
      return blank -> {
        drawer.accept(blank.walking().walk, blank.walking().random());
        return blank.walking();
      };
    }
  }

  final int number;
  final Client client;
  final Role role;

  /** Only an engineer has them. */
  final @Nullable Holdings holdings;

  private final ArrayDeque<Long> waiting = new ArrayDeque<>();
  private final int lanes;
  private int freeLanes;

  // While measuring: the transactions that were due, those that began, and how long those took.
  private long due;
  private long begun;
  private long laneNanos;

  Workstation(int number, Client client, int lanes, Role role) {
    this(number, client, lanes, role, null);
  }

  Workstation(int number, Client client, int lanes, Role role, @Nullable Holdings holdings) {
    this.holdings = holdings;
    this.number = number;
    this.client = client;
    this.role = role;
    this.lanes = lanes;
    freeLanes = lanes;
  }

  synchronized void onDue() {
    due++;
  }

  synchronized void onServed(long nanos) {
    begun++;
    laneNanos += nanos;
  }

  /** Whether what was due needs its lanes for longer than this, at their pace. It starts afresh. */
  synchronized boolean needsLongerThan(long nanos) {
    boolean longer =
        begun == 0 ? due > lanes : (double) laneNanos / begun * due > (double) lanes * nanos;
    due = 0;
    begun = 0;
    laneNanos = 0;
    return longer;
  }

  /** Takes a lane for an arrival, or else queues it and returns false. */
  synchronized boolean arrive(long scheduled) {
    if (freeLanes == 0) {
      waiting.add(scheduled);
      return false;
    }
    freeLanes--;
    return true;
  }

  /** The next arrival for a lane that has finished one, or null if the lane is now free. */
  synchronized @Nullable Long next() {
    Long scheduled = waiting.poll();
    if (scheduled == null) {
      freeLanes++;
    }
    return scheduled;
  }
}
