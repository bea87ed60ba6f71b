package dev.keelson.cli.local;

import dev.keelson.cli.console.CommandException;
import dev.keelson.cli.console.SiteSurvey;
import dev.keelson.cli.console.Waiting;
import dev.keelson.cli.deploy.ClusterFolder;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.protocol.SiteAddress;
import dev.keelson.server.node.health.SiteStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** A site node's process on this machine, which ends when this process does. */
public final class LocalSite implements AutoCloseable {
  private final SiteAddress address;
  private final ClientOptions cluster;
  private final NodeProcess process;
  private final LocalCluster.Spec spec;

  /**
   * Adds a site node to a running cluster, and starts it.
   *
   * @param spec only how to run a process counts
   */
  public LocalSite(
      ClusterFolder folder,
      ClientOptions cluster,
      SiteAddress address,
      String listen,
      LocalCluster.Spec spec)
      throws IOException {
    this.address = address;
    this.cluster = cluster;
    this.spec = spec;
    this.process =
        new NodeProcess(
            folder.addSite(address.name(), address.group(), listen, cluster.addresses()));
    try (AdminClient admin = AdminClient.connect(cluster)) {
      admin.addSite(address);
    }
    start();
  }

  public SiteAddress address() {
    return address;
  }

  /** Starts it unless it is running, without waiting for it. */
  public void start() {
    try {
      process.start(spec);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Waits until it is up, with at least so many workstations. */
  public void awaitReady(int workstations, Duration timeout) {
    try (AdminClient admin = AdminClient.connect(cluster)) {
      BooleanSupplier isReady =
          () -> {
            SiteStatus status = SiteSurvey.of(admin, address);
            return status.isUp() && status.report().workstations() >= workstations;
          };
      if (!Waiting.until(timeout, isReady)) {
        throw new CommandException(
            "Not ready: " + SiteSurvey.of(admin, address) + ". " + process.lastWords());
      }
    }
  }

  /** The process id, if it is running. */
  public Optional<Long> pid() {
    return process.running().map(ProcessHandle::pid);
  }

  public Path logFile() {
    return process.log();
  }

  /** Kills it at once, and waits until it is gone. It can be started again. */
  @Override
  public void close() {
    process.kill();
  }
}
