package dev.keelson.bugs.cases;

import dev.keelson.bugs.Cluster;
import dev.keelson.bugs.Rig;
import dev.keelson.client.Database;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** Overwrites that add nothing to a full node leave its margin for transactions that do. */
final class RacingOverwritesUseUpTheMargin {
  private static final int WRITERS = 4;
  private static final int EACH = 60;

  public static void main(String[] args) {
    Rig.race(
        () -> {
          Cluster cluster = DeletionThatAddsElsewhere.twoSmallNodes();
          long[] sources = DeletionThatAddsElsewhere.emptyObjects(cluster, 0, WRITERS * EACH + 1);
          long[] fillers = DeletionThatAddsElsewhere.emptyObjects(cluster, 1, 1000);
          long target = DeletionThatAddsElsewhere.emptyObjects(cluster, 1, 1)[0];
          Database db = Database.connect(cluster.via(1).withTimeout(Duration.ofSeconds(10)));
          DeletionThatAddsElsewhere.fill(db, sources);
          DeletionThatAddsElsewhere.fill(db, fillers);
          long shared = fillers[0];
          db.write(tx -> tx.put(shared, new byte[90_000]));
          Thread.startVirtualThread(() -> keepFull(db, fillers));
          Thread.sleep(3000);

          IntStream.range(0, WRITERS)
              .mapToObj(
                  writer -> Thread.startVirtualThread(() -> race(cluster, sources, writer, shared)))
              .toList()
              .forEach(writer -> Rig.thrownBy(writer::join));

          Throwable refusal =
              Rig.thrownBy(
                  () ->
                      db.write(
                          tx -> {
                            tx.delete(sources[WRITERS * EACH]);
                            tx.put(target, new byte[95_000]);
                          }));
          Rig.expect(
              refusal == null, "the first commit that adds to the full node passes", refusal);
        });
  }

  /** Takes whatever room the node's merges make. */
  private static void keepFull(Database db, long[] fillers) {
    for (int next = fillers.length - 1; next > 0; ) {
      long id = fillers[next];
      if (Rig.thrownBy(() -> db.write(tx -> tx.put(id, new byte[100_000]))) == null) {
        next--;
      } else {
        LockSupport.parkNanos(20_000_000);
      }
    }
  }

  private static void race(Cluster cluster, long[] sources, int writer, long shared) {
    try (Database db = Database.connect(cluster.via(1).withTimeout(Duration.ofSeconds(10)))) {
      for (int i = 0; i < EACH; i++) {
        long source = sources[writer * EACH + i];
        db.write(
            tx -> {
              tx.delete(source);
              tx.overwrite(shared, new byte[90_000]);
            });
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
