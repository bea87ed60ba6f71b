package dev.keelson.examples;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.ConflictException;
import dev.keelson.objects.Keelson;
import dev.keelson.testkit.TestDatabase;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PipeRoutingTest {
  @AutoClose static final TestDatabase DATABASE = TestDatabase.start(3);
  @AutoClose final Keelson alice = Keelson.of(DATABASE.connect());
  @AutoClose final Keelson bob = Keelson.of(DATABASE.connect());
  final Zone zone = alice.update(tx -> tx.get(Zone.create(tx, 2)));

  @Test
  void noTwoPipesEverOccupyTheSameSpace() throws Exception {
    PipeRouting.Report report = PipeRouting.run(DATABASE.options());
    assertThat(report.clashes()).isEmpty();
    assertThat(report.blunder()).startsWith("apprentice removed pipe E");
    assertThat(report.pipes())
        .isGreaterThan(50)
        .isEqualTo(report.engineers().stream().mapToInt(PipeRouting.Work::pipes).sum());
  }

  @Test
  void ofTwoCrossingPipesTheSecondGoesAround() {
    var from = new Cell(2, 0, 0);
    var to = new Cell(2, 4, 0);
    try (var tx = bob.begin()) {
      zone.lay(tx, "across", from, to);
      alice.write(first -> zone.lay(first, "along", new Cell(0, 2, 0), new Cell(11, 2, 0)));
      assertThatThrownBy(tx::commit).isInstanceOf(ConflictException.class);
    }
    bob.write(tx -> zone.lay(tx, "across", from, to));
    Pipe across = bob.read(tx -> tx.get(zone.pipes().get(tx, "across").orElseThrow()));
    assertThat(across.route()).startsWith(from).endsWith(to).contains(new Cell(2, 2, 1));
    assertThat(alice.read(zone::clashes)).isEmpty();
  }

  @Test
  void aClaimLastsTheNightAndAClashingEditIsRoutedAgain(@TempDir Path laptop) {
    List<String> story = WorkingDay.run(DATABASE.options(), laptop.resolve("cache"));
    assertThat(story.getFirst()).contains("claimed by ada", "pump room");
    assertThat(story.subList(1, story.size()))
        .containsExactly(
            "On the train, Ada sees [drain]",
            "bo has laid vent",
            "Ada sees [drain, fuel, vent], and Bo [drain, vent]",
            "Ada's save clashes, so she redoes [lay fuel]",
            "Bo sees [drain, fire, fuel, vent], with clashes []");
    assertThat(alice.claims()).isEmpty();
  }

  @Test
  void theCheckFindsAClash() {
    var cell = new Cell(1, 1, 1);
    alice.write(
        tx -> {
          zone.lay(tx, "a", cell, new Cell(3, 1, 1));
          zone.pipes().put(tx, "b", tx.create(new Pipe("b", List.of(cell))));
        });
    assertThat(bob.read(zone::clashes)).containsExactly("a and b both occupy " + cell);
  }
}
