package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.InDoubtException;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.OpenTransaction;
import dev.keelson.client.Outcome;
import dev.keelson.client.Snapshot;
import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.client.Transaction;
import dev.keelson.client.View;
import dev.keelson.client.Watch;
import dev.keelson.client.internal.Client;
import dev.keelson.simulation.oracle.Operation;
import dev.keelson.simulation.oracle.Operation.Kind;
import dev.keelson.simulation.oracle.Oracle;
import dev.keelson.simulation.oracle.Run;
import dev.keelson.simulation.oracle.Watching;
import dev.keelson.simulation.world.Violation;
import dev.keelson.simulation.world.Workstation;
import dev.keelson.simulation.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One run of an application: a real client, and threads that use it at random. */
final class Seat {
  /** What a thread may do next, and how often. */
  enum Task {
    READ(8),
    UPDATE(12),
    PLANS(3),
    GLANCE(2),
    BULK(1),
    EXPLICIT(4),
    SNAPSHOT(1),
    OFFLINE(1),
    REDRAW(2),
    ANY_WAY(10),
    GUARDED(2),
    WATCH(1),
    PAST(1),
    RESOLVE(1);

    final int weight;

    Task(int weight) {
      this.weight = weight;
    }
  }

  static final String GLANCER = "glancer";

  private static final int MAX_WATCHES = 2;

  private record OpenWatch(Watch watch, Watching record) {}

  private final World world;
  private final Workload workload;
  private final Oracle oracle;
  private final Catalogue catalogue;
  private final Workstation workstation;
  private final ClientOptions options;
  private final List<OpenWatch> watches = new ArrayList<>();
  private final List<Work.Session> sessions = new ArrayList<>();
  private final Writer writer;
  private final boolean keepsIndex;
  private @Nullable Database database;
  private long lastCommit;
  private long countedPulls;
  private int busyThreads;
  private final List<BulkLoad> loads = new ArrayList<>();
  private boolean leaving;

  /** One that keeps the index does nothing else, so that no other object shares a page with it. */
  Seat(Workload workload, Workstation workstation, ClientOptions options, boolean keepsIndex) {
    this.world = workload.world();
    this.workload = workload;
    this.oracle = workload.oracle();
    this.catalogue = workload.catalogue();
    this.workstation = workstation;
    this.options = options;
    this.keepsIndex = keepsIndex;
    this.writer = new Writer(workload, this);
  }

  /** The cache grows when a session is collected, which no seed could replay. So none is. */
  void keep(Work.Session session) {
    sessions.add(session);
  }

  boolean onlyGlances() {
    return options.name().equals(GLANCER);
  }

  boolean keepsIndex() {
    return keepsIndex;
  }

  /** The number that the last call to return one has given, or 0. */
  long lastCommit() {
    return lastCommit;
  }

  Workstation workstation() {
    return workstation;
  }

  ClientOptions options() {
    return options;
  }

  /** Whether no call that could commit is under way. */
  boolean isIdle() {
    return database != null && busyThreads == 0 && !leaving;
  }

  /** A watch that has yet to tell of a change, if there is one. */
  Optional<Watching> laggingWatch() {
    return watches.stream().map(OpenWatch::record).filter(w -> !w.isUpToDate()).findFirst();
  }

  /** Stops asking anything of the watches, whose history is about to be lost. */
  void forgetWatches() {
    watches.clear();
  }

  /** The client, connected when first needed. For the workstation's threads only. */
  Database database() {
    while (database == null) {
      try {
        database = Client.connect(options, workstation);
      } catch (KeelsonException e) {
        workstation.sleep(100 * MILLIS);
      }
    }
    return database;
  }

  void startThreads(int threads) {
    workstation.start(
        "main",
        () -> {
          database();
          for (int i = 0; i < threads; i++) {
            workstation.start("worker", this::work);
          }
        });
  }

  /** Ends the program at once. The client is closed afterwards only to let go of its file. */
  void crash() {
    workstation.crash();
    if (database != null && options.cacheFile() != null) {
      database.close();
    }
  }

