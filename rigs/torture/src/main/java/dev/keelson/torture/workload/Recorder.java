package dev.keelson.torture.workload;

import dev.keelson.client.ConflictException;
import dev.keelson.client.Database;
import dev.keelson.client.EditingSession;
import dev.keelson.client.InDoubtException;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.LockedException;
import dev.keelson.client.OpenTransaction;
import dev.keelson.client.OverloadedException;
import dev.keelson.client.Snapshot;
import dev.keelson.client.Transaction;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.View;
import dev.keelson.torture.history.Clock;
import dev.keelson.torture.history.Event;
import dev.keelson.torture.history.Event.Result;
import dev.keelson.torture.history.HistoryFile;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.security.SecureRandom;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.ToLongBiFunction;

/** Runs bodies through each way that the client offers, and records every run and its ending. */
final class Recorder {
  /** Takes a commit that ended in doubt to another process. */
  interface Doubts {
    void add(long run, String transactionId);
  }

  /** Thrown by a body to abort on purpose. */
  static final class ChangeOfMind extends RuntimeException {
    ChangeOfMind() {
      super(null, null, false, false);
    }
  }

  private enum Mode {
    READ,
    UPDATE,
    EXPLICIT
  }

  final Database database;
  final HistoryFile history;
  private final Doubts doubts;
  private final AtomicLong updates = new AtomicLong();

  /** Starts at random, so that processes on different machines need not agree on anything. */
  private final AtomicLong lastRun = new AtomicLong(new SecureRandom().nextLong(1L << 61));

  Recorder(Database database, HistoryFile history, Doubts doubts) {
    this.database = database;
    this.history = history;
    this.doubts = doubts;
  }

  /** Each of these returns whether the transaction committed. */
  boolean read(BiConsumer<Attempt, View> body) {
    return read(Result.COMMITTED, body);
  }

  boolean read(Result success, BiConsumer<Attempt, View> body) {
    Call call = new Call(Mode.READ);
    return call.make(success, () -> database.read(view -> call.run(view, body)));
  }

  boolean update(BiConsumer<Attempt, Transaction> body) {
    Call call = new Call(Mode.UPDATE);
    return call.make(Result.COMMITTED, () -> database.write(tx -> call.run(tx, body)));
  }

  boolean explicit(BiConsumer<Attempt, Transaction> body) {
    Call call = new Call(Mode.EXPLICIT);
    return call.make(
        Result.COMMITTED,
        () -> {
          try (OpenTransaction tx = database.begin()) {
            call.run(tx, body);
            return tx.commit();
          }
        });
  }

  boolean write(Way way, BiConsumer<Attempt, Transaction> body) {
    return switch (way) {
      case UPDATE -> update(body);
      case BEGIN -> explicit(body);
      case SAVE -> assembled((run, record) -> save(new Attempt(run), body, record));
    };
  }

  private long save(
      Attempt attempt, BiConsumer<Attempt, Transaction> body, Consumer<Event.Ran> record) {
    EditingSession session = database.edit();
    session.write("edit", tx -> body.accept(attempt, tx));
    AtomicBoolean recorded = new AtomicBoolean();
    return session.save(
        _ -> {
          if (!recorded.getAndSet(true)) {
            record.accept(attempt.record());
          }
        });
  }

  /** Counts a commit under what was drawn for it, so that the report shows what a run covered. */
  void covered(String what, boolean hot) {
    history.add(new Event.Covered(what.toLowerCase(Locale.ROOT), hot));
  }

  /** Makes a run of several parts, which records itself before its commit can be sent. */
  boolean assembled(ToLongBiFunction<Long, Consumer<Event.Ran>> work) {
    Call call = new Call(Mode.EXPLICIT);
    return call.make(
        Result.COMMITTED, () -> work.applyAsLong(lastRun.incrementAndGet(), call::record));
  }

  boolean snapshot(BiConsumer<Attempt, Snapshot> body) {
    Call call = new Call(Mode.READ);
    return call.make(
        Result.COMMITTED,
        () -> {
          try (Snapshot snapshot = database.snapshot()) {
            return call.run(snapshot, body);
          }
        });
  }

