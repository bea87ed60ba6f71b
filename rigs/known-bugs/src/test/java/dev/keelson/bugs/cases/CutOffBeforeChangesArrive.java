package dev.keelson.bugs.cases;

import dev.keelson.bugs.Cable;
import dev.keelson.bugs.Cluster;
import dev.keelson.bugs.Rig;
import dev.keelson.client.Database;
import java.util.List;
import java.util.Random;

/** A laptop that commits while a colleague's large change is on its way still has a whole view. */
final class CutOffBeforeChangesArrive {
  public static void main(String[] args) {
    Rig.race(
        () -> {
          Cable cable = new Cable();
          Cluster cluster = Cluster.behind("a", List.of(cable));
          Database colleague = cluster.connect().raw();
          long mesh = colleague.update(tx -> tx.createApart(noise(1)));
          long note = colleague.update(tx -> tx.createApart(new byte[1]));
          Database laptop =
              Database.connect(cluster.via(1).withCacheFile(Rig.FOLDER.resolve("cache")));
          laptop.read(view -> view.getMany(new long[] {mesh, note}));

          cable.down.bytesASecond = 400_000;
          colleague.write(tx -> tx.overwrite(mesh, noise(2)));
          laptop.write(tx -> tx.put(note, new byte[2]));
          cable.down.fault = Cable.Fault.LOSE;

          Object length = Rig.outcome(() -> laptop.offline().get(mesh).length);
          Rig.expect(length instanceof Integer, "the mesh can be read offline", length);
        });
  }

  private static byte[] noise(long seed) {
    byte[] bytes = new byte[8 << 20];
    new Random(seed).nextBytes(bytes);
    return bytes;
  }
}
