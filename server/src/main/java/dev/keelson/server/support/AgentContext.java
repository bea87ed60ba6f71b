package dev.keelson.server.support;

import dev.keelson.protocol.NodeStatus;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.PeerMessage.Result;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;

/** What the parts of one agent share: its clock, its calls to nodes, and its counters. */
@SuppressWarnings("EnumOrdinal") // Counts are indexed by it, and never stored or sent.
public abstract class AgentContext {
  /** How often timeouts are looked at. */
  public static final long TICK_MICROS = 10_000;

  /** A call's number ends in the number of the agent that made it. */
  public static final int MAX_AGENTS = 8;

  /** Well above a round trip between continents and the time between two soundings. */
  private static final long BACKED_UP_MICROS = 500_000;

  private final int node;
  private final Tuning tuning;
  private final Long2ObjectOpenHashMap<BiConsumer<Integer, Result>> calls =
      new Long2ObjectOpenHashMap<>();

  /** Only this agent writes them. Any may read them, and find them a moment out of date. */
  private final long[] counts = new long[Counter.values().length];

  private final Histograms histograms = new Histograms();
  private final Int2ObjectOpenHashMap<Transit> transits = new Int2ObjectOpenHashMap<>();
  private Set<Integer> avoided = Set.of();
  private long lastCall;
  private long wakeMicros = Long.MAX_VALUE;

  /**
   * Makes the context of a new agent.
   *
   * @param random a positive number that no other agent, node or incarnation has
   */
  protected AgentContext(int node, int agent, Tuning tuning, long random) {
    check(agent < MAX_AGENTS, "a call's number has room for the agent's");
    this.node = node;
    this.tuning = tuning;
    this.lastCall = random - random % MAX_AGENTS + agent;
  }

  /** Monotonic microseconds. They decide when to stop waiting, never what is right. */
  public abstract long now();

  /** Sends to any node, including this one. The receiver never runs inside this call. */
  public abstract void send(int to, PeerMessage message);

  public final int node() {
    return node;
  }

  public final Tuning tuning() {
    return tuning;
  }

  /** Whether that node is known to be slow, silent or stopping. Only speed may depend on it. */
  public final boolean avoids(int other) {
    return !avoided.isEmpty() && avoided.contains(other);
  }

  public final void avoid(Set<Integer> nodes) {
    avoided = nodes;
  }

  /** The clock for all waits on that node's bulk lanes. See {@link Transit}. */
  public final long linkNow(int other) {
    return transit(other).clockMicros(now());
  }

  /** Whether what is sent to or from that node in bulk now queues for long. */
  public final boolean isBackedUp(int other) {
    return linkNow(other) < now() - BACKED_UP_MICROS;
  }

  public final Transit transit(int other) {
    return transits.getOrDefault(other, Transit.NONE);
  }

  public final void setTransit(int other, Transit transit) {
    transits.put(other, transit);
  }

  /** Asks for another step by this time. */
  public final void wakeBy(long micros) {
    wakeMicros = Math.min(wakeMicros, micros);
  }

  /** The earliest time asked for since the last call. */
  public final long takeWakeTime() {
    long micros = wakeMicros;
    wakeMicros = Long.MAX_VALUE;
    return micros;
  }

  /** Opens a call, whose results go to the handler with their sender until it is closed. */
  public final long openCall(BiConsumer<Integer, Result> handler) {
    calls.put(uniqueId(), handler);
    return lastCall;
  }

  /** A positive number that no other agent, node or incarnation uses. */
  public final long uniqueId() {
    lastCall += MAX_AGENTS;
    return lastCall;
  }

  public final void closeCall(long call) {
    calls.remove(call);
  }

  /** The number of the agent that a result is for. */
  public static int callerOf(Result result) {
    return Math.floorMod(result.call(), MAX_AGENTS);
  }

  public final void onResult(int from, Result result) {
    BiConsumer<Integer, Result> handler = calls.get(result.call());
    if (handler != null) {
      handler.accept(from, result);
    }
  }

  public final void count(Counter counter) {
    count(counter, 1);
  }

  public final void count(Counter counter, long amount) {
    counts[counter.ordinal()] += amount;
  }

  public final void time(Latency latency, long micros) {
    histograms.add(latency, micros);
  }

  /** Each latency's histogram over these agents. */
  public static List<NodeStatus.Histogram> latencies(List<AgentContext> agents) {
    return Histograms.totals(agents.stream().map(agent -> agent.histograms).toList());
  }

  /** Each counter's total over these agents. */
  public static List<NodeStatus.Measure> totals(List<AgentContext> agents) {
    return Arrays.stream(Counter.values())
        .map(
            counter ->
                new NodeStatus.Measure(
                    counter.key(),
                    agents.stream().mapToLong(agent -> agent.counts[counter.ordinal()]).sum()))
        .toList();
  }

  protected static long randomId(RandomGenerator random) {
    return random.nextLong(1, 1L << 62);
  }

  /** Stops the node rather than let it go on with a broken invariant. */
  public static void check(boolean holds, String invariant) {
    if (!holds) {
      throw new IllegalStateException(invariant);
    }
  }
}
