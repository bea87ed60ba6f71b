package dev.keelson.bench.load;

import dev.keelson.bench.ship.Footprint;
import dev.keelson.bench.ship.Homes;
import dev.keelson.bench.ship.Part;
import dev.keelson.bench.ship.Ship;
import dev.keelson.bench.store.Client;
import java.util.stream.IntStream;

/** What each engineer's cache holds before the first transaction, and the fetching of it. */
record WarmUp(Ship ship, Traffic traffic, Caches caches, Walks walks) {
  private static final long BATCH_BYTES = 4 << 20;
  private static final int BATCH_OBJECTS = 10_000;
  private static final int BATCH_LINKED = 16;

  /** Fills a cache, and returns the bytes of the objects fetched. */
  long fill(Client client, int number) {
    long bytes = fetch(client, filler(client, number)) + fetch(client, coldPages(number));
    bytes += ship.hasHeads() ? fetchLinked(client, number) : fetch(client, favourites(number));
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
    int room = caches.warm() && number < traffic.working() ? caches.assemblies(ship) : 0;
    if (ship.hasHeads()) {
      return walks.favourites(number).limit(room);
    }
    int home = Math.min(room, ship.homeSize());
    int catalogue = Math.min(room - home, ship.catalogue());
    Homes homes = traffic.homes(ship);
    return IntStream.concat(
        backwards(ship.firstOfCatalogue(), catalogue),
        backwards(homes.start(number), home).map(homes::assembly));
  }

  /** What makes a full cache full: a stretch of the ship, which ends once the client says so. */
  private IntStream filler(Client client, int number) {
    long room =
        caches.warm() && caches.full().contains(number)
            ? Caches.FULL_BYTES * 19 / 20 - caches.bytes()
            : 0;
    int count = Math.clamp(room / ship.loadedAssemblyBytes(), 0, ship.zones());
    int first = ship.firstOfZones() + Math.floorMod(Part.weight(number), ship.zones() - count + 1);
    return IntStream.range(first, first + count).takeWhile(_ -> client.cachedBytes() < room);
  }

  private IntStream coldPages(int number) {
    int choices = ship.coldPages() - caches.coldPages() + 1;
    return backwards(
        ship.firstColdPage() + Math.floorMod(Part.weight(number), choices), caches.coldPages());
  }

  /** Stops once a cacheful has come: with scattered parts, a store may ship far more than asked. */
  private long fetchLinked(Client client, int number) {
    int[] assemblies = favourites(number).toArray();
    long full = client.stats().bytesReceived() + caches.bytesOf(number);
    var batch = new Footprint();
    int next = 0;
    while (next < assemblies.length && client.stats().bytesReceived() < full) {
      batch.clear();
      while (next < assemblies.length && batch.visits() < BATCH_LINKED) {
        batch.add(assemblies[next++], -1L);
      }
      client.warm(batch);
    }
    return next * ship.loadedAssemblyBytes();
  }

  private long fetch(Client client, IntStream assemblies) {
    long bytes = 0;
    var batch = new Footprint();
    for (var left = assemblies.iterator(); left.hasNext(); batch.clear()) {
      for (long full = bytes + BATCH_BYTES;
          left.hasNext() && bytes < full && batch.objects() < BATCH_OBJECTS; ) {
        int assembly = left.nextInt();
        batch.add(assembly, ship.slotsOf(assembly));
        bytes +=
            ship.objectsIn(assembly) == 1
                ? ship.objectBytesIn(assembly)
                : ship.loadedAssemblyBytes();
      }
      client.warm(batch);
    }
    return bytes;
  }

  private static IntStream backwards(int first, int count) {
    return IntStream.range(0, count).map(i -> first + count - 1 - i);
  }
}
