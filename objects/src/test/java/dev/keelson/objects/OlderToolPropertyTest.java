package dev.keelson.objects;

import static dev.keelson.objects.ObjectCodecTest.decode;
import static dev.keelson.objects.ObjectCodecTest.encode;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Any edit by an older tool is right or refused.
 *
 * <p>The edits are made on the full value, where each thing keeps its own secret and its exact
 * weight. The older tool writes what it sees of the result, which must store that full value. Half
 * of the stores are full of look-alikes: twins, and evenly spaced things that a shift turns into
 * their neighbours.
 */
class OlderToolPropertyTest {
  sealed interface Part {}

  record Thing(int tag, List<Integer> at, double weight, String secret) implements Part {}

  record Box(String label, List<Thing> things) implements Part {}

  record Store(
      String name,
      List<Part> list,
      Set<Thing> set,
      Map<Integer, Thing> map,
      Optional<Thing> slot) {}

  sealed interface OldPart {}

  @StoredAs("Thing")
  record Keyless(int tag, List<Integer> at, float weight) implements OldPart {}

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
  record Keyed(@Key int tag, List<Integer> at, float weight) implements KeyedPart {}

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

  /** Which of the things that it did not change a tool builds anew all the same. */
  private enum Rebuilds {
    NONE,
    SOME,
    ALL
  }

  private static final int SEEDS = 20_000;
  private static final List<Step> STEPS = List.copyOf(EnumSet.allOf(Step.class));

  // The five places that hold things. The first two are a list, and a box in that list.
  private static final int SET = 2;
  private static final int MAP = 3;
  private static final int SLOT = 4;

