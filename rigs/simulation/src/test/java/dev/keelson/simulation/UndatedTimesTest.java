package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.Commit;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Cluster;
import dev.keelson.simulation.world.Machine;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which times lead to a commit, and which are refused, is exactly what the manual says. */
class UndatedTimesTest {
  private static final long MINUTE = 60_000;

  /** Random commits, fail-overs and spells in which no two clocks agree, against a model. */
  @ParameterizedTest
  @CsvSource({"2, 1", "3, 2", "3, 3", "4, 4", "5, 5"})
  void onlyTheTimesAroundUndatedCommitsAreRefused(int nodes, long seed) {
    Random random = new Random(seed);
    Scene scene = new Scene(cluster -> cluster.found(nodes, 2, nodes < 3 ? 1 : 3));
    User user = scene.connectAnywhere();
    long counter = user.create(1)[0];
    NavigableMap<Instant, Long> lastCommits = new TreeMap<>();
    NavigableMap<Instant, Long> answers = new TreeMap<>();
    long last = 1;
    boolean agree = true;
    for (int step = 0; step < 60; step++) {
      int choice = random.nextInt(6);
      if (choice < 2) {
        agree = !agree;
        for (Machine machine : scene.cluster.machines()) {
          machine.setClockError(agree ? 0 : machine.id() * MINUTE);
        }
        scene.world.run(SECONDS);
      } else if (choice < 5) {
        last = user.increment(counter);
        assertThat(commit(user, last).isDated()).isEqualTo(agree);
      } else {
        Machine leader = scene.leader();
        leader.crash();
        scene.world.run(SECONDS);
        leader.start();
        scene.world.run(3 * SECONDS);
      }
      scene.world.run(100 * MILLIS);
      lastCommits.put(now(scene), last);
      scene.world.run(100 * MILLIS);
      Instant asked = List.copyOf(lastCommits.keySet()).get(random.nextInt(lastCommits.size()));
      commitAt(user, asked).ifPresent(number -> answers.put(asked, number));
    }
    scene.cluster.machines().forEach(machine -> machine.setClockError(0));
    scene.world.run(SECONDS);
    user.increment(counter);

    assertThat(lastCommits).containsAllEntriesOf(answers);
    for (Map.Entry<Instant, Long> truth : lastCommits.entrySet()) {
      long number = truth.getValue();
      boolean isSure =
          answers.containsKey(truth.getKey())
              || (commit(user, number).isDated() && commit(user, number + 1).isDated());
      assertThat(commitAt(user, truth.getKey()))
          .as("%s", truth)
          .isEqualTo(isSure ? OptionalLong.of(number) : OptionalLong.empty());
    }
  }

  /** As on a virtual machine that stalls, or whose time of day is being corrected. */
  @ParameterizedTest
  @CsvSource({"5700, 1", "79000, 0", "0, 8", "-1500, -1"})
  void commitsFollowClocksThatStepAndDriftTogether(long stepMillis, int driftPercent) {
    Scene scene = new Scene();
    User user = scene.connectAnywhere();
    long counter = user.create(1)[0];
    long error = stepMillis;
    for (int round = 0; round < 100; round++, error += 5L * driftPercent) {
      for (Machine machine : scene.cluster.machines()) {
        machine.setClockError(error);
      }
      // A clock that runs slow never shows a time twice, so it first makes up its step back.
      scene.world.run(round == 0 ? 2 * SECONDS : Math.max(0, -5 * driftPercent) * MILLIS);
      Instant began = now(scene).plusMillis(error);
      Commit commit = commit(user, user.increment(counter));
      assertThat(commit.time()).isBetween(began, now(scene).plusMillis(error));
    }
  }

  private static Commit commit(User user, long number) {
    return user.call(db -> db.history().commit(number));
  }

  private static OptionalLong commitAt(User user, Instant time) {
    try {
      return OptionalLong.of(user.call(db -> db.history().commitAt(time)));
    } catch (IllegalArgumentException e) {
      assertThat(e).hasMessageContaining("too few of the servers' clocks");
      return OptionalLong.empty();
    }
  }

  private static Instant now(Scene scene) {
    return Instant.ofEpochMilli(Cluster.START_MILLIS + scene.world.nowMicros() / 1000);
  }
}
