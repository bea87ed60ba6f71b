package dev.keelson.bench.oo7;

import dev.keelson.bench.oo7.Schema.CompositePart;
import dev.keelson.bench.oo7.Traversal.Kind;
import dev.keelson.bench.run.Figures;
import dev.keelson.bench.run.Json;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.ClientStats;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.Ref;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Loads a design and times each operation, as one transaction, on three caches: an empty one, that
 * same one again, and one that holds a fifth of the data and has been in use.
 */
public final class Oo7 implements Figures {
  private static final long AMPLE_CACHE_BYTES = 2L << 30;
  private static final int LOOK_UPS = 10;
  private static final int INSERTS = 5;
  private static final int USERS_OF_AN_INSERT = 2;

  private record Timing(
      String operation, String cache, long parts, double millis, long fetchWaits, long bytes) {}

  private final ClientOptions options;
  private final Model model;
  private final Design design;
  private final List<Timing> timings = new ArrayList<>();
  private final List<String> violations = new ArrayList<>();

  /** Loads a design, and leaves it under a root of this name. */
  public Oo7(ClientOptions options, Size size, long seed, String name) {
    this.options = options;
    model = new Model(size, seed);
    try (Keelson db = connect(AMPLE_CACHE_BYTES)) {
      design = Design.load(db, model, name);
    }
  }

  public void run(Consumer<String> progress) {
    progress.accept("Checking the design");
    audit();
    try (Keelson small = connect(design.bytes() / 5)) {
      traverse(small, Kind.T1, "fifth");
      timings.clear();
      for (Kind kind : Kind.values()) {
        progress.accept("Running " + kind);
        onEachCache(small, (db, cache) -> traverse(db, kind, cache));
      }
      progress.accept("Running Q1, insert and delete");
      int[] ids = model.drawIds(LOOK_UPS);
      onEachCache(
          small,
          (db, cache) ->
              time(
                  "q1",
                  db,
                  cache,
                  model.lookUp(ids),
                  () -> db.read(view -> design.lookUp(view, ids))));
      onEachCache(small, this::insertAndDelete);
    }
    audit();
  }

  @Override
  public boolean isCorrect() {
    return violations.isEmpty();
  }

  @Override
  public void print(PrintWriter out) {
    if (!isCorrect()) {
      out.println("oo7: the checks FAILED. The run has no figures.");
      violations.forEach(violation -> out.println("    " + violation));
      return;
    }
    out.printf(Locale.ROOT, "%noo7 on keelson: %,.0f MB%n", design.bytes() / 1e6);
    out.println("  operation  cache  atomic parts         ms  fetch waits  KB received");
    for (Timing row : timings) {
      out.printf(
          Locale.ROOT,
          "  %-9s  %-5s  %,12d  %,9.1f  %,11d  %,11d%n",
          row.operation,
          row.cache,
          row.parts,
          row.millis,
          row.fetchWaits,
          row.bytes / 1000);
    }
    out.println("  checks passed: every answer matches a model, before and after the changes");
  }

  @Override
  public String json() {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("correct", isCorrect());
    fields.put("workload", "oo7");
    fields.put("violation_examples", violations);
    if (isCorrect()) {
      fields.put("data_bytes", design.bytes());
      for (Timing row : timings) {
        String prefix = row.operation + "_" + row.cache;
        fields.put(row.operation + "_parts", row.parts);
        fields.put(prefix + "_ms", row.millis);
        fields.put(prefix + "_fetch_waits", row.fetchWaits);
        fields.put(prefix + "_bytes", row.bytes);
      }
    }
    return Json.write(fields);
  }

  private void onEachCache(Keelson small, BiConsumer<Keelson, String> operation) {
    try (Keelson db = connect(AMPLE_CACHE_BYTES)) {
      operation.accept(db, "cold");
      operation.accept(db, "hot");
    }
    operation.accept(small, "fifth");
  }

  private void traverse(Keelson db, Kind kind, String cache) {
    time(
        kind.name().toLowerCase(Locale.ROOT),
        db,
        cache,
        model.traverse(kind),
        () -> traverse(db, kind));
  }

  private Answer traverse(Keelson db, Kind kind) {
    return kind.swaps(true)
        ? db.update(tx -> Traversal.run(tx, kind, design.root()))
        : db.read(view -> Traversal.run(view, kind, design.root()));
  }

  private void insertAndDelete(Keelson db, String cache) {
    List<Model.Composite> added = Stream.generate(model::newComposite).limit(INSERTS).toList();
    List<int[]> users =
        added.stream().map(each -> model.install(each, USERS_OF_AN_INSERT)).toList();
    int first = added.getFirst().atomicId(0);
    int[] ids = IntStream.range(first, first + INSERTS * model.size.atomicsEach()).toArray();

    List<Ref<CompositePart>> refs =
        time(
            "insert",
            db,
            cache,
            ids.length,
            () ->
                db.update(
                    tx ->
                        IntStream.range(0, INSERTS)
                            .mapToObj(i -> design.insert(tx, added.get(i), users.get(i)))
                            .toList()));
    checkStructure("After an insert", ids, model.lookUp(ids));

    added.forEach(model::uninstall);
    try (Keelson fresh = connect(AMPLE_CACHE_BYTES)) {
      // The insert has warmed the cache that was cold.
      Keelson deleter = cache.equals("cold") ? fresh : db;
      time(
          "delete",
          deleter,
          cache,
          ids.length,
          () -> deleter.write(tx -> refs.forEach(ref -> design.delete(tx, ref))));
    }
    checkStructure("After a delete", ids, Answer.NONE);
  }

  private void checkStructure(String when, int[] ids, Answer indexed) {
    try (Keelson db = connect(AMPLE_CACHE_BYTES)) {
      check(when + ", the index", indexed, db.read(view -> design.lookUp(view, ids)));
      check(when + ", T6", model.traverse(Kind.T6), traverse(db, Kind.T6));
    }
  }

  private void audit() {
    try (Keelson db = connect(AMPLE_CACHE_BYTES)) {
      check("The audit", model.traverse(Kind.T1), traverse(db, Kind.T1));
    }
  }

  private void time(
      String name, Keelson db, String cache, Answer right, Supplier<Answer> operation) {
    check(
        name + " on the " + cache + " cache",
        right,
        time(name, db, cache, right.parts(), operation));
  }

  private <T> T time(String name, Keelson db, String cache, long parts, Supplier<T> operation) {
    ClientStats before = db.stats();
    long start = System.nanoTime();
    T result = operation.get();
    double millis = Math.round((System.nanoTime() - start) / 1e5) / 10.0;
    ClientStats after = db.stats();
    timings.add(
        new Timing(
            name,
            cache,
            parts,
            millis,
            after.fetchWaits() - before.fetchWaits(),
            after.bytesReceived() - before.bytesReceived()));
    return result;
  }

  private void check(String what, Answer right, Answer given) {
    if (!given.equals(right)) {
      violations.add(what + " gave " + given + " instead of " + right);
    }
  }

  private Keelson connect(long cacheBytes) {
    return Keelson.connect(options.withCacheBytes(cacheBytes));
  }
}
