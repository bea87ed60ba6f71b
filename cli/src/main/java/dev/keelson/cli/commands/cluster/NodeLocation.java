package dev.keelson.cli.commands.cluster;

import dev.keelson.server.node.NodeConfig;
import dev.keelson.server.node.disk.HistoryLimits;
import dev.keelson.server.node.net.Addresses;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import org.bouncycastle.util.IPAddress;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Where a node is to run, written {@code host:port} or {@code host:port/zone}. */
public record NodeLocation(String address, String zone) {
  static final String LABEL = "HOST:PORT[/ZONE]";

  static final class Converter implements ITypeConverter<NodeLocation> {
    @Override
    public NodeLocation convert(String text) {
      int slash = text.indexOf('/');
      NodeLocation location =
          slash < 0
              ? new NodeLocation(text, "")
              : new NodeLocation(text.substring(0, slash), text.substring(slash + 1));
      try {
        if (Addresses.isWildcard(location.address)) {
          throw new TypeConversionException(
              location.address + " is no address that others can call");
        }
      } catch (IllegalArgumentException e) {
        throw new TypeConversionException("'" + text + "' is not " + LABEL);
      }
      return location;
    }
  }

  /** Whether that is this address, however it is spelled. */
  boolean isAt(String other) {
    return Addresses.canonical(address).equals(Addresses.canonical(other));
  }

  /**
   * A node that is known by a host name listens on every interface, since a machine often resolves
   * its own name to loopback.
   */
  String listen() {
    InetSocketAddress parsed = Addresses.parse(address);
    String host = Addresses.canonicalHost(parsed.getHostString());
    boolean exact = IPAddress.isValid(host) || host.equals("localhost");
    return exact ? address : "0.0.0.0:" + parsed.getPort();
  }

  /** The settings of a node here. */
  public NodeConfig config(int node, Path data, long database) {
    return new NodeConfig(
        node,
        listen(),
        address,
        data,
        null,
        NodeConfig.NO_DISK_LIMIT,
        database,
        HistoryLimits.DEFAULT);
  }
}
