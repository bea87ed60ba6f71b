package dev.keelson.bench.features;

import dev.keelson.bench.store.Parallel;
import dev.keelson.client.Snapshot;
import dev.keelson.client.internal.table.TableCheck;
import dev.keelson.objects.BoxIndex;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.KeyIndex;
import dev.keelson.objects.ObjectEditingSession;
import dev.keelson.objects.ObjectTransaction;
import dev.keelson.objects.ObjectView;
import dev.keelson.objects.Ref;
import dev.keelson.objects.Root;
import dev.keelson.objects.Shared;
import dev.keelson.objects.Sum;
import dev.keelson.objects.Table;
import dev.keelson.objects.TableIndex;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Builds, queries, checks and copies a table, and has 3,000 writers add parts with rising tags. */
final class TableTimings {
  private record Round(int rate, boolean addsToSum) {}

  record Item(int number) {}

  record Box(float x0, float y0, float z0, float x1, float y1, float z1) {}

  record Part(String tag, Ref<Item> item, Box box) {}

  private static final KeyIndex<Part, String> TAG =
      KeyIndex.of(Part.class, "tag", String.class).unique();
  private static final KeyIndex<Part, Ref<Item>> ITEM =
      KeyIndex.ofRef(Part.class, "item", Item.class).restrict();
  private static final BoxIndex<Part, Box> BOX = BoxIndex.of(Part.class, "box", Box.class);
  private static final int BATCH = 20_000;
  private static final int PARTS_AN_ITEM = 100;
  private static final int QUERIES = 200;
  private static final int SESSIONS = 1000;
  private static final int WRITERS = 3000;
  private static final int COMMITS_EACH = 2;
  private static final List<Round> ROUNDS =
      List.of(
          new Round(250, false),
          new Round(500, false),
          new Round(1000, false),
          new Round(2000, false),
          new Round(500, true),
          new Round(1000, true));

  private final Trial trial;
  private final Keelson db;
  private final Table<Item> catalogue;
  private final Table<Part> parts;
  private final List<Ref<Item>> items;
  private final AtomicInteger count;

  private TableTimings(Trial trial, Keelson db) {
    this.trial = trial;
    this.db = db;
    catalogue = db.update(tx -> tx.createTable(Item.class));
    parts = db.update(tx -> tx.createTable(Part.class));
    items =
        db.update(
            tx ->
                IntStream.range(0, Math.ceilDiv(trial.size(), PARTS_AN_ITEM))
                    .mapToObj(n -> catalogue.create(tx, new Item(n)))
                    .toList());
    count = new AtomicInteger(items.size() * PARTS_AN_ITEM);
  }

  static void run(Trial trial) {
    try (Keelson db = trial.connect()) {
      new TableTimings(trial, db).run();
    }
  }

  private void run() {
    int size = count.get();
    trial.time(
        "create members",
        size,
        () -> {
          for (int next = 0; next < size; next += BATCH) {
            int from = next;
            db.write(
                tx ->
                    IntStream.range(from, Math.min(size, from + BATCH))
                        .forEach(n -> parts.create(tx, part(n, n % items.size()))));
          }
        });
    addIndex("tag", TAG);
    addIndex("item", ITEM);
    addIndex("box", BOX);
    query("a tag", 1, (view, n) -> parts.where(view, TAG, tag(n * PARTS_AN_ITEM)));
    query(
        "100 tags",
        PARTS_AN_ITEM,
        (view, n) -> parts.range(view, TAG, tag(n * PARTS_AN_ITEM), tag((n + 1) * PARTS_AN_ITEM)));
    query("an item's 100 users", PARTS_AN_ITEM, (view, n) -> parts.where(view, ITEM, items.get(n)));
    query(
        "a box of 25",
        25,
        (view, n) -> parts.intersecting(view, BOX, new Box(n, 2, 2, n + 0.7f, 6, 6)));
    trial.time(
        "copy",
        size,
        () -> db.copy(parts, Root.ofTable("sister", Part.class), Shared.of(catalogue)));
    saveSessions();
    write();
    trial.time(
        "check both",
        size + count.longValue(),
        () -> {
          try (Snapshot snapshot = db.raw().snapshot()) {
            TableCheck.Totals totals = TableCheck.run(snapshot, snapshot::scan, trial::note);
            Trial.check(totals.faults(), 0);
            Trial.check(totals.members(), size + count.longValue() + items.size());
          }
        });
  }

  /** Meanwhile a colleague keeps adding a part and deleting it. */
  private void addIndex(String name, TableIndex<Part> index) {
    var build =
        CompletableFuture.runAsync(
            () ->
                trial.time(
                    "add an index by " + name, count.get(), () -> db.addIndex(parts, index)));
    List<Long> waits = new ArrayList<>();
    try (Keelson colleague = trial.connect()) {
      Random random = new Random(1);
      do {
        int n = random.nextInt(count.get());
        Part part = new Part(tag(n) + "a", items.get(n % items.size()), box(n));
        long began = System.nanoTime();
        Ref<Part> added = colleague.update(tx -> parts.create(tx, part));
        waits.add(System.nanoTime() - began);
        colleague.write(tx -> tx.delete(added));
        LockSupport.parkNanos(10_000_000);
      } while (!build.isDone());
    }
    build.join();
    trial.note(
        "  beside %,d additions: p99 %.0f ms, worst %.0f ms"
            .formatted(waits.size(), p99Millis(waits), Collections.max(waits) / 1e6));
  }

