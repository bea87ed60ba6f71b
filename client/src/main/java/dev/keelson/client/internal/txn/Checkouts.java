package dev.keelson.client.internal.txn;

import dev.keelson.client.Checkout;
import dev.keelson.client.DatabaseReplacedException;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.LockedException;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.session.Caller;
import dev.keelson.client.internal.session.Session;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The client's checkouts. Heartbeats renew them for as long as any is open.
 *
 * <p>They all belong to one incarnation, the <i>owner</i>, which stays the same when commits move
 * on to a new one. The cluster never forgets an incarnation that holds locks, so the owner changes
 * only after all its locks have ended. The client's lock guards all this.
 */
public final class Checkouts implements Session.Participant {
  /** What a commit tells the sequencer: whose locks are its own, and which of them it relies on. */
  static final class Credentials {
    private final Incarnation owner;
    private final List<Held> relied;

    private Credentials(Incarnation owner, List<Held> relied) {
      this.owner = owner;
      this.relied = relied;
    }

    long owner() {
      return owner.id;
    }

    long[] locks() {
      return relied.stream().mapToLong(held -> held.lock).toArray();
    }
  }

  private static final long INTERRUPTED_NANOS = 1_000_000_000;

  /** Posted calls do not queue, so these must fit in the room that the session leaves for them. */
  private static final int REPEATED_AT_ONCE = 128;

  private final Session session;
  private final Registrar registrar;
  private final long timeoutNanos;
  private final SequencedSet<Held> open = new LinkedHashSet<>();

  /** Unconfirmed releases. They are repeated, or the client's heartbeats would keep them held. */
  private final Set<Held> releasing = new LinkedHashSet<>();

  private @Nullable Incarnation owner;
  private long lastLock;
  private boolean closed;

  Checkouts(Session session, Registrar registrar, long timeoutNanos) {
    this.session = session;
    this.registrar = registrar;
    this.timeoutNanos = timeoutNanos;
  }

  private final class Held implements Checkout {
    final Incarnation incarnation;
    final long lock;
    final ObjectSet objects;
    boolean granted;
    boolean releaseInFlight;

    Held(Incarnation incarnation, long lock, ObjectSet objects) {
      this.incarnation = incarnation;
      this.lock = lock;
      this.objects = objects;
    }

    @Override
    public boolean isHeld() {
      try (var guard = session.lock()) {
        if (!open.contains(this) || incarnation.cache.isVoid()) {
          return false;
        }
      }
      return isConfirmed(new Caller(session, timeoutNanos));
    }

    boolean isConfirmed(Caller caller) {
      try {
        Reply reply = caller.call(incarnation.cache, new Request.CheckLock(incarnation.id, lock));
        if (isRefused(reply, Reply.Reason.LOCK_LOST)) {
          return false;
        }
        Caller.expect(reply, Reply.Done.class);
        return true;
      } catch (DatabaseReplacedException e) {
        return false;
      }
    }

    @Override
    public void close() {
      release(this, timeoutNanos, false);
    }

    Request unlock() {
      return new Request.Unlock(incarnation.id, lock);
    }
  }

  public Checkout lock(Cache cache, ObjectSet objects) {
    Caller caller = new Caller(session, timeoutNanos);
    while (true) {
      Incarnation current = registrar.incarnation(cache, caller);
      if (!session.leases.hasRecentStamp(session.platform.nanoTime())) {
        caller.call(cache, session.leases.askForStamp());
      }
      Held held;
      try (var guard = session.lock()) {
        held = new Held(ownerOr(current), ++lastLock, objects);
        open.add(held);
        updateLease();
      }
      Reply reply = null;
      try {
        caller.prepareUpload(Limits.commitBytes(objects, List.of()));
        reply =
            caller.call(
                cache,
                new Request.Lock(held.incarnation.id, held.lock, objects, session.leases.stamp()));
      } finally {
        try (var guard = session.lock()) {
          held.granted = reply instanceof Reply.Done;
          if (!held.granted) {
            open.remove(held);
            releasing.add(held); // An earlier try may have got through.
            updateLease();
          }
        }
      }
      if (isRefused(reply, Reply.Reason.UNKNOWN_CLIENT)) {
        held.incarnation.onForgotten();
      } else if (isRefused(reply, Reply.Reason.LOCK_LOST)) {
        // It was held up, or another thread's later lock overtook it. So it needs a new number.
        caller.checkTime();
      } else {
        Caller.expect(reply, Reply.Done.class);
        return held;
      }
    }
  }

  public Reply.@Nullable Holder holder(long id) {
    Reply reply = new Caller(session, timeoutNanos).call(null, new Request.Inspect(id));
    return reply instanceof Reply.Done ? null : Caller.expect(reply, Reply.Holder.class);
  }

