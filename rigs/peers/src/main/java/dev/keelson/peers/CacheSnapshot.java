package dev.keelson.peers;

import dev.keelson.bench.ship.Footprint;
import dev.keelson.bench.ship.Graph;
import dev.keelson.bench.ship.Ship;
import dev.keelson.bench.store.Client;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * One attempt's copies of the assemblies that it reads, in ascending order, and its writes. It
 * starts from the cache, is brought up to date by the store, and only then goes back to the cache.
 */
public final class CacheSnapshot implements Client.Writer {
  private final AssemblyCache cache;
  private final int[] numbers;
  private final long[] masks;
  private final Assembly[] cached;
  private final Assembly[] current;
  private final NavigableMap<Long, byte[]> writes;
  private final Graph graph;
  private int lastRead;

  /** What was fetched: objects that the attempt reads, deck plans, and bytes. */
  int misses;

  int planFetches;
  long fetchedBytes;
  private final int plans;

  CacheSnapshot(AssemblyCache cache, Footprint footprint, Ship ship) {
    this(cache, ship, cache.get(distinctAssemblies(footprint)));
    for (int visit = 0; visit < footprint.visits(); visit++) {
      masks[indexOf(footprint.assembly(visit))] |= footprint.mask(visit);
    }
  }

  /** Starts from these copies, in ascending order, of which no slots have been read yet. */
  CacheSnapshot(AssemblyCache cache, Ship ship, Assembly[] copies) {
    this.cache = cache;
    plans = ship.plans();
    graph = new Graph(ship);
    writes =
        new TreeMap<>(Comparator.comparingInt(graph::assemblyOf).thenComparingInt(graph::slotOf));
    numbers = new int[copies.length];
    Arrays.setAll(numbers, i -> copies[i].number());
    masks = new long[copies.length];
    cached = copies;
    current = copies.clone();
  }

  private static int[] distinctAssemblies(Footprint footprint) {
    int[] visited = new int[footprint.visits()];
    Arrays.setAll(visited, footprint::assembly);
    Arrays.sort(visited);
    int distinct = 0;
    for (int number : visited) {
      if (distinct == 0 || visited[distinct - 1] != number) {
        visited[distinct++] = number;
      }
    }
    return Arrays.copyOf(visited, distinct);
  }

  Assembly[] assemblies() {
    return current;
  }

  public Graph graph() {
    return graph;
  }

  public int[] numbers() {
    return numbers;
  }

  /** The slots read of each assembly. Bit {@code slot % 64} stands for a slot. */
  public long[] masks() {
    return masks;
  }

  public int[] versions() {
    int[] versions = new int[current.length];
    Arrays.setAll(versions, i -> current[i].version());
    return versions;
  }

  public int indexOf(int assembly) {
    return Arrays.binarySearch(numbers, assembly);
  }

  /** The new values, by object number, in the order of assemblies. An empty one deletes. */
  public NavigableMap<Long, byte[]> writes() {
    return writes;
  }

  /** Takes an object that has changed between the cached version of its assembly and this one. */
  public void fetched(int assembly, int version, int slot, byte[] value) {
    int index = indexOf(assembly);
    set(index, version, slot, value);
    misses += (int) (masks[index] >>> slot) & 1;
    planFetches += assembly < plans ? 1 : 0;
    fetchedBytes += value.length;
  }

  /** Takes the attempt's own writes, unless the assembly's new version shows others in between. */
  public void committed(int assembly, int version) {
    int index = indexOf(assembly);
    Map<Long, byte[]> own = writesIn(assembly);
    if (version == current[index].version() + own.size()) {
      own.forEach((object, value) -> set(index, version, graph.slotOf(object), value));
    }
  }

  /** Whether this is a change of the deck plan, which everybody knows to be contended. */
  public boolean readsOnlyPlans() {
    return numbers[numbers.length - 1] < plans;
  }

  public boolean writesTo(int assembly) {
    return !writesIn(assembly).isEmpty();
  }

  public Map<Long, byte[]> writesIn(int assembly) {
    return writes.subMap(
        graph.object(assembly, 0), true, graph.object(assembly, Graph.SLOTS - 1), true);
  }

  /** Gives the cache what is newer here. Call only once that is known to be committed. */
  public void keep() {
    for (int i = 0; i < current.length; i++) {
      if (current[i].version() != cached[i].version()) {
        cache.put(current[i]);
        cached[i] = current[i];
      }
    }
  }

  /** Gives another cache these assemblies, in memory of its own. */
  void copyTo(AssemblyCache other) {
    for (Assembly assembly : current) {
      other.put(assembly.copy());
    }
  }

  @Override
  public int read(long object, byte[] into) {
    if (numbers[lastRead] != Ship.assemblyOf(object)) {
      lastRead = indexOf(Ship.assemblyOf(object));
    }
    byte[] value = current[lastRead].values()[Ship.slotOf(object)];
    if (value == null) {
      return -1;
    }
    System.arraycopy(value, 0, into, 0, Math.min(value.length, into.length));
    return value.length;
  }

  @Override
  public void write(long object, byte[] value) {
    writes.put(object, value);
  }

  private void set(int index, int version, int slot, byte[] value) {
    if (current[index].version() != version) {
      current[index] = current[index].at(version);
    }
    current[index].values()[slot] = value;
  }
}
