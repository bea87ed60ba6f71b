package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.Claim;
import dev.keelson.client.Database;
import dev.keelson.client.internal.TakeOverPlan;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Request;
import dev.keelson.server.ledger.Feed;
import dev.keelson.server.wire.LogEntry;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Cluster;
import dev.keelson.simulation.world.Disk;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Network;
import dev.keelson.simulation.world.Tap;
import dev.keelson.simulation.world.World;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A take-over or a switch-over that stops midway. */
class UnfinishedSiteChangeTest {
  private final Scene scene = new Scene(cluster -> cluster.found(3, 2, 3));
  private final World world = scene.world;
  private final Cluster cluster = scene.cluster;
  private final TwoSites sites = new TwoSites(cluster, 80 * MILLIS);
  private final List<Machine> yard = sites.main();
  private final User ann = scene.connectAnywhere();
  private final long counter = ann.create(1)[0];
  private boolean passesValues;
  private boolean isAcknowledged;

  @BeforeEach
  void addSecondSite() {
    LongStream.range(0, 3).forEach(_ -> sites.addMirror());
    sites.awaitMirrored();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theCandidateOfATakeOverThatWasGivenUpHaltsNobodyWhenItReturns(boolean restarts) {
    int[] isolated = {0};
    cluster.addTap(
        new Tap() {
          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            if (isolated[0] == 0 && from > yard.size() && message instanceof PeerMessage.AskVote) {
              isolated[0] = from;
            }
            return from == to || (from != isolated[0] && to != isolated[0]);
          }
        });
    yard.forEach(Machine::crash);
    assertThat(sites.startTakeOver(cluster.addWorkstation(), sites.second()).get())
        .isInstanceOf(TakeOverPlan.Ready.class);
    scene.await("a candidate", () -> isolated[0] != 0);
    Machine candidate = cluster.machine(isolated[0]);
    for (Machine mirror : sites.second()) {
      if (!mirror.equals(candidate)) {
        mirror.replaceDisk(new Disk());
        mirror.start();
      }
    }
    yard.forEach(Machine::start);
    ann.increment(counter);

    if (restarts) {
      candidate.crash();
      candidate.start();
    } else {
      world.run(60 * SECONDS);
    }
    isolated[0] = -1;
    world.run(10 * SECONDS);

    assertThat(yard).allMatch(Machine::isUp);
    ann.increment(counter);
    assertThat(ann.read(counter)).isEqualTo(2);
    assertThat(candidate.status().waiting().getFirst()).contains("take-over that is unfinished");
  }

  /** A small commit's writes ride in the log, and a large one's are staged. */
  @ParameterizedTest
  @CsvSource({"1, false", "100000, false", "1, true"})
  void noCommitRestsOnAShardThatOnlyOneNodeHasAfterATakeOver(int bytes, boolean isOfAnotherShard) {
    long target = isOfAnotherShard ? objectInAnotherShard() : counter;
    writeAfterATakeOverByOneNode(target, bytes);

    assertThat(isAcknowledged).isFalse();
    passesValues = true;
    scene.await("the commit", () -> isAcknowledged);

    Machine ahead = sites.main().getFirst();
    ahead.replaceDisk(new Disk());
    ahead.start();
    assertThat(scene.connect(sites.main().get(1)).read(target)).isEqualTo(7);
  }

  static final class HeldByAnotherShard extends RuntimeException {}

  @Test
  @ExpectedToFail(
      value = "Salvage goes back to one moment, so that commit would be lost with the one disk",
      withExceptions = HeldByAnotherShard.class)
  void aShardThatLagsAfterATakeOverStopsOnlyTheCommitsThatNeedIt() {
    writeAfterATakeOverByOneNode(objectInAnotherShard(), 1);

    if (!isAcknowledged) {
      throw new HeldByAnotherShard();
    }
  }

  /** The other mirrors lack the counter's last value, and get it once values pass. */
  private void writeAfterATakeOverByOneNode(long target, int bytes) {
    Machine ahead = sites.second().getFirst();
    List<Machine> behind = sites.second().subList(1, 3);
    behind.forEach(mirror -> mirror.program().freeze());
    cluster.addTap(
        new Tap() {
          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            return passesValues
                || !(message instanceof PeerMessage.ReadResult)
                || from == to
                || !behind.contains(cluster.machine(to));
          }
        });
    long last = ann.call(db -> db.write(tx -> tx.overwrite(counter, new byte[100_000])));
    world.run(2 * SECONDS);
    yard.forEach(Machine::crash);
    behind.forEach(mirror -> mirror.program().thaw());
    assertThat(sites.takeOver())
        .isInstanceOfSatisfying(
            TakeOverPlan.Ready.class,
            plan -> assertThat(plan.candidate().held().commit()).isEqualTo(last));
    User bob = scene.connect(ahead, _ -> TwoSites.optionsFor(List.of(ahead)));
    var _ =
        bob.start(
            db -> {
              db.write(tx -> tx.overwrite(target, Arrays.copyOf(new byte[] {7}, bytes)));
              isAcknowledged = true;
              return 0;
            });

    world.run(10 * SECONDS);
  }

  private long objectInAnotherShard() {
    long id = counter;
    while (Ids.shard(id) == Ids.shard(counter)) {
      id = scene.connectAnywhere().create(1)[0];
    }
    sites.awaitMirrored();
    return id;
  }

  @Test
  void aTakeOverThatFinishesASwitchOverLosesNoClaim() {
    long[] objects = ann.create(200);
    List<Long> claimed = new ArrayList<>();
    boolean[] hasSwapped = {false};
    cluster.addTap(
        new Tap() {
          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            hasSwapped[0] |= message instanceof PeerMessage.Append append && swapsSites(append);
            return true;
          }
        });
    var _ =
        ann.start(
            db -> {
              for (long id : objects) {
                db.claim("part " + id, id);
                claimed.add(id);
                ann.workstation.sleep(5 * MILLIS);
              }
              return 0;
            });
    Request.Admin order = new Request.Admin.SwitchOver(sites.second().getFirst().id());
    Probe.ask(cluster.addWorkstation(), scene.leader(), order, _ -> {});
    scene.await("the swap", () -> hasSwapped[0]);
    sites.cutLink(Network.Cut.STALLS);
    world.run(SECONDS);
    ann.workstation.crash();
    yard.forEach(Machine::crash);

    assertThat(sites.takeOver()).isInstanceOf(TakeOverPlan.Ready.class);

    User bob = scene.connect(sites.main().getFirst());
    assertThat(bob.<List<Claim>>call(Database::ownClaims).size())
        .isGreaterThanOrEqualTo(claimed.size());
  }

  private boolean swapsSites(PeerMessage.Append append) {
    return append.entries().stream()
        .anyMatch(
            entry ->
                entry.body() instanceof LogEntry.Data(byte[] bytes)
                    && Feed.topologiesIn(bytes)
                        .anyMatch(one -> one.isMirror(yard.getFirst().id())));
  }
}
