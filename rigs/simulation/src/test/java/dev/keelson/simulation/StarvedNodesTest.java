package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.Checkout;
import dev.keelson.client.ConflictException;
import dev.keelson.client.Database;
import dev.keelson.client.InDoubtException;
import dev.keelson.client.OverloadedException;
import dev.keelson.client.UnavailableException;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.KeyIndex;
import dev.keelson.objects.Sum;
import dev.keelson.objects.Table;
import dev.keelson.server.host.Tuning;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Conditions;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.World;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** All nodes are short of CPU. They may delay or refuse an update, but must not let it time out. */
final class StarvedNodesTest {
  /** A workstation, and an object that no other writes. */
  private record Owner(User user, long id) {}

  private final Scene scene = new Scene(3, Conditions.CALM, Tuning.forHeap(1 << 30));
  private final World world = scene.world;
  private final User founder = scene.connectAnywhere();
  private int threads;
  private int refused;
  private int timedOut;

  @Test
  void updatesOfSeparateObjectsDoNotTimeOut() {
    checkThatSeparateUpdatesDoNotTimeOut(6 * MILLIS);
  }

  /**
   * The clients' first pings and dials fill the nodes for too long: at 6 ms, on one seed in 100.
   */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void updatesOfSeparateObjectsDoNotTimeOutOnAnySeed() {
    Scene.onSeeds(
        100,
        () -> {
          new StarvedNodesTest().checkThatSeparateUpdatesDoNotTimeOut(6 * MILLIS);
          new StarvedNodesTest().checkThatSeparateUpdatesDoNotTimeOut(9 * MILLIS);
        });
  }

  private void checkThatSeparateUpdatesDoNotTimeOut(long eventMicros) {
    List<Owner> owners = connectOwners(200);
    setEventCost(eventMicros);
    for (Owner owner : owners) {
      repeatForAWhile(owner.user, 10 * SECONDS, db -> increment(db, owner.id));
    }
    awaitThreads();

    assertThat(timedOut).isZero();
  }

