package dev.keelson.client.internal.session;

import dev.keelson.client.DatabaseReplacedException;
import dev.keelson.client.internal.platform.Platform;
import dev.keelson.protocol.Call;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The calls that wait to be sent, and those that wait for their answers. A call waits until a
 * session is open and its link has room, and is then sent once. If the session ends first the call
 * is lost, and its caller decides whether it may be sent again (I7).
 *
 * <p>The client's lock guards it.
 */
final class CallQueue {
  /** Leaves room for heartbeats and the client's own calls. */
  private static final int MAX_SENT = Limits.CALLS_IN_FLIGHT - 256;

  private final Platform platform;
  private final ConnectionGuard guard;
  private final Leases leases;
  private final Counters counters;
  private final Runnable onSend;
  private final Set<Exchange> queued = new LinkedHashSet<>();
  private final SendWindow window = new SendWindow();
  private final Map<Long, Exchange> sent = new LinkedHashMap<>();
  private long lastCallId;

  /** When a call last became due, or bytes last came. */
  private long quietSinceNanos;

  private boolean unflushed;

  /** Runs {@code onSend} before it gives any call to the link. */
  CallQueue(
      Platform platform, ConnectionGuard guard, Leases leases, Counters counters, Runnable onSend) {
    this.platform = platform;
    this.guard = guard;
    this.leases = leases;
    this.counters = counters;
    this.onSend = onSend;
  }

  /** Queues a caller's call. It leaves in {@link #sendQueued}. */
  void add(Exchange exchange) {
    if (!window.hold(exchange, platform.nanoTime())) {
      queued.add(exchange);
    }
  }

  /** Its caller has stopped waiting, so it is not sent later. */
  void giveUp(Exchange exchange) {
    queued.remove(exchange);
    exchange.crowdedOut = window.giveUp(exchange, platform.nanoTime());
  }

  void sendQueued() {
    boolean leaving = guard.current() instanceof Connection current && current.holdsCallsBack();
    while (guard.isOpen()
        && !leaving
        && sent.size() < MAX_SENT
        && nextToSend() instanceof Exchange exchange) {
      if (exchange.cache != null && exchange.cache.isVoid()) {
        exchange.failure = DatabaseReplacedException::new;
        exchange.wake();
      } else {
        send(exchange);
      }
      unqueue(exchange);
    }
  }

  /** Sends a call ahead of the queue, or drops it if there is no connection. */
  void send(Exchange exchange) {
    Connection current = guard.current();
    if (current == null) {
      return;
    }
    Request request = exchange.request;
    exchange.sent = true;
    exchange.sentNanos = platform.nanoTime();
    long id = takeCallId();
    if (!awaitsGateway()) {
      quietSinceNanos = exchange.sentNanos;
    }
    if (!(request instanceof Request.Forget || request instanceof Request.Release)) {
      sent.put(id, exchange);
    }
    if (!(request instanceof Request.Heartbeat)) {
      counters.onRequest();
    }
    onSend.run();
    if (current.link instanceof SiteLink both && both.isForSite(request) && !exchange.isProbe) {
      exchange.isAtSite = true;
      both.sendToSite(new Call(id, request));
    } else {
      leases.onCall(request);
      window.onSent(exchange, id, exchange.sentNanos);
      current.link.send(new Call(id, request));
    }
    unflushed = true;
  }

  /** Sends a call that nobody waits for. */
  void post(Request request, @Nullable Consumer<Reply> onReply) {
    send(new Exchange(request, null, onReply, null));
  }

  /** Has another thread write what a callback sent, since a callback must not block. */
  void flushLater() {
    if (unflushed) {
      unflushed = false;
      platform.schedule(0, guard::flush);
    }
  }

  /** The thread that has sent the last calls will write them itself. */
  void leaveFlushToCaller() {
    unflushed = false;
  }

  long lastCallId() {
    return lastCallId;
  }

  long takeCallId() {
    return ++lastCallId;
  }

  /** The call in flight that has this number, or null. */
  @Nullable Exchange inFlight(long id) {
    return sent.get(id);
  }

  /** The gateway has answered some call. */
  void onHeard(long nowNanos) {
    quietSinceNanos = nowNanos;
  }

  /** Bytes of a large message have come. */
  void onProgress(long nowNanos) {
    quietSinceNanos = nowNanos;
    window.onProgress(nowNanos);
  }

  void onDistance(long roundTripNanos) {
    window.onDistance(roundTripNanos);
  }

  /** Frees the room that a call to the gateway had on the link. */
  void onAnswered(long id, Request request, Reply reply, long nowNanos) {
    window.onAnswered(id, request, reply, nowNanos);
  }

  /** The call's answer has been applied, so it can no longer be lost. */
  void complete(long id) {
    sent.remove(id);
  }

  void loseSent() {
    window.onLost();
    for (Exchange exchange : sent.values()) {
      unqueue(exchange); // An error may have left it in both.
      exchange.lost = true;
      exchange.wake();
    }
    sent.clear();
  }

  void failQueued(Supplier<RuntimeException> failure) {
    for (Exchange exchange : Stream.concat(queued.stream(), window.held()).toList()) {
      exchange.failure = failure;
      exchange.wake();
      unqueue(exchange);
    }
  }

  boolean hasNoneInFlight() {
    return sent.isEmpty();
  }

  boolean isBackedUp() {
    return window.isBackedUp();
  }

  /** For how long the gateway has owed an answer and sent nothing, or 0. */
  long quietNanos() {
    return awaitsGateway() ? platform.nanoTime() - quietSinceNanos : 0;
  }

  /** Whether the gateway owes an answer to more than heartbeats. */
  boolean isWorkDue() {
    return sent.values().stream()
        .anyMatch(call -> !call.isAtSite && !(call.request instanceof Request.Heartbeat));
  }

  Set<Long> pagesBeingFetched() {
    Set<Long> fetching = new HashSet<>();
    for (Exchange exchange : sent.values()) {
      if (exchange.request instanceof Request.Fetch fetch) {
        fetch.queries().forEach(query -> fetching.add(query.page()));
      }
    }
    return fetching;
  }

  /** For how long the oldest unanswered heartbeat has waited, or 0. */
  long heartbeatWaitNanos() {
    return sent.values().stream()
        .filter(call -> call.request instanceof Request.Heartbeat)
        .mapToLong(call -> platform.nanoTime() - call.sentNanos)
        .findFirst()
        .orElse(0);
  }

  boolean hasCallOlderThan(long nanos) {
    long now = platform.nanoTime();
    return sent.values().stream().anyMatch(call -> now - call.sentNanos > nanos);
  }

  /**
   * A writer in a hot object's queue is never idle, and its referral is what shortens the queue.
   * One that only reads the hot object stays, since its turn could come and go during the move.
   */
  boolean queuesToWrite() {
    return sent.values().stream()
        .anyMatch(
            exchange ->
                exchange.request instanceof Request.Reserve reserve
                    && reserve.exclusive().pageCount() > 0
                    && reserve.holdMillis() == 0);
  }

  private boolean awaitsGateway() {
    for (Exchange exchange : sent.values()) {
      if (!exchange.isAtSite) {
        return true;
      }
    }
    return false;
  }

  private void unqueue(Exchange exchange) {
    queued.remove(exchange);
    window.remove(exchange);
  }

  private @Nullable Exchange nextToSend() {
    return queued.isEmpty() ? window.next(platform.nanoTime()) : queued.iterator().next();
  }
}
