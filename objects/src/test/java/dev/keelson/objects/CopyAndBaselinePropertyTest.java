package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.objects.ObjectHistory.Difference;
import dev.keelson.testkit.TestDatabase;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Holds copies, baselines and their differences against a plain map of a random graph. */
class CopyAndBaselinePropertyTest {
  record Frame(int number, List<Ref<Frame>> links) {}

  @AutoClose final TestDatabase database = TestDatabase.start();
  @AutoClose final Keelson db = Keelson.of(database.connect());

  private final Map<Ref<Frame>, Frame> model = new LinkedHashMap<>();
  private final Map<String, Map<Ref<Frame>, Frame>> baselines = new LinkedHashMap<>();

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("keelson.seeds", 2));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void copiesHaveTheShapeOfTheirOriginalsAndBaselinesNeverChange(long seed) {
    Random random = new Random(seed);
    for (int step = 0; step < 120; step++) {
      Frame frame =
          new Frame(
              step,
              step == 0
                  ? List.of()
                  : Stream.generate(() -> pick(model, random)).limit(random.nextInt(4)).toList());
      switch (step < 5 ? 0 : random.nextInt(10)) {
        case 0, 1, 2 -> model.put(db.update(tx -> tx.create(frame)), frame);
        case 3, 4, 5 -> {
          Ref<Frame> ref = pick(model, random);
          db.write(tx -> tx.put(ref, frame));
          model.put(ref, frame);
        }
        case 6 -> deleteIfUnused(pick(model, random));
        case 7 -> copy(pick(model, random), pick(model, random), "copy " + step);
        case 8 -> baselines.put(db.history().keep("step " + step).name(), Map.copyOf(model));
        default -> compareAndDrop(random);
      }
    }
    baselines.put(db.history().keep("last").name(), model);
    baselines.keySet().forEach(name -> compare(name, "last"));
  }

  private void deleteIfUnused(Ref<Frame> ref) {
    if (model.size() > 1 && model.values().stream().noneMatch(frame -> frame.links.contains(ref))) {
      db.write(tx -> tx.delete(ref));
      model.remove(ref);
    }
  }

  private void copy(Ref<Frame> original, Ref<Frame> shared, String name) {
    if (!original.equals(shared)) {
      Ref<Frame> copy = db.copy(original, Root.of(name, Frame.class), Shared.of(shared));
      try (ObjectSnapshot now = db.snapshot()) {
        match(now, original, copy, new HashMap<>(Map.of(shared, shared)));
      }
    }
  }

  /** Walks both graphs, and adds each copy to the model, where it must be new. */
  private void match(
      ObjectView view, Ref<Frame> original, Ref<Frame> copy, Map<Ref<Frame>, Ref<Frame>> copies) {
    if (copies.putIfAbsent(original, copy) == null) {
      Frame expected = Objects.requireNonNull(model.get(original));
      Frame found = view.get(copy);
      assertThat(model.put(copy, found)).isNull();
      assertThat(found.number).isEqualTo(expected.number);
      assertThat(found.links).hasSameSizeAs(expected.links);
      for (int i = 0; i < found.links.size(); i++) {
        match(view, expected.links.get(i), found.links.get(i), copies);
      }
    }
    assertThat(copies).containsEntry(original, copy);
  }

  private void compareAndDrop(Random random) {
    List<String> names = new ArrayList<>(baselines.keySet());
    if (names.size() > 2) {
      int later = random.nextInt(1, names.size());
      compare(names.get(random.nextInt(later)), names.get(later));
      assertThat(db.history().drop(names.get(later))).isTrue();
      baselines.remove(names.get(later));
    }
  }

  private void compare(String from, String to) {
    var before = Objects.requireNonNull(baselines.get(from));
    var after = Objects.requireNonNull(baselines.get(to));
    assertThat(db.history().between(from, to, Frame.class))
        .containsExactlyInAnyOrderElementsOf(
            Stream.concat(before.keySet().stream(), after.keySet().stream())
                .distinct()
                .map(
                    ref ->
                        new Difference<>(
                            ref,
                            Optional.ofNullable(before.get(ref)),
                            Optional.ofNullable(after.get(ref))))
                .filter(difference -> !difference.before().equals(difference.after()))
                .toList());
    try (ObjectSnapshot then = db.history().asOf(from)) {
      before.forEach((ref, frame) -> assertThat(then.get(ref)).isEqualTo(frame));
    }
  }

  private static <K> K pick(Map<K, ?> map, Random random) {
    return List.copyOf(map.keySet()).get(random.nextInt(map.size()));
  }
}
