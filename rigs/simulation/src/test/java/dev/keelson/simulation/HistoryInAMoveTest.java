package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Conditions;
import dev.keelson.simulation.world.Disk;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Machine.Taker;
import dev.keelson.simulation.world.Tap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * While a shard moves, a replica that is away keeps the use of its staged writes, even if its own
 * log lacks their decisions.
 */
class HistoryInAMoveTest implements Tap {
  private final Set<Integer> withoutLog = new HashSet<>();
  private boolean fetches = true;
  private int withoutWrites;

  @Test
  void theOnlyReplicaCrashesAfterItWasCopiedAndLosesNoVersion() {
    Scene scene = new Scene(cluster -> cluster.found(6, 2, 1), 1000);
    long counter = scene.connect(scene.leader()).create(1)[0];
    Machine holder = replicas(scene, counter).getFirst();
    Machine gateway = stranger(scene, counter);
    User user = scene.connect(gateway);
    if (scene.leader().equals(holder)) {
      holder.crash();
      scene.world.run(2 * SECONDS);
      holder.start();
    }
    scene.world.run(5 * SECONDS);
    scene.cluster.addTap(this);

    withoutLog.add(holder.id());
    overwrite(user, counter, 3);
    holder.setDiskStuck(true);
    withoutLog.clear();
    fetches = false;
    scene.order(gateway, new Request.Admin.DrainNode(holder.id()));
    scene.await("copy", () -> !replicas(scene, counter).contains(holder));
    holder.crash();
    holder.setDiskStuck(false);
    overwrite(user, counter, 40);
    scene.world.run(5 * SECONDS);
    holder.start();
    fetches = true;

    assertWholeOnceDrained(scene, counter, 44);
  }

  @Test
  void oneLostDiskAmongThreeReplicasLosesNoVersion() {
    Scene scene = new Scene(5, 1 << 12, Conditions.CALM, 1000);
    long counter = scene.connect(scene.leader()).create(1)[0];
    List<Machine> followers =
        replicas(scene, counter).stream().filter(scene.followers()::contains).toList();
    Machine holder = followers.getFirst();
    Machine lagging = followers.getLast();
    Machine drained =
        replicas(scene, counter).stream()
            .filter(machine -> !machine.equals(holder) && !machine.equals(lagging))
            .findFirst()
            .orElseThrow();
    Machine gateway = stranger(scene, counter);
    User user = scene.connect(gateway);
    scene.world.run(5 * SECONDS);
    scene.cluster.addTap(this);

    fetches = false;
    withoutLog.add(lagging.id());
    overwrite(user, counter, 40);
    scene.world.run(5 * SECONDS);
    withoutLog.add(holder.id());
    overwrite(user, counter, 3);
    scene.world.run(20 * MILLIS);
    holder.crash();
    withoutLog.clear();
    scene.world.run(5 * SECONDS);
    scene.order(gateway, new Request.Admin.DrainNode(drained.id()));
    scene.await("copy", () -> !replicas(scene, counter).contains(drained));
    overwrite(user, counter, 40);
    scene.world.run(5 * SECONDS);
    holder.start();
    scene.world.run(10 * SECONDS);
    drained.replaceDisk(new Disk());
    drained.start();
    fetches = true;

    assertWholeOnceDrained(scene, counter, 84);
  }

  @Test
  void theLastReplicaWithSomeWritesKeepsThemThoughItMustCopyTheShard() {
    Scene scene = new Scene(5, 1 << 12, Conditions.CALM, 1000);
    long counter = scene.connect(scene.leader()).create(1)[0];
    List<Machine> others = new ArrayList<>(replicas(scene, counter));
    Machine holder = others.stream().filter(scene.followers()::contains).findFirst().orElseThrow();
    others.remove(holder);
    Machine wiped = others.stream().filter(scene.followers()::contains).findFirst().orElseThrow();
    others.remove(wiped);
    User user = scene.connect(stranger(scene, counter));
    scene.world.run(5 * SECONDS);
    scene.cluster.addTap(this);

    withoutLog.add(holder.id());
    overwrite(user, counter, 40);
    scene.world.run(5 * SECONDS);
    withoutWrites = others.getFirst().id();
    overwrite(user, counter, 3);
    holder.crash();
    wiped.replaceDisk(new Disk());
    withoutLog.clear();
    holder.start();
    wiped.start();
    scene.world.run(15 * SECONDS);
    withoutWrites = 0;

    scene.world.run(10 * SECONDS);
    assertWhole(scene, counter, 44);
  }