  /** Finishes what is under way, closes the client and then calls back. */
  void leave(Runnable then) {
    leaving = true;
    workstation.start(
        "exit",
        () -> {
          while (database == null || busyThreads > 0) {
            workstation.sleep(20 * MILLIS);
          }
          database().close();
          then.run();
        });
  }

  /** Creates the hot objects. */
  Optional<KeelsonException> populate() {
    return write(
        (body, tx) -> {
          catalogue.clear();
          long last = 0;
          for (int i = 0; i < catalogue.hot(); i++) {
            last = body.create(tx, world.chance(0.6) ? 0 : last);
          }
        });
  }

  Optional<KeelsonException> createIndex() {
    return transact(Kind.UPDATE, call -> new IndexWork(workload, this).found(call::newRun));
  }

  /** Reads some objects and changes others. Returns the library's complaint, if any. */
  private Optional<KeelsonException> update(long[] reads, long[] writes) {
    return write(
        (body, tx) -> {
          body.read(tx, reads);
          body.write(tx, writes);
          body.finish(tx);
        });
  }

  /** Commits something of the kind that it works on. */
  Optional<KeelsonException> updateAny() {
    return keepsIndex
        ? transact(Kind.UPDATE, call -> new IndexWork(workload, this).update(call::newRun))
        : update(catalogue.some(3), catalogue.some(3));
  }

  Optional<KeelsonException> read(long[] ids) {
    return read(ids, body -> body);
  }

  private Optional<KeelsonException> read(long[] ids, UnaryOperator<Body> watch) {
    return transact(
        Kind.READ,
        operation -> {
          database()
              .read(
                  view -> {
                    Body body = watch.apply(body(operation));
                    body.read(view, ids);
                    return body.finish(view);
                  });
          return 0;
        });
  }

  /** Reads every object and root from the servers. */
  Optional<KeelsonException> scan() {
    return transact(
        Kind.READ,
        operation -> {
          try (Snapshot snapshot = database().snapshot()) {
            return scan(snapshot, operation.newRun());
          }
        });
  }

  /** Reads every object and root of a snapshot that was opened earlier. */
  Optional<KeelsonException> scan(Snapshot snapshot) {
    return transact(Kind.OFFLINE, operation -> scan(snapshot, operation.newRun()));
  }

  private long scan(Snapshot snapshot, Run run) {
    run.claim(snapshot.commitNumber());
    snapshot.scan(run::read);
    run.sawEverything();
    body(run).readRoots(snapshot);
    return 0;
  }

  private void work() {
    boolean readsInRush = world.chance(0.3);
    while (!leaving) {
      workstation.sleep(workload.pauseMicros());
      if (workload.isResting()) {
        workstation.sleep(200 * MILLIS);
      } else if (!leaving) {
        busyThreads++;
        if (keepsIndex) {
          writer.useIndex(workload.nextWay());
        } else if (onlyGlances()) {
          glance();
        } else if (workload.isRushing()) {
          rush(readsInRush);
        } else {
          perform(workload.nextTask());
        }
        countPulls();
        busyThreads--;
      }
    }
  }

  void onFetched(int pages) {
    loads.forEach(load -> load.onFetched(pages));
  }

  void forgivePausesOfLoads() {
    loads.forEach(BulkLoad::forgivePauses);
  }

  /** The bulk loads under way, if no thread is busy with anything else. Otherwise none. */
  List<BulkLoad> soleLoads() {
    return loads.size() == busyThreads && !leaving ? List.copyOf(loads) : List.of();
  }

  private void perform(Task task) {
    switch (task) {
      case READ -> read(catalogue.some(6));
      case UPDATE -> {
        if (world.chance(0.1)) {
          long id = catalogue.some(1)[0];
          write((body, tx) -> body.buildOnNestedRead(database(), tx, id));
        } else {
          update(catalogue.some(4), catalogue.some(3));
        }
      }
      case PLANS -> workOnPlans();
      case GLANCE -> glance();
      case BULK -> {
        long[] ids = catalogue.takeBulk();
        BulkLoad load = new BulkLoad(world, () -> workload.cluster().distanceMicros(workstation));
        loads.add(load);
        write((body, tx) -> load.watch(body).load(tx, ids));
        read(ids, load::watch);
        loads.remove(load);
      }
      case EXPLICIT -> transact(Kind.UPDATE, this::explicit);
      case SNAPSHOT -> {
        if (world.chance(0.3)) {
          scan();
        } else {
          transact(Kind.READ, this::snapshot);
        }
      }
      case OFFLINE -> transact(Kind.OFFLINE, this::offline);
      case REDRAW -> redraw();
      case ANY_WAY -> writer.write(workload.nextWay(), catalogue.some(3));
      case GUARDED -> tolerate(() -> writer.writeGuarded(workload.nextWay(), catalogue.some(2)));
      case PAST -> new Historian(workload, this).browse();
      case WATCH -> tolerate(this::watch);
      case RESOLVE -> tolerate(this::resolve);
    }
  }

