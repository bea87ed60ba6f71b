package dev.keelson.audit.cluster;

import dev.keelson.audit.load.Desk;
import dev.keelson.audit.record.Rule;
import dev.keelson.client.AccessDeniedException;
import dev.keelson.client.Database;
import dev.keelson.torture.upgrade.NextRelease;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Runs two releases side by side, and tries what the docs say that each may and may not do. */
public final class Releases {
  private final Cluster cluster;
  private final String earlier;
  private final String next;
  private boolean isFinished;

  private Releases(Cluster cluster, String earlier, String next) {
    this.cluster = cluster;
    this.earlier = earlier;
    this.next = next;
  }

  /** Two of the desks run the next release from the start, and so does node 2. */
  public static Releases withNext(Cluster cluster) throws IOException, InterruptedException {
    String next = NextRelease.build(cluster.folder.resolve("next")).classPath();
    cluster.processes.install(Desk.LARGE.label(), next);
    cluster.processes.install(Desk.FAR.label(), next);
    Releases releases = new Releases(cluster, Jvm.THIS_RELEASE, next);
    releases.swap(Cluster.nodeName(2));
    return releases;
  }

  /**
   * Founds the cluster with the previous release, whose jars and audit are in this folder. Half of
   * the desks stay with that release.
   */
  public static Releases foundWithPrevious(Cluster cluster, int size, Path jars)
      throws IOException, InterruptedException {
    String previous = jars.toAbsolutePath() + "/*";
    Stream.of(
            Stream.of(Cluster.ADMIN, Cluster.SITE),
            IntStream.rangeClosed(1, size).mapToObj(Cluster::nodeName),
            Stream.of(Desk.MANY, Desk.HASTY, Desk.FARFILE, Desk.FARDESIGNER).map(Desk::label))
        .flatMap(parties -> parties)
        .forEach(party -> cluster.processes.install(party, previous));
    cluster.found(size);
    cluster.addSite();
    cluster.processes.install(Cluster.ADMIN, Jvm.THIS_RELEASE);
    return new Releases(cluster, previous, Jvm.THIS_RELEASE);
  }

  /**
   * Takes a node and the site node forward or back. Once the upgrade is finished, the node must
   * refuse to go back.
   */
  void swap(String node) throws IOException, InterruptedException {
    if (isFinished) {
      cluster.processes.kill(node);
      cluster.processes.install(node, earlier);
      Process old = cluster.start(node);
      expect(old.waitFor(30, TimeUnit.SECONDS) && old.exitValue() != 0, "old_node_refused");
      install(node, next);
    } else {
      // The nodes stay mixed.
      boolean isAlone =
          cluster.nodes.stream().filter(other -> runsNext(other) == runsNext(node)).count() == 1;
      if (isAlone) {
        toggle(
            cluster.nodes.stream().filter(other -> !other.equals(node)).findFirst().orElseThrow());
      }
      toggle(node);
      expect(!cluster.run("upgrade", "finish"), "early_finish_refused");
    }
    toggle(Cluster.SITE);
  }

  void finish() throws IOException, InterruptedException {
    for (String node : cluster.nodes) {
      if (!runsNext(node)) {
        install(node, next);
      }
    }
    expect(cluster.run("upgrade", "finish"), "upgrade_finished");
    isFinished = true;
    cluster.awaitHealth();
    swap(cluster.leader());
  }

  /** Shuts out this release's clients, and lets them in again. Needs a finished upgrade. */
  public void tryFloor() throws IOException, InterruptedException {
    cluster.processes.install(Cluster.ADMIN, next);
    try (Database old = Database.connect(cluster.adminOptions())) {
      cluster.must(
          "upgrade",
          "oldest-client",
          NextRelease.NUMBER.major() + "." + NextRelease.NUMBER.minor());
      expect(cluster.run("log"), "new_client_served");
      try {
        old.write(tx -> tx.create(new byte[1]));
        expect(false, "old_client_refused");
      } catch (AccessDeniedException e) {
        expect(
            String.valueOf(e.getMessage()).contains(NextRelease.NUMBER.toString()),
            "old_client_refused");
      }
    }
    cluster.must("upgrade", "oldest-client", "0.0");
    cluster.processes.install(Cluster.ADMIN, Jvm.THIS_RELEASE);
    expect(cluster.run("log"), "floor_lifted");
  }

  /** A client of 0.5.0, whose jars are in this folder, must be told why it is refused. */
  public void tryEarlierRelease(Path jars) throws IOException {
    cluster.processes.install(Cluster.ADMIN, jars.toAbsolutePath() + "/*");
    String printed = cluster.output("log");
    System.out.print("0.5.0 is told: " + printed);
    expect(printed.contains("protocol") || printed.contains("release"), "earlier_release_refused");
    cluster.processes.install(Cluster.ADMIN, Jvm.THIS_RELEASE);
  }

  private boolean runsNext(String server) {
    return cluster.processes.classPathOf(server).equals(next);
  }

  private void toggle(String server) throws IOException, InterruptedException {
    install(server, runsNext(server) ? earlier : next);
  }

  private void install(String server, String classPath) throws IOException, InterruptedException {
    cluster.processes.install(server, classPath);
    cluster.restart(server);
    cluster.awaitHealth();
  }

  private void expect(boolean holds, String counter) {
    cluster.tape.require(holds, Rule.RELEASES_MIX, "not " + counter);
    cluster.tape.count(counter);
  }
}
