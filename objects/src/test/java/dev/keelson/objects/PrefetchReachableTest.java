package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.testkit.TestDatabase;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class PrefetchReachableTest {
  private static final int LEVELS = 4;
  private static final int FAN_OUT = 5;

  /** Large enough to travel only when it is asked for, so that no guess brings it. */
  record Drawing(Blob data) {}

  record Part(List<Ref<Part>> parts, Optional<Ref<Drawing>> drawing) {}

  @AutoClose static final TestDatabase DATABASE = TestDatabase.start();
  @AutoClose final Keelson writer = Keelson.of(DATABASE.connect());
  @AutoClose final Keelson db = Keelson.of(DATABASE.connect());

  private final Ref<Part> root = writer.update(tx -> tree(tx, LEVELS));

  @Test
  void bringsATreeInAFewWaitsForEachLevel() {
    assertThat(waitsToWalkAfter(Integer.MAX_VALUE)).isZero();
    assertThat(db.stats().fetchWaits()).isLessThan(30);
  }

  @Test
  void stopsAtTheDepth() {
    assertThat(waitsToWalkAfter(LEVELS - 1)).as("the leaves' drawings").isEqualTo(125);
  }

  @Test
  void followsOnlyTheNamedFields() {
    assertThat(waitsToWalkAfter(Integer.MAX_VALUE, "parts"))
        .as("all drawings")
        .isGreaterThanOrEqualTo(156);
  }

  @Test
  void refusesANameThatNoFieldIsStoredUnder() {
    record Register(@StoredAs("all") Index<String, Part> entries) {}
    Ref<Register> register =
        writer.update(tx -> tx.create(new Register(tx.createIndex(String.class, Part.class))));
    try (ObjectSnapshot view = db.snapshot()) {
      view.prefetchReachable(register, 3, "all", "refs", "drawing");
      for (String name : List.of("prats", "entries")) {
        assertThatThrownBy(() -> view.prefetchReachable(register, 3, "all", name))
            .isInstanceOf(IllegalArgumentException.class)
            .hasMessageContainingAll(name, "parts");
      }
    }
  }

  @Test
  void copesWithCyclesAndDeletedObjects() {
    writer.write(
        tx -> {
          List<Ref<Part>> parts = tx.get(root).parts();
          tx.delete(parts.getFirst());
          tx.put(parts.getLast(), new Part(List.of(root), Optional.empty()));
        });
    try (ObjectSnapshot view = db.snapshot()) {
      view.prefetchReachable(root, Integer.MAX_VALUE);
      assertThat(view.find(view.get(root).parts().getFirst())).isEmpty();
      assertThatThrownBy(() -> view.prefetchReachable(root, -1))
          .isInstanceOf(IllegalArgumentException.class);
    }
  }

  @Test
  void whatItBringsCausesNoConflict() {
    try (OpenObjectTransaction tx = db.begin()) {
      tx.prefetchReachable(root, Integer.MAX_VALUE);
      tx.create(new Part(List.of(), Optional.empty()));
      writer.write(other -> other.put(root, new Part(List.of(), Optional.empty())));
      assertThat(tx.commit()).isPositive();
    }
  }

  private long waitsToWalkAfter(int depth, String... fields) {
    try (ObjectSnapshot view = db.snapshot()) {
      view.prefetchReachable(root, depth, fields);
      long before = db.stats().fetchWaits();
      walk(view, root);
      return db.stats().fetchWaits() - before;
    }
  }

  private static void walk(ObjectView view, Ref<Part> ref) {
    view.get(view.get(ref).drawing().orElseThrow());
    view.get(ref).parts().forEach(part -> walk(view, part));
  }

  private static Ref<Part> tree(ObjectTransaction tx, int levels) {
    var parts = Stream.generate(() -> tree(tx, levels - 1)).limit(levels == 1 ? 0 : FAN_OUT);
    Ref<Drawing> drawing = tx.create(new Drawing(Blob.of(new byte[10_000])));
    return tx.createApart(new Part(parts.toList(), Optional.of(drawing)));
  }
}
