package dev.keelson.torture.workload;

import static dev.keelson.torture.workload.Expectations.require;

import dev.keelson.client.Checkout;
import dev.keelson.client.Commit;
import dev.keelson.client.InDoubtException;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.LockedException;
import dev.keelson.client.Outcome;
import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.client.UndoRefusedException;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.ObjectEditingSession;
import dev.keelson.objects.ObjectTransaction;
import dev.keelson.objects.OpenObjectTransaction;
import java.time.Duration;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Adds and removes its own keys of a {@link Catalogue} in every way, also under a lock or a claim,
 * and undoes some of its commits. It knows at all times which of its keys the index must have.
 */
final class Clerk {
  private static final long HOT_PAUSE_MILLIS = 5;
  private static final long ORDINARY_PAUSE_MILLIS = 300;
  private static final long DISPLAY_AFTER_NANOS = 5_000_000;
  private static final Duration CLAIM_LIFE = Duration.ofSeconds(2);

  /** Enough neighbours at once to split and join leaves. */
  private static final int LONGEST_RUN = 40;

  /** A commit whose outcome is not known, and the keys that it would leave. */
  private record Doubt(String transactionId, Set<String> keys) {}

  private final Recorder recorder;
  private final Keelson db;
  private final Catalogue catalogue;
  private final String name;
  private final RandomGenerator random;
  private Set<String> keys = Set.of();
  private @Nullable Doubt doubt;

  Clerk(Recorder recorder, Catalogue catalogue, String name, RandomGenerator random) {
    this.recorder = recorder;
    this.db = Keelson.of(recorder.database);
    this.catalogue = catalogue;
    this.name = name;
    this.random = random;
  }

  void round() throws InterruptedException {
    Thread.sleep(catalogue.hot() ? HOT_PAUSE_MILLIS : ORDINARY_PAUSE_MILLIS);
    resolveDoubt();
    try {
      switch (random.nextInt(20)) {
        case 0 -> workUnderLock();
        case 1 -> workUnderClaim();
        case 2 -> writeNothing();
        default -> work("");
      }
    } catch (LockedException heldByAnother) {
      // The check below shows that nothing of it was committed.
    }
    db.read(
        view -> {
          catalogue.checkCount(view, catalogue.checkKeys(view, name, keys));
          return true;
        });
  }

  private void resolveDoubt() {
    if (doubt instanceof Doubt(String transactionId, Set<String> ifCommitted)) {
      Outcome outcome = db.resolve(transactionId);
      require(!(outcome instanceof Outcome.Unknown), transactionId + " is forgotten");
      keys = outcome instanceof Outcome.Committed ? ifCommitted : keys;
      doubt = null;
    }
  }

  private void workUnderLock() {
    try (Checkout _ = db.lock(catalogue.count())) {
      work(" under lock");
    }
  }

  private void workUnderClaim() {
    String claim = name + " on " + catalogue.index();
    db.claim(claim, CLAIM_LIFE, Set.of(catalogue.count()));
    try {
      work(" under claim");
    } finally {
      db.releaseClaim(claim);
    }
  }

  /** Any number that it got would be a colleague's, for its caller to undo. */
  private void writeNothing() {
    long number = random.nextBoolean() ? db.write(tx -> {}) : db.edit().save();
    require(number == Commit.NONE, "A transaction that wrote nothing was given number " + number);
  }

  private void work(String holding) {
    Set<String> before = keys;
    Set<String> after = drawKeys();
    Way way = Way.draw(random);
    long number;
    try {
      number = commit(after, () -> write(way, before, after));
    } catch (KeelsonException e) {
      if (way == Way.UPDATE || doubt != null) {
        throw e;
      }
      return; // The other ways are not retried, so their callers expect to be turned away.
    }
    recorder.covered(
        (catalogue.tally() == null ? "index " : "sum and set ") + way + holding, catalogue.hot());
    if (random.nextInt(3) == 0) {
      try {
        commit(before, () -> db.history().undo(number));
        recorder.covered("undo" + holding, catalogue.hot());
      } catch (UndoRefusedException e) {
        require(catalogue.tally() == null, "Nobody else has these keys. " + e.getMessage());
      } catch (SnapshotTooOldException e) {
        // A full disk has dropped the history.
      }
    }
  }

  private long commit(Set<String> after, LongSupplier call) {
    try {
      long number = call.getAsLong();
      keys = after;
      return number;
    } catch (InDoubtException e) {
      doubt = new Doubt(e.transactionId(), after);
      throw e;
    }
  }

  private long write(Way way, Set<String> before, Set<String> after) {
    Consumer<ObjectTransaction> body = tx -> catalogue.change(tx, before, after);
    return switch (way) {
      case UPDATE -> db.write(body);
      case BEGIN -> {
        try (OpenObjectTransaction tx = db.begin()) {
          body.accept(tx);
          yield tx.commit();
        }
      }
      case SAVE -> {
        ObjectEditingSession session = db.edit();
        session.write("edit", body);
        if (random.nextBoolean()) {
          LockSupport.parkNanos(DISPLAY_AFTER_NANOS);
          session.read(
              view -> {
                int entries = catalogue.checkKeys(view, name, after);
                if (catalogue.tally() != null) {
                  catalogue.checkCount(view, entries);
                }
                return entries;
              });
          require(
              catalogue.tally() == null || session.clashes().isEmpty(),
              "A session clashes although nobody else has its keys");
        }
        yield session.save();
      }
    };
  }

  /** Its keys with one more or less, or now and then a run of neighbours in place of them all. */
  private Set<String> drawKeys() {
    Set<String> drawn = new TreeSet<>();
    int first = random.nextInt(Catalogue.PLACES - LONGEST_RUN);
    if (random.nextInt(8) == 0) {
      for (int i = random.nextInt(LONGEST_RUN); i > 0; i--) {
        drawn.add(Catalogue.key(first + i, name));
      }
    } else {
      drawn.addAll(keys);
    }
    String key = Catalogue.key(first, name);
    if (!drawn.remove(key)) {
      drawn.add(key);
    }
    return drawn.equals(keys) ? drawKeys() : drawn;
  }
}
