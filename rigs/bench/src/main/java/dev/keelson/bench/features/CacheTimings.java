package dev.keelson.bench.features;

import dev.keelson.client.ClientOptions;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.Ref;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Reads unchanged records one by one after a restart on a cache file, from 30 ms away at 100
 * Mbit/s. Then reads ten times as many, twice, in a cache that has no room for their decoded
 * values.
 */
final class CacheTimings {
  record Part(int number, String name, List<Double> position) {}

  private static final Duration ROUND_TRIP = Duration.ofMillis(30);
  private static final int MEGABITS = 100;
  private static final int SPREAD = 30;
  private static final int BATCH = 10_000;

  private final Trial trial;
  private final List<Ref<Part>> parts = new ArrayList<>();

  private CacheTimings(Trial trial) {
    this.trial = trial;
  }

  static void run(Trial trial) throws IOException {
    var timings = new CacheTimings(trial);
    timings.store();
    try (var link = new FarLink(trial.options().addresses().getFirst(), ROUND_TRIP, MEGABITS)) {
      timings.restart("side by side", 1, link);
      timings.restart("one in thirty", SPREAD, link);
    }
    timings.decode();
  }

  private void store() {
    try (Keelson db = trial.connect()) {
      while (parts.size() < SPREAD * trial.size()) {
        List<Part> batch =
            IntStream.range(parts.size(), parts.size() + BATCH)
                .mapToObj(CacheTimings::part)
                .toList();
        parts.addAll(db.update(tx -> batch.stream().map(tx::create).toList()));
      }
    }
  }

  private void restart(String name, int step, FarLink link) {
    List<Ref<Part>> some =
        IntStream.range(0, trial.size()).mapToObj(i -> parts.get(i * step)).toList();
    var file = trial.folder().resolve("cache-" + step);
    try (Keelson db = Keelson.connect(trial.options().withCacheFile(file))) {
      db.read(view -> view.getAll(some));
    }
    try (Keelson db = trial.connect()) {
      IntStream.range(0, 100).forEach(i -> db.write(tx -> tx.create(part(i))));
    }
    long start = System.nanoTime();
    try (Keelson db = Keelson.connect(ClientOptions.of(link.address()).withCacheFile(file))) {
      long connected = System.nanoTime();
      Trial.check(sum(db, some), (long) step * some.size() * (some.size() - 1) / 2);
      trial.note(
          "restart, %-14s %5.2f s to connect %5.2f s to read %,5d fetch waits %,5d requests %,6d KB"
              .formatted(
                  name,
                  (connected - start) / 1e9,
                  (System.nanoTime() - connected) / 1e9,
                  db.stats().fetchWaits(),
                  db.stats().requests(),
                  (db.stats().bytesReceived() + db.stats().bytesSent()) / 1000));
    }
  }

  private void decode() {
    List<Ref<Part>> some = parts.subList(0, 10 * trial.size());
    long[] ids = some.stream().mapToLong(Ref::id).toArray();
    long stored;
    try (Keelson db = trial.connect()) {
      stored =
          db.read(view -> view.raw().getMany(ids).stream().mapToLong(value -> value.length).sum());
    }
    try (Keelson db = Keelson.connect(trial.options().withCacheBytes(2 * stored))) {
      sum(db, some);
      long misses = db.stats().misses();
      Trial.check(sum(db, some), (long) some.size() * (some.size() - 1) / 2);
      trial.note(
          "%,d KB of records, decoded in a cache of twice that: %,d misses the second time"
              .formatted(stored / 1000, db.stats().misses() - misses));
    }
  }

  private static long sum(Keelson db, List<Ref<Part>> refs) {
    return db.read(view -> refs.stream().mapToLong(ref -> view.get(ref).number()).sum());
  }

  private static Part part(int number) {
    return new Part(number, "Part " + number, List.of(number * 0.1, number * 0.2, number * 0.3));
  }
}
