package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;

import dev.keelson.client.Checkout;
import dev.keelson.client.Claim;
import dev.keelson.client.Database;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.client.UndoRefusedException;
import dev.keelson.simulation.oracle.Operation;
import dev.keelson.simulation.oracle.Operation.Kind;
import dev.keelson.simulation.oracle.Oracle;
import dev.keelson.simulation.oracle.Run;
import dev.keelson.simulation.world.World;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Changes objects through one client. The way of writing, its guard and its objects are drawn
 * apart, so that every feature meets every other.
 */
final class Writer {
  /** The ways to commit a change. */
  enum Way {
    UPDATE,
    BEGIN,
    BLIND,
    SAVE,
    UNDO
  }

  private final World world;
  private final Workload workload;
  private final Oracle oracle;
  private final Seat seat;

  /** The oracle could not tell the requests of two undos of one commit apart. */
  private final Set<Long> beingUndone = new HashSet<>();

  private int claims;

  Writer(Workload workload, Seat seat) {
    this.world = workload.world();
    this.workload = workload;
    this.oracle = workload.oracle();
    this.seat = seat;
  }

  void write(Way way, long[] ids) {
    Work work = new Bytes(workload, seat, ids);
    world.trace().count("way " + way, 1);
    switch (way) {
      case UPDATE -> update(work);
      case BEGIN -> begin(work);
      case BLIND -> seat.write((body, tx) -> body.overwrite(tx, ids));
      case SAVE -> new Desk(workload, seat, work).work();
      case UNDO -> {
        update(work);
        undo();
      }
    }
  }

  /** An index has no blind writes, so that way reads it instead. */
  void useIndex(Way way) {
    IndexWork work = new IndexWork(workload, seat);
    world.trace().count("index way " + way, 1);
    switch (way) {
      case UPDATE -> update(work);
      case BEGIN -> begin(work);
      case BLIND -> seat.transact(Kind.READ, operation -> work.read(operation::newRun));
      case SAVE -> new Desk(workload, seat, work).work();
      case UNDO -> undo();
    }
  }

  /** Writes objects while they are checked out, by a lock or by a claim. */
  void writeGuarded(Way way, long[] ids) {
    Database database = seat.database();
    if (world.chance(0.5)) {
      try (Checkout checkout = database.lock(ids)) {
        hold(way, ids, checkout::isHeld);
      }
    } else {
      Duration life = Duration.ofMillis(world.spread(100, 4000));
      Claim claim = database.claim(seat.workstation() + " " + ++claims, life, ids);
      hold(
          way,
          ids,
          () -> database.ownClaims().stream().anyMatch(c -> c.number() == claim.number()));
      world.trace().count("claims taken", 1);
      database.releaseClaim(claim.name());
    }
  }

  private void hold(Way way, long[] ids, BooleanSupplier stands) {
    long from = oracle.tick();
    seat.workstation().sleep(world.spread(MILLIS, workload.isRushing() ? 20 * MILLIS : SECONDS));
    write(way, ids);
    long to = oracle.tick();
    if (stands.getAsBoolean()) {
      oracle.held(seat.workstation(), ids, from, to);
    }
  }

  private void update(Work work) {
    seat.transact(Kind.UPDATE, operation -> work.update(operation::newRun));
  }

  private void begin(Work work) {
    seat.transact(Kind.UPDATE, operation -> work.beginAndCommit(operation.newRun()));
  }

  /**
   * Mostly this client's last commit. Never the first two, which made the hot objects and the
   * index.
   */
  private void undo() {
    long number = seat.lastCommit() - (world.chance(0.7) ? 0 : world.random().nextInt(8));
    if (number > 2 && beingUndone.add(number)) {
      seat.transact(Kind.UPDATE, operation -> undo(number, operation));
      beingUndone.remove(number);
    }
  }

  private long undo(long number, Operation operation) {
    Run run = operation.newRun();
    run.undo(number);
    run.end();
    try {
      long undoing = seat.database().history().undo(number);
      world.trace().count("commits undone", 1);
      return undoing;
    } catch (UndoRefusedException e) {
      e.objects().forEach(id -> run.sawChangedSince(id, number));
      e.entries()
          .forEach(entry -> run.sawChangedSince(IndexWork.idOf((Integer) entry.key()), number));
      throw new Body.GaveUp();
    } catch (SnapshotTooOldException e) {
      workload.calledTooOld().add(number - 1);
      world.trace().count("undos too old", 1);
      throw new KeelsonException(String.valueOf(e.getMessage()));
    } catch (IllegalArgumentException e) {
      if (!oracle.wasRewound()) {
        throw e;
      }
      throw new Body.GaveUp();
    }
  }
}
