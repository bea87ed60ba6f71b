package dev.keelson.server.node.loop;

import dev.keelson.protocol.NodeStatus.Measure;
import dev.keelson.server.host.Agent;
import dev.keelson.server.host.Batching;
import dev.keelson.server.host.Gauge;
import dev.keelson.server.host.HostCounter;
import io.netty.channel.IoHandlerFactory;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * Puts a node's agents on as few threads as its load allows.
 *
 * <p>Every thread costs wake-ups, and every message between threads a wait. So all agents start on
 * the main thread, which the core never leaves. While that thread has no time to rest, one gateway
 * after another moves to a thread of its own, sockets and all, then the connections with other
 * nodes do, and last the sequencer. Each moves back once it would have fitted for a second. A
 * thread that is busy only because it gets little CPU stays as it is, unless cores are idle. Then
 * it is the host of a virtual machine that takes its time, and more threads get more.
 *
 * <p>Every transaction waits for the leader's core. Updates that queue there during a pause doom
 * one another, so it needs slack to catch up. A leader with many commits and idle cores therefore
 * moves its sockets away sooner, once the main thread is half busy, and its sequencer soon after.
 */
public final class Scheduler {
  private static final long SAMPLE_MICROS = 100_000;

  /** The share of its time that a full thread spends in its iterations. */
  private static final double FULL_ABOVE = 0.85;

  // Shares of a core. Threads that are put together need a quarter less than they did apart, which
  // keeps a gateway from going back and forth.
  private static final double STARVED_BELOW = 0.6;
  private static final double GATHER_BELOW = 0.9;

  /**
   * The same for all but gateways. They left a core that was full without clients, so it needs
   * slack.
   */
  private static final double GATHER_REST_BELOW = 0.6;

  // The same for a leader that keeps slack.
  private static final double LEADER_SPREAD_ABOVE = 0.55;
  private static final double SEQUENCER_SPREAD_ABOVE = 0.7;
  private static final double LEADER_GATHER_BELOW = 0.55;

  /** With fewer, a backlog is mostly reads, which cost less each the more of them wait. */
  private static final double MANY_COMMITS_A_SECOND = 4000;

  private static final int SAMPLES_TO_SPREAD = 3;
  private static final int SAMPLES_TO_GATHER = 10;
  private static final int CORES_PER_PEER_RUNNER = 4;
  private static final int MAX_PEER_RUNNERS = 3;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** A loop, and how much of a core it used in the last sample. */
  private static final class Metered {
    final Loop loop;
    long cpuNanos;
    long busyMicros;
    double cpuShare;

    /** What it needed. While cores are idle, that includes the time that was taken from it. */
    double load;

    /** The share of the last sample that it spent in its iterations, with or without a core. */
    double busyShare;

    /** Whether its runner is to go back to the main thread. */
    volatile boolean recalled;

    Metered(Loop loop) {
      this.loop = loop;
    }

    void sample(long micros, boolean coresAreIdle) {
      long now = THREADS.getThreadCpuTime(loop.thread.threadId());
      long busy = loop.busyMicros;
      busyShare = (busy - busyMicros) / (double) micros;
      cpuShare = (now - cpuNanos) / (1000.0 * micros);
      load = Math.max(cpuShare, coresAreIdle ? busyShare : 0);
      busyMicros = busy;
      cpuNanos = now;
    }
  }

  /** A runner other than the core's, and the thread that it has when it is not on the main one. */
  private record Movable(AgentRunner runner, Metered own) {}

  private final Clock clock = new Clock();
  private final CallMix calls = new CallMix();
  private final IoHandlerFactory handlers;
  private final Threading threading;
  private final Consumer<Throwable> halt;
  private final Metered main;
  private final AgentRunner core;
  private final AgentRunner sequencer;
  private final List<AgentRunner> peerRunners;
  private final List<AgentRunner> gateways = new ArrayList<>();

  /** The last is the first to leave the main thread. */
  private final List<Movable> movables = new ArrayList<>();

  private final LongPredicate coresAreIdleAt;
  private volatile boolean stopping;
  private long sampledMicros;
  private long sampledCommitNumber;
  private double commitsASecond;
  private int fullSamples;
  private int roomySamples;
  private long moves;

  /**
   * The main thread must call {@link #run} and {@link #stop}. {@code halt} hears the others die.
   */
  public Scheduler(
      Thread mainThread, IoHandlerFactory handlers, Threading threading, Consumer<Throwable> halt) {
    this(mainThread, handlers, threading, halt, new IdleCores()::arePlenty);
  }

