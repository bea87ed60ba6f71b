package dev.keelson.bugs.fixed;

import dev.keelson.bugs.Cable;
import dev.keelson.bugs.Cluster;
import dev.keelson.bugs.Rig;
import dev.keelson.client.Database;
import java.time.Duration;
import java.util.List;
import java.util.Random;

/** A lock outlasts an upload of 9 s, on a link where a new connection then takes 5 s to open. */
final class UploadOnACloggedLinkLosesLock {
  public static void main(String[] args) {
    Rig.run(
        () -> {
          Cable cable = new Cable();
          Database db = Cluster.behind("a", List.of(cable)).connect().raw();
          long id = db.update(tx -> tx.create(new byte[1]));
          byte[] value = new byte[900_000];
          new Random(1).nextBytes(value);

          try (var _ = db.lock(id)) {
            cable.up.bytesASecond = 100_000;
            cable.connecting = Duration.ofSeconds(5);
            Throwable thrown = Rig.thrownBy(() -> db.write(tx -> tx.put(id, value)));
            Rig.expect(thrown == null, "the holder's commit succeeds", thrown);
          }
        });
  }
}
