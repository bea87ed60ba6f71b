package dev.keelson.bench.keelson;

import dev.keelson.bench.hops.Calls;
import dev.keelson.bench.ship.Footprint;
import dev.keelson.bench.store.Client;
import dev.keelson.bench.store.Navigator;
import dev.keelson.cli.deploy.FileTrees;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.function.Function;

/** A workstation with a cache file, whose program can end and start again. */
final class RestartingClient implements Client {
  private final Function<Path, Client> connector;
  private final Path folder;

  /** Transactions share it, so that a restart lets those under way end and holds up new ones. */
  private final ReadWriteLock running = new ReentrantReadWriteLock();

  private volatile Calls.Recorder calls = new Calls.Recorder(0, 0);
  private volatile Client current;
  private volatile Stats earlier = Stats.NONE;

  RestartingClient(Function<Path, Client> connector) {
    this.connector = connector;
    try {
      folder = Files.createTempDirectory("keelson-cache");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    current = connect();
  }

  @Override
  public void read(Footprint footprint, Consumer<Reader> body) {
    holding(running.readLock(), () -> current.read(footprint, body));
  }

  @Override
  public void update(Footprint footprint, Consumer<Writer> body) {
    holding(running.readLock(), () -> current.update(footprint, body));
  }

  @Override
  public void navigate(boolean updates, Consumer<Navigator> body) {
    holding(running.readLock(), () -> current.navigate(updates, body));
  }

  @Override
  public void warm(Footprint footprint) {
    current.warm(footprint);
  }

  @Override
  public void restart() {
    holding(
        running.writeLock(),
        () -> {
          Stats soFar = stats();
          current.close();
          current = connect();
          current.recordCalls(calls);
          earlier = soFar;
        });
  }

  @Override
  public void recordCalls(Calls.Recorder recorder) {
    calls = recorder;
    current.recordCalls(recorder);
  }

  @Override
  public Stats stats() {
    return earlier.plus(current.stats());
  }

  @Override
  public long cachedBytes() {
    return current.cachedBytes();
  }

  @Override
  public void close() {
    current.close();
    try {
      FileTrees.delete(folder);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Client connect() {
    return connector.apply(folder.resolve("cache"));
  }

  private static void holding(Lock lock, Runnable task) {
    lock.lock();
    try {
      task.run();
    } finally {
      lock.unlock();
    }
  }
}
