package dev.keelson.server.node.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TimeNoteFileTest {
  private static final long NOON = 1_800_000_000_000L;
  private static final long HOUR = 3_600_000;

  @TempDir Path folder;

  @Test
  void theMonotonicClockCarriesTheTimeWhileTheMachineRuns() {
    file("a").note(NOON, NOON, 5000);
    assertThat(file("a").recall(NOON - HOUR, 5000 + HOUR)).isEqualTo(NOON + HOUR);
  }

  @Test
  void afterARebootOnlyAKnownErrorTellsTheTime() {
    TimeNoteFile file = file("a");
    file.note(NOON, NOON + 100, 5000);
    assertThat(file("b").recall(NOON + HOUR, 7)).isZero();
    file.note(NOON, NOON - 60_000, 5000);
    assertThat(file("b").recall(NOON + HOUR - 60_000, 7)).isEqualTo(NOON + HOUR);
  }

  @Test
  void aMachineThatDoesNotNameItsRunMayHaveRebooted() {
    file("").note(NOON, NOON, 5000);
    assertThat(file("").recall(NOON + HOUR, 7)).isZero();
  }

  @Test
  void aNoteThatIsMissingOrCutShortTellsNothing() throws IOException {
    assertThat(file("a").recall(NOON, 5000)).isZero();
    file("a").note(NOON, NOON + HOUR, 5000);
    String line = Files.readString(folder.resolve("time"));
    Files.writeString(folder.resolve("time"), line.substring(0, line.length() - 2));
    assertThat(file("b").recall(NOON, 5000)).isZero();
  }

  @Test
  void nothingIsWrittenWhileTheClocksKeepStep() throws IOException {
    TimeNoteFile file = file("a");
    file.note(NOON, NOON, 5000);
    Files.delete(folder.resolve("time"));
    file.note(NOON + HOUR, NOON + HOUR, 5100 + HOUR);
    assertThat(folder).isEmptyDirectory();
  }

  private TimeNoteFile file(String boot) {
    return new TimeNoteFile(folder.resolve("time"), boot, Runnable::run);
  }
}
