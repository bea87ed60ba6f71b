package dev.keelson.client.internal.txn;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.Database;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.internal.ScriptedCluster;
import dev.keelson.client.internal.ScriptedTest;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.platform.Platform;
import dev.keelson.client.internal.session.Deadline;
import dev.keelson.client.internal.session.Session;
import dev.keelson.client.internal.txn.ConcurrencyLimiter.Permit;
import dev.keelson.protocol.Hello;
import dev.keelson.protocol.Reply;
import java.util.ArrayDeque;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Phaser;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ConcurrencyLimiterTest extends ScriptedTest {
  private static final long TIMEOUT_NANOS = 10 * ConcurrencyLimiter.EXPIRY_NANOS;

  private final ScriptedWaits platform = new ScriptedWaits();
  private final ConcurrencyLimiter limiter =
      new ConcurrencyLimiter(new Session(platform, ScriptedCluster.options(), new Cache(0)));
  private final ArrayDeque<Permit> inside = new ArrayDeque<>();

  @BeforeEach
  void takeEveryPlace() {
    Stream.generate(this::enter).limit(ConcurrencyLimiter.PLACES).forEach(inside::add);
  }

  @Test
  void aCallThatFindsNoPlaceGivesUpAndLeavesNothingBehind() {
    assertThatThrownBy(this::enter).hasMessageStartingWith("Gave up after 10000 ms");
    leave();
    assertThat(getsIn(() -> {})).isTrue();
  }

  @Test
  void aFreePlaceGoesToTheOldest() {
    assertThat(getsIn(() -> assertThat(getsIn(this::leave)).isFalse())).isTrue();
  }

  @Test
  void itGoesToTheNewestOnceTheOldestHasUsedHalfItsTime() {
    Runnable meanwhile =
        () -> {
          platform.now += TIMEOUT_NANOS / 2 + 1;
          assertThat(getsIn(this::leave)).isTrue();
        };
    assertThat(getsIn(meanwhile)).isFalse();
  }

  @Test
  void inALastingOverloadOneCallWaitsAndTheNextIsRefusedAtOnce() {
    var crowded =
        new ConcurrencyLimiter(
            new Session(platform, ScriptedCluster.options(), new Cache(0)),
            () -> new Reply.Crowded(1000, 1, true));
    Supplier<Permit> enter = () -> crowded.enter(new Deadline(platform, TIMEOUT_NANOS));
    Permit first = enter.get();
    platform.duringNextWait =
        () -> {
          platform.duringNextWait = () -> {};
          assertThatThrownBy(enter::get).as("a brief queue").hasMessageStartingWith("Gave up");
          platform.now += Backlog.LASTING_NANOS;
          assertThatThrownBy(enter::get).hasMessageStartingWith("The cluster is overloaded");
          first.close();
        };
    assertThat(enter.get()).isNotNull();
  }

  @Test
  void placesExpire() {
    assertThat(getsIn(() -> tickAfter(ConcurrencyLimiter.EXPIRY_NANOS - 1))).isFalse();
    assertThat(getsIn(() -> tickAfter(1))).isTrue();
  }

  @Test
  void placesDoNotExpireWhileTheirCallsAwaitReservations() {
    assertThat(getsInWhileAllAwaitReservations()).isFalse();
  }

  @Test
  void updatesThatLoseToOneAnotherRunFewAtATimeUntilTheyStop() {
    shrink();
    assertThat(getsIn(() -> {})).isFalse();
    assertThat(getsIn(this::leave)).isTrue();

    IntStream.range(0, 12).forEach(i -> limiter.onCommitted(false));
    assertThat(getsIn(() -> {})).isTrue();
    assertThat(getsIn(() -> {})).isFalse();
  }

  @Test
  void updatesThatAreStuckDoNotKeepTheOthersOut() {
    shrink();
    assertThat(getsIn(() -> tickAfter(ConcurrencyLimiter.STUCK_NANOS - 1))).isFalse();
    assertThat(inside.element().awaitReservation(() -> getsIn(() -> tickAfter(1)))).isTrue();
  }

  @Test
  void moreBodiesThanPlacesMayWaitForOneAnother() throws Exception {
    Database db = cluster.connect();
    Phaser all = new Phaser(ConcurrencyLimiter.PLACES + 1);
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Integer> call :
          Stream.generate(() -> threads.submit(() -> db.update(_ -> all.arriveAndAwaitAdvance())))
              .limit(ConcurrencyLimiter.PLACES + 1)
              .toList()) {
        assertThat(call.get()).isEqualTo(1);
      }
    }
  }

  private void shrink() {
    while (inside.size() > ConcurrencyLimiter.LEAST_PLACES) {
      leave();
    }
    limiter.onCommitted(true);
  }

  private boolean getsInWhileAllAwaitReservations() {
    return inside.isEmpty()
        ? getsIn(() -> tickAfter(2 * ConcurrencyLimiter.EXPIRY_NANOS))
        : inside.remove().awaitReservation(this::getsInWhileAllAwaitReservations);
  }

  /** Whether a call gets a place, if this is all that happens while it waits. */
  private boolean getsIn(Runnable meanwhile) {
    platform.duringNextWait = meanwhile;
    try {
      inside.add(enter());
      return true;
    } catch (KeelsonException e) {
      return false;
    }
  }

  private Permit enter() {
    return limiter.enter(new Deadline(platform, TIMEOUT_NANOS));
  }

  private void leave() {
    inside.remove().close();
  }

  private void tickAfter(long nanos) {
    platform.now += nanos;
    limiter.onTick();
  }

  /** One thread and a clock that stands still. A wait runs a script, and is then over. */
  private static final class ScriptedWaits implements Platform {
    long now;
    Runnable duringNextWait = () -> {};

    @Override
    public long nanoTime() {
      return now;
    }

    @Override
    public Signal newSignal() {
      return new Signal() {
        private boolean raised;

        @Override
        public boolean await(long deadlineNanos) {
          duringNextWait.run();
          return raised;
        }

        @Override
        public void raise() {
          raised = true;
        }
      };
    }

    @Override
    public long randomLong() {
      return 0;
    }

    @Override
    public Link connect(String address, Hello.Client hello, Listener listener) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void start(String name, Runnable task) {
      throw new UnsupportedOperationException();
    }
  }
}
