package dev.keelson.torture.fault;

import dev.keelson.protocol.NodeStatus;
import dev.keelson.torture.history.Event;
import dev.keelson.torture.history.HistoryFile;
import dev.keelson.torture.workload.Cargo;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** Some nodes whose disks are a tenth of the others', and how far they fill. */
final class SmallDisks {
  private static final long LIMIT_BYTES = Rig.DISK_LIMIT_BYTES / 10;

  /** A node passes its limit by what it has logged before it notices. */
  private static final long MOST_BYTES = LIMIT_BYTES * 3 / 2;

  /** Long enough for a node to fetch what it had refused, if it does. */
  private static final int LOOKS_WHEN_FULL = 15;

  private static final long LOOK_MILLIS = 200;

  /** A node's gauges may be this old. */
  private static final long GAUGE_AGE_MICROS = 100_000;

  private final Strike.Scene scene;
  private final Rig rig;
  private final List<Integer> nodes;
  private long written;
  private final Thread watcher = Thread.ofPlatform().daemon().unstarted(this::watch);
  private volatile boolean isWatchOver;

  // Only the watcher writes these.
  private final AtomicLong peakBytes = new AtomicLong();
  private volatile boolean wasFull;

  /** The shards that have had a replica on a full disk. */
  private final Set<Integer> everFull = ConcurrentHashMap.newKeySet();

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

  /** Offers each node twice what a small disk holds, and says what came of it. */
  String overfill(Cargo cargo) throws InterruptedException {
    long wanted = 2 * LIMIT_BYTES * rig.members.size() / rig.replication;
    watcher.start();
    for (long offered = 0; offered < wanted; offered += Cargo.LOAD_BYTES) {
      written += cargo.load();
    }
    Thread.sleep(LOOKS_WHEN_FULL * LOOK_MILLIS);
    for (int shard : cargo.refusingShards()) {
      if (!everFull.contains(shard)) {
        scene
            .history()
            .add(
                new Event.Incident(
                    "Shard " + shard + " refused to grow, though it was on no full disk"));
      }
    }
    String outcome =
        "%d MiB written, up to %d of %d MiB used, %s"
            .formatted(
                written >> 20,
                peakBytes.get() >> 20,
                LIMIT_BYTES >> 20,
                wasFull ? "full" : "never full");
    if (peakBytes.get() > MOST_BYTES) {
      scene.history().add(new Event.Incident("A node went far past its disk's limit: " + outcome));
    }
    return outcome;
  }

  /** Whether what was written can have filled the history's share on the other nodes. */
  boolean hasFilledShares() {
    int others = rig.members.size() - nodes.size();
    return written * Math.min(rig.replication, others) / others > Rig.SHARE_BYTES * 9 / 10;
  }

  void awaitRoom() throws InterruptedException {
    Rig.await("the small disks to have room", this::full);
  }

  /** From now on no refusal is excused. */
  void stopWatching() throws InterruptedException {
    isWatchOver = true;
    watcher.join();
  }

  private List<String> full() {
    return nodes.stream()
        .filter(node -> rig.gauge(node, "disk_full") != 0)
        .map(node -> "node " + node + " is full")
        .toList();
  }

  /** Records when each shard is on a full disk. A node that does not answer counts as unchanged. */
  private void watch() {
    HistoryFile history = scene.history();
    FullShards spans = new FullShards(history.now(), history::add);
    Map<Integer, NodeStatus> latest = new HashMap<>();
    while (!isWatchOver) {
      long from = history.now() - GAUGE_AGE_MICROS;
      nodes.forEach(node -> rig.status(node).ifPresent(status -> latest.put(node, status)));
      Set<Integer> full = new TreeSet<>();
      latest.forEach(
          (node, status) -> {
            peakBytes.accumulateAndGet(Rig.gauge(status, "disk_used_bytes"), Math::max);
            if (Rig.gauge(status, "disk_full") != 0) {
              wasFull = true;
              full.addAll(shardsOn(node, status));
            }
          });
      everFull.addAll(full);
      spans.onLook(new Event.Span(from, history.now()), full);
      LockSupport.parkNanos(LOOK_MILLIS * 1_000_000);
    }
    spans.onLook(new Event.Span(history.now(), history.now()), Set.of());
  }

  private static List<Integer> shardsOn(int node, NodeStatus status) {
    return status.shards().stream()
        .filter(shard -> shard.moving() == node || shard.replicas().contains(node))
        .map(NodeStatus.Shard::shard)
        .toList();
  }

  /** On the fullest. */
  private long usedBytes() {
    return nodes.stream().mapToLong(node -> rig.gauge(node, "disk_used_bytes")).max().orElse(0);
  }
}
