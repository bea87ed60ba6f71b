package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.keelson.client.KeelsonException;
import dev.keelson.client.internal.TakeOverPlan;
import dev.keelson.server.host.Tuning;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Cluster;
import dev.keelson.simulation.world.Conditions;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.World;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The mirrors store their checkpoints more slowly than the main site writes. */
class SlowMirrorsTest {
  private static final long STAGED_BYTES = 4 << 20;
  private static final long CHECKPOINT_MICROS = 20 * SECONDS;
  private static final int PART_BYTES = 50_000;
  private static final Tuning TUNING =
      new Tuning(
          128 << 10,
          SECONDS,
          1 << 20,
          2 * SECONDS,
          1 << 12,
          1 << 20,
          STAGED_BYTES,
          1 << 20,
          1 << 30,
          300 * SECONDS,
          48,
          400,
          1);

  private final Scene scene = new Scene(Conditions.CALM, TUNING, cluster -> cluster.found(3, 2, 3));
  private final World world = scene.world;
  private final Cluster cluster = scene.cluster;
  private final TwoSites sites = new TwoSites(cluster, 80 * MILLIS);
  private final List<Machine> yard = sites.main();
  private final User ann = scene.connectAnywhere();
  private final long[] objects = ann.create(2);
  private final long counter = objects[0];
  private final long part = objects[1];

  @BeforeEach
  void addSecondSite() {
    LongStream.range(0, 3).forEach(_ -> sites.addMirror());
    sites.awaitMirrored();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mirrorsThatRestartHaveAllThatTheyConfirmed(boolean isOneQuick) {
    List<Machine> slow = sites.second().subList(isOneQuick ? 1 : 0, 3);
    fallBehind(slow);
    sites.second().getFirst().crash();
    long confirmed = ann.increment(counter);
    scene.await("the cut", () -> sites.measure("mirrored_commit") >= confirmed);

    yard.forEach(Machine::crash);
    restart(sites.second());

    assertTakesOverWith(confirmed);
  }

  @Test
  void aSiteThatTookOverWithABacklogSurvivesAPowerCut() {
    fallBehind(sites.second());
    long confirmed = ann.increment(counter);
    scene.await("the cut", () -> sites.measure("mirrored_commit") >= confirmed);
    yard.forEach(Machine::crash);
    assertThat(sites.takeOver()).isInstanceOf(TakeOverPlan.Ready.class);
    scene.await("a leader", () -> cluster.leader().isPresent());
    world.run(2 * SECONDS);

    restart(sites.main());

    assertThat(readCounter()).isOne();
  }

  @Test
  void aFormerMainSiteConfirmsNothingUntilItWouldRestartAsMirrors() {
    yard.forEach(node -> node.delayCheckpoints(CHECKPOINT_MICROS));
    sites.switchOver();
    long confirmed = ann.increment(counter);
    scene.await("the cut", () -> sites.measure("mirrored_commit") >= confirmed);

    sites.main().forEach(Machine::crash);
    world.run(SECONDS); // Its last messages would tell the others what is committed.
    restart(yard);

    assertTakesOverWith(confirmed);
  }

  @Test
  void aSwitchOverToMirrorsThatCouldNotServeYetIsRefused() {
    sites.second().forEach(mirror -> mirror.delayCheckpoints(1000 * SECONDS));
    rewritePart(STAGED_BYTES * 3 / 8);
    world.run(5 * SECONDS);

    assertThatExceptionOfType(KeelsonException.class)
        .isThrownBy(sites::switchOver)
        .withMessageContaining("Nothing was changed");

    ann.increment(counter);
  }

  @Test
  void theValuesThatWaitForTheDiskAreBounded() {
    sites.second().forEach(mirror -> mirror.delayCheckpoints(100 * SECONDS));

    rewritePart(2 * STAGED_BYTES);
    world.run(10 * SECONDS);

    assertThat(sites.second())
        .allSatisfy(mirror -> assertThat(mirror.measure("staged_bytes")).isLessThan(STAGED_BYTES));
    sites.second().forEach(mirror -> mirror.delayCheckpoints(0));
    world.run(100 * SECONDS);
    sites.awaitMirrored();
  }

  /** Until the slow ones have stored a checkpoint that they began with writes still to apply. */
  private void fallBehind(List<Machine> slow) {
    slow.forEach(mirror -> mirror.delayCheckpoints(CHECKPOINT_MICROS));
    rewritePart(STAGED_BYTES * 3 / 8);
    world.run(2 * CHECKPOINT_MICROS + 2 * SECONDS);
  }

  private void rewritePart(long totalBytes) {
    for (long bytes = 0; bytes < totalBytes; bytes += PART_BYTES) {
      byte[] value = new byte[PART_BYTES];
      world.random().nextBytes(value);
      ann.call(db -> db.write(tx -> tx.overwrite(part, value)));
    }
  }

  private static void restart(List<Machine> nodes) {
    nodes.forEach(Machine::crash);
    nodes.forEach(node -> node.delayCheckpoints(0));
    nodes.forEach(Machine::start);
  }

  private void assertTakesOverWith(long confirmed) {
    assertThat(sites.takeOver())
        .isInstanceOfSatisfying(
            TakeOverPlan.Ready.class,
            plan -> assertThat(plan.candidate().held().commit()).isEqualTo(confirmed));
    assertThat(readCounter()).isOne();
  }

  private int readCounter() {
    User reader = scene.connect(sites.main().getFirst(), _ -> TwoSites.optionsFor(sites.main()));
    reader.read(part);
    return reader.read(counter);
  }
}
