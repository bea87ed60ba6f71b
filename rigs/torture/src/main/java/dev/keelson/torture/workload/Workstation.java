package dev.keelson.torture.workload;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.keelson.client.Admin;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.UnavailableException;
import dev.keelson.torture.history.Clock;
import dev.keelson.torture.history.HistoryFile;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One client process. It works until its standard input ends, and tells its {@link Fleet} on
 * standard output when it is committing and what it is in doubt about.
 */
public final class Workstation {
  static final String COMMITTING = "committing";
  static final String DOUBT = "doubt";
  private static final long REPORT_MILLIS = 100;
  private static final long GLANCER_CACHE_BYTES = 4 << 20;
  private static final int PLANNERS = 3;
  private static final long PLANNER_PAUSE_MILLIS = 5;

  /** What a workstation is told, as its one argument in JSON. */
  public record Settings(
      String name,
      List<String> addresses,
      @Nullable String credentials,
      long cacheBytes,
      @Nullable String cacheFile,
      long timeoutMillis,
      int threads,
      long seed,
      String dataset,
      String historyFolder,
      long clockShift) {}

  private interface Round {
    void run() throws InterruptedException;
  }

  private final Recorder recorder;
  private final List<Thread> threads = new ArrayList<>();
  private volatile boolean stopping;

  private Workstation(Recorder recorder) {
    this.recorder = recorder;
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Settings settings = new ObjectMapper().readValue(arguments[0], Settings.class);
    ClientOptions options =
        new ClientOptions(
            settings.addresses,
            settings.name,
            settings.cacheBytes,
            settings.cacheFile == null ? null : Path.of(settings.cacheFile),
            Duration.ofMillis(settings.timeoutMillis),
            settings.credentials == null ? null : Path.of(settings.credentials));
    Clock clock = new Clock(settings.clockShift);
    try (var history = new HistoryFile(Path.of(settings.historyFolder), settings.name, clock);
        Database database = persist(() -> Database.connect(options));
        Database second =
            persist(
                () ->
                    Database.connect(
                        options.withCacheFile(null).withCacheBytes(GLANCER_CACHE_BYTES)));
        Admin admin = Admin.connect(options)) {
      Recorder.Doubts doubts = (run, id) -> System.out.println(DOUBT + " " + run + " " + id);
      new Workstation(new Recorder(database, history, doubts))
          .work(settings, admin, new Recorder(second, history, doubts));
    }
  }

  private void work(Settings settings, Admin admin, Recorder second)
      throws IOException, InterruptedException {
    Dataset data = persist(() -> Dataset.find(recorder.database, settings.dataset));
    SplittableRandom seeds = new SplittableRandom(settings.seed);
    Supplier<Transactions> mix =
        () -> new Transactions(recorder, data, settings.dataset, seeds.split());
    for (int i = 0; i < settings.threads; i++) {
      repeat("worker-" + i, mix.get()::next);
    }
    for (int i = 0; i < PLANNERS; i++) {
      Transactions planner = mix.get();
      repeat(
          "planner-" + i,
          () -> {
            planner.nextOnPlan();
            Thread.sleep(PLANNER_PAUSE_MILLIS);
          });
    }
    for (Catalogue catalogue : persist(() -> Catalogue.find(recorder.database, settings.dataset))) {
      repeat("clerk", new Clerk(recorder, catalogue, settings.name, seeds.split())::round);
    }
    repeat("locker", new Locker(recorder, data, mix.get())::round);
    Transactions forWatcher = mix.get();
    repeat("watcher", () -> Watcher.round(recorder, data, forWatcher));
    Claimer claimer = new Claimer(recorder, admin, data, mix.get(), settings.name);
    repeat("claimer", claimer::round);
    repeat("editor", new Editor(recorder, data, mix.get())::round);
    repeat("namer", new Namer(recorder.database, seeds.split())::round);
    long birth = persist(() -> Dataset.birth(recorder.database, settings.dataset));
    repeat("historian", new Historian(recorder, data, birth, seeds.split())::round);
    Transactions glances = new Transactions(second, data, settings.dataset, seeds.split());
    repeat("glancer", new Glancer(second, data, glances, seeds.split())::round);
    repeat("reporter", this::report);
    System.in.transferTo(OutputStream.nullOutputStream());
    stopping = true;
    for (Thread thread : threads) {
      thread.join();
    }
    attempt(claimer::releaseAll);
  }

  private void report() throws InterruptedException {
    long before = recorder.updates();
    Thread.sleep(REPORT_MILLIS);
    if (recorder.updates() > before) {
      System.out.println(COMMITTING);
    }
  }

  private void repeat(String name, Round round) {
    threads.add(Thread.ofPlatform().name(name).start(() -> repeat(round)));
  }

  private void repeat(Round round) {
    for (boolean sound = true; sound && !stopping; ) {
      sound = attempt(round);
    }
  }

  /** Records what goes wrong, and tells whether more rounds may follow. */
  private boolean attempt(Round round) {
    long called = recorder.history.now();
    try {
      round.run();
    } catch (KeelsonException e) {
      recorder.failed(called, e);
    } catch (InterruptedException | RuntimeException e) {
      recorder.incident(e);
      return false;
    }
    return true;
  }

  /** Waits out a cluster that is down, for as long as the process that started this one lives. */
  private static <T> T persist(Supplier<T> call) {
    ProcessHandle parent = ProcessHandle.current().parent().orElseThrow();
    while (true) {
      try {
        return call.get();
      } catch (UnavailableException e) {
        if (!parent.isAlive() || parent.pid() == 1) {
          throw e;
        }
      }
    }
  }
}
