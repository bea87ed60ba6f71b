package dev.keelson.server.node.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BallastTest {
  @TempDir Path folder;

  @Test
  void roomForTwoTablesIsHeldUntilTheDiskHasNoneLeft() throws IOException {
    Ballast ballast = new Ballast(folder);
    for (int step = 0; step < 10; step++) {
      ballast.adjust(new Space(0, 1L << 30, 1L << 29), 3 << 20);
    }
    assertThat(folder.resolve("reserve")).hasSize(6 << 20);
    for (int step = 1; step < Ballast.PATIENCE_CALLS; step++) {
      ballast.adjust(new Space(0, 0, -1), 3 << 20);
    }
    assertThat(folder.resolve("reserve")).exists();
    ballast.adjust(new Space(0, 0, -1), 3 << 20);
    ballast.adjust(new Space(0, 6 << 20, -1), 3 << 20);
    assertThat(folder).isEmptyDirectory();
  }
}
