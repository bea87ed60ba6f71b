package dev.keelson.bridge;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.client.Commit;
import dev.keelson.objects.Documents;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.ObjectSnapshot;
import dev.keelson.objects.ObjectTransaction;
import dev.keelson.objects.ObjectView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A transaction whose body is in the program. The library runs it like any other body, so reruns,
 * reservations and doubts are the library's. Each run answers the call that is waiting with its
 * number, and serves calls until the program commits or aborts.
 */
final class RemoteBody {
  /** Stands for whatever the program's body threw. The library reruns it if it read stale data. */
  @SuppressWarnings("serial")
  private static final class Aborted extends RuntimeException {
    Aborted() {
      super(null, null, false, false);
    }
  }

  private static final String CANCEL = "cancel";

  /** A body whose program is silent for this long stops keeping others from starting. */
  private static final long IDLE_MILLIS = 100;

  private final Pipe pipe;
  private final Runnable onEnd;
  private final BlockingQueue<ProgramCall> calls = new LinkedBlockingQueue<>();

  /** The call that was taken last. Only the transaction's thread uses it. */
  private ProgramCall current;

  /** The id of the commit that this run sent last. */
  private @Nullable String sent;

  /** Each lets the cluster forget a commit's outcome, which the next line tells the program. */
  private final List<Runnable> afterNextLine = new ArrayList<>();

  private int runs;
  private boolean hasEnded;

  /** Whether the program has had its answer, and may make the next call. */
  private final AtomicBoolean isProgramsTurn = new AtomicBoolean();

  RemoteBody(Pipe pipe, ProgramCall begin, Runnable onEnd) {
    this.pipe = pipe;
    this.onEnd = onEnd;
    current = begin;
  }

  static IllegalArgumentException notOpen() {
    return new IllegalArgumentException(
        "This transaction is not open, or its last call has not been answered yet");
  }

  /**
   * Takes a call other than a cancellation only after the last was answered. One that was sent
   * sooner might belong to a run that has been thrown away, and a commit among those would commit a
   * part of the next run.
   */
  synchronized boolean offer(ProgramCall call) {
    return !hasEnded
        && (isProgramsTurn.getAndSet(false) || call.op().equals(CANCEL))
        && calls.add(call);
  }

  /** Ends the transaction of a program that has gone. A commit that it had asked for goes on. */
  void abandon() {
    calls.add(ProgramCall.ABANDON);
  }

  void run(Keelson db) {
    ObjectNode answer = Json.object();
    try {
      answer.put("commit", current.op().equals("read") ? read(db) : db.write(this::serveUpdate));
    } catch (Aborted e) {
      // The answer only says that it has ended.
    } catch (RuntimeException | Error e) {
      answer = sent == null ? Errors.answer(e) : Errors.answerToCommit(e, sent);
    }
    onEnd.run();
    send(answer.put("ended", true));
    synchronized (this) {
      hasEnded = true;
    }
    calls.forEach(late -> pipe.send(late, Errors.answer(notOpen())));
  }

  private long read(Keelson db) {
    if (current.has("at")) {
      try (ObjectSnapshot past =
          current.arguments().path("at").isTextual()
              ? db.history().asOf(current.text("at"))
              : db.history().asOf(current.number("at"))) {
        serve(past);
        return Commit.NONE;
      }
    }
    Function<ObjectView, Long> body =
        view -> {
          serve(view);
          return Commit.NONE;
        };
    return current.has("maxAgeMillis")
        ? db.readRecent(Duration.ofMillis(current.number("maxAgeMillis")), body)
        : db.read(body);
  }

  private void serveUpdate(ObjectTransaction tx) {
    sent = null;
    Documents.tellBeforeCommit(tx, this::announce, this::onceAnswered);
    serve(tx);
  }

  /** The line is in the pipe before the commit leaves, so the program has it if the bridge dies. */
  private void announce(String transaction) {
    sent = transaction;
    if (current.flag("announce")) {
      send(Json.object().put("sending", transaction));
    }
  }

  private void onceAnswered(Runnable task) {
    if (current.flag("announce")) {
      afterNextLine.add(task);
    } else {
      task.run();
    }
  }

  private void send(ObjectNode line) {
    pipe.send(current, line);
    afterNextLine.forEach(Runnable::run);
    afterNextLine.clear();
  }

  private void serve(ObjectView view) {
    if (current.op().equals(CANCEL)) {
      throw new Aborted();
    }
    TableQueries queries = new TableQueries(view);
    answerAndTakeNext(view, Json.object().put("run", ++runs));
    while (!current.op().equals("commit")) {
      if (current.op().equals("abort") || current.op().equals(CANCEL)) {
        throw new Aborted();
      }
      answerAndTakeNext(view, perform(view, queries));
    }
  }

  private ObjectNode perform(ObjectView view, TableQueries queries) {
    try {
      return ReadCalls.perform(view, queries, current);
    } catch (RuntimeException e) {
      if (Errors.isRefusal(e) && !current.op().equals(Writes.CREATE_ALL)) {
        return Errors.answer(e);
      }
      throw e;
    }
  }

  private void answerAndTakeNext(ObjectView view, ObjectNode answer) {
    isProgramsTurn.set(true);
    send(answer);
    try {
      ProgramCall next = calls.poll(IDLE_MILLIS, TimeUnit.MILLISECONDS);
      if (next == null) {
        Documents.noteIdle(view);
        next = calls.take();
      }
      current = next;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException(e);
    }
  }
}
