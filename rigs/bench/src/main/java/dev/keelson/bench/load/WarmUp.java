package dev.keelson.bench.load;

import dev.keelson.bench.ship.Footprint;
import dev.keelson.bench.ship.Part;
import dev.keelson.bench.ship.Ship;
import dev.keelson.bench.store.Client;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What each engineer's cache holds before the first transaction, and the fetching of it. */
record WarmUp(Ship ship, Traffic traffic, Caches caches, Walks walks) {
  private static final long BATCH_BYTES = 4 << 20;
  private static final int BATCH_COLD_PAGES = 4096;
  private static final int BATCH_LINKED = 16;

  /** Fills a cache, and returns the bytes of the objects fetched. */
  long fill(Client client, int number) {
    long bytes = fetch(client, coldPages(number));
    bytes +=
        traffic.workload().isLinked()
            ? fetchLinked(client, number)
            : fetch(client, favourites(number));
    return bytes + fetch(client, IntStream.range(0, ship.plans()));
  }

  /** All that a cache is filled with and that transactions read. */
  IntStream assemblies(int number) {
    return IntStream.concat(favourites(number), IntStream.range(0, ship.plans()));
  }

  /**
   * The same without the deck plans. On a linked ship the likeliest come first, since fetching may
   * stop early. On a flat one they come last, so that a cache that evicts keeps them.
   */
  IntStream favourites(int number) {
    int room = caches.warm() && number < traffic.working() ? caches.assembliesOf(number, ship) : 0;
    if (traffic.workload().isLinked()) {
      return walks.favourites(number).limit(room);
    }
    int home = Math.min(room, ship.homeSize());
    int catalogue = Math.min(room - home, ship.catalogue());
    int more = number < caches.full() ? Math.min(room - home - catalogue, ship.zones()) : 0;
    return Stream.of(
            backwards(ship.firstColdPage() - more, more),
            backwards(ship.firstOfCatalogue(), catalogue),
            backwards(ship.home(number, traffic.workstations()), home))
        .flatMapToInt(range -> range);
  }

  private IntStream coldPages(int number) {
    int choices = ship.coldPages() - caches.coldPages() + 1;
    return backwards(
        ship.firstColdPage() + Math.floorMod(Part.weight(number), choices), caches.coldPages());
  }

  /** Stops once a cacheful has come: with scattered parts, a store may ship far more than asked. */
  private long fetchLinked(Client client, int number) {
    int[] assemblies = favourites(number).toArray();
    long full = caches.bytesOf(number);
    var batch = new Footprint();
    int next = 0;
    while (next < assemblies.length && client.stats().bytesReceived() < full) {
      batch.clear();
      while (next < assemblies.length && batch.visits() < BATCH_LINKED) {
        batch.add(assemblies[next++], -1L);
      }
      client.warm(batch);
    }
    return next * ship.assemblyBytes();
  }

  private long fetch(Client client, IntStream assemblies) {
    long bytes = 0;
    var batch = new Footprint();
    for (var left = assemblies.iterator(); left.hasNext(); batch.clear()) {
      for (long full = bytes + BATCH_BYTES;
          left.hasNext() && bytes < full && batch.visits() < BATCH_COLD_PAGES; ) {
        int assembly = left.nextInt();
        batch.add(assembly, ship.slotsOf(assembly));
        bytes += (long) ship.objectsIn(assembly) * ship.objectBytesIn(assembly);
      }
      client.warm(batch);
    }
    return bytes;
  }

  private static IntStream backwards(int first, int count) {
    return IntStream.range(0, count).map(i -> first + count - 1 - i);
  }
}
