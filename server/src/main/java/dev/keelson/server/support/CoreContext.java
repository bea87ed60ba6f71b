package dev.keelson.server.support;

import dev.keelson.server.host.Agent;
import dev.keelson.server.host.Host;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.WalRecord;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The core agent's context, which also has the host and the write-ahead log. */
public final class CoreContext extends AgentContext {
  public final Ticker ticker = new Ticker();
  public final SteadyClock steadyClock;

  private record AfterDurable(long ticket, Runnable task) {}

  private final Host host;
  private final ArrayDeque<PeerMessage> toSelf = new ArrayDeque<>();
  private final ArrayDeque<AfterDurable> afterDurable = new ArrayDeque<>();
  private IntPredicate isShutOut = _ -> false;
  private long appendedTicket;
  private long durableTicket;
  private long loggedBytes;
  private long sequencerLagMicros;
  private boolean holdsWritesBack;
  private boolean isCatchingUp;
  private Supplier<Comparator<Integer>> fitness = () -> (_, _) -> 0;
  private Set<Integer> roster = Set.of();

  public CoreContext(int node, Tuning tuning, Host host) {
    super(node, Agent.CORE, tuning, randomId(host.random()));
    this.host = host;
    steadyClock = new SteadyClock(host);
  }

  public Host host() {
    return host;
  }

  @Override
  public long now() {
    return host.nowMicros();
  }

  /** Whether writes wait at this node's gateways, since most of their replicas cannot keep up. */
  public boolean holdsWritesBack() {
    return holdsWritesBack;
  }

  public void setHoldsWritesBack(boolean holds) {
    holdsWritesBack = holds;
  }

  /** Whether a replica of this node does not count yet. */
  public boolean isCatchingUp() {
    return isCatchingUp;
  }

  public void setCatchingUp(boolean isCatchingUp) {
    this.isCatchingUp = isCatchingUp;
  }

  /** Orders the other nodes so that the fittest to lead comes last. */
  public Comparator<Integer> byFitness() {
    return fitness.get();
  }

  public void setFitness(Supplier<Comparator<Integer>> fitness) {
    this.fitness = fitness;
  }

  /** The few nodes that serve a large cluster's workstations. Empty where all do, or if unknown. */
  public Set<Integer> roster() {
    return roster;
  }

  public void setRoster(Set<Integer> nodes) {
    roster = nodes;
  }

  /** How long events wait for the core's thread or, if longer, for the sequencer's. */
  public long lagMicros() {
    return Math.max(ticker.lagMicros(), sequencerLagMicros);
  }

  public void setSequencerLag(long micros) {
    sequencerLagMicros = micros;
  }

  /** A positive number that no other node or incarnation will draw. */
  public long randomId() {
    return randomId(host.random());
  }

  /** A message to this node is delivered later in the step. */
  @Override
  public void send(int to, PeerMessage message) {
    if (to == node()) {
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

  /** Appends a record of about this size to the write-ahead log. */
  public void log(WalRecord record, long bytes) {
    appendedTicket = host.append(record);
    loggedBytes += bytes;
  }

  /** About how much has been logged since the node started. */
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

  /** Whether something has been logged that is not on disk yet. */
  public boolean awaitsDisk() {
    return durableTicket != appendedTicket;
  }

  public void onDurable(long ticket) {
    durableTicket = ticket;
    while (!afterDurable.isEmpty() && afterDurable.getFirst().ticket <= ticket) {
      afterDurable.removeFirst().task.run();
    }
  }
}
