package dev.keelson.client.internal.session;

import dev.keelson.client.AccessDeniedException;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.LimitExceededException;
import dev.keelson.client.LockedException;
import dev.keelson.client.OverloadedException;
import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.platform.Platform;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Reply.Reason;
import dev.keelson.protocol.Reply.Refused;
import dev.keelson.protocol.Request;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Makes calls for one thread's one operation, and repeats those that are safe to repeat. */
public final class Caller {
  private static final long UNAVAILABLE_PAUSE_NANOS = 20_000_000;
  private static final long FIRST_BACK_OFF_NANOS = 10_000_000;
  private static final long LONGEST_BACK_OFF_NANOS = 1_000_000_000;

  /** A gateway that turns a call away for this long may be the only one that cannot serve it. */
  private static final long GATEWAY_PATIENCE_NANOS = 3_000_000_000L;

  private static final Refused LINK_FULL =
      new Refused(Reason.OVERLOADED, "this client asks more of its link than that can carry");

  private static final Refused QUEUE_TOO_LONG =
      new Refused(Reason.OVERLOADED, "other updates have reserved the objects that this one needs");

  private static final long LONGEST_COMMIT_SHARE_NANOS = 1_000_000_000;

  /** A smaller call passes within a lock's lease even at 8 kB/s. */
  private static final long LONG_UPLOAD_BYTES = 32 << 10;

  /** An upload waits for a second link about as long as it would itself take at 200 kB/s. */
  private static final long LINK_WAIT_NANOS_A_BYTE = 5_000;

  private static final long LEAST_LINK_WAIT_NANOS = 1_000_000_000;
  private static final long LONGEST_LINK_WAIT_NANOS = 5_000_000_000L;

  private final Session session;
  private final Deadline deadline;
  private final long startNanos;
  private int overloads;
  private @Nullable Refused lastRefusal;

  public Caller(Session session, long timeoutNanos) {
    this(session, new Deadline(session.platform, timeoutNanos));
  }

  public Caller(Session session, Deadline deadline) {
    this.session = session;
    this.deadline = deadline;
    this.startNanos = session.platform.nanoTime();
  }

  public long deadlineNanos() {
    return deadline.endNanos();
  }

  public long remainingNanos() {
    return deadline.remainingNanos();
  }

  /** Returns a reply of the expected kind, or throws what the refusal means. */
  public <R extends Reply> R call(@Nullable Cache cache, Request request, Class<R> expected) {
    return expect(call(cache, request), expected);
  }

  /** Returns any reply but a refusal that passes with time. */
  public Reply call(@Nullable Cache cache, Request request) {
    return finish(session.submit(cache, request, null));
  }

  /** Precedes a call of this size, which may hold up the heartbeats that renew locks. */
  public void prepareUpload(long bytes) {
    if (bytes > LONG_UPLOAD_BYTES) {
      long waitNanos =
          Math.clamp(
              bytes * LINK_WAIT_NANOS_A_BYTE, LEAST_LINK_WAIT_NANOS, LONGEST_LINK_WAIT_NANOS);
      session.renewLocksApart(
          session.platform.nanoTime() + Math.min(waitNanos, remainingNanos() / 2));
    }
  }

  /** Gets a ticket for one {@link Request.Ticketed} change. */
  public Reply.Ticket ticket(@Nullable Cache cache) {
    return call(cache, new Request.Ticket(), Reply.Ticket.class);
  }

  /** Like {@link #call}, for one that is under way. */
  public Reply finish(Exchange first) {
    Exchange exchange = first;
    while (true) {
      if (exchange.request instanceof Request.Reserve) {
        leaveQueueInTime(exchange);
      }
      boolean givesUp = session.optionalWaits.givesUpOn(exchange, deadlineNanos());
      Reply reply =
          session.await(exchange, givesUp ? session.platform.nanoTime() : deadlineNanos());
      if (reply == null && givesUp && exchange.failure == null) {
        throw new UnavailableException("This needs the cluster: " + session.trouble());
      } else if (reply == null && !exchange.lost) {
        throw unanswered(exchange);
      } else if (reply instanceof Refused refused && passes(refused)) {
        pauseAfter(refused);
      } else if (reply != null) {
        if (exchange.cache != null) {
          exchange.cache.picture.awaitFileSwitch(remainingNanos());
        }
        return reply;
      }
      exchange = session.submit(exchange.cache, exchange.request, exchange.onReply);
    }
  }

