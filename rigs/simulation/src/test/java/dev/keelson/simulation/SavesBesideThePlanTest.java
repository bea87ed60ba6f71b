package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.ConflictException;
import dev.keelson.client.internal.Client;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.ObjectEditingSession;
import dev.keelson.objects.ObjectTransaction;
import dev.keelson.objects.Ref;
import dev.keelson.objects.Sum;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.simulation.world.Connection;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Program;
import dev.keelson.simulation.world.Tap;
import dev.keelson.simulation.world.Workstation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Edits read a plan that changes 50 times a second, and add to one sum. So many saves clash. */
class SavesBesideThePlanTest {
  public record Plan(int revision) {}

  private static final int CALLS_EACH = 50;

  private final Scene scene = new Scene();
  private final Scene.User founder = scene.connect(scene.leader());
  private final Ref<Plan> plan =
      founder.call(db -> Keelson.of(db).update(tx -> tx.createApart(new Plan(0))));
  private int clashes;

  @Test
  void neitherTheSavesNorThePlansWritersQueue() {
    Sum sum = founder.call(db -> Keelson.of(db).update(ObjectTransaction::createSum));
    List<Long> changes = startChanges();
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

  @Test
  void anEditThatWritesThePlanIsRedoneAndSavedWithinFourTries() {
    List<Long> changes = startChanges();
    List<Integer> tries = new ArrayList<>();
    List<Long> saves =
        start(
            1,
            20 * MILLIS,
            (db, workstation) ->
                () -> {
                  ObjectEditingSession session = db.edit();
                  session.write(
                      "edit",
                      tx -> {
                        tx.modify(plan, old -> new Plan(old.revision + 1));
                        workstation.sleep(40 * MILLIS);
                      });
                  int tried = 1;
                  for (; !tryToSave(session); tried++) {
                    var _ =
                        catchThrowableOfType(
                            ConflictException.class, () -> session.redo(session.clashes()));
                  }
                  tries.add(tried);
                });
    scene.await("all calls", () -> changes.size() + saves.size() == 6 * CALLS_EACH);

    assertThat(Collections.max(tries)).isBetween(2, 4);
  }

  /** Left to chance, one try in ten would get through. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEditThatOutlastsThePlansVersionsIsSavedWithinFourTries(boolean redoes) {
    List<Long> changes = startChanges();
    List<Integer> tries = new ArrayList<>();
    List<Long> saves =
        start(
            1,
            20 * MILLIS,
            (db, workstation) ->
                () -> {
                  Consumer<ObjectTransaction> body =
                      tx -> {
                        tx.keyed("copy").create(tx.get(plan));
                        workstation.sleep(40 * MILLIS);
                      };
                  try (ObjectEditingSession session = db.edit()) {
                    session.write("edit", body);
                    int tried = 1;
                    for (; !tryToSave(session); tried++) {
                      if (redoes) {
                        var _ =
                            catchThrowableOfType(
                                ConflictException.class, () -> session.redo(session.clashes()));
                      } else {
                        session.edits().forEach(session::discard);
                        session.write("edit", body);
                      }
                    }
                    tries.add(tried);
                  }
                });
    scene.await("all calls", () -> changes.size() + saves.size() == 6 * CALLS_EACH);

    assertThat(Collections.max(tries)).isBetween(2, 4);
    assertThat(clashes).isLessThan(CALLS_EACH / 5);
    assertThat(p99(changes)).isLessThan(100 * MILLIS);
  }

  /** The leader cuts a turn short that is far longer than the workstation's and the others'. */
  @Test
  void aSlowEditAmongQuickUpdatesOfItsOwnClientIsSavedWithinAFewTries() {
    List<Long> changes = startChanges();
    List<Integer> tries = new ArrayList<>();
    Consumer<Keelson> quickUpdate = db -> db.write(tx -> tx.create(tx.get(plan)));
    start(5, 100 * MILLIS, (db, _) -> () -> quickUpdate.accept(db));
    start(
        1,
        20 * MILLIS,
        (db, workstation) ->
            () -> {
              try (ObjectEditingSession session = db.edit()) {
                int tried = 0;
                do {
                  session.edits().forEach(session::discard);
                  quickUpdate.accept(db);
                  quickUpdate.accept(db);
                  session.write(
                      "edit",
                      tx -> {
                        tx.create(tx.get(plan));
                        workstation.sleep(35 * MILLIS);
                      });
                } while (++tried < 30 && !tryToSave(session));
                tries.add(tried);
              }
            });
    scene.await("the changes", () -> changes.size() >= 4 * CALLS_EACH);

    assertThat(Collections.max(tries)).isBetween(2, 8);
  }

  @Test
  void anEditReservesNothingIfAPersonHasPausedSinceTheClash() {
    startChanges();
    scene.world.run(2 * SECONDS);
    ObjectEditingSession session = founder.call(db -> Keelson.of(db).edit());
    Runnable edit = () -> founder.call(_ -> session.write("edit", tx -> tx.create(tx.get(plan))));
    edit.run();
    scene.world.run(200 * MILLIS);
    assertThat(founder.<Boolean>call(_ -> tryToSave(session))).isFalse();
    scene.world.run(SECONDS);

    List<Reply> grants = scene.repliesTo(Request.Reserve.class, founder.workstation::equals);
    edit.run();
    assertThat(grants).isEmpty();
  }

  @Test
  void aLongWaitForItsReservationDoesNotKeepTheNextEditFromReserving() {
    startChanges();
    scene.world.run(2 * SECONDS);
    ObjectEditingSession session = founder.call(db -> Keelson.of(db).edit());
    Function<Object, Boolean> editAndSave =
        _ -> {
          session.edits().forEach(session::discard);
          session.write("edit", tx -> tx.create(tx.get(plan)));
          return tryToSave(session);
        };
    for (int i = 0; i < 5; i++) {
      founder.call(editAndSave::apply);
    }
    boolean[] hasWaited = {false};
    scene.cluster.addTap(
        new Tap() {
          @Override
          public void onRequest(Connection connection, Request request) {
            if (request instanceof Request.Reserve
                && connection.workstation().equals(founder.workstation)
                && !hasWaited[0]) {
              hasWaited[0] = true;
              Program leader = scene.leader().program();
              leader.freeze();
              scene.world.after(150 * MILLIS, leader::thaw);
            }
          }
        });
    assertThat(founder.<Boolean>call(editAndSave::apply)).isTrue();
    assertThat(hasWaited[0]).isTrue();

    List<Reply> grants = scene.repliesTo(Request.Reserve.class, founder.workstation::equals);
    founder.call(_ -> session.write("edit", tx -> tx.create(tx.get(plan))));
    assertThat(grants).hasSize(1);
  }

  @Test
  void anEditReservesWhatItHasClashedOnTwiceThoughThatIsNotHot() {
    Scene.User planner = scene.connect(scene.leader(), options -> options.withName("engineer"));
    ObjectEditingSession session = founder.call(db -> Keelson.of(db).edit());
    List<Reply> grants = scene.repliesTo(Request.Reserve.class, founder.workstation::equals);
    Runnable edit =
        () ->
            founder.call(
                _ -> {
                  session.edits().forEach(session::discard);
                  return session.write("edit", tx -> tx.create(tx.get(plan)));
                });
    for (int clash = 0; clash < 2; clash++) {
      edit.run();
      planner.call(
          db -> Keelson.of(db).write(tx -> tx.modify(plan, old -> new Plan(old.revision + 1))));
      assertThat(founder.<Boolean>call(_ -> tryToSave(session))).isFalse();
    }
    assertThat(grants).isEmpty();

    edit.run();
    assertThat(grants).hasSize(1);
  }

  private List<Long> startChanges() {
    return start(
        5,
        100 * MILLIS,
        (db, _) -> () -> db.write(tx -> tx.modify(plan, old -> new Plan(old.revision + 1))));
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
