package dev.keelson.torture.fault;

import dev.keelson.cli.local.LocalCluster;
import dev.keelson.cli.local.LocalSite;
import dev.keelson.protocol.SiteAddress;
import dev.keelson.server.node.net.LoopbackPorts;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A site node and the workstations of two desks in four, all behind a long link. They are that far
 * only during a fault of the site and for a while after it, so that other faults meet both them and
 * the full rate of changes.
 */
final class DistantOffice {
  static final String SITE = "site-far";

  private static final int ONE_WAY_MILLIS = 15;

  /** Small, so that pages move to its disk and back. */
  private static final int HEAP_MEGABYTES = 128;

  private static final Pattern WORKSTATION = Pattern.compile("w(\\d+)\\.\\d+");

  private static final Duration STAY = Duration.ofSeconds(15);

  private volatile long awayUntilNanos = System.nanoTime();

  void moveAway() {
    awayUntilNanos = System.nanoTime() + Duration.ofDays(1).toNanos();
  }

  void comeBackLater() {
    awayUntilNanos = System.nanoTime() + STAY.toNanos();
  }

  static boolean includes(String party) {
    Matcher name = WORKSTATION.matcher(party);
    return party.equals(SITE)
        || (name.matches() && Set.of(1, 2).contains(Integer.parseInt(name.group(1)) % 4));
  }

  /** Whether bytes between these parties cross the office's link. */
  static boolean crosses(String from, String to) {
    return includes(from) != includes(to);
  }

  /** Starts the site node. */
  LocalSite open(LocalCluster cluster, Network network) throws IOException {
    var _ =
        network.disturb(
            (from, to) -> System.nanoTime() - awayUntilNanos < 0 && crosses(from, to),
            new Network.Effect.Late(ONE_WAY_MILLIS, 100));
    String listen = LoopbackPorts.reserve();
    return new LocalSite(
        cluster.folder(),
        cluster.clientOptions().withName("operator"),
        new SiteAddress(SITE, network.proxy(listen, SITE)),
        listen,
        LocalCluster.Spec.of(1).withHeapMegabytes(HEAP_MEGABYTES));
  }
}
