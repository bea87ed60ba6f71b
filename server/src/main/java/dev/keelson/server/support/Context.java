package dev.keelson.server.support;

import dev.keelson.protocol.NodeStatus;
import dev.keelson.server.host.Host;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.PeerMessage.Result;
import dev.keelson.server.wire.WalRecord;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** A node's parts reach the host, and each other's mailboxes, through this. */
public final class Context {
  /** How often timeouts are looked at. */
  public static final long TICK_MICROS = 10_000;

  private record AfterDurable(long ticket, Runnable task) {}

  private static final class Count {
    long value;
  }

  private final int node;
  private final Tuning tuning;
  private final Host host;
  private final ArrayDeque<PeerMessage> toSelf = new ArrayDeque<>();
  private final ArrayDeque<AfterDurable> afterDurable = new ArrayDeque<>();
  private final Long2ObjectOpenHashMap<BiConsumer<Integer, Result>> calls =
      new Long2ObjectOpenHashMap<>();
  private final Map<Counter, Count> counts = new EnumMap<>(Counter.class);
  private IntPredicate isShutOut = _ -> false;
  private long lastCall;
  private long appendedTicket;
  private long durableTicket;
  private long loggedBytes;
  private long wakeMicros = Long.MAX_VALUE;

  public Context(int node, Tuning tuning, Host host) {
    this.node = node;
    this.tuning = tuning;
    this.host = host;
    this.lastCall = randomId();
    for (Counter counter : Counter.values()) {
      counts.put(counter, new Count());
    }
  }

  public int node() {
    return node;
  }

  public Tuning tuning() {
    return tuning;
  }

  public Host host() {
    return host;
  }

  public long now() {
    return host.nowMicros();
  }

  /** A positive number that no other node or run will draw. */
  public long randomId() {
    return host.random().nextLong(1, 1L << 62);
  }

  /** Asks for another step by this time. */
  public void wakeBy(long micros) {
    wakeMicros = Math.min(wakeMicros, micros);
  }

  /** The earliest time asked for since the last call. */
  public long takeWakeTime() {
    long micros = wakeMicros;
    wakeMicros = Long.MAX_VALUE;
    return micros;
  }

  /** Sends to any node. A message to this one is delivered later in the step. */
  public void send(int to, PeerMessage message) {
    if (to == node) {
      toSelf.add(message);
    } else if (!isShutOut.test(to)) {
      host.send(to, message);
    }
  }

  /** From now on, nothing is sent to the nodes that pass this test. */
  public void shutOut(IntPredicate nodes) {
    isShutOut = nodes;
  }

  public @Nullable PeerMessage takeOwnMessage() {
    return toSelf.poll();
  }

  /** Opens a call, whose results go to the handler with their sender until it is closed. */
  public long openCall(BiConsumer<Integer, Result> handler) {
    calls.put(++lastCall, handler);
    return lastCall;
  }

  public void closeCall(long call) {
    calls.remove(call);
  }

  public void onResult(int from, Result result) {
    BiConsumer<Integer, Result> handler = calls.get(result.call());
    if (handler != null) {
      handler.accept(from, result);
    }
  }

  /** Appends a record of about this size to the write-ahead log. */
  public void log(WalRecord record, long bytes) {
    appendedTicket = host.append(record);
    loggedBytes += bytes;
  }

  /** About how much has been logged in this run. */
  public long loggedBytes() {
    return loggedBytes;
  }

  /** Runs the task once everything logged so far is on disk, which may be at once. */
  public void whenDurable(Runnable task) {
    if (durableTicket == appendedTicket && afterDurable.isEmpty()) {
      task.run();
    } else {
      afterDurable.add(new AfterDurable(appendedTicket, task));
    }
  }

  public void onDurable(long ticket) {
    durableTicket = ticket;
    while (!afterDurable.isEmpty() && afterDurable.getFirst().ticket <= ticket) {
      afterDurable.removeFirst().task.run();
    }
  }

  public void count(Counter counter) {
    count(counter, 1);
  }

  public void count(Counter counter, long amount) {
    Objects.requireNonNull(counts.get(counter)).value += amount;
  }

  public List<NodeStatus.Measure> counters() {
    return counts.entrySet().stream()
        .map(
            e ->
                new NodeStatus.Measure(
                    e.getKey().name().toLowerCase(Locale.ROOT), e.getValue().value))
        .toList();
  }

  /** Stops the node rather than let it go on with a broken invariant. */
  public static void check(boolean holds, String invariant) {
    if (!holds) {
      throw new IllegalStateException(invariant);
    }
  }
}
