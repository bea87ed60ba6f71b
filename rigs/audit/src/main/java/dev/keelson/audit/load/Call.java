package dev.keelson.audit.load;

import dev.keelson.audit.record.Event.Attempt;
import dev.keelson.audit.record.Event.Ended;
import dev.keelson.audit.record.Event.FetchOverdue;
import dev.keelson.audit.record.Event.Kind;
import dev.keelson.audit.record.Span;
import dev.keelson.client.ClientStats;
import dev.keelson.client.InDoubtException;
import dev.keelson.client.KeelsonException;
import dev.keelson.objects.ObjectTransaction;
import dev.keelson.objects.ObjectView;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One call of the library, which records each run of its body and its end. */
final class Call {
  /** Thrown by a body, to abort. */
  static final class DeliberateException extends RuntimeException {}

  private static final AtomicLong CALLS = new AtomicLong();

  final String id;
  private final Connection connection;
  private final Kind kind;
  private final long start = System.nanoTime();
  private final long seed = Chance.stamp();

  long number = -1;
  private long at = -1;
  private Supplier<List<String>> edits = List::of;
  private int runs;
  private final List<Span> bodies = new ArrayList<>();

  /** The client's count of fetches since when the library may fetch for this call, or -1. */
  private long fetchesBefore = -1;

  private long fetchesOutsideBodies;

  private List<Long> created = List.of();
  private @Nullable RuntimeException failure;

  Call(Connection connection, Kind kind) {
    this.connection = connection;
    this.kind = kind;
    if (kind == Kind.SAVE || kind == Kind.EDIT || kind == Kind.DISPLAY) {
      fetchesBefore = fetches();
    }
    id = connection.name() + "." + CALLS.incrementAndGet();
  }

  Call at(long commit) {
    at = commit;
    return this;
  }

  Call over(Supplier<List<String>> unsaved) {
    edits = unsaved;
    return this;
  }

  String lastAttempt() {
    return id + "." + runs;
  }

  boolean failedWith(Class<? extends KeelsonException> type) {
    return type.isInstance(failure);
  }

  /** The plain objects that it has created and committed. */
  List<Long> created() {
    return number > 0 ? created : List.of();
  }

  /** Runs a body, and returns -1, which stands for no commit. */
  long run(ObjectView view, Consumer<Run> body) {
    runs++;
    boolean mayFetch = countFetches();
    Run run = new Run(view, connection.data(), seed, kind == Kind.EDIT);
    long began = System.nanoTime();
    try {
      if (view instanceof ObjectTransaction tx) {
        tx.setMessage(lastAttempt());
      }
      body.accept(run);
      created = run.created;
      mayFetch |= run.steps.stream().anyMatch(step -> step.writes() && !step.key().startsWith("b"));
      return -1;
    } finally {
      fetchesBefore = mayFetch ? fetches() : -1;
      connection
          .tape()
          .add(new Attempt(id, runs, kind, Span.since(start), at, edits.get(), run.steps));
      long timeout = connection.timeout().toNanos();
      run.reads.stream()
          .filter(read -> read.length() > timeout)
          .map(read -> new FetchOverdue(id, new Span(read.from() + timeout, read.to())))
          .forEach(connection.tape()::add);
      bodies.add(Span.since(began));
    }
  }

  /** Undoes the commit {@link #at}. */
  void undo() {
    connection
        .tape()
        .add(new Attempt(id, ++runs, kind, Span.since(start), at, List.of(), List.of()));
    make(() -> connection.db().history().undo(at));
  }

  /** Makes the call, which gives a commit number or -1. Returns whether it succeeded. */
  boolean make(LongSupplier call) {
    String outcome = Ended.OK;
    String detail = "";
    try {
      number = call.getAsLong();
    } catch (KeelsonException | DeliberateException e) {
      failure = e;
      outcome = e.getClass().getSimpleName().replace("Exception", "");
      detail =
          e instanceof InDoubtException doubt
              ? doubt.transactionId()
              : String.valueOf(e.getMessage());
    }
    Span time = Span.since(start);
    countFetches();
    long bodyNanos = bodies.stream().mapToLong(Span::length).sum();
    long allowed = bodyNanos + timeouts() * connection.timeout().toNanos();
    connection
        .tape()
        .add(new Ended(id, runs, kind, outcome, number, time, allowed, bodies, detail));
    return failure == null;
  }

  /**
   * A begin and its commit are two calls, and an undo first asks for a commit and its changes. Each
   * fetch beside the body has a timeout of its own: up to two count, if the client made them. That
   * is exact only for a client with one thread.
   */
  private long timeouts() {
    int calls =
        switch (kind) {
          case BEGIN -> 2;
          case UNDO -> 3;
          default -> 1;
        };
    return calls + Math.min(2, fetchesOutsideBodies);
  }

  /** Ends a stretch outside the bodies. Returns whether the library may have fetched in it. */
  private boolean countFetches() {
    if (fetchesBefore >= 0) {
      fetchesOutsideBodies += fetches() - fetchesBefore;
    }
    return fetchesBefore >= 0;
  }

  private long fetches() {
    ClientStats stats = connection.db().stats();
    return stats.fetchWaits() + stats.pulls();
  }
}
