package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.Baseline;
import dev.keelson.client.History;
import dev.keelson.client.Snapshot;
import dev.keelson.client.UnavailableException;
import dev.keelson.protocol.Request;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Connection;
import dev.keelson.simulation.world.Disk;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Machine.Taker;
import dev.keelson.simulation.world.Tap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Baselines outlast the history around them, and every disk that first held them. */
class BaselinesTest {
  private static final int VALUE_BYTES = 1000;

  private final Scene scene = new Scene();
  private final List<Machine> machines = List.copyOf(scene.cluster.machines());
  private final User user = scene.connectAnywhere();
  private final Random random = new Random(1);
  private int valueBytes = VALUE_BYTES;

  /** By id, the first byte of each object. */
  private final TreeMap<Long, Byte> present = new TreeMap<>();

  private final SequencedMap<String, Map<Long, Byte>> kept = new LinkedHashMap<>();

  BaselinesTest() {
    scene.cluster.limitHistory(2000, 1 << 24);
    for (int i = 0; i < 40; i++) {
      create();
    }
  }

  @Test
  void hundredsCostEachReplacedVersionOnceAndOutlastEveryDisk() {
    for (int i = 0; i < 200; i++) {
      change();
      keep("b" + i);
    }
    settle();
    assertThat(machines).allMatch(each -> each.measure("history_disk_bytes") < 200 * VALUE_BYTES);

    for (Machine machine : machines) {
      machine.replaceDisk(new Disk());
      machine.start();
      settle();
    }
    restartAll();

    assertAllAreKept();
    assertThat(machines).allMatch(each -> each.measure("history_disk_bytes") < 200 * VALUE_BYTES);
    for (int i = 0; i < 20; i++) {
      assertDifference("b" + random.nextInt(200), "b" + random.nextInt(200));
    }
  }

  @Test
  void droppingSomeFreesTheirRoomAndLeavesTheOthers() {
    for (int i = 0; i < 12; i++) {
      keep("b" + i);
      List.copyOf(present.keySet()).forEach(this::rewrite);
    }
    settle();

    while (kept.size() > 2) {
      String name = kept.pollFirstEntry().getKey();
      assertThat(user.<Boolean>call(db -> db.history().drop(name))).isTrue();
    }
    settle();

    assertAllAreKept();
    // Of twelve rewrites, the two need two. The span that their archive rests on may have another.
    assertThat(machines)
        .allMatch(each -> each.measure("history_disk_bytes") < 4 * 40 * VALUE_BYTES);
  }

  @Test
  void oneOutlastsAPowerCutAndAnyOneDiskAsSoonAsItIsKept() {
    for (Machine lost : machines) {
      keep("before " + lost);
      lost.replaceDisk(new Disk());
      restartAll();
      List.copyOf(present.keySet()).forEach(this::rewrite);
    }
    settle();

    assertAllAreKept();
  }

  @Test
  void oneOutlastsEveryDiskBeingCrammedAtAStart() {
    keep("approved");
    List.copyOf(present.keySet()).forEach(this::rewrite);
    scene.world.run(2 * SECONDS);

    for (Machine machine : machines) {
      machine.crash();
      machine.setCrammed(true);
      machine.setDiskFull(true);
    }
    machines.forEach(Machine::start);
    scene.world.run(30 * SECONDS);
    machines.forEach(machine -> machine.setDiskFull(false));
    settle();

    assertAllAreKept();
  }

  @ParameterizedTest
  @EnumSource
  void oneThatOnlyAMinorityCanSaveIsNotAcknowledgedUntilThereIsRoom(Taker taker) {
    scene.cluster.limitHistory(Long.MAX_VALUE, 1 << 24);
    valueBytes = 100_000;
    List.copyOf(present.keySet()).forEach(this::rewrite);
    valueBytes = VALUE_BYTES;
    long commit = user.call(db -> db.history().newest());
    kept.put("old", Map.copyOf(present));
    List.copyOf(present.keySet()).forEach(this::rewrite);
    scene.followers().forEach(machine -> machine.setSpareForHistory(-(1 << 24), taker));
    scene.world.run(20 * SECONDS);

    assertThatThrownBy(() -> user.call(db -> db.history().keep("old", commit)))
        .isInstanceOf(UnavailableException.class);
    assertThat(user.<List<Baseline>>call(db -> db.history().baselines())).isEmpty();

    machines.forEach(machine -> machine.setSpareForHistory(1 << 30));
    user.call(db -> db.history().keep("old", commit));
    assertAllAreKept();
  }

  @Test
  void aNameStandsForOneCommitAndALateDropSparesItsSuccessor() {
    keep("approved");
    change();
    assertThatThrownBy(() -> user.call(db -> db.history().keep("approved")))
        .isInstanceOf(IllegalArgumentException.class);
    user.call(db -> db.history().drop("approved"));
    keep("approved");

    scene.ask(scene.open(scene.leader()), new Request.DropBaseline("approved", 1));

    assertAllAreKept();
  }

