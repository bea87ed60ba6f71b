package dev.keelson.bench.run;

import dev.keelson.bench.load.Caches;
import dev.keelson.bench.load.Evidence;
import dev.keelson.bench.load.Step;
import dev.keelson.bench.load.Workload;
import dev.keelson.bench.store.NodeFault;
import dev.keelson.bench.store.Servers;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs steps on a fleet while it meters the servers. */
public final class Conductor {

  private final Workload workload;
  private final boolean distant;
  private final Fleet fleet;
  private final Servers servers;
  private final ServerMeter meter;
  private final @Nullable NodeFault nodeFault;
  private final Consumer<String> progress;
  private Evidence evidence = Evidence.NONE;
  private volatile Optional<Duration> rejoining = Optional.empty();

  public Conductor(
      Workload workload,
      boolean distant,
      Fleet fleet,
      Servers servers,
      ServerMeter meter,
      @Nullable NodeFault nodeFault,
      Consumer<String> progress) {
    this.workload = workload;
    this.distant = distant;
    this.fleet = fleet;
    this.servers = servers;
    this.meter = meter;
    this.nodeFault = nodeFault;
    this.progress = progress;
  }

  public void warmUp(Load load, int seconds) throws IOException, InterruptedException {
    measure(load, 0, seconds, true);
  }

  public Measurement run(Load load, long leadInMillis, int seconds, boolean trial)
      throws IOException, InterruptedException {
    Measurement measurement = measure(load, leadInMillis, seconds, trial);
    progress.accept((trial ? "  trial, " : "  run, ") + measurement.summary());
    return measurement;
  }

  /** Runs a step as soon as every worker can have heard of it. */
  private Measurement measure(Load load, long leadInMillis, int seconds, boolean trial)
      throws IOException, InterruptedException {
    long start = System.currentTimeMillis() + 100 + fleet.size() + leadInMillis;
    Step step = load.at(start, leadInMillis, seconds, trial);
    fleet.begin(step);
    CompletableFuture<Void> fault =
        CompletableFuture.runAsync(() -> injectFault(step), Thread::startVirtualThread);
    ServerUse use = meter.measure(step);
    var measurement = new Measurement(workload, step, fleet.finish(), use, distant);
    fault.join();
    evidence = measurement.result().evidence();
    return measurement;
  }

  /** Runs a step whose time was agreed with other machines. Only one of them meters the servers. */
  public SliceResult runSlice(Roster roster, Caches caches, Step step)
      throws IOException, InterruptedException {
    fleet.begin(step);
    ServerUse use = roster.slice().index() == 0 ? meter.measure(step) : null;
    return new SliceResult(
        SliceResult.FORMAT, roster, caches, fleet.size(), step, fleet.finish(), use);
  }

  /** What the checks have gathered in all steps so far. */
  public Evidence evidence() {
    return evidence;
  }

  /** How long a killed node took from its restart until it counted. */
  public Optional<Double> secondsToRejoin() {
    return rejoining.map(time -> time.toMillis() / 1e3);
  }

  private void injectFault(Step step) {
    if (nodeFault == null || step.trial()) {
      return;
    }
    try {
      ServerMeter.sleepUntil(step.startMillis() + step.faultSecond() * 1000L);
      progress.accept("  " + nodeFault.describe());
      rejoining = servers.suffer(nodeFault);
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException("The node's fault could not be carried out", e);
    }
  }
}
