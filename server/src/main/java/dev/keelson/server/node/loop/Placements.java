package dev.keelson.server.node.loop;

import dev.keelson.server.node.loop.AgentRunner.Kind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides on which thread each of a node's agents belongs: on as few as its load allows.
 *
 * <p>Every thread costs wake-ups, and every message between threads a wait. So all agents start on
 * the main thread, which the core never leaves. While that has no time to rest, one gateway after
 * another moves to a side thread, then the connections with other nodes do, and last the sequencer.
 * Those of one kind share a side thread until that is full too. Two threads become one again once
 * their work would have fitted for a second.
 *
 * <p>Every transaction waits for the leader's core. Updates that queue there during a pause doom
 * one another, so it needs slack to catch up. A leader with many commits and idle cores therefore
 * moves its sockets away sooner, once the main thread is half busy, and its sequencer soon after.
 */
final class Placements {
  /** The share of its time that a full thread spends in its iterations. */
  private static final double FULL_ABOVE = 0.85;

  // Shares of a core. Threads that are put together need a quarter less than they did apart, which
  // keeps a gateway from going back and forth.
  private static final double STARVED_BELOW = 0.6;
  private static final double SHARE_BELOW = 0.45;
  private static final double GATHER_BELOW = 0.9;

  /**
   * The same for all but gateways. They left a core that was full without clients, so it needs
   * slack.
   */
  private static final double GATHER_REST_BELOW = 0.6;

  // The same for the main thread of a leader that keeps slack.
  private static final double LEADER_SPREAD_ABOVE = 0.55;
  private static final double SEQUENCER_SPREAD_ABOVE = 0.7;
  private static final double LEADER_GATHER_BELOW = 0.55;

  private static final int SAMPLES_TO_SPREAD = 3;
  private static final int SAMPLES_TO_GATHER = 10;

  /** A thread, and what it did in the last sample. */
  static final class Place {
    /** Its index among the threads, of which the main one is the first. */
    final int number;

    /** The runners that it takes. The main thread takes any. */
    private final Kind kind;

    /** The share of a core that it needed. */
    double load;

    /** The share of its time that it spent in its iterations, with or without a core. */
    double busyShare;

    private int fullSamples;

    private Place(int number, Kind kind) {
      this.number = number;
      this.kind = kind;
    }

    /** One that is busy only because it gets little CPU is not. */
    private boolean isFull() {
      return busyShare > FULL_ABOVE && load > STARVED_BELOW;
    }
  }

  /** A runner other than the core's. Any thread may ask where it belongs. */
  static final class Movable {
    private final Kind kind;
    private volatile Place place;

    private Movable(Kind kind, Place place) {
      this.kind = kind;
      this.place = place;
    }

    Place place() {
      return place;
    }
  }

  private record Gathering(Place from, Place to) {}

  final Place main = new Place(0, Kind.CORE);

  /** As many of each kind as there are movables. */
  private final List<Place> sides = new ArrayList<>();

  /** The last is the first to leave a thread. */
  private final List<Movable> movables = new ArrayList<>();

  private int roomySamples;
  private long moves;

  /** Adds a runner on the main thread, and a further side thread. */
  Movable add(Kind kind) {
    sides.add(new Place(sides.size() + 1, kind));
    movables.add(new Movable(kind, main));
    return movables.getLast();
  }

  /** The main thread, and the others that have runners. */
  List<Place> used() {
    return Stream.concat(Stream.of(main), sides.stream().filter(this::isUsed)).toList();
  }

  long moves() {
    return moves;
  }

  /** Acts on a new sample of the {@link #used} threads. */
  void adapt(boolean keepsSlack) {
    boolean lacksSlack =
        keepsSlack && main.load > (mainHasSockets() ? LEADER_SPREAD_ABOVE : SEQUENCER_SPREAD_ABOVE);
    boolean hasSpread = false;
    for (Place place : used()) {
      hasSpread |= relieve(place, place.isFull() || (lacksSlack && place.equals(main)));
    }
    Gathering gathering = hasSpread ? null : findGathering(keepsSlack);
    roomySamples = gathering == null ? 0 : roomySamples + 1;
    if (gathering != null && roomySamples >= SAMPLES_TO_GATHER) {
      on(gathering.from).forEach(movable -> move(movable, gathering.to));
      roomySamples = 0;
    }
  }

  /** Gives every runner a thread of its own. */
  void separate() {
    on(main).forEach(movable -> move(movable, unusedSide(movable.kind)));
  }

  /** Moves one runner to any other thread that may have it. */
  void stir(RandomGenerator random) {
    Movable movable = movables.get(random.nextInt(movables.size()));
    List<Place> others =
        Stream.concat(Stream.of(main), sides.stream().filter(side -> side.kind == movable.kind))
            .filter(place -> !place.equals(movable.place))
            .toList();
    move(movable, others.get(random.nextInt(others.size())));
  }

  /** Takes a runner off a thread that has been full for long enough, and tells whether it did. */
  private boolean relieve(Place place, boolean isFull) {
    place.fullSamples = isFull ? place.fullSamples + 1 : 0;
    if (place.fullSamples < SAMPLES_TO_SPREAD || on(place).size() <= (place.equals(main) ? 0 : 1)) {
      return false;
    }
    Movable last = on(place).getLast();
    move(
        last,
        sides.stream()
            .filter(side -> side.kind == last.kind && isUsed(side) && side.load < SHARE_BELOW)
            .findFirst()
            .orElseGet(() -> unusedSide(last.kind)));
    // If that was not the busy one, the next follows sooner.
    place.fullSamples = SAMPLES_TO_SPREAD - 2;
    return true;
  }

  /** The idlest side thread whose work fits into another thread, or null. */
  private @Nullable Gathering findGathering(boolean keepsSlack) {
    List<Place> idlestFirst =
        sides.stream()
            .filter(this::isUsed)
            .sorted(Comparator.comparingDouble(side -> side.load))
            .toList();
    for (Place side : idlestFirst) {
      double usual = side.kind == Kind.GATEWAY ? GATHER_BELOW : GATHER_REST_BELOW;
      if (main.load + side.load < (keepsSlack ? LEADER_GATHER_BELOW : usual)) {
        return new Gathering(side, main);
      }
      for (Place other : idlestFirst) {
        if (!other.equals(side) && other.kind == side.kind && other.load + side.load < usual) {
          return new Gathering(side, other);
        }
      }
    }
    return null;
  }

  private void move(Movable movable, Place place) {
    movable.place = place;
    moves++;
  }

  private boolean mainHasSockets() {
    return on(main).stream().anyMatch(movable -> movable.kind != Kind.SEQUENCER);
  }

  /** There is one while some runner of this kind shares its thread. */
  private Place unusedSide(Kind kind) {
    return sides.stream()
        .filter(side -> side.kind == kind && !isUsed(side))
        .findFirst()
        .orElseThrow();
  }

  private boolean isUsed(Place side) {
    return !on(side).isEmpty();
  }

  private List<Movable> on(Place place) {
    return movables.stream().filter(movable -> movable.place.equals(place)).toList();
  }
}
