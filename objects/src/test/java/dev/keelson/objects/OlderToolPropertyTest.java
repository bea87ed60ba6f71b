package dev.keelson.objects;

import static dev.keelson.objects.ObjectCodecTest.decode;
import static dev.keelson.objects.ObjectCodecTest.encode;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Any edit by an older tool is right or refused.
 *
 * <p>The edits are made on the full value, where each thing keeps its own secret and its exact
 * weight. The older tool writes what it sees of the result, which must store that full value.
 */
class OlderToolPropertyTest {
  sealed interface Part {}

  record Thing(int tag, int at, double weight, String secret) implements Part {}

  record Box(String label, List<Thing> things) implements Part {}

  record Store(
      String name,
      List<Part> list,
      Set<Thing> set,
      Map<Integer, Thing> map,
      Optional<Thing> slot) {}

  sealed interface OldPart {}

  @StoredAs("Thing")
  record Keyless(int tag, int at, float weight) implements OldPart {}

  @StoredAs("Box")
  record OldBox(String label, List<Keyless> things) implements OldPart {}

  @StoredAs("Store")
  record KeylessStore(
      String name,
      List<OldPart> list,
      Set<Keyless> set,
      Map<Integer, Keyless> map,
      Optional<Keyless> slot) {}

  sealed interface KeyedPart {}

  @StoredAs("Thing")
  record Keyed(@Key int tag, int at, float weight) implements KeyedPart {}

  @StoredAs("Box")
  record KeyedBox(String label, List<Keyed> things) implements KeyedPart {}

  @StoredAs("Store")
  record KeyedStore(
      String name,
      List<KeyedPart> list,
      Set<Keyed> set,
      Map<Integer, Keyed> map,
      Optional<Keyed> slot) {}

  private enum Step {
    REORDER,
    INSERT,
    REMOVE,
    CHANGE,
    SHIFT_ALL,
    REPLACE,
    MOVE
  }

  private static final int SEEDS = 10_000;
  private static final List<Step> STEPS = List.copyOf(EnumSet.allOf(Step.class));

