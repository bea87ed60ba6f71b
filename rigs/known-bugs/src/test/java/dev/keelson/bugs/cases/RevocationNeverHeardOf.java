package dev.keelson.bugs.cases;

import dev.keelson.bugs.Cluster;
import dev.keelson.bugs.Rig;
import dev.keelson.objects.Keelson;

/** A workstation commits nothing to a database that stands behind a revoked node's certificate. */
final class RevocationNeverHeardOf {
  public static void main(String[] args) {
    Rig.run(
        () -> {
          Cluster live = Cluster.local("live", "--tls");
          live.cli("credentials", "issue", "--name", "ann", "--role", "writer");
          live.must("$K local stop && cp -a live stolen");
          live.start().must("$K credentials revoke node-1 && $K local stop");

          live.must("rm -r live && mv stolen live");
          var ann = live.start().via(1).withCredentials(Rig.FOLDER.resolve("ann"));
          Object got = Rig.outcome(() -> Rig.cell(Keelson.connect(ann), "lost"));
          Rig.expect(got instanceof Exception, "the revoked node is refused", got);
        });
  }
}
