package dev.keelson.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.Database;
import dev.keelson.client.EditingSession;
import dev.keelson.client.View;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A restore has no history, and an alternative's clashes are listed and resolved without one. */
class RestoredAlternativesTest extends RestoreFixture {
  @Test
  void aMergeKeepsTheColleaguesRoots() throws IOException {
    Cluster original = cluster(1);
    Database db = connect(original.options());
    try (EditingSession trial = db.alternative("trial")) {
      trial.write("name", tx -> tx.setRoot("tug", tx.create(VALUE)));
    }
    List<String> ships = IntStream.range(0, 200).mapToObj(n -> "ship-" + n).toList();
    db.write(tx -> ships.forEach(ship -> tx.setRoot(ship, tx.create(VALUE))));

    Database restored = connect(restored(original, backup(original)).options());
    try (EditingSession trial = restored.alternative("trial")) {
      trial.clashes().forEach(trial::keepMine);
      trial.save();
    }
    assertThat(restored.<Map<String, Long>>read(View::roots).keySet())
        .containsAll(ships)
        .contains("tug");
  }
}
