package dev.keelson.peers.ignite;

import static org.apache.ignite.transactions.TransactionConcurrency.OPTIMISTIC;
import static org.apache.ignite.transactions.TransactionIsolation.SERIALIZABLE;

import dev.keelson.bench.ship.Ship;
import dev.keelson.bench.store.Client;
import dev.keelson.bench.store.Driver;
import dev.keelson.bench.store.Endpoint;
import dev.keelson.bench.store.StoreException;
import dev.keelson.peers.CacheSnapshot;
import dev.keelson.peers.CachingClient;
import dev.keelson.peers.CachingClients;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import javax.cache.CacheException;
import org.apache.ignite.Ignite;
import org.apache.ignite.IgniteCache;
import org.apache.ignite.IgniteDataStreamer;
import org.apache.ignite.IgniteException;
import org.apache.ignite.Ignition;
import org.apache.ignite.cache.CacheAtomicityMode;
import org.apache.ignite.cache.CacheWriteSynchronizationMode;
import org.apache.ignite.cluster.ClusterState;
import org.apache.ignite.configuration.CacheConfiguration;
import org.apache.ignite.transactions.Transaction;
import org.apache.ignite.transactions.TransactionOptimisticException;
import org.jspecify.annotations.Nullable;

/**
 * One process's client node, which its workstations share. A transaction reads its assemblies'
 * headers and the objects that have changed. Ignite vouches for those only at commit, so the cache
 * is filled only then.
 */
final class IgniteDriver implements Driver, CachingClient.Backend {
  private static final String CACHE = "ship";

  private final Ship ship;
  private final CachingClients clients;
  private final Ignite ignite;

  /** The deck plan's writers take turns here. Let loose, they starve each other and its readers. */
  private final Object planWriter = new Object();

  private final IgniteCache<Long, byte[]> entries;

  IgniteDriver(Endpoint endpoint, Ship ship) {
    this.ship = ship;
    clients = new CachingClients(this, ship);
    Path folder = Path.of(Objects.requireNonNull(endpoint.credentials())).toAbsolutePath();
    ignite =
        Ignition.start(
            IgniteNode.onLoopback(
                    folder.resolve("client" + ProcessHandle.current().pid()), endpoint.addresses())
                .setClientMode(true));
    ignite.cluster().state(ClusterState.ACTIVE);
    entries =
        ignite.getOrCreateCache(
            new CacheConfiguration<Long, byte[]>(CACHE)
                .setAtomicityMode(CacheAtomicityMode.TRANSACTIONAL)
                .setBackups(2)
                .setWriteSynchronizationMode(CacheWriteSynchronizationMode.FULL_SYNC)
                .setAffinity(new ZoneAffinity()));
  }

  @Override
  public void load(int from, int to) {
    ignite.cluster().disableWal(CACHE);
    try (IgniteDataStreamer<Long, byte[]> streamer = ignite.dataStreamer(CACHE)) {
      for (int assembly = from; assembly < to; assembly++) {
        Map<Long, byte[]> batch = new HashMap<>();
        batch.put(ZoneAffinity.headerKey(assembly), Header.LOADED.bytes());
        for (int slot = 0; slot < ship.objectsIn(assembly); slot++) {
          long object = Ship.object(assembly, slot);
          batch.put(object, ship.initialValue(object));
        }
        streamer.addData(batch);
      }
    }
    ignite.cluster().enableWal(CACHE);
  }

  @Override
  public Client connect(String name, long cacheBytes) {
    return clients.connect(cacheBytes);
  }

  @Override
  public boolean refresh(CacheSnapshot snapshot) {
    return attempt(snapshot, () -> {});
  }

  @Override
  public boolean update(CacheSnapshot snapshot, Runnable body, @Nullable CacheSnapshot failed) {
    if (!snapshot.readsOnlyPlans()) {
      return attempt(snapshot, body);
    }
    synchronized (planWriter) {
      return attempt(snapshot, body);
    }
  }

  private boolean attempt(CacheSnapshot snapshot, Runnable body) {
    Map<Integer, Header> raised = new HashMap<>();
    try (Transaction transaction = ignite.transactions().txStart(OPTIMISTIC, SERIALIZABLE)) {
      Map<Integer, Header> headers = fetch(snapshot);
      body.run();
      Map<Long, byte[]> writes = new TreeMap<>(snapshot.writes());
      for (long object : snapshot.writes().keySet()) {
        int assembly = Ship.assemblyOf(object);
        Header before = Objects.requireNonNull(headers.get(assembly));
        raised.put(assembly, before.afterWriting(snapshot.writesIn(assembly).keySet()));
      }
      raised.forEach(
          (assembly, header) -> writes.put(ZoneAffinity.headerKey(assembly), header.bytes()));
      if (!writes.isEmpty()) {
        entries.putAll(writes);
      }
      transaction.commit();
    } catch (TransactionOptimisticException conflict) {
      return false;
    } catch (IgniteException | CacheException e) {
      throw raised.isEmpty() ? StoreException.refused(e) : StoreException.inDoubt(e);
    }
    raised.forEach((assembly, header) -> snapshot.committed(assembly, header.version()));
    snapshot.keep();
    return true;
  }

  @Override
  public boolean everyRunIsConsistent() {
    return false;
  }

  @Override
  public void close() {
    ignite.close();
  }

  /** Brings the snapshot up to the headers that it reads, and returns those. */
  private Map<Integer, Header> fetch(CacheSnapshot snapshot) {
    int[] numbers = snapshot.numbers();
    int[] known = snapshot.versions();
    Set<Long> keys = new TreeSet<>();
    IntStream.of(numbers).forEach(assembly -> keys.add(ZoneAffinity.headerKey(assembly)));
    Map<Long, byte[]> read = entries.getAll(keys);
    Map<Integer, Header> headers = new HashMap<>();
    Set<Long> changed = new TreeSet<>();
    Set<Long> asLoaded = new TreeSet<>();
    for (int i = 0; i < numbers.length; i++) {
      var header = new Header(Objects.requireNonNull(read.get(ZoneAffinity.headerKey(numbers[i]))));
      headers.put(numbers[i], header);
      // A value cannot be older than version 0, and if it is newer, its header fails validation.
      Set<Long> wanted = header.version() == 0 ? asLoaded : changed;
      for (long left = header.changedSince(known[i]) & ship.slotsOf(numbers[i]);
          left != 0;
          left &= left - 1) {
        wanted.add(Ship.object(numbers[i], Long.numberOfTrailingZeros(left)));
      }
    }
    BiConsumer<Long, byte[]> take =
        (object, value) -> {
          int assembly = Ship.assemblyOf(object);
          snapshot.fetched(
              assembly,
              Objects.requireNonNull(headers.get(assembly)).version(),
              Ship.slotOf(object),
              value);
        };
    if (!changed.isEmpty()) {
      entries.getAll(changed).forEach(take);
    }
    if (!asLoaded.isEmpty()) {
      entries.getAllOutTx(asLoaded).forEach(take);
    }
    return headers;
  }
}
