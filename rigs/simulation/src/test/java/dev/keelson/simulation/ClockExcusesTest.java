package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Request;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Tap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The simulation's checker of times excuses what the promises allow, and nothing else. */
class ClockExcusesTest {
  @Test
  void aSlowPeerBesideAWrongFollowerExcusesNoRefusalAndNoLargeError() {
    Scene scene = new Scene();
    Clocks clocks = new Clocks(scene.cluster);
    clocks.set(scene.followers().getFirst(), 3_600_000);
    scene
        .cluster
        .network()
        .delay(scene.followers().getLast().id(), scene.leader().id(), 800 * MILLIS);
    scene.world.run(2 * SECONDS);

    assertThat(clocks.mayHaveJumped(_ -> true)).isFalse();
    assertThat(clocks.errorMillis(_ -> true)).isEqualTo(Clocks.SKEW_MILLIS + 500);
  }

  @Test
  void wrongClocksExcuseNoErrorInATimeThatTheyNeitherShowedNorSkipped() {
    Scene scene = new Scene();
    Clocks clocks = new Clocks(scene.cluster);
    long before = scene.world.nowMicros();
    scene.world.run(10 * SECONDS);
    long during = scene.world.nowMicros();
    scene.cluster.machines().forEach(machine -> clocks.set(machine, 5_000));
    scene.world.run(SECONDS);

    assertThat(clocks.errorMillis(spell -> spell.reaches(during))).isGreaterThan(5_000);
    assertThat(clocks.errorMillis(spell -> spell.reaches(before)))
        .isLessThanOrEqualTo(Clocks.SKEW_MILLIS + 1);
  }

  @ParameterizedTest
  @ValueSource(longs = {86_400_000, -86_400_000})
  void aStepExcusesNothingInTheOtherDirection(long stepMillis) {
    Scene scene = new Scene();
    Clocks clocks = new Clocks(scene.cluster);
    long passed = scene.world.nowMicros() + stepMillis * MILLIS / 2;
    long opposite = scene.world.nowMicros() - stepMillis * MILLIS / 2;
    scene.cluster.machines().forEach(machine -> clocks.set(machine, stepMillis));
    scene.world.run(SECONDS);

    assertThat(clocks.mayHaveJumped(spell -> spell.reaches(passed))).isTrue();
    assertThat(clocks.mayHaveJumped(spell -> spell.reaches(opposite))).isFalse();
    Clocks.Margin margin = clocks.margin(_ -> true);
    assertThat(stepMillis > 0 ? margin.behindMillis() : margin.aheadMillis()).isEqualTo(2000);
  }

  @Test
  void aJumpExcusesNoRefusalOfATimeLongAfterIt() {
    Scene scene = new Scene();
    Clocks clocks = new Clocks(scene.cluster);
    scene.cluster.machines().forEach(machine -> clocks.set(machine, 5_000));
    scene.world.run(SECONDS);
    scene.cluster.machines().forEach(clocks::mend);
    long soon = scene.world.nowMicros() + 29 * SECONDS;
    scene.world.run(40 * SECONDS);
    long late = scene.world.nowMicros();

    assertThat(clocks.mayHaveJumped(spell -> !spell.isLongBefore(soon))).isTrue();
    assertThat(clocks.mayHaveJumped(spell -> !spell.isLongBefore(late))).isFalse();
    assertThat(clocks.changedLeader(change -> change.toMicros() > soon)).isFalse();
  }

  /** One peer's clock jumps, and the other is heard again before the leader's next question. */
  @ParameterizedTest
  @CsvSource({
    "100, 3600000, true",
    "5000, 3600000, false",
    "5000, 1200, false",
    "5000, 1100, true"
  })
  void aClockGoesWrongJustBeforeAStragglerAnswers(
      long silentMillis, long errorMillis, boolean isDated) {
    Scene scene = new Scene();
    Clocks clocks = new Clocks(scene.cluster);
    Machine leader = scene.leader();
    Machine wrong = scene.followers().getFirst();
    Machine straggler = scene.followers().getLast();
    User user = scene.connect(leader);
    long counter = user.create(1)[0];
    scene.world.run(2 * SECONDS);
    long began = scene.world.nowMicros();
    boolean[] hasJumped = {false};
    boolean[] isJumpHeard = {false};
    long[] stragglerHeardMicros = {0};
    scene.cluster.addTap(
        new Tap() {
          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            if (message instanceof PeerMessage.AskTime
                && !hasJumped[0]
                && scene.world.nowMicros() > began + silentMillis * MILLIS) {
              hasJumped[0] = true;
              scene.world.after(0, () -> clocks.set(wrong, errorMillis));
            }
            return hasJumped[0]
                || from != straggler.id()
                || !(message instanceof PeerMessage.TellTime);
          }

          @Override
          public void onHeard(int from, int to, PeerMessage message, long nowMicros) {
            if (isJumpHeard[0]
                && from == straggler.id()
                && message instanceof PeerMessage.TellTime
                && stragglerHeardMicros[0] == 0) {
              stragglerHeardMicros[0] = scene.world.nowMicros();
            }
            isJumpHeard[0] |=
                message instanceof PeerMessage.TellTime answer
                    && answer.millis() - answer.askedMillis() > errorMillis - 200;
          }
        });
    scene.cluster.network().delay(straggler.id(), leader.id(), 100 * MILLIS);
    clocks.set(leader, 150); // It is still right, but must hear all clocks anew.
    while (!isJumpHeard[0]) {
      scene.world.run(MILLIS);
    }
    scene.world.run(30 * MILLIS); // The leader compares the clocks at its next tick.

