package dev.keelson.server.node.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.server.node.disk.io.Space;
import dev.keelson.server.node.disk.store.ObjectStore;
import dev.keelson.server.node.disk.store.StoreLimits;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryFolderTest {
  private static final int MIB = 1 << 20;

  @Test
  void aNewFileCountsBeforeTheDiskIsMeasuredAgain(@TempDir Path folder) throws IOException {
    ObjectStore.create(folder);
    try (ObjectStore store = ObjectStore.open(folder, StoreLimits.ofThisProcess());
        var history =
            new HistoryFolder(folder.resolve("history"), store, HistoryLimits.DEFAULT, 4)) {
      history.adjust(new Space(0, 100 * MIB, 90 * MIB), 100 * MIB, history.writtenBytes());
      long spareBytes = history.budget().spareBytes();
      long writtenBefore = history.writtenBytes();
      assertThat(history.write(1, sink -> sink.write(new byte[MIB], 0, MIB))).isTrue();
      assertThat(history.budget().spareBytes()).isEqualTo(spareBytes - MIB);

      history.adjust(new Space(0, 100 * MIB, 90 * MIB), 100 * MIB, writtenBefore);
      assertThat(history.budget().spareBytes()).isEqualTo(spareBytes - MIB);
      history.adjust(new Space(MIB, 99 * MIB, 89 * MIB), 100 * MIB, history.writtenBytes());
      assertThat(history.budget().spareBytes()).isEqualTo(spareBytes - MIB);
    }
  }
}
