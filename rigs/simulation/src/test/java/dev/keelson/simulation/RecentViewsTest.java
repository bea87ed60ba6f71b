package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.ConflictException;
import dev.keelson.client.Database;
import dev.keelson.client.EditingSession;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.View;
import dev.keelson.protocol.Request;
import dev.keelson.server.host.Tuning;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Conditions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a distant viewer waits, and what it costs. Time is virtual, so a wait can be seen. */
final class RecentViewsTest {
  private static final long ROUND_TRIP = 240 * MILLIS;
  private static final Duration AGE = Duration.ofSeconds(4);
  private static final Duration LONG_AGE = Duration.ofMinutes(1);

  private final Scene scene = new Scene(3, Conditions.CALM, Tuning.forHeap(1 << 30));
  private final User writer = scene.connect(scene.leader());
  private final User viewer = scene.connect(scene.followers().getFirst(), Duration.ofSeconds(5));
  private final long part = writer.create(1)[0];
  private final Random random = new Random(1);

  @BeforeEach
  void moveAway() {
    scene.cluster.moveAway(viewer.workstation, ROUND_TRIP);
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 4096, 40_000})
  void aRedrawNeverWaitsForAnObjectThatKeepsChanging(int valueBytes) {
    rewrite(0, valueBytes);
    Function<View, Integer> draw = view -> bytesOf(view, part).getInt();
    viewer.call(db -> db.readRecent(AGE, draw));
    long requests = viewer.call(Database::stats).requests();
    long began = scene.world.nowMicros();

    int shown = 0;
    for (int change = 1; change <= 500; change++) {
      rewrite(change, valueBytes);
      scene.world.run(20 * MILLIS);
      int next = withoutWaiting(db -> db.readRecent(AGE, draw));
      assertThat(next).isBetween(Math.max(shown, change - 100), change);
      shown = next;
    }

    long seconds = (scene.world.nowMicros() - began) / SECONDS;
    assertThat(viewer.call(Database::stats).requests() - requests).isLessThan(5 * seconds);
  }

  @Test
  void aRedrawDoesNotWaitForWhatAColleagueAdds() {
    writer.call(db -> db.write(tx -> tx.put(part, new byte[0])));
    long[] onEveryShard = writer.create(16); // Plain bytes count as ids only near those seen.
    viewer.call(db -> db.readRecent(AGE, view -> view.getMany(onEveryShard)));
    Function<View, List<Integer>> draw =
        view -> {
          List<Integer> marks = new ArrayList<>();
          for (ByteBuffer ids = bytesOf(view, part); ids.hasRemaining(); ) {
            marks.add((int) bytesOf(view, bytesOf(view, ids.getLong()).getLong()).get());
          }
          return marks;
        };
    viewer.call(db -> db.readRecent(AGE, draw));

    for (int added = 1; added <= 5; added++) {
      byte mark = (byte) added;
      writer.call(
          db ->
              db.write(
                  tx -> {
                    long shape = tx.createApart(new byte[] {mark});
                    long child = tx.createApart(ByteBuffer.allocate(8).putLong(shape).array());
                    ByteBuffer ids = ByteBuffer.allocate(8 * mark).put(bytesOf(tx, part));
                    tx.put(part, ids.putLong(child).array());
                  }));
      while (withoutWaiting(db -> db.readRecent(AGE, draw)).size() < added) {
        scene.world.run(20 * MILLIS);
      }
    }
  }

  @Test
  void aDragDoesNotWaitAndItsSaveIsValidated() {
    EditingSession session = viewer.call(Database::edit);
    viewer.call(_ -> session.readRecent(AGE, view -> view.get(part)));
    writer.increment(part);

    for (int step = 1; step <= 3; step++) {
      withoutWaiting(
          _ ->
              session.writeRecent(
                  AGE, "drag", tx -> tx.modify(part, old -> new byte[] {(byte) (old[0] + 10)})));
      byte shown = withoutWaiting(_ -> session.readRecent(AGE, view -> bytesOf(view, part).get()));
      assertThat(shown).isEqualTo((byte) (10 * step));
    }

    assertThatThrownBy(() -> viewer.call(_ -> session.save()))
        .isInstanceOf(ConflictException.class);
    viewer.call(_ -> session.redo(session.clashes()));
    viewer.call(_ -> session.save());
    assertThat(withoutWaiting(this::recentCount)).isEqualTo(31);
  }

  @Test
  void withACacheFileADragDoesNotWaitAndAllStaysReadableOffline(@TempDir Path folder) {
    long[] others = writer.create(2);
    long mesh = others[0];
    long dragged = others[1];
    User laptop = laptopIn(folder);
    laptop.call(db -> db.read(view -> view.getMany(part, mesh, dragged)));
    EditingSession session = laptop.call(Database::edit);
    laptop.call(_ -> session.readRecent(AGE, view -> view.getMany(part, dragged)));

    for (int step = 0; step < 200; step++) {
      byte[] value = noise(20_000);
      writer.call(db -> db.write(tx -> tx.put(mesh, value)));
      writer.increment(part);
      scene.world.run(20 * MILLIS);
      long began = scene.world.nowMicros();
      laptop.call(
          _ -> session.writeRecent(AGE, "drag", tx -> tx.modify(dragged, _ -> tx.get(part))));
      assertThat(scene.world.nowMicros() - began).isLessThan(ROUND_TRIP / 2);
      laptop.call(_ -> session.offline().getMany(part, mesh, dragged));
    }
  }

  @Test
  void withACacheFileWhatARenewalFetchesLeavesTheRestReadableOffline(@TempDir Path folder) {
    long mesh = writer.create(1)[0];
    long[] onEveryShard = writer.create(16); // Plain bytes count as ids only near those seen.
    User laptop = laptopIn(folder);
    laptop.call(db -> db.read(view -> view.get(mesh)));
    laptop.call(db -> db.readRecent(AGE, view -> view.getMany(onEveryShard)));

    for (int step = 0; step < 200; step++) {
      byte[] value = noise(20_000);
      writer.call(
          db ->
              db.write(
                  tx -> {
                    tx.put(mesh, value);
                    long added = tx.createApart(new byte[1]);
                    tx.put(part, ByteBuffer.allocate(8).putLong(added).array());
                  }));
      scene.world.run(20 * MILLIS);
      laptop.call(db -> db.readRecent(AGE, view -> view.get(part)));
      List<byte[]> shown = laptop.call(db -> db.offline().getMany(part, mesh));
      assertThat(shown).doesNotContainNull();
    }
  }

  private User laptopIn(Path folder) {
    User laptop =
        scene.connect(
            scene.followers().getFirst(),
            options -> options.withCacheFile(folder.resolve("cache")));
    scene.cluster.moveAway(laptop.workstation, ROUND_TRIP);
    return laptop;
  }

  private byte[] noise(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  @Test
  void aViewRidesOutAnOutageOnlyForItsAge() {
    viewer.call(this::recentCount);
    scene.world.run(2 * SECONDS);
    scene.cluster.machines().forEach(machine -> machine.program().freeze());

    scene.world.run(2 * SECONDS);
    assertThat(withoutWaiting(this::recentCount)).isZero();
    scene.world.run(2 * SECONDS);
    assertThatThrownBy(() -> viewer.call(this::recentCount))
        .isInstanceOf(UnavailableException.class);

    scene.cluster.machines().forEach(machine -> machine.program().thaw());
    writer.increment(part);
    scene.world.run(5 * SECONDS);
    assertThat(withoutWaiting(this::recentCount)).isEqualTo(1);
  }

  @Test
  void aRecentEditCreatesAnObjectInAnOutage(@TempDir Path folder) {
    EditingSession session = drawnBeforeAnOutage(folder);
    viewer.call(_ -> session.writeRecent(LONG_AGE, "add", tx -> tx.create(new byte[1])));
    assertThat(session.edits()).hasSize(1);
  }

  @Test
  void aRedrawGoesOnAfterAnOfflineEdit(@TempDir Path folder) {
    EditingSession session = drawnBeforeAnOutage(folder);
    assertThatNoException()
        .isThrownBy(() -> viewer.call(_ -> session.write("add", tx -> tx.create(new byte[1]))));
    byte[] shown = viewer.call(_ -> session.readRecent(LONG_AGE, view -> view.get(part)));
    assertThat(shown).isNotNull();
  }

  @Test
  void onlyTheFirstEditOfAnOutageWaitsAndAllAreSavedAfterIt(@TempDir Path folder) {
    EditingSession session = viewer.call(db -> db.edit(folder.resolve("work")));
    viewer.call(_ -> session.readRecent(LONG_AGE, view -> view.get(part)));
    scene.cluster.machines().forEach(machine -> machine.program().freeze());
    List<Long> made = new ArrayList<>();
    Function<Database, EditingSession.Edit> add =
        _ ->
            session.writeRecent(
                LONG_AGE,
                "add",
                tx -> {
                  tx.modify(part, old -> new byte[] {(byte) (old[0] + 1)});
                  made.add(tx.createApart(new byte[] {7}));
                });

    viewer.call(add);
    for (int edits = 2; edits <= 100; edits++) {
      withoutWaiting(add);
      byte shown =
          withoutWaiting(_ -> session.readRecent(LONG_AGE, view -> bytesOf(view, part).get()));
      assertThat(shown).isEqualTo((byte) edits);
    }

    scene.cluster.machines().forEach(machine -> machine.program().thaw());
    scene.world.run(10 * SECONDS);
    viewer.call(_ -> session.save());
    assertThat(made).hasSize(100).doesNotHaveDuplicates();
    long[] ids = made.stream().mapToLong(id -> id).toArray();
    List<byte[]> saved = writer.call(db -> db.read(view -> view.getMany(ids)));
    assertThat(saved).allMatch(value -> value[0] == 7);
  }

  @Test
  void anEditGoesOnIfTheOutageBeginsInItsBody(@TempDir Path folder) {
    long uncached = writer.call(db -> db.update(tx -> tx.createApart(new byte[1])));
    EditingSession session = viewer.call(db -> db.edit(folder.resolve("work")));
    viewer.call(_ -> session.read(view -> view.get(part)));

    viewer.call(
        _ ->
            session.write(
                "add",
                tx -> {
                  scene.cluster.machines().forEach(machine -> machine.program().freeze());
                  tx.prefetch(uncached);
                  tx.create(Objects.requireNonNull(tx.get(part)));
                }));

    assertThat(session.edits()).hasSize(1);
  }

  @Test
  void theFirstRedrawOfAnEditMayComeInAnOutage(@TempDir Path folder) {
    EditingSession session = viewer.call(db -> db.edit(folder.resolve("work")));
    viewer.call(_ -> session.readRecent(LONG_AGE, view -> view.get(part)));
    viewer.call(_ -> session.write("set", tx -> tx.modify(part, _ -> new byte[] {9})));
    writer.create(1);
    scene.world.run(4 * SECONDS);
    scene.cluster.machines().forEach(machine -> machine.program().freeze());

    byte shown = viewer.call(_ -> session.readRecent(LONG_AGE, view -> bytesOf(view, part).get()));
    assertThat(shown).isEqualTo((byte) 9);
  }

  @Test
  void anOutageShowsNoEditOverItsSaveByACopy(@TempDir Path folder) throws IOException {
    Path file = folder.resolve("work");
    EditingSession session = viewer.call(db -> db.edit(file));
    viewer.call(_ -> session.write("set", tx -> tx.modify(part, _ -> new byte[] {9})));
    Path copy = Files.copy(file, folder.resolve("copy"));
    writer.call(db -> db.edit(copy).save());
    viewer.call(db -> db.readRecent(LONG_AGE, view -> view.get(part)));
    scene.cluster.machines().forEach(machine -> machine.program().freeze());

    assertThatThrownBy(() -> viewer.call(_ -> session.readRecent(LONG_AGE, view -> view.get(part))))
        .isInstanceOfAny(UnavailableException.class, ConflictException.class);
  }

  private EditingSession drawnBeforeAnOutage(Path folder) {
    EditingSession session = viewer.call(db -> db.edit(folder.resolve("work")));
    viewer.call(_ -> session.readRecent(LONG_AGE, view -> view.get(part)));
    scene.cluster.machines().forEach(machine -> machine.program().freeze());
    scene.world.run(4 * SECONDS);
    return session;
  }

  @Test
  void theTimeOfDayCountsWhenTheMonotonicClockHasSlept() {
    viewer.call(this::recentCount);
    viewer.workstation.program().freeze();
    long asleep = scene.world.nowMicros();
    writer.increment(part);
    scene.world.run(10 * SECONDS);
    viewer.workstation.program().jumpClock(asleep - scene.world.nowMicros());
    viewer.workstation.program().thaw();

    assertThat(viewer.call(this::recentCount)).isEqualTo(1);
  }

  @Test
  void aViewShowsWhatAWatchHasReported() {
    List<Integer> drawn = new ArrayList<>();
    viewer.call(this::recentCount);
    viewer.call(db -> db.watch(new long[] {part}, _ -> drawn.add(recentCount(db))));

    for (int change = 1; change <= 5; change++) {
      writer.increment(part);
      int calls = change;
      scene.await("report", () -> drawn.size() == calls);
    }

    assertThat(drawn).containsExactly(1, 2, 3, 4, 5);
  }

  @Test
  void renewalsEndAMinuteAfterTheLastCall() {
    viewer.call(this::recentCount);
    scene.world.run(65 * SECONDS);
    List<?> renewals = scene.repliesTo(Request.Sync.class);

    scene.world.run(30 * SECONDS);

    assertThat(renewals).isEmpty();
    writer.increment(part);
    assertThat(viewer.call(this::recentCount)).isEqualTo(1);
  }

  private int recentCount(Database db) {
    return db.readRecent(AGE, view -> bytesOf(view, part).get());
  }

  private <T> T withoutWaiting(Function<Database, T> call) {
    return viewer.call(
        db -> {
          long began = scene.world.nowMicros();
          T result = call.apply(db);
          assertThat(scene.world.nowMicros() - began).isLessThan(5 * MILLIS);
          return result;
        });
  }

  private void rewrite(int change, int valueBytes) {
    byte[] value = new byte[valueBytes];
    random.nextBytes(value);
    ByteBuffer.wrap(value).putInt(change);
    writer.call(db -> db.write(tx -> tx.put(part, value)));
  }

  private static ByteBuffer bytesOf(View view, long id) {
    return ByteBuffer.wrap(Objects.requireNonNull(view.get(id)));
  }
}
