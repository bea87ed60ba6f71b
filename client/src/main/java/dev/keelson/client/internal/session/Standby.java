package dev.keelson.client.internal.session;

import dev.keelson.client.internal.platform.Platform;
import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Request;
import org.jspecify.annotations.Nullable;

/**
 * A connection to the gateway that the client may move to, made while its session goes on. So no
 * call waits for the handshake, and a gateway is not left for one that does not answer. It carries
 * one heartbeat, and opens no session until it is {@link #adopt adopted}.
 *
 * <p>The client's lock guards it.
 */
final class Standby implements Platform.Listener {
  /** Short, since whatever struck the client's gateway may have struck this one too. */
  private static final int FIRST_PATIENCE_TICKS = 4;

  /** After a pause of the whole network both gateways answer at once, and the first keeps it. */
  private static final long HEAD_START_NANOS = 40_000_000;

  private static final int TICKS_BETWEEN_DRAINS = 24;

  /** Why the client would move. */
  enum Motive {
    REFERRED("it referred the client to another", 1),
    SENT_AWAY("it is slow or about to stop", 3),
    SILENCE(Liveness.FELL_SILENT, 3),
    NO_ANSWER("another node answered first", 1),
    SITE_FOUND("the client has found a site node", 1);

    final String reason;

    /** How many gateways are tried. */
    private final int attempts;

    Motive(String reason, int attempts) {
      this.reason = reason;
      this.attempts = attempts;
    }
  }

  /**
   * Makes standbys.
   *
   * @param onChange is run under the client's lock whenever one of them has heard something
   */
  record Factory(Dialer dialer, ConnectionGuard guard, Liveness liveness, Runnable onChange) {
    Standby dial(String address, Motive motive) {
      return new Standby(this, address, motive, motive.attempts - 1);
    }
  }

  final String address;
  final Motive motive;
  final Platform.Link link;
  private final Factory factory;
  private final Dialer dialer;
  private final int attemptsLeft;
  private volatile Platform.@Nullable Listener adopter;
  private volatile boolean accepted;
  private boolean answered;
  private boolean closed;
  private int pings;
  private long pingNanos;
  private boolean slow;
  private int silentTicks;
  private int ticksUntilDrain = 1;

  private Standby(Factory factory, String address, Motive motive, int attemptsLeft) {
    this.factory = factory;
    this.dialer = factory.dialer;
    this.address = address;
    this.motive = motive;
    this.attemptsLeft = attemptsLeft;
    this.link = dialer.connect(address, this);
    ping();
  }

  private void ping() {
    pings++;
    pingNanos = dialer.platform.nanoTime();
    dialer.send(link, Request.Heartbeat.PING);
  }

  boolean isReady() {
    return answered && !closed;
  }

  /** Whether its node has taken the connection, and has yet to answer. */
  boolean isQueued() {
    return accepted && !answered && !closed;
  }

  /** Whether its node has a queue, so that a move would only begin the wait again. */
  boolean isSlow() {
    return slow;
  }

  /** Each attempt gets twice the time of the one before, in case it is the client that is slow. */
  boolean hasFailed() {
    int patience = FIRST_PATIENCE_TICKS << Math.max(0, 2 - attemptsLeft);
    return closed || (!answered && silentTicks >= patience);
  }

  /** The next attempt, at this address, or null if there have been enough. */
  @Nullable Standby retryAt(String other) {
    return attemptsLeft == 0 ? null : new Standby(factory, other, motive, attemptsLeft - 1);
  }

  void tick() {
    silentTicks++;
    ticksUntilDrain--;
  }

  /** Whether the session may now hold back its calls for this move. It may every few seconds. */
  boolean takeTurnToDrain() {
    boolean isDue = ticksUntilDrain <= 0;
    ticksUntilDrain = isDue ? TICKS_BETWEEN_DRAINS : ticksUntilDrain;
    return isDue;
  }

  void close() {
    link.close();
    dialer.retire(link);
  }

  /** Passes all that the link hears from now on to another listener. */
  Platform.Link adopt(Platform.Listener listener) {
    adopter = listener;
    if (accepted) {
      listener.onAccepted();
    }
    return link;
  }

  @Override
  public void onAnswer(Answer answer) {
    if (noteUnlessAdopted(this::onAnswered) instanceof Platform.Listener listener) {
      listener.onAnswer(answer);
    }
  }

  @Override
  public void onAccepted() {
    accepted = true;
    if (adopter instanceof Platform.Listener listener) {
      listener.onAccepted();
    }
  }

  @Override
  public void onProgress() {
    if (noteUnlessAdopted(() -> silentTicks = 0) instanceof Platform.Listener listener) {
      listener.onProgress();
    }
  }

  @Override
  public void onClosed(String reason, boolean denied) {
    if (noteUnlessAdopted(() -> closed = true) instanceof Platform.Listener listener) {
      listener.onClosed(reason, denied);
    }
  }

  @Override
  public void onStranger(String reason) {
    if (noteUnlessAdopted(() -> closed = true) instanceof Platform.Listener listener) {
      listener.onStranger(reason);
    }
  }

  private void onAnswered() {
    silentTicks = 0;
    int ticks = (int) ((dialer.platform.nanoTime() - pingNanos) / Liveness.TICK_NANOS);
    slow = ticks >= Liveness.SLOW_TICKS;
    if (pings > 1) {
      factory.liveness.onAnsweredAfter(ticks);
    } else if (slow && (motive == Motive.NO_ANSWER || motive == Motive.SILENCE)) {
      factory.liveness.onSilenceEnded(ticks);
      ping(); // The first may have waited for the handshake, or for the network to return.
      return;
    }
    if (motive == Motive.SILENCE) {
      dialer.platform.schedule(HEAD_START_NANOS, () -> noteUnlessAdopted(() -> answered = true));
    } else {
      answered = true;
    }
  }

  /** Returns the adopter, who is to hear of the event instead, or null. */
  private Platform.@Nullable Listener noteUnlessAdopted(Runnable note) {
    if (adopter != null) {
      return adopter;
    }
    return factory.guard.<Platform.@Nullable Listener>callInOrder(
        () -> {
          Platform.Listener earlier = adopter;
          if (earlier == null) {
            note.run();
            factory.onChange.run();
          }
          return earlier;
        });
  }
}
