package dev.keelson.peers;

import dev.keelson.bench.ship.Footprint;
import dev.keelson.bench.ship.Graph;
import dev.keelson.bench.ship.Head;
import dev.keelson.bench.ship.Ship;
import dev.keelson.bench.store.Navigator;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A transaction on a linked ship, whose footprint is known only once it has run. So it runs on the
 * cache as it stands, has everything that it read checked in one request, and runs again if any of
 * that had changed. An object's id is its number.
 */
public final class Exploration implements Navigator {
  /** What a peer needs for this, beside its side of an attempt with a known footprint. */
  public interface Backend extends CachingClient.Backend {
    /** A head by itself. Empty if the store keeps an assembly under one key, and sends it whole. */
    Optional<byte[]> fetchHead(int assembly);

    /** Commits a snapshot's writes, or returns false if something that it read has changed. */
    boolean commit(CacheSnapshot snapshot);
  }

  /** The value that deletes an object. */
  private static final byte[] DELETED = new byte[0];

  /** The copy of an assembly that the transaction works on, and the slots that its run has read. */
  private static final class Visited {
    Assembly copy;
    long mask;

    Visited(Assembly copy) {
      this.copy = copy;
    }
  }

  private final Backend backend;
  private final AssemblyCache cache;
  private final Ship ship;
  private final Graph graph;
  private final Meter meter;
  private final NavigableMap<Integer, Visited> visited = new TreeMap<>();
  private final Map<Long, byte[]> writes = new HashMap<>();
  private @Nullable Visited last;
  private int reads;
  private int misses;

  /** Whether the copies are one state of the store, from after the transaction began. */
  private boolean current = true;

  Exploration(Backend backend, AssemblyCache cache, Ship ship, Meter meter) {
    this.backend = backend;
    this.cache = cache;
    this.ship = ship;
    this.meter = meter;
    graph = new Graph(ship);
  }

  /** Runs the body until it commits. */
  void transact(Consumer<Navigator> body) {
    run(body);
    while (!current) {
      CacheSnapshot snapshot = snapshot();
      backend.refresh(snapshot);
      meter.refreshed(snapshot);
      adopt(snapshot);
      current = true;
      if (snapshot.misses > 0) {
        run(body);
      }
    }
    if (!writes.isEmpty()) {
      commit(body);
    }
    meter.read(reads, Math.min(reads, misses));
  }

  private void commit(Consumer<Navigator> body) {
    CacheSnapshot attempt = snapshot();
    attempt.writes().putAll(writes);
    boolean committed = backend.commit(attempt);
    meter.wrote(attempt);
    while (!committed) {
      CacheSnapshot locked = snapshot();
      Runnable rerun =
          () -> {
            adopt(locked);
            run(body);
            describeReads(locked);
            locked.writes().putAll(writes);
          };
      committed = backend.update(locked, rerun, attempt);
      meter.refreshed(locked);
      meter.wrote(locked);
      attempt = locked;
    }
  }

  private void run(Consumer<Navigator> body) {
    visited.values().forEach(assembly -> assembly.mask = 0);
    writes.clear();
    reads = 0;
    body.accept(this);
  }

  private CacheSnapshot snapshot() {
    Assembly[] copies = visited.values().stream().map(it -> it.copy).toArray(Assembly[]::new);
    var snapshot = new CacheSnapshot(cache, ship, copies);
    describeReads(snapshot);
    return snapshot;
  }

  /** Tells a snapshot, which must cover them, of the slots that the last run read. */
  private void describeReads(CacheSnapshot snapshot) {
    visited.forEach(
        (number, assembly) -> snapshot.masks()[snapshot.indexOf(number)] = assembly.mask);
  }

  private void adopt(CacheSnapshot snapshot) {
    for (Assembly copy : snapshot.assemblies()) {
      visited.computeIfAbsent(copy.number(), _ -> new Visited(copy)).copy = copy;
    }
  }

  @Override
  public int readPlan(int plan, byte[] into) {
    return readPart(find(plan), into);
  }

  @Override
  public long find(int assembly) {
    return graph.object(assembly, 0);
  }

  @Override
  public boolean readHead(long id, Head into) {
    byte[] value = value(id);
    return into.parse(value, value.length);
  }

  @Override
  public int readPart(long id, byte[] into) {
    byte[] value = value(id);
    System.arraycopy(value, 0, into, 0, Math.min(value.length, into.length));
    return value.length == 0 ? -1 : value.length;
  }

  @Override
  public void fetch(long[] ids) {
    fetchWhole(Arrays.stream(ids).mapToInt(graph::assemblyOf).distinct().boxed().toList());
  }

  @Override
  public void writeHead(long id, Head head) {
    writes.put(id, head.toBytes());
  }

  @Override
  public void writePart(long id, byte[] value) {
    writes.put(id, value);
  }

  @Override
  public long createPart(long head, int slot, byte[] value) {
    long id = graph.object(graph.assemblyOf(head), slot);
    writes.put(id, value);
    return id;
  }

  @Override
  public void deletePart(long id) {
    writes.put(id, DELETED);
  }

  private byte[] value(long id) {
    int number = graph.assemblyOf(id);
    Visited assembly = last != null && last.copy.number() == number ? last : visit(number);
    last = assembly;
    int slot = graph.slotOf(id);
    assembly.mask |= 1L << (slot % Long.SIZE);
    reads++;
    byte[] value = assembly.copy.values()[slot];
    return value == null ? DELETED : value;
  }

  private Visited visit(int number) {
    Visited assembly = visited.get(number);
    if (assembly != null) {
      return assembly;
    }
    current = false;
    Assembly cached = cache.get(new int[] {number})[0];
    if (cached.version() >= 0) {
      visited.put(number, new Visited(cached));
    } else {
      if (ship.isLinked(number)) {
        // Only the head tells which parts there are. They then come in one batch.
        backend.fetchHead(number).ifPresent(head -> meter.missed(head.length));
      }
      fetchWhole(List.of(number));
    }
    return visit(number);
  }

  private void fetchWhole(List<Integer> numbers) {
    var footprint = new Footprint();
    numbers.forEach(number -> footprint.add(number, -1L));
    var snapshot = new CacheSnapshot(cache, footprint, ship);
    backend.refresh(snapshot);
    meter.missed(snapshot.fetchedBytes);
    misses += snapshot.misses;
    adopt(snapshot);
    current = false;
  }
}
