package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.keelson.client.ConflictException;
import dev.keelson.client.Database;
import dev.keelson.client.EditingSession;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.Transaction;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Tap;
import dev.keelson.simulation.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * What a real client does with deferred values. A slow reader holds the plan at 1, and will copy it
 * to the part. A change to 2 is deferred behind it.
 */
final class DeferredValuesTest {
  /** More than the nodes exchange from the next writer's start until all have committed. */
  private static final int MESSAGES = 120;

  private final Scene scene = new Scene();
  private final World world = scene.world;
  private final User reader = scene.connect(scene.followers().getFirst());
  private final User first = scene.connect(scene.followers().getLast());
  private final User next = scene.connectAnywhere();
  private final long[] ids = first.create(3);
  private final long plan = ids[0];
  private final long part = ids[1];
  private final long other = ids[2];
  private final Supplier<Long> copy;
  private final Supplier<Long> change;

  DeferredValuesTest() {
    reader.read(plan);
    next.read(plan);
    int[] runs = {0};
    copy =
        reader.start(
            db ->
                db.write(
                    tx -> {
                      runs[0]++;
                      tx.put(part, tx.get(plan));
                      reader.workstation.sleep(60 * MILLIS);
                    }));
    world.run(20 * MILLIS);
    first.increment(plan);
    scene.await("rerun", () -> runs[0] == 2);
    change = first.startIncrement(plan);
    scene.await("deferral", () -> scene.total("commits_deferred") == 1);
  }

  @Test
  void theNextWriterStartsFromADeferredValueThatNoReadSees() {
    Supplier<Long> following = next.startIncrement(plan);
    scene.await("second deferral", () -> scene.total("commits_deferred") == 2);
    assertThat(next.read(plan)).isEqualTo(1);
    assertThat(List.of(copy.get(), change.get(), following.get())).isSorted();
    assertThat(List.of(next.read(plan), next.read(part))).containsExactly(3, 1);
  }

  @Test
  void aDeferredValueIsNeverSeenBesideWhatAnEarlierCommitReplaces() {
    List<Integer> parts = new ArrayList<>();
    onSeeingTheChange((_, tx) -> parts.add((int) tx.get(part)[0]));
    assertThat(parts).containsExactly(1);
  }

  @Test
  void aDeferredValueIsNeverSeenBesideWhatALaterCommitWrote() {
    List<List<Integer>> sights = new ArrayList<>();
    Supplier<Long> slow =
        next.start(
            db ->
                db.write(
                    tx -> {
                      int count = tx.get(plan)[0];
                      next.workstation.sleep(count == 2 ? 500 * MILLIS : 0);
                      sights.add(List.of(count, (int) tx.get(other)[0]));
                      tx.put(plan, new byte[] {9});
                    }));
    scene.await("grant", () -> scene.total("deferred_values_shown") > 0);
    var _ = change.get();
    first.call(
        db -> db.write(tx -> List.of(plan, other).forEach(id -> tx.put(id, new byte[] {5}))));
    assertThat(next.read(other)).isEqualTo(5);
    var _ = slow.get();

    assertThat(sights).contains(List.of(5, 5)).doesNotContain(List.of(2, 5));
  }

  @Test
  void aVersionIsShownOnlyOnceItExists() {
    List<Long> versions = new ArrayList<>();
    onSeeingTheChange((_, tx) -> versions.add(tx.version(plan)));
    assertThat(versions).containsExactly(change.get());
  }

  @Test
  void aSaveClashesWithADeferredChangeToWhatItsEditRead() {
    EditingSession session = next.call(Database::edit);
    long read =
        next.call(
            _ ->
                session.update(
                    "add ten",
                    tx -> {
                      tx.put(plan, new byte[] {(byte) (tx.get(plan)[0] + 10)});
                      return tx.version(plan);
                    }));
    ConflictException clash =
        next.call(_ -> catchThrowableOfType(ConflictException.class, session::save));

    assertThat(clash).isNotNull();
    assertThat(List.of(clash.versionRead(), clash.currentVersion()))
        .containsExactly(read, change.get());
    next.call(_ -> session.redo(session.clashes()));
    next.call(_ -> session.save());
    assertThat(next.read(plan)).isEqualTo(12);
  }