  Scheduler(
      Thread mainThread,
      IoHandlerFactory handlers,
      Threading threading,
      Consumer<Throwable> halt,
      LongPredicate coresAreIdleAt) {
    this.coresAreIdleAt = coresAreIdleAt;
    this.handlers = handlers;
    this.threading = threading;
    this.halt = halt;
    main = new Metered(new Loop(mainThread, clock, handlers));
    core = new AgentRunner(AgentRunner.Kind.CORE, clock, calls, main.loop);
    main.loop.add(core);
    sequencer = addMovable(AgentRunner.Kind.SEQUENCER, "keelson-sequencer");
    int cores = Runtime.getRuntime().availableProcessors();
    peerRunners =
        IntStream.rangeClosed(1, Math.clamp(cores / CORES_PER_PEER_RUNNER, 1, MAX_PEER_RUNNERS))
            .mapToObj(i -> addMovable(AgentRunner.Kind.PEERS, "keelson-peers-" + i))
            .toList();
    sequencer.setsPaceOf(List.of(core));
    core.setsPaceOf(peerRunners);
  }

  public Clock clock() {
    return clock;
  }

  /** The runner of the agent with this number. Gateways must be asked for before {@link #run}. */
  public AgentRunner runner(int agent) {
    if (agent == Agent.CORE || agent == Agent.SEQUENCER) {
      return agent == Agent.CORE ? core : sequencer;
    }
    while (gateways.size() < agent) {
      gateways.add(
          addMovable(AgentRunner.Kind.GATEWAY, "keelson-gateway-" + (gateways.size() + 1)));
    }
    return gateways.get(agent - 1);
  }

  /** The runners with no agent, which share the connections with other nodes. */
  public List<AgentRunner> peerRunners() {
    return peerRunners;
  }

  /**
   * {@code leading} says whether the node is the leader, and {@code commitNumber} how far it has
   * applied the log. Both are asked on the main thread.
   */
  public void run(BooleanSupplier running, BooleanSupplier leading, LongSupplier commitNumber) {
    movables.forEach(movable -> movable.own.loop.thread.start());
    while (running.getAsBoolean()) {
      main.loop.iterate();
      long now = clock.nowMicros();
      if (now - sampledMicros >= SAMPLE_MICROS) {
        sampleCommits(commitNumber.getAsLong(), now - sampledMicros);
        sampleCalls(now - sampledMicros);
        boolean ordersMany = leading.getAsBoolean() && hasManyCommits();
        balance(now - sampledMicros, ordersMany, coresAreIdleAt.test(now));
        sampledMicros = now;
      }
    }
  }

  /** The pace at which the core's thread should have the log written. */
  public Batching.Pace syncs() {
    return main.loop.batching.syncs();
  }

  /** Whether the cluster has lately committed at a high rate. Only the main thread may ask. */
  public boolean hasManyCommits() {
    return commitsASecond > MANY_COMMITS_A_SECOND;
  }

  /** Ends every thread but the main one, and closes all connections. */
  public void stop() {
    if (stopping) {
      return;
    }
    stopping = true;
    for (Movable movable : movables) {
      Thread thread = movable.own.loop.thread;
      if (thread.getState() == Thread.State.NEW) {
        thread.start(); // Only it can free its loop.
      }
      movable.own.loop.execute(() -> {});
      Threads.joinUninterruptibly(thread);
    }
    main.loop.stop();
    movables.forEach(movable -> movable.runner.closeStrayChannels());
  }

  /**
   * How much of a core the main thread really got in the last sample, which tells a busy node from
   * a starved one. Only that thread may ask.
   */
  public int mainLoadPercent() {
    return (int) (100 * main.cpuShare);
  }

  public List<Measure> counters() {
    long iterations = main.loop.iterations;
    long slow = main.loop.slowIterations;
    for (Movable movable : movables) {
      iterations += movable.own.loop.iterations;
      slow += movable.own.loop.slowIterations;
    }
    return List.of(
        HostCounter.CORE_THREAD_CPU_MICROS.of(main.cpuNanos / 1000),
        HostCounter.LOOP_TURNS.of(iterations),
        HostCounter.LOOP_SLOW_TURNS.of(slow),
        HostCounter.GATEWAY_MOVES.of(moves));
  }

  public List<Measure> gauges() {
    return List.of(Gauge.AGENT_THREADS.of(1 + movables.stream().filter(this::isApart).count()));
  }

