package dev.keelson.server.node.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.server.host.HistoryStore;
import dev.keelson.server.node.disk.InterceptedFiles.Call;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskTrashTest {
  private static final int BYTES = 9 << 20;

  @Test
  void aHistoryFileThatIsHalfDeletedIsGoneAfterARestart(@TempDir Path folder) throws Exception {
    CompletableFuture<Void> halfway = new CompletableFuture<>();
    CountDownLatch opened = new CountDownLatch(2);
    InterceptedFiles files =
        new InterceptedFiles(
            (call, path) -> {
              if (call == Call.OPEN && path.toString().endsWith(".trash")) {
                opened.countDown();
                if (opened.getCount() == 0) {
                  halfway.complete(null);
                  try {
                    Thread.sleep(Long.MAX_VALUE);
                  } catch (InterruptedException closing) {
                    throw new IllegalStateException(closing);
                  }
                }
              }
            });
    var settings =
        new Disk.Settings(files.wrap(folder.toRealPath()), 1, 7, 64 << 20, HistoryLimits.DEFAULT);
    try (Disk disk = Disk.open(settings, _ -> {}, halfway::completeExceptionally)) {
      HistoryStore history = disk.history();
      assertThat(history.write(1, sink -> sink.write(new byte[BYTES], 0, BYTES))).isTrue();
      history.delete(1);
      halfway.get();
    }
    assertThat(folder.resolve("history")).isNotEmptyDirectory();
    try (Disk disk = Disk.open(settings, _ -> {}, _ -> {})) {
      assertThat(disk.history().recover().files()).isEmpty();
      assertThat(folder.resolve("history")).isEmptyDirectory();
    }
  }
}
