package dev.keelson.bench.features;

import dev.keelson.objects.Blob;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.Ref;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** How long it takes from starting a write until every watching client has the new value. */
final class WatchTimings {
  record Plan(int revision, Blob drawing) {}

  private static final int CHANGES = 50;

  /** Longer than the least time between two pushes to a client. */
  private static final long PAUSE_MILLIS = 150;

  private static final Blob DRAWING = Blob.of(new byte[4096]);

  private WatchTimings() {}

  static void run(Trial trial) throws InterruptedException {
    List<Keelson> viewers = new ArrayList<>();
    try (Keelson db = trial.connect()) {
      Ref<Plan> plan = db.update(tx -> tx.create(new Plan(0, DRAWING)));
      var told = new Semaphore(0);
      for (int i = 0; i < trial.size(); i++) {
        viewers.add(trial.connect());
        viewers.getLast().watch(plan, change -> change.value().ifPresent(_ -> told.release()));
      }
      trial.note(
          "write until all are told, back to back: " + time(db, plan, told, trial.size(), 0));
      trial.note(
          "write until all are told, after a pause: "
              + time(db, plan, told, trial.size(), PAUSE_MILLIS));
    } finally {
      viewers.forEach(Keelson::close);
    }
  }

  private static String time(
      Keelson db, Ref<Plan> plan, Semaphore told, int viewers, long pauseMillis)
      throws InterruptedException {
    long[] nanos = new long[CHANGES];
    for (int i = 0; i < CHANGES; i++) {
      Thread.sleep(pauseMillis);
      Plan next = new Plan(i + 1, DRAWING);
      long start = System.nanoTime();
      db.write(tx -> tx.overwrite(plan, next));
      if (!told.tryAcquire(viewers, 30, TimeUnit.SECONDS)) {
        throw new IllegalStateException("A watcher missed revision " + next.revision());
      }
      nanos[i] = System.nanoTime() - start;
    }
    Arrays.sort(nanos);
    return "median %.1f ms, worst %.1f ms"
        .formatted(nanos[CHANGES / 2] / 1e6, nanos[CHANGES - 1] / 1e6);
  }
}
