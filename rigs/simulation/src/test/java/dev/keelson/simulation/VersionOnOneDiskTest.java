package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Request;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Disk;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Tap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Two replicas staged a version, and one of them loses its disk. The other, the holder, crashes
 * with a checkpoint that is older than its peers'. The third replica is still asking for the
 * version.
 */
class VersionOnOneDiskTest {
  private static final int SEEDS = 5;

  @Test
  void theHolderMayCrashAsItsMoveEnds() {
    Scene.onSeeds(SEEDS, () -> new Script().crashAsAMoveEnds());
  }

  @Test
  void theHolderMayCrashJustAfterTheEmptyReplicaHasCopiedFromIt() {
    Scene.onSeeds(SEEDS, () -> new Script().crashAfterACopy());
  }

  @Test
  void theHolderNeedNotHaveHeardThatItsWriteWasCommitted() {
    Scene.onSeeds(SEEDS, () -> new Script().withoutTheHoldersLog().crashAsAMoveEnds());
  }

  @Test
  void theHolderMayStayAwayForLongerThanTheFloorWaits() {
    Scene.onSeeds(SEEDS, () -> new Script().withALongAbsence().crashAfterACopy());
  }

  private static final class Script implements Tap {
    private final Scene scene = new Scene(cluster -> cluster.found(7, 1, 3), 1000);
    private final long counter = scene.connect(scene.leader()).create(1)[0];
    private final List<Machine> replicas = replicas();
    private final Machine holder = replicas.get(0);
    private final Machine wiped = replicas.get(1);
    private final Machine gateway = scene.cluster.machines().getLast();
    private final User user = scene.connect(gateway);
    private final List<Byte> written = new ArrayList<>(List.of((byte) 0));
    private int answering;
    private boolean onlyTwoGetWrites;
    private boolean repairsPass = true;
    private boolean fetchesPass = true;
    private boolean copiesPass = true;
    private boolean joinerIsHeard = true;
    private boolean isAbsenceLong;
    private boolean holderLosesItsLog;
    private boolean holderGetsLog = true;

    Script() {
      scene.world.run(5 * SECONDS);
      holder.setTuning(withRareCheckpoints(scene.cluster.tuning()));
      holder.crash();
      holder.start();
      scene.world.run(10 * SECONDS);
      scene.cluster.addTap(this);
    }

    Script withoutTheHoldersLog() {
      holderLosesItsLog = true;
      return this;
    }

    Script withALongAbsence() {
      isAbsenceLong = true;
      return this;
    }

    void crashAsAMoveEnds() {
      joinerIsHeard = false;
      scene.order(gateway, new Request.Admin.DrainNode(holder.id()));
      scene.world.run(3 * SECONDS);
      writeOnTwoDisks();
      copiesPass = false;
      wipe();
      holder.crash();
      joinerIsHeard = true;
      scene.await("the move", () -> !replicas().contains(holder));
      overwrite(40);
      copiesPass = true;
      assertWholeOnceTheHolderIsBack();
    }

    void crashAfterACopy() {
      writeOnTwoDisks();
      overwrite(1);
      wipe();
      scene.await("the copy", () -> wiped.status().waiting().isEmpty());
      holder.crash();
      overwrite(40);
      assertWholeOnceTheHolderIsBack();
    }

    private void writeOnTwoDisks() {
      holderGetsLog = !holderLosesItsLog;
      overwrite(20);
      scene.world.run(3 * SECONDS);
      repairsPass = false;
      fetchesPass = false;
      onlyTwoGetWrites = true;
      overwrite(1);
      scene.world.run(SECONDS);
      onlyTwoGetWrites = false;
    }

    private void wipe() {
      wiped.replaceDisk(new Disk());
      wiped.start();
      scene.world.run(3 * SECONDS);
    }

    private void assertWholeOnceTheHolderIsBack() {
      repairsPass = true;
      fetchesPass = true;
      scene.world.run(10 * SECONDS);
      if (isAbsenceLong) {
        overwrite(scene.cluster.tuning().rememberedChanges() / 4);
        scene.world.run(10 * SECONDS);
        assertThat(scene.leader().measure("unsettled_batches")).isLessThan(100);
      }
      holderGetsLog = true;
      holder.start();
      scene.world.run(40 * SECONDS);

      assertThat(user.<Long>call(db -> db.history().oldest())).isZero();
      // Each replica must have all of it, so ask while it is alone.
      for (Machine replica : replicas()) {
        answering = replica.id();
        assertThat(valuesOfAllCommits()).isEqualTo(written);
      }
    }

    private List<Byte> valuesOfAllCommits() {
      return scene
          .connect(scene.cluster.machine(answering))
          .call(
              db ->
                  LongStream.rangeClosed(1, written.size())
                      .mapToObj(
                          commit -> {
                            try (var past = db.history().asOf(commit)) {
                              return past.get(counter)[0];
                            }
                          })
                      .toList());
    }

    /** It reads nothing, so it needs no replica that has applied the last write. */
    private void overwrite(int times) {
      for (int i = 0; i < times; i++) {
        byte[] value = {(byte) written.size()};
        written.add(value[0]);
        var _ = user.call(db -> db.write(tx -> tx.put(counter, value)));
      }
    }

    /** The leader last. */
    private List<Machine> replicas() {
      Machine leader = scene.cluster.leader().orElse(scene.cluster.running().getLast());
      return leader.status().shards().get(Ids.shard(counter)).replicas().stream()
          .map(scene.cluster::machine)
          .sorted(Comparator.comparing(leader::equals))
          .toList();
    }

    @Override
    public boolean passes(int from, int to, PeerMessage message) {
      return switch (message) {
        case PeerMessage.Stage _ -> !onlyTwoGetWrites || to == holder.id() || to == wiped.id();
        case PeerMessage.Append _, PeerMessage.Install _ -> holderGetsLog || to != holder.id();
        case PeerMessage.Report report ->
            joinerIsHeard
                || replicas.contains(scene.cluster.machine(from))
                || report.replicas().stream().noneMatch(PeerMessage.ReplicaReport::ready);
        case PeerMessage.Read read ->
            switch (read.query()) {
              case PeerMessage.Exactly _ -> repairsPass;
              case PeerMessage.RangeAt _ -> copiesPass;
              case PeerMessage.Past _ -> fetchesPass && (answering == 0 || to == answering);
              case PeerMessage.PagesAt _ -> answering == 0 || to == answering;
            };
        default -> true;
      };
    }
  }

  private static Tuning withRareCheckpoints(Tuning usual) {
    return new Tuning(
        usual.checkpointBytes(),
        600 * SECONDS,
        usual.historyBytes(),
        usual.historyMicros(),
        usual.rememberedChanges(),
        usual.retainedLogBytes(),
        usual.stagedBytes(),
        usual.valueCacheBytes(),
        usual.shardBytes(),
        usual.deadNodeMicros(),
        usual.leastAdmitted(),
        usual.loggedWriteBytes(),
        usual.gateways(),
        usual.waitingBytes());
  }
}