  /** Changes the hottest objects, or reads them in a slow update, which makes writers defer. */
  private void rush(boolean reads) {
    long[] plans = world.chance(0.7) ? new long[] {catalogue.hottest()} : catalogue.plans();
    if (reads) {
      long[] writes = catalogue.some(1);
      write(
          (body, tx) -> {
            body.get(tx, plans);
            workstation.sleep(world.spread(2 * MILLIS, 20 * MILLIS));
            body.revise(tx, new long[0], writes);
          });
    } else if (world.chance(0.02)) {
      tolerate(() -> writer.writeGuarded(workload.nextWay(), plans));
    } else {
      writer.write(world.chance(0.4) ? Writer.Way.UPDATE : workload.nextWay(), plans);
    }
  }

  /** Reads the hottest object in an update that takes so long, which makes its writers defer. */
  void holdHottest(long micros) {
    write(
        (body, tx) -> {
          body.get(tx, catalogue.hottest());
          workstation.sleep(micros);
          body.fill(tx, 8);
        });
  }

  /** A burst of updates that change the hottest objects, or else only read them. */
  private void workOnPlans() {
    boolean changes = world.chance(0.6);
    long computeMicros = changes ? 0 : world.spread(MILLIS, 100 * MILLIS);
    for (int left = world.random().nextInt(2, 16); left > 0 && !workload.isResting(); left--) {
      long[] reads = world.chance(0.3) ? catalogue.some(2) : new long[0];
      long[] plans = catalogue.plans();
      long[] writes = changes ? plans : catalogue.some(1);
      write(
          (body, tx) -> {
            body.get(tx, plans);
            workstation.sleep(computeMicros);
            body.revise(tx, reads, writes);
          });
    }
  }

  /** Reads many objects, and again after a while in which their pages may have become pulled. */
  private void glance() {
    long[] ids = catalogue.some(12);
    getAll(ids);
    for (int left = world.random().nextInt(3, onlyGlances() ? 30 : 12);
        left > 0 && !workload.isResting();
        left--) {
      workstation.sleep(world.spread(20 * MILLIS, 400 * MILLIS));
      getAll();
    }
    if (world.chance(0.3) && !workload.isResting()) {
      write((body, tx) -> body.revise(tx, ids, Arrays.copyOf(ids, world.random().nextInt(2))));
    } else {
      getAll(ids);
    }
  }

  /** Shows the same objects again and again in recent views, and now and then changes one. */
  private void redraw() {
    long[] ids = catalogue.some(8);
    Duration maxAge = someAge();
    for (int left = world.random().nextInt(2, 12); left > 0 && !workload.isResting(); left--) {
      viewRecent(
          maxAge,
          operation ->
              database()
                  .readRecent(
                      maxAge,
                      view -> {
                        Body body = body(operation);
                        body.read(view, ids);
                        body.finish(view);
                        return 0L;
                      }));
      if (world.chance(0.15)) {
        update(new long[0], Arrays.copyOf(ids, 1));
      } else {
        workstation.sleep(world.spread(MILLIS, 300 * MILLIS));
      }
    }
  }

  Duration someAge() {
    return Duration.ofMillis(world.spread(1, 5000) - 1);
  }

  /** A read that asks for no commit number, and so makes no round trip for one. */
  private void getAll(long... ids) {
    transact(
        Kind.READ,
        operation ->
            database()
                .read(
                    view -> {
                      body(operation).get(view, ids);
                      return 0L;
                    }));
  }

