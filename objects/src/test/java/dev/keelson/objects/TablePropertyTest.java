package dev.keelson.objects;

import static dev.keelson.objects.Yard.BOX;
import static dev.keelson.objects.Yard.GRAMS;
import static dev.keelson.objects.Yard.ITEM;
import static dev.keelson.objects.Yard.PLACE;
import static dev.keelson.objects.Yard.RESTS_ON;
import static dev.keelson.objects.Yard.TAG;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.ConstraintException;
import dev.keelson.client.UndoRefusedException;
import dev.keelson.objects.Yard.Box;
import dev.keelson.objects.Yard.Part;
import dev.keelson.objects.Yard.Place;
import dev.keelson.objects.Yard.Service;
import dev.keelson.objects.internal.codec.Marks;
import dev.keelson.testkit.TestDatabase;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Holds a table against a plain map, through every way to write. The map predicts each refusal. */
class TablePropertyTest {
  @AutoClose final TestDatabase database = TestDatabase.start();
  @AutoClose final Keelson db = Keelson.of(database.connect());
  final Yard yard = db.update(Yard::create);
  final Table<Part> parts = yard.parts();

  private record Done(long commit, Map<Ref<Part>, Part> before, Map<Ref<Part>, Part> after) {}

  /** An alternative is known by the commit that first merged it. */
  private record Merge(long alternative, boolean isUndone) {}

  private final List<Done> commits = new ArrayList<>();
  private Map<Ref<Part>, Part> committed = new LinkedHashMap<>();
  private Map<Ref<Part>, Part> pending = committed;
  private final UndoModel log = new UndoModel();
  private int refusals;

  /** By commit, what a merge or an undo of one did with the alternative itself. */
  private final Map<Long, Merge> merges = new HashMap<>();

  private final Set<Long> returned = new HashSet<>();

