package dev.keelson.bugs.cases;

import dev.keelson.bugs.Cluster;
import dev.keelson.bugs.Rig;
import dev.keelson.objects.Keelson;
import java.util.List;

/** A workstation commits nothing to a database that stands behind a revoked node's certificate. */
final class RevocationNeverHeardOf {
  public static void main(String[] args) {
    Rig.run(
        () -> {
          Cluster live = Cluster.local("live", "--tls");
          live.cli("credentials", "issue", "--name", "ann", "--role", "writer");
          live.must("$K credentials revoke node-1 && $K local stop");

          Cluster other = Cluster.init("other", List.of(live.address(1)));
          other.must("cp live/node-1/credentials/*.pem other/node-1/credentials");
          other.must("cp ann/*.pem other/admin");
          var ann = other.start().via(1).withCredentials(Rig.FOLDER.resolve("ann"));
          Object got = Rig.outcome(() -> Rig.cell(Keelson.connect(ann), "lost"));
          Rig.expect(got instanceof Exception, "the revoked node is refused", got);
        });
  }
}
