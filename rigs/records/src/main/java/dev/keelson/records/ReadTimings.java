package dev.keelson.records;

import dev.keelson.objects.Keelson;
import dev.keelson.objects.ObjectView;
import dev.keelson.objects.Ref;
import dev.keelson.records.Model.FlatPart;
import dev.keelson.records.Model.Item;
import dev.keelson.records.Model.OlderPart;
import dev.keelson.records.Model.Part;
import dev.keelson.records.Model.Solid;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntToDoubleFunction;
import java.util.function.ToDoubleFunction;
import java.util.function.UnaryOperator;

/**
 * Scattered reads of parts in a full cache. The round trip that ends a transaction is not timed.
 */
final class ReadTimings {
  private static final int READS = 20_000;
  private static final int ROUNDS = 200;
  private static final int THREADS = 4;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from leaving out the reads.
  private static volatile double sink;

  private final Ship ship;

  ReadTimings(Ship ship) {
    this.ship = ship;
  }

  void workingSets() {
    for (int megabytes : new int[] {5, 200, Integer.MAX_VALUE}) {
      int among = ship.partsIn(megabytes);
      double floor = floor(among);
      try (Keelson db = ship.connectFull()) {
        long misses = db.stats().misses();
        Pauses pauses = new Pauses();
        double nanos = Race.medians(ROUNDS, gets(db, Part.class, Part::mass, among))[0];
        System.out.printf(
            "get in %,5d MB   %,7.0f ns   floor %,5.0f ns %5.1fx   %,d misses, worst pause %d ms%n",
            (long) among * ship.partBytes() / 1_000_000,
            nanos,
            floor,
            nanos / floor,
            db.stats().misses() - misses,
            Math.max(0, pauses.summary().getMax()));
      }
    }
  }

  private double floor(int among) {
    RecordMap map = new RecordMap(ship.ids(), among);
    IntToDoubleFunction reads =
        round -> {
          Ref<Part>[] refs = ship.draw(Part.class, among, READS, round);
          double sum = 0;
          long start = System.nanoTime();
          for (Ref<Part> ref : refs) {
            sum += map.get(ref.id()).mass();
          }
          sink = sum;
          return (double) (System.nanoTime() - start) / READS;
        };
    return Race.medians(ROUNDS, reads)[0];
  }

  void referenceTypes() {
    try (Keelson db = ship.connectFull()) {
      Ref<Part> one = Ref.of(Part.class, ship.ids()[0]);
      Ref<Part> other = Ref.of(Part.class, ship.ids()[1]);
      List<Ref<?>> same = List.of(one, one, one);
      List<Ref<?>> three = List.of(other, other.as(Solid.class), other.as(Item.class));
      double[] nanos =
          Race.medians(
              ROUNDS,
              round -> db.read(tx -> Race.nanosEach(READS, i -> tx.get(same.get(i % 3)))),
              round -> db.read(tx -> Race.nanosEach(READS, i -> tx.get(three.get(i % 3)))));
      System.out.printf(
          "get through three types of Ref %,.0f ns, through one %,.0f ns %5.1fx%n",
          nanos[1], nanos[0], nanos[1] / nanos[0]);
    }
  }

  void threads() {
    try (Keelson db = ship.connectFull();
        ExecutorService pool = Executors.newFixedThreadPool(THREADS)) {
      for (int among : new int[] {ship.partsIn(200), ship.ids().length}) {
        IntToDoubleFunction gets = gets(db, Part.class, Part::mass, among);
        IntToDoubleFunction together =
            round -> {
              List<CompletableFuture<Double>> all = new ArrayList<>();
              for (int i = 1; i <= THREADS; i++) {
                int seed = round + i * ROUNDS;
                all.add(CompletableFuture.supplyAsync(() -> gets.applyAsDouble(seed), pool));
              }
              return all.stream().mapToDouble(CompletableFuture::join).max().orElseThrow();
            };
        double[] nanos = Race.medians(ROUNDS, gets, together);
        System.out.printf(
            "%d threads in %,5d MB are %.1f times as fast as one%n",
            THREADS, (long) among * ship.partBytes() / 1_000_000, THREADS * nanos[0] / nanos[1]);
      }
    }
  }

  void olderTools() {
    tool("a current tool", Part.class, Part::mass, Specimen.PART.edit());
    tool(
        "one that lacks a field",
        OlderPart.class,
        OlderPart::mass,
        p ->
            new OlderPart(
                p.name(),
                "",
                p.material(),
                p.status(),
                1,
                2,
                p.placement(),
                p.neighbours(),
                p.rest()));
    tool(
        "one that lacks a nested field",
        FlatPart.class,
        FlatPart::mass,
        p ->
            new FlatPart(
                p.name(), "", p.material(), p.status(), 1, 2, 3, p.placement(), p.neighbours()));
  }

  private <T> void tool(
      String name, Class<T> type, ToDoubleFunction<T> field, UnaryOperator<T> edit) {
    try (Keelson db = ship.connectFull()) {
      Pauses pauses = new Pauses();
      double get = Race.medians(ROUNDS, gets(db, type, field, ship.ids().length))[0];
      var paused = pauses.summary();
      IntToDoubleFunction modifies =
          round -> {
            try (var tx = db.begin()) {
              return Race.nanosEach(1000, i -> tx.modify(Ref.of(type, ship.ids()[i]), edit));
            }
          };
      System.out.printf(
          "%-30s get anywhere %,6.0f ns   pauses: worst %d ms, in all %d ms   modify %,6.0f ns%n",
          name,
          get,
          Math.max(0, paused.getMax()),
          paused.getSum(),
          Race.medians(ROUNDS, modifies)[0]);
    }
  }

  private <T> IntToDoubleFunction gets(
      Keelson db, Class<T> type, ToDoubleFunction<T> field, int among) {
    return round -> {
      Ref<T>[] refs = ship.draw(type, among, READS, round);
      return db.read(tx -> nanosEach(tx, refs, field));
    };
  }

  private static <T> double nanosEach(ObjectView view, Ref<T>[] refs, ToDoubleFunction<T> field) {
    double sum = 0;
    long start = System.nanoTime();
    for (Ref<T> ref : refs) {
      sum += field.applyAsDouble(view.get(ref));
    }
    sink = sum;
    return (double) (System.nanoTime() - start) / refs.length;
  }
}
