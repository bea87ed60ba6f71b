package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.Alternative;
import dev.keelson.client.LimitExceededException;
import dev.keelson.client.LockedException;
import dev.keelson.client.Snapshot;
import dev.keelson.objects.SessionFileTest.Zone;
import dev.keelson.protocol.Limits;
import dev.keelson.testkit.TestDatabase;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Design alternatives. Restores and imports are tested with the commands. */
class AlternativesTest {
  @AutoClose static final TestDatabase DATABASE = TestDatabase.start();

  @AutoClose final Keelson ann = Keelson.connect(DATABASE.options().withName("ann"));
  @AutoClose final Keelson bob = Keelson.connect(DATABASE.options().withName("bob"));
  final Zone zone = bob.update(Zone::create);
  final String name = "trial " + zone.main().id();
  final ObjectEditingSession trial = ann.alternative(name);

  @BeforeEach
  void route() {
    trial.write("route", tx -> zone.route(tx, 1));
  }

  @Test
  void colleaguesListAndViewItUntilItIsMerged() {
    Alternative listed =
        bob.alternatives().stream()
            .filter(each -> each.name().equals(name))
            .findAny()
            .orElseThrow();
    assertThat(List.of(listed.writer(), listed.edits())).containsExactly("ann", 1);
    ObjectEditingSession viewed = bob.viewAlternative(name);
    assertThat(viewed.<List<Integer>>read(zone::bores)).containsExactly(1);
    assertThat(bob.<List<Integer>>read(zone::bores)).isEmpty();
    assertThatThrownBy(viewed::save).hasMessageContaining("only a view");
    assertThatThrownBy(() -> viewed.write("meddle", _ -> {})).hasMessageContaining("only a view");

    trial.save();

    assertThat(bob.<List<Integer>>read(zone::bores)).containsExactly(1);
    assertThat(bob.alternatives()).extracting(Alternative::name).doesNotContain(name);
    assertThat(ann.claims()).isEmpty();
    assertThatThrownBy(() -> viewed.read(zone::bores)).hasMessageContaining("merged");
    assertThatThrownBy(viewed::offline).hasMessageContaining("merged");
    assertThatThrownBy(trial::save).hasMessageContaining("merged");
  }

  @Test
  void aMergeCanBeUndoneAfterOtherAlternativesHaveBegun() {
    long merged = trial.save();
    bob.alternative("after " + name).close();
    bob.history().undo(merged);
    assertThat(bob.<List<Integer>>read(zone::bores)).isEmpty();
  }

  @Test
  void anotherNameWritesOnlyOnceItIsClosed() {
    assertThatThrownBy(() -> bob.alternative(name)).isInstanceOf(LockedException.class);
    assertThatThrownBy(() -> bob.dropAlternative(name)).isInstanceOf(LockedException.class);
    trial.close();

    ObjectEditingSession taken = bob.alternative(name);
    taken.write("route more", tx -> zone.route(tx, 2));
    taken.save();
    assertThat(ann.<List<Integer>>read(zone::bores)).containsExactly(1, 2);
  }

  @Test
  void theSameNameTakesItOverFromAnEarlierSession() {
    ObjectEditingSession later = ann.alternative(name);
    assertThatThrownBy(() -> trial.write("late", tx -> zone.route(tx, 2)))
        .isInstanceOf(LockedException.class);
    assertThatThrownBy(trial::save).isInstanceOf(LockedException.class);
    trial.close();

    assertThatThrownBy(() -> bob.alternative(name)).isInstanceOf(LockedException.class);
    assertThat(later.<List<Integer>>read(zone::bores)).containsExactly(1);
  }

  @Test
  void aDroppedOneLeavesNoObjects() {
    long before = countObjects();
    ObjectEditingSession longer = ann.alternative("long");
    for (int i = 0; i < 150; i++) {
      longer.write("weigh", tx -> zone.weight().add(tx, 1));
    }
    long scan = longer.update("scan", tx -> tx.raw().create(new byte[3 << 20]));
    ObjectEditingSession viewed = bob.viewAlternative("long");
    assertThat(viewed.<Long>read(zone.weight()::get)).isEqualTo(150);
    assertThat(viewed.<byte[]>read(view -> view.raw().get(scan))).hasSize(3 << 20);

    assertThat(ann.dropAlternative("long")).isTrue();
    assertThat(ann.dropAlternative("long")).isFalse();
    assertThatThrownBy(longer::save).hasMessageContaining("dropped");
    assertThat(countObjects()).isEqualTo(before);
  }

  @Test
  void theEditsThatReturnedBeforeOneWasTooManyCanBeMerged() {
    for (int i = 0; i < 300; i++) {
      trial.write("scan", tx -> tx.raw().create(new byte[Limits.SMALL_OBJECT_BYTES + 1]));
    }
    trial.write("many", tx -> create(tx, Limits.TRANSACTION_WRITES - 700));
    assertThatThrownBy(
            () -> {
              for (int i = 0; i < 50; i++) {
                trial.write("more", tx -> create(tx, 10));
              }
            })
        .isInstanceOf(LimitExceededException.class);

    assertThat(trial.save()).isPositive();
  }

  private static void create(ObjectTransaction tx, int objects) {
    IntStream.range(0, objects).forEach(_ -> tx.raw().create(new byte[1]));
  }

  private long countObjects() {
    AtomicLong count = new AtomicLong();
    try (Snapshot snapshot = bob.raw().snapshot()) {
      snapshot.scan((_, _) -> count.incrementAndGet());
    }
    return count.get();
  }
}
