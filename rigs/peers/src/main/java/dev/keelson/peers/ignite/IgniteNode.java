package dev.keelson.peers.ignite;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import org.apache.ignite.Ignition;
import org.apache.ignite.configuration.DataRegionConfiguration;
import org.apache.ignite.configuration.DataStorageConfiguration;
import org.apache.ignite.configuration.IgniteConfiguration;
import org.apache.ignite.configuration.WALMode;
import org.apache.ignite.logger.NullLogger;
import org.apache.ignite.spi.communication.tcp.TcpCommunicationSpi;
import org.apache.ignite.spi.discovery.tcp.TcpDiscoverySpi;
import org.apache.ignite.spi.discovery.tcp.ipfinder.vm.TcpDiscoveryVmIpFinder;

/** An Ignite server, which ends when its parent closes its input. */
public final class IgniteNode {
  static final String READY = "The node has joined";

  private IgniteNode() {}

  /** Takes its folder, its discovery port, its megabytes of pages, and all nodes' addresses. */
  public static void main(String[] arguments) throws IOException {
    IgniteConfiguration configuration =
        onLoopback(Path.of(arguments[0]), List.of(arguments[3].split(",", -1)));
    ((TcpDiscoverySpi) configuration.getDiscoverySpi())
        .setLocalPort(Integer.parseInt(arguments[1]))
        .setLocalPortRange(0);
    var pages =
        new DataRegionConfiguration()
            .setPersistenceEnabled(true)
            .setMaxSize(Long.parseLong(arguments[2]) << 20);
    var storage =
        new DataStorageConfiguration()
            .setWalMode(WALMode.FSYNC)
            .setDefaultDataRegionConfiguration(pages);
    // The same path for both turns off the copying of finished segments to an archive.
    storage.setWalPath("wal").setWalArchivePath("wal").setMaxWalArchiveSize(4L << 30);
    Ignition.start(configuration.setDataStorageConfiguration(storage));
    System.out.println(READY);
    System.in.transferTo(OutputStream.nullOutputStream());
    Runtime.getRuntime().halt(0);
  }

  /** No multicast, no connectors, and no address but loopback. */
  static IgniteConfiguration onLoopback(Path folder, List<String> nodes) {
    var finder = new TcpDiscoveryVmIpFinder().setAddresses(nodes);
    return new IgniteConfiguration()
        .setLocalHost("127.0.0.1")
        .setDiscoverySpi(new TcpDiscoverySpi().setIpFinder(finder))
        .setCommunicationSpi(new TcpCommunicationSpi())
        .setConnectorConfiguration(null)
        .setClientConnectorConfiguration(null)
        .setIgniteHome(folder.getParent() == null ? null : folder.getParent().toString())
        .setWorkDirectory(folder.toString())
        .setFailureDetectionTimeout(60_000)
        .setMetricsLogFrequency(0)
        .setGridLogger(new NullLogger());
  }
}