  /** Reads the cache with no server, as far as it goes. */
  void offline(BiConsumer<Attempt, View> body) {
    observe(
        attempt -> {
          try {
            body.accept(attempt, database.offline());
          } catch (UnavailableException notCached) {
            // What was read up to here must still be one snapshot.
          }
        });
  }

  /** Records values that must be one snapshot, but need not be fresh. */
  void observe(Consumer<Attempt> body) {
    outsideTransactions(Result.OBSERVED, body);
  }

  /** Records values that must be one snapshot, with every commit acknowledged before this call. */
  void copy(Consumer<Attempt> body) {
    outsideTransactions(Result.COMMITTED, body);
  }

  private void outsideTransactions(Result success, Consumer<Attempt> body) {
    Call call = new Call(Mode.READ);
    call.make(success, () -> call.run(database, (attempt, _) -> body.accept(attempt)));
  }

  /** How many updates have been acknowledged. */
  long updates() {
    return updates.get();
  }

  /** Records an error from a call that is no transaction. */
  void failed(long called, KeelsonException error) {
    history.add(
        new Event.Ended(0, Result.FAILED, called, called, history.now(), 0, error.toString()));
    checkKind(error);
  }

  /** An outage may turn a caller away. No fault explains any other error. */
  private void checkKind(KeelsonException error) {
    if (!(error instanceof UnavailableException
        || error instanceof InDoubtException
        || error instanceof OverloadedException
        || error instanceof ConflictException
        || error instanceof LockedException)) {
      incident(error);
    }
  }

  void incident(Throwable unexpected) {
    StringWriter trace = new StringWriter();
    unexpected.printStackTrace(new PrintWriter(trace));
    history.add(new Event.Incident(Clock.format(history.now()) + " " + trace));
  }

  /** One call of the application, in which the library may run the body several times. */
  private final class Call {
    private final long called = history.now();

    private final Mode mode;
    private long from = called;
    private long run;
    private boolean wrote;

    Call(Mode mode) {
      this.mode = mode;
    }

    <T> long run(T target, BiConsumer<Attempt, ? super T> body) {
      if (run != 0) {
        end(mode == Mode.READ ? Result.OBSERVED : Result.ABORTED, 0, "");
      }
      Attempt attempt = new Attempt(lastRun.incrementAndGet());
      run = attempt.id;
      from = called;
      try {
        body.accept(attempt, target);
      } finally {
        Event.Ran ran = attempt.record();
        wrote = !ran.writes().isEmpty();
        history.add(ran);
      }
      // What an ordinary transaction read must still be current when it asks to commit.
      from = mode == Mode.READ ? called : history.now();
      return 0;
    }

    void record(Event.Ran ran) {
      run = ran.run();
      wrote = !ran.writes().isEmpty();
      history.add(ran);
      from = history.now();
    }

    boolean make(Result success, LongSupplier call) {
      try {
        long number = call.getAsLong();
        end(success, wrote ? number : 0, "");
        updates.addAndGet(wrote ? 1 : 0);
        return true;
      } catch (ChangeOfMind e) {
        end(Result.THREW, 0, "");
      } catch (InDoubtException e) {
        end(Result.IN_DOUBT, 0, e.toString());
        doubts.add(run, e.transactionId());
      } catch (LockedException e) {
        end(Result.ABORTED, 0, "");
      } catch (KeelsonException e) {
        // An explicit transaction is not retried, so its caller expects conflicts.
        boolean expected = mode == Mode.EXPLICIT && e instanceof ConflictException;
        end(expected ? Result.ABORTED : Result.FAILED, 0, e.toString());
        checkKind(e);
      } catch (RuntimeException e) {
        incident(e);
      }
      return false;
    }

    private void end(Result result, long number, String detail) {
      history.add(new Event.Ended(run, result, called, from, history.now(), number, detail));
    }
  }
}
