package dev.keelson.bugs.cases;

import dev.keelson.bugs.Cluster;
import dev.keelson.bugs.Rig;
import dev.keelson.client.Database;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A hot object's changes go on, each from the last one's value, while an update that has read it
 * computes. They do so if it has 120 KB.
 */
final class LargeHotObjectWaitsForReaders {
  private static final int BYTES = 140_000;
  private static final int CHANGES = 8;

  public static void main(String[] args) {
    Rig.race(
        () -> {
          Cluster cluster = Cluster.local("a", "--nodes", "1");
          Database writer = cluster.connect().raw();
          Database reader = cluster.connect().raw();
          long plan = writer.update(tx -> tx.createApart(new byte[BYTES]));
          Set<Byte> seen = ConcurrentHashMap.newKeySet();
          Runnable change =
              () ->
                  writer.write(
                      tx -> {
                        byte[] value = tx.get(plan);
                        seen.add(value[0]++);
                        tx.put(plan, value);
                      });

          // The reader loses a long attempt, so its next one holds a reservation for 10 s.
          AtomicInteger attempts = new AtomicInteger();
          CountDownLatch hasRead = new CountDownLatch(1);
          CountDownLatch hasChanged = new CountDownLatch(1);
          Thread.ofPlatform()
              .start(
                  () ->
                      reader.write(
                          tx -> {
                            tx.create(new byte[] {tx.get(plan)[0]});
                            hasRead.countDown();
                            long millis = attempts.incrementAndGet() == 1 ? 1500 : 10_000;
                            Rig.thrownBy(hasChanged::await);
                            Rig.thrownBy(() -> Thread.sleep(millis));
                          }));
          hasRead.await();
          change.run();
          hasChanged.countDown();
          if (!Rig.within(30, () -> attempts.get() == 2)) {
            throw new IllegalStateException("The reader did not run again");
          }

          seen.clear();
          for (int i = 0; i < CHANGES; i++) {
            Thread.ofPlatform().start(change);
          }
          Rig.expect(
              Rig.within(5, () -> seen.size() == CHANGES),
              "each of " + CHANGES + " changes is made while the reader computes",
              seen.size());
        });
  }
}
