package dev.keelson.client.internal;

import dev.keelson.client.Checkout;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.LockedException;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The client's checkouts. Heartbeats renew them for as long as any is open. */
final class Locks implements Session.Tenant {
  private final Session session;
  private final Registrar registrar;
  private final long timeoutNanos;
  private final Set<Held> open = new LinkedHashSet<>();

  /** Unconfirmed releases. They are repeated, or the client's heartbeats would keep them held. */
  private final Set<Held> releasing = new LinkedHashSet<>();

  private long lastLock;

  Locks(Session session, Registrar registrar, long timeoutNanos) {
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
      try (var _ = session.lock()) {
        if (!open.contains(this) || incarnation.cache.isVoid()) {
          return false;
        }
      }
      long id = Ids.of(objects.page(0), Long.numberOfTrailingZeros(objects.mask(0)));
      Reply.Holder holder = holder(id);
      // A client's locks lapse together, so an earlier one on the same object vouches for this one.
      return holder != null
          && !incarnation.cache.isVoid()
          && holder.client() == incarnation.id
          && holder.lock() <= lock;
    }

    @Override
    public void close() {
      release(this, timeoutNanos);
    }

    Request unlock() {
      return new Request.Unlock(incarnation.id, lock);
    }
  }

  Checkout lock(Cache cache, ObjectSet objects) {
    Caller caller = new Caller(session, timeoutNanos);
    while (true) {
      Incarnation incarnation = registrar.incarnation(cache, caller);
      Held held;
      try (var _ = session.lock()) {
        held = new Held(incarnation, ++lastLock, objects);
        open.add(held);
        updateLease();
      }
      Reply reply = null;
      try {
        reply = caller.call(cache, new Request.Lock(incarnation.id, held.lock, objects));
      } finally {
        try (var _ = session.lock()) {
          held.granted = reply instanceof Reply.Done;
          if (!held.granted) {
            open.remove(held);
            releasing.add(held); // An earlier try may have got through.
            updateLease();
          }
        }
      }
      if (reply instanceof Reply.Refused refused
          && refused.reason() == Reply.Reason.UNKNOWN_CLIENT) {
        try (var _ = session.lock()) {
          incarnation.onForgotten();
        }
      } else if (reply instanceof Reply.Refused refused
          && refused.reason() == Reply.Reason.LOCK_LOST) {
        caller.checkTime(); // Another thread's later lock overtook it, so it needs a new number.
      } else {
        Caller.expect(reply, Reply.Done.class);
        return held;
      }
    }
  }

  Reply.@Nullable Holder holder(long id) {
    Reply reply = new Caller(session, timeoutNanos).call(null, new Request.Inspect(id));
    return reply instanceof Reply.Done ? null : Caller.expect(reply, Reply.Holder.class);
  }

  /** The open checkouts that a commit relies on. */
  long[] covering(Incarnation incarnation, PageMasks reads, PageMasks writes) {
    try (var _ = session.lock()) {
      List<Held> relied = new ArrayList<>();
      for (Held held : open) {
        if (held.granted && (reads.intersects(held.objects) || writes.intersects(held.objects))) {
          if (held.incarnation != incarnation) {
            throw new LockedException(
                "A lock on this transaction's objects has lapsed. Close it and lock them again.");
          }
          relied.add(held);
        }
      }
      return relied.stream().mapToLong(held -> held.lock).toArray();
    }
  }

  /** Releases every lock, without waiting long for a cluster in which they will lapse anyway. */
  void close(long patienceNanos) {
    List<Held> all;
    try (var _ = session.lock()) {
      all = List.copyOf(open);
    }
    long deadline = session.platform.nanoTime() + patienceNanos;
    for (Held held : all) {
      release(held, deadline - session.platform.nanoTime());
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
    for (Held held : releasing) {
      if (!held.releaseInFlight) {
        held.releaseInFlight = true;
        session.post(
            held.unlock(),
            reply -> {
              held.releaseInFlight = false;
              if (!(reply instanceof Reply.Refused refused && Caller.passes(refused))) {
                releasing.remove(held);
              }
            });
      }
    }
  }

  @Override
  public boolean isRelying() {
    return session.leases.lockingClient != 0;
  }

  private void release(Held held, long patienceNanos) {
    try (var _ = session.lock()) {
      if (!open.remove(held)) {
        return;
      }
      updateLease();
    }
    try {
      new Caller(session, patienceNanos).call(held.incarnation.cache, held.unlock());
    } catch (KeelsonException e) {
      try (var _ = session.lock()) {
        releasing.add(held);
      }
    }
  }

  private void updateLease() {
    session.leases.lockingClient = 0;
    for (Held held : open) {
      if (held.incarnation.isUsable()) {
        session.leases.lockingClient = held.incarnation.id;
      }
    }
  }
}
