package dev.keelson.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.Commit;
import dev.keelson.client.Database;
import dev.keelson.client.History;
import dev.keelson.client.LimitExceededException;
import dev.keelson.client.OpenTransaction;
import dev.keelson.client.Snapshot;
import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.client.UndoRefusedException;
import dev.keelson.protocol.Limits;
import dev.keelson.testkit.TestDatabase;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;

class HistoryTest {
  private static final TestDatabase CLUSTER = TestDatabase.start();
  private static final Database ANN = Database.connect(CLUSTER.options().withName("ann"));
  private static final Database BOB = Database.connect(CLUSTER.options().withName("bob"));

  private final History history = BOB.history();
  private final long id = ANN.update(tx -> tx.create(new byte[] {1}));
  private final long created = history.newest();

  @AfterAll
  static void stop() {
    ANN.close();
    BOB.close();
    CLUSTER.close();
  }

  @Test
  void aFollowerGetsEveryChangeInFewCallsAndResumesFromItsPosition() {
    Random random = new Random(1);
    Map<Long, byte[]> present = new TreeMap<>(Map.of(id, new byte[] {1}));
    Map<Long, byte[]> mirror = new TreeMap<>(present);
    for (int i = 0; i < 300; i++) {
      long some = List.copyOf(present.keySet()).get(random.nextInt(present.size()));
      byte[] value = new byte[i == 200 ? 9 << 20 : random.nextInt(300)];
      random.nextBytes(value);
      if (i % 5 == 0) {
        present.put(ANN.update(tx -> tx.createApart(value)), value);
      } else if (i % 11 == 0) {
        ANN.write(tx -> tx.delete(some));
        present.remove(some);
      } else {
        ANN.write(tx -> tx.put(some, value));
        present.put(some, value);
      }
    }
    long requests = BOB.stats().requests();

    for (long position = created; position < created + 300; ) {
      History.Follower follower = history.follow(position);
      for (int i = 0; i < 150; i++) {
        for (History.Change change :
            BOB.history().changes(follower.next(Duration.ZERO).orElseThrow().number())) {
          assertThat(Arrays.equals(change.before(), mirror.get(change.id()))).isTrue();
          mirror.compute(change.id(), (key, before) -> change.after());
        }
      }
      position = follower.position();
    }

    assertThat(mirror.keySet())
        .isEqualTo(present.keySet())
        .allMatch(key -> Arrays.equals(mirror.get(key), present.get(key)));
    assertThat(BOB.stats().requests() - requests).isLessThan(100);
  }

  @Test
  void aFollowerGetsEveryChangeOfBatchesThatAreReadInParts() {
    Random random = new Random(2);
    long[] ids =
        ANN.update(tx -> LongStream.range(0, 1000).map(_ -> tx.create(new byte[1])).toArray());
    long start = history.newest();
    Map<Long, byte[]> present = new TreeMap<>();
    List<List<History.Change>> expected = new ArrayList<>();
    for (int commit = 0; commit < 60; commit++) {
      List<History.Change> changes = new ArrayList<>();
      for (long each :
          random.ints(200, 0, ids.length).mapToLong(i -> ids[i]).distinct().sorted().toArray()) {
        // The large one fits the room of a batch, and not that of a part.
        byte[] value =
            new byte[commit == 50 && changes.isEmpty() ? 2 << 20 : random.nextInt(1, 40)];
        random.nextBytes(value);
        changes.add(new History.Change(each, present.getOrDefault(each, new byte[1]), value));
        present.put(each, value);
      }
      ANN.write(tx -> changes.forEach(change -> tx.put(change.id(), change.after())));
      expected.add(changes);
    }
    long requests = BOB.stats().requests();

    for (int commit = 0; commit < expected.size(); commit++) {
      assertThat(history.changes(start + 1 + commit))
          .zipSatisfy(
              expected.get(commit),
              (change, made) -> {
                assertThat(change.id()).isEqualTo(made.id());
                assertThat(change.before()).isEqualTo(made.before());
                assertThat(change.after()).isEqualTo(made.after());
              });
    }
    assertThat(BOB.stats().requests() - requests).isLessThan(expected.size());
  }

  @Test
  void aCommitRecordsWhoWhenWhyAndWhat() {
    Instant before = Instant.now().minusMillis(1);
    long number =
        ANN.write(
            tx -> {
              tx.put(id, new byte[] {2});
              tx.setRoot("recorded", id);
              tx.setMessage("Reroute 管 \"7\"\n");
            });
    Commit commit = history.commit(number);
    assertThat(commit.time()).isBetween(before, Instant.now());
    assertThat(commit)
        .isEqualTo(
            new Commit(
                number,
                commit.time(),
                "ann",
                "Reroute 管 \"7\"\n",
                List.of(id),
                List.of(),
                true,
                List.of()));
    assertThat(history.commit(created).message()).isEmpty();
  }

  @Test
  void thePastIsReadAsItWasAndLeavesThePresentAlone() {
    byte[] large = new byte[100_000];
    long changed = ANN.write(tx -> tx.put(id, large));
    long deleted = ANN.write(tx -> tx.delete(id));
    try (Snapshot first = history.asOf(created);
        Snapshot second = history.asOf(changed);
        Snapshot none = history.asOf(created - 1)) {
      assertThat(first.getMany(id, 0).getFirst()).containsExactly(1);
      assertThat(second.get(id)).isEqualTo(large);
      assertThat(none.get(id)).isNull();
      assertThat(BOB.<byte[]>read(view -> view.get(id))).isNull();
    }
    assertThat(history.versions(id))
        .map(version -> version.number() + " " + (version.value() != null) + " " + version.first())
        .containsExactly(deleted + " false false", changed + " true false", created + " true true");
  }

