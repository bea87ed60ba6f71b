package dev.keelson.bugs.cases;

import dev.keelson.bugs.Cluster;
import dev.keelson.bugs.Rig;
import dev.keelson.client.ClientOptions;
import dev.keelson.objects.Keelson;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** What revoked nodes have told a workstation does not keep it from the good ones. */
final class RevokedNodesSpeakFirst {
  public static void main(String[] args) {
    Rig.run(
        () -> {
          Cluster live = Cluster.init("live", List.of(address())).start();
          live.cli("credentials", "issue", "--name", "ann", "--role", "writer");
          Cluster other =
              Cluster.init(
                  "other", List.of(address(), address()), "--authority-from", "live", "--empty");
          live.cli("credentials", "revoke", "node-2", "--unlisted");
          live.cli("credentials", "revoke", "node-3", "--unlisted");
          other.start().cli("credentials", "revoke", "node-1", "--unlisted");

          Path ann = Rig.FOLDER.resolve("ann");
          Keelson.connect(other.at(other.address(2), other.address(3)).withCredentials(ann))
              .close();
          other.cli("local", "stop");

          ClientOptions good = live.via(1).withCredentials(ann).withTimeout(Duration.ofSeconds(10));
          Object got = Rig.outcome(() -> Rig.cell(Keelson.connect(good), "kept"));
          Rig.expect(!(got instanceof Exception), "the good node is used", got);
        });
  }

  private static String address() {
    return "127.0.0.1:" + Rig.freePort();
  }
}
