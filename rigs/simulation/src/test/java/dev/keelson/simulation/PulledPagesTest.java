package dev.keelson.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.ClientStats;
import dev.keelson.client.Database;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.View;
import dev.keelson.protocol.Request;
import dev.keelson.server.host.Tuning;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Conditions;
import dev.keelson.simulation.world.Connection;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Network;
import dev.keelson.simulation.world.Tap;
import dev.keelson.simulation.world.World;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Pages that change faster than a workstation reads them are pulled, and cost it nothing else. */
final class PulledPagesTest {
  private static final int PAGES = 5;
  private static final int PARTS_A_PAGE = 8;

  private final Scene scene = new Scene(3, Conditions.CALM, Tuning.forHeap(1 << 30));
  private final SplittableRandom random = new SplittableRandom(1);
  private final User writer = scene.connect(scene.leader());
  private final User reader = scene.connect(scene.followers().getFirst());
  private final long[] parts = createParts();
  private byte round;

  @Test
  void aPageThatIsReadAsOftenAsItChangesStaysPushed() {
    read();
    long waits = stats().fetchWaits();
    for (int i = 0; i < 20; i++) {
      changeAll();
      assertThat(read()).containsExactly(round);
    }
    assertThat(stats().pulls()).isZero();
    assertThat(stats().fetchWaits()).isEqualTo(waits);
  }

  @Test
  void changesThatNobodyReadsAreNotSent() {
    read();
    workElsewhere(8);
    long sent = scene.total("changes_sent");
    workElsewhere(10);
    scene.world.run(World.SECONDS);
    // The writer is told of its own.
    assertThat(scene.total("changes_sent") - sent).isLessThanOrEqualTo(11L * parts.length);
    assertThat(read()).containsExactly(round);
  }

  @Test
  void aReadOfAClientThatOftenFetchesPullsAllItsPagesAtOnceAndRunsOnce() {
    read();
    for (int i = 0; i < 2; i++) {
      workElsewhere(8);
      ClientStats before = stats();
      Set<Long> trips = momentsOfRequests();
      assertThat(read()).containsExactly(round);
      assertThat(trips).as("the pull and the commit").hasSize(2);
      assertThat(stats().pulls()).isGreaterThan(before.pulls());
      assertThat(stats().retries()).isEqualTo(before.retries());
    }
  }

  @Test
  void aWarmReadRunsOnOldPulledCopiesAndTakesOneRoundTripForEachRun() {
    warmUp();
    for (int i = 0; i < 4; i++) {
      workElsewhere(14);
      ClientStats before = stats();
      Set<Long> trips = momentsOfRequests();
      List<Set<Byte>> seen = new ArrayList<>();
      reader.call(db -> db.read(view -> seen.add(roundsIn(view))));

      assertThat(trips).hasSize(2);
      assertThat(stats().pulls()).isGreaterThan(before.pulls());
      assertThat(seen).hasSize(2).allMatch(rounds -> rounds.size() == 1);
      assertThat(seen.getLast()).containsExactly(round);
    }
  }

  /** The stamp is pushed, and has the round of the last change that came before it. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anOldPulledCopyIsNeverSeenBesideALaterCommit(boolean stampFirst) {
    long stamp = writer.call(db -> db.update(tx -> tx.createApart(new byte[1])));
    reader.call(db -> db.read(view -> view.get(stamp)[0]));
    warmUp();
    workElsewhere(14);
    writer.call(db -> db.write(tx -> tx.put(stamp, new byte[] {round})));
    workElsewhere(1);
    List<Integer> lags = new ArrayList<>();
    reader.call(
        db ->
            db.read(
                view -> {
                  int early = stampFirst ? view.get(stamp)[0] : 0;
                  int seen = view.get(parts[0])[0];
                  return lags.add(Math.max(early, view.get(stamp)[0]) - seen);
                }));
    assertThat(stats().pulls()).isPositive();
    assertThat(lags).allMatch(lag -> lag <= 0).endsWith(-1);
  }

  /** The stamp is not cached, so its old version must be fetched, and may be gone. */
  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void aMissBesideAnOldPulledCopyCostsOneRerunAtMost(boolean isGone, boolean losesNode) {
    long stamp = writer.call(db -> db.update(tx -> tx.createApart(new byte[1])));
    warmUp();
    workElsewhere(14);
    writer.call(db -> db.write(tx -> tx.put(stamp, new byte[] {round})));
    if (isGone) {
      scene.cluster.machines().forEach(Machine::keepNoHistory);
      scene.world.run(80 * World.SECONDS);
    }
    if (losesNode) {
      scene.followers().getLast().crash();
    }
    workElsewhere(1);
    List<Byte> seen = new ArrayList<>();
    List<Integer> lags = new ArrayList<>();
    long began = scene.world.nowMicros();
    reader.call(
        db ->
            db.read(
                view -> {
                  seen.add(view.get(parts[0])[0]);
                  return lags.add(view.get(stamp)[0] - seen.getLast());
                }));
    assertThat(seen).hasSize(2).doesNotHaveDuplicates().endsWith(round);
    assertThat(lags).hasSize(isGone ? 1 : 2).allMatch(lag -> lag < 0).endsWith(-1);
    assertThat(scene.world.nowMicros() - began).isLessThan(100 * World.MILLIS);
  }

