package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;

import dev.keelson.protocol.NodeStatus;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.simulation.world.Cluster;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Program;
import dev.keelson.simulation.world.Tap;
import dev.keelson.simulation.world.World;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The nodes' times of day, which may always be a little apart, and for a while far wrong. It notes
 * the spells in which a commit may be undated or dated wrongly. Outside them neither is excused.
 */
final class Clocks implements Tap {
  /** How far a clock that counts as right may be from the truth. */
  static final long SKEW_MILLIS = 200;

  /**
   * While most clocks are right, a time is this close to one of those, plus a round trip if the
   * leader's is wrong.
   */
  private static final long PROMISED_MILLIS = 500;

  /** Times do not go back for a step this small. */
  private static final long SMOOTHED_MILLIS = 2000;

  private static final long LONGEST_STEP_MILLIS = Duration.ofDays(30).toMillis();

  /** For this long a clock's answer may count, and a time that was ahead be repeated. */
  private static final long ECHO_MICROS = 2500 * MILLIS;

  /** Clocks agree if they are no further apart than this. */
  private static final long AGREEMENT_MILLIS = 1000;

  /** A leader asks for the time again after this long. */
  private static final long ASK_MICROS = 200 * MILLIS;

  /** An answer this quick must count, for at least a second. */
  private static final long QUICK_MILLIS = 400;

  /** A leader waits longer than this for most clocks before it leaves a commit undated. */
  private static final long PATIENCE_MICROS = 600 * MILLIS;

  /** After clocks have jumped, later times may be refused for this long. */
  private static final long DOUBT_MICROS = 30 * SECONDS;

  private static final long WATCH_MICROS = 50 * MILLIS;

  /** How far a time may be behind the truth, and ahead of it. Neither is negative. */
  record Margin(long behindMillis, long aheadMillis) {
    static final Margin NONE = eitherWay(0);

    static Margin eitherWay(long millis) {
      return new Margin(millis, millis);
    }

    static Margin of(long errorMillis) {
      return new Margin(Math.max(0, -errorMillis), Math.max(0, errorMillis));
    }

    Margin or(Margin other) {
      return new Margin(
          Math.max(behindMillis, other.behindMillis), Math.max(aheadMillis, other.aheadMillis));
    }

    Margin plus(long millis) {
      return new Margin(behindMillis + millis, aheadMillis + millis);
    }

    long widestMillis() {
      return Math.max(behindMillis, aheadMillis);
    }
  }

  /** A stretch of true time, and how wrong the times given in it may be. */
  record Spell(long fromMicros, long toMicros, Margin margin) {
    Spell(long fromMicros, long toMicros) {
      this(fromMicros, toMicros, Margin.NONE);
    }

    /** The earliest time that a clock may have shown in it. */
    long earliestMicros() {
      return fromMicros - margin.behindMillis * MILLIS;
    }

    /** Whether a clock may have shown this time in it, or skipped it. */
    boolean reaches(long micros) {
      return earliestMicros() <= micros && micros <= toMicros + margin.aheadMillis * MILLIS;
    }

    /** Whether this time is too late for a jump in the spell to leave it in doubt. */
    boolean isLongBefore(long micros) {
      return micros > toMicros + Math.max(margin.aheadMillis * MILLIS, DOUBT_MICROS);
    }
  }

  /** One run of a node that leads, or has led. */
  private static final class Asker {
    /** By peer, when it was last asked, and when it last answered quickly. */
    final Map<Integer, Long> askedMicros = new HashMap<>();

    final Map<Integer, Long> answeredMicros = new HashMap<>();

    /** By peer, how wrong its clock was in its last answer. */
    final Map<Integer, Long> heardErrors = new HashMap<>();

    /** By the time of day in a question of this round, when it was truly asked. */
    final Map<Long, Long> questions = new HashMap<>();

    long round;
    long roundMicros;
    long lastAskMicros;

    /** When it last heard most clocks, or began to ask. */
    long heardMostMicros;

    /** Until then it must wait for the clocks that it has not heard in this round. */
    long waitsUntilMicros;

    /** The spell since its last question in which most clocks have not been heard to agree. */
    @Nullable Spell disagreement;
  }

  private final World world;
  private final Cluster cluster;
  private final boolean skewed;
  private final Map<Machine, Long> errors = new HashMap<>();

  /** By node, how wrong its clock has lately been, and until when that may have an effect. */
  private final Map<Integer, Spell> lately = new HashMap<>();

  /** The errors of the wrong answers that are on their way. */
  private final Map<PeerMessage.TellTime, Long> wrongAnswers = new HashMap<>();

  private final Map<Program, Asker> askers = new HashMap<>();
  private final List<Spell> misdating = new ArrayList<>();
  private final List<Spell> undating = new ArrayList<>();
  private final List<Spell> leaderChanges = new ArrayList<>();
  private @Nullable Asker lastAsker;
  private boolean isWatching;

  Clocks(Cluster cluster) {
    this.cluster = cluster;
    this.world = cluster.world();
    skewed = world.chance(0.5);
    cluster.addTap(this);
  }

