package dev.keelson.bugs.cases;

import dev.keelson.bugs.Cluster;
import dev.keelson.bugs.Rig;
import dev.keelson.objects.Index;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.ObjectTransaction;
import dev.keelson.objects.Ref;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Edits that each take the first entry of an index take no more room than any others. */
final class SessionDrainsAnIndex {
  private static final int JOBS = 6000;

  record Job(String name) {}

  public static void main(String[] args) {
    Rig.run(
        () -> {
          Keelson db = Cluster.local("a", "--nodes", "1").connect();
          Ref<Job> job = db.update(tx -> tx.create(new Job("weld")));
          Index<Integer, Job> queue = db.update(tx -> tx.createIndex(Integer.class, Job.class));
          var jobs = IntStream.range(0, JOBS).boxed().collect(Collectors.toMap(i -> i, i -> job));
          db.write(tx -> queue.putAll(tx, jobs));
          var session = db.edit();
          Consumer<ObjectTransaction> take =
              tx -> queue.remove(tx, queue.entries(tx).findFirst().orElseThrow().getKey());

          Throwable refusal =
              Rig.thrownBy(
                  () -> IntStream.range(0, JOBS).forEach(_ -> session.write("take", take)));
          Rig.expect(refusal == null, "6,000 edits drain as many entries", String.valueOf(refusal));
        });
  }
}
