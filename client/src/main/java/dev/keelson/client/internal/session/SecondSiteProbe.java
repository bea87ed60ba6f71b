package dev.keelson.client.internal.session;

import dev.keelson.client.internal.platform.Platform;
import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Reply;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * While the client has no session, or a silent one, asks the second site now and then whether it
 * has become the main one. It does so beside the attempts to reach the main site, and so holds none
 * of them up.
 *
 * <p>The client's lock guards it.
 */
final class SecondSiteProbe {
  /** An election, or a move to another gateway, is over sooner. */
  private static final long FIRST_NANOS = 1_000_000_000;

  private static final long PERIOD_NANOS = 1_500_000_000;

  private final Dialer dialer;
  private final ConnectionGuard guard;
  private final KnownGateways gateways;
  private final Handshake handshake;
  private final BiConsumer<String, Reply.Welcome> onServing;

  /** By address. One that is silent stays open until its next turn. */
  private final Map<String, Platform.Link> asked = new HashMap<>();

  private boolean isSearching;
  private long dueNanos;

  SecondSiteProbe(
      Dialer dialer,
      ConnectionGuard guard,
      KnownGateways gateways,
      Handshake handshake,
      BiConsumer<String, Reply.Welcome> onServing) {
    this.dialer = dialer;
    this.guard = guard;
    this.gateways = gateways;
    this.handshake = handshake;
    this.onServing = onServing;
  }

  /** For each such tick. */
  void tick() {
    long now = dialer.platform.nanoTime();
    if (!isSearching) {
      isSearching = true;
      dueNanos = now + FIRST_NANOS;
    } else if (now - dueNanos >= 0 && gateways.nextMirror() instanceof String address) {
      dueNanos = now + PERIOD_NANOS;
      end(address);
      Platform.Link link = dialer.connect(address, new Answers(address));
      asked.put(address, link);
      dialer.send(link, handshake.opening());
    }
  }

  void stop() {
    isSearching = false;
    if (!asked.isEmpty()) {
      List.copyOf(asked.keySet()).forEach(this::end);
    }
  }

  /** Returns whether it was being asked. */
  private boolean end(String address) {
    if (asked.remove(address) instanceof Platform.Link link) {
      link.close();
      return true;
    }
    return false;
  }

  private final class Answers implements Platform.Listener {
    private final String address;

    Answers(String address) {
      this.address = address;
    }

    @Override
    public void onAnswer(Answer answer) {
      guard.runInOrder(
          () -> {
            if (answer.reply() instanceof Reply.Welcome welcome && end(address)) {
              onServing.accept(address, welcome);
            }
          });
    }

    @Override
    public void onClosed(String reason, boolean denied) {}
  }
}
