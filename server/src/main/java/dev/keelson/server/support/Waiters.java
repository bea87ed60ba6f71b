package dev.keelson.server.support;

import java.util.PriorityQueue;

/** Tasks that each wait for a rising number to reach a mark. Equal marks keep their order. */
public final class Waiters {
  private record Waiter(long mark, long arrival, Runnable task) implements Comparable<Waiter> {
    @Override
    public int compareTo(Waiter other) {
      return mark != other.mark
          ? Long.compare(mark, other.mark)
          : Long.compare(arrival, other.arrival);
    }
  }

  private final PriorityQueue<Waiter> queue = new PriorityQueue<>();
  private long arrivals;

  public void add(long mark, Runnable task) {
    queue.add(new Waiter(mark, arrivals++, task));
  }

  public void runThrough(long reached) {
    while (!queue.isEmpty() && queue.element().mark <= reached) {
      queue.remove().task.run();
    }
  }
}
