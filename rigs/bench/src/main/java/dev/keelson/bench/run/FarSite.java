package dev.keelson.bench.run;

import dev.keelson.bench.keelson.KeelsonStore;
import dev.keelson.bench.link.LongLink;
import dev.keelson.bench.store.Endpoint;
import dev.keelson.cli.deploy.ClusterFolder;
import dev.keelson.cli.deploy.FileTrees;
import dev.keelson.cli.local.LocalCluster;
import dev.keelson.cli.local.LocalSite;
import dev.keelson.client.Admin;
import dev.keelson.client.ClientOptions;
import dev.keelson.protocol.SiteAddress;
import dev.keelson.server.node.net.Addresses;
import dev.keelson.server.node.net.LoopbackPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;

/** The site node of this machine's far engineers. It is added to the cluster for one run. */
public final class FarSite implements AutoCloseable {
  /** Nearer workstations do not look for a site node. */
  public static final int LEAST_ROUND_TRIP_MILLIS = 20;

  private static final int HEAP_MEGABYTES = 1024;

  /** Half of the heap is for pages, so this holds a home of twice the usual size. */
  private static final int MEGABYTES_A_WORKSTATION = 12;

  private static final Duration PATIENCE = Duration.ofMinutes(3);

  private final ClientOptions cluster;
  private final Path folder;
  private final LocalSite site;
  private final int workstations;

  /**
   * With TLS, the credentials must be an admin's, in a copy of the folder that has the authority.
   */
  FarSite(Endpoint endpoint, LongLink link, int workstations) throws IOException {
    this.cluster = KeelsonStore.options(endpoint);
    this.workstations = workstations;
    ClusterFolder home =
        cluster.credentials() != null
            ? ClusterFolder.around(cluster.credentials())
            : new ClusterFolder(Path.of(System.getProperty("java.io.tmpdir")));
    if (cluster.credentials() != null) {
      home.requireSecured();
    }
    String name = SiteAddress.PREFIX + "bench-" + UUID.randomUUID().toString().substring(0, 8);
    String address = LoopbackPorts.reserve();
    link.setSitePort(Addresses.parse(address).getPort());
    LocalCluster.Spec process =
        LocalCluster.Spec.of(1)
            .withHeapMegabytes(HEAP_MEGABYTES + MEGABYTES_A_WORKSTATION * workstations)
            .withJvmOptions(link.jvmOptions());
    this.folder = home.path().resolve(name);
    this.site = new LocalSite(home, cluster, new SiteAddress(name, address), address, process);
    site.awaitReady(0, PATIENCE);
  }

  void awaitWorkstations() {
    site.awaitReady(workstations, PATIENCE);
  }

  @Override
  public void close() throws IOException {
    site.close();
    if (Files.exists(folder)) {
      FileTrees.delete(folder);
      try (Admin admin = Admin.connect(cluster)) {
        admin.revoke(site.address().name());
      }
    }
  }
}