  Instant trueTime() {
    return Instant.ofEpochMilli(Cluster.START_MILLIS + world.nowMicros() / 1000);
  }

  /** When a time of day truly is, on the world's clock. */
  static long microsOf(Instant time) {
    return (time.toEpochMilli() - Cluster.START_MILLIS) * MILLIS;
  }

  /** How far from the truth a time may be that was given in one of these spells, or in none. */
  Margin margin(Predicate<Spell> during) {
    return misdating.stream()
        .filter(during)
        .map(Spell::margin)
        .reduce(Margin.eitherWay(1 + (skewed ? SKEW_MILLIS : 0)), Margin::or);
  }

  long errorMillis(Predicate<Spell> during) {
    return margin(during).widestMillis();
  }

  /** Whether times may have jumped in one of these spells, so that some name no single commit. */
  boolean mayHaveJumped(Predicate<Spell> during) {
    return errorMillis(during) + SKEW_MILLIS + PROMISED_MILLIS > SMOOTHED_MILLIS;
  }

  /** Whether too few right clocks were heard in one of these spells. */
  boolean mayBeUndated(Predicate<Spell> during) {
    return undating.stream().anyMatch(during);
  }

  /** Whether a leader took office, or began anew to ask for the time, in one of these spells. */
  boolean changedLeader(Predicate<Spell> during) {
    return leaderChanges.stream().anyMatch(during);
  }

  /** Steps these clocks alike, forwards or back, until the result is run. */
  Runnable step(List<Machine> machines) {
    long millis = world.spread(2 * SKEW_MILLIS, LONGEST_STEP_MILLIS) * (world.chance(0.7) ? 1 : -1);
    machines.forEach(machine -> set(machine, millis));
    return () -> machines.forEach(this::mend);
  }

  /** Sets a clock as right as clocks are in this run. */
  void mend(Machine machine) {
    set(machine, skewed ? world.random().nextLong(-SKEW_MILLIS, SKEW_MILLIS) : 0);
  }

  @Override
  public boolean passes(int from, int to, PeerMessage message) {
    if (message instanceof PeerMessage.AskTime ask) {
      onAsking(from, to, ask);
    } else if (message instanceof PeerMessage.TellTime answer && isWrong(from)) {
      wrongAnswers.put(answer, errorOf(from));
    }
    return true;
  }

  @Override
  public void onHeard(int from, int to, PeerMessage message, long nowMicros) {
    Machine leader = cluster.machine(to);
    if (message instanceof PeerMessage.TellTime answer
        && askers.get(leader.program()) instanceof Asker asker
        && answer.round() == asker.round
        && asker.questions.get(answer.askedMillis()) instanceof Long askedMicros) {
      Long error = wrongAnswers.remove(answer);
      if (error != null) {
        noteWrong(from, error);
      }
      asker.heardErrors.put(from, error != null ? error : isWrong(from) ? 0 : errorOf(from));
      long roundTripMillis = (world.nowMicros() - askedMicros) / MILLIS;
      if (roundTripMillis <= QUICK_MILLIS) {
        asker.answeredMicros.put(from, world.nowMicros());
      }
      followAgreement(to, asker, error != null);
      if (lately.containsKey(to)) {
        excuseError(
            Margin.eitherWay(SKEW_MILLIS + PROMISED_MILLIS + roundTripMillis), 2 * ECHO_MICROS);
      }
    }
  }

  private void onAsking(int from, int to, PeerMessage.AskTime ask) {
    long now = world.nowMicros();
    Asker asker = askers.computeIfAbsent(cluster.machine(from).program(), _ -> new Asker());
    if (ask.round() != asker.round) {
      // A new leader waits, and so does one that had the time until its clock was set.
      if (!asker.equals(lastAsker) || asker.heardMostMicros == asker.lastAskMicros) {
        asker.heardMostMicros = now;
        asker.waitsUntilMicros = now + PATIENCE_MICROS;
      }
      asker.round = ask.round();
      asker.roundMicros = now;
      asker.answeredMicros.clear();
      asker.questions.clear();
    }
    asker.questions.put(ask.askedMillis(), now);
    if (lastAsker != null && (!asker.equals(lastAsker) || asker.roundMicros == now)) {
      leaderChanges.add(new Spell(lastAsker.lastAskMicros, now));
    }
    lastAsker = asker;
    if (now != asker.lastAskMicros) {
      // All are asked at once, so one that was passed over has left, and its clock does not count.
      asker.askedMicros.values().removeIf(micros -> micros < asker.lastAskMicros);
      asker.answeredMicros.keySet().retainAll(asker.askedMicros.keySet());
    }
    asker.askedMicros.put(to, now);
    asker.lastAskMicros = now;
    asker.disagreement = null;

    List<Integer> heard = heardBy(from, asker);
    if (rightAmong(heard) > halfOfClocks(asker)) {
      asker.heardMostMicros = now;
    } else if (mayGiveUp(from, asker, heard.size() > rightAmong(heard))
        || now - asker.heardMostMicros >= PATIENCE_MICROS) {
      undating.add(new Spell(now - SECONDS / 2, now + SECONDS / 2));
    }
  }

