package dev.keelson.client.internal.view;

import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.cache.Cache.Ask;
import dev.keelson.client.internal.cache.OfflinePicture;
import dev.keelson.client.internal.platform.Platform;
import dev.keelson.client.internal.session.Deadline;
import dev.keelson.client.internal.session.Session;
import dev.keelson.protocol.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the {@link OfflinePicture} current, by one {@link Refill} after another. It has one call in
 * flight, which has no timeout, so a slow link never carries a value twice. After each refill it
 * rests for as long as that took.
 */
public final class Refiller implements Session.Participant {
  /** An object that keeps changing is fetched about this often. */
  private static final long LEAST_REST_NANOS = 1_000_000_000;

  /** How long a transaction waits for a picture that has its work. */
  private static final long PATIENCE_NANOS = 1_000_000_000;

  /** A picture is overdue once it is this far behind, or at most twice as far. */
  private static final long LAG_NANOS = 2_000_000_000;

  /** A thread that waits for a picture that reaches a commit, since the cache stood at another. */
  private record Waiter(long number, long since, Platform.Signal signal) {}

  private final Session session;
  private final Revalidator revalidator;
  private final Consumer<Deadline> awaitSaved;
  private final List<Waiter> waiters = new ArrayList<>();
  private @Nullable Refill refill;
  private long openedNanos;
  private long beganNanos;
  private long nextDueNanos;

  /** Whether the last refill was refused or slow. Transactions then do not wait for the next. */
  private boolean isBehind;

  // Where the cache stood at a recent time.
  private long markNumber;
  private long markNanos;

  public Refiller(Session session, Revalidator revalidator, Consumer<Deadline> awaitSaved) {
    this.session = session;
    this.revalidator = revalidator;
    this.awaitSaved = awaitSaved;
  }

  /** Waits until the cache is whole at the present, but not past this time. */
  public void awaitPresent(long deadlineNanos) {
    awaitCheck(deadlineNanos);
    await(session.cache().through(), deadlineNanos);
  }

  /**
   * Follows each transaction. If there is no picture with its objects, it waits briefly for one, so
   * that they can be read with all the rest after a cut.
   */
  public void awaitPicture(Deadline deadline) {
    awaitPicture(0, deadline);
  }

  /**
   * Follows a commit or an edit: waits for a picture with it, and for the cache file to have that.
   */
  public void awaitOwnWork(Deadline deadline) {
    OfflinePicture picture = session.cache().picture;
    if (picture.isKept()) {
      long ownWork = session.callInOrder(picture::ownWork);
      awaitPicture(deadline);
      session.runInOrder(() -> picture.require(ownWork));
    }
    awaitSaved.accept(deadline);
  }

  /** Like {@link #awaitPicture(Deadline)}, for a picture that reaches this commit. */
  public void awaitPicture(long number, Deadline deadline) {
    if (!session.cache().picture.isKept()) {
      return;
    }
    long now = session.platform.nanoTime();
    long patienceNanos = Math.min(PATIENCE_NANOS, deadline.endNanos() - now);
    // The check of a new session can take long, so only its first transactions wait for it.
    awaitCheck(
        now
            + Math.min(
                patienceNanos, PATIENCE_NANOS - (now - session.callInOrder(() -> openedNanos))));
    if (session.callInOrder(() -> isWorthWaiting(now))) {
      await(number, now + patienceNanos);
    }
  }

  /** A call in flight was lost with the last session. */
  @Override
  public void onOpened() {
    if (refill != null) {
      refill.end();
      refill = null;
    }
    isBehind = false;
    openedNanos = session.platform.nanoTime();
    nextDueNanos = openedNanos;
    mark();
    session.cache().picture.expect(markNumber);
  }

  @Override
  public void onAnswer() {
    release(waiter -> session.cache().picture.isCompleteAt(waiter.number));
  }

  @Override
  public void onTick() {
    long now = session.platform.nanoTime();
    if (now - markNanos >= LAG_NANOS) {
      session.cache().picture.expect(markNumber);
      mark();
    }
    if (!waiters.isEmpty() || now - nextDueNanos >= 0) {
      begin();
    }
  }

  /** The session's probes of its gateway then bring an idle client its changes. */
  @Override
  public boolean isRelying() {
    return session.cache().picture.isKept();
  }

  /** After an own commit, pages that are not yet checked cannot be read offline. */
  private void awaitCheck(long deadlineNanos) {
    OfflinePicture picture = session.cache().picture;
    long patienceNanos = deadlineNanos - session.platform.nanoTime();
    if (patienceNanos > 0
        && session.callInOrder(() -> picture.earliestView() > 0 && !picture.reaches(0))) {
      revalidator.await(patienceNanos);
    }
  }

  private boolean isWorthWaiting(long nowNanos) {
    return !isBehind
        && !session.cache().picture.lacksRoom()
        && (refill == null || nowNanos - beganNanos < PATIENCE_NANOS);
  }

  private void mark() {
    markNumber = session.cache().through();
    markNanos = session.platform.nanoTime();
  }

  private void await(long number, long deadlineNanos) {
    Waiter waiter = new Waiter(number, session.cache().through(), session.platform.newSignal());
    boolean waits = session.callInOrder(() -> enlist(waiter));
    session.flush();
    if (waits) {
      waiter.signal.await(deadlineNanos);
      session.runInOrder(() -> waiters.remove(waiter));
    }
  }

  private boolean enlist(Waiter waiter) {
    Cache cache = session.cache();
    if (!session.isOpen() || revalidator.isBusy() || cache.unloaded.isLoading()) {
      return false;
    }
    boolean waits = cache.picture.isKept() && !cache.picture.isCompleteAt(waiter.number);
    if (waits) {
      waiters.add(waiter);
    }
    // A page that the client has just begun is whole only until the cache next moves.
    if (waits || cache.picture.reaches(cache.through())) {
      begin();
    }
    return waits;
  }

  private void begin() {
    Cache cache = session.cache();
    if (refill == null && !revalidator.isBusy() && cache.picture.hasWork()) {
      beganNanos = session.platform.nanoTime();
      refill = new Refill(cache);
      sendNext(refill);
    }
  }

  private void sendNext(Refill current) {
    List<Ask> asks = current.nextCall();
    if (asks.isEmpty()) {
      end(current);
      return;
    }
    session.post(
        Fetcher.request(current.number, asks),
        reply -> {
          Fetcher.install(current.cache, asks, reply);
          if (reply instanceof Reply.Refused refused) {
            current.onRefused(asks, refused.reason());
          }
          sendNext(current);
        });
  }

  private void end(Refill ended) {
    ended.end();
    refill = null;
    long now = session.platform.nanoTime();
    isBehind = ended.wasRefused() || now - beganNanos >= PATIENCE_NANOS;
    nextDueNanos = now + Math.max(LEAST_REST_NANOS, now - beganNanos);
    release(
        waiter -> waiter.since <= ended.number || ended.cache.picture.isCompleteAt(waiter.number));
    if (!waiters.isEmpty()) {
      begin();
    }
  }

  private void release(Predicate<Waiter> isDone) {
    for (Waiter waiter : List.copyOf(waiters)) {
      if (isDone.test(waiter)) {
        waiter.signal.raise();
        waiters.remove(waiter);
      }
    }
  }
}
