package dev.keelson.server.support;

import dev.keelson.server.host.NodeLogic;
import dev.keelson.server.wire.PeerMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * Nodes on one thread, for short scripts. Messages arrive at once unless a script holds them back,
 * and time passes only when it says so. Nodes are numbered from 1.
 */
public class ScriptedNetwork<L extends NodeLogic> {
  /** In place of a node's number, any node. */
  public static final int ANY = 0;

  private static final long PATIENCE_MILLIS = 60_000;
  private static final int MAX_ROUNDS = 10_000;

  /** A message on its way. */
  public record Envelope(int from, int to, PeerMessage message) {
    boolean matches(Class<?> kind, int sender, int receiver) {
      return kind.isInstance(message)
          && (sender == ANY || sender == from)
          && (receiver == ANY || receiver == to);
    }
  }

  /** Keeps back the messages that match, until it ends. */
  public final class Hold {
    private final Predicate<Envelope> which;
    private final List<Envelope> held = new ArrayList<>();

    private Hold(Predicate<Envelope> which) {
      this.which = which;
      holds.addFirst(this);
    }

    public List<Envelope> held() {
      return held;
    }

    /** Ends the hold, and delivers what it kept. */
    public void release() {
      holds.remove(this);
      inFlight.addAll(held);
      settle();
    }

    /** Ends the hold, and loses what it kept. */
    public void discard() {
      holds.remove(this);
    }
  }

  /** How long the messages that are sent from now on take. */
  public long delayMillis;

  private record Delayed(long dueMicros, Envelope envelope) {}

  private final ArrayDeque<Delayed> delayed = new ArrayDeque<>();
  private final List<ScriptedNode<L>> nodes = new ArrayList<>();
  private final ArrayDeque<Envelope> inFlight = new ArrayDeque<>();
  private final List<Envelope> sent = new ArrayList<>();
  private final List<Hold> holds = new ArrayList<>();
  private long nowMicros = 1_000_000;
  private int candidate = ANY;

  /** Makes the nodes, with empty disks. None is started. */
  public ScriptedNetwork(int count, ScriptedNode.Program<L> program) {
    for (int id = 1; id <= count; id++) {
      nodes.add(new ScriptedNode<>(id, this, program));
    }
  }

  public final ScriptedNode<L> node(int id) {
    return nodes.get(id - 1);
  }

  public final List<ScriptedNode<L>> nodes() {
    return nodes;
  }

  /** Loses every other node's requests for votes, so that only this one can be elected. */
  public final void nominate(int node) {
    candidate = node;
  }

  /** Of several holds that match a message, the newest keeps it. */
  public final Hold hold(Predicate<Envelope> which) {
    return new Hold(which);
  }

  public final Hold hold(Class<? extends PeerMessage> kind, int from, int to) {
    return hold(envelope -> envelope.matches(kind, from, to));
  }

  /** Holds all messages to and from a node. */
  public final Hold isolate(int node) {
    return hold(envelope -> envelope.from == node || envelope.to == node);
  }

  /** Hands a node a message past any hold, and returns the messages that it then sends back. */
  public final List<PeerMessage> deliver(int from, int to, PeerMessage message) {
    int before = sent.size();
    node(to).logic().receiverOf(from, message).onMessage(from, message);
    settle();
    return sent.subList(before, sent.size()).stream()
        .filter(envelope -> envelope.from == to && envelope.to == from)
        .map(Envelope::message)
        .toList();
  }

  /** The messages of a kind that were sent so far, whether or not they arrived. */
  public final <M extends PeerMessage> List<M> sent(Class<M> kind, int from, int to) {
    return sent.stream()
        .filter(envelope -> envelope.matches(kind, from, to))
        .map(envelope -> kind.cast(envelope.message))
        .toList();
  }

  public final void forgetSent() {
    sent.clear();
  }

  public final void run(long millis) {
    for (long passed = 0; passed < millis; passed++) {
      nowMicros += 1000;
      while (!delayed.isEmpty() && delayed.getFirst().dueMicros <= nowMicros) {
        inFlight.add(delayed.removeFirst().envelope);
      }
      settle();
    }
  }

  public final void runUntil(BooleanSupplier condition) {
    settle();
    for (long passed = 0; !condition.getAsBoolean(); passed++) {
      if (passed == PATIENCE_MILLIS) {
        throw new AssertionError("What the script waits for did not happen");
      }
      run(1);
    }
  }

  /** Does all that can be done without time passing. */
  public final void settle() {
    for (int round = 0; round < MAX_ROUNDS; round++) {
      boolean busy = false;
      for (int waiting = inFlight.size(); waiting > 0; waiting--) {
        route(inFlight.remove());
      }
      for (ScriptedNode<L> node : nodes) {
        busy |= node.isUp() && !node.paused && node.step();
      }
      if (!busy && inFlight.stream().allMatch(envelope -> node(envelope.to).paused)) {
        return;
      }
    }
    throw new AssertionError("The nodes never come to rest");
  }

  final long nowMicros() {
    return nowMicros;
  }

  final void send(int from, int to, PeerMessage message) {
    Envelope envelope =
        new Envelope(from, to, PeerMessage.CODEC.decode(PeerMessage.CODEC.encode(message)));
    sent.add(envelope);
    boolean passedOver =
        message instanceof PeerMessage.AskVote && candidate != ANY && candidate != from;
    if (to > nodes.size() || passedOver) {
      return;
    } else if (delayMillis == 0 && delayed.isEmpty()) {
      inFlight.add(envelope);
    } else {
      delayed.add(new Delayed(nowMicros + 1000 * delayMillis, envelope));
    }
  }

  private void route(Envelope envelope) {
    for (Hold hold : holds) {
      if (hold.which.test(envelope)) {
        hold.held.add(envelope);
        return;
      }
    }
    ScriptedNode<L> receiver = node(envelope.to);
    if (receiver.paused) {
      inFlight.add(envelope);
    } else if (receiver.isUp()) {
      receiver
          .logic()
          .receiverOf(envelope.from, envelope.message)
          .onMessage(envelope.from, envelope.message);
    }
  }
}
