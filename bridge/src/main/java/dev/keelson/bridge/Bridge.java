package dev.keelson.bridge;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.LimitExceededException;
import dev.keelson.client.Outcome;
import dev.keelson.objects.DocumentTable;
import dev.keelson.objects.Keelson;
import dev.keelson.protocol.ReleaseNumber;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A child process that holds a connection and its cache for a program in another language. It takes
 * calls on standard input and answers on standard output, until its input ends.
 */
public final class Bridge {
  /** A release may add calls and fields. Any other change takes a new version. */
  static final int VERSION = 1;

  /** Enough for the most deeply nested value. It is address space until it is used. */
  private static final long STACK_BYTES = 16 << 20;

  /** Each open transaction, and each other call that is not answered yet, has a thread. */
  private static final int MOST_OPEN = 1000;

  private final Pipe pipe;
  private final ExecutorService threads = Executors.newCachedThreadPool(Bridge::newThread);

  /** Each is given back before its answer is sent, so the program's next call finds it free. */
  private final Semaphore places = new Semaphore(MOST_OPEN);

  private final Map<Long, RemoteBody> transactions = new ConcurrentHashMap<>();
  private final Map<Long, PolledWatch> watches = new ConcurrentHashMap<>();
  private final LossCalls losses = new LossCalls();
  private @Nullable Keelson connection;

  Bridge(Pipe pipe) {
    this.pipe = pipe;
  }

  public static void main(String[] arguments) {
    Pipe pipe = new Pipe(System.in, new FileOutputStream(FileDescriptor.out));
    System.setOut(System.err);
    CompletableFuture.runAsync(new Bridge(pipe)::serve, work -> newThread(work).start()).join();
  }

  private static Thread newThread(Runnable work) {
    return new Thread(null, work, "keelson-bridge", STACK_BYTES);
  }

  /** Serves until the input ends or says so, and then aborts what is open and disconnects. */
  void serve() {
    try {
      for (ProgramCall call = pipe.read();
          call != null && !call.op().equals("close");
          call = pipe.read()) {
        try {
          dispatch(call);
        } catch (RuntimeException e) {
          pipe.send(call, Errors.answer(e));
        }
      }
    } finally {
      transactions.values().forEach(RemoteBody::abandon);
      watches.values().forEach(PolledWatch::close);
      threads.close();
      if (connection != null) {
        connection.close();
      }
    }
  }

  private void dispatch(ProgramCall call) {
    if (call.op().equals("connect")) {
      pipe.send(call, connect(call));
    } else if (connection == null) {
      throw new IllegalArgumentException("The first call must be \"connect\"");
    } else if (!call.has("tx")) {
      dispatch(call, connection);
    } else if (!(transactions.get(call.number("tx")) instanceof RemoteBody body
        && body.offer(call))) {
      throw RemoteBody.notOpen();
    }
  }

  private void dispatch(ProgramCall call, Keelson db) {
    switch (call.op()) {
      case "read", "update" -> {
        if (call.op().equals("update") && call.has("at")) {
          throw new IllegalArgumentException("The past can only be read");
        } else if (call.has("maxAgeMillis") && (call.op().equals("update") || call.has("at"))) {
          throw new IllegalArgumentException("Only a read of the present takes a maximum age");
        }
        RemoteBody body =
            new RemoteBody(
                pipe,
                call,
                () -> {
                  transactions.remove(call.id());
                  places.release();
                });
        open(transactions, call, body, () -> body.run(db));
      }
      case "watch" -> {
        long[] ids = call.ids("objects");
        openWatch(call, watch -> watch.watch(db, ids));
      }
      case "follow" -> {
        var query = TableQueries.parse(call);
        openWatch(call, watch -> watch.follow(db, query));
      }
      case "tableAddIndex" ->
          answerLater(
              call,
              () -> {
                call.table().addIndex(db, call.declaration("index"));
                return Json.object();
              });
      case "tableAddMemberTypes" ->
          answerLater(
              call,
              () -> {
                call.table().addMemberTypes(db, call.texts("records"));
                return Json.object();
              });
      case "tableDropIndex" ->
          answerLater(
              call,
              () ->
                  Json.object()
                      .put("dropped", call.table().dropIndex(db, call.declaration("index"))));
      case "baselines" -> answerLater(call, () -> baselines(db));
      case "changes" -> {
        PolledWatch watch = watchOf(call);
        long millis = call.has("waitMillis") ? call.number("waitMillis") : Long.MAX_VALUE;
        start(() -> answer(call, () -> watch.take(millis), watch::lose));
      }
      case "changedKeys" -> {
        var fields =
            DocumentTable.changedKeysUnder(
                Base64.getDecoder().decode(call.text("definition")),
                call.storedDocument(),
                call.document());
        pipe.send(call, Json.object("fields", Json.MAPPER.valueToTree(fields)));
      }
      case "unwatch" -> {
        watchOf(call).close();
        pipe.send(call, Json.object());
      }
      case "resolve" -> answerLater(call, () -> outcome(db.resolve(call.text("transaction"))));
      case "awaitSecondSite" ->
          answerLater(
              call,
              () -> {
                db.awaitSecondSite(call.number("commit"));
                return Json.object();
              });
      case "lostCommits" ->
          losses.ask(call.number("known"), MOST_OPEN, loss -> pipe.send(call, loss));
      case "stats" -> pipe.send(call, Json.MAPPER.valueToTree(db.stats()));
      default ->
          throw new IllegalArgumentException(
              "There is no call \"%.80s\" without a \"tx\"".formatted(call.op()));
    }
  }

