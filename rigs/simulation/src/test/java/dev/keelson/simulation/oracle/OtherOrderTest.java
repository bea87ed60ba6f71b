package dev.keelson.simulation.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.server.host.Tuning;
import dev.keelson.simulation.world.Cluster;
import dev.keelson.simulation.world.Conditions;
import dev.keelson.simulation.world.Workstation;
import dev.keelson.simulation.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Plants torn views of two objects. Each value is the number of the commit that wrote it. */
class OtherOrderTest {
  private static final long X = 1000;
  private static final long Y = 2000;

  private final World world = new World(1, null);
  private final Oracle oracle = new Oracle(world);
  private final Workstation workstation =
      new Cluster(world, new Conditions(100, 100, 0, 0, 0, true), Tuning.forHeap(1 << 26))
          .addWorkstation();
  private final History history = new History();
  private final List<Run> commits = new ArrayList<>();

  @BeforeEach
  void createObjects() {
    commit(newRun(), X, Y);
  }

  @Test
  void aViewMayLackAnEarlierCommitThatWasOrderedAheadOfTheShownOne() {
    commit(view(1, 1), Y);
    commit(newRun(), X);
    assertThat(isExplained(view(3, 1), 1)).isTrue();
  }

  @Test
  void butNotOneFromBeforeTheShowing() {
    commit(view(1, 1), Y);
    commit(newRun(), X);
    assertThat(isExplained(view(3, 1), 2)).isFalse();
  }

  @Test
  void halfOfACommitIsTorn() {
    commit(newRun(), X, Y);
    assertThat(isExplained(view(2, 1), 1)).isFalse();
    assertThat(isExplained(view(1, 2), 1)).isFalse();
  }

  @Test
  void aCommitWithoutWhatItReadIsTorn() {
    commit(newRun(), Y);
    commit(view(1, 2), X);
    assertThat(isExplained(view(3, 1), 1)).isFalse();
  }

  @Test
  void aCommitWithoutTheRestOfWhatItOverwroteIsTorn() {
    commit(newRun(), X, Y);
    commit(newRun(), X);
    assertThat(isExplained(view(3, 1), 1)).isFalse();
  }

  private boolean isExplained(Run view, long shownAt) {
    return new OtherOrder(history, number -> commits.get((int) number - 1), shownAt)
        .explains(view, _ -> true);
  }

  private Run view(int x, int y) {
    Run run = newRun();
    run.read(X, new byte[] {(byte) x});
    run.read(Y, new byte[] {(byte) y});
    return run;
  }

  private void commit(Run run, long... ids) {
    commits.add(run);
    for (long id : ids) {
      run.overwrite(id, new byte[] {(byte) commits.size()});
    }
    history.append(run.writes);
  }

  private Run newRun() {
    return oracle.begin(Operation.Kind.UPDATE, workstation).newRun();
  }
}
