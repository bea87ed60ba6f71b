package dev.keelson.torture.fault;

import dev.keelson.cli.LocalCluster;
import dev.keelson.cli.LocalSite;
import dev.keelson.protocol.SiteAddress;
import dev.keelson.server.node.net.LoopbackPorts;
import java.io.IOException;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A site node and the workstations of two desks in four, all behind a long link. */
final class DistantOffice {
  static final String SITE = "site-far";

  private static final int ONE_WAY_MILLIS = 15;

  /** Small, so that pages move to its disk and back. */
  private static final int HEAP_MEGABYTES = 128;

  private static final Pattern WORKSTATION = Pattern.compile("w(\\d+)\\.\\d+");

  private DistantOffice() {}

  static boolean includes(String party) {
    Matcher name = WORKSTATION.matcher(party);
    return party.equals(SITE)
        || (name.matches() && Set.of(1, 2).contains(Integer.parseInt(name.group(1)) % 4));
  }

  /** Whether bytes between these parties cross the office's link. */
  static boolean crosses(String from, String to) {
    return includes(from) != includes(to);
  }

  /** Moves the office away for good, and starts its site node. */
  static LocalSite open(LocalCluster cluster, Network network) throws IOException {
    var _ = network.disturb(DistantOffice::crosses, new Network.Effect.Late(ONE_WAY_MILLIS, 100));
    String listen = LoopbackPorts.reserve();
    return new LocalSite(
        cluster.folder(),
        cluster.clientOptions().withName("operator"),
        new SiteAddress(SITE, network.proxy(listen, SITE)),
        listen,
        LocalCluster.Spec.of(1).withHeapMegabytes(HEAP_MEGABYTES));
  }
}
