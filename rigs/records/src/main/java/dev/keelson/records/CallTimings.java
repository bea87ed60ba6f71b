package dev.keelson.records;

import dev.keelson.client.View;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.ObjectTransaction;
import dev.keelson.objects.Ref;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntToDoubleFunction;
import java.util.function.ToDoubleFunction;

/**
 * The calls that decode or encode, beside two floors: the hand-written codec alone, and that codec
 * on the byte layer. A put replaces every field, and a modify one. No commit is timed.
 */
final class CallTimings<T> {
  private static final int ROUNDS = 200;
  private static final int ROUND_BYTES = 200_000;

  private final Keelson db;
  private final Specimen<T> specimen;
  private final Codec<T> floor;
  private final List<T> values;
  private final byte[][] positional;

  /** For each round, objects that have not been read. */
  private final List<List<Ref<T>>> typed = new ArrayList<>();

  private final List<long[]> plain = new ArrayList<>();

  CallTimings(Keelson db, Specimen<T> specimen) {
    this.db = db;
    this.specimen = specimen;
    floor = specimen.floor();
    values = specimen.values(ROUND_BYTES);
    positional = values.stream().map(floor::encode).toArray(byte[][]::new);
  }

  void run() {
    int count = values.size();
    for (int round = 0; round < ROUNDS; round++) {
      typed.add(db.update(tx -> values.stream().map(tx::create).toList()));
      plain.add(
          db.raw().update(tx -> List.of(positional).stream().mapToLong(tx::create).toArray()));
    }
    IntToDoubleFunction encode = round -> Race.warm(count, i -> floor.encode(values.get(i)));
    report(
        "first decode",
        round -> Race.warm(count, i -> floor.decode(positional[i])),
        round -> aborted(round, tx -> Race.nanosEach(count, i -> readPlain(tx.raw(), round, i))),
        round -> aborted(round, tx -> Race.nanosEach(count, i -> tx.get(typed.get(round).get(i)))));
    report(
        "create",
        encode,
        round ->
            aborted(
                0, tx -> Race.nanosEach(count, i -> tx.raw().create(floor.encode(values.get(i))))),
        round -> aborted(0, tx -> Race.nanosEach(count, i -> tx.create(values.get(i)))));
    List<Ref<T>> refs = typed.getFirst();
    List<T> others = List.copyOf(values.reversed());
    report(
        "put",
        encode,
        round -> aborted(0, tx -> Race.nanosEach(count, i -> putPlain(tx, i, others.get(i)))),
        round -> aborted(0, tx -> Race.nanosEach(count, i -> put(tx, refs.get(i), others.get(i)))));
    report(
        "modify",
        round -> Race.warm(count, i -> floor.encode(specimen.edit().apply(values.get(i)))),
        round ->
            aborted(
                0,
                tx ->
                    Race.nanosEach(
                        count,
                        i -> putPlain(tx, i, specimen.edit().apply(readPlain(tx.raw(), 0, i))))),
        round ->
            aborted(0, tx -> Race.nanosEach(count, i -> tx.modify(refs.get(i), specimen.edit()))));
  }

  private T readPlain(View view, int round, int i) {
    return floor.decode(Objects.requireNonNull(view.get(plain.get(round)[i])));
  }

  private T putPlain(ObjectTransaction tx, int i, T value) {
    tx.raw().put(plain.getFirst()[i], floor.encode(value));
    return value;
  }

  private T put(ObjectTransaction tx, Ref<T> ref, T value) {
    tx.put(ref, value);
    return value;
  }

  /** Runs a body, with a round's objects in the cache, in a transaction that does not commit. */
  private double aborted(int round, ToDoubleFunction<ObjectTransaction> body) {
    try (var tx = db.begin()) {
      tx.prefetch(typed.get(round));
      tx.raw().prefetch(plain.get(round));
      return body.applyAsDouble(tx);
    }
  }

  private void report(
      String call,
      IntToDoubleFunction bare,
      IntToDoubleFunction bytes,
      IntToDoubleFunction records) {
    double[] nanos = Race.medians(ROUNDS, bare, bytes, records);
    System.out.printf(
        "%-11s %-13s %,10.0f ns   floor %,9.0f ns %5.1fx   on the byte layer %,9.0f ns %5.1fx%n",
        specimen.name(),
        call,
        nanos[2],
        nanos[0],
        nanos[2] / nanos[0],
        nanos[1],
        nanos[2] / nanos[1]);
  }
}
