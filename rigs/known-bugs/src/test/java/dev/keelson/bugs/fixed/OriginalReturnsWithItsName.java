package dev.keelson.bugs.fixed;

import dev.keelson.bugs.Cluster;
import dev.keelson.bugs.Rig;
import dev.keelson.objects.Keelson;
import java.util.List;

/** An original whose name did not resolve while it was down takes no commit once it is back. */
final class OriginalReturnsWithItsName {
  public static void main(String[] args) {
    Rig.run(
        () -> {
          int port = Rig.freePort();
          Rig.hosts(Rig.FOLDER, "nodes", "127.0.0.1 old.test");
          Cluster original = Cluster.init("a", List.of("old.test:" + port)).start();
          original.must("$K backup a.backup && $K local stop");
          Rig.hosts(Rig.FOLDER, "nodes");
          Cluster restored =
              Cluster.init("b", List.of("127.0.0.1:" + Rig.freePort()), "--authority-from", "a");
          restored.start().cli("restore", "--promote", "--unreached-are-gone", "a.backup");
          // A new process has only just found that the name is unknown.
          restored.must("$K local stop");
          Rig.cell(Keelson.connect(restored.start().via(2)), "in the restore");

          Rig.hosts(Rig.FOLDER, "nodes", "127.0.0.1 old.test");
          Object got =
              Rig.outcome(
                  () ->
                      Rig.cell(
                          Keelson.connect(original.start().at("127.0.0.1:" + port)),
                          "in the original"));
          Rig.expect(got instanceof Exception, "the original takes no commit", got);
        });
  }
}