  @Test
  void manyVersionsOfAnySizeAreListedWithTheirCommitsAndWithoutAGap() {
    List<String> expected = new ArrayList<>();
    for (int i = 0; i < 80; i++) {
      byte[] value = new byte[i == 50 ? 2 << 20 : i < 8 ? 300_000 : i];
      String message = "edit " + i;
      long number =
          ANN.write(
              tx -> {
                tx.setMessage(message);
                tx.put(id, value);
              });
      expected.addFirst(number + " " + value.length + " " + message);
      BOB.write(tx -> tx.create(new byte[0], id));
    }
    assertThat(history.versions(id).takeWhile(version -> !version.first()))
        .map(
            version ->
                "%d %d %s"
                    .formatted(
                        version.number(),
                        version.value().length,
                        version.commit().orElseThrow().message()))
        .isEqualTo(expected);
  }

  @Test
  void whatIsOutsideTheHistoryIsRefused() {
    assertThatThrownBy(() -> history.asOf(created + 1))
        .isInstanceOf(IllegalArgumentException.class);
    assertThatThrownBy(() -> history.asOf(-1)).isInstanceOf(IllegalArgumentException.class);
    assertThatThrownBy(() -> history.undo(0)).isInstanceOf(IllegalArgumentException.class);
    assertThatThrownBy(() -> history.asOf(Instant.MIN)).isInstanceOf(SnapshotTooOldException.class);
    assertThat(history.commitAt(Instant.now())).isEqualTo(created);
    assertThatThrownBy(() -> history.commitAt(Instant.MAX))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("has not come yet");
    assertThat(history.versions(id + 1)).isEmpty();
    assertThatThrownBy(() -> ANN.write(tx -> tx.setMessage("x".repeat(Limits.MESSAGE_CHARS + 1))))
        .isInstanceOf(LimitExceededException.class);
  }

  @Test
  void aFollowerGivesEachCommitOnceAndResumesFromItsPosition() {
    History.Follower follower = history.follow(created);
    assertThat(follower.next(Duration.ofMillis(20))).isEmpty();
    long first = put(2);
    long second = put(3);
    assertThat(follower.next(Duration.ZERO).orElseThrow().number()).isEqualTo(first);
    assertThat(ANN.history().commitsAfter(follower.position()))
        .map(Commit::number)
        .containsExactly(second);
  }

  @Test
  void undoBringsBackDeletedObjectsAndRootsAndRemovesCreatedOnes() {
    ANN.write(tx -> tx.setRoot("pipe", id));
    long[] made = {0};
    long mistake =
        ANN.write(
            tx -> {
              tx.delete(id);
              made[0] = tx.create(new byte[] {9});
              tx.setRoot("pipe", made[0]);
            });
    // Some of these share the object that holds the root.
    ANN.write(tx -> LongStream.range(0, 300).forEach(i -> tx.setRoot("other" + i, made[0])));
    assertThat(ANN.<byte[]>read(view -> view.get(id))).isNull();

    long undone = history.undo(mistake);
    assertThat(ANN.<byte[]>read(view -> view.get(id))).containsExactly(1);
    assertThat(ANN.<byte[]>read(view -> view.get(made[0]))).isNull();
    assertThat(ANN.<Map<String, Long>>read(view -> view.roots()))
        .containsEntry("pipe", id)
        .hasSizeGreaterThan(300);
    assertThat(history.commit(undone).message()).isEqualTo("Undo commit " + mistake);
    assertThat(history.commit(undone).author()).isEqualTo("bob");
    put(2);
  }

  @Test
  void undoRefusesToDiscardLaterWorkUntilThatIsUndoneToo() {
    long first = put(2);
    long second = put(3);
    assertThatThrownBy(() -> history.undo(first))
        .isInstanceOfSatisfying(
            UndoRefusedException.class, e -> assertThat(e.objects()).containsExactly(id))
        .hasMessageContaining("object " + id);
    assertThat(history.newest()).isEqualTo(second);
    history.undo(second);
    history.undo(first);
    assertThat(ANN.<byte[]>read(view -> view.get(id))).containsExactly(1);
  }

  @Test
  void aTransactionThatSawAnObjectDeletedConflictsWithItsReturn() {
    long deletion = ANN.write(tx -> tx.delete(id));
    try (OpenTransaction tx = ANN.begin()) {
      assertThat(tx.get(id)).isNull();
      history.undo(deletion);
      assertThat(tx.isDoomed()).isTrue();
    }
  }

  @Test
  void anUndoThatNoTransactionCanHoldTakesSeveral() {
    long[] meshes =
        LongStream.range(0, 96).map(_ -> ANN.update(tx -> tx.create(new byte[1 << 20]))).toArray();
    long deletion = ANN.write(tx -> LongStream.of(meshes).forEach(tx::delete));
    try (Database small = Database.connect(CLUSTER.options().withCacheBytes(16 << 20))) {
      assertThat(small.history().undo(deletion)).isGreaterThan(deletion + 1);
    }
    for (long mesh : meshes) {
      assertThat(BOB.<byte[]>read(view -> view.get(mesh))).hasSize(1 << 20);
    }
  }

  private long put(int value) {
    return ANN.write(tx -> tx.put(id, new byte[] {(byte) value}));
  }
}
