package dev.keelson.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class FoldersTest {
  @TempDir Path folder;

  @Test
  @EnabledOnOs(OS.LINUX)
  void aFolderThatRefusesToBeSyncedIsNoFailure() throws IOException {
    Path refusing = Path.of("/proc");
    try (FileChannel channel = FileChannel.open(refusing)) {
      assertThatIOException().isThrownBy(() -> channel.force(true));
    }
    assertThatNoException().isThrownBy(() -> Folders.sync(refusing));
  }

  @Test
  void anyOtherErrorIs() {
    assertThatIOException().isThrownBy(() -> Folders.sync(folder.resolve("missing")));
  }

  @Test
  void anInterruptIsKeptForLater() throws IOException {
    Thread.currentThread().interrupt();
    Folders.sync(folder);
    assertThat(Thread.interrupted()).isTrue();
  }
}
