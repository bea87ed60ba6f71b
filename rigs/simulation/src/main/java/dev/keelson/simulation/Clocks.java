package dev.keelson.simulation;

import dev.keelson.protocol.NodeStatus;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.simulation.world.Cluster;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Program;
import dev.keelson.simulation.world.Tap;
import dev.keelson.simulation.world.World;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The nodes' times of day, which may always be a little apart, and for a while far wrong. */
final class Clocks implements Tap {
  /** How far a clock that counts as right may be from the truth. */
  static final long SKEW_MILLIS = 200;

  private static final long LONGEST_STEP_MILLIS = Duration.ofDays(30).toMillis();

  /** This many right clocks outvote a node's own, while most clocks are right. */
  private static final int ENOUGH_VOTES = 3;

  /** A peer's clock has a vote if its word came this quickly, and this lately. */
  private static final long QUICK_MICROS = 250 * World.MILLIS;

  /** Greetings come once a second. */
  private static final long GREETING_MICROS = World.SECONDS + QUICK_MICROS;

  private static final long WATCH_MICROS = 10 * World.MILLIS;

  /** The pulses that one node sends another. */
  private final class Way {
    @Nullable Program run;
    long sentMicros;
    long lastMicros;
    long quickSinceMicros;
    long wrongMicros;

    boolean isRecent() {
      return world.nowMicros() - lastMicros <= QUICK_MICROS;
    }

    boolean isSound() {
      return isRecent() && lastMicros - quickSinceMicros >= QUICK_MICROS;
    }
  }

  /** The last greeting that one node heard from another, if it brought the right time quickly. */
  private record Greeting(Program listener, long heardMicros) {}

  private final World world;
  private final Cluster cluster;
  private final boolean skewed;
  private final Map<Machine, Long> errors = new HashMap<>();

  private final Map<List<Integer>, Way> ways = new HashMap<>();
  private final Map<List<Integer>, Greeting> greetings = new HashMap<>();
  private long worstErrorMillis;
  private boolean wereStepped;

  Clocks(Cluster cluster) {
    this.cluster = cluster;
    this.world = cluster.world();
    skewed = world.chance(0.5);
    worstErrorMillis = skewed ? SKEW_MILLIS : 0;
    cluster.addTap(this);
  }

  Instant trueTime() {
    return Instant.ofEpochMilli(Cluster.START_MILLIS + world.nowMicros() / 1000);
  }

  /** The furthest from the truth that a clock has been, unless the right ones outvoted it. */
  long worstErrorMillis() {
    return worstErrorMillis;
  }

  boolean wereStepped() {
    return wereStepped;
  }

  /** Steps these clocks alike, forwards or back, until the result is run. */
  Runnable step(List<Machine> machines) {
    long millis = world.spread(2 * SKEW_MILLIS, LONGEST_STEP_MILLIS) * (world.chance(0.7) ? 1 : -1);
    machines.forEach(machine -> set(machine, millis));
    wereStepped = true;
    watch();
    return () -> machines.forEach(this::mend);
  }

  /** Sets a clock as right as clocks are in this run. */
  void mend(Machine machine) {
    set(machine, skewed ? world.random().nextLong(-SKEW_MILLIS, SKEW_MILLIS) : 0);
  }

  /** A pulse echoes the last that its sender heard, which shows how quick the way back is. */
  @Override
  public boolean passes(int from, int to, PeerMessage message) {
    if (message instanceof PeerMessage.Pulse pulse) {
      Machine sender = cluster.machine(from);
      Way back = ways.getOrDefault(List.of(to, from), new Way());
      Way way = ways.computeIfAbsent(List.of(from, to), _ -> new Way());
      boolean isQuick =
          pulse.echoMicros() >= 0 && Math.abs(back.sentMicros - pulse.echoMicros()) <= QUICK_MICROS;
      if (!isQuick || !sender.program().equals(way.run) || !way.isRecent()) {
        way.quickSinceMicros = world.nowMicros();
      }
      way.wrongMicros = isWrong(sender) ? world.nowMicros() : way.wrongMicros;
      way.run = sender.program();
      way.sentMicros = pulse.sentMicros();
      way.lastMicros = world.nowMicros();
    }
    return true;
  }

  /** Pulses go to four peers at most. The other clocks vote by their greetings. */
  @Override
  public void onHeard(int from, int to, PeerMessage message, long nowMicros) {
    if (message instanceof PeerMessage.Here here) {
      if (PeerMessage.transitMicros(here.echoMicros(), nowMicros) <= QUICK_MICROS
          && Math.abs(here.wallMillis() - trueTime().toEpochMilli()) <= SKEW_MILLIS) {
        greetings.put(
            List.of(from, to), new Greeting(cluster.machine(to).program(), world.nowMicros()));
      } else {
        greetings.remove(List.of(from, to));
      }
    }
  }

  private void set(Machine machine, long errorMillis) {
    world.trace().note(machine, "clock is set", errorMillis);
    machine.setClockError(errorMillis);
    errors.put(machine, Math.abs(errorMillis));
  }

  /** Notes how wrong the time may be, for as long as any clock is wrong. */
  private void watch() {
    List<Machine> wrong = cluster.machines().stream().filter(this::isWrong).toList();
    for (Machine machine : wrong) {
      if (machine.isUp() && !isOutvoted(machine)) {
        worstErrorMillis = Math.max(worstErrorMillis, errors.getOrDefault(machine, 0L));
      }
    }
    if (!wrong.isEmpty()) {
      world.after(WATCH_MICROS, this::watch);
    }
  }

  /** Whether it has just heard the right time from enough members. All of them have a vote. */
  private boolean isOutvoted(Machine machine) {
    List<NodeStatus.Member> members = machine.status().members();
    long right = members.stream().filter(one -> hearsRightTime(machine, one.node())).count();
    long wrong = members.stream().filter(one -> isWrong(cluster.machine(one.node()))).count();
    return 2 * right > members.size() || (right >= ENOUGH_VOTES && 2 * wrong < members.size());
  }

  private boolean hearsRightTime(Machine machine, int peer) {
    return !isWrong(cluster.machine(peer))
        && (hasRightPulses(machine, peer) || hasRightGreeting(machine, peer));
  }

  /** Only of a peer that sends it no pulses, since those would replace the greeting's time. */
  private boolean hasRightGreeting(Machine machine, int peer) {
    List<Integer> way = List.of(peer, machine.id());
    return greetings.get(way) instanceof Greeting last
        && machine.program().equals(last.listener)
        && world.nowMicros() - last.heardMicros <= GREETING_MICROS
        && !ways.containsKey(way);
  }

  private boolean hasRightPulses(Machine machine, int peer) {
    return ways.get(List.of(peer, machine.id())) instanceof Way in
        && ways.get(List.of(machine.id(), peer)) instanceof Way out
        && machine.program().equals(out.run)
        && in.isSound()
        && out.isSound()
        && world.nowMicros() - in.wrongMicros > 2 * QUICK_MICROS;
  }

  private boolean isWrong(Machine machine) {
    return errors.getOrDefault(machine, 0L) > SKEW_MILLIS;
  }
}
