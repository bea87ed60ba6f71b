package dev.keelson.simulation.capacity;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.internal.Client;
import dev.keelson.simulation.world.Cluster;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Workstation;
import dev.keelson.simulation.world.World;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** A workstation whose transactions arrive whether or not the earlier ones have ended. */
final class OpenLoop {
  private static final int LANES = 4;

  private final World world;
  private final Workstation workstation;
  private final Database database;
  private final Consumer<Database> job;
  private final LongConsumer waited;
  private final ArrayDeque<Long> arrivalMicros = new ArrayDeque<>();
  private int running;

  /** The consumer hears how long each job took from its arrival, unless it failed. */
  OpenLoop(Cluster cluster, Consumer<Database> job, LongConsumer waited) {
    this.job = job;
    this.waited = waited;
    world = cluster.world();
    workstation = cluster.addWorkstation();
    String[] all = cluster.machines().stream().map(Machine::address).toArray(String[]::new);
    database =
        workstation.call(
            () -> Client.connect(ClientOptions.of(all).withCacheBytes(1 << 22), workstation));
  }

  /** Runs a task at once, and the world until that has ended. */
  void call(Consumer<Database> task) {
    workstation.call(
        () -> {
          task.accept(database);
          return 0;
        });
  }

  void arrive() {
    arrivalMicros.add(world.nowMicros());
    startNext();
  }

  /** The arrivals that have not ended. */
  int backlog() {
    return arrivalMicros.size() + running;
  }

  void dropWaiting() {
    arrivalMicros.clear();
  }

  private void startNext() {
    if (running < LANES && arrivalMicros.poll() instanceof Long arrived) {
      running++;
      var _ = workstation.submit(() -> run(arrived));
    }
  }

  private int run(long arrivedMicros) {
    try {
      job.accept(database);
      waited.accept(world.nowMicros() - arrivedMicros);
    } catch (KeelsonException _) {
      // The job has counted it.
    }
    running--;
    startNext();
    return 0;
  }
}