  @ParameterizedTest(name = "with a key: {0}")
  @ValueSource(booleans = {false, true})
  void anyEditIsRightOrRefused(boolean keyed) {
    int refused = 0;
    int identifiable = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      Model model = new Model(new Random(seed), keyed);
      Store before = model.store("before");
      List<Step> edits = model.editAtRandom();
      Store intended = model.store("after");
      Tool tool = new Tool(model, before);
      // Without keys, a tool that rebuilds the things in a list is rightly refused most of the
      // time.
      int counts = keyed || model.rebuilds == Rebuilds.NONE ? 1 : 0;
      identifiable += counts;
      try {
        Store after = decode(Store.class, tool.write(intended));
        assertThat(after).as("seed %d: %s", seed, edits).isEqualTo(tool.meaningOf(intended, after));
      } catch (WrongTypeException e) {
        assertThat(model.mustSucceed(edits)).as("seed %d: %s: %s", seed, edits, e).isFalse();
        assertThat(e).hasMessageFindingMatch("secret|weight");
        refused += counts;
      }
    }
    assertThat(refused).isBetween(identifiable / 20, identifiable / 2);
  }

  private static List<Thing> things(Store store, int place) {
    return switch (place) {
      case 0 -> only(Thing.class, store.list());
      case 1 -> ((Box) store.list().getLast()).things();
      case SET -> List.copyOf(store.set());
      case MAP -> List.copyOf(store.map().values());
      default -> store.slot().stream().toList();
    };
  }

  private static <T> List<T> only(Class<T> type, Collection<?> items) {
    return items.stream().filter(type::isInstance).map(type::cast).toList();
  }

  private static Keyless looks(Thing thing) {
    return new Keyless(thing.tag(), thing.at(), (float) thing.weight());
  }

  /** An older tool that has read a store. */
  private static final class Tool {
    private final Model model;
    private final Store before;
    private final byte[] stored;

    /** The instance that it writes for each thing that it passes on. */
    private final IdentityHashMap<Thing, Object> passedOn = new IdentityHashMap<>();

    Tool(Model model, Store before) {
      this.model = model;
      this.before = before;
      stored = encode(before);
      List<Collection<?>> read;
      if (model.keyed) {
        KeyedStore s = decode(KeyedStore.class, stored);
        var box = ((KeyedBox) s.list().getLast()).things();
        read = List.of(s.list(), box, s.set(), s.map().values(), s.slot().stream().toList());
      } else {
        KeylessStore s = decode(KeylessStore.class, stored);
        var box = ((OldBox) s.list().getLast()).things();
        read = List.of(s.list(), box, s.set(), s.map().values(), s.slot().stream().toList());
      }
      for (int place = 0; place <= SLOT; place++) {
        var instances = read.get(place).iterator();
        for (Thing thing : things(before, place)) {
          Object instance = instances.next();
          if (model.rebuilds == Rebuilds.NONE
              || (model.rebuilds == Rebuilds.SOME && model.random.nextBoolean())) {
            passedOn.put(thing, instance);
          }
        }
      }
    }

    byte[] write(Store s) {
      if (model.keyed) {
        Class<Keyed> t = Keyed.class;
        List<KeyedPart> list = new ArrayList<>(seen(t, s, 0));
        list.add(new KeyedBox("box", seen(t, s, 1)));
        var set = new LinkedHashSet<>(seen(t, s, SET));
        var slot = seen(t, s, SLOT).stream().findFirst();
        return put(KeyedStore.class, new KeyedStore(s.name(), list, set, map(t, s), slot));
      }
      Class<Keyless> t = Keyless.class;
      List<OldPart> list = new ArrayList<>(seen(t, s, 0));
      list.add(new OldBox("box", seen(t, s, 1)));
      var set = new LinkedHashSet<>(seen(t, s, SET));
      var slot = seen(t, s, SLOT).stream().findFirst();
      return put(KeylessStore.class, new KeylessStore(s.name(), list, set, map(t, s), slot));
    }

    private <T> byte[] put(Class<T> type, T value) {
      ObjectCodec<T> codec = ObjectCodec.of(type);
      return codec.encodeOver(codec.write(value), stored, removed -> {});
    }

    private <T> Map<Integer, T> map(Class<T> type, Store store) {
      Map<Integer, T> map = new LinkedHashMap<>();
      store.map().forEach((key, thing) -> map.put(key, type.cast(seen(thing))));
      return map;
    }

    private <T> List<T> seen(Class<T> type, Store store, int place) {
      return things(store, place).stream().map(this::seen).map(type::cast).toList();
    }

    private Object seen(Thing thing) {
      Keyless built = looks(thing);
      return passedOn.getOrDefault(
          thing, model.keyed ? new Keyed(built.tag(), built.at(), built.weight()) : built);
    }

    /**
     * The edit as the guide defines it. A place that gets an equal value may count as unchanged,
     * and a thing that was rebuilt on its way out of there is then a new one.
     */
    Store meaningOf(Store intended, Store stored) {
      List<Integer> unchanged =
          IntStream.of(0, 1, SET, SLOT)
              .filter(i -> rewroteAsItWas(intended, i))
              .filter(i -> Set.copyOf(things(stored, i)).equals(Set.copyOf(things(before, i))))
              .boxed()
              .toList();
      List<String> stayed =
          unchanged.stream().flatMap(i -> things(before, i).stream()).map(Thing::secret).toList();
      UnaryOperator<Thing> meant =
          t ->
              stayed.contains(t.secret()) && !passedOn.containsKey(t)
                  ? new Thing(t.tag(), t.at(), (float) t.weight(), null)
                  : t;
      IntFunction<List<Thing>> in =
          i ->
              unchanged.contains(i)
                  ? things(before, i)
                  : things(intended, i).stream().map(meant).toList();
      List<Part> list = new ArrayList<>(in.apply(0));
      list.add(new Box("box", in.apply(1)));
      Map<Integer, Thing> map = new HashMap<>(intended.map());
      map.replaceAll((key, thing) -> meant.apply(thing));
      var slot = in.apply(SLOT).stream().findFirst();
      return new Store(intended.name(), list, Set.copyOf(in.apply(SET)), map, slot);
    }

    /**
     * Whether it writes the value that it read there, and has passed no record on to a new spot.
     */
    private boolean rewroteAsItWas(Store after, int place) {
      List<Thing> was = things(before, place);
      List<Thing> now = things(after, place);
      List<Keyless> looked = was.stream().map(OlderToolPropertyTest::looks).toList();
      List<Keyless> looks = now.stream().map(OlderToolPropertyTest::looks).toList();
      if (place == SET ? !Set.copyOf(looked).equals(Set.copyOf(looks)) : !looked.equals(looks)) {
        return false;
      }
      for (int i = 0; i < now.size(); i++) {
        Thing there = was.get(place == SET ? looked.indexOf(looks.get(i)) : i);
        if (passedOn.containsKey(now.get(i)) && !now.get(i).equals(there)) {
          return false;
        }
      }
      return true;
    }
  }

  /** The things in each place, and random edits of them. */
  private static final class Model {
    private final Random random;
    private final boolean keyed;
    private final boolean distinct;
    private final Rebuilds rebuilds;
    private final List<List<Thing>> places = new ArrayList<>();
    private final Map<Object, Integer> mapKeys = new HashMap<>();
    private final Set<List<Thing>> lostOne = Collections.newSetFromMap(new IdentityHashMap<>());
    private final Set<List<Thing>> gainedNew = Collections.newSetFromMap(new IdentityHashMap<>());
    private int made;
    private boolean pushedOutOfSet;

    Model(Random random, boolean keyed) {
      this.random = random;
      this.keyed = keyed;
      this.distinct = keyed || random.nextInt(3) == 0;
      this.rebuilds = List.of(Rebuilds.values()).get(random.nextInt(3));
      boolean twins = random.nextBoolean();
      for (int place = 0; place <= SLOT; place++) {
        List<Thing> things = new ArrayList<>();
        for (int i = random.nextInt(place == SLOT ? 2 : 5); i > 0; i--) {
          made++;
          List<Integer> at = List.of(twins ? i / 2 : i);
          things.add(new Thing(distinct ? made : 0, at, 0.1, "secret " + made));
        }
        places.add(things);
      }
    }

    /** Among look-alikes it weighs what they seem to. */
    private Thing fresh() {
      made++;
      List<Integer> at = List.of(random.nextInt(6));
      return distinct ? new Thing(made, at, made + 0.5, null) : new Thing(0, at, 0.1f, null);
    }

    Store store(String name) {
      // The tool's set cannot hold two that it sees as one.
      Set<Keyless> inSet = new HashSet<>();
      pushedOutOfSet = places.get(SET).removeIf(thing -> !inSet.add(looks(thing)));
      List<Part> list = new ArrayList<>(places.get(0));
      list.add(new Box("box", List.copyOf(places.get(1))));
      Map<Integer, Thing> map = new LinkedHashMap<>();
      for (Thing thing : places.get(MAP)) {
        Object which = thing.secret() == null ? new Object() : thing.secret();
        map.put(mapKeys.computeIfAbsent(which, key -> mapKeys.size()), thing);
      }
      return new Store(
          name,
          list,
          new LinkedHashSet<>(places.get(SET)),
          map,
          places.get(SLOT).stream().findFirst());
    }

    /** Most edits go to one place, so that together they can look like another. */
    List<Step> editAtRandom() {
      List<Step> edits = new ArrayList<>();
      List<Thing> things = places.get(random.nextInt(places.size()));
      for (int i = random.nextInt(4); i > 0; i--) {
        Step edit = STEPS.get(random.nextInt(STEPS.size()));
        if (edit == Step.INSERT || !things.isEmpty()) {
          apply(edit, things);
          edits.add(edit);
        }
        if (random.nextInt(3) == 0) {
          things = places.get(random.nextInt(places.size()));
        }
      }
      return edits;
    }

    private void apply(Step edit, List<Thing> things) {
      int at = random.nextInt(Math.max(1, things.size()));
      int by = random.nextBoolean() ? 1 : -1;
      switch (edit) {
        case REORDER -> Collections.shuffle(things, random);
        case INSERT -> insert(things, fresh());
        case REMOVE -> things.remove(at);
        case CHANGE -> things.set(at, shifted(things.get(at), by));
        case SHIFT_ALL -> things.replaceAll(thing -> shifted(thing, by));
        case REPLACE -> things.set(at, fresh());
        case MOVE -> {
          lostOne.add(things);
          insert(places.get(random.nextInt(SLOT)), things.remove(at));
        }
      }
    }

    @SuppressWarnings("ReferenceEquality")
    private void insert(List<Thing> things, Thing thing) {
      if (things != places.get(SLOT) || things.isEmpty()) {
        things.add(random.nextInt(things.size() + 1), thing);
        if (thing.secret() == null) {
          gainedNew.add(things);
        }
      }
    }

    private static Thing shifted(Thing thing, int by) {
      List<Integer> at = List.of(thing.at().getFirst() + by);
      return new Thing(thing.tag(), at, thing.weight(), thing.secret());
    }

    /** Whether the match is certain, so that a refusal would be a needless one. */
    boolean mustSucceed(List<Step> edits) {
      Set<Step> passing = Set.of(Step.REORDER, Step.MOVE);
      Set<Step> keeping = Set.of(Step.REORDER, Step.CHANGE, Step.SHIFT_ALL);
      // A new thing where another has left may be that one, edited, beside a copy of it.
      boolean mayHideEdit = !keyed && lostOne.stream().anyMatch(gainedNew::contains);
      return (rebuilds == Rebuilds.NONE
              && !pushedOutOfSet
              && !mayHideEdit
              && insertsOrRemovesBeside(passing, edits))
          || (keyed && insertsOrRemovesBeside(keeping, edits));
    }

    private boolean insertsOrRemovesBeside(Set<Step> free, List<Step> edits) {
      List<Step> rest = edits.stream().filter(edit -> !free.contains(edit)).distinct().toList();
      return rest.isEmpty()
          || rest.equals(List.of(Step.INSERT))
          || rest.equals(List.of(Step.REMOVE));
    }
  }
}
