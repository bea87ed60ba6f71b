package dev.keelson.torture.mirror;

import dev.keelson.client.ClientStats;
import dev.keelson.protocol.TakeOver;
import dev.keelson.torture.fault.Disks;
import dev.keelson.torture.fault.Network;
import dev.keelson.torture.fault.Network.Effect;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Gives a cluster under load a second site 80 ms away, disturbs the link, switches over and back,
 * destroys the main site, takes over, and makes the old site a mirror again. It prints what each
 * step cost, and judges only what is promised.
 */
public final class SecondSiteDrill {
  private static final Duration FAULT = Duration.ofSeconds(3);

  private final Sites sites;
  private final Duration stretch;

  private SecondSiteDrill(Sites sites, Duration stretch) {
    this.sites = sites;
    this.stretch = stretch;
  }

  /**
   * Returns what went wrong.
   *
   * @param stretch for how long the latency is measured, each time
   */
  public static List<String> run(Path folder, long seed, Duration stretch, PrintWriter log)
      throws IOException, InterruptedException {
    return Sites.run(folder, seed, log, sites -> new SecondSiteDrill(sites, stretch).run());
  }

  private void run() throws IOException, InterruptedException {
    Thread.sleep(stretch); // The JVMs warm up.
    sites.measure("without mirrors", stretch);
    sites.addMirrors();
    Thread.sleep(stretch);
    sites.measure("with mirrors", stretch);
    disturbLink(new Effect.Hold(), "with the link cut");
    disturbLink(new Effect.Narrow(20), "with a link of 20 kB/s");
    switchOver(sites.far);
    switchOver(sites.yard);
    sites.demandNoFailedCall();
    TakeOver takeOver = loseMainSite();
    meetOldSite(takeOver);
    switchOver(sites.yard);
    sites.audit(takeOver, sites.yard);
  }

  private void disturbLink(Effect effect, String how) throws InterruptedException {
    try (var _ = sites.network.disturb(sites::crossesLink, effect)) {
      sites.measure(how, stretch);
      Thread.sleep(FAULT);
    }
    sites.awaitHealth();
  }

  private void switchOver(List<Integer> site) throws InterruptedException {
    long began = System.nanoTime();
    Sites.demand(
        0, "switch-over", sites.clusterOption(sites.cluster.nodes()), site.getFirst().toString());
    sites.awaitHealth();
    long[] nanos = sites.latenciesSince(began);
    sites.log.printf(
        "second site: switched over to nodes %s, and the slowest commit took %d ms%n",
        site, nanos[nanos.length - 1] / 1_000_000);
  }

  private TakeOver loseMainSite() throws InterruptedException {
    Sites.demand(1, "take-over", "--accept-loss", sites.clusterOption(sites.far));
    long confirmed = sites.tellers.getFirst().lastCommit();
    sites.tellers.getFirst().database.awaitSecondSite(confirmed);
    long lostNanos = System.nanoTime();
    Network.Rule silence = sites.destroyYard();
    Thread.sleep(FAULT);
    List<ClientStats> before =
        sites.tellers.stream().map(teller -> teller.database.stats()).toList();
    long orderedNanos = System.nanoTime();
    sites.log.print(Sites.demand(0, "take-over", "--accept-loss", sites.clusterOption(sites.far)));
    sites.awaitCommitsAtFarSite();
    long backNanos = System.nanoTime();
    long misses = 0;
    long bytes = 0;
    for (int i = 0; i < Sites.TELLERS; i++) {
      sites.tellers.get(i).audit();
      ClientStats after = sites.tellers.get(i).database.stats();
      misses = Math.max(misses, after.misses() - before.get(i).misses());
      bytes = Math.max(bytes, after.bytesReceived() - before.get(i).bytesReceived());
    }
    silence.close();
    TakeOver takeOver = sites.lastTakeOver();
    if (takeOver.lastKept() < confirmed) {
      sites.violations.add("Commit " + confirmed + " was confirmed at both sites, and lost");
    }
    sites.log.printf(
        "second site: the take-over lost %d commits, of the last %d ms. All workstations committed %d ms after the command, and to read %d cached objects of %d kB again, one asked about at most %d and received at most %d kB%n",
        sites.lostBy(takeOver).count(),
        sites.lostBy(takeOver).mapToLong(one -> lostNanos - one.endedNanos()).reduce(0, Math::max)
            / 1_000_000,
        (backNanos - orderedNanos) / 1_000_000,
        Sites.ACCOUNTS,
        Sites.ACCOUNTS * Teller.VALUE_BYTES / 1000,
        misses,
        bytes / 1000);
    return takeOver;
  }

  /** The old nodes halt and keep what was lost. With empty folders they become mirrors. */
  private void meetOldSite(TakeOver takeOver) throws IOException, InterruptedException {
    sites.yard.forEach(sites.cluster::start);
    Sites.await(
        "the old site to halt", () -> sites.yard.stream().noneMatch(sites.cluster::isRunning));
    Path export = sites.folder.resolve("lost.jsonl");
    List<String> command =
        new ArrayList<>(
            List.of("lost-commits", "--after=" + takeOver.lastKept(), "--out=" + export));
    sites.yard.forEach(node -> command.add(sites.cluster.dataFolder(node).toString()));
    Sites.demand(0, command.toArray(String[]::new));
    String exported = Files.readString(export);
    sites
        .lostBy(takeOver)
        .filter(one -> !exported.contains("{\"commit\":" + one.commit() + ","))
        .forEach(
            one -> sites.violations.add("The old site does not list lost commit " + one.commit()));
    for (int node : sites.yard) {
      Disks.wipe(sites.cluster.dataFolder(node));
      sites.cluster.start(node);
    }
    sites.awaitHealth();
  }
}
