package dev.keelson.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplayTest {
  @Test
  void aSeedReplaysExactly() {
    List<Simulation.Result> results = new ArrayList<>();
    Campaign.run(1, 60, 2, results::add);
    for (Simulation.Result first : results) {
      assertThat(Simulation.run(first.seed(), null)).isEqualTo(first);
    }
    assertThat(results).extracting(Simulation.Result::digest).hasSize(60).doesNotHaveDuplicates();
  }

  @Test
  void tellingTheStoryDoesNotChangeIt() {
    List<String> story = new ArrayList<>();
    assertThat(Simulation.run(1, story::add)).isEqualTo(Simulation.run(1, null));
    assertThat(story).anyMatch(line -> line.contains("Committed(number=1)"));
  }
}
