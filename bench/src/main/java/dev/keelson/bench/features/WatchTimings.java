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

  private static final int CHANGES = 200;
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
      long[] nanos = new long[CHANGES];
      for (int i = 0; i < CHANGES; i++) {
        Plan next = new Plan(i + 1, DRAWING);
        long start = System.nanoTime();
        db.write(tx -> tx.overwrite(plan, next));
        if (!told.tryAcquire(viewers.size(), 30, TimeUnit.SECONDS)) {
          throw new IllegalStateException("A watcher missed revision " + next.revision());
        }
        nanos[i] = System.nanoTime() - start;
      }
      Arrays.sort(nanos);
      trial.note(
          "write until all are told, back to back: p50 %.1f ms, p99 %.1f ms"
              .formatted(nanos[CHANGES / 2] / 1e6, nanos[CHANGES * 99 / 100] / 1e6));
    } finally {
      viewers.forEach(Keelson::close);
    }
  }
}
