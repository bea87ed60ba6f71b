package dev.keelson.bench.features;

import dev.keelson.client.View;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.ObjectTransaction;
import dev.keelson.objects.ObjectView;
import dev.keelson.objects.Ref;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.LongStream;

/** Follows a ring of typed objects, and one of plain bytes of about the same size. */
final class TypedTimings {
  record Part(String number, double mass, List<Double> position, long serial, Ref<Part> next) {}

  private static final int PLAIN_BYTES = 108;
  private static final int BATCH = 10_000;
  private static final int STEPS_A_TRANSACTION = 1_000;
  private static final int STEPS = 2_000_000;

  private TypedTimings() {}

  static void run(Trial trial) {
    long[] typed = new long[trial.size()];
    long[] plain = new long[trial.size()];
    try (Keelson db = trial.connect()) {
      trial.time("create, plain", plain.length, () -> ring(db, plain, TypedTimings::putPlain));
      trial.time("create, typed", typed.length, () -> ring(db, typed, TypedTimings::putTyped));
    }
    try (Keelson db = trial.connect()) {
      int size = trial.size();
      trial.time("traverse cold, plain", size, () -> walk(db, plain, size, TypedTimings::plain));
      trial.time("traverse cold, typed", size, () -> walk(db, typed, size, TypedTimings::typed));
      // Offline, so that round trips at commit, which are the same for both, hide nothing.
      long plainNanos =
          trial.timeWarm(
              "traverse cache, plain", STEPS, () -> offline(db, plain, TypedTimings::plain));
      long typedNanos =
          trial.timeWarm(
              "traverse cache, typed", STEPS, () -> offline(db, typed, TypedTimings::typed));
      trial.note("typed / plain, in the cache: %.2f".formatted((double) typedNanos / plainNanos));
      int steps = Math.max(size, STEPS / 10);
      plainNanos =
          trial.timeWarm(
              "traverse warm, plain", steps, () -> walk(db, plain, steps, TypedTimings::plain));
      typedNanos =
          trial.timeWarm(
              "traverse warm, typed", steps, () -> walk(db, typed, steps, TypedTimings::typed));
      trial.note(
          "typed / plain, 1,000 a transaction: %.2f".formatted((double) typedNanos / plainNanos));
      List<Ref<Part>> parts =
          LongStream.of(typed).limit(BATCH).mapToObj(id -> Ref.of(Part.class, id)).toList();
      trial.timeWarm(
          "modify, in one transaction",
          parts.size(),
          () ->
              db.write(
                  tx ->
                      parts.forEach(
                          part -> tx.modify(part, p -> part(p.serial(), p.next().id())))));
      trial.timeWarm("lock and release, at once", parts.size(), () -> db.lock(parts).close());
    }
  }

  /** Creates an object, or replaces it if its id is not 0, and returns its id. */
  private interface Store {
    long put(ObjectTransaction tx, long id, long serial, long next);
  }

  /** Follows references from an object, and returns the id that it comes to. */
  private interface Walker {
    long walk(ObjectView view, long from, int steps);
  }

  /** Each object refers to the one created before it, and the first to the last. */
  private static void ring(Keelson db, long[] ids, Store store) {
    for (int from = 0; from < ids.length; from += BATCH) {
      int first = from;
      db.write(
          tx -> {
            for (int i = first; i < Math.min(ids.length, first + BATCH); i++) {
              ids[i] = store.put(tx, 0, i, i == 0 ? tx.raw().create(new byte[0]) : ids[i - 1]);
            }
          });
    }
    db.write(tx -> store.put(tx, ids[0], 0, ids[ids.length - 1]));
  }

  private static Part part(long serial, long next) {
    return new Part(
        "P-" + serial, serial * 0.5, List.of(1.0, 2.0, 3.0), serial, Ref.of(Part.class, next));
  }

  private static long putTyped(ObjectTransaction tx, long id, long serial, long next) {
    if (id == 0) {
      return tx.create(part(serial, next)).id();
    }
    tx.put(Ref.of(Part.class, id), part(serial, next));
    return id;
  }

  private static long putPlain(ObjectTransaction tx, long id, long serial, long next) {
    byte[] bytes = ByteBuffer.allocate(PLAIN_BYTES).putLong(next).putLong(serial).array();
    if (id == 0) {
      return tx.raw().create(bytes);
    }
    tx.raw().put(id, bytes);
    return id;
  }

  private static void walk(Keelson db, long[] ids, int steps, Walker walker) {
    long at = ids[0];
    for (int done = 0; done < steps; done += STEPS_A_TRANSACTION) {
      long from = at;
      int now = Math.min(STEPS_A_TRANSACTION, steps - done);
      at = db.read(tx -> walker.walk(tx, from, now));
    }
    Trial.check(at, ids[Math.floorMod(-steps, ids.length)]);
  }

  private static void offline(Keelson db, long[] ids, Walker walker) {
    Trial.check(walker.walk(db.offline(), ids[0], STEPS), ids[Math.floorMod(-STEPS, ids.length)]);
  }

  private static long typed(ObjectView view, long from, int steps) {
    Ref<Part> at = Ref.of(Part.class, from);
    for (int i = 0; i < steps; i++) {
      at = view.get(at).next();
    }
    return at.id();
  }

  /** The fastest way there is to read: into one buffer, with no allocation. */
  private static long plain(ObjectView view, long from, int steps) {
    View raw = view.raw();
    ByteBuffer buffer = ByteBuffer.allocate(PLAIN_BYTES);
    long at = from;
    for (int i = 0; i < steps; i++) {
      raw.read(at, buffer.array());
      at = buffer.getLong(0);
    }
    return at;
  }
}
