package dev.keelson.audit.load;

import dev.keelson.audit.record.Event.Count;
import dev.keelson.audit.record.Span;
import dev.keelson.audit.record.Tape;
import dev.keelson.client.ClientOptions;
import dev.keelson.objects.Keelson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;

/** A desk's process. It works until the file {@link #STOP} appears, and exits on {@link #QUIET}. */
public final class Workstation {
  public static final String STOP = "stop";
  public static final String QUIET = "quiet";
  public static final String STOPPED_SUFFIX = ".stopped";

  private static final int CROWD_SECONDS = 12;
  private static final int CROWD_CALLS = 24;

  private final Path folder;
  private final Desk desk;
  private final String name;
  private final ClientOptions options;
  private final Dataset data;
  private final Tape tape;
  private final Loops loops;
  private final List<Watcher> watchers = new ArrayList<>();

  private Workstation(String[] arguments) throws IOException {
    folder = Path.of(arguments[0]);
    desk = Desk.valueOf(arguments[1]);
    name = "%s%03d".formatted(desk.prefix(), Integer.parseInt(arguments[2]));
    ClientOptions plain =
        ClientOptions.of(arguments[3].split(","))
            .withCredentials(folder.resolve(desk.label()))
            .withTimeout(Duration.ofSeconds(desk.isHasty() ? Long.parseLong(arguments[5]) : 30))
            .withCacheBytes(desk.cacheBytes);
    options =
        desk.hasCacheFile() ? plain.withCacheFile(folder.resolve(desk.label() + ".cache")) : plain;
    data = Dataset.read(folder);
    tape = new Tape(folder, name);
    loops = new Loops(tape, Double.parseDouble(arguments[4]));
  }

  /**
   * Takes the run's folder, the desk, the number of this life, the nodes' addresses, the calm, and
   * a hasty desk's timeout in seconds.
   */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    var _ =
        ProcessHandle.current()
            .parent()
            .orElseThrow()
            .onExit()
            .thenRun(() -> Runtime.getRuntime().halt(1));
    Workstation workstation = new Workstation(arguments);
    Stalls stalls = new Stalls(workstation.name, workstation.tape);
    workstation.run();
    stalls.end();
    System.exit(0);
  }

  private void run() throws IOException, InterruptedException {
    if (desk == Desk.CROWD) {
      flood();
      return;
    }
    List<Connection> connections =
        IntStream.range(0, desk.connections).mapToObj(this::connect).toList();
    if (desk.isDesigner()) {
      loops.repeat(10, new Designer(connections.getFirst(), desk, folder)::work);
    } else {
      employ(connections);
    }
    await(STOP);
    Loops.requestStop();
    loops.join();
    Files.writeString(folder.resolve(desk.label() + STOPPED_SUFFIX), "");
    await(QUIET);
    watchers.forEach(Watcher::end);
    for (Connection connection : connections) {
      tape.add(new Count(desk.isFar() ? "pulls_far" : "pulls", connection.db().stats().pulls()));
      connection.db().close();
    }
  }

  private Connection connect(int index) {
    return connect(index, options);
  }

  private Connection connect(int index, ClientOptions options) {
    return new Connection(
        name + "-" + index,
        Connection.insist(() -> Keelson.connect(options)),
        options.timeout(),
        data,
        tape);
  }

  /** The first connection does everything, and any others only short transactions. */
  private void employ(List<Connection> connections) {
    Connection first = connections.getFirst();
    Engineer engineer = new Engineer(first);
    Holder holder = new Holder(first, desk);
    watchers.add(new Watcher(first));
    for (int i = 0; i < 2; i++) {
      loops.repeat(70, engineer::readOrUpdate);
      loops.repeat(1000, engineer::report);
    }
    loops.repeat(300, engineer::workAtLength);
    loops.repeat(300, engineer::readOffline);
    loops.repeat(500, engineer::changeAndUndo);
    loops.repeat(400, () -> Editor.editAndSave(first));
    loops.repeat(2000, () -> Editor.editAndMerge(first));
    loops.repeat(300, new Historian(first)::ask);
    loops.repeat(6000, new Historian(first)::useBaselines);
    loops.repeat(400, holder::lockOrIntrude);
    loops.repeat(600, holder::claimOrIntrude);
    loops.repeat(100, holder::keepLock);
    for (Connection other : connections.subList(1, connections.size())) {
      loops.repeat(150, new Engineer(other)::readOrUpdate);
      loops.repeat(desk.isFar() ? 2000 : 200, new Engineer(other)::useHotObject);
      loops.repeat(300, new Engineer(other)::useTables);
      loops.repeat(desk.isFar() ? 2000 : 400, new Engineer(other)::sweep);
    }
    if (desk == Desk.HASTY) {
      // This client has one thread, so each of its fetches is known to be that of the call.
      loops.repeat(
          300, new Engineer(connect(desk.connections, options.withCacheFile(null)))::useTables);
    }
    if (desk == Desk.MANY) {
      watchers.add(new Watcher(connect(desk.connections)));
      loops.repeat(4000, engineer::computeOnHotObject);
      loops.repeat(2000, this::visitBusyPage);
    }
  }

  /**
   * A new client reads a busy page twice. It has been pushed too little to judge the page itself,
   * so a pull shows that its gateway called the page busy.
   */
  private void visitBusyPage() {
    Connection visitor = connect(desk.connections + 1);
    try (Keelson db = visitor.db()) {
      for (int i = 0; i < 2; i++) {
        visitor.read(run -> run.getAll(data.all(Pool.SWEPT).subList(0, 32)));
        visitor.read(run -> run.get(run.any(Pool.COLD)));
        Chance.sleep(50);
      }
      tape.add(new Count("pulls_of_busy_pages", db.stats().pulls()));
    }
  }

  /** Overloads the cluster: many clients each keep far more updates waiting than it takes. */
  private void flood() {
    List<Connection> crowd =
        IntStream.range(0, desk.connections).parallel().mapToObj(this::connect).toList();
    long end = System.nanoTime() + CROWD_SECONDS * Span.SECOND;
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int i = 0; i < CROWD_CALLS * crowd.size(); i++) {
        Connection connection = crowd.get(i % crowd.size());
        threads.execute(
            () -> {
              while (System.nanoTime() < end) {
                if (connection.update(run -> run.change(run.any(Pool.COLD))).number < 0) {
                  Chance.sleep(1000);
                }
              }
            });
      }
    }
  }

  private void await(String file) {
    while (!Files.exists(folder.resolve(file))) {
      Chance.sleep(100);
    }
  }
}
