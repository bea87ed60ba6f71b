package dev.keelson.simulation;

import dev.keelson.client.EditingSession;
import dev.keelson.client.OpenTransaction;
import dev.keelson.client.Transaction;
import dev.keelson.client.View;
import dev.keelson.simulation.oracle.Run;
import dev.keelson.simulation.world.World;
import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Work on some objects, as ids and bytes. */
final class Bytes implements Work {
  private final World world;
  private final Workload workload;
  private final Seat seat;
  private final long[] ids;

  Bytes(Workload workload, Seat seat, long[] ids) {
    this.world = workload.world();
    this.workload = workload;
    this.seat = seat;
    this.ids = ids;
  }

  @Override
  public long update(Supplier<Run> runs) {
    return seat.database().write(tx -> change(runs.get(), tx));
  }

  @Override
  public long beginAndCommit(Run run) {
    try (OpenTransaction tx = seat.database().begin()) {
      change(run, tx);
      return tx.commit();
    }
  }

  @Override
  public Session openSession() {
    EditingSession session = seat.database().edit();
    return new Session() {
      @Override
      public EditingSession raw() {
        return session;
      }

      @Override
      public void edit(String label, @Nullable Duration maxAge, Supplier<Run> runs) {
        if (maxAge == null) {
          session.write(label, tx -> change(runs.get(), tx));
        } else {
          session.writeRecent(maxAge, label, tx -> change(runs.get(), tx));
        }
      }

      @Override
      public void display(@Nullable Duration maxAge, Supplier<Run> runs) {
        if (maxAge == null) {
          session.read(view -> look(runs.get(), view));
        } else {
          session.readRecent(maxAge, view -> look(runs.get(), view));
        }
      }

      @Override
      public LongSupplier saving(Supplier<Run> runs) {
        if (world.chance(0.2)) {
          return () -> session.save(tx -> change(runs.get(), tx));
        }
        runs.get().end();
        return session::save;
      }
    };
  }

  private Run look(Run run, View view) {
    Body body = seat.body(run);
    body.read(view, ids);
    body.read(view, workload.catalogue().some(3));
    return body.finish(view);
  }

  /** A rush leaves no time to think. */
  private void change(Run run, Transaction tx) {
    Body body = seat.body(run);
    if (workload.isRushing() || world.chance(0.3)) {
      body.revise(tx, new long[0], ids);
    } else {
      body.read(tx, workload.catalogue().some(3));
      body.write(tx, world.chance(0.6) ? ids : workload.catalogue().some(3));
      body.finish(tx);
    }
  }
}
