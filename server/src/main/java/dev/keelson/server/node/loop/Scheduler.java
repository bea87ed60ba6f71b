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
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * Runs a node's agents on its threads, measures those, and moves each agent, sockets and all, to
 * where {@link Placements} wants it.
 */
public final class Scheduler {
  private static final long SAMPLE_MICROS = 100_000;

  /** With fewer, a backlog is mostly reads, which cost less each the more of them wait. */
  private static final double MANY_COMMITS_A_SECOND = 4000;

  /** The rate of commits is averaged over about this many samples. */
  private static final int RATE_SAMPLES = 10;

  private static final int CORES_PER_PEER_RUNNER = 4;
  private static final int MAX_PEER_RUNNERS = 3;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** A loop, and how much of a core it used in the last sample. */
  private static final class Metered {
    final Loop loop;
    long cpuNanos;
    long busyMicros;
    double cpuShare;

    Metered(Loop loop) {
      this.loop = loop;
    }

    /**
     * While cores are idle, a thread's load includes the time that was taken from it. It is then
     * the host of a virtual machine that takes it, and more threads get more.
     */
    void sample(Placements.Place place, long micros, boolean coresAreIdle) {
      long now = THREADS.getThreadCpuTime(loop.thread.threadId());
      long busy = loop.busyMicros;
      cpuShare = (now - cpuNanos) / (1000.0 * micros);
      place.busyShare = (busy - busyMicros) / (double) micros;
      place.load = Math.max(cpuShare, coresAreIdle ? place.busyShare : 0);
      busyMicros = busy;
      cpuNanos = now;
    }
  }

  private record Movable(AgentRunner runner, Placements.Movable wanted) {}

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

  private final Placements placements = new Placements();
  private final List<Movable> movables = new ArrayList<>();

  /** The threads other than the main one, in the order of their places. */
  private final List<Metered> sides = new ArrayList<>();

  private final LongPredicate coresAreIdleAt;
  private volatile boolean stopping;
  private long sampledMicros;
  private long sampledCommitNumber;
  private double commitsASecond;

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
    sides.forEach(side -> side.loop.thread.start());
    while (running.getAsBoolean()) {
      iterate(main.loop);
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
    for (Metered side : sides) {
      Thread thread = side.loop.thread;
      if (thread.getState() == Thread.State.NEW) {
        thread.start(); // Only it can free its loop.
      }
      side.loop.execute(() -> {});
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
    for (Metered side : sides) {
      iterations += side.loop.iterations;
      slow += side.loop.slowIterations;
    }
    return List.of(
        HostCounter.CORE_THREAD_CPU_MICROS.of(main.cpuNanos / 1000),
        HostCounter.LOOP_TURNS.of(iterations),
        HostCounter.LOOP_SLOW_TURNS.of(slow),
        HostCounter.GATEWAY_MOVES.of(placements.moves()));
  }

  public List<Measure> gauges() {
    return List.of(Gauge.AGENT_THREADS.of(placements.used().size()));
  }

  private AgentRunner addMovable(AgentRunner.Kind kind, String name) {
    int index = sides.size();
    Thread thread =
        Background.rootThread(name, halt).daemon().unstarted(() -> serve(sides.get(index).loop));
    sides.add(new Metered(new Loop(thread, clock, handlers)));
    AgentRunner runner = new AgentRunner(kind, clock, calls, main.loop);
    main.loop.add(runner);
    movables.add(new Movable(runner, placements.add(kind)));
    return runner;
  }

  private void serve(Loop loop) {
    try {
      while (!stopping) {
        iterate(loop);
      }
    } catch (Throwable e) {
      halt.accept(e);
    } finally {
      loop.stop();
    }
  }

  /** Only the thread that has a runner can send it on. */
  private void iterate(Loop loop) {
    loop.iterate();
    for (Movable movable : movables) {
      Loop wanted = threadOf(movable.wanted.place()).loop;
      if (!wanted.equals(loop) && loop.has(movable.runner)) {
        movable.runner.moveTo(wanted);
      }
    }
  }

  private Metered threadOf(Placements.Place place) {
    return place.number == 0 ? main : sides.get(place.number - 1);
  }

  /** The rate falls slowly, since slack matters most just after a pause. */
  private void sampleCommits(long commitNumber, long micros) {
    double rate = 1e6 * (commitNumber - sampledCommitNumber) / micros;
    sampledCommitNumber = commitNumber;
    commitsASecond += (Math.min(rate, 8 * MANY_COMMITS_A_SECOND) - commitsASecond) / RATE_SAMPLES;
  }

  private void sampleCalls(long micros) {
    calls.sample(micros);
    boolean hasTimeToSpare = calls.hasTimeToSpare();
    main.loop.batching.setStretched(hasTimeToSpare);
    sides.forEach(side -> side.loop.batching.setStretched(hasTimeToSpare));
  }

  private void balance(long micros, boolean ordersMany, boolean coresAreIdle) {
    List<Placements.Place> used = placements.used();
    used.forEach(place -> threadOf(place).sample(place, micros, coresAreIdle));
    long moves = placements.moves();
    switch (threading) {
      case ADAPTIVE -> placements.adapt(ordersMany && coresAreIdle);
      case SHARED -> {}
      case DEDICATED -> placements.separate();
      case RESTLESS -> placements.stir(ThreadLocalRandom.current());
    }
    if (placements.moves() != moves) {
      used.forEach(place -> threadOf(place).loop.execute(() -> {})); // They may be asleep.
    }
  }
}
