import dev.keelson.objects.*;
import dev.keelson.testkit.TestDatabase;
import java.util.*;
import java.util.function.*;
import java.util.stream.*;

/** See what-the-codecs-rules-cost.md. It uses only calls that release 0.6.0 has too. */
public class CodecCosts {
  static final int OBJECTS = 10_000, ROUNDS = 11;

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

  public static void main(String[] args) {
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
    }
  }

  static long[] load(Keelson db, BiFunction<ObjectTransaction, Integer, Ref<?>> create) {
    return db.update(tx -> IntStream.range(0, OBJECTS).mapToLong(n -> create.apply(tx, n).id()).toArray());
  }

  static <T> void time(TestDatabase database, String name, long[] ids, Class<T> type, ToIntFunction<T> bore, UnaryOperator<T> edit) {
    List<Ref<T>> refs = LongStream.of(ids).mapToObj(id -> Ref.of(type, id)).toList();
    double[][] nanos = new double[3][ROUNDS];
    for (int round = 0; round < ROUNDS; round++) {
      try (var db = Keelson.of(database.connect(database.options().withCacheBytes(1L << 30)))) {
        db.read(view -> { view.prefetch(refs); return true; });
        nanos[0][round] = db.read(view -> gets(view, refs, bore));
        nanos[1][round] = median(DoubleStream.generate(() -> db.read(view -> gets(view, refs, bore))).limit(21).toArray());
        try (var tx = db.begin()) {
          long start = System.nanoTime();
          refs.subList(0, 2000).forEach(ref -> tx.modify(ref, edit));
          nanos[2][round] = (System.nanoTime() - start) / 2000.0;
        }
      }
    }
    System.out.printf("%-16s %6.0f %6.1f %6.0f%n", name, median(nanos[0]), median(nanos[1]), median(nanos[2]));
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