  /** A transaction or a watch goes by the id of the call that began it. */
  private <T> void open(Map<Long, T> all, ProgramCall call, T opened, Runnable work) {
    if (all.putIfAbsent(call.id(), opened) != null) {
      throw new IllegalArgumentException("The id " + call.id() + " is still in use");
    }
    try {
      start(work);
    } catch (LimitExceededException e) {
      all.remove(call.id());
      throw e;
    }
  }

  private void start(Runnable work) {
    if (!places.tryAcquire()) {
      throw new LimitExceededException("Too many transactions and calls are open at once");
    }
    threads.execute(work);
  }

  private void openWatch(ProgramCall call, Function<PolledWatch, ObjectNode> start) {
    PolledWatch watch = new PolledWatch(() -> watches.remove(call.id()));
    open(watches, call, watch, () -> answer(call, () -> start.apply(watch)));
  }

  private void answerLater(ProgramCall call, Supplier<ObjectNode> work) {
    start(() -> answer(call, work));
  }

  private void answer(ProgramCall call, Supplier<ObjectNode> work) {
    answer(call, work, failure -> {});
  }

  private void answer(ProgramCall call, Supplier<ObjectNode> work, Consumer<Throwable> onFailure) {
    try {
      ObjectNode answer;
      try {
        answer = work.get();
      } finally {
        places.release();
      }
      pipe.send(call, answer);
    } catch (RuntimeException | Error e) {
      onFailure.accept(e);
      pipe.send(call, Errors.answer(e));
    }
  }

  private PolledWatch watchOf(ProgramCall call) {
    PolledWatch watch = watches.get(call.number("watch"));
    if (watch == null) {
      throw new IllegalArgumentException("There is no such watch, or it has ended");
    }
    return watch;
  }

  private ObjectNode connect(ProgramCall call) {
    if (connection != null) {
      throw new IllegalArgumentException("This bridge is connected already");
    } else if (call.number("version") != VERSION) {
      throw new IllegalArgumentException(
          "The bridge of Keelson %s speaks version %d of its protocol, and not %d"
              .formatted(ReleaseNumber.CURRENT, VERSION, call.number("version")));
    }
    connection = Keelson.connect(options(call));
    connection.onLostCommits(losses::onLoss);
    return Json.object().put("version", VERSION).put("release", ReleaseNumber.CURRENT.toString());
  }

  private static ClientOptions options(ProgramCall call) {
    ClientOptions usual = ClientOptions.of(call.texts("addresses").toArray(String[]::new));
    return new ClientOptions(
        usual.addresses(),
        call.has("name") ? call.text("name") : usual.name(),
        call.has("cacheBytes") ? call.number("cacheBytes") : usual.cacheBytes(),
        call.has("cacheFile") ? Path.of(call.text("cacheFile")) : null,
        call.has("timeoutMillis")
            ? Duration.ofMillis(call.number("timeoutMillis"))
            : usual.timeout(),
        call.has("credentials") ? Path.of(call.text("credentials")) : null,
        call.flag("rehearsal"),
        call.has("area") ? call.text("area") : "");
  }

  private static ObjectNode baselines(Keelson db) {
    ObjectNode commits = Json.object();
    db.history().baselines().forEach(baseline -> commits.put(baseline.name(), baseline.commit()));
    return Json.object("baselines", commits);
  }

  private static ObjectNode outcome(Outcome outcome) {
    return switch (outcome) {
      case Outcome.Committed(long number) ->
          Json.object().put("outcome", "committed").put("commit", number);
      case Outcome.Aborted aborted -> Json.object().put("outcome", "aborted");
      case Outcome.Unknown unknown -> Json.object().put("outcome", "unknown");
    };
  }
}
