package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.Transaction;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Conditions;
import dev.keelson.simulation.world.Program;
import dev.keelson.simulation.world.World;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * A sixth of the plan's writers and updating readers are on machines that get a twentieth of their
 * CPU. The delays are uneven, and the clock is the simulation's.
 */
final class StarvedWorkstationsTest {
  private static final int NODES = 5;
  private static final int LANES = 4;

  /** A workstation, whose updates arrive whether or not the earlier ones have ended. */
  private final class Seat {
    final User user = scene.connectAnywhere();
    final long[] parts = user.create(2 * LANES);
    final ArrayDeque<Long> arrivals = new ArrayDeque<>();
    final List<Long> waits = new ArrayList<>();
    final boolean isStarved;
    int running;
    int started;

    Seat(int number) {
      isStarved = number % 6 == 0;
    }

    void arrive(Consumer<Transaction> body) {
      arrivals.add(world.nowMicros());
      startNext(body);
    }

    private void startNext(Consumer<Transaction> body) {
      if (running < LANES && arrivals.poll() instanceof Long arrived) {
        running++;
        var _ =
            user.start(
                db -> {
                  long number = db.write(body);
                  waits.add(world.nowMicros() - arrived);
                  running--;
                  startNext(body);
                  return number;
                });
      }
    }
  }

  private final Scene scene =
      new Scene(NODES, 1 << 16, new Conditions(100, 700, 0, 0, 0, true), 32 << 20);
  private final World world = scene.world;
  private final List<Seat> writers = IntStream.range(0, 12).mapToObj(Seat::new).toList();
  private final List<Seat> readers = IntStream.range(0, 30).mapToObj(Seat::new).toList();
  private final List<Seat> all = Stream.concat(writers.stream(), readers.stream()).toList();
  private final long plan =
      all.getLast().user.call(db -> db.update(tx -> tx.createApart(new byte[4])));

  @Test
  void theyHoldUpFewOfTheOthersChangesAndStillGetThrough() {
    scene.cluster.network().addUnevenDelays(NODES, 3 * MILLIS);
    offer(4);
    long usualMicros = median(writers);
    all.stream()
        .filter(seat -> seat.isStarved)
        .forEach(seat -> starve(seat.user.workstation.program()));
    offer(5);
    int changesBefore = changes();
    all.forEach(seat -> seat.waits.clear());
    offer(10);

    assertThat(median(writers)).isLessThan(3 * usualMicros);
    assertThat(median(readers)).isLessThan(3 * usualMicros);
    assertThat(all).allMatch(seat -> !seat.waits.isEmpty());
    all.forEach(seat -> seat.arrivals.clear());
    scene.await("all updates end", () -> all.stream().allMatch(seat -> seat.running == 0));
    int stored = all.getLast().user.call(db -> db.read(view -> count(view.get(plan))));
    assertThat(stored).isEqualTo(changesBefore + changes());
  }

  private void offer(int seconds) {
    for (long end = world.nowMicros() + seconds * SECONDS; world.nowMicros() < end; ) {
      if (world.chance(0.25)) {
        world
            .pick(writers)
            .arrive(
                tx -> tx.put(plan, ByteBuffer.allocate(4).putInt(count(tx.get(plan)) + 1).array()));
      } else {
        Seat seat = world.pick(readers);
        seat.arrive(tx -> tx.put(seat.parts[seat.started++ % seat.parts.length], tx.get(plan)));
      }
      world.run((long) (world.random().nextExponential() * SECONDS / 200));
    }
  }

  private void starve(Program program) {
    long frozenMicros = (long) (world.random().nextExponential() * 100 * MILLIS);
    program.freeze();
    world.after(frozenMicros, program::thaw);
    world.after(frozenMicros + 5 * MILLIS, () -> starve(program));
  }

  private int changes() {
    return writers.stream().mapToInt(seat -> seat.waits.size()).sum();
  }

  private static int count(byte[] plan) {
    return ByteBuffer.wrap(plan).getInt();
  }

  private static long median(List<Seat> seats) {
    List<Long> waits =
        seats.stream()
            .filter(seat -> !seat.isStarved)
            .flatMap(seat -> seat.waits.stream())
            .sorted()
            .toList();
    return waits.get(waits.size() / 2);
  }
}
