package dev.keelson.server.support;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Nodes die, restart, pause and lose pulses, while a changing minority of their clocks is wrong. A
 * node must have the true time from when it has heard a majority of right clocks until it dies.
 * Before that, it must if it began with an up-to-date log and its own clock has stayed right.
 */
class ClusterClockModelTest {
  private static final int SEEDS = Integer.getInteger("seeds", 30);
  private static final long TICK_MILLIS = 100;
  private static final long SKEW_MILLIS = 100;

  /** A mended clock counts as wrong for this long, since its peers go by what they last heard. */
  private static final long REMEMBERED_MILLIS = 2500;

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 6, 7})
  void aMinorityOfWrongClocksMisleadsNoNode(int nodes) {
    for (int seed = 0; seed < SEEDS; seed++) {
      new Model(nodes, seed, false).run();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 6, 7})
  void norOneThatHasJustRestarted(int nodes) {
    for (int seed = 0; seed < SEEDS; seed++) {
      new Model(nodes, seed, true).run();
    }
  }

  private static final class Model {
    private final List<Node> nodes = new ArrayList<>();
    private final Random random;
    private final int seed;
    private final boolean onlyRestarts;
    private long now;

    Model(int count, int seed, boolean onlyRestarts) {
      this.random = new Random(31L * seed + count);
      this.seed = seed;
      this.onlyRestarts = onlyRestarts;
      IntStream.range(0, count).forEach(id -> nodes.add(new Node(id, count)));
    }

    void run() {
      nodes.forEach(Node::start);
      for (; now < 120_000; now += TICK_MILLIS) {
        if (random.nextInt(8) == 0) {
          disturb(nodes.get(random.nextInt(nodes.size())));
        }
        List<Node> running = new ArrayList<>(nodes.stream().filter(Node::runs).toList());
        Collections.shuffle(running, random);
        running.forEach(node -> node.step(running));
      }
    }

    private void disturb(Node node) {
      long until = now + random.nextLong(8000);
      switch (random.nextInt(onlyRestarts ? 3 : 6)) {
        case 0, 1 -> node.setClock();
        case 2 -> node.start();
        case 3 -> node.isUp = false;
        case 4 -> node.pausedUntil = until;
        default -> node.deafUntil[random.nextInt(nodes.size())] = until;
      }
    }

    private final class Node {
      final int id;
      final Set<Integer> peers = new HashSet<>();
      final ManualHost host = new ManualHost();
      final long origin = host.wallMillis();
      final long[] deafUntil;
      ClusterClock clock = new ClusterClock(host);
      long error;
      long wrongUntil;
      long pausedUntil;
      boolean isUp;
      boolean goesOnFromLog;
      boolean hasHeardMost;

      Node(int id, int count) {
        this.id = id;
        deafUntil = new long[count];
        IntStream.range(0, count).filter(peer -> peer != id).forEach(peers::add);
      }

      boolean runs() {
        return isUp && now >= pausedUntil;
      }

      boolean isRight() {
        return now >= wrongUntil;
      }

      /** Its links come up one by one. The log's last time is of just now, or long past. */
      void start() {
        isUp = true;
        hasHeardMost = false;
        pausedUntil = 0;
        moveHost();
        clock = new ClusterClock(host);
        goesOnFromLog = random.nextBoolean();
        clock.onLogged(origin + now - (goesOnFromLog ? 0 : random.nextLong(10_000_000)));
        peers.forEach(peer -> deafUntil[peer] = now + random.nextLong(1500));
      }

      /**
       * Wrong clocks often agree. In a pause one is only set far ahead, since a step back looks
       * like a leap of the monotonic clock.
       */
      void setClock() {
        long size = random.nextBoolean() ? 3_600_000 : 1000L << random.nextInt(30);
        long wrong = nodes.stream().filter(node -> node == this || !node.isRight()).count();
        boolean mends = random.nextInt(3) == 0 || 2 * wrong >= nodes.size();
        long next =
            mends
                ? random.nextLong(-SKEW_MILLIS, SKEW_MILLIS)
                : size * (random.nextBoolean() ? 1 : -1);
        boolean hasPaused = now - host.now / 1000 > TICK_MILLIS;
        if (!hasPaused || next - host.wallAheadMillis > 600_000) {
          error = next;
          wrongUntil = mends ? Math.min(wrongUntil, now + REMEMBERED_MILLIS) : Long.MAX_VALUE;
        }
      }

      void step(List<Node> running) {
        moveHost();
        goesOnFromLog &= isRight();
        check();
        clock.tick(peers);
        int right = isRight() ? 1 : 0;
        for (Node peer : running) {
          if (peer != this && now >= deafUntil[peer.id]) {
            clock.onReading(peer.id, origin + now + peer.error, random.nextLong(20_000));
            right += peer.isRight() ? 1 : 0;
          }
          check();
        }
        clock.tick(peers);
        hasHeardMost |= 2 * right > nodes.size();
      }

      private void check() {
        if (hasHeardMost || goesOnFromLog) {
          assertThat(clock.millis() - origin)
              .as("node %d of seed %d", id, seed)
              .isCloseTo(now, within(1000L));
        }
      }

      private void moveHost() {
        host.now = now * 1000;
        host.wallAheadMillis = error;
      }
    }
  }
}
