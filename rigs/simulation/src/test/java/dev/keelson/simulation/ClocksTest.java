package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.Commit;
import dev.keelson.client.LockedException;
import dev.keelson.client.Snapshot;
import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.protocol.Request;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Cluster;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Network;
import dev.keelson.simulation.world.Tap;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A time gives the right commit or an error, whatever the nodes' clocks do. */
class ClocksTest {
  private static final long MINUTE = 60_000;
  private static final long DAY = 1440 * MINUTE;

  private final Scene scene = new Scene();
  private final User user = scene.connectAnywhere();
  private final long counter = user.create(1)[0];

  @ParameterizedTest
  @ValueSource(longs = {5 * MINUTE, -5 * MINUTE, 10 * DAY, 1500})
  void oneWrongClockMisdatesNothingWhoeverLeads(long error) {
    Machine wrong = scene.leader();
    Map<Instant, Long> truth = work();
    wrong.setClockError(error);
    truth.putAll(work());
    wrong.crash();
    truth.putAll(work());
    wrong.start();
    truth.putAll(work());
    truth.forEach(this::assertGives);
    assertGives(now(), user.call(db -> db.history().newest()));
  }

  @ParameterizedTest
  @CsvSource({"3600000, false", "-3600000, false", "3600000, true", "-3600000, true"})
  void oneWrongClockMisdatesNothingWhileItsPeersTimesStayAway(long error, boolean losesQuestions) {
    scene.world.run(SECONDS);
    scene.leader().setClockError(error);
    NavigableMap<Instant, Long> truth = work();
    User patient = scene.connect(scene.leader(), Duration.ofMinutes(1));
    Runnable mend = lose(losesQuestions ? PeerMessage.AskTime.class : PeerMessage.TellTime.class);
    for (int i = 0; i < 12; i++) {
      long number = patient.increment(counter);
      scene.world.run(SECONDS / 4);
      truth.put(now(), number);
      scene.world.run(SECONDS / 4);
    }
    assertUndated(truth.lastEntry().getValue());
    mend.run();
    scene.world.run(SECONDS);
    assertDatesRightly();

    // A time follows its commit, so it is known only if the next commit is dated too.
    truth.forEach(
        (time, number) -> {
          if (user.<Boolean>call(
              db ->
                  db.history().commit(number + 1).isDated()
                      && db.history().commit(number).isDated())) {
            assertGives(time, number);
          } else {
            assertRefused(time, "undated");
          }
        });
    assertGives(truth.firstKey(), truth.firstEntry().getValue());
  }

