package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Ids;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Disk;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Tap;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/**
 * Of five replicas, two lose their disks. That leaves one version on the first replica alone, and
 * those before and after it on the holder alone. For a while neither gives an exact version.
 */
class SilentHolderTest implements Tap {
  private final Scene scene = new Scene(cluster -> cluster.found(7, 1, 5), 1000);
  private final long[] ids = scene.connect(scene.leader()).create(3);
  private final List<Machine> replicas =
      scene.leader().status().shards().get(Ids.shard(ids[0])).replicas().stream()
          .map(scene.cluster::machine)
          .sorted(Comparator.comparing(scene.leader()::equals))
          .toList();
  private final Machine holder = replicas.get(1);
  private final List<Machine> wiped = replicas.subList(2, 4);
  private final User user =
      scene.connect(
          scene.cluster.machines().stream()
              .filter(machine -> !replicas.contains(machine))
              .findFirst()
              .orElseThrow());
  private Set<Integer> staging = Set.of();
  private boolean fetchesPass;
  private boolean holdersAreSilent = true;
  private boolean holderIsDeaf;
  private long firstCommit;

  @Test
  void holdersThatGoOnWithOverlappingGapsLoseNoVersion() {
    leaveEachVersionOnOneDisk();
    scene.world.run(20 * SECONDS);
    assertWholeOnceTheHolderIsHeard();
  }

  @Test
  void aHolderThatReturnsAndHearsFromNoPeerKeepsItsLaterWrites() {
    holderIsDeaf = true;
    leaveEachVersionOnOneDisk();
    holder.crash();
    workUntilTheFloorPasses();
    holder.start();
    scene.world.run(20 * SECONDS);
    assertWholeOnceTheHolderIsHeard();
  }

  @Test
  void aHolderWhoseBacklogOutgrowsItsBoundKeepsItsLaterWrites() {
    holderIsDeaf = true;
    leaveEachVersionOnOneDisk();
    workUntilTheFloorPasses();
    assertWholeOnceTheHolderIsHeard();
  }

  private void leaveEachVersionOnOneDisk() {
    scene.world.run(5 * SECONDS);
    scene.cluster.addTap(this);
    firstCommit = writeOn(holder, ids[0]);
    writeOn(replicas.getFirst(), ids[1]);
    writeOn(holder, ids[2]);
    for (long id : ids) {
      write(id, 2);
    }
    for (Machine machine : wiped) {
      machine.replaceDisk(new Disk());
      machine.start();
      scene.world.run(5 * SECONDS);
    }
    fetchesPass = true;
  }

  private long writeOn(Machine only, long id) {
    staging = Set.of(only.id(), wiped.get(0).id(), wiped.get(1).id());
    long number = write(id, 1);
    scene.world.run(SECONDS);
    staging = Set.of();
    return number;
  }

  /** It reads nothing, and is too large to travel in the log. */
  private long write(long id, int value) {
    byte[] bytes = new byte[70_000];
    bytes[0] = (byte) value;
    return user.call(db -> db.write(tx -> tx.overwrite(id, bytes)));
  }

  private void workUntilTheFloorPasses() {
    scene.world.run(10 * SECONDS);
    for (int i = 0; i < scene.cluster.tuning().rememberedChanges() / 4; i++) {
      var _ = user.call(db -> db.write(tx -> tx.overwrite(ids[0], new byte[] {3})));
    }
    scene.world.run(10 * SECONDS);
  }

  private void assertWholeOnceTheHolderIsHeard() {
    holdersAreSilent = false;
    holderIsDeaf = false;
    scene.world.run(20 * SECONDS);
    assertThat(user.<Long>call(db -> db.history().oldest())).isZero();
    for (int i = 0; i < ids.length; i++) {
      assertThat(valueAt(firstCommit + i, ids[i])).isEqualTo(1);
    }
    assertThat(scene.total("history_fetching")).isZero();
  }

  private int valueAt(long commit, long id) {
    return scene
        .connect(scene.leader())
        .call(
            db -> {
              try (var past = db.history().asOf(commit)) {
                return past.get(id)[0];
              }
            });
  }

  @Override
  public boolean passes(int from, int to, PeerMessage message) {
    return switch (message) {
      case PeerMessage.Stage _ -> staging.isEmpty() || staging.contains(to);
      case PeerMessage.Read read when read.query() instanceof PeerMessage.Exactly ->
          fetchesPass
              && !(holdersAreSilent && replicas.subList(0, 2).contains(scene.cluster.machine(to)))
              && !(holderIsDeaf && from == holder.id());
      case PeerMessage.Read read when read.query() instanceof PeerMessage.Past -> fetchesPass;
      default -> true;
    };
  }
}