  @ParameterizedTest
  @EnumSource
  void theLastHolderStaysWhileItsSuccessorIsShortOfRoomForAMoment(Taker taker) {
    Scene scene = new Scene(cluster -> cluster.found(6, 2, 1), 1000);
    long counter = scene.connect(scene.leader()).create(1)[0];
    Machine holder = replicas(scene, counter).getFirst();
    Machine gateway = stranger(scene, counter);
    overwrite(scene.connect(gateway), counter, 9);
    scene.world.run(5 * SECONDS);
    scene.cluster.machines().stream()
        .filter(
            machine ->
                machine.status().shards().stream()
                    .noneMatch(shard -> shard.replicas().contains(machine.id())))
        .forEach(machine -> machine.setSpareForHistory(-1, taker));
    scene.order(gateway, new Request.Admin.DrainNode(holder.id()));
    scene.await("copy", () -> !replicas(scene, counter).contains(holder));
    scene.world.run(8 * SECONDS);
    scene.cluster.machines().forEach(machine -> machine.setSpareForHistory(1 << 30));

    assertWholeOnceDrained(scene, counter, 10);
  }

  @Test
  void aLeaverWhoseDiskWasFullHandsOverItsBaselineOnceItHasRoom() {
    Scene scene = new Scene(cluster -> cluster.found(6, 2, 1), 1000);
    long counter = scene.connect(scene.leader()).create(1)[0];
    Machine holder = replicas(scene, counter).getFirst();
    Machine gateway = stranger(scene, counter);
    User user = scene.connect(gateway);
    user.call(db -> db.history().keep("approved"));
    overwrite(user, counter, 9);
    scene.cluster.limitHistory(1000, Long.MAX_VALUE);
    scene.world.run(15 * SECONDS);
    boolean[] fetchesStall = {true};
    scene.cluster.addTap(
        new Tap() {
          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            return !(fetchesStall[0]
                && message instanceof PeerMessage.Read read
                && read.query() instanceof PeerMessage.Past);
          }
        });
    scene.order(gateway, new Request.Admin.DrainNode(holder.id()));
    scene.await("copy", () -> !replicas(scene, counter).contains(holder));
    holder.setDiskFull(true);
    overwrite(user, counter, 9);
    scene.world.run(5 * SECONDS);
    assertThat(holder.status().waiting().toString()).contains("lacks writes");
    fetchesStall[0] = false;
    scene.world.run(10 * SECONDS);

    holder.setDiskFull(false);

