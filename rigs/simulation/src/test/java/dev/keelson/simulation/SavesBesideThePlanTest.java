package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.ConflictException;
import dev.keelson.client.internal.Client;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.ObjectEditingSession;
import dev.keelson.objects.ObjectTransaction;
import dev.keelson.objects.Ref;
import dev.keelson.objects.Sum;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Workstation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;

/** Edits read a plan that changes 50 times a second, and add to one sum. So many saves clash. */
class SavesBesideThePlanTest {
  public record Plan(int revision) {}

  private static final int CALLS_EACH = 50;

  private final Scene scene = new Scene();
  private int clashes;

  @Test
  void neitherTheSavesNorThePlansWritersQueue() {
    Scene.User founder = scene.connect(scene.leader());
    Ref<Plan> plan = founder.call(db -> Keelson.of(db).update(tx -> tx.createApart(new Plan(0))));
    Sum sum = founder.call(db -> Keelson.of(db).update(ObjectTransaction::createSum));
    List<Long> changes =
        start(
            5,
            100 * MILLIS,
            (db, _) -> () -> db.write(tx -> tx.modify(plan, old -> new Plan(old.revision + 1))));
    List<Long> saves =
        start(
            10,
            100 * MILLIS,
            (db, workstation) -> {
              ObjectEditingSession session = db.edit();
              return () -> {
                do {
                  session.edits().forEach(session::discard);
                  session.write(
                      "edit",
                      tx -> {
                        tx.create(tx.get(plan));
                        sum.add(tx, 1);
                        workstation.sleep(4 * MILLIS);
                      });
                } while (!tryToSave(session));
              };
            });
    scene.await("all calls", () -> changes.size() + saves.size() == 15 * CALLS_EACH);

    assertThat(founder.<Long>call(db -> Keelson.of(db).read(sum::get))).isEqualTo(saves.size());
    assertThat(clashes).isPositive();
    assertThat(p99(changes)).isLessThan(100 * MILLIS);
    assertThat(p99(saves)).isLessThan(200 * MILLIS);
  }

  private boolean tryToSave(ObjectEditingSession session) {
    try {
      session.save();
      return true;
    } catch (ConflictException e) {
      assertThat(e.author()).contains("engineer");
      clashes++;
      return false;
    }
  }

  /** Returns the list to which each call's microseconds are added. */
  private List<Long> start(
      int workstations, long meanGap, BiFunction<Keelson, Workstation, Runnable> calls) {
    List<Long> waits = new ArrayList<>();
    String[] addresses =
        scene.cluster.machines().stream().map(Machine::address).toArray(String[]::new);
    for (int i = 0; i < workstations; i++) {
      Workstation workstation = scene.cluster.addWorkstation();
      workstation.start(
          "engineer",
          () -> {
            var options = ClientOptions.of(addresses).withName("engineer").withCacheBytes(1 << 20);
            Runnable call =
                calls.apply(Keelson.of(Client.connect(options, workstation)), workstation);
            workstation.sleep(SECONDS);
            for (int made = 0; made < CALLS_EACH; made++) {
              workstation.sleep(1 + scene.world.random().nextLong(2 * meanGap));
              long began = scene.world.nowMicros();
              call.run();
              waits.add(scene.world.nowMicros() - began);
            }
          });
    }
    return waits;
  }

  private static long p99(List<Long> waits) {
    return waits.stream().sorted().toList().get(waits.size() * 99 / 100);
  }
}
