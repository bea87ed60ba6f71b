package dev.keelson.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class TableWorkTest {
  @Test
  void indexesAndConstraintsHoldThroughCrashes() {
    Map<String, Long> counts = new TreeMap<>();
    for (long seed = 0; seed < Long.getLong("keelson.seeds", 6); seed++) {
      TableWork.run(seed, null).forEach((name, count) -> counts.merge(name, count, Long::sum));
    }
    assertThat(counts)
        .containsKeys(
            "table commits",
            "table refusals",
            "table undos",
            "table indexes built",
            "table copies");
  }
}