  @Test
  void aReadOfStalePushedCopiesTakesOneRoundTripForEachRun() {
    read();
    changeAll();
    Set<Long> trips = momentsOfRequests();
    assertThat(read()).containsExactly(round);
    assertThat(stats().retries()).isOne();
    assertThat(trips).hasSize(2);
  }

  /** Its client comes to ask before the body, or at the first of the objects once they are hot. */
  @ParameterizedTest
  @ValueSource(ints = {20, 600})
  void aReadThatIsAlwaysStaleTakesTwoRoundTripsAtMost(int pauseMillis) {
    read();
    Set<Long> trips = momentsOfRequests();
    for (int i = 0; i < 30; i++) {
      scene.world.run(pauseMillis * World.MILLIS);
      writer.call(this::changeAll);
      assertThat(read()).containsExactly(round);
      assertThat(trips).hasSizeBetween(1, 2);
      trips.clear();
    }
  }

  @Test
  void aLongReadHearsFromItsGatewayAgain() {
    read();
    workElsewhere(8);
    Set<Long> trips = momentsOfRequests();
    long endedMicros =
        reader.call(
            db ->
                db.read(
                    view -> {
                      roundsIn(view);
                      reader.workstation.sleep(200 * World.MILLIS);
                      return scene.world.nowMicros();
                    }));
    assertThat(trips).filteredOn(micros -> micros >= endedMicros).hasSize(1);
  }

  /** Promise 4. It has heard from its gateway at a pulled page, or before its body. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aReadThatIsCutOffInItsBodyDoesNotCommit(boolean pulls) {
    for (int i = 0; i < (pulls ? 1 : 14); i++) {
      changeAll();
      read();
    }
    workElsewhere(pulls ? 8 : 0);
    changeAll();
    Set<Byte> seen = new HashSet<>();
    Function<View, Boolean> body =
        view -> {
          seen.addAll(roundsIn(view));
          for (Machine node : scene.cluster.machines()) {
            scene.cluster.network().cut(reader.workstation.site(), node.id(), Network.Cut.DROPS);
          }
          return true;
        };
    assertThatThrownBy(() -> reader.call(db -> db.read(body)))
        .isInstanceOf(UnavailableException.class);
    assertThat(seen).containsExactly(round);
  }

  @Test
  void anUpdateWithoutWritesIsCheckedAfterItsBody() {
    read();
    workElsewhere(8);
    byte first = round;
    Set<Byte> seen =
        reader.call(
            db ->
                db.update(
                    tx -> {
                      Set<Byte> rounds = roundsIn(tx);
                      if (round == first) {
                        writer.start(this::changeAll);
                        reader.workstation.sleep(50 * World.MILLIS);
                      }
                      return rounds;
                    }));
    assertThat(stats().pulls()).isPositive();
    assertThat(seen).containsExactly((byte) (first + 1));
  }

  @Test
  void aWatchedPageStaysPushed() {
    read();
    reader.call(db -> db.watch(LongStream.of(parts).map(id -> id | 63).toArray(), _ -> {}));
    workElsewhere(20);
    assertThat(read()).containsExactly(round);
    assertThat(stats().pulls()).isZero();
  }

  @Test
  void aMissBringsThePageAsItIsNow() {
    workElsewhere(1);
    changeAll();
    assertThat(read()).containsExactly(round);
    assertThat(stats().retries()).isZero();
  }

  /** Until the client has learnt that its reads seldom fetch. */
  private void warmUp() {
    for (int i = 0; i < 40; i++) {
      read();
    }
  }

  private long[] createParts() {
    return writer.call(
        db ->
            db.update(
                tx -> {
                  long[] ids = new long[PAGES * PARTS_A_PAGE];
                  for (int i = 0; i < ids.length; i++) {
                    ids[i] =
                        i % PARTS_A_PAGE == 0
                            ? tx.createApart(value())
                            : tx.create(value(), ids[i - 1]);
                  }
                  return ids;
                }));
  }

  private byte[] value() {
    byte[] value = new byte[400];
    random.nextBytes(value);
    value[0] = round;
    return value;
  }

  /** Slowly enough that no object is hot. */
  private void changeAll() {
    scene.world.run(600 * World.MILLIS);
    writer.call(this::changeAll);
    scene.world.run(10 * World.MILLIS);
  }

  private long changeAll(Database db) {
    round++;
    return db.write(tx -> LongStream.of(parts).forEach(id -> tx.put(id, value())));
  }

  private void workElsewhere(int transactions) {
    for (int i = 0; i < transactions; i++) {
      changeAll();
      reader.call(db -> db.read(_ -> true));
    }
  }

  private Set<Byte> read() {
    return reader.call(db -> db.read(this::roundsIn));
  }

  private Set<Byte> roundsIn(View view) {
    return LongStream.of(parts).mapToObj(id -> view.get(id)[0]).collect(Collectors.toSet());
  }

  private ClientStats stats() {
    return reader.call(Database::stats);
  }

  /** The distinct times at which the reader sends anything but heartbeats, from now on. */
  private Set<Long> momentsOfRequests() {
    Set<Long> moments = new HashSet<>();
    scene.cluster.addTap(
        new Tap() {
          @Override
          public void onRequest(Connection connection, Request request) {
            if (connection.workstation().equals(reader.workstation)
                && !(request instanceof Request.Heartbeat)) {
              moments.add(scene.world.nowMicros());
            }
          }
        });
    return moments;
  }
}