  @Test
  void aRunningClientKeepsItsLock() {
    checkThatALockIsKept(4 * MILLIS);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void aRunningClientKeepsItsLockWhileStepsTakeSeconds() {
    Scene.onSeeds(5, () -> new StarvedNodesTest().checkThatALockIsKept(6 * MILLIS));
  }

  private void checkThatALockIsKept(long eventMicros) {
    long id = founder.create(1)[0];
    Checkout checkout = founder.call(db -> db.lock(id));
    List<Owner> owners = connectOwners(200);
    setEventCost(eventMicros);
    for (Owner owner : owners) {
      repeatForAWhile(owner.user, 10 * SECONDS, db -> increment(db, owner.id));
    }
    awaitThreads();
    setEventCost(0);

    assertThat(founder.<Boolean>call(_ -> checkout.isHeld())).isTrue();
  }

  @Test
  void updatesThatQueueForReservationsDoNotTimeOut() {
    checkThatContendedUpdatesDoNotTimeOut(7 * MILLIS, StarvedNodesTest::increment);
  }

  /** A conflict counts as a refusal here, since it too says that nothing was committed. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void contendedUpdatesDoNotTimeOutOnFarOverloadedNodes() {
    checkThatContendedUpdatesDoNotTimeOut(
        15 * MILLIS,
        (db, ids) -> {
          try {
            increment(db, ids);
          } catch (ConflictException _) {
            refused++;
          }
        });
  }

  private void checkThatContendedUpdatesDoNotTimeOut(
      long eventMicros, BiConsumer<Database, long[]> write) {
    long[] ids = founder.create(12);
    List<Owner> owners = connectOwners(16);
    owners.subList(0, 8).forEach(far -> scene.cluster.moveAway(far.user.workstation, 120 * MILLIS));
    setEventCost(eventMicros);
    Consumer<Database> update =
        db ->
            write.accept(
                db, world.random().ints(3, 0, ids.length).mapToLong(i -> ids[i]).toArray());
    for (int thread = 0; thread < 3; thread++) {
      owners.forEach(owner -> repeatForAWhile(owner.user, 200 * MILLIS, update));
    }
    awaitThreads();

    assertThat(timedOut).isZero();
  }

  @Test
  void aLoadThatWasCarriedIsCarriedAgainAfterAllNodesRestart() {
    List<Owner> owners = connectOwners(1000);
    setEventCost(MILLIS);
    callOnceEach(owners, 13 * MILLIS, (db, owner) -> increment(db, owner.id));
    assertThat(refused + timedOut).isZero();

    for (int restart = 0; restart < 5; restart++) {
      scene.cluster.machines().forEach(Machine::crash);
      scene.cluster.machines().forEach(Machine::start);
      setEventCost(MILLIS);
      callOnceEach(owners, 13 * MILLIS, (db, owner) -> increment(db, owner.id));
      assertThat(timedOut).isZero();
    }
  }

  /** Most workstations are idle, and only reconnect. Calls time out on about one seed in three. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void aLightLoadIsCarriedWhileThousandsReconnect() {
    Scene.onSeeds(30, () -> new StarvedNodesTest().checkThatALightLoadIsCarriedAfterARestart());
  }

  private void checkThatALightLoadIsCarriedAfterARestart() {
    List<Owner> active = connectOwners(2000).subList(0, 100);
    setEventCost(1500);
    callOnceEach(active, 200 * MILLIS, (db, owner) -> increment(db, owner.id));
    requireNoErrors();

    scene.cluster.machines().forEach(Machine::crash);
    scene.cluster.machines().forEach(Machine::start);
    setEventCost(1500);
    callOnceEach(active, 200 * MILLIS, (db, owner) -> increment(db, owner.id));

    assertThat(timedOut).isZero();
  }

  /** Additions never conflict, so they should fare like writes of separate objects. */
  @Test
  void additionsToOneSumDoNotKeepEachOtherOut() {
    Sum sum = founder.call(db -> Keelson.of(db).update(tx -> tx.createSum()));
    List<Owner> owners = connectOwners(300);
    setEventCost(1200);
    callOnceEach(owners, 2 * MILLIS, (db, owner) -> increment(db, owner.id));
    assertThat(refused + timedOut).isZero();

    callOnceEach(owners, 2 * MILLIS, (db, _) -> Keelson.of(db).write(tx -> sum.add(tx, 1)));

    assertThat(refused + timedOut).isZero();
  }

  @Test
  @ExpectedToFail(value = "A sum has only 64 parts", withExceptions = AssertionError.class)
  void additionsToOneSumTakeAboutAsLongAsSeparateUpdates() {
    Sum sum = founder.call(db -> Keelson.of(db).update(tx -> tx.createSum()));
    List<Owner> owners = connectOwners(300);
    setEventCost(1200);
    long start = world.nowMicros();
    callOnceEach(owners, 2 * MILLIS, (db, owner) -> increment(db, owner.id));
    requireNoErrors();
    long separateMicros = world.nowMicros() - start;

    start = world.nowMicros();
    callOnceEach(owners, 2 * MILLIS, (db, _) -> Keelson.of(db).write(tx -> sum.add(tx, 1)));

    assertThat(world.nowMicros() - start).isLessThan(2 * separateMicros);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void writersOfRisingKeysDoNotGiveUp() {
    record Remark(long serial) {}
    var bySerial = KeyIndex.of(Remark.class, "serial", Long.class);
    Table<Remark> remarks =
        founder.call(db -> Keelson.of(db).update(tx -> tx.createTable(Remark.class, bySerial)));
    List<Owner> owners = connectOwners(300);
    setEventCost(2 * MILLIS);
    callOnceEach(owners, 2 * MILLIS, (db, owner) -> increment(db, owner.id));
    requireNoErrors();

    callOnceEach(
        owners,
        2 * MILLIS,
        (db, owner) ->
            Keelson.of(db).write(tx -> remarks.create(tx, new Remark(owners.indexOf(owner)))));

    assertThat(refused + timedOut).as("%d refused, %d timed out", refused, timedOut).isZero();
  }

  /** No assertion, so that a control that fails is not taken for the expected failure. */
  private void requireNoErrors() {
    if (refused + timedOut > 0) {
      throw new IllegalStateException("The nodes do not carry the control load");
    }
  }

  private List<Owner> connectOwners(int count) {
    return LongStream.of(founder.create(count))
        .mapToObj(id -> new Owner(scene.connectAnywhere(), id))
        .toList();
  }

  private void setEventCost(long micros) {
    scene.cluster.machines().forEach(machine -> machine.setEventCost(micros, micros));
  }

  /** Reads all of the objects, and increments the first. */
  private static void increment(Database db, long... ids) {
    db.write(
        tx -> {
          LongStream.of(ids).forEach(tx::get);
          tx.put(ids[0], new byte[] {(byte) (tx.get(ids[0])[0] + 1)});
        });
  }

  private void repeatForAWhile(User user, long maxPauseMicros, Consumer<Database> call) {
    long endMicros = world.nowMicros() + 40 * SECONDS;
    startThread(
        user,
        db -> {
          while (world.nowMicros() < endMicros) {
            user.workstation.sleep(1 + world.random().nextLong(maxPauseMicros));
            countErrors(() -> call.accept(db));
          }
        });
  }

  private void callOnceEach(List<Owner> owners, long gapMicros, BiConsumer<Database, Owner> call) {
    for (Owner owner : owners) {
      startThread(owner.user, db -> countErrors(() -> call.accept(db, owner)));
      world.run(gapMicros);
    }
    awaitThreads();
  }

  private void startThread(User user, Consumer<Database> task) {
    threads++;
    var _ =
        user.start(
            db -> {
              task.accept(db);
              return threads--;
            });
  }

  private void awaitThreads() {
    world.await(300 * SECONDS, () -> threads == 0, () -> threads + " threads hang or have failed");
  }

  private void countErrors(Runnable call) {
    try {
      call.run();
    } catch (OverloadedException _) {
      refused++;
    } catch (UnavailableException | InDoubtException _) {
      timedOut++;
    }
  }
}