  private AgentRunner addMovable(AgentRunner.Kind kind, String name) {
    int index = movables.size();
    Thread thread =
        Background.rootThread(name, halt).daemon().unstarted(() -> serve(movables.get(index)));
    AgentRunner runner = new AgentRunner(kind, clock, calls, main.loop);
    main.loop.add(runner);
    movables.add(new Movable(runner, new Metered(new Loop(thread, clock, handlers))));
    return runner;
  }

  private void serve(Movable movable) {
    Loop loop = movable.own.loop;
    try {
      while (!stopping) {
        loop.iterate();
        if (movable.own.recalled && loop.has(movable.runner)) {
          movable.runner.moveTo(main.loop);
        }
      }
    } catch (Throwable e) {
      halt.accept(e);
    } finally {
      loop.stop();
    }
  }

  /** The rate falls slowly, since slack matters most just after a pause. */
  private void sampleCommits(long commitNumber, long micros) {
    double rate = 1e6 * (commitNumber - sampledCommitNumber) / micros;
    sampledCommitNumber = commitNumber;
    commitsASecond +=
        (Math.min(rate, 8 * MANY_COMMITS_A_SECOND) - commitsASecond) / SAMPLES_TO_GATHER;
  }

  private void sampleCalls(long micros) {
    calls.sample(micros);
    boolean hasTimeToSpare = calls.hasTimeToSpare();
    main.loop.batching.setStretched(hasTimeToSpare);
    movables.forEach(movable -> movable.own.loop.batching.setStretched(hasTimeToSpare));
  }

  private void balance(long micros, boolean ordersMany, boolean coresAreIdle) {
    boolean keepsSlack = ordersMany && coresAreIdle;
    main.sample(micros, coresAreIdle);
    List<Movable> apart = movables.stream().filter(this::isApart).toList();
    apart.forEach(movable -> movable.own.sample(micros, coresAreIdle));
    Movable idlest =
        apart.stream()
            .filter(movable -> threading == Threading.RESTLESS || fits(movable, keepsSlack))
            .min(Comparator.comparingDouble(movable -> movable.own.load))
            .orElse(null);
    boolean full = main.busyShare > FULL_ABOVE && main.load > STARVED_BELOW;
    boolean lacksSlack =
        keepsSlack && main.load > (mainHasSockets() ? LEADER_SPREAD_ABOVE : SEQUENCER_SPREAD_ABOVE);
    fullSamples = full || lacksSlack ? fullSamples + 1 : 0;
    roomySamples = idlest != null ? roomySamples + 1 : 0;
    boolean spread =
        switch (threading) {
          case ADAPTIVE -> fullSamples >= SAMPLES_TO_SPREAD;
          case SHARED -> false;
          case DEDICATED -> true;
          case RESTLESS -> ThreadLocalRandom.current().nextBoolean();
        };
    boolean gather =
        threading == Threading.ADAPTIVE
            ? roomySamples >= SAMPLES_TO_GATHER
            : threading == Threading.RESTLESS;
    if (spread) {
      movables.reversed().stream()
          .filter(movable -> main.loop.has(movable.runner))
          .filter(_ -> threading != Threading.RESTLESS || ThreadLocalRandom.current().nextBoolean())
          .findFirst()
          .ifPresent(this::spread);
    } else if (gather && idlest != null) {
      idlest.own.recalled = true;
      idlest.own.loop.execute(() -> {});
      onMoved();
    }
  }

  private boolean mainHasSockets() {
    return movables.stream()
        .anyMatch(
            movable ->
                movable.runner.kind != AgentRunner.Kind.SEQUENCER && main.loop.has(movable.runner));
  }

  private boolean fits(Movable movable, boolean keepsSlack) {
    double usual =
        movable.runner.kind == AgentRunner.Kind.GATEWAY ? GATHER_BELOW : GATHER_REST_BELOW;
    return main.load + movable.own.load < (keepsSlack ? LEADER_GATHER_BELOW : usual);
  }

  private void spread(Movable movable) {
    movable.own.recalled = false;
    movable.runner.moveTo(movable.own.loop);
    onMoved();
    fullSamples = SAMPLES_TO_SPREAD - 2; // If that was not the busy one, the next follows sooner.
  }

  private void onMoved() {
    moves++;
    fullSamples = 0;
    roomySamples = 0;
  }

  private boolean isApart(Movable movable) {
    return movable.runner.loop().equals(movable.own.loop) && !movable.own.recalled;
  }
}
