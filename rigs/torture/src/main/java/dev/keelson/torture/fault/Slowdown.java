package dev.keelson.torture.fault;

import dev.keelson.cli.local.LocalCluster;
import dev.keelson.server.node.disk.wal.FsyncDelay;
import dev.keelson.torture.fault.Network.Effect;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Locale;

/** The ways in which a node's machine can be slow and yet up. */
public enum Slowdown {
  /** All that it sends is 30 ms late. */
  NETWORK,
  /** One in fifty of the pieces that it sends waits 200 ms, as if TCP had to send it again. */
  LOSS,
  /** It runs for 10 ms in every 100. */
  CPU,
  /**
   * It loses a third of its time, in bursts of 1 to 15 ms, as a virtual machine does to its host.
   */
  STEAL,
  /** Its log's fsyncs take 100 ms longer. */
  FSYNC,
  /** Its log's fsync does not return. */
  HUNG_DISK,
  FREEZE,
  /** Nothing passes to it or from it, and no connection closes. */
  CUT_OFF;

  /** What a cluster's nodes must be started with for their disks to be slowed. */
  public static String jvmOption(Path clusterFolder) {
    return "-D" + FsyncDelay.PROPERTY + "=" + clusterFolder.toAbsolutePath();
  }

  /** Whether the nodes must be behind a {@link Network}'s proxies. */
  public boolean needsProxies() {
    return this == NETWORK || this == LOSS || this == CUT_OFF;
  }

  public String label() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** Slows a node down for so long, and returns once that is over. */
  public void inflict(LocalCluster cluster, Network network, int node, long millis)
      throws IOException, InterruptedException {
    long pid = cluster.pid(node);
    switch (this) {
      case NETWORK -> delay(network, node, new Effect.Late(30, 100), millis);
      case LOSS -> delay(network, node, new Effect.Late(200, 2), millis);
      case CPU -> Signals.throttle(pid, millis);
      case STEAL -> Signals.steal(pid, millis);
      case FSYNC -> brake(cluster, pid, 100, millis);
      case HUNG_DISK -> brake(cluster, pid, Long.MAX_VALUE, millis);
      case FREEZE -> Signals.freeze(pid, millis);
      case CUT_OFF -> cutOff(network, node, millis);
    }
  }

  private static void delay(Network network, int node, Effect effect, long millis)
      throws InterruptedException {
    String sender = Network.node(node);
    try (Network.Rule _ = network.disturb((from, _) -> from.equals(sender), effect)) {
      Thread.sleep(millis);
    }
  }

  private static void cutOff(Network network, int node, long millis) throws InterruptedException {
    String name = Network.node(node);
    try (Network.Rule _ =
        network.disturb((from, to) -> from.equals(name) || to.equals(name), new Effect.Hold())) {
      Thread.sleep(millis);
    }
  }

  private static void brake(LocalCluster cluster, long pid, long fsyncMillis, long millis)
      throws IOException, InterruptedException {
    Path file = cluster.folder().path().resolve(Long.toString(pid));
    Path draft = Files.writeString(file.resolveSibling(pid + ".new"), Long.toString(fsyncMillis));
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    try {
      Thread.sleep(millis);
    } finally {
      Files.delete(file);
    }
  }
}
