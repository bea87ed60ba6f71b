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

/** An edit that takes the first entry of an index again and again costs what an update does. */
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
          Consumer<ObjectTransaction> drain =
              tx -> {
                for (int i = 0; i < JOBS; i++) {
                  queue.remove(tx, queue.entries(tx).findFirst().orElseThrow().getKey());
                }
              };

          Throwable refusal = Rig.thrownBy(() -> db.edit().write("drain", drain));
          Rig.expect(refusal == null, "an edit drains 6,000 entries", String.valueOf(refusal));
        });
  }
}
