package dev.keelson.server.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Request;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.support.ManualHost;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Slow and quick updates of every kind ask for a few objects again and again, without a pause. */
class MixedReservationsTest {
  private static final long SECOND = 1_000_000;
  private static final long NEVER = Long.MAX_VALUE;

  private final ManualHost host = new ManualHost();
  private final Reservations reservations = new Reservations(host.context(Tuning.forHeap(1 << 26)));
  private long lastId;

  static IntStream seeds() {
    return IntStream.range(0, 10);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void nobodyStarves(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int objects = random.nextInt(1, 12);
    int slowOnes = random.nextInt(1, 10);
    List<Client> clients =
        IntStream.range(0, 12).mapToObj(n -> new Client(random, objects, n < slowOnes)).toList();
    for (long end = host.now + 60 * SECOND; host.now < end; host.now += 2_000) {
      for (Client client : clients) {
        client.step();
        reservations.step();
        assertThat(host.now - client.askedMicros).isLessThan((client.isSlow ? 8 : 1) * SECOND);
      }
    }
  }

  private final class Client {
    private final SplittableRandom random;
    private final int objects;
    private final boolean isSlow;
    private long id;
    private long[] written = {};
    private long askedMicros;
    private long commitMicros = NEVER;

    Client(SplittableRandom random, int objects, boolean isSlow) {
      this.random = random;
      this.objects = objects;
      this.isSlow = isSlow;
    }

    void step() {
      if (id == 0) {
        ask();
      } else if (host.now >= commitMicros) {
        commitMicros = NEVER;
        if (reservations.admitCommit("ann", id, written, new long[0], () -> true, _ -> id = 0)) {
          id = 0;
        }
      }
    }

    private void ask() {
      id = ++lastId;
      askedMicros = host.now;
      written = some().toArray();
      ObjectSet exclusive = ObjectSet.of(written);
      long[] read = some().filter(object -> !exclusive.contains(object)).toArray();
      long millis = isSlow ? random.nextInt(60, 250) : random.nextInt(2, 10);
      boolean isReader = written.length == 0 || (read.length > 0 && random.nextBoolean());
      var request =
          new Request.Reserve(
              id,
              ObjectSet.of(read),
              exclusive,
              isReader ? millis : 0,
              2 * millis,
              List.of(),
              random.nextBoolean(),
              random.nextInt(8) == 0,
              isSlow ? millis : 0);
      reservations.reserve(
          "ann",
          1,
          request,
          0,
          granted -> {
            assertThat(granted).isTrue();
            commitMicros = host.now + millis * 1000;
          });
    }

    private LongStream some() {
      return random.longs(random.nextInt(3), 4, 4 + objects).map(n -> n * 32).distinct().sorted();
    }
  }
}
