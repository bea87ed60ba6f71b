package dev.keelson.peers;

import dev.keelson.bench.ship.Footprint;
import dev.keelson.bench.ship.Ship;
import dev.keelson.bench.store.Client;
import dev.keelson.bench.store.Navigator;
import dev.keelson.bench.store.StoreException;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A workstation with a cache of assemblies in front of a peer. It has the advantage of knowing a
 * transaction's footprint beforehand, so one request brings all that it will read up to date. On a
 * linked ship it has not: see {@link Exploration}.
 */
public final class CachingClient implements Client {
  /** A peer's side of an attempt. Each method returns false after a conflict. */
  public interface Backend {
    /** Makes the snapshot one consistent state with every acknowledged commit, and keeps it. */
    boolean refresh(CacheSnapshot snapshot);

    /**
     * Brings the snapshot up to date, runs the body on it, and commits its writes.
     *
     * @param failed the attempt before this one, if there was one
     */
    boolean update(CacheSnapshot snapshot, Runnable body, @Nullable CacheSnapshot failed);

    /** See {@link Client#everyRunIsConsistent}. */
    boolean everyRunIsConsistent();
  }

  /** As long as Keelson's client keeps trying. */
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private static final long BACK_OFF_NANOS = 200_000;

  private final Backend backend;
  private final Ship ship;
  private final AssemblyCache cache;
  private final AssemblyCache common;
  private final Meter meter = new Meter();

  CachingClient(Backend backend, Ship ship, AssemblyCache cache, AssemblyCache common) {
    this.backend = backend;
    this.ship = ship;
    this.cache = cache;
    this.common = common;
  }

  @Override
  public void read(Footprint footprint, Consumer<Reader> body) {
    body.accept(retry(cache, footprint, (snapshot, _) -> backend.refresh(snapshot)));
  }

  @Override
  public void update(Footprint footprint, Consumer<Writer> body) {
    retry(
        cache,
        footprint,
        (snapshot, failed) -> backend.update(snapshot, () -> body.accept(snapshot), failed));
  }

  @Override
  public void navigate(boolean updates, Consumer<Navigator> body) {
    new Exploration((Exploration.Backend) backend, cache, ship, meter).transact(body);
  }

  @Override
  public boolean everyWalkIsConsistent() {
    return false;
  }

  @Override
  public void warm(Footprint footprint) {
    retry(common, footprint, (snapshot, _) -> backend.refresh(snapshot)).copyTo(cache);
  }

  @Override
  public boolean everyRunIsConsistent() {
    return backend.everyRunIsConsistent();
  }

  @Override
  public Stats stats() {
    return meter.stats();
  }

  @Override
  public void close() {}

  private CacheSnapshot retry(
      AssemblyCache from,
      Footprint footprint,
      BiPredicate<CacheSnapshot, @Nullable CacheSnapshot> attempt) {
    CacheSnapshot failed = null;
    long deadline = System.nanoTime() + TIMEOUT.toNanos();
    for (int failures = 0; System.nanoTime() - deadline < 0; failures++) {
      if (failures > 1) {
        long most = BACK_OFF_NANOS << Math.min(failures, 7);
        LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(most));
      }
      var snapshot = new CacheSnapshot(from, footprint, ship);
      boolean committed = attempt.test(snapshot, failed);
      meter.read(footprint.objects(), snapshot.misses);
      meter.refreshed(snapshot);
      meter.wrote(snapshot);
      if (committed) {
        return snapshot;
      }
      failed = snapshot;
    }
    throw StoreException.refused(
        "A transaction still conflicted after " + TIMEOUT.toSeconds() + " s");
  }
}
