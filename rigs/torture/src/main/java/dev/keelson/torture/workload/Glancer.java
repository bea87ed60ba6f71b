package dev.keelson.torture.workload;

import dev.keelson.torture.history.Event;
import java.util.random.RandomGenerator;

/**
 * Works on quiet objects, and only now and then glances at busy ones. So it pulls their pages,
 * given a connection of its own.
 */
record Glancer(Recorder recorder, Dataset data, Transactions mix, RandomGenerator random) {
  private static final int MAX_QUIET_READS = 8;
  private static final int GLANCED_OBJECTS = 6;
  private static final long PAUSE_MILLIS = 50;

  void round() throws InterruptedException {
    for (int left = random.nextInt(MAX_QUIET_READS); left >= 0; left--) {
      Thread.sleep(PAUSE_MILLIS);
      recorder.read((attempt, view) -> attempt.read(view, data.cold()[1]));
    }
    long[] keys = mix.pick(data.warm(), GLANCED_OBJECTS);
    long before = recorder.database.stats().pulls();
    if (random.nextInt(4) == 0) {
      mix.readInUpdate(keys);
    } else {
      recorder.read((attempt, view) -> Transactions.readEach(attempt, view, keys));
    }
    recorder.history.add(new Event.Pulled(recorder.database.stats().pulls() - before));
  }
}
