import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** Each public method is a scenario. A frozen client never ends it, or makes a call time out. */
public final class OnVirtualThreads {
  private static final int THREADS = 32;

  private final ClientOptions options;
  private final Path cacheFile;

  private OnVirtualThreads(String address, Path folder) {
    this.options = ClientOptions.of(address);
    this.cacheFile = folder.resolve("cache");
  }

  public static void main(String[] args) throws ReflectiveOperationException {
    OnVirtualThreads.class.getMethod(args[0]).invoke(new OnVirtualThreads(args[1], Path.of(args[2])));
  }

  public void writersShareAClientThatHasACacheFile() throws Exception {
    writeDuringSaves(Runnable::run);
  }

  public void writersMayHoldMonitors() throws Exception {
    writeDuringSaves(
        write -> {
          if (Thread.currentThread().threadId() % 4 != 0) {
            write.run();
            return;
          }
          synchronized (Thread.currentThread()) {
            write.run();
          }
        });
  }

  public void threadsThatComputeHoldUpNoOthers() throws Exception {
    try (Database db = Database.connect(options)) {
      long id = db.update(tx -> tx.create(new byte[100]));
      Runnable keepTheLockBusy =
          () -> {
            while (db.isOnline()) {
              db.stats();
            }
          };
      Thread.ofPlatform().daemon().start(keepTheLockBusy);
      for (int trial = 0; trial < 100; trial++) {
        AtomicBoolean done = new AtomicBoolean();
        CountDownLatch computing = new CountDownLatch(1);
        Runnable readThenCompute =
            () -> {
              for (int i = 0; i < 5; i++) {
                db.read(view -> view.get(id));
              }
              computing.countDown();
              while (!done.get()) {
                Thread.onSpinWait();
              }
            };
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
          try {
            for (int i = 0; i < THREADS; i++) {
              threads.execute(readThenCompute);
            }
            computing.await();
            db.read(view -> view.get(id));
          } finally {
            done.set(true);
          }
        }
      }
    }
  }

  public void anyNumberOfClientsWorkWhileThreadsCompute() throws Exception {
    List<Database> clients = new ArrayList<>();
    while (clients.size() < 40) {
      clients.add(Database.connect(options.withCacheBytes(1 << 20)));
    }
    CountDownLatch computing = new CountDownLatch(1);
    Thread.startVirtualThread(
        () -> {
          computing.countDown();
          while (true) {
            Thread.onSpinWait();
          }
        });
    computing.await();
    for (Database db : clients) {
      long id = db.update(tx -> tx.create(new byte[100]));
      db.lock(id).close();
      db.close();
    }
  }

  /** Writes until the cache file has been seen to grow twice. */
  private void writeDuringSaves(Consumer<Runnable> caller) throws Exception {
    AtomicBoolean done = new AtomicBoolean();
    try (Database db = Database.connect(options.withCacheFile(cacheFile));
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Runnable writer =
          () -> {
            while (!done.get()) {
              caller.accept(() -> db.write(tx -> tx.createApart(new byte[100])));
            }
          };
      List<Future<?>> writers = new ArrayList<>();
      for (int i = 0; i < THREADS; i++) {
        writers.add(threads.submit(writer));
      }
      for (int saves = 0; saves < 2; saves++) {
        long before = cacheFile.toFile().length();
        while (cacheFile.toFile().length() == before) {
          Thread.sleep(500);
        }
      }
      done.set(true);
      for (Future<?> each : writers) {
        each.get();
      }
    }
  }
}