  static LongStream seeds() {
    // 19 undoes an empty merge twice, and 33 looks up a key that two members have for a while.
    return LongStream.concat(
            LongStream.range(0, Long.getLong("keelson.seeds", 2)), LongStream.of(19, 33))
        .distinct();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void queriesAndRefusalsAreThoseOfAPlainMap(long seed, @TempDir Path folder) {
    Random random = new Random(seed);
    for (int step = 0; step < 150; step++) {
      long changes = random.nextLong();
      switch (random.nextInt(8)) {
        case 0, 1 -> commit(() -> db.write(tx -> change(tx, committed, changes)));
        case 2 ->
            commit(
                () -> {
                  try (var tx = db.begin()) {
                    change(tx, committed, changes);
                    return tx.commit();
                  }
                });
        case 3 -> work(db::edit, false, random);
        case 4 -> work(() -> db.edit(folder.resolve(changes + ".work")), true, random);
        case 5 -> {
          int earlier = commits.size();
          work(() -> db.alternative("trial " + changes), true, random);
          commits.stream()
              .skip(earlier)
              .forEach(done -> merges.put(done.commit, new Merge(done.commit, false)));
        }
        case 6 -> undo(random);
        default -> {
          if (!db.dropIndex(parts, GRAMS)) {
            db.addIndex(parts, GRAMS);
          }
        }
      }
      db.read(view -> compare(view, committed, new Random(changes)));
    }
    assertThat(Yard.faults(db)).isEmpty();
    assertThat(refusals).isPositive();
    assertThat(committed).hasSizeGreaterThan(100);
  }

  private void work(Supplier<ObjectEditingSession> open, boolean lasts, Random random) {
    ObjectEditingSession session = open.get();
    Map<Ref<Part>, Part> shown = committed;
    for (int edits = random.nextInt(1, 5); edits > 0; edits--) {
      Map<Ref<Part>, Part> before = shown;
      ObjectEditingSession now = session;
      long changes = random.nextLong();
      if (isAccepted(() -> now.write("edit", tx -> change(tx, before, changes)))) {
        if (random.nextInt(5) == 0) {
          now.discard(now.edits().getLast());
        } else {
          shown = pending;
        }
      }
      if (lasts && random.nextBoolean()) {
        session.close();
        session = open.get();
      }
      Map<Ref<Part>, Part> expected = shown;
      session.read(view -> compare(view, expected, new Random(changes)));
    }
    pending = shown;
    commit(session::save);
    session.close();
  }

  private void undo(Random random) {
    if (commits.isEmpty()) {
      return;
    }
    Done done = commits.get(Math.max(0, commits.size() - random.nextInt(1, 5)));
    Set<Ref<Part>> changed = UndoModel.changed(done.before, done.after);
    pending = new LinkedHashMap<>(committed);
    changed.forEach(ref -> pending.compute(ref, (_, _) -> done.before.get(ref)));
    Merge merge = merges.get(done.commit);
    if (isValid(pending)
        && log.allows(done.commit)
        && (merge == null || returned.contains(merge.alternative) == merge.isUndone)
        && changed.stream()
            .allMatch(ref -> Objects.equals(done.after.get(ref), committed.get(ref)))) {
      long number = db.history().undo(done.commit);
      commit(() -> number);
      log.onUndo(number, done.commit);
      if (merge != null) {
        merges.put(commits.getLast().commit, new Merge(merge.alternative, !merge.isUndone));
        if (!returned.remove(merge.alternative)) {
          returned.add(merge.alternative);
        }
      }
    } else {
      assertThatThrownBy(() -> db.history().undo(done.commit))
          .isInstanceOf(UndoRefusedException.class);
    }
  }

  private void commit(LongSupplier call) {
    long[] number = {0};
    if (isAccepted(() -> number[0] = call.getAsLong()) && number[0] != 0) {
      commits.add(new Done(number[0], committed, pending));
      log.onWork(number[0], UndoModel.changed(committed, pending));
      committed = pending;
    }
  }

  private boolean isAccepted(Runnable call) {
    try {
      call.run();
    } catch (ConstraintException e) {
      assertThat(isValid(pending)).as(e.getMessage()).isFalse();
      refusals++;
      return false;
    }
    assertThat(isValid(pending)).isTrue();
    return true;
  }

  private static boolean isValid(Map<Ref<Part>, Part> model) {
    return model.values().stream().map(Part::tag).distinct().count() == model.size()
        && model.values().stream().allMatch(part -> model.keySet().containsAll(part.restsOn()));
  }

  private void change(ObjectTransaction tx, Map<Ref<Part>, Part> before, long seed) {
    Random random = new Random(seed);
    pending = new LinkedHashMap<>(before);
    for (int left = random.nextInt(1, 7); left > 0; left--) {
      List<Ref<Part>> all = List.copyOf(pending.keySet());
      Part value = part(random, all);
      if (all.isEmpty() || random.nextInt(5) < 3) {
        pending.put(parts.create(tx, value), value);
        continue;
      }
      Ref<Part> ref = all.get(random.nextInt(all.size()));
      pending.put(ref, value);
      int way = random.nextInt(6);
      if (way == 0 || way == 3) {
        tx.allowPlainPut(ref); // So that edits replace unread members too.
      }
      switch (way) {
        case 0 -> tx.put(ref, value);
        case 1 -> tx.overwrite(ref, value);
        case 2 -> tx.forcePut(ref, value);
        case 3 -> tx.raw().put(ref.id(), Marks.with(ref.codec().encode(value), parts.id()));
        default -> {
          tx.delete(ref);
          pending.remove(ref);
        }
      }
      if (random.nextInt(3) == 0) {
        compare(tx, pending, random);
      }
    }
  }

  private Part part(Random random, List<Ref<Part>> all) {
    List<Ref<Part>> supports =
        all.isEmpty() || random.nextInt(4) > 0
            ? List.of()
            : random.ints(2, 0, all.size()).mapToObj(all::get).toList();
    return new Part(
        tag(random),
        List.of(Service.values()).get(random.nextInt(3)),
        grams(random),
        box(random),
        yard.items().get(random.nextInt(3)),
        supports);
  }

  private static String tag(Random random) {
    String letters = "\0\1\2Aþÿ€\uffff";
    return random
        .ints(random.nextInt(2, 6), 0, letters.length())
        .mapToObj(at -> letters.substring(at, at + 1))
        .collect(Collectors.joining());
  }

  private static long grams(Random random) {
    return random.nextLong() >> random.nextInt(Long.SIZE);
  }

  /** Of all sizes, often flat, and often touching others. */
  private static Box box(Random random) {
    double[] at =
        random.doubles(3, -20, 20).map(x -> random.nextBoolean() ? Math.rint(x) : x).toArray();
    double[] size =
        random
            .doubles(3, -6, 8)
            .map(
                x ->
                    random.nextInt(4) == 0
                        ? 0
                        : Math.pow(2, random.nextBoolean() ? Math.rint(x) : x))
            .toArray();
    return new Box(at[0], at[1], at[2], at[0] + size[0], at[1] + size[1], at[2] + size[2]);
  }

  private boolean compare(ObjectView view, Map<Ref<Part>, Part> model, Random random) {
    BiConsumer<Stream<Ref<Part>>, Predicate<Part>> same =
        (found, wanted) ->
            assertThat(found.map(Ref::id).sorted().toList())
                .isEqualTo(
                    model.entrySet().stream()
                        .filter(part -> wanted.test(part.getValue()))
                        .map(part -> part.getKey().id())
                        .sorted()
                        .toList());
    Part probe = part(random, List.copyOf(model.keySet()));
    same.accept(parts.all(view), part -> true);
    same.accept(parts.where(view, ITEM, probe.item()), part -> part.item().equals(probe.item()));
    same.accept(
        parts.where(view, PLACE, new Place(probe.service(), null)),
        part -> part.service() == probe.service());
    same.accept(
        parts.range(
            view, PLACE, new Place(Service.BILGE, probe.grams()), new Place(Service.FIRE, null)),
        part -> part.service() == Service.BILGE && part.grams() >= probe.grams());
    for (int i = 0; i < 4; i++) {
      Box box = box(random);
      same.accept(parts.intersecting(view, BOX, box), part -> part.box().meets(box));
    }
    double far = Double.POSITIVE_INFINITY;
    same.accept(
        parts.intersecting(view, BOX, new Box(-far, -far, 3, far, far, 3)),
        part -> part.box().z0() <= 3 && part.box().z1() >= 3);
    for (Ref<Part> support : probe.restsOn()) {
      same.accept(parts.where(view, RESTS_ON, support), part -> part.restsOn().contains(support));
      assertThat(parts.find(view, TAG, view.get(support).tag())).contains(support);
      assertThat(view.get(support)).isEqualTo(model.get(support));
    }
    assertThat(
            parts
                .descendingRange(view, TAG, null, probe.tag())
                .limit(9)
                .map(ref -> view.get(ref).tag())
                .toList())
        .isEqualTo(
            model.values().stream()
                .map(Part::tag)
                .filter(tag -> tag.compareTo(probe.tag()) < 0)
                .sorted(Comparator.reverseOrder())
                .limit(9)
                .toList());
    if (parts.has(view, GRAMS)) {
      assertThat(
              parts
                  .range(view, GRAMS, probe.grams(), null)
                  .map(ref -> view.get(ref).grams())
                  .toList())
          .isEqualTo(
              model.values().stream()
                  .map(Part::grams)
                  .filter(grams -> grams >= probe.grams())
                  .sorted()
                  .toList());
    }
    return true;
  }
}
