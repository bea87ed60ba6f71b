package dev.keelson.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Areas;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Reply.Described;
import dev.keelson.protocol.Reply.Described.Epoch;
import java.util.List;
import org.junit.jupiter.api.Test;

class PreambleTest {
  private static final long DATABASE = 77;

  @Test
  void backupFromAForgottenEpochCanBeBuiltOn() {
    Described ledger = withEpochs(new Epoch(200, 50), new Epoch(300, 60));

    assertThat(backup(DATABASE, 100, 50).ledTo(ledger)).isTrue();
    assertThat(backup(DATABASE, 100, 51).ledTo(ledger)).isFalse();
    assertThat(backup(DATABASE + 1, 100, 50).ledTo(ledger)).isFalse();
    assertThat(backup(DATABASE, 0, 50).ledTo(ledger)).isFalse();
    assertThat(backup(DATABASE, 100, 0).ledTo(withEpochs(new Epoch(DATABASE, 0)))).isFalse();
  }

  private static Preamble backup(long database, long epoch, long number) {
    return new Preamble(
        new Section.Header(database, number, 0, List.of()),
        List.of(),
        new Section.Origin(epoch, 0),
        Section.Members.UNKNOWN,
        Section.Part.WHOLE,
        Section.Past.UNKNOWN,
        Areas.NONE);
  }

  private static Described withEpochs(Epoch... epochs) {
    return new Described(
        DATABASE,
        false,
        false,
        "",
        0,
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of(epochs),
        false,
        List.of(),
        List.of(),
        Reply.Scope.FULL);
  }
}
