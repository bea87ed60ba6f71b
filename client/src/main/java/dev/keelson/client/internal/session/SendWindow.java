package dev.keelson.client.internal.session;

import dev.keelson.protocol.Limits;
import dev.keelson.protocol.QueueOrder;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Throughput;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the calls that move values in the client while its link is full. What is sent cannot be
 * taken back, so otherwise the link fills with calls whose callers have given up, and stays full.
 *
 * <p>A call is on the link until it or a later one is answered. A call that waits in the cluster is
 * therefore soon off it, since a quiet gateway is pinged. The client's lock guards this.
 */
final class SendWindow {
  /** The queue to put up with. It outlasts the wait for a ping. */
  private static final long DELAY_NANOS = 250_000_000;

  /** A round trip beyond this is no longer distance alone. */
  private static final long LONGEST_DISTANCE_NANOS = 400_000_000;

  /** Calls are limited for this long after the link was last found full. */
  private static final long WARY_NANOS = 5_000_000_000L;

  /** What may be on the link beyond its throughput while it has not been found full. */
  private static final int BURST_CALLS = 256;

  private static final long BURST_BULK_BYTES = 1 << 20;

  private record OnLink(long call, long sentNanos, long commitBytes) {}

  private record Upload(long bytes, long askedNanos) {}

  /** Calls that wait, and since when. */
  private static final class Line {
    final SequencedMap<Exchange, Long> held = new LinkedHashMap<>();
    final QueueOrder order = new QueueOrder();

    Exchange next(long now) {
      return (order.isNewestFirst(now) ? held.lastEntry() : held.firstEntry()).getKey();
    }

    boolean giveUp(Exchange exchange, long now) {
      Long since = held.remove(exchange);
      if (since != null) {
        order.onGaveUp(since, now);
      }
      return since != null;
    }
  }

  private final Line calls = new Line();
  private final ArrayDeque<OnLink> onLink = new ArrayDeque<>();
  private Throughput callsPassed = new Throughput(DELAY_NANOS);

  /**
   * Small requests pass a link that is full of commits in a burst, and say nothing of its speed.
   */
  private Throughput commitBytesPassed = new Throughput(DELAY_NANOS);

  private long commitBytes;
  private boolean wary;
  private long fullNanos;
  private long distanceNanos;

  /**
   * Bulk commits wait before they ask for credit, and apart, so that they hold up no other call.
   */
  private final Line credits = new Line();

  private final Map<Long, Upload> uploadsByTicket = new HashMap<>();
  private Throughput bulkPassed = new Throughput(DELAY_NANOS);
  private long bulkBytes;

  /** Takes a call to be sent in its turn, unless it is of a kind that never waits. */
  boolean hold(Exchange exchange, long now) {
    Line line = lineOf(exchange);
    if (line != null) {
      line.held.put(exchange, now);
    }
    return line != null;
  }

  /** The next call that may be sent. It is held until it is removed. */
  @Nullable Exchange next(long now) {
    if (!calls.held.isEmpty() && maySend(now)) {
      return calls.next(now);
    }
    return !credits.held.isEmpty() && bulkBytes < BURST_BULK_BYTES + bulkPassed.lately(now)
        ? credits.next(now)
        : null;
  }

  void onSent(Exchange exchange, long call, long now) {
    if (calls.held.containsKey(exchange)) {
      onLink.add(new OnLink(call, now, commitBytesOf(exchange)));
      commitBytes += onLink.getLast().commitBytes;
    } else if (exchange.request instanceof Request.Credit(long ticket, long bytes)) {
      bulkBytes += uploadsByTicket.put(ticket, new Upload(bytes, now)) == null ? bytes : 0;
    }
  }

  void remove(Exchange exchange) {
    calls.held.remove(exchange);
    credits.held.remove(exchange);
  }

  /** Forgets a call that will never be sent, and tells whether it was held. */
  boolean giveUp(Exchange exchange, long now) {
    return calls.giveUp(exchange, now) || credits.giveUp(exchange, now);
  }

  void onAnswered(long call, Request request, Reply reply, long now) {
    onProgress(now);
    while (onLink.peek() instanceof OnLink first && first.call <= call) {
      onLink.remove();
      callsPassed.onPassed(1, first.sentNanos, now);
      if (first.commitBytes > 0) {
        commitBytes -= first.commitBytes;
        commitBytesPassed.onPassed(first.commitBytes, first.sentNanos, now);
      }
    }
    if (request instanceof Request.ReturnCredit(long ticket)
        && endCredit(ticket) instanceof Upload upload) {
      // Credit is returned behind the commit that has used it.
      bulkPassed.onPassed(upload.bytes, upload.askedNanos, now);
    } else if (request instanceof Request.Credit credit
        && reply instanceof Reply.Refused refused
        && Caller.passes(refused)) {
      endCredit(credit.ticket());
    }
  }

  private @Nullable Upload endCredit(long ticket) {
    Upload upload = uploadsByTicket.remove(ticket);
    bulkBytes -= upload == null ? 0 : upload.bytes;
    return upload;
  }

  /** The link works. One that is silent may be dead, which says nothing of its speed. */
  void onProgress(long now) {
    if (onLink.peek() instanceof OnLink first
        && now - first.sentNanos - distanceNanos > callsPassed.horizon()) {
      wary = true;
      fullNanos = now;
    }
  }

  /** This much of each call's time is no sign of a queue. */
  void onDistance(long roundTripNanos) {
    distanceNanos = Math.min(roundTripNanos, LONGEST_DISTANCE_NANOS);
  }

  boolean isBackedUp() {
    return wary && !calls.held.isEmpty();
  }

  /** The connection has ended. The next one may take another way. */
  void onLost() {
    onLink.clear();
    uploadsByTicket.clear();
    bulkBytes = 0;
    commitBytes = 0;
    commitBytesPassed = new Throughput(DELAY_NANOS);
    callsPassed = new Throughput(DELAY_NANOS);
    bulkPassed = new Throughput(DELAY_NANOS);
  }

  Stream<Exchange> held() {
    return Stream.of(calls, credits).flatMap(line -> line.held.keySet().stream());
  }

  private boolean maySend(long now) {
    wary &= now - fullNanos < WARY_NANOS;
    boolean maySend =
        onLink.size() + 1 <= (wary ? 1 : BURST_CALLS) + callsPassed.lately(now)
            && (!wary || commitBytes <= commitBytesPassed.lately(now));
    if (!maySend) {
      fullNanos = now;
    }
    return maySend;
  }

  private @Nullable Line lineOf(Exchange exchange) {
    return switch (exchange.request) {
      // Others are waiting for what it has reserved.
      case Request.Commit commit when commit.reservation() != 0 -> null;
      case Request.Commit commit -> Limits.isBulk(commitBytesOf(exchange)) ? null : calls;
      case Request.Fetch fetch -> calls;
      case Request.Scan scan -> calls;
      case Request.OfLog ofLog -> calls;
      case Request.Credit credit -> credits;
      default -> null;
    };
  }

  private static long commitBytesOf(Exchange exchange) {
    return exchange.request instanceof Request.Commit commit
        ? Limits.commitBytes(commit.reads(), commit.writes())
        : 0;
  }
}
