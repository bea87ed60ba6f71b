package dev.keelson.server.gateway;

import dev.keelson.server.limits.PinLimits;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.PinHold;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * Passes clients' pins to the leader until it has logged them, even if their sessions end. One call
 * is under way at a time, so a pin that ends within moments may never be sent.
 */
final class PinRelay {
  private static final long PAUSE_MICROS = 100_000;
  private static final long RESEND_MICROS = 500_000;

  /** A call takes no further client's pins once it has this many. */
  private static final int MAX_PINS = 1 << 14;

  private final AgentContext context;
  private final Forwarder forwarder;

  /** By holder, its latest pins, until the leader has confirmed them. */
  private final SequencedMap<Long, PinHold> unconfirmed = new LinkedHashMap<>();

  private long nextMicros = Long.MIN_VALUE;

  /** The call under way, or 0. */
  private long call;

  private List<PinHold> sent = List.of();

  PinRelay(AgentContext context, Forwarder forwarder) {
    this.context = context;
    this.forwarder = forwarder;
  }

  void add(PinHold hold) {
    unconfirmed.merge(hold.holder(), hold, (old, word) -> word.follows(old) ? word : old);
    if (unconfirmed.size() > PinLimits.MAX_HOLDS) {
      unconfirmed.pollFirstEntry();
    }
    tick();
  }

  void tick() {
    if (unconfirmed.isEmpty() || context.now() < nextMicros) {
      return;
    }
    if (call == 0) {
      call = context.openCall((_, _) -> onConfirmed());
      sent = new ArrayList<>();
      int pins = 0;
      for (Iterator<PinHold> each = unconfirmed.values().iterator();
          each.hasNext() && pins < MAX_PINS; ) {
        sent.add(each.next());
        pins += 1 + sent.getLast().snapshots().length;
      }
    }
    nextMicros = context.now() + RESEND_MICROS;
    forwarder.hint(new PeerMessage.Pins(call, sent));
  }

  private void onConfirmed() {
    context.closeCall(call);
    call = 0;
    nextMicros = context.now() + PAUSE_MICROS;
    for (PinHold hold : sent) {
      // Later word goes to the end of the queue.
      if (unconfirmed.remove(hold.holder()) instanceof PinHold last && last.follows(hold)) {
        unconfirmed.put(last.holder(), last);
      }
    }
  }
}