    long number = user.increment(counter);

    while (stragglerHeardMicros[0] == 0) {
      scene.world.run(MILLIS);
    }
    long next = user.increment(counter);
    scene.world.run(SECONDS);
    assertThat(user.<Boolean>call(db -> db.history().commit(next).isDated())).isTrue();
    assertThat(clocks.mayBeUndated(spell -> spell.toMicros() > stragglerHeardMicros[0]))
        .as("excused after the straggler's answer")
        .isFalse();
    assertThat(user.<Boolean>call(db -> db.history().commit(number).isDated()))
        .as("dated")
        .isEqualTo(isDated);
    assertThat(clocks.mayBeUndated(spell -> spell.toMicros() > began))
        .as("excused")
        .isNotEqualTo(isDated);
  }

  @ParameterizedTest
  @CsvSource({"3, false", "4, true"})
  void aLeadersClockGoesWrongJustAfterANodeHasLeft(int nodes, boolean mostAgree) {
    Scene scene = new Scene(cluster -> cluster.found(nodes, 2, 1));
    Clocks clocks = new Clocks(scene.cluster);
    Machine leader = scene.leader();
    User user = scene.connect(leader);
    long counter = user.create(1)[0];
    scene.world.run(SECONDS);
    scene.order(leader, new Request.Admin.DrainNode(scene.followers().getLast().id()));
    scene.await("end of the drain", () -> leader.status().members().size() < nodes);
    scene.world.run(300 * MILLIS);

    clocks.set(leader, -5_000);
    long number = user.increment(counter);

    assertThat(clocks.mayBeUndated(_ -> true)).isNotEqualTo(mostAgree);
    assertThat(user.<Boolean>call(db -> db.history().commit(number).isDated()))
        .isEqualTo(mostAgree);
  }

  /** Two right clocks are most of three, but not of four. */
  @ParameterizedTest
  @ValueSource(longs = {3_600_000, -5_000})
  void aNodeJoinsJustAfterTheLeadersClockWentWrong(long errorMillis) {
    Scene scene = new Scene();
    Clocks clocks = new Clocks(scene.cluster);
    Machine leader = scene.leader();
    User user = scene.connect(leader);
    long counter = user.create(1)[0];
    scene.world.run(2 * SECONDS);
    long began = scene.world.nowMicros();
    Machine added = scene.cluster.addMachine();
    clocks.set(leader, errorMillis);
    scene.world.run(50 * MILLIS);
    scene.order(leader, new Request.Admin.AddNode(added.id(), added.address(), ""));
    scene.world.run(30 * MILLIS); // The leader counts the node from its next tick.
    scene.world.after(50 * MILLIS, added::start);

    long number = user.increment(counter);

    assertThat(clocks.mayBeUndated(spell -> spell.toMicros() > began)).as("excused").isFalse();
    assertThat(user.<Boolean>call(db -> db.history().commit(number).isDated())).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"4, false", "5, true"})
  void aClockGoesWrongJustAfterAFailover(int nodes, boolean mostAgree) {
    Scene scene = new Scene(cluster -> cluster.found(nodes, 2, 3));
    Clocks clocks = new Clocks(scene.cluster);
    User user = scene.connect(scene.followers().getFirst());
    long counter = user.create(1)[0];
    Machine old = scene.leader();
    old.crash();
    scene.await("leader", () -> scene.cluster.leader().isPresent());
    scene.world.run(20 * MILLIS);
    Machine wrong = scene.followers().stream().filter(Machine::isUp).findFirst().orElseThrow();

    clocks.set(wrong, 3_600_000);
    scene.world.run(250 * MILLIS);
    long number = user.increment(counter);

    assertThat(clocks.mayBeUndated(_ -> true)).isNotEqualTo(mostAgree);
    scene.world.run(SECONDS);
    assertThat(user.<Boolean>call(db -> db.history().commit(number).isDated()))
        .isEqualTo(mostAgree);
  }
}
