package dev.keelson.bench.features;

import dev.keelson.objects.Index;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.ObjectView;
import dev.keelson.objects.Ref;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * An index from part numbers to a thousand parts. The even numbers are loaded, the odd put later.
 */
final class IndexTimings {
  record Part(int serial) {}

  private static final int LOAD_BATCH = 100_000;
  private static final int WRITERS = 16;
  private static final int PUTS_EACH = 250;

  private final Trial trial;
  private final int size;
  private final Index<String, Part> index;
  private final List<Ref<Part>> parts;
  private final SplittableRandom random = new SplittableRandom(1);

  private IndexTimings(Trial trial, Keelson db) {
    this.trial = trial;
    size = trial.size();
    index = db.update(tx -> tx.createIndex(String.class, Part.class));
    parts =
        db.update(tx -> IntStream.range(0, 1000).mapToObj(i -> tx.create(new Part(i))).toList());
  }

  static void run(Trial trial) {
    try (Keelson db = trial.connect()) {
      var timings = new IndexTimings(trial, db);
      trial.time("load in key order, with putAll", trial.size(), () -> timings.load(db));
      timings.lookUp();
      timings.scan();
      timings.putAndRemove(db);
      timings.putConcurrently(db);
    }
  }

  private static String key(long number) {
    return "PN" + (100_000_000_000L + number);
  }

  private Ref<Part> part(long number) {
    return parts.get((int) (number % parts.size()));
  }

  private long anyLoaded() {
    return 2L * random.nextInt(size);
  }

  private void load(Keelson db) {
    for (long from = 0; from < size; from += LOAD_BATCH) {
      Map<String, Ref<Part>> batch = new LinkedHashMap<>();
      LongStream.range(from, Math.min(size, from + LOAD_BATCH))
          .forEach(i -> batch.put(key(2 * i), part(2 * i)));
      db.write(tx -> index.putAll(tx, batch));
    }
  }

  private void get(ObjectView view, long number) {
    Trial.check(index.get(view, key(number)).orElseThrow().id(), part(number).id());
  }

  private void lookUp() {
    long[] numbers = LongStream.generate(this::anyLoaded).limit(1000).toArray();
    try (Keelson db = trial.connect()) {
      trial.time("get, cold cache", numbers.length, () -> getAll(db, numbers, 1));
      trial.timeWarm("get, warm", numbers.length * 100L, () -> getAll(db, numbers, 100));
    }
  }

  private void getAll(Keelson db, long[] numbers, int times) {
    db.read(
        tx -> {
          for (int i = 0; i < numbers.length * times; i++) {
            get(tx, numbers[i % numbers.length]);
          }
          return true;
        });
  }

  private void scan() {
    try (Keelson db = trial.connect()) {
      trial.time(
          "range of 100, cold, a transaction each",
          200,
          () -> LongStream.generate(this::anyLoaded).limit(200).forEach(from -> range(db, from)));
    }
    try (Keelson db = trial.connect()) {
      trial.time("scan all, cold", size, () -> Trial.check(count(db), size));
      trial.timeWarm("scan all, warm", size, () -> Trial.check(count(db), size));
    }
  }

  private void range(Keelson db, long from) {
    long found = db.read(tx -> index.range(tx, key(from), key(from + 200)).count());
    Trial.check(found, Math.min(100, size - from / 2));
  }

  private long count(Keelson db) {
    return db.read(tx -> index.entries(tx).count());
  }

  private void putAndRemove(Keelson db) {
    long first = 2L * size;
    int count = 20_000;
    trial.time(
        "put one by one, in one transaction",
        count,
        () ->
            db.write(
                tx ->
                    LongStream.range(first, first + count)
                        .forEach(n -> index.put(tx, key(n), part(n)))));
    trial.time(
        "remove one by one, in one transaction",
        count,
        () ->
            db.write(
                tx ->
                    LongStream.range(first, first + count).forEach(n -> index.remove(tx, key(n)))));
  }

  private void putConcurrently(Keelson db) {
    var reruns = new LongAdder();
    int puts = WRITERS * PUTS_EACH;
    trial.time(
        "put a transaction, " + WRITERS + " new clients",
        puts,
        () -> {
          try (var pool = Executors.newVirtualThreadPerTaskExecutor()) {
            IntStream.range(0, WRITERS)
                .mapToObj(
                    writer -> CompletableFuture.runAsync(() -> reruns.add(write(writer)), pool))
                .toList()
                .forEach(CompletableFuture::join);
          }
        });
    trial.note("reruns a put: %.3f".formatted(reruns.doubleValue() / puts));
    Trial.check(count(db), (long) size + puts);
  }

  private long write(int writer) {
    var keys = new SplittableRandom(writer);
    try (Keelson db = trial.connect()) {
      for (int i = 0; i < PUTS_EACH; i++) {
        String key = key(2L * keys.nextInt(size) + 1) + "-" + writer + "-" + i;
        db.write(tx -> index.put(tx, key, parts.getFirst()));
      }
      return db.stats().retries();
    }
  }
}