  @ParameterizedTest(name = "with a key: {0}")
  @ValueSource(booleans = {false, true})
  void anyEditIsRightOrRefused(boolean keyed) {
    int refused = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      Model model = new Model(new Random(seed), keyed);
      Store before = model.store("before");
      List<Step> edits = model.editAtRandom();
      Store intended = model.store("after");
      try {
        byte[] stored =
            keyed
                ? rewrite(KeyedStore.class, before, intended)
                : rewrite(KeylessStore.class, before, intended);
        if (!model.isIndistinguishable(before, intended)) {
          assertThat(decode(Store.class, stored))
              .as("seed %d: %s", seed, edits)
              .isEqualTo(intended);
        }
      } catch (WrongTypeException e) {
        assertThat(model.mustSucceed(edits)).as("seed %d: %s: %s", seed, edits, e).isFalse();
        assertThat(e).hasMessageFindingMatch("secret|weight");
        refused++;
      }
    }
    assertThat(refused).isBetween(SEEDS / 10, SEEDS * 7 / 10);
  }

  private static <T> byte[] rewrite(Class<T> older, Store before, Store intended) {
    // Every instance counts as one that was read, which leaves the merge the most to get wrong.
    T written = decode(older, encode(intended));
    return ObjectCodec.of(older).encodeOver(written, encode(before), () -> written, removed -> {});
  }

  /**
   * A store as five places that hold things: a list, a box in that list, a set, a map and a slot.
   */
  private static final class Model {
    private static final int MAP = 3;
    private static final int SLOT = 4;

    private final Random random;
    private final boolean keyed;
    private final boolean distinct;
    private final List<List<Thing>> places = new ArrayList<>();
    private final Map<Object, Integer> mapKeys = new HashMap<>();
    private int made;

    Model(Random random, boolean keyed) {
      this.random = random;
      this.keyed = keyed;
      this.distinct = keyed || random.nextBoolean();
      for (int place = 0; place <= SLOT; place++) {
        List<Thing> things = new ArrayList<>();
        for (int i = random.nextInt(place == SLOT ? 2 : 5); i > 0; i--) {
          made++;
          int tag = distinct ? made : random.nextInt(2);
          things.add(new Thing(tag, distinct ? random.nextInt(3) : i / 2, 0.1, "secret " + made));
        }
        places.add(things);
      }
    }

    private Thing fresh() {
      made++;
      return new Thing(distinct ? made : random.nextInt(2), random.nextInt(3), made + 0.5, null);
    }

    Store store(String name) {
      List<Part> list = new ArrayList<>(places.get(0));
      list.add(new Box("box", List.copyOf(places.get(1))));
      Map<Integer, Thing> map = new LinkedHashMap<>();
      for (Thing thing : places.get(MAP)) {
        Object which = thing.secret() == null ? thing.weight() : thing.secret();
        map.put(mapKeys.computeIfAbsent(which, key -> mapKeys.size()), thing);
      }
      return new Store(
          name,
          list,
          new LinkedHashSet<>(places.get(2)),
          map,
          places.get(SLOT).stream().findFirst());
    }

    List<Step> editAtRandom() {
      List<Step> edits = new ArrayList<>();
      for (int i = random.nextInt(4); i > 0; i--) {
        Step edit = STEPS.get(random.nextInt(STEPS.size()));
        List<Thing> things = places.get(random.nextInt(places.size()));
        if (edit == Step.INSERT || !things.isEmpty()) {
          apply(edit, things);
          edits.add(edit);
        }
      }
      return edits;
    }

    private void apply(Step edit, List<Thing> things) {
      int at = random.nextInt(Math.max(1, things.size()));
      switch (edit) {
        case REORDER -> Collections.shuffle(things, random);
        case INSERT -> insert(things, fresh());
        case REMOVE -> things.remove(at);
        case CHANGE -> things.set(at, shifted(things.get(at)));
        case SHIFT_ALL -> things.replaceAll(Model::shifted);
        case REPLACE -> things.set(at, fresh());
        case MOVE -> insert(places.get(random.nextInt(SLOT)), things.remove(at));
      }
    }

    @SuppressWarnings("ReferenceEquality")
    private void insert(List<Thing> things, Thing thing) {
      if (things != places.get(SLOT) || things.isEmpty()) {
        things.add(random.nextInt(things.size() + 1), thing);
      }
    }

    private static Thing shifted(Thing thing) {
      return new Thing(thing.tag(), thing.at() + 1, thing.weight(), thing.secret());
    }

    /** Whether the match is certain, so that a refusal would be a needless one. */
    boolean mustSucceed(List<Step> edits) {
      Set<Step> kinds = Set.copyOf(edits);
      Set<Step> free =
          keyed ? Set.of(Step.REORDER, Step.CHANGE, Step.SHIFT_ALL) : Set.of(Step.REORDER);
      Set<Step> rest = kinds.stream().filter(e -> !free.contains(e)).collect(Collectors.toSet());
      return edits.isEmpty()
          || (distinct
              && (Set.of(Step.INSERT).containsAll(rest) || rest.equals(Set.of(Step.REMOVE))));
    }

    /**
     * Whether the older tool writes the very same value for another edit that only reorders,
     * inserts or removes. That takes a thing that ends up looking exactly like another one did.
     */
    boolean isIndistinguishable(Store before, Store after) {
      List<List<Thing>> from = placesOf(before);
      List<List<Thing>> to = placesOf(after);
      Function<Thing, Object> looks = t -> List.of(t.tag(), t.at(), (float) t.weight());
      boolean impostor = false;
      for (int place = 0; place <= SLOT; place++) {
        List<Object> old = from.get(place).stream().map(looks).toList();
        List<Object> now = to.get(place).stream().map(looks).toList();
        List<Thing> was = from.get(place);
        // A set shows things that look alike as one, and a list cannot show their order.
        boolean twins = Set.copyOf(old).size() < old.size() && !was.equals(to.get(place));
        boolean plain = old.containsAll(now) || now.containsAll(old) || place == MAP;
        impostor |= twins && (plain || place == 2);
        impostor |=
            plain
                && to.get(place).stream()
                    .anyMatch(t -> old.contains(looks.apply(t)) && !was.contains(t));
      }
      return !distinct && impostor;
    }

    private static List<List<Thing>> placesOf(Store store) {
      return List.of(
          store.list().stream().filter(Thing.class::isInstance).map(Thing.class::cast).toList(),
          ((Box) store.list().getLast()).things(),
          List.copyOf(store.set()),
          List.copyOf(store.map().values()),
          store.slot().stream().toList());
    }
  }
}