  /**
   * A majority can be lost by one answer, and be back by another before the next question. Between
   * those two answers a commit must not be dated, unless it waits.
   */
  private void followAgreement(int leader, Asker asker, boolean isWrongAnswer) {
    long now = world.nowMicros();
    if (doMostAgree(leader, asker)) {
      if (asker.disagreement instanceof Spell spell && now < spell.toMicros) {
        undating.set(undating.lastIndexOf(spell), new Spell(spell.fromMicros, now));
      }
      asker.disagreement = null;
    } else if (isWrongAnswer && asker.disagreement == null && mayGiveUp(leader, asker, true)) {
      asker.disagreement = new Spell(now, Math.max(now, asker.lastAskMicros + ASK_MICROS));
      undating.add(asker.disagreement);
    }
  }

  private boolean doMostAgree(int leader, Asker asker) {
    long[] heard =
        heardBy(leader, asker).stream()
            .mapToLong(node -> asker.heardErrors.getOrDefault(node, errorOf(node)))
            .sorted()
            .toArray();
    int half = halfOfClocks(asker);
    return IntStream.range(half, heard.length)
        .anyMatch(i -> heard[i] - heard[i - half] <= AGREEMENT_MILLIS);
  }

  /**
   * A leader that waits gives up early only if most of all clocks cannot agree. One that does not
   * wait does so if a wrong clock is among those that it hears.
   */
  private boolean mayGiveUp(int leader, Asker asker, boolean hearsWrongClock) {
    return world.nowMicros() < asker.waitsUntilMicros
        ? rightAmong(asker.askedMicros.keySet()) + rightAmong(List.of(leader))
            <= halfOfClocks(asker)
        : hearsWrongClock;
  }

  /** The leader itself, and the peers that have answered it quickly within the last second. */
  private List<Integer> heardBy(int leader, Asker asker) {
    List<Integer> heard = new ArrayList<>(List.of(leader));
    asker.answeredMicros.forEach(
        (node, micros) -> {
          if (world.nowMicros() - micros <= SECONDS) {
            heard.add(node);
          }
        });
    return heard;
  }

  private static int halfOfClocks(Asker asker) {
    return (1 + asker.askedMicros.size()) / 2;
  }

  private long rightAmong(Collection<Integer> nodes) {
    return nodes.stream().filter(node -> !lately.containsKey(node)).count();
  }

  void set(Machine machine, long errorMillis) {
    world.trace().note(machine, "clock is set", errorMillis);
    machine.setClockError(errorMillis);
    errors.put(machine, errorMillis);
    if (isWrong(machine.id())) {
      noteWrong(machine.id(), errorMillis);
      world.after(0, this::excuseWrongClocks); // It may commit, and crash before the next look.
    }
  }

  private void noteWrong(int node, long errorMillis) {
    long now = world.nowMicros();
    Margin earlier = lately.get(node) instanceof Spell spell ? spell.margin : Margin.NONE;
    lately.put(node, new Spell(now, now + ECHO_MICROS, Margin.of(errorMillis).or(earlier)));
    if (!isWatching) {
      isWatching = true;
      world.after(0, this::watch);
    }
  }

  /** Notes how wrong times may be, for as long as a wrong clock may have an effect. */
  private void watch() {
    for (Machine machine : cluster.machines()) {
      if (isWrong(machine.id())) {
        noteWrong(machine.id(), errorOf(machine.id()));
      }
    }
    lately.values().removeIf(spell -> spell.toMicros < world.nowMicros());
    isWatching = !lately.isEmpty();
    if (isWatching) {
      excuseWrongClocks();
      world.after(WATCH_MICROS, this::watch);
    }
  }

  private void excuseWrongClocks() {
    Margin worst = lately.values().stream().map(Spell::margin).reduce(Margin.NONE, Margin::or);
    boolean mostAreWrong = cluster.running().stream().anyMatch(this::areMostWrongFor);
    excuseError(
        mostAreWrong
            ? worst.plus(SMOOTHED_MILLIS)
            : Margin.eitherWay(SKEW_MILLIS + PROMISED_MILLIS),
        ECHO_MICROS);
  }

  private boolean areMostWrongFor(Machine machine) {
    List<NodeStatus.Member> members = machine.status().members();
    long wrong = members.stream().filter(member -> lately.containsKey(member.node())).count();
    return 2 * wrong > members.size();
  }

  private void excuseError(Margin margin, long forMicros) {
    long now = world.nowMicros();
    misdating.add(new Spell(now - WATCH_MICROS, now + forMicros, margin));
  }

  private long errorOf(int node) {
    return errors.getOrDefault(cluster.machine(node), 0L);
  }

  private boolean isWrong(int node) {
    return Math.abs(errorOf(node)) > SKEW_MILLIS;
  }
}