  private void countPulls() {
    long pulls = database().stats().pulls();
    world.trace().count("pages pulled", pulls - countedPulls);
    countedPulls = pulls;
  }

  private long explicit(Operation operation) {
    try (OpenTransaction tx = database().begin()) {
      Body body = body(operation);
      if (world.chance(0.3)) {
        // It reads nothing that would move its snapshot before the commit.
        body.name(tx);
        body.finish(tx);
        linger();
        return tx.commit();
      }
      body.read(tx, catalogue.some(3));
      if (world.chance(0.7)) {
        body.write(tx, catalogue.some(2));
      }
      if (world.chance(0.3)) {
        linger();
        if (world.chance(0.3) && tx.isDoomed()) {
          world.trace().count("doomed", 1);
        }
        body.read(tx, catalogue.some(3));
      }
      body.finish(tx);
      return tx.commit();
    }
  }

  private long snapshot(Operation operation) {
    try (Snapshot snapshot = database().snapshot()) {
      Body body = body(operation);
      body.read(snapshot, catalogue.some(3));
      workstation.sleep(world.spread(MILLIS, 4 * SECONDS));
      body.read(snapshot, catalogue.some(6));
      body.finish(snapshot);
      return 0;
    }
  }

  private long offline(Operation operation) {
    View view = database().offline();
    Body body = body(operation);
    body.read(view, catalogue.some(6));
    body.finish(view);
    return 0;
  }

  private void watch() {
    if (watches.size() >= MAX_WATCHES) {
      watches.removeFirst().watch().close();
    }
    long[] ids = catalogue.some(3);
    Watching record = oracle.watch(ids);
    Watch watch = database().watch(ids, record::told);
    record.started();
    watches.add(new OpenWatch(watch, record));
  }

  private void resolve() {
    if (workload.takeDoubt() instanceof Workload.Doubt doubt) {
      Outcome outcome = database().resolve(doubt.transactionId());
      doubt.operation().resolved(outcome);
    }
  }

  /** Keeps a transaction open for long, and through a rest, when every disk may be rolled back. */
  void linger() {
    workstation.sleep(world.spread(10 * MILLIS, 3 * SECONDS));
    if (workload.isResting() && workload.holdsTransactionsOpen()) {
      busyThreads--;
      while (workload.isResting()) {
        workstation.sleep(200 * MILLIS);
      }
      busyThreads++;
    }
  }

  Optional<KeelsonException> write(BiConsumer<Body, Transaction> work) {
    return transact(
        Kind.UPDATE, operation -> database().write(tx -> work.accept(body(operation), tx)));
  }

  Body body(Run run) {
    return new Body(world, catalogue, workstation, run);
  }

  private Body body(Operation operation) {
    return body(operation.newRun());
  }

  /** Makes a call that returns a commit number or 0, and tells the oracle how it ended. */
  Optional<KeelsonException> transact(Kind kind, ToLongFunction<Operation> call) {
    return complete(oracle.begin(kind, workstation), call);
  }

  void viewRecent(Duration maxAge, ToLongFunction<Operation> call) {
    complete(oracle.beginRecent(maxAge, workstation), call);
  }

  private Optional<KeelsonException> complete(Operation operation, ToLongFunction<Operation> call) {
    try {
      long number = call.applyAsLong(operation);
      operation.returned(number);
      lastCommit = number > 0 ? number : lastCommit;
    } catch (Body.GaveUp e) {
      operation.threw();
    } catch (InDoubtException e) {
      operation.inDoubt();
      workload.addDoubt(new Workload.Doubt(operation, e.transactionId()));
      return Optional.of(e);
    } catch (KeelsonException e) {
      operation.failed();
      if (e instanceof SnapshotTooOldException && !oracle.wasRewound()) {
        throw new Violation("history", operation + " loses its snapshot: " + e.getMessage());
      }
      note(e);
      return Optional.of(e);
    }
    return Optional.empty();
  }

  void tolerate(Runnable call) {
    try {
      call.run();
    } catch (KeelsonException e) {
      note(e);
    }
  }

  private void note(KeelsonException e) {
    world.trace().note(workstation, e.getClass().getSimpleName(), String.valueOf(e.getMessage()));
  }
}
