import dev.keelson.objects.*;
import dev.keelson.testkit.TestDatabase;
import java.util.*;
import java.util.function.*;
import java.util.stream.*;

/** See what-the-codecs-rules-cost.md. It uses only calls that release 0.6.0 has too. */
public class CodecCosts {
  static final int OBJECTS = 10_000;

  record Flat(String name, int bore, double wall, UnknownFields rest) {}
  record Flange(int bolts, double size, UnknownFields rest) {}
  record Spool(String name, int bore, List<Flange> flanges, UnknownFields rest) {}
  @StoredAs("Flange") record Graded(int bolts, double size, @MayBeAbsent int grade, UnknownFields rest) {}
  @StoredAs("Spool") record Newer(String name, int bore, List<Graded> flanges, UnknownFields rest) {}
  @StoredAs("Flange") record Plain(int bolts, UnknownFields rest) {}
  @StoredAs("Spool") record Older(String name, int bore, List<Plain> flanges, UnknownFields rest) {}
  @StoredAs("Spool") record Trimming(String name, int bore, List<Flange> flanges, UnknownFields rest) {
    Trimming { name = name.strip(); }
  }
  @StoredAs("Spool") record Copying(String name, int bore, List<Flange> flanges, UnknownFields rest) {
    Copying { flanges = List.copyOf(flanges); }
  }
  record Linked(List<Ref<Flat>> to) {}

  static long cacheBytes;
  static int rounds, repeats;

  /** The arguments are the cache's MiB, the rounds, and the warm readings in each. */
  public static void main(String[] args) {
    cacheBytes = Long.parseLong(args[0]) << 20;
    rounds = Integer.parseInt(args[1]);
    repeats = Integer.parseInt(args[2]);
    try (var database = TestDatabase.start(); var db = Keelson.of(database.connect())) {
      IntFunction<Spool> spool = n -> new Spool("spool " + n + " ", n,
          IntStream.range(0, 8).mapToObj(i -> new Flange(i, n + 0.5, UnknownFields.NONE)).toList(), UnknownFields.NONE);
      Table<Spool> table = db.update(tx -> tx.createTable(Spool.class, KeyIndex.of(Spool.class, "bore", Integer.class)));
      long[] flat = load(db, (tx, n) -> tx.create(new Flat("flat " + n, n, 2.5, UnknownFields.NONE)));
      long[] nested = load(db, (tx, n) -> tx.create(spool.apply(n)));
      long[] members = load(db, (tx, n) -> table.create(tx, spool.apply(n)));
      System.out.println("ns: first get, warm get, modify");
      time(database, "flat", flat, Flat.class, Flat::bore, it -> new Flat("x", it.bore, it.wall, it.rest));
      time(database, "nested", nested, Spool.class, Spool::bore, it -> new Spool("x", it.bore, it.flanges, it.rest));
      time(database, "nested, absent", nested, Newer.class, Newer::bore, it -> new Newer("x", it.bore, it.flanges, it.rest));
      time(database, "nested, unknown", nested, Older.class, Older::bore, it -> new Older("x", it.bore, it.flanges, it.rest));
      time(database, "member", members, Spool.class, Spool::bore, it -> new Spool("x", it.bore, it.flanges, it.rest));
      time(database, "member, absent", members, Newer.class, Newer::bore, it -> new Newer("x", it.bore, it.flanges, it.rest));
      time(database, "member, trimmed", members, Trimming.class, Trimming::bore, it -> new Trimming("x", it.bore, it.flanges, it.rest));
      time(database, "member, copied", members, Copying.class, Copying::bore, it -> new Copying("x", it.bore, it.flanges, it.rest));
      System.out.println("us for a commit that adds 8 references to each of 1, and of 500 objects");
      link(database, db, flat, "cached", true);
      link(database, db, flat, "not cached", false);
    }
  }

  static long[] load(Keelson db, BiFunction<ObjectTransaction, Integer, Ref<?>> create) {
    return db.update(tx -> IntStream.range(0, OBJECTS).mapToLong(n -> create.apply(tx, n).id()).toArray());
  }

  static <T> void time(TestDatabase database, String name, long[] ids, Class<T> type, ToIntFunction<T> bore, UnaryOperator<T> edit) {
    List<Ref<T>> refs = LongStream.of(ids).mapToObj(id -> Ref.of(type, id)).toList();
    double[][] nanos = new double[3][rounds];
    for (int round = 0; round < rounds; round++) {
      try (var db = Keelson.of(database.connect(database.options().withCacheBytes(cacheBytes)))) {
        db.read(view -> { view.prefetch(refs); return true; });
        nanos[0][round] = db.read(view -> gets(view, refs, bore));
        nanos[1][round] = median(DoubleStream.generate(() -> db.read(view -> gets(view, refs, bore))).limit(repeats).toArray());
        try (var tx = db.begin()) {
          long start = System.nanoTime();
          refs.subList(0, 2000).forEach(ref -> tx.modify(ref, edit));
          nanos[2][round] = (System.nanoTime() - start) / 2000.0;
        }
      }
    }
    System.out.printf("%-16s %6.0f %6.1f %6.0f%n", name, median(nanos[0]), median(nanos[1]), median(nanos[2]));
  }

  /** Times whole transactions, on a new client in each round. */
  static void link(TestDatabase database, Keelson loader, long[] flat, String name, boolean isCached) {
    List<Ref<Flat>> targets = LongStream.of(flat).mapToObj(id -> Ref.of(Flat.class, id)).toList();
    List<Ref<Linked>> holders = loader.update(tx -> Stream.generate(() -> tx.create(new Linked(List.of()))).limit(500).toList());
    Random random = new Random(1);
    System.out.printf("%-16s", name);
    for (int count : new int[] {1, 500}) {
      double[] micros = new double[10 * rounds];
      for (int round = 0; round < micros.length; round++) {
        try (var db = Keelson.of(database.connect(database.options().withCacheBytes(cacheBytes)))) {
          db.write(tx -> tx.put(holders.getLast(), new Linked(List.of())));
          db.read(view -> { view.prefetch(isCached ? targets : List.of()); return view.getAll(holders); });
          long start = System.nanoTime();
          db.write(tx -> holders.subList(0, count).forEach(holder ->
              tx.put(holder, new Linked(random.ints(8, 0, OBJECTS).mapToObj(targets::get).toList()))));
          micros[round] = (System.nanoTime() - start) / 1e3;
        }
      }
      System.out.printf(" %6.0f", median(micros));
    }
    System.out.println();
  }

  static <T> double gets(ObjectView view, List<Ref<T>> refs, ToIntFunction<T> bore) {
    long sum = 0, start = System.nanoTime();
    for (Ref<T> ref : refs) sum += bore.applyAsInt(view.get(ref));
    double nanos = (double) (System.nanoTime() - start) / refs.size();
    if (sum != (long) OBJECTS * (OBJECTS - 1) / 2) throw new AssertionError(sum);
    return nanos;
  }

  static double median(double[] values) {
    return DoubleStream.of(values).sorted().toArray()[values.length / 2];
  }
}