    scene.await("drain", () -> gateway.status().members().size() == 5);
    assertThat(user.<byte[]>call(db -> db.history().asOf("approved").get(counter)))
        .containsExactly(0);
  }

  @Test
  void theOnlyHolderOfTheHistoryIsWaitedForThoughItPausesWhileItIsDrained() {
    Scene scene = new Scene(cluster -> cluster.found(List.of(""), 1, 1), 1000);
    Machine holder = scene.leader();
    User user = scene.connect(holder);
    long counter = user.create(1)[0];
    overwrite(user, counter, 9);
    scene.cluster.addTap(this);
    fetches = false;
    for (int i = 0; i < 3; i++) {
      Machine added = scene.cluster.addMachine();
      added.start();
      scene.order(holder, new Request.Admin.AddNode(added.id(), added.address(), ""));
    }
    scene.order(scene.cluster.machine(2), new Request.Admin.DrainNode(holder.id()));
    scene.await("copy", () -> !replicas(scene, counter).contains(holder));
    scene.world.run(5 * SECONDS);
    holder.program().freeze();
    scene.world.run(6 * SECONDS);
    holder.program().thaw();
    fetches = true;

    assertWholeOnceDrained(scene, counter, 10);
  }

  @Test
  void theOnlyHolderOfTheHistoryIsNotRevokedWhileItLeaves() {
    Scene scene = new Scene(cluster -> cluster.found(6, 2, 1), 1000);
    long counter = scene.connect(scene.leader()).create(1)[0];
    Machine holder = replicas(scene, counter).getFirst();
    Machine gateway = stranger(scene, counter);
    overwrite(scene.connect(gateway), counter, 9);
    scene.world.run(5 * SECONDS);
    scene.cluster.addTap(this);
    fetches = false;
    scene.order(gateway, new Request.Admin.DrainNode(holder.id()));
    scene.await("copy", () -> !replicas(scene, counter).contains(holder));
    scene.world.run(5 * SECONDS);

    Reply reply = scene.ask(scene.open(gateway), new Request.Admin.Revoke("node-" + holder.id()));
    scene.world.run(5 * SECONDS);
    fetches = true;

    assertWholeOnceDrained(scene, counter, 10);
    assertThat(reply).asString().contains("UNAVAILABLE", "history");
  }

  @Test
  void aReplicaIsNotRevokedWhileAllOthersFetchTheHistoryFromIt() {
    Scene scene = new Scene(cluster -> cluster.found(3, 1, 3), 1000);
    Machine holder = scene.followers().getFirst();
    User user = scene.connect(holder);
    long counter = user.create(1)[0];
    overwrite(user, counter, 9);
    scene.world.run(5 * SECONDS);
    scene.cluster.addTap(this);
    fetches = false;
    for (Machine other : scene.cluster.machines()) {
      if (!other.equals(holder)) {
        other.replaceDisk(new Disk());
        other.start();
        scene.world.run(10 * SECONDS);
      }
    }

    Reply reply = scene.ask(scene.open(holder), new Request.Admin.Revoke("node-" + holder.id()));
    fetches = true;
    scene.world.run(10 * SECONDS);

    assertThat(reply).asString().contains("UNAVAILABLE", "history");
    assertWhole(scene, counter, 10);
    scene.order(scene.leader(), new Request.Admin.Revoke("node-" + holder.id()));
  }

  @ParameterizedTest
  @EnumSource
  void historyThatDoesNotFitASmallDiskHoldsUpNoMove(Taker taker) {
    Scene scene = new Scene(cluster -> cluster.found(4, 1, 3), 1000);
    long counter = scene.connect(scene.leader()).create(1)[0];
    Machine small = stranger(scene, counter);
    overwrite(scene.connect(small), counter, 9);
    scene.world.run(5 * SECONDS);
    small.setSpareForHistory(-1, taker);
    scene.order(small, new Request.Admin.DrainNode(replicas(scene, counter).getFirst().id()));

    assertWholeOnceDrained(scene, counter, 10);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void liveHoldersStayUntilTheirHistoryIsFetchedThoughAThirdIsDead(boolean isCut) {
    Scene scene = new Scene(cluster -> cluster.found(3, 1, 3), 1000);
    List<Machine> old = scene.cluster.machines();
    User user = scene.connect(old.getFirst());
    long counter = user.create(1)[0];
    if (isCut) {
      scene.cluster.limitHistory(1000, Long.MAX_VALUE);
      scene.world.run(30 * SECONDS);
      scene.cluster.limitHistory(Long.MAX_VALUE, Long.MAX_VALUE);
    }
    overwrite(user, counter, 9);
    long oldest = user.call(db -> db.history().oldest());
    scene.cluster.addTap(this);
    fetches = false;
    old.getLast().crash();
    for (int i = 0; i < 3; i++) {
      Machine added = scene.cluster.addMachine();
      added.start();
      scene.order(old.getFirst(), new Request.Admin.AddNode(added.id(), added.address(), ""));
    }
    Machine gateway = scene.cluster.machines().getLast();
    old.forEach(each -> scene.order(gateway, new Request.Admin.DrainNode(each.id())));
    scene.world.run(30 * SECONDS);
    fetches = true;
    if (isCut) {
      // The dead node may have older history than any other, so it gets its time to return.
      scene.world.run(scene.cluster.tuning().deadNodeMicros());
    }

    scene.await(
        "drain",
        () -> scene.cluster.leader().stream().anyMatch(l -> l.status().members().size() == 3));
    old.forEach(Machine::crash);
    assertThat(oldest).isEqualTo(isCut ? 1 : 0);
    assertThat(scene.connect(scene.leader()).<Long>call(db -> db.history().oldest()))
        .isEqualTo(oldest);
  }

  @Test
  void theLastHolderIsWaitedForAfterAllDisksHaveHungForLong() {
    Scene scene = new Scene(cluster -> cluster.found(6, 2, 1), 1000);
    long counter = scene.connect(scene.leader()).create(1)[0];
    Machine holder = replicas(scene, counter).getFirst();
    Machine gateway = stranger(scene, counter);
    overwrite(scene.connect(gateway), counter, 9);
    scene.world.run(5 * SECONDS);
    scene.cluster.addTap(this);
    fetches = false;
    scene.order(gateway, new Request.Admin.DrainNode(holder.id()));
    scene.await("copy", () -> !replicas(scene, counter).contains(holder));
    scene.world.run(5 * SECONDS);

    scene.cluster.machines().forEach(machine -> machine.setDiskStuck(true));
    scene.world.run(scene.cluster.tuning().deadNodeMicros() + 20 * SECONDS);
    scene.cluster.machines().forEach(machine -> machine.setDiskStuck(machine.equals(holder)));
    scene.world.run(5 * SECONDS);
    holder.setDiskStuck(false);
    scene.world.run(5 * SECONDS);
    fetches = true;

    assertWholeOnceDrained(scene, counter, 10);
  }

  @Test
  void aDrainedDeadNodeIsReplacedWhileAMoveWaitsForItsWordOnTheHistory() {
    Scene scene = new Scene(cluster -> cluster.found(3, 1, 3), 1000);
    List<Machine> old = scene.cluster.machines();
    User user = scene.connect(old.getFirst());
    long counter = user.create(1)[0];
    scene.cluster.limitHistory(1000, Long.MAX_VALUE);
    scene.world.run(30 * SECONDS);
    scene.cluster.limitHistory(Long.MAX_VALUE, Long.MAX_VALUE);
    overwrite(user, counter, 9);
    Machine dead = old.getLast();
    dead.crash();
    for (int i = 0; i < 3; i++) {
      Machine added = scene.cluster.addMachine();
      added.start();
      scene.order(old.getFirst(), new Request.Admin.AddNode(added.id(), added.address(), ""));
    }
    Machine gateway = scene.cluster.machines().getLast();

    old.forEach(each -> scene.order(gateway, new Request.Admin.DrainNode(each.id())));

    scene.await("a third live copy", () -> !replicas(scene, counter).contains(dead));
  }

  private static void assertWholeOnceDrained(Scene scene, long counter, int versions) {
    int nodes = scene.cluster.machines().size();
    scene.world.run(10 * SECONDS);
    scene.await("drain", () -> scene.leader().status().members().size() < nodes);
    assertWhole(scene, counter, versions);
  }

  private static void assertWhole(Scene scene, long counter, int versions) {
    User reader = scene.connect(scene.leader());
    assertThat(reader.<Long>call(db -> db.history().oldest())).isZero();
    assertThat(reader.<Long>call(db -> db.history().versions(counter).count())).isEqualTo(versions);
  }

  /** It reads nothing, so it needs no replica that follows the log. */
  private static void overwrite(User user, long id, int times) {
    for (int i = 0; i < times; i++) {
      byte[] value = {(byte) i};
      var _ = user.call(db -> db.write(tx -> tx.put(id, value)));
    }
  }

  private static List<Machine> replicas(Scene scene, long id) {
    List<Integer> nodes =
        scene.cluster.running().getLast().status().shards().get(Ids.shard(id)).replicas();
    return scene.cluster.machines().stream().filter(each -> nodes.contains(each.id())).toList();
  }

  /** A node without the object's shard. */
  private static Machine stranger(Scene scene, long id) {
    List<Machine> replicas = replicas(scene, id);
    return scene.cluster.machines().stream()
        .filter(machine -> !replicas.contains(machine))
        .findFirst()
        .orElseThrow();
  }

  @Override
  public boolean passes(int from, int to, PeerMessage message) {
    return switch (message) {
      case PeerMessage.Append _, PeerMessage.Install _ -> !withoutLog.contains(to);
      case PeerMessage.Read read when read.query() instanceof PeerMessage.Past -> fetches;
      case PeerMessage.Read read when read.query() instanceof PeerMessage.Exactly ->
          from != withoutWrites;
      case PeerMessage.Stage _ -> to != withoutWrites;
      default -> true;
    };
  }
}
