package dev.keelson.audit.load;

import dev.keelson.audit.record.Event.Held;
import dev.keelson.audit.record.Event.LockLapsed;
import dev.keelson.audit.record.Rule;
import dev.keelson.audit.record.Span;
import dev.keelson.audit.record.Step;
import dev.keelson.client.Checkout;
import dev.keelson.client.Claim;
import dev.keelson.client.Database;
import dev.keelson.client.LockedException;
import java.util.Optional;

/** Takes locks and claims, and writes where others may hold them. */
record Holder(Connection connection, Desk desk) {
  void lockOrIntrude() {
    long id = connection.data().any(Pool.LOCKED);
    if (Chance.oneIn(2)) {
      connection.update(run -> run.change(id));
      return;
    }
    try (Checkout checkout = connection.db().raw().lock(id)) {
      long taken = System.nanoTime();
      Loops.pause(Chance.below(Chance.oneIn(6) ? 5000 : 300));
      connection.update(run -> run.change(id));
      confirm(checkout, id, taken);
    }
  }

  /** Holds the desk's own lock for as long as it lasts. */
  void keepLock() {
    long id = connection.data().lockedBy(desk);
    try (Checkout checkout = connection.db().raw().lock(id)) {
      long taken = System.nanoTime();
      while (!Loops.isStopping() && Connection.insist(() -> confirm(checkout, id, taken))) {
        Loops.pause(1000);
      }
    }
  }

  private boolean confirm(Checkout checkout, long id, long taken) {
    Span time = Span.since(taken);
    boolean isHeld = checkout.isHeld();
    connection
        .tape()
        .add(
            isHeld
                ? new Held(connection.name() + ".", Step.bytesKey(id), time)
                : new LockLapsed(connection.name(), System.nanoTime()));
    return isHeld;
  }

  void claimOrIntrude() {
    long id = connection.data().any(Pool.CLAIMED);
    if (Chance.oneIn(2)) {
      connection.update(run -> run.change(id));
      return;
    }
    Database db = connection.db().raw();
    try {
      Connection.insist(() -> db.claim("work", id));
      long taken = System.nanoTime();
      Loops.pause(Chance.below(6000));
      Call call = connection.update(run -> run.change(id));
      Span time = Span.since(taken);
      boolean stands = db.claimOn(id).map(Claim::holder).equals(Optional.of(desk.label()));
      connection
          .tape()
          .require(stands && !call.failedWith(LockedException.class), Rule.CLAIM_LASTS, call.id);
      connection.tape().add(new Held(desk.prefix(), Step.bytesKey(id), time));
    } finally {
      Connection.insist(
          () -> {
            db.releaseClaim("work");
            return true;
          });
    }
  }
}
