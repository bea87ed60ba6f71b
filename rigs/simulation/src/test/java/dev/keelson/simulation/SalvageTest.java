package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import dev.keelson.client.OverloadedException;
import dev.keelson.protocol.Ids;
import dev.keelson.server.core.Salvage;
import dev.keelson.server.host.DamagedBlockException;
import dev.keelson.server.host.HistoryStore;
import dev.keelson.server.host.ObjectVisitor;
import dev.keelson.server.host.Recovered;
import dev.keelson.server.host.StoredObjects;
import dev.keelson.server.wire.LogEntry;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Tap;
import dev.keelson.simulation.world.Wreck;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What is salvaged from the disks of real nodes is the database as it was at one commit. */
class SalvageTest {
  private static final int VALUE_BYTES = 2000;

  private final Map<Long, Map<Long, ByteBuffer>> byCommit = new HashMap<>();
  private final List<User> users = new ArrayList<>();
  private Map<Long, ByteBuffer> objects = Map.of();
  private long newest;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void disksThatStoppedAtDifferentTimesMeetInTheHistory(int seed) throws Exception {
    Random random = new Random(seed);
    Scene scene = new Scene(cluster -> cluster.found(5, 5, 3));
    List<Machine> machines = scene.cluster.machines();
    Machine early = machines.get(2);
    Machine late = machines.get(4);
    work(scene, machines.getFirst(), random, 20);
    late.crash(); // It fetches this part of the history later.
    work(scene, machines.getFirst(), random, 10 * seed);
    scene.world.run(2 * SECONDS);
    early.crash();
    long shared = newest;
    late.start();
    scene.world.run(10 * SECONDS);
    work(scene, machines.getFirst(), random, 40);
    scene.world.run(10 * SECONDS);
    scene.cluster.running().forEach(Machine::crash);

    assertThat(salvage(scene, early, late)).isGreaterThanOrEqualTo(shared);
    assertThat(salvage(scene, machines.toArray(Machine[]::new))).isEqualTo(newest);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aDiskThatFilledUpGivesACommitFromWhenItWasWhole(int seed) throws Exception {
    Random random = new Random(seed);
    Scene scene = new Scene(cluster -> cluster.found(3, 4, 3));
    Machine small = scene.followers().getFirst();
    work(scene, scene.leader(), random, 30);
    scene.world.run(3 * SECONDS);
    long whole = newest;
    small.failWhenFull();
    small.setCapacity(small.disk().liveBytes() + (seed % 3) * 5L * VALUE_BYTES);
    work(scene, scene.leader(), random, 150);
    scene.world.run(30 * SECONDS);
    assertThat(small.status().waiting()).anyMatch(line -> line.contains("waits for disk space"));
    small.crash();

    assertThat(salvage(scene, small)).isGreaterThanOrEqualTo(whole);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aDiskThatIsMerelyFullGivesTheLastCommitAndNothingThatWasRefused(int seed) throws Exception {
    Random random = new Random(seed);
    Scene scene = new Scene(cluster -> cluster.found(3, 4, 3));
    Machine small = scene.followers().getFirst();
    work(scene, scene.leader(), random, 30);
    scene.world.run(3 * SECONDS);
    small.setCapacity(small.disk().liveBytes() + (seed - 2) * 5L * VALUE_BYTES);
    assertThatThrownBy(() -> work(scene, scene.leader(), random, 150))
        .isInstanceOf(OverloadedException.class)
        .hasMessageContaining("out of disk space");
    long deleted = Collections.min(objects.keySet());
    newest = users.getFirst().call(db -> db.write(tx -> tx.delete(deleted)));
    objects = new HashMap<>(objects);
    objects.remove(deleted);
    byCommit.put(newest, objects);
    scene.world.run(seed * 400L * MILLIS);
    small.crash();

    assertThat(salvage(scene, small)).isEqualTo(newest);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aFullDiskWithoutHistoryGivesEveryObjectThatItHolds(int seed) throws Exception {
    Random random = new Random(seed);
    Filled filled = fillUntilShardsShareNoCommit(random);
    Scene scene = filled.scene();
    Machine small = filled.small();
    long whole = filled.whole();

    Salvage mixed = new Salvage(List.of(Wreck.of(scene.cluster, small)), true);
    assertThat(mixed.isMixed()).isTrue();
    Map<Long, ByteBuffer> found = contents(mixed);
    Map<Long, Long> storedNumbers = new HashMap<>();
    found.keySet().forEach(id -> storedNumbers.put(id, whole));
    byCommit.get(whole).keySet().forEach(id -> storedNumbers.put(id, whole));
    ObjectVisitor noting =
        (id, number, _, _, _) -> {
          storedNumbers.merge(id, number, Math::max);
          return true;
        };
    Wreck.of(scene.cluster, small).disk().objects().scan(0, Long.MAX_VALUE, noting);
    storedNumbers.forEach(
        (id, stored) ->
            assertThat(byCommit.entrySet())
                .as("object %d is as it was at commit %d or later", id, stored)
                .anyMatch(
                    then ->
                        then.getKey() >= stored
                            && Objects.equals(then.getValue().get(id), found.get(id))));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void anOlderDiskAndTheHistorySinceStandInForADamagedStore(int seed) throws Exception {
    Random random = new Random(seed);
    Scene scene = new Scene(cluster -> cluster.found(5, 3, 5));
    List<Machine> machines = scene.cluster.machines();
    Machine early = machines.get(2);
    Machine late = machines.get(4);
    work(scene, machines.getFirst(), random, 20);
    scene.world.run(10 * SECONDS);
    scene.cluster.limitHistory(seed % 2 == 0 ? 1000 : Long.MAX_VALUE, 1 << 24);
    scene.world.run(20 * SECONDS);
    scene.cluster.limitHistory(Long.MAX_VALUE, 1 << 24);
    early.crash();
    work(scene, machines.getFirst(), random, 60);
    scene.world.run(10 * SECONDS);
    scene.cluster.running().forEach(Machine::crash);

    Salvage.Remains damaged = withDamage(Wreck.of(scene.cluster, late), objects.keySet());
    assertThat(check(List.of(Wreck.of(scene.cluster, early), damaged))).isEqualTo(newest);
  }

  @Test
  void aLeaderThatCommittedOnlyItsElectionIsNoForkAfterACheckpoint() throws Exception {
    Random random = new Random(1);
    Scene scene = new Scene(cluster -> cluster.found(5, 1, 5));
    List<Machine> others = scene.followers();
    others.forEach(node -> users.add(scene.connect(node)));
    work(scene, others.getFirst(), random, 20);
    long id = Collections.max(objects.keySet());
    long term = scene.leader().status().term();
    int[] deposed = {0};
    scene.cluster.addTap(
        new Tap() {
          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            if (!(message instanceof PeerMessage.Append append) || append.term() == term) {
              return true;
            }
            deposed[0] = deposed[0] == 0 ? from : deposed[0];
            return from != deposed[0]
                || append.entries().stream()
                    .noneMatch(one -> one.term() > term && one.body() instanceof LogEntry.Data);
          }
        });
    scene.leader().crash();
    scene.await("an election", () -> deposed[0] != 0);
    Machine lost = scene.cluster.machine(deposed[0]);
    var _ = users.get(others.indexOf(lost)).startIncrement(id);
    scene.world.run(300 * MILLIS);
    lost.crash();
    users.forEach(user -> user.workstation.crash());
    assertThat(new Salvage(List.of(Wreck.of(scene.cluster, lost)), false).newestLogged())
        .isEqualTo(newest + 1);

    users.clear();
    Machine survivor = scene.cluster.running().getFirst();
    work(scene, survivor, random, 20);
    scene.world.run(10 * SECONDS);
    survivor.crash();

    assertThat(salvage(scene, lost, survivor)).isEqualTo(newest);
    var wrecks = Stream.of(lost, survivor).map(one -> Wreck.of(scene.cluster, one)).toList();
    assertThat(new Salvage(wrecks, false).mayHaveForked()).isFalse();
  }

  /** No snapshot of its store can read these objects. */
  private static Salvage.Remains withDamage(Salvage.Remains sound, Set<Long> ids) {
    Recovered disk = sound.disk();
    HistoryStore history =
        new HistoryStore() {
          @Override
          public Found recover() {
            Found found = sound.history().recover();
            Map<Long, StoredObjects> snapshots = new HashMap<>(found.storeSnapshots());
            snapshots.replaceAll((_, snapshot) -> new Damaged(snapshot, ids));
            return new Found(found.files(), snapshots);
          }

          @Override
          public boolean read(long file, long offset, byte[] into) {
            return sound.history().read(file, offset, into);
          }
        };
    return new Salvage.Remains(
        new Recovered(disk.state(), new Damaged(disk.objects(), ids), disk.log()), history);
  }

  private record Damaged(StoredObjects sound, Set<Long> ids) implements StoredObjects {
    @Override
    public void scan(long fromId, long toId, ObjectVisitor visitor) {
      sound.scan(
          fromId,
          toId,
          (id, number, bytes, offset, length) -> {
            if (ids.contains(id)) {
              throw new DamagedBlockException(Ids.page(id), new IOException());
            }
            return visitor.visit(id, number, bytes, offset, length);
          });
    }

    @Override
    public void release() {}
  }

  private record Filled(Scene scene, Machine small, long whole) {}

  /** By chance all shards may stop at one commit. That is checked, and another cluster tried. */
  private Filled fillUntilShardsShareNoCommit(Random random) throws Salvage.Impossible {
    for (int tries = 0; tries < 5; tries++) {
      users.clear();
      byCommit.clear();
      objects = Map.of();
      Scene scene = new Scene(cluster -> cluster.found(3, 4, 3));
      Machine small = scene.followers().getFirst();
      work(scene, scene.leader(), random, 30);
      small.setSpareForHistory(-1 << 30); // As a real disk has before it is full.
      scene.world.run(15 * SECONDS);
      long whole = newest;
      small.setCrammed(true);
      small.setCapacity(small.disk().liveBytes() + 5L * VALUE_BYTES);
      work(scene, scene.leader(), random, 150);
      scene.world.run(30 * SECONDS);
      assertThat(small.status().waiting()).anyMatch(line -> line.contains("waits for disk space"));
      small.crash();
      try {
        assertThat(salvage(scene, small)).isGreaterThanOrEqualTo(whole);
      } catch (Salvage.NoCommonCommit expected) {
        return new Filled(scene, small, whole);
      }
    }
    throw new AssertionError("The shards always shared a commit");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void baselinesAreSalvagedFromArchivesTheHistoryAndTheLog(int seed) throws Exception {
    Random random = new Random(seed);
    Scene scene = new Scene(cluster -> cluster.found(3, 4, 3));
    scene.cluster.limitHistory(seed % 2 == 0 ? 1000 : Long.MAX_VALUE, Long.MAX_VALUE);
    List<Long> kept = new ArrayList<>();
    for (int i = 0; i < 8; i++) {
      work(scene, scene.leader(), random, 1 + random.nextInt(40));
      kept.add(users.getFirst().call(db -> db.history().keep("at " + newest).commit()));
    }
    work(scene, scene.leader(), random, 5);
    Machine survivor = scene.followers().getFirst();
    survivor.crash();

    Salvage salvage = new Salvage(List.of(Wreck.of(scene.cluster, survivor)), false);
    assertThat(salvage.findStages((_, _) -> {})).isEqualTo(kept);
    Map<Long, ByteBuffer> state = new HashMap<>();
    for (int i = 0; i <= kept.size(); i++) {
      long commit = i < kept.size() ? kept.get(i) : salvage.commitNumber();
      salvage.forEachChange(
          kept.subList(0, i),
          commit,
          new Salvage.Visitor() {
            @Override
            public void visit(long id, byte[] value) {
              state.put(id, ByteBuffer.wrap(value));
            }

            @Override
            public void onDeleted(long id) {
              state.remove(id);
            }

            @Override
            public void onLost(long firstId, long lastId) {
              fail("Nothing is damaged");
            }
          });
      assertThat(state).as("commit %d", commit).isEqualTo(byCommit.get(commit));
    }
  }

  /** Commits that create, replace and delete objects on several shards. */
  private void work(Scene scene, Machine gateway, Random random, int commits) {
    while (users.size() < 5) {
      users.add(scene.connect(gateway));
    }
    for (int i = 0; i < commits; i++) {
      List<Long> ids = objects.keySet().stream().sorted().toList();
      Map<Long, ByteBuffer> next = new HashMap<>();
      newest =
          users
              .get(random.nextInt(users.size()))
              .call(
                  db ->
                      db.write(
                          tx -> {
                            next.clear();
                            next.putAll(objects);
                            byte[] value = new byte[random.nextInt(VALUE_BYTES)];
                            random.nextBytes(value);
                            if (random.nextInt(3) > 0 || ids.size() < 2) {
                              next.put(tx.createApart(value), ByteBuffer.wrap(value));
                            } else {
                              tx.delete(ids.getFirst());
                              next.remove(ids.getFirst());
                            }
                            if (ids.size() > 1 && random.nextBoolean()) {
                              long id = ids.get(random.nextInt(1, ids.size()));
                              tx.put(id, value);
                              next.put(id, ByteBuffer.wrap(value));
                            }
                          }));
      objects = next;
      byCommit.put(newest, next);
      scene.world.run(100 * MILLIS);
    }
  }

  /** Checks what is salvaged, and returns its commit number. */
  private long salvage(Scene scene, Machine... survivors) throws Salvage.Impossible {
    return check(Stream.of(survivors).map(one -> Wreck.of(scene.cluster, one)).toList());
  }

  private long check(List<Salvage.Remains> disks) throws Salvage.Impossible {
    Salvage salvage = new Salvage(disks, false);
    assertThat(contents(salvage)).isEqualTo(byCommit.get(salvage.commitNumber()));
    return salvage.commitNumber();
  }

  private static Map<Long, ByteBuffer> contents(Salvage salvage) {
    Map<Long, ByteBuffer> found = new HashMap<>();
    salvage.forEach(
        new Salvage.Visitor() {
          @Override
          public void visit(long id, byte[] value) {
            assertThat(found.put(id, ByteBuffer.wrap(value))).isNull();
          }

          @Override
          public void onLost(long firstId, long lastId) {
            fail("Nothing is damaged on every disk");
          }
        });
    return found;
  }
}