  /** The credentials of a commit under this incarnation. It relies on checkouts that it touches. */
  Credentials credentials(Incarnation current, PageMasks reads, PageMasks writes) {
    try (var guard = session.lock()) {
      Incarnation locking = ownerOr(current);
      List<Held> relied = new ArrayList<>();
      for (Held held : open) {
        if (held.granted && (reads.intersects(held.objects) || writes.intersects(held.objects))) {
          if (held.incarnation != locking) {
            throw expired();
          }
          relied.add(held);
        }
      }
      return new Credentials(locking, relied);
    }
  }

  /**
   * For a commit without writes, which the sequencer never sees. A client's locks expire together,
   * so if the oldest one that it relies on is held, all are.
   */
  void checkNoneExpired(Attempt tx) {
    Held oldest = oldestOn(tx.reads);
    while (oldest != null && !oldest.isConfirmed(new Caller(session, tx.deadline()))) {
      Held lost = oldest;
      oldest = oldestOn(tx.reads); // Another thread may just have closed it.
      if (lost.equals(oldest)) {
        throw expired();
      }
    }
  }

  private @Nullable Held oldestOn(PageMasks objects) {
    try (var guard = session.lock()) {
      return open.stream()
          .filter(held -> held.granted && objects.intersects(held.objects))
          .findFirst()
          .orElse(null);
    }
  }

  private static LockedException expired() {
    return new LockedException(
        "A lock on this transaction's objects has expired. Close it and lock them again.");
  }

  /**
   * Whether a refusal may only be due to what another thread did with the client's own locks while
   * the commit was on its way. The commit is then worth sending again, with new credentials.
   */
  boolean isOutdated(Credentials credentials, Reply.Refused refused) {
    try (var guard = session.lock()) {
      return switch (refused.reason()) {
        case LOCK_LOST -> !open.containsAll(credentials.relied);
        case LOCKED -> credentials.owner != owner;
        default -> false;
      };
    }
  }

  /** Releases every lock, without waiting long for a cluster in which they will expire anyway. */
  public void close(long patienceNanos) {
    List<Held> all;
    try (var guard = session.lock()) {
      all =
          Stream.concat(open.reversed().stream(), closed ? Stream.empty() : releasing.stream())
              .map(held -> held.incarnation)
              .distinct()
              .map(incarnation -> new Held(incarnation, Request.Unlock.ALL, ObjectSet.EMPTY))
              .toList();
      open.clear();
      releasing.clear();
      closed = true;
    }
    long deadline = session.platform.nanoTime() + patienceNanos;
    for (Held held : all) {
      release(held, deadline - session.platform.nanoTime(), true);
    }
  }

  @Override
  public void onOpened() {
    releasing.forEach(held -> held.releaseInFlight = false);
    updateLease();
  }

  @Override
  public void onTick() {
    releasing.removeIf(held -> held.incarnation.cache.isVoid());
    repeatReleases();
  }

  private void repeatReleases() {
    for (Held held : releasing.stream().limit(REPEATED_AT_ONCE).toList()) {
      if (!held.releaseInFlight) {
        held.releaseInFlight = true;
        session.post(
            held.unlock(),
            reply -> {
              onUnlockAnswered(held, reply);
              if (!releasing.contains(held)) {
                repeatReleases();
              }
            });
      }
    }
  }

  private void onUnlockAnswered(Held held, @Nullable Reply reply) {
    held.releaseInFlight = false;
    if (reply != null && !(reply instanceof Reply.Refused refused && Caller.passes(refused))) {
      releasing.remove(held);
    }
  }

  @Override
  public boolean isRelying() {
    return session.leases.renewsLocks();
  }

  private void release(Held held, long patienceNanos, boolean evenAgain) {
    try (var guard = session.lock()) {
      if (!open.remove(held) && !evenAgain) {
        return;
      }
      releasing.add(held);
      held.releaseInFlight = true;
      updateLease();
    }
    // A thread that was told to stop closes things on its way out, and must still release them.
    boolean interrupted = Thread.interrupted();
    Reply reply = null;
    long patience = interrupted ? Math.min(patienceNanos, INTERRUPTED_NANOS) : patienceNanos;
    try {
      reply = new Caller(session, patience).call(held.incarnation.cache, held.unlock());
    } catch (KeelsonException | IllegalStateException e) {
      // The release is repeated, unless another thread has closed the client. Then it expires.
    } finally {
      try (var guard = session.lock()) {
        onUnlockAnswered(held, reply);
      }
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  private Incarnation ownerOr(Incarnation current) {
    if (owner == null || (!owner.isKnown() && current.isKnown())) {
      owner = current;
    }
    return owner;
  }

  private void updateLease() {
    // The newest checkout is the owner's, if any is.
    Incarnation newest = open.isEmpty() ? null : open.getLast().incarnation;
    session.leases.renewLocksOf(newest != null && newest.isKnown() ? newest.id : 0);
  }

  private static boolean isRefused(Reply reply, Reply.Reason reason) {
    return reply instanceof Reply.Refused refused && refused.reason() == reason;
  }
}