  /** Drops these messages until the result is run. */
  private Runnable lose(Class<? extends PeerMessage> kind) {
    AtomicBoolean isMended = new AtomicBoolean();
    scene.cluster.addTap(
        new Tap() {
          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            return isMended.get() || !kind.isInstance(message);
          }
        });
    return () -> isMended.set(true);
  }

  @ParameterizedTest
  @ValueSource(longs = {60 * MINUTE, -60 * MINUTE, 1500, -1500})
  void whileTwoClocksDisagreeCommitsAreUndatedAndTheirTimesRefused(long error) {
    work();
    restartTwoAfter(10 * SECONDS);
    for (Machine wrong : scene.cluster.running()) {
      NavigableMap<Instant, Long> truth = work();
      truth.pollLastEntry();
      wrong.setClockError(error);
      scene.world.run(SECONDS / 2);
      Map<Instant, Long> undated = work();
      undated.values().forEach(this::assertUndated);
      undated
          .keySet()
          .forEach(time -> assertRefused(time, "too few of the servers' clocks agree,"));
      assertGives(truth.firstKey(), truth.firstEntry().getValue());

      wrong.setClockError(0);
      scene.world.run(SECONDS / 2);
      truth.putAll(work());
      truth.forEach(this::assertGives);
      undated.keySet().forEach(time -> assertRefused(time, "are undated"));
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 3600000", "2, 3600000", "1, -4000", "2, -4000", "1, -15000", "2, -15000"})
  void oneOfTwoClocksThatCameBackWrongDatesNothingUntilTheThirdIsBack(int wrong, long error) {
    NavigableMap<Instant, Long> truth = work();
    truth.pollLastEntry();
    scene.cluster.machines().forEach(Machine::crash);
    scene.cluster.machine(wrong).setClockError(error);
    restartTwoAfter(10 * SECONDS);
    Map<Instant, Long> undated = work();
    undated.values().forEach(this::assertUndated);

    scene.cluster.machine(3).start();
    scene.world.run(SECONDS);
    truth.putAll(work());
    scene.cluster.machines().forEach(Machine::crash);
    scene.cluster.machines().forEach(Machine::start);
    truth.forEach(this::assertGives);
    undated.values().forEach(this::assertUndated);
    undated.keySet().forEach(time -> assertRefused(time, "commits 8 to 13 are undated"));
  }

  @Test
  void twoFastClocksAmongThreeOfFiveDateNothing() {
    Scene five = new Scene(cluster -> cluster.found(5, 2, 5));
    User writer = five.connectAnywhere();
    assertDatesRightly(five, writer, 0);
    five.cluster.machines().forEach(Machine::crash);
    five.world.run(10 * SECONDS);
    List<Machine> three = five.cluster.machines().subList(0, 3);
    three.subList(1, 3).forEach(machine -> machine.setClockError(60 * MINUTE));
    three.forEach(Machine::start);
    five.world.run(SECONDS / 2);
    three.forEach(Machine::vouch);

    long number = writer.call(db -> db.write(tx -> tx.create(new byte[1])));
    assertThat(writer.<Commit>call(db -> db.history().commit(number)).isDated()).isFalse();
    assertThat(five.total("commits_undated")).isEqualTo(1);
  }

  @Test
  void aNodeThatIsAddedCountsAmongTheClocksBeforeItStarts() {
    Scene small = new Scene(cluster -> cluster.found(1, 2, 1));
    User writer = small.connectAnywhere();
    Machine added = small.cluster.addMachine();
    small.order(small.leader(), new Request.Admin.AddNode(2, added.address(), ""));
    small.world.run(5 * SECONDS);
    long number = writer.call(db -> db.write(tx -> tx.create(new byte[1])));
    assertThat(writer.<Commit>call(db -> db.history().commit(number)).isDated()).isFalse();

    added.start();
    small.world.run(5 * SECONDS);
    assertDatesRightly(small, writer, 0);
  }

  @Test
  void aTimeBeforeAnUndatedFirstCommitIsRefused() {
    Scene young =
        new Scene(
            cluster -> {
              cluster.found(3, 2, 3);
              cluster.machine(1).setClockError(MINUTE);
              cluster.machine(2).setClockError(-MINUTE);
            });
    User writer = young.connectAnywhere();
    writer.create(1);
    Instant time = now(young);
    young.cluster.machine(1).setClockError(0);
    young.world.run(SECONDS);
    assertDatesRightly(young, writer, 0);
    assertThatThrownBy(() -> writer.call(db -> db.history().commitAt(time)))
        .hasMessageContaining("commit 1 is undated");
  }

  @Test
  void leasesAndTheHistoryAgeAsUsualWhileCommitsAreUndated() {
    scene.cluster.limitHistory(40_000, 1 << 24);
    scene.cluster.machine(1).setClockError(DAY);
    scene.cluster.machine(2).setClockError(-DAY);
    long[] ids = user.create(3);
    User dead = scene.connect(scene.leader(), options -> options.withName("dead"));
    User live = scene.connect(scene.leader(), options -> options.withName("live"));
    var _ = dead.call(db -> db.lock(ids[0]));
    var _ = live.call(db -> db.lock(ids[1]));
    dead.call(db -> db.claim("deck", Duration.ofSeconds(20), ids[2]));
    Snapshot pinned = live.call(db -> db.history().asOf(1));
    dead.workstation.crash();

    scene.world.run(10 * SECONDS);
    assertUndated(user.increment(ids[0]));
    assertThatThrownBy(() -> user.increment(ids[2])).isInstanceOf(LockedException.class);
    assertThat(user.<Long>call(db -> db.history().oldest())).isZero();
    scene.world.run(11 * SECONDS);
    assertUndated(user.increment(ids[2]));
    for (int i = 0; i < 20; i++) {
      work();
    }
    assertThatThrownBy(() -> user.increment(ids[1])).isInstanceOf(LockedException.class);
    assertThat(live.<Byte>call(_ -> pinned.get(counter)[0])).isZero();
    live.workstation.start("closer", pinned::close);
    cutHistory();
  }

  @ParameterizedTest
  @CsvSource({"3, 0", "7, 0", "3, 300", "7, 700", "3, 2000"})
  void theFirstCommitsAfterAFailOverOrAStartAreDated(int nodes, long delayMillis) {
    Scene own = new Scene(nodes, 1 << 12);
    List<Machine> all = own.cluster.machines();
    Network network = own.cluster.network();
    all.forEach(from -> all.forEach(to -> network.delay(from.id(), to.id(), delayMillis * 1000)));
    own.world.run(30 * SECONDS);
    own.await("a leader", () -> own.cluster.leader().isPresent());
    Machine old = own.leader();
    User writer = own.connect(own.followers().getFirst(), Duration.ofMinutes(5));
    assertDatesRightly(own, writer, 0);

    old.crash();
    assertDatesRightly(own, writer, 0);
    own.cluster.running().forEach(Machine::crash);
    all.forEach(Machine::start);
    own.await("a leader", () -> own.cluster.leader().isPresent());
    assertDatesRightly(own, writer, 0);
  }

  @ParameterizedTest
  @CsvSource({"3, 10000", "3, -10000", "3, 3600000", "5, 10000", "5, -3600000"})
  void oneWrongClockDoesNotMisdateANewDatabasesFirstCommit(int nodes, long error) {
    Scene young =
        new Scene(
            cluster -> {
              cluster.found(nodes, 2, 3);
              cluster.machine(1).setClockError(error);
            });
    User writer = young.connect(young.leader());
    writer.create(1);
    assertThat(writer.<Instant>call(db -> db.history().commit(1).time()))
        .isBetween(Instant.ofEpochMilli(Cluster.START_MILLIS - 1000), now(young).plusSeconds(1));
  }

  @ParameterizedTest
  @CsvSource({"280, 3600000", "280, -3600000", "700, 3600000", "700, 1500"})
  void oneClockThatCameBackWrongLosesOnSlowLinks(long delayMillis, long error) {
    delayLinks(delayMillis);
    List<Machine> all = scene.cluster.machines();
    all.forEach(Machine::crash);
    scene.world.run(10 * SECONDS);
    Machine wrong = all.getFirst();
    wrong.setClockError(error);
    letLead(wrong);
    for (Machine machine : all) {
      machine.start();
      scene.world.run(12 * SECONDS);
    }
    assertThat(scene.leader()).isEqualTo(wrong);
    assertDatesRightly(scene, user, 1000);
  }

  @ParameterizedTest
  @ValueSource(longs = {280, 700})
  void clocksThatAreMendedCountOnSlowLinks(long delayMillis) {
    setAllClocks(-10 * MINUTE);
    delayLinks(delayMillis);
    scene.world.run(20 * SECONDS);
    setAllClocks(0);
    scene.world.run(3 * SECONDS);
    assertDatesRightly();
  }

  /** No other node's campaign is heard. */
  private void letLead(Machine machine) {
    scene.cluster.addTap(
        new Tap() {
          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            return from == machine.id() || !(message instanceof PeerMessage.AskVote);
          }
        });
  }

  private void delayLinks(long millis) {
    List<Machine> all = scene.cluster.machines();
    Network network = scene.cluster.network();
    all.forEach(from -> all.forEach(to -> network.delay(from.id(), to.id(), millis * 1000)));
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 9})
  void noMinorityOfNeighboursOutvotesTheOtherClocks(int nodes) {
    Scene large = new Scene(nodes, 1 << 12);
    User writer = large.connectAnywhere();
    List<Machine> ring = large.cluster.machines();
    int leader = ring.indexOf(large.leader());
    for (int stride : new int[] {-1, 1, nodes / 3}) {
      ring.get(Math.floorMod(leader + stride, nodes)).setClockError(60 * MINUTE);
    }
    large.world.run(3 * SECONDS);
    assertDatesRightly(large, writer, 0);
  }

  @ParameterizedTest
  @CsvSource({"3, -3600000", "3, -5000", "3, 1200", "2, -3600000", "2, -5000"})
  void aClockThatIsSetWhileItsNodeIsPausedMisdatesNothing(int running, long error) {
    Machine leader = scene.leader();
    if (running == 2) {
      scene.followers().getFirst().crash();
    }
    User writer = scene.connect(leader, Duration.ofMinutes(1));
    writer.increment(counter);
    scene.world.run(3 * SECONDS);
    List<Machine> paused = scene.cluster.running();
    paused.forEach(machine -> machine.program().freeze());
    scene.world.run(10 * SECONDS);
    leader.setClockError(error);
    Instant began = now();
    Supplier<Long> commit = writer.start(db -> db.write(tx -> tx.overwrite(counter, new byte[1])));
    scene.world.run(10_000);
    leader.program().thaw();
    scene.world.run(10_000);
    paused.forEach(machine -> machine.program().thaw());
    long number = commit.get();
    if (running == 2) {
      assertUndated(number);
      leader.setClockError(0);
      scene.world.run(SECONDS / 2);
    } else {
      assertThat(writer.<Instant>call(db -> db.history().commit(number).time()))
          .isBetween(began.minusMillis(500), now().plusMillis(500));
    }
    assertDatesRightly();
    scene.world.run(SECONDS);
    assertGives(now(), user.call(db -> db.history().newest()));
  }

  private void assertUndated(long number) {
    Commit commit = user.call(db -> db.history().commit(number));
    assertThat(commit.isDated()).isFalse();
    assertThat(commit.toString()).contains("number=" + number);
    assertThatThrownBy(commit::time)
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("isDated()");
  }

  private void restartTwoAfter(long outageMicros) {
    scene.cluster.running().forEach(Machine::crash);
    scene.world.run(outageMicros);
    List<Machine> two = scene.cluster.machines().subList(0, 2);
    two.forEach(Machine::start);
    scene.world.run(SECONDS / 2);
    two.forEach(Machine::vouch);
  }

  private static void assertDatesRightly(Scene scene, User writer, long slackMillis) {
    Instant began = now(scene);
    long number = writer.call(db -> db.write(tx -> tx.create(new byte[1])));
    Instant ended = now(scene);
    assertThat(writer.<Instant>call(db -> db.history().commit(number).time()))
        .isBetween(began.minusMillis(slackMillis), ended.plusMillis(slackMillis));
  }

  private void assertDatesRightly() {
    Instant began = now();
    long number = user.increment(counter);
    assertThat(user.<Instant>call(db -> db.history().commit(number).time()))
        .isBetween(began.minusMillis(500), now().plusMillis(500));
  }

  @Test
  void aNodeWithAWrongClockDatesRightlyFromItsFirstCommitAsLeader() {
    Map<Instant, Long> truth = work();
    Machine wrong = scene.followers().getFirst();
    wrong.setClockError(5 * MINUTE);
    while (!scene.leader().equals(wrong)) {
      Machine leader = scene.leader();
      leader.crash();
      leader.start();
      truth.putAll(work());
    }
    truth.forEach(this::assertGives);
  }

  @Test
  void aWrongClockBesideALostLeaderDatesNothingUntilThatIsBack() {
    NavigableMap<Instant, Long> truth = work();
    Machine wrong = scene.followers().getFirst();
    wrong.setClockError(5 * MINUTE);
    while (!scene.leader().equals(wrong)) {
      Machine leader = scene.leader();
      leader.crash();
      Instant justBefore = truth.pollLastEntry().getKey();
      Map<Instant, Long> undated = work();
      leader.start();
      scene.world.run(SECONDS);
      truth.putAll(work());

      undated.values().forEach(this::assertUndated);
      undated.keySet().forEach(time -> assertRefused(time, "undated"));
      assertRefused(justBefore, "undated");
    }
    truth.forEach(this::assertGives);
  }

  @ParameterizedTest
  @ValueSource(longs = {10 * DAY, -10 * DAY, 5 * MINUTE, -5 * MINUTE})
  void clocksThatAreAllWrongForAWhileEraseNothingAndSpoilNoOtherTime(long error) {
    scene.cluster.limitHistory(2 * MINUTE, 1 << 24);
    scene.world.run(12 * SECONDS);
    NavigableMap<Instant, Long> truth = work();
    setAllClocks(error);
    Map<Instant, Long> misdated = work();
    // Nothing tells how long after the last rightly dated commit the next one came.
    misdated.put(truth.pollLastEntry().getKey(), 0L);
    setAllClocks(0);
    scene.world.run(SECONDS);
    assertGives(now(), user.call(db -> db.history().newest()));
    truth.putAll(work());
    scene.leader().crash();
    truth.putAll(work());

    truth.forEach(this::assertGives);
    misdated.keySet().forEach(time -> assertRefused(time, "set back"));
    assertThat(user.<Long>call(db -> db.history().oldest())).isZero();
    byte first =
        user.call(
            db -> {
              try (Snapshot past = db.history().asOf(1)) {
                return past.get(counter)[0];
              }
            });
    assertThat(first).isZero();
  }

  @Test
  void anOutageAfterFastClocksWereMendedSpoilsNoTime() {
    work();
    setAllClocks(20_000);
    Instant lastShown = work().lastKey().plusSeconds(20);
    setAllClocks(0);
    while (now().isBefore(lastShown.minusSeconds(5))) {
      work();
    }
    long last = user.increment(counter);
    scene.cluster.machines().forEach(Machine::crash);
    scene.world.run(6 * SECONDS);
    Instant during = now();
    scene.cluster.machines().forEach(Machine::start);
    work();
    assertGives(during, last);
    assertRefused(lastShown.minusSeconds(1), "may mean any of commits");
  }

  @Test
  void aRestartWithClocksFarAheadErasesNothing() {
    scene.cluster.limitHistory(2 * MINUTE, 1 << 24);
    work();
    scene.cluster.machines().forEach(Machine::crash);
    setAllClocks(10 * DAY);
    scene.cluster.machines().forEach(Machine::start);
    scene.world.run(30 * SECONDS);
    assertThat(user.<Long>call(db -> db.history().oldest())).isZero();
  }

  @Test
  void clocksThatAreSetForwardAreBelievedOnlyOnceTheyStaySo() {
    scene.world.run(SECONDS);
    setAllClocks(10 * DAY);
    Instant tomorrow = now().plus(Duration.ofDays(1));
    user.increment(counter);
    assertRefused(tomorrow, "set forward");
    scene.world.run(40 * SECONDS);
    assertGives(tomorrow, 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 63})
  void aTimeThatFastClocksPassedKeepsItsCommitWhenItTrulyComes(int secondsAhead) {
    work();
    scene.cluster.machines().forEach(Machine::crash);
    setAllClocks(MINUTE);
    scene.cluster.machines().forEach(Machine::start);
    Instant time = now().plusSeconds(secondsAhead);
    work();
    work();
    long first = user.call(db -> db.history().commitAt(time));
    setAllClocks(0);
    while (now().isBefore(time.plusSeconds(3))) {
      work();
    }
    scene.leader().crash();
    assertGives(time, first);
  }

  /** The new leader never saw the clocks jump, so it answers for a time that has not truly come. */
  @Test
  void aTimeKeepsItsCommitThoughTheLeaderThatDoubtedItIsGone() {
    work();
    setAllClocks(MINUTE);
    Instant time = now().plusSeconds(30);
    user.increment(counter);
    assertRefused(time, "set forward");
    Machine doubter = scene.leader();
    doubter.crash();
    user.increment(counter);
    long first = user.call(db -> db.history().commitAt(time));
    doubter.start();
    setAllClocks(0);
    while (now().isBefore(time.plusSeconds(3))) {
      work();
    }
    assertGives(time, first);
  }

  @Test
  void rightClocksAnswerForAnOutageSoonAfterTheHistoryBegins() {
    cutHistory();
    long last = user.increment(counter);
    scene.cluster.machines().forEach(Machine::crash);
    scene.world.run(2 * SECONDS);
    Instant during = now();
    scene.world.run(120 * SECONDS);
    scene.cluster.machines().forEach(Machine::start);
    user.increment(counter);
    assertGives(during, last);
  }

  @Test
  void aMillisecondThatTwoLeadersShareLeadsToTheLaterCommit() {
    Machine ahead = scene.leader();
    ahead.setClockError(450);
    User writer = scene.connect(scene.followers().getFirst());
    writer.increment(counter);
    scene.world.run(SECONDS);
    long first = writer.increment(counter);
    ahead.stopInOrder(() -> {});
    scene.await("a handover", () -> !ahead.isUp());
    long second = writer.increment(counter);

    Instant time = writer.call(db -> db.history().commit(first).time());
    assertThat(writer.<Instant>call(db -> db.history().commit(second).time())).isEqualTo(time);
    assertGives(time, second);
  }

  @Test
  void aTimeInAnOutageKeepsItsCommitWhenTheHistoryIsCutAfterClocksWereSetBack() {
    scene.cluster.limitHistory(40_000, 1 << 24);
    work();
    setAllClocks(10 * DAY);
    work();
    setAllClocks(0);
    for (int i = 0; i < 6; i++) {
      work();
    }
    long last = user.increment(counter);
    scene.cluster.machines().forEach(Machine::crash);
    scene.world.run(5 * SECONDS);
    Instant during = now();
    scene.world.run(120 * SECONDS);
    scene.cluster.machines().forEach(Machine::start);
    user.increment(counter);
    assertGives(during, last);

    cutHistory();

    assertThat(user.<Long>call(db -> db.history().oldest())).isLessThan(last);
    assertGives(during, last);
  }

  @Test
  void aTimeAmongDroppedCommitsDoesNotLeadToOneThatWasDatedBehind() {
    scene.cluster.limitHistory(40_000, 1 << 24);
    Instant dropped = work().firstKey();
    setAllClocks(-10 * DAY);
    for (int i = 0; i < 8; i++) {
      work();
    }
    long lastMisdated = user.increment(counter);
    setAllClocks(0);
    cutHistory();

    assertThat(user.<Long>call(db -> db.history().oldest())).isBetween(7L, lastMisdated - 1);
    assertThatThrownBy(() -> user.call(db -> db.history().commitAt(dropped)))
        .isInstanceOf(SnapshotTooOldException.class);
  }

  @Test
  void aSmallLeapOfTheLeadersMonotonicClockDatesNothingWhileNoPeerIsHeard() {
    scene.followers().forEach(machine -> machine.setClockError(150));
    work();
    User patient = scene.connect(scene.leader(), Duration.ofMinutes(1));
    var _ = lose(PeerMessage.TellTime.class);
    scene.world.run(SECONDS / 10);
    scene.leader().program().jumpClock(400_000);
    assertUndated(patient.increment(counter));
  }

  @Test
  void aSmallLeapOfTheLeadersMonotonicClockMisdatesNoCommit() {
    scene.followers().forEach(machine -> machine.setClockError(150));
    work();
    scene.leader().program().jumpClock(400_000);
    long number = user.increment(counter);
    assertThat(user.<Instant>call(db -> db.history().commit(number).time()))
        .isBeforeOrEqualTo(now());
  }

  @Test
  void readingsThatWaitedInAShortPauseOutvoteNoRightClock() {
    Machine leader = scene.leader();
    leader.setClockError(190);
    scene.followers().forEach(machine -> machine.setClockError(-190));
    User writer = scene.connect(leader);
    letLead(leader);
    for (int i = 0; i < 10; i++) {
      scene.world.run(SECONDS + i * 10_000L);
      leader.program().freeze();
      scene.world.run(SECONDS / 4);
      Instant began = now();
      Supplier<Long> commit =
          writer.start(db -> db.write(tx -> tx.overwrite(counter, new byte[1])));
      scene.world.run(10_000);
      leader.program().thaw();
      long number = commit.get();
      assertThat(writer.<Instant>call(db -> db.history().commit(number).time()))
          .isAfterOrEqualTo(began.plusMillis(190));
    }
  }

  /** Works until the oldest commits have been dropped. */
  private void cutHistory() {
    scene.cluster.limitHistory(40_000, 1 << 24);
    while (user.<Long>call(db -> db.history().oldest()) == 0) {
      work();
    }
    scene.cluster.limitHistory(DAY, 1 << 24);
  }

  @Test
  void aTimeThatCameTwiceIsRefused() {
    setAllClocks(10_000);
    Instant twice = work().keySet().iterator().next().plusSeconds(10);
    setAllClocks(0);
    for (int i = 0; i < 4; i++) {
      work();
    }
    assertRefused(twice, "may mean any of commits");
  }

  @Test
  void aTimeThatOnlyAFastClockShowedIsRefusedOnceItHasTrulyCome() {
    work();
    setAllClocks(8000);
    Instant shown = work().lastKey().plusSeconds(6);
    setAllClocks(0);
    work();
    setAllClocks(-5 * MINUTE);
    work();
    work();
    setAllClocks(0);
    assertRefused(shown, "no sure commit");
  }

  @Test
  void aTimeToComeIsRefusedOrWaitedFor() {
    assertRefused(now().plus(Duration.ofDays(1)), "has not come yet");
    Instant soon = now().plusSeconds(2);
    Supplier<Long> answer = scene.connectAnywhere().start(db -> db.history().commitAt(soon));
    scene.world.run(SECONDS);
    long meanwhile = user.increment(counter);
    assertThat(answer.get()).isEqualTo(meanwhile);
  }

  @Test
  void pulsesThatArriveLateAfterARestartMisdateNoCommit() {
    List<Machine> all = scene.cluster.machines();
    Network network = scene.cluster.network();
    all.forEach(from -> all.forEach(to -> network.cut(from.id(), to.id(), Network.Cut.STALLS)));
    scene.world.run(SECONDS / 2);
    all.forEach(Machine::crash);
    scene.world.run(SECONDS);
    all.forEach(Machine::start);
    network.mendAll();
    Instant began = now();
    long number = scene.connect(all.getFirst()).increment(counter);
    assertThat(user.<Instant>call(db -> db.history().commit(number).time()))
        .isBetween(began, now());
  }

  /** Makes commits for about three seconds. By true time, the last commit by then. */
  private NavigableMap<Instant, Long> work() {
    NavigableMap<Instant, Long> truth = new TreeMap<>();
    for (int i = 0; i < 6; i++) {
      long number = user.increment(counter);
      scene.world.run(SECONDS / 4);
      truth.put(now(), number);
      scene.world.run(SECONDS / 4);
    }
    return truth;
  }

  private void setAllClocks(long error) {
    scene.cluster.machines().forEach(machine -> machine.setClockError(error));
    scene.world.run(SECONDS);
  }

  private void assertGives(Instant time, long commit) {
    assertThat(user.<Long>call(db -> db.history().commitAt(time))).as("%s", time).isEqualTo(commit);
  }

  private void assertRefused(Instant time, String words) {
    assertThatThrownBy(() -> user.call(db -> db.history().commitAt(time)))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(words);
  }

  private Instant now() {
    return now(scene);
  }

  private static Instant now(Scene scene) {
    return Instant.ofEpochMilli(Cluster.START_MILLIS + scene.world.nowMicros() / 1000);
  }
}
