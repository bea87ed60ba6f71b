package dev.keelson.server.gateway.read;

import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Request;
import dev.keelson.server.support.AgentContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Paces the fetches that check many cached pages at once. Hundreds of workstations send those
 * together in the morning, or after a fail-over. They wait here, where they hold up neither the
 * gateway's other work nor the fetches of those who are working.
 */
final class CacheChecks {
  private static final int LEAST_PAGES = 64;

  /** A check takes up to about a millisecond. */
  private static final int STARTS_A_STEP = 2;

  /** Enough to overlap the waits for disks and other nodes. */
  private static final int MAX_RUNNING = 8;

  /** One that takes longer may be waiting for a dead shard, so its place goes to another. */
  private static final long EXPIRY_MICROS = 250_000;

  private static final long REQUEST_HEAP_BYTES = 48L * Limits.FETCH_PAGES;

  interface Check {
    void begin();

    boolean hasEnded();
  }

  private record Running(Check check, long expiryMicros) {}

  private final AgentContext context;
  private final ArrayDeque<Check> waiting = new ArrayDeque<>();
  private final List<Running> running = new ArrayList<>();
  private int startedInStep;

  CacheChecks(AgentContext context) {
    this.context = context;
  }

  static boolean isCheck(Request.Fetch request) {
    return request.queries().size() >= LEAST_PAGES
        && !request.guess()
        && request.queries().stream().allMatch(query -> query.since() > 0 && query.track());
  }

  /** Returns false if too many are waiting. */
  boolean offer(Check check) {
    if (waiting.size() > Limits.CALLS_IN_FLIGHT
        && waiting.size() * REQUEST_HEAP_BYTES > context.tuning().valueCacheBytes()) {
      return false;
    }
    waiting.add(check);
    startSome();
    return true;
  }

  void step() {
    running.removeIf(one -> one.check.hasEnded() || context.now() >= one.expiryMicros);
    startSome();
    if (startedInStep > 0 && !waiting.isEmpty()) {
      context.wakeBy(context.now());
    }
    startedInStep = 0;
  }

  private void startSome() {
    while (!waiting.isEmpty() && startedInStep < STARTS_A_STEP && running.size() < MAX_RUNNING) {
      Check next = waiting.remove();
      if (!next.hasEnded()) {
        startedInStep++;
        running.add(new Running(next, context.now() + EXPIRY_MICROS));
        next.begin();
      }
    }
  }
}
