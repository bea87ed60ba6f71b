package dev.keelson.torture.fault;

import dev.keelson.protocol.NodeStatus;
import dev.keelson.torture.history.Event;
import dev.keelson.torture.workload.Cargo;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Some nodes whose disks are a tenth of the others', and how far they fill. */
final class SmallDisks {
  private static final long LIMIT_BYTES = Rig.DISK_LIMIT_BYTES / 10;

  /** A node passes its limit by what it has logged before it notices. */
  private static final long MOST_BYTES = LIMIT_BYTES * 3 / 2;

  /** Long enough for a node to fetch what it had refused, if it does. */
  private static final int LOOKS_WHEN_FULL = 15;

  private static final long LOOK_MILLIS = 200;

  private final Strike.Scene scene;
  private final Rig rig;
  private final List<Integer> nodes;
  private long written;
  private long peakBytes;
  private boolean wasFull;

  /** The time of the last look before a disk was found full. */
  private long roomyUntil;

  /** The shards that have had a replica on a small disk since then. */
  private final Set<Integer> shards = new TreeSet<>();

  SmallDisks(Strike.Scene scene, List<Integer> nodes) {
    this.scene = scene;
    this.rig = scene.rig();
    this.nodes = nodes;
  }

  /** Restarts each node with the small limit, and lets it shed its history. */
  void install() throws IOException, InterruptedException {
    for (int node : nodes) {
      rig.resizeDisk(node, LIMIT_BYTES);
    }
    Rig.await(
        "the small disks to fit their limit",
        () -> usedBytes() <= LIMIT_BYTES ? List.of() : List.of(usedBytes() + " bytes are used"));
  }

  void remove() throws IOException, InterruptedException {
    for (int node : nodes) {
      rig.resizeDisk(node, Rig.DISK_LIMIT_BYTES);
    }
  }

  /**
   * Offers each node twice what a small disk holds, until it is refused, and says what came of it.
   */
  String overfill(Cargo cargo) throws InterruptedException {
    long wanted = 2 * LIMIT_BYTES * rig.members.size() / rig.replication;
    roomyUntil = scene.history().now();
    shards.addAll(shardsOnSmallDisks());
    Set<Integer> everOnSmallDisks = new TreeSet<>(shards);
    for (long offered = 0; offered < wanted; offered += Cargo.LOAD_BYTES) {
      written += cargo.load();
      look();
      everOnSmallDisks.addAll(shards);
      if (wasFull && cargo.findsNoRoom()) {
        break;
      }
    }
    for (int shard : cargo.refusingShards()) {
      if (!everOnSmallDisks.contains(shard)) {
        scene
            .history()
            .add(
                new Event.Incident(
                    "Shard " + shard + " refused to grow, though it is on no small disk"));
      }
    }
    for (int looks = 0; looks < LOOKS_WHEN_FULL; looks++) {
      Thread.sleep(LOOK_MILLIS);
      look();
    }
    String outcome =
        "%d MiB written, up to %d of %d MiB used, %s"
            .formatted(
                written >> 20, peakBytes >> 20, LIMIT_BYTES >> 20, wasFull ? "full" : "never full");
    if (peakBytes > MOST_BYTES) {
      scene.history().add(new Event.Incident("A node went far past its disk's limit: " + outcome));
    }
    return outcome;
  }

  /** Whether what was written can have filled the history's share on the other nodes. */
  boolean hasFilledShares() {
    int others = rig.members.size() - nodes.size();
    return written * Math.min(rig.replication, others) / others > Rig.SHARE_BYTES * 9 / 10;
  }

  /** Waits until no disk is full, and records for how long one was. */
  void awaitRoom() throws InterruptedException {
    Rig.await("the small disks to have room", this::full);
    if (wasFull) {
      Event.Span span = new Event.Span(roomyUntil, scene.history().now());
      shards.addAll(shardsOnSmallDisks());
      shards.forEach(shard -> scene.history().add(new Event.NoGrowth(span, shard)));
    }
  }

  private List<String> full() {
    return nodes.stream()
        .filter(node -> rig.gauge(node, "disk_full") != 0)
        .map(node -> "node " + node + " is full")
        .toList();
  }

  private void look() {
    peakBytes = Math.max(peakBytes, usedBytes());
    long now = scene.history().now();
    wasFull |= !full().isEmpty();
    if (!wasFull) {
      roomyUntil = now;
      shards.clear();
    }
    shards.addAll(shardsOnSmallDisks());
  }

  private List<Integer> shardsOnSmallDisks() {
    return nodes.stream()
        .flatMap(node -> rig.status(node).stream())
        .flatMap(status -> status.shards().stream())
        .filter(
            shard ->
                nodes.contains(shard.moving()) || !Collections.disjoint(nodes, shard.replicas()))
        .map(NodeStatus.Shard::shard)
        .toList();
  }

  /** On the fullest. */
  private long usedBytes() {
    return nodes.stream().mapToLong(node -> rig.gauge(node, "disk_used_bytes")).max().orElse(0);
  }
}
