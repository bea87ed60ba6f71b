package dev.keelson.bugs.fixed;

import dev.keelson.bugs.Cluster;
import dev.keelson.bugs.Rig;
import dev.keelson.objects.Keelson;
import java.util.List;

/**
 * A database that was declared gone, and the restore that replaced it, do not both take commits.
 */
final class OriginalReturnsWithinReach {
  public static void main(String[] args) {
    Rig.run(
        () -> {
          Cluster original = Cluster.init("a", List.of("127.0.0.1:" + Rig.freePort())).start();
          original.must("$K backup a.backup && $K local stop");
          Cluster restored =
              Cluster.init("b", List.of("127.0.0.1:" + Rig.freePort()), "--authority-from", "a");
          restored.start().cli("restore", "--promote", "--unreached-are-gone", "a.backup");
          Rig.cell(Keelson.connect(restored.via(2)), "in the restore");

          Object got = Rig.outcome(() -> Rig.cell(original.start().connect(), "in the original"));
          Rig.expect(got instanceof Exception, "the original takes no commit", got);
        });
  }
}
