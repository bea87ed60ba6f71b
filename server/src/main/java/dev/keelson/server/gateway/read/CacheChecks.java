package dev.keelson.server.gateway.read;

import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Request;
import dev.keelson.server.support.AgentContext;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Paces the fetches that check many cached pages at once. Hundreds of workstations send those
 * together in the morning, or after a fail-over. They wait here, where they hold up neither the
 * gateway's other work nor the fetches of those who are working.
 *
 * <p>Checks that need a shard which has lately kept one waiting move to a queue of their own, so a
 * dead shard delays only those (I8).
 */
final class CacheChecks {
  private static final int LEAST_PAGES = 64;

  /** A check takes up to about a millisecond. */
  private static final int STARTS_A_STEP = 2;

  /** Enough to overlap the waits for disks and other nodes. */
  private static final int MAX_RUNNING = 8;

  /** One that takes longer may be waiting for a dead shard, so its place goes to another. */
  private static final long EXPIRY_MICROS = 250_000;

  /** A shard counts as slow for this long after a check has expired while waiting for it. */
  private static final long SLOW_MICROS = 4 * EXPIRY_MICROS;

  private static final long REQUEST_HEAP_BYTES = 48L * Limits.FETCH_PAGES;

  interface Check {
    void begin();

    boolean hasEnded();

    /** The shards of its pages. */
    IntStream shards();

    /** The shards that it has asked, and that have not answered. */
    IntStream awaitedShards();
  }

  private record Running(Check check, long expiryMicros) {}

  private static final class Line {
    final ArrayDeque<Check> waiting = new ArrayDeque<>();
    final List<Running> running = new ArrayList<>();
  }

  private final AgentContext context;
  private final Line prompt = new Line();
  private final Line slow = new Line();
  private final Int2LongOpenHashMap slowUntilMicros = new Int2LongOpenHashMap();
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
    if (waiting() > Limits.CALLS_IN_FLIGHT
        && waiting() * REQUEST_HEAP_BYTES > context.tuning().valueCacheBytes()) {
      return false;
    }
    prompt.waiting.add(check);
    startSome();
    return true;
  }

  void step() {
    prompt.running.removeIf(this::givesUpPlace);
    slow.running.removeIf(this::givesUpPlace);
    startSome();
    if (startedInStep > 0 && waiting() > 0) {
      context.wakeBy(context.now());
    }
    startedInStep = 0;
  }

  private int waiting() {
    return prompt.waiting.size() + slow.waiting.size();
  }

  private boolean givesUpPlace(Running one) {
    boolean hasExpired = context.now() >= one.expiryMicros;
    if (hasExpired) {
      one.check
          .awaitedShards()
          .forEach(shard -> slowUntilMicros.put(shard, context.now() + SLOW_MICROS));
    }
    return hasExpired || one.check.hasEnded();
  }

  private boolean isSlow(int shard) {
    return context.now() < slowUntilMicros.getOrDefault(shard, Long.MIN_VALUE);
  }

  private void startSome() {
    while (takeNext(prompt) instanceof Check next) {
      if (next.shards().anyMatch(this::isSlow)) {
        slow.waiting.add(next);
      } else {
        start(next, prompt);
      }
    }
    while (takeNext(slow) instanceof Check next) {
      start(next, slow);
    }
  }

  private @Nullable Check takeNext(Line line) {
    return startedInStep < STARTS_A_STEP && line.running.size() < MAX_RUNNING
        ? line.waiting.poll()
        : null;
  }

  private void start(Check check, Line line) {
    if (!check.hasEnded()) {
      startedInStep++;
      line.running.add(new Running(check, context.now() + EXPIRY_MICROS));
      check.begin();
    }
  }
}
