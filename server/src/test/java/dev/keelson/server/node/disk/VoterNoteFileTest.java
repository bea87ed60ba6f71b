package dev.keelson.server.node.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.server.host.VoterNote;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class VoterNoteFileTest {
  @TempDir Path folder;

  @Test
  @EnabledOnOs(OS.LINUX)
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aVolumeThatHangsStopsNobodyAndGetsTheNotesLater() throws Exception {
    VoterNoteFile file = VoterNoteFile.beside(folder.resolve("keelson.toml"), 1);
    Path draft = folder.resolve("node-1.voters.new");
    // Writing to a pipe hangs until somebody opens its other end.
    assertThat(new ProcessBuilder("mkfifo", draft.toString()).start().waitFor()).isZero();

    file.write(new VoterNote(7, 1));
    file.write(new VoterNote(7, 2));

    try (RandomAccessFile pipe = new RandomAccessFile(draft.toFile(), "rw")) {
      assertThat(pipe.readLine()).endsWith("1 times");
      assertThat(pipe.readLine()).endsWith("2 times");
      Files.delete(draft);
      file.write(new VoterNote(7, 3));
      while (!file.read().equals(new VoterNote(7, 3))) {
        Thread.sleep(10);
      }
    }
  }
}
