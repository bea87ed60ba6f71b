package dev.keelson.client.internal.cachefile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.Database;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.internal.ScriptedCluster;
import dev.keelson.client.internal.ScriptedTest;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compaction has closed the cache file, and cannot open it again. */
class FailedSaveTest extends ScriptedTest {
  @TempDir Path folder;
  private Path file;
  private Path aside;
  private Database db;

  @BeforeEach
  void loseTheFile() throws IOException {
    file = folder.resolve("cache");
    aside = folder.resolve("aside");
    db = connect();
    read(db, X);
    Files.move(file, aside);
    Files.writeString(file, "in the way");
    byte[] mesh = new byte[3 << 20];
    while (db.stats().failedCacheSaves() == 0) {
      Arrays.fill(mesh, (byte) (mesh[0] + 1));
      cluster.commit(Map.of(Y, mesh.clone()));
      long before = Files.size(aside);
      db.read(view -> view.get(Y));
      ScriptedCluster.awaitTrue(
          () -> {
            cluster.compute(Duration.ofMillis(100));
            return aside.toFile().length() > before || db.stats().failedCacheSaves() > 0;
          });
    }
    assertThat(file).hasContent("in the way");
  }

  @Test
  void aLaterSaveOpensItAgain() throws IOException {
    putBack();
    increment(db, X);
    db.close();
    assertThat(value(connect().offline(), X)).isEqualTo(1);
  }

  @Test
  void aLaterSaveWritesAllPagesIfItIsGone() throws IOException {
    Files.delete(file);
    db.close();
    assertThat(value(connect().offline(), X)).isZero();
  }

  @Test
  void closeReportsItAndReleasesTheFile() throws IOException {
    assertThatThrownBy(db::close)
        .isInstanceOf(KeelsonException.class)
        .hasMessageContaining(file.toString());
    assertThat(db.stats().cachedBytes()).isZero();
    db.close();
    putBack();
    assertThat(value(connect().offline(), X)).isZero();
  }

  @Test
  void aFileThatLacksAnOwnCommitIsNotLeftBehind() throws IOException {
    try (FileChannel scanner = FileChannel.open(aside, StandardOpenOption.READ);
        var _ = scanner.lock(0, Long.MAX_VALUE, true)) {
      putBack();
      increment(db, X);
      assertThatThrownBy(db::close).hasMessageContaining("erased");
    }
    assertThatThrownBy(() -> connect().offline().get(X)).isInstanceOf(UnavailableException.class);
  }

  /** In one step, so that no save finds the name free. */
  private void putBack() throws IOException {
    Files.move(aside, file, StandardCopyOption.ATOMIC_MOVE);
  }

  private Database connect() {
    return cluster.connect(ScriptedCluster.options().withCacheFile(file));
  }
}
