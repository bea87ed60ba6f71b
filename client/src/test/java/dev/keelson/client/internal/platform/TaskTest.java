package dev.keelson.client.internal.platform;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class TaskTest {
  private final AtomicInteger threadsLeft = new AtomicInteger();
  private final List<String> done = new CopyOnWriteArrayList<>();

  private final Executor scarce =
      work -> {
        if (threadsLeft.getAndUpdate(left -> Math.max(0, left - 1)) == 0) {
          throw new OutOfMemoryError("unable to create native thread");
        }
        work.run();
      };

  @Test
  void tasksThatFoundNoThreadRunOnceAndInOrderWhenThreadsReturn() {
    List.of("a", "b", "c").forEach(name -> new Task(scarce, () -> done.add(name)).start());
    Task.startPostponed();
    assertThat(done).isEmpty();

    threadsLeft.set(2);
    Task.startPostponed();
    assertThat(done).containsExactly("a", "b");

    new Task(scarce, () -> done.add("d")).start();
    threadsLeft.set(9);
    Task.startPostponed();
    Task.startPostponed();
    assertThat(done).containsExactly("a", "b", "c", "d");
  }
}