  @Test
  void aLateCopyOfAKeepRevivesNoDroppedBaseline() {
    List<Request> keeps = new ArrayList<>();
    scene.cluster.addTap(
        new Tap() {
          @Override
          public void onRequest(Connection connection, Request request) {
            if (request instanceof Request.KeepBaseline) {
              keeps.add(request);
            }
          }
        });
    user.call(db -> db.history().keep("approved"));
    user.call(db -> db.history().drop("approved"));

    scene.ask(scene.open(scene.followers().getFirst()), keeps.getFirst());
    settle();

    assertAllAreKept();
  }

  @Test
  void anArchiveHoldsNoDataThatCameAndWentAfterItsBaselines() {
    for (int i = 0; i < 8; i++) {
      change();
      keep("b" + i);
    }
    settle();
    List<Long> shown = List.copyOf(present.keySet());
    long later = user.call(db -> db.update(tx -> tx.createApart(new byte[500_000])));
    String first = kept.pollFirstEntry().getKey();
    user.call(db -> db.history().drop(first));
    settle();

    user.call(db -> db.write(tx -> tx.delete(later)));
    shown.forEach(this::rewrite);
    settle();

    assertThat(machines).allMatch(each -> each.disk().largestStoreSnapshotBytes() < 500_000);
    restartAll();
    assertAllAreKept();
  }

  @ParameterizedTest
  @EnumSource
  void theOnlyCopyStaysUntilItsSuccessorHasRoom(Taker taker) {
    Scene lone = new Scene(cluster -> cluster.found(3, 1, 1), 1000);
    lone.cluster.limitHistory(2000, 1 << 24);
    User writer = lone.connectAnywhere();
    List<Long> ids =
        writer.call(
            db ->
                db.update(
                    tx ->
                        Stream.generate(() -> tx.createApart(new byte[600_000]))
                            .limit(5)
                            .toList()));
    writer.call(db -> db.history().keep("large"));
    writer.call(db -> db.write(tx -> ids.forEach(tx::delete)));
    lone.world.run(20 * SECONDS);
    int holder = lone.leader().status().shards().getFirst().replicas().getFirst();
    lone.cluster.machines().forEach(machine -> machine.setSpareForHistory(0, taker));

    lone.ask(lone.open(lone.followers().getFirst()), new Request.Admin.DrainNode(holder));
    lone.world.run(120 * SECONDS);
    assertThat(lone.leader().status().members()).hasSize(3);

    lone.cluster.machines().forEach(machine -> machine.setSpareForHistory(1 << 30));
    lone.await("drain", () -> lone.leader().status().members().size() == 2);
    assertThat(writer.<byte[]>call(db -> db.history().asOf("large").get(ids.getLast())))
        .hasSize(600_000);
  }

  private void keep(String name) {
    user.call(db -> db.history().keep(name));
    kept.put(name, Map.copyOf(present));
  }

  private void change() {
    long id = List.copyOf(present.keySet()).get(random.nextInt(present.size()));
    switch (random.nextInt(6)) {
      case 0 -> create();
      case 1 -> {
        user.call(db -> db.write(tx -> tx.delete(id)));
        present.remove(id);
      }
      default -> rewrite(id);
    }
  }

  private void create() {
    byte[] value = noise();
    present.put(user.call(db -> db.update(tx -> tx.createApart(value))), value[0]);
  }

  private void rewrite(long id) {
    byte[] value = noise();
    value[0] = (byte) (present.get(id) + 1);
    user.call(db -> db.write(tx -> tx.put(id, value)));
    present.put(id, value[0]);
  }

  private byte[] noise() {
    byte[] value = new byte[valueBytes];
    random.nextBytes(value);
    return value;
  }

  private void restartAll() {
    machines.forEach(Machine::crash);
    machines.forEach(Machine::start);
    settle();
  }

  private void settle() {
    scene.world.run(20 * SECONDS);
    scene.await(
        "health", () -> machines.stream().allMatch(each -> each.status().waiting().isEmpty()));
  }

  private void assertAllAreKept() {
    assertThat(user.<List<Baseline>>call(db -> db.history().baselines()))
        .map(Baseline::name)
        .containsExactlyElementsOf(kept.keySet());
    kept.forEach(
        (name, state) -> {
          Map<Long, Byte> seen = new TreeMap<>();
          user.call(
              db -> {
                try (Snapshot past = db.history().asOf(name)) {
                  past.scan((id, value) -> seen.put(id, value[0]));
                  return true;
                }
              });
          assertThat(seen).as(name).isEqualTo(state);
        });
  }

  private void assertDifference(String from, String to) {
    Map<Long, Byte> state = new TreeMap<>(kept.get(from));
    List<History.Change> changes = user.call(db -> db.history().between(from, to).toList());
    for (History.Change change : changes) {
      assertThat(change.after()).isNotEqualTo(change.before());
      assertThat(state.remove(change.id()))
          .isEqualTo(change.before() == null ? null : (Byte) change.before()[0]);
      if (change.after() != null) {
        state.put(change.id(), change.after()[0]);
      }
    }
    assertThat(state).isEqualTo(kept.get(to));
  }
}