  @Test
  void aBodyIsNeverToldOfAConflictWithACommitThatHasNoNumber() {
    List<KeelsonException> told = new ArrayList<>();
    onSeeingTheChange(
        (_, tx) -> {
          try {
            tx.version(plan);
          } catch (KeelsonException e) {
            told.add(e);
            throw e;
          }
        });
    assertThat(told).singleElement().isNotInstanceOf(ConflictException.class);
  }

  @Test
  void theCommitNumberCoversAllThatWasRead() {
    List<Long> numbers = new ArrayList<>();
    onSeeingTheChange((_, tx) -> numbers.add(tx.commitNumber()));
    assertThat(numbers).containsExactly(change.get());
  }

  @Test
  void aNestedReadNeverShowsTheOldValueBesideADeferredOne() {
    List<Integer> nested = new ArrayList<>();
    onSeeingTheChange((db, _) -> nested.add((int) db.read(view -> view.get(plan)[0])));
    assertThat(nested).containsExactly(2);
  }

  @Test
  void anUpdateThatWritesNothingReturnsOnlyOnceOthersCanSeeWhatItSaw() {
    int seen =
        next.call(
            db ->
                db.update(
                    tx -> {
                      int count = tx.get(plan)[0];
                      if (count < 2) {
                        tx.put(plan, new byte[] {9});
                      }
                      return count;
                    }));
    assertShownAndNumbered(seen);
  }

  @Test
  void anExceptionLeavesOnlyOnceOthersCanSeeWhatCausedIt() {
    int seen =
        next.call(
            db -> {
              try {
                db.write(
                    tx -> {
                      if (tx.get(plan)[0] == 2) {
                        throw new IllegalArgumentException();
                      }
                      tx.put(plan, new byte[] {9});
                    });
                return 0;
              } catch (IllegalArgumentException e) {
                return 2;
              }
            });
    assertShownAndNumbered(seen);
  }

  static Stream<Arguments> moments() {
    return IntStream.range(0, MESSAGES / 3).mapToObj(step -> Arguments.of(3 * step, step % 4 != 3));
  }

  @ParameterizedTest
  @MethodSource("moments")
  void aNodeMayDieAtAnyMessage(int message, boolean leaderDies) {
    Machine victim = leaderDies ? scene.leader() : scene.followers().getFirst();
    int[] left = {message};
    scene.cluster.addTap(
        new Tap() {
          @Override
          public boolean passes(int from, int to, PeerMessage sent) {
            if (left[0]-- == 0) {
              world.after(0, victim::crash);
            }
            return true;
          }
        });
    List<Long> changes = List.of(next.startIncrement(plan).get(), change.get());
    long copied = copy.get();

    assertThat(next.read(plan)).isEqualTo(3);
    assertThat(next.read(part)).isEqualTo(1 + changes.stream().filter(n -> n < copied).count());
  }

  /** Increments the plan, and does something else too in each run that finds it at 2. */
  private void onSeeingTheChange(BiConsumer<Database, Transaction> more) {
    next.call(
        db ->
            db.write(
                tx -> {
                  byte count = tx.get(plan)[0];
                  if (count == 2) {
                    more.accept(db, tx);
                  }
                  tx.put(plan, new byte[] {(byte) (count + 1)});
                  tx.put(other, new byte[] {count});
                }));
    assertThat(scene.total("deferred_values_shown")).isPositive();
    assertThat(List.of(next.read(plan), next.read(other))).containsExactly(3, 2);
  }

  private void assertShownAndNumbered(int seen) {
    assertThat(scene.total("deferred_values_shown")).isPositive();
    assertThat(List.of(seen, first.read(plan))).containsExactly(2, 2);
  }
}
