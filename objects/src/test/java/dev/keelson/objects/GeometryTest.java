package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.testkit.TestDatabase;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The types and the edits that geometry needs. */
@SuppressWarnings("SameNameButDifferent") // Several versions of each record.
class GeometryTest {
  enum Side {
    PORT,
    STARBOARD
  }

  record Point(double x, double y, double z) {}

  record Surface(
      double[] knots,
      float[][] normals,
      int[] corners,
      long[] ids,
      byte[] image,
      Point[] net,
      SortedMap<Double, String> stations,
      SortedSet<String> tags,
      EnumSet<Side> sides) {}

  record Pair<A, B>(A first, B second) {}

  sealed interface Tree<T> {}

  record Leaf<V>(V[] values) implements Tree<V> {}

  record Fork<T>(Pair<Tree<T>, Tree<T>> halves) implements Tree<T> {}

  @AutoClose static final TestDatabase DATABASE = TestDatabase.start();
  @AutoClose final Keelson db = Keelson.of(DATABASE.connect());

  private <T> Ref<T> store(T value) {
    return db.update(tx -> tx.create(value));
  }

  private <T> T read(Ref<T> ref) {
    return db.read(tx -> tx.get(ref));
  }

  private static Surface surface() {
    return new Surface(
        new double[] {-0.0, 0.1, Double.NaN},
        new float[][] {{0.1f, Float.NEGATIVE_INFINITY}, {}},
        new int[] {Integer.MIN_VALUE, 7},
        new long[] {Long.MAX_VALUE},
        new byte[] {1, -1},
        new Point[] {new Point(1, 2, 3), null},
        new TreeMap<>(Map.of(10.0, "fore", 2.0, "aft")),
        new TreeSet<>(Set.of("b", "a")),
        EnumSet.of(Side.STARBOARD));
  }

  private static void assertIsSurface(Surface read) {
    assertThat(read)
        .usingRecursiveComparison()
        .withComparatorForType(Double::compare, Double.class)
        .isEqualTo(surface());
    assertThat(read.stations().firstKey()).isEqualTo(2.0);
  }

  @Test
  void arraysAndSortedCollectionsSurviveAndAnAbortLeavesThemAsTheyWere() {
    Surface given = surface();
    Ref<Surface> ref = store(given);
    given.knots()[1] = 9;
    try (var tx = db.begin()) {
      Surface read = tx.get(ref);
      assertIsSurface(read);
      read.knots()[1] = 5;
      read.normals()[0][0] = 5;
      read.image()[0] = 5;
      read.net()[0] = null;
      read.sides().clear();
      tx.put(ref, read);
      assertThat(tx.get(ref).knots()[1]).isEqualTo(5);
    }
    assertIsSurface(read(ref));
  }

  @Test
  void eachTypeThatCanBeChangedIsUnsharedOnItsOwn() {
    record Image(byte[] bytes) {}
    record Sides(Map<String, EnumSet<Side>> byDeck) {}
    record Rows(List<Pair<String, int[]>> rows) {}
    for (Object value :
        List.of(
            new Image(new byte[1]),
            new Sides(Map.of("A", EnumSet.of(Side.PORT))),
            new Rows(List.of(new Pair<>("a", new int[1]))))) {
      Ref<Object> ref = store(value);
      assertThat(read(ref)).isNotSameAs(read(ref));
    }
  }

  @Test
  void aListCanBecomeAnArrayAndAnAddedArrayIsEmpty() {
    record Line(List<Double> xs, String note) {}
    @StoredAs("Line")
    record Packed(float[] xs, @MayBeAbsent int[] marks, UnknownFields rest) {}
    Ref<Line> line = store(new Line(List.of(0.1, 0.2, 0.3), "kept"));
    db.write(
        tx ->
            tx.modify(
                line.as(Packed.class),
                packed -> {
                  assertThat(packed.marks()).isEmpty();
                  packed.xs()[1] = 2;
                  return packed;
                }));
    assertThat(read(line)).isEqualTo(new Line(List.of(0.1, 2.0, 0.3), "kept"));
  }

  @Test
  void anOrderThatWouldBeLostIsRefused() {
    record Stations(SortedMap<Integer, String> names) {}
    SortedMap<Integer, String> backwards = new TreeMap<>(Comparator.reverseOrder());
    backwards.putAll(Map.of(1, "a", 2, "b"));
    assertThatThrownBy(() -> store(new Stations(backwards))).hasMessageContaining("natural order");
  }

  @Test
  void genericRecordsAreStoredInsideOthers() {
    record Model(Pair<Double, Ref<Point>> at, Tree<String> tree) {}
    record Endless<T>(Endless<List<T>> next) {}
    record Holder(Endless<String> endless) {}
    Tree<String> leaf = new Leaf<>(new String[] {"a"});
    Model model =
        new Model(new Pair<>(1.5, store(new Point(1, 2, 3))), new Fork<>(new Pair<>(leaf, leaf)));
    Model read = read(store(model));
    assertThat(read.at()).isEqualTo(model.at());
    assertThat(((Leaf<String>) ((Fork<String>) read.tree()).halves().second()).values())
        .containsExactly("a");
    assertThatThrownBy(() -> store(model.at())).hasMessageContaining("nested in another");
    assertThatThrownBy(() -> store(new Holder(null))).hasMessageContaining("without end");
  }

  @Test
  void aRecordAtTheNestingLimitIsReplacedByAnyVersionOnASmallStack() {
    record Link(int level, String tag, Link next, UnknownFields rest) {}
    @StoredAs("Link")
    record Newer(int level, String tag, @MayBeAbsent String note, Newer next) {}
    Runnable edits =
        () -> {
          Link old = null;
          Newer newer = null;
          for (int level = 1; level < Document.MAX_DEPTH; level++) {
            old = new Link(level, "old", old, UnknownFields.NONE);
            newer = new Newer(level, "new", "kept", newer);
          }
          Ref<Link> ref = store(old);
          Newer second = newer;
          db.write(tx -> tx.put(ref.as(Newer.class), second));
          Link edited = null;
          for (Link link : Stream.iterate(read(ref), n -> n != null, Link::next).toList()) {
            edited = new Link(link.level(), "edited", edited, link.rest());
          }
          Link third = edited;
          db.write(tx -> tx.put(ref, third));
          assertThat(Stream.iterate(read(ref.as(Newer.class)), n -> n != null, Newer::next))
              .map(link -> link.tag() + " " + link.note())
              .hasSize(Document.MAX_DEPTH - 1)
              .containsOnly("edited kept");
          db.write(tx -> tx.delete(tx.find(ref).isPresent() ? ref : null));
        };
    CompletableFuture.runAsync(edits, task -> new Thread(null, task, "small", 512 << 10).start())
        .join();
  }
}
