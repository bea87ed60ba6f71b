package dev.keelson.server.core;

import dev.keelson.server.gateway.ToGateway;
import dev.keelson.server.support.CoreContext;
import dev.keelson.server.support.Period;
import dev.keelson.server.support.Transit;
import dev.keelson.server.wire.PeerMessage;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/** Keeps each link's {@link Transit} current, for the core and its gateways. */
final class Soundings {
  private static final long PERIOD_MICROS = 100_000;

  private final CoreContext context;
  private final Consumer<ToGateway> gateways;
  private final Period period = new Period(PERIOD_MICROS);
  private final Set<Integer> moving = new TreeSet<>();

  Soundings(CoreContext context, Consumer<ToGateway> gateways) {
    this.context = context;
    this.gateways = gateways;
  }

  /** The sender cannot see this itself, since its kernel takes megabytes at once. */
  void onArriving(int from) {
    context.send(from, new PeerMessage.Arriving());
    onMoved(from);
  }

  void onMessage(int from, PeerMessage.ToSoundings message) {
    switch (message) {
      case PeerMessage.Arriving _ -> onMoved(from);
      case PeerMessage.Sounding(long sentMicros) ->
          context.send(from, new PeerMessage.Echo(sentMicros));
      case PeerMessage.Echo(long sentMicros) -> {
        // One that an earlier run of this node sent may seem to be from any time.
        Transit old = context.transit(from);
        if (sentMicros > old.drainedMicros() && sentMicros <= context.now()) {
          set(from, new Transit(old.movedMicros(), sentMicros));
        }
      }
    }
  }

  void onLinkDown(int node) {
    if (moving.remove(node)) {
      set(node, Transit.NONE);
    }
  }

  void tick() {
    long now = context.now();
    if (!moving.isEmpty() && period.isDue(now)) {
      moving.removeIf(node -> !context.transit(node).isMoving(now));
      moving.forEach(node -> context.send(node, new PeerMessage.Sounding(now)));
    }
  }

  private void onMoved(int node) {
    moving.add(node);
    set(node, new Transit(context.now(), context.linkNow(node)));
  }

  private void set(int node, Transit transit) {
    context.setTransit(node, transit);
    gateways.accept(new ToGateway.InTransit(node, transit));
  }
}
