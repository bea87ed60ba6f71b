package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.EditingSession.Edit;
import dev.keelson.client.NoSuchObjectException;
import dev.keelson.testkit.TestDatabase;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * An edit makes a numbered hanger for each frame, a later one strengthens one, and a colleague
 * changes the frames. The model knows each hanger's frame, wherever the body got it and stored it.
 */
class RedoModelTest {
  enum Source {
    LIST,
    LIST_BACKWARDS,
    STREAM,
    LOOK_UPS,
    BITS
  }

  /** Where a hanger's frame is stored. */
  enum Layout {
    FIELD,
    INDEX,
    ROOTS,
    SPOT_LIST,
    SPOT_MAP,
    SPOT_OBJECTS,
    PARALLEL_LISTS,
    PARALLEL_MAPS,
    LIST_APART,
    NOWHERE
  }

  record Route(int revision, List<Integer> frames, int bits) {}

  record Hanger(int number, int frame, boolean isHeavy) {}

  record Spot(int frame, Ref<Hanger> hanger) {}

  record Spots(List<Spot> list, Map<String, Spot> map) {}

  record Lists(List<Integer> frames, List<Ref<Hanger>> hangers) {}

  record Maps(Map<String, Integer> frames, Map<String, Ref<Hanger>> hangers) {}

  private static final int FRAMES = 6;

  @AutoClose static final TestDatabase DATABASE = TestDatabase.start();
  @AutoClose final Keelson ann = Keelson.of(DATABASE.connect());
  @AutoClose final Keelson bob = Keelson.of(DATABASE.connect());
  private final Ref<Route> route = bob.update(tx -> tx.create(new Route(0, List.of(), 0)));
  private final Index<Integer, Route> free =
      bob.update(tx -> tx.createIndex(Integer.class, Route.class));
  private final Index<Integer, Hanger> byFrame =
      bob.update(tx -> tx.createIndex(Integer.class, Hanger.class));

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("keelson.seeds", 6));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noIdPassesToAHangerAtAnotherFrame(int seed) {
    Random random = new Random(seed);
    for (Source source : Source.values()) {
      for (Layout layout : Layout.values()) {
        // The other cases are the known issue in RedoIdsTest.
        if (layout != Layout.NOWHERE || source == Source.LIST || source == Source.STREAM) {
          run(source, layout, random);
        }
      }
    }
  }

  private void run(Source source, Layout layout, Random random) {
    List<Integer> frames = someFrames(random, 2);
    setFrames(source, frames);
    ObjectEditingSession session = ann.edit();
    List<Spot> spots = new ArrayList<>();
    session.write(
        "hang",
        tx -> {
          spots.clear();
          for (int frame : frames(tx, source)) {
            Hanger hanger = new Hanger(spots.size(), layout == Layout.FIELD ? frame : 0, false);
            spots.add(new Spot(frame, tx.create(hanger)));
          }
          store(tx, layout, spots);
        });
    List<Spot> before = List.copyOf(spots);
    Spot chosen = before.get(random.nextInt(before.size()));
    session.write(
        "strengthen",
        tx -> tx.modify(chosen.hanger, old -> new Hanger(old.number, old.frame, true)));
    List<Integer> next = random.nextInt(4) == 0 ? frames : someFrames(random, 1);
    setFrames(source, next);

    String what = "%s in %s, from %s to %s".formatted(source, layout, frames, next);
    List<Edit> edits = session.edits();
    try {
      session.redo(session.clashes());
    } catch (NoSuchObjectException refused) {
      assertThat(next).as(what).isNotEqualTo(frames);
      assertThat(session.edits()).isEqualTo(edits);
      return;
    }
    session.save();
    assertThat(spots)
        .as(what)
        .filteredOn(spot -> before.stream().anyMatch(old -> old.hanger.equals(spot.hanger)))
        .isSubsetOf(before)
        .filteredOn(spot -> bob.read(view -> view.get(spot.hanger).isHeavy))
        .containsExactly(chosen);
  }

  private static List<Integer> someFrames(Random random, int least) {
    List<Integer> all = new ArrayList<>(IntStream.range(0, FRAMES).boxed().toList());
    Collections.shuffle(all, random);
    List<Integer> some = all.subList(0, random.nextInt(least, FRAMES));
    return random.nextBoolean() ? some : some.stream().sorted().toList();
  }

  private void setFrames(Source source, List<Integer> frames) {
    int bits = frames.stream().mapToInt(frame -> 1 << frame).sum();
    boolean isListed = source == Source.LIST || source == Source.LIST_BACKWARDS;
    bob.write(
        tx -> {
          tx.modify(route, old -> new Route(old.revision + 1, isListed ? frames : List.of(), bits));
          IntStream.range(0, FRAMES).forEach(frame -> free.remove(tx, frame));
          frames.forEach(frame -> free.put(tx, frame, route));
        });
  }

  private List<Integer> frames(ObjectTransaction tx, Source source) {
    Route read = tx.get(route);
    IntStream all = IntStream.range(0, FRAMES);
    return switch (source) {
      case LIST -> read.frames;
      case LIST_BACKWARDS -> read.frames.reversed();
      case STREAM -> free.entries(tx).map(Map.Entry::getKey).toList();
      case LOOK_UPS -> all.filter(frame -> free.get(tx, frame).isPresent()).boxed().toList();
      case BITS -> all.filter(frame -> ((read.bits >> frame) & 1) == 1).boxed().toList();
    };
  }

  private void store(ObjectTransaction tx, Layout layout, List<Spot> spots) {
    List<Integer> frames = spots.stream().map(Spot::frame).toList();
    Map<String, Spot> named = new HashMap<>();
    spots.forEach(spot -> named.put("H" + named.size(), spot));
    Maps maps = new Maps(new HashMap<>(), new HashMap<>());
    named.forEach((name, spot) -> maps.frames.put(name, spot.frame));
    named.forEach((name, spot) -> maps.hangers.put(name, spot.hanger));
    switch (layout) {
      case INDEX -> spots.forEach(spot -> byFrame.put(tx, spot.frame, spot.hanger));
      case ROOTS -> spots.forEach(spot -> tx.raw().setRoot("at " + spot.frame, spot.hanger.id()));
      case SPOT_LIST -> tx.create(new Spots(List.copyOf(spots), Map.of()));
      case SPOT_MAP -> tx.create(new Spots(List.of(), named));
      case SPOT_OBJECTS -> spots.forEach(tx::create);
      case PARALLEL_LISTS ->
          tx.create(new Lists(frames, spots.stream().map(Spot::hanger).toList()));
      case PARALLEL_MAPS -> tx.create(maps);
      case LIST_APART -> tx.create(new Lists(frames, List.of()));
      case FIELD, NOWHERE -> {}
    }
  }
}