  /**
   * Refuses an update whose reservation is still queued when only the time for its commit is left.
   * A later grant would hold up the queue for a commit that ends in doubt. A read index tells a
   * queue from a silent cluster.
   */
  private void leaveQueueInTime(Exchange reserve) {
    long mostNanos = deadline.timeoutNanos() / 3;
    Platform.Signal ended = Objects.requireNonNull(reserve.signal);
    if (!ended.await(deadlineNanos() - mostNanos)
        && !ended.await(deadlineNanos() - Math.min(commitNanos(), mostNanos))
        && session.callInOrder(() -> reserve.sent)
        && quorumAnswers()
        && !ended.await(session.platform.nanoTime())) {
      throw timedOutAfter(QUEUE_TOO_LONG);
    }
  }

  private long commitNanos() {
    long usualNanos = Math.min(deadline.timeoutNanos() / 10, LONGEST_COMMIT_SHARE_NANOS);
    return Math.max(usualNanos, 3 * session.probeNanos());
  }

  private boolean quorumAnswers() {
    return session.await(session.submit(null, Request.Sync.PLAIN, null), deadlineNanos())
        instanceof Reply.Synced;
  }

  public static boolean passes(Refused refused) {
    return refused.reason() == Reason.UNAVAILABLE || refused.reason() == Reason.OVERLOADED;
  }

  /** Waits before the next try, or throws if the time is up. */
  public void pauseAfter(Refused refused) {
    // A try that the deadline cut short says less of the cause than one that ran its course.
    if (remainingNanos() > 0 || lastRefusal == null || lastRefusal.reason() != refused.reason()) {
      lastRefusal = refused;
    }
    long pause = UNAVAILABLE_PAUSE_NANOS;
    if (refused.reason() == Reason.OVERLOADED) {
      pause = Math.min(FIRST_BACK_OFF_NANOS << Math.min(overloads++, 10), LONGEST_BACK_OFF_NANOS);
    } else if (session.platform.nanoTime() - startNanos > GATEWAY_PATIENCE_NANOS
        && overloads == 0) {
      session.moveOn(GATEWAY_PATIENCE_NANOS, refused.message());
    }
    Platform platform = session.platform;
    pause -= Math.floorMod(platform.randomLong(), pause / 2);
    long wakeNanos = platform.nanoTime() + Math.min(pause, remainingNanos());
    platform.newSignal().await(wakeNanos);
    checkTime();
  }

  public void checkTime() {
    if (remainingNanos() <= 0 || Thread.currentThread().isInterrupted()) {
      throw timedOut();
    }
  }

  /** What to throw for an operation that was held back for this reason until its deadline. */
  public KeelsonException timedOutAfter(Refused refused) {
    lastRefusal = refused;
    return timedOut();
  }

  /** What to throw for a call that got no reply. */
  public RuntimeException unanswered(Exchange exchange) {
    if (exchange.failure != null) {
      return exchange.failure.get();
    }
    return exchange.crowdedOut ? timedOutAfter(LINK_FULL) : timedOut();
  }

  public static <R extends Reply> R expect(Reply reply, Class<R> expected) {
    if (expected.isInstance(reply)) {
      return expected.cast(reply);
    }
    throw reply instanceof Refused refused
        ? exceptionFor(refused)
        : new KeelsonException("The gateway answered with " + reply.getClass().getSimpleName());
  }

  public static KeelsonException exceptionFor(Refused refused) {
    String message = refused.message();
    return switch (refused.reason()) {
      case UNAVAILABLE -> new UnavailableException(message);
      case OVERLOADED -> new OverloadedException(message);
      case TOO_OLD -> new SnapshotTooOldException(message);
      case OUT_OF_REACH -> new OutOfReachException(message);
      case LOCKED, LOCK_LOST -> new LockedException(message);
      case LIMIT -> new LimitExceededException(message);
      case DENIED, OUTDATED -> new AccessDeniedException(message);
      case UNKNOWN_CLIENT, INVALID -> new KeelsonException(message);
    };
  }

  private KeelsonException timedOut() {
    if (Thread.currentThread().isInterrupted()) {
      return new UnavailableException("Interrupted while waiting for the cluster");
    }
    String gaveUp = "Gave up after " + deadline.timeoutNanos() / 1_000_000 + " ms: ";
    Refused refused =
        lastRefusal == null && deadline.wasMostlyQueued() ? QUEUE_TOO_LONG : lastRefusal;
    return refused == null || !session.isOpen()
        ? new UnavailableException(gaveUp + session.trouble())
        : exceptionFor(new Refused(refused.reason(), gaveUp + refused.message()));
  }
}
