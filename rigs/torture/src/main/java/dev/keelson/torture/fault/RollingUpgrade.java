package dev.keelson.torture.fault;

import dev.keelson.client.KeelsonException;
import dev.keelson.torture.upgrade.NextRelease;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Takes the cluster to the {@link NextRelease} over several episodes, while the workstations stay
 * as they are. The first leaves the nodes mixed, for the other faults to strike.
 */
final class RollingUpgrade {
  private static final String THIS_RELEASE = System.getProperty("java.class.path");

  private final Rig rig;
  private final Set<Integer> upgraded = new HashSet<>();
  private @Nullable NextRelease next;
  private boolean finished;

  RollingUpgrade(Rig rig) {
    this.rig = rig;
  }

  /** Restarts nodes one at a time, in this order. Returns what it did. */
  String advance(List<Integer> nodes, RandomGenerator random)
      throws IOException, InterruptedException {
    boolean isFirst = next == null;
    NextRelease release = next == null ? NextRelease.build(rig.folder.resolve("next")) : next;
    next = release;
    if (finished) {
      tryGoingBack(nodes.getFirst(), release);
      return "refused to go back";
    }
    for (int node : nodes) {
      if (upgraded.add(node)) {
        restart(node, release.classPath(), random);
      }
    }
    if (!isFirst && random.nextBoolean()) {
      Rig.insist(rig.admin::finishUpgrade);
      finished = true;
      Rig.await("the new log command to be used", () -> withoutBeats(nodes));
      return "finished";
    }
    List<Integer> back = nodes.subList(0, random.nextInt(1, nodes.size()));
    for (int node : back) {
      upgraded.remove(node);
      restart(node, THIS_RELEASE, random);
    }
    try {
      rig.admin.finishUpgrade();
    } catch (KeelsonException refused) {
      return "then back on " + back;
    }
    throw new Rig.StuckException("The upgrade was finished, though nodes " + back + " went back");
  }

  /** Before a new node starts. */
  void equip(int node) {
    if (finished && next != null) {
      rig.cluster.useClassPath(node, next.classPath());
    }
  }

  private void restart(int node, String classPath, RandomGenerator random)
      throws InterruptedException {
    if (random.nextBoolean()) {
      rig.cluster.stop(node);
    } else {
      rig.cluster.kill(node);
    }
    rig.cluster.useClassPath(node, classPath);
    rig.cluster.start(node);
    rig.awaitWhole();
  }

  private void tryGoingBack(int node, NextRelease release) throws InterruptedException {
    rig.cluster.stop(node);
    rig.cluster.useClassPath(node, THIS_RELEASE);
    rig.cluster.start(node);
    Rig.await(
        "the old release to refuse",
        () -> rig.cluster.isRunning(node) ? List.of("it runs") : List.of());
    rig.cluster.useClassPath(node, release.classPath());
    rig.cluster.start(node);
  }

  private List<String> withoutBeats(List<Integer> nodes) {
    return nodes.stream()
        .filter(node -> rig.gauge(node, NextRelease.BEATS) == 0)
        .map(Network::node)
        .toList();
  }
}
