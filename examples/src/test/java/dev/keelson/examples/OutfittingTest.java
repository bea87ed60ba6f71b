package dev.keelson.examples;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.testkit.TestDatabase;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class OutfittingTest {
  @AutoClose final TestDatabase database = TestDatabase.start();

  @Test
  void theToolDoesItsJobs() {
    List<String> log = new ArrayList<>();
    Outfitting.run(database.options(), 3, log::add);

    assertThat(log)
        .containsExactly(
            "Clashes with Bo's pipe in the next zone: 0",
            "Bo takes Ada's place, so she redoes [route BW-1]",
            "BW-1 lies at 2 m. Ballast has 12 parts, zone 0 has 132, and 18 are spools",
            "The plate stays for [BI-1/2, BW-1/2, Z0-F2-0S]",
            "Parts that differ from the approved state: 12",
            "With one more pipe, the sister is 576 kg heavier");
  }
}
