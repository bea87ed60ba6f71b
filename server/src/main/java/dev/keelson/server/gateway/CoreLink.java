package dev.keelson.server.gateway;

import dev.keelson.protocol.Reply;
import dev.keelson.server.gateway.commit.LogView;
import dev.keelson.server.host.Mailbox;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.support.Waiters;
import dev.keelson.server.wire.PeerMessage.CommitResult;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/** What a gateway has heard of the log from its node's core, and what it waits to hear. */
final class CoreLink implements LogView {
  private final AgentContext context;
  private final Mailbox<ToCore> core;
  private final Waiters awaitingIndex = new Waiters();
  private final Waiters awaitingPresent = new Waiters();
  private ToGateway.LogState log = new ToGateway.LogState(0, 0, 0, 0, false, true);

  /** When each of the tickets after {@link #answeredTicket} was sent. */
  private final LongArrayFIFOQueue sentMicros = new LongArrayFIFOQueue();

  private Delays.Waits waits = Delays.Waits.NONE;
  private long lastTicket;
  private long sentTicket;
  private long answeredTicket;

  CoreLink(AgentContext context, Mailbox<ToCore> core) {
    this.context = context;
    this.core = core;
  }

  @Override
  public long term() {
    return log.term();
  }

  @Override
  public int leader() {
    return log.leader();
  }

  /** Whether the node has a leader, and has caught up since it started. */
  boolean followsLeader() {
    return log.leader() != 0 && !log.rejoining();
  }

  boolean isCutOff() {
    return log.cutOff();
  }

  @Override
  public void whenApplied(long index, Runnable task) {
    awaitingIndex.add(index, task);
  }

  /** Runs the task once the gateway's feed has every commit acknowledged before this call (I3). */
  void whenPresent(Runnable task) {
    whenPresent(nextTicket(), task);
  }

  /** Names this moment: the next read index to be asked for. */
  long nextTicket() {
    return sentTicket + 1;
  }

  /** The same for the commits acknowledged before an earlier moment. */
  void whenPresent(long ticket, Runnable task) {
    lastTicket = Math.max(lastTicket, ticket);
    awaitingPresent.add(ticket, task);
  }

  /** Sends a request that the core answers without asking another node. */
  void ask(LongFunction<ToCore> question, Consumer<Reply> then) {
    long call =
        context.openCall(
            (_, result) -> {
              context.closeCall(result.call());
              then.accept(((CommitResult) result).reply());
            });
    core.send(question.apply(call));
  }

  void onLogState(ToGateway.LogState state) {
    AgentContext.check(state.appliedIndex() >= log.appliedIndex(), "the feed never goes back");
    log = state;
  }

  /** Returns how long the newest of the read indexes took. */
  long onPresent(long ticket) {
    AgentContext.check(ticket <= sentTicket, "the core answers only what it was asked");
    long micros = 0;
    for (; answeredTicket < ticket; answeredTicket++) {
      micros = context.now() - sentMicros.dequeueLong();
      waits = waits.plusOneOf(micros);
    }
    return micros;
  }

  /** The waits for read indexes since the last call. */
  Delays.Waits takeWaits() {
    Delays.Waits taken = waits;
    waits = Delays.Waits.NONE;
    return taken;
  }

  void runWaiters() {
    awaitingIndex.runThrough(log.appliedIndex());
    awaitingPresent.runThrough(answeredTicket);
  }

  /** Sends one read index request for all who have begun to wait in this step. */
  void flush() {
    if (lastTicket > sentTicket) {
      sentTicket = lastTicket;
      sentMicros.enqueue(context.now());
      core.send(new ToCore.AwaitPresent(sentTicket));
    }
  }
}
