package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.ConflictException;
import dev.keelson.testkit.TestDatabase;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A query in a session shows one state, and clashes just when its result has changed. */
class SessionQueryTest {
  record Corners(double x0, double y0, double x1, double y1) {}

  record Fitting(int number, Corners box) {}

  private static final BoxIndex<Fitting, Corners> BY_BOX =
      BoxIndex.of(Fitting.class, "box", Corners.class);
  private static final KeyIndex<Fitting, Integer> BY_NUMBER =
      KeyIndex.of(Fitting.class, "number", Integer.class);

  @AutoClose static final TestDatabase DATABASE = TestDatabase.start();
  @AutoClose final Keelson ann = Keelson.of(DATABASE.connect());
  @AutoClose final Keelson bob = Keelson.of(DATABASE.connect());
  final Table<Fitting> fittings =
      bob.update(tx -> tx.createTable(Fitting.class, BY_BOX, BY_NUMBER));
  final ObjectEditingSession session = ann.edit();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLargeBoxClashesWithEachChangeInItAndWithNoOther(boolean isNested) {
    List<Ref<Fitting>> all =
        bob.update(
            tx ->
                IntStream.range(0, 9000)
                    .mapToObj(i -> fittings.create(tx, at(i, Math.floorDiv(i, 40), i % 40)))
                    .toList());
    Function<ObjectView, Long> count =
        view -> fittings.intersecting(view, BY_BOX, new Corners(0, 0, 300, 39.5)).count();
    assertThat(session.<Long>update("count", tx -> isNested ? ann.read(count) : count.apply(tx)))
        .isEqualTo(9000);

    bob.write(tx -> fittings.create(tx, at(-1, 210, 39.625)));
    assertThat(session.clashes()).isEmpty();
    bob.write(tx -> fittings.create(tx, at(-2, 150.5, 20.5)));
    bob.write(tx -> tx.delete(all.get(8990)));
    assertThat(session.clashes()).hasSize(2);
    assertThatThrownBy(session::save).isInstanceOf(ConflictException.class);
  }

  @Test
  void aQueryThatEndsAtAnUnsavedMemberRestsOnNothingBeyondIt() {
    bob.write(tx -> fittings.create(tx, at(900, 0, 0)));
    Ref<Fitting> own = session.update("add", tx -> fittings.create(tx, at(5, 0, 0)));
    session.write(
        "lowest",
        tx -> assertThat(fittings.range(tx, BY_NUMBER, 0, 1000).findFirst()).contains(own));
    bob.write(tx -> fittings.create(tx, at(11, 0, 0)));
    assertThat(session.clashes()).isEmpty();
    bob.write(tx -> fittings.create(tx, at(4, 0, 0)));
    assertThat(session.clashes()).hasSize(1);
  }

  private static Fitting at(int number, double x, double y) {
    return new Fitting(number, new Corners(x, y, x + 0.25, y + 0.25));
  }
}
