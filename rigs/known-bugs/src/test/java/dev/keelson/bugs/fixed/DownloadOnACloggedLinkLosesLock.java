package dev.keelson.bugs.fixed;

import dev.keelson.bugs.Cable;
import dev.keelson.bugs.Cluster;
import dev.keelson.bugs.Rig;
import dev.keelson.client.Checkout;
import dev.keelson.client.Database;
import java.time.Duration;
import java.util.List;
import java.util.Random;

/** A lock outlasts a download of 12 s, on a link where no new connection opens meanwhile. */
final class DownloadOnACloggedLinkLosesLock {
  public static void main(String[] args) {
    Rig.run(
        () -> {
          Cable cable = new Cable();
          Cluster cluster = Cluster.behind("a", List.of(cable));
          byte[] value = new byte[1_200_000];
          new Random(1).nextBytes(value);
          long mesh = cluster.connect().raw().update(tx -> tx.create(value));
          Database db = cluster.connect().raw();
          long id = db.update(tx -> tx.create(new byte[1]));

          try (Checkout checkout = db.lock(id)) {
            cable.down.bytesASecond = 100_000;
            cable.connecting = Duration.ofSeconds(60);
            db.read(view -> view.get(mesh));
            Rig.expect(checkout.isHeld(), "the lock is held", "it has expired");
          }
        });
  }
}
