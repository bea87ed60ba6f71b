package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.View;
import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Request;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Conditions;
import dev.keelson.simulation.world.Connection;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Tap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A page on which each commit changes a dozen objects, and which is read at all of five nodes. */
final class BusyPagesTest {
  private static final int WRITES = 12;

  private final Scene scene = new Scene(5, Conditions.CALM, Tuning.forHeap(1L << 31));
  private final SplittableRandom random = new SplittableRandom(1);
  private final User writer = scene.connect(scene.leader());
  private final List<User> readers = scene.cluster.machines().stream().map(scene::connect).toList();
  private final long[] parts = createParts();
  private final List<Answer.Changes> heard = new ArrayList<>();
  private int writes;
  private int previews;
  private int remoteReads;
  private boolean losesPreviews;

  BusyPagesTest() {
    scene.cluster.addTap(
        new Tap() {
          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            remoteReads += from != to && message instanceof PeerMessage.Read ? 1 : 0;
            previews += message instanceof PeerMessage.Preview ? 1 : 0;
            return !(losesPreviews && message instanceof PeerMessage.Preview);
          }

          @Override
          public void onAnswer(Connection connection, Request request, Answer answer) {
            if (answer.changes() != null && !connection.workstation().equals(writer.workstation)) {
              heard.add(answer.changes());
            }
          }
        });
  }

  @Test
  void itsChangesAreNotSentToThoseWhoOnlyGlanceAtIt() {
    sweep(4, 100);
    readEverywhere();
    sweep(4, 100);
    readers.forEach(reader -> reader.call(db -> db.read(_ -> true)));

    assertThat(heard).isNotEmpty().allMatch(changes -> changes.versions().isEmpty());
    readEverywhere();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void gatewaysAskAReplicaOnlyIfPreviewsAreLost(boolean lost) {
    losesPreviews = lost;
    sweepAndRead(8, 120);
    remoteReads = 0;
    sweepAndRead(4, 120);

    assertThat(remoteReads > 0).isEqualTo(lost);
    assertThat(scene.total("commits_unstaged")).isZero();
  }

  /** Two writers race, so some previews are of commits that lose, or whose leader does. */
  @Test
  void noRunSeesThePreviewOfACommitThatFailed() {
    sweepAndRead(8, 120);
    List<User> rivals =
        List.of(scene.connectAnywhere(), scene.connect(scene.followers().getLast()));
    List<Integer> sums = new ArrayList<>();
    previews = 0;
    for (int round = 0; round < 24; round++) {
      Machine leader = scene.leader();
      switch (round % 8) {
        case 3 -> scene.loseNext(PeerMessage.Decide.class, () -> {});
        case 5 -> scene.loseNext(PeerMessage.Stage.class, () -> {});
        case 7 ->
            scene.loseNext(
                PeerMessage.Decide.class,
                () -> {
                  leader.crash();
                  scene.world.after(100 * MILLIS, leader::start);
                });
        default -> {}
      }
      List<Supplier<?>> calls = new ArrayList<>();
      rivals.forEach(rival -> calls.add(startChange(rival, someParts().toArray())));
      for (User reader : readers) {
        calls.add(reader.start(db -> db.read(view -> sums.add(sumIn(view)))));
        scene.world.run(MILLIS);
      }
      assertThat(calls).allMatch(call -> call.get() != null);
      readEverywhere();
      scene.world.run(250 * MILLIS);
    }
    assertThat(previews).isPositive();
    assertThat(rivals).anyMatch(rival -> rival.call(db -> db.stats().retries()) > 0);
    assertThat(sums).allMatch(sum -> sum % WRITES == 0);
  }

  @Test
  void frequentCommitsRideInTheLog() {
    sweepAndRead(12, 20);
    long before = scene.total("commits_unstaged");
    sweep(10, 20);
    assertThat(scene.total("commits_unstaged") - before).isEqualTo(10);
    readEverywhere();
  }

  @Test
  void aPageThatNobodyElseReadsIsOnlyStaged() {
    sweep(40, 20);
    assertThat(scene.total("commits_unstaged") + previews).isZero();
  }

  @Test
  void onlyAnObjectThatEveryCommitChangesIsHot() {
    watchParts();
    for (int i = 0; i < 60; i++) {
      change(LongStream.concat(LongStream.of(parts[0]), someParts()).distinct().toArray());
      scene.world.run(30 * MILLIS);
    }
    List<Answer.Hot> hot = heard.stream().flatMap(changes -> changes.hot().stream()).toList();
    assertThat(hot)
        .filteredOn(one -> one.changesPerSecond() > 2)
        .isNotEmpty()
        .allMatch(one -> one.id() == parts[0]);
  }

  /** The changes that heat is judged by begin in the middle of a commit, 256 changes ago. */
  @Test
  void anObjectThatEveryCommitChangesStaysHotOnAVeryBusyPage() {
    watchParts();
    for (int i = 0; i < 300; i++) {
      if (i == 100) {
        heard.clear();
      }
      int first = 1 + i % 4 * WRITES;
      change(
          LongStream.concat(LongStream.of(parts[0]), LongStream.of(parts).skip(first).limit(WRITES))
              .toArray());
      scene.world.run(10 * MILLIS);
    }

    assertThat(heard.stream().flatMap(changes -> changes.hot().stream()))
        .filteredOn(one -> one.id() == parts[0])
        .isNotEmpty()
        .allMatch(one -> one.changesPerSecond() > 10);
  }

  /** A watcher hears of nearly all changes by pushes, so those count as heard too. */
  private void watchParts() {
    readers.getFirst().call(db -> db.watch(parts, _ -> {}));
    scene.cluster.addTap(
        new Tap() {
          @Override
          public void onPush(Connection connection, Answer answer) {
            if (answer.changes() != null) {
              heard.add(answer.changes());
            }
          }
        });
  }

  private long[] createParts() {
    return writer.call(
        db ->
            db.update(
                tx -> {
                  long[] ids = new long[60];
                  for (int i = 0; i < ids.length; i++) {
                    ids[i] =
                        i == 0 ? tx.createApart(new byte[200]) : tx.create(new byte[200], ids[0]);
                  }
                  return ids;
                }));
  }

  private void sweepAndRead(int rounds, long pauseMillis) {
    for (int i = 0; i < rounds; i++) {
      sweep(2, pauseMillis);
      readers.forEach(reader -> reader.call(db -> db.read(_ -> true)));
      readEverywhere();
      readers.forEach(reader -> reader.call(db -> db.read(_ -> true)));
    }
  }

  private void sweep(int commits, long pauseMillis) {
    for (int i = 0; i < commits; i++) {
      change(someParts().toArray());
      scene.world.run(pauseMillis * MILLIS);
    }
  }

  private LongStream someParts() {
    return random.ints(0, parts.length).distinct().limit(WRITES).mapToLong(i -> parts[i]);
  }

  private void change(long[] ids) {
    var _ = startChange(writer, ids).get();
  }

  private Supplier<Long> startChange(User user, long[] ids) {
    writes += ids.length;
    return user.start(
        db ->
            db.write(
                tx -> {
                  for (long id : ids) {
                    ByteBuffer value = ByteBuffer.wrap(tx.get(id));
                    tx.put(id, value.putInt(0, value.getInt(0) + 1).array());
                  }
                }));
  }

  private void readEverywhere() {
    for (User reader : readers) {
      int sum = reader.call(db -> db.read(this::sumIn));
      assertThat(sum).isEqualTo(writes);
    }
  }

  private int sumIn(View view) {
    return LongStream.of(parts).mapToInt(id -> ByteBuffer.wrap(view.get(id)).getInt()).sum();
  }
}
