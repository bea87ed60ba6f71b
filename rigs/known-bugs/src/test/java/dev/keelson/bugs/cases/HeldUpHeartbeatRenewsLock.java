package dev.keelson.bugs.cases;

import dev.keelson.bugs.Cable;
import dev.keelson.bugs.Cluster;
import dev.keelson.bugs.Rig;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import java.nio.file.Path;
import java.util.List;

/** A lock ends within 10 s of its holder's death, though the network holds up a heartbeat. */
final class HeldUpHeartbeatRenewsLock {
  public static void main(String[] args) {
    Rig.race(
        () -> {
          Cable cable = new Cable();
          Cluster cluster = Cluster.behind("a", List.of(cable));
          Database colleague = cluster.connect().raw();
          long id = colleague.update(tx -> tx.create(new byte[1]));
          Process holder =
              Rig.java(
                      Rig.FOLDER,
                      Holder.class.getName(),
                      cluster.address(1),
                      cluster.folder.resolve("admin").toString(),
                      Long.toString(id))
                  .start();
          if (!"locked".equals(holder.inputReader().readLine())) {
            throw new IllegalStateException("The holder got no lock");
          }
          Thread.sleep(2000);

          cable.up.fault = Cable.Fault.HOLD;
          Thread.sleep(1200);
          holder.destroyForcibly().waitFor();
          long died = System.nanoTime();
          Thread.sleep(4300);
          cable.up.fault = Cable.Fault.NONE;

          Rig.within(
              20, () -> Rig.thrownBy(() -> colleague.write(tx -> tx.put(id, new byte[2]))) == null);
          long millis = Rig.millisSince(died);
          Rig.expect(millis <= 10_000, "a colleague can write within 10 s", millis + " ms");
        });
  }

  static final class Holder {
    public static void main(String[] args) throws InterruptedException {
      ClientOptions options = ClientOptions.of(args[0]).withCredentials(Path.of(args[1]));
      try (Database db = Database.connect(options);
          var _ = db.lock(Long.parseLong(args[2]))) {
        System.out.println("locked");
        Thread.sleep(120_000);
      }
    }
  }
}