  /** All make their edits before any saves. Each takes a tag and a place beside the others'. */
  private void saveSessions() {
    Sum total = db.update(ObjectTransaction::createSum);
    List<ObjectEditingSession> sessions = Stream.generate(db::edit).limit(SESSIONS).toList();
    for (ObjectEditingSession session : sessions) {
      Part part = part(count.getAndIncrement(), items.size() - 1);
      session.write(
          "place",
          tx -> {
            Trial.check(
                parts.where(tx, TAG, part.tag).count()
                    + parts.intersecting(tx, BOX, part.box).count(),
                0);
            parts.create(tx, part);
            total.add(tx, 1);
          });
    }
    trial.time(
        "save neighbouring sessions with no clash",
        SESSIONS,
        () -> sessions.forEach(ObjectEditingSession::save));
    Trial.check(db.read(total::get), SESSIONS);
  }

  private static double p99Millis(List<Long> nanos) {
    return nanos.stream().sorted().toList().get(nanos.size() * 99 / 100) / 1e6;
  }

  private void query(
      String what, int answers, BiFunction<ObjectView, Integer, Stream<Ref<Part>>> query) {
    try (Keelson reader = trial.connect()) {
      Runnable all =
          () ->
              new Random(1)
                  .ints(QUERIES, 0, items.size())
                  .forEach(
                      n ->
                          Trial.check(
                              reader.<Long>read(view -> query.apply(view, n).count()), answers));
      trial.time(what + ", cold", QUERIES, all);
      long coldBytes = reader.stats().bytesReceived();
      trial.timeWarm(what + ", warm", QUERIES, all);
      long before = reader.stats().requests();
      all.run();
      trial.note(
          "  %,d bytes for a cold one, %.2f requests for a warm one"
              .formatted(
                  coldBytes / QUERIES, (double) (reader.stats().requests() - before) / QUERIES));
    }
  }

  private void write() {
    List<Keelson> writers = Collections.synchronizedList(new ArrayList<>());
    try {
      Parallel.run(
          WRITERS, 16, _ -> writers.add(Keelson.connect(trial.options().withCacheBytes(2 << 20))));
      Sum total = db.update(ObjectTransaction::createSum);
      for (Round round : ROUNDS) {
        int rate = round.rate;
        List<Long> waits = Collections.synchronizedList(new ArrayList<>());
        long before = writers.stream().mapToLong(writer -> writer.stats().retries()).sum();
        long start = System.nanoTime();
        Parallel.run(
            WRITERS,
            WRITERS,
            writer -> {
              for (double at :
                  new SplittableRandom((long) rate * WRITERS + writer)
                      .doubles(COMMITS_EACH)
                      .sorted()
                      .toArray()) {
                Thread.sleep(
                    Duration.ofNanos(
                        start
                            + (long) (at * 1e9 * WRITERS * COMMITS_EACH / rate)
                            - System.nanoTime()));
                Part part = part(count.getAndIncrement(), 0);
                Part atHome =
                    new Part(
                        part.tag, part.item, box((int) ((long) writer * trial.size() / WRITERS)));
                long began = System.nanoTime();
                writers
                    .get(writer)
                    .write(
                        tx -> {
                          parts.create(tx, atHome);
                          if (round.addsToSum) {
                            total.add(tx, 1);
                          }
                        });
                waits.add(System.nanoTime() - began);
              }
            });
        long lost = writers.stream().mapToLong(writer -> writer.stats().retries()).sum() - before;
        trial.note(
            "%,d writers, rising tags, one item%s: %,.0f of %,d commits a second, %.1f%% of attempts lost, p99 %.0f ms"
                .formatted(
                    WRITERS,
                    round.addsToSum ? ", one sum" : "",
                    1e9 * WRITERS * COMMITS_EACH / (System.nanoTime() - start),
                    rate,
                    100.0 * lost / (lost + (long) WRITERS * COMMITS_EACH),
                    p99Millis(waits)));
      }
      Trial.check(
          db.read(total::get),
          ROUNDS.stream().filter(Round::addsToSum).count() * WRITERS * COMMITS_EACH);
    } finally {
      writers.forEach(Keelson::close);
    }
  }

  private Part part(int n, int item) {
    return new Part(tag(n), items.get(item), box(n));
  }

  /** Parts fill slices of ten by ten. */
  private static Box box(int n) {
    int x = n / 100;
    int y = n / 10 % 10;
    int z = n % 10;
    return new Box(x, y, z, x + 0.5f, y + 0.5f, z + 0.5f);
  }

  private static String tag(int n) {
    return "P-" + (100_000_000 + n);
  }
}
