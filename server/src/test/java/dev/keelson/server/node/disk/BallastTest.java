package dev.keelson.server.node.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BallastTest {
  @TempDir Path folder;

  @Test
  void roomForTheLargestTableIsHeldUntilTheDiskHasNoneLeft() throws IOException {
    Ballast ballast = new Ballast(folder);
    for (int step = 0; step < 10; step++) {
      ballast.adjust(new Space(0, 1L << 30, 1L << 29), 3 << 20);
    }
    assertThat(folder.resolve("reserve")).hasSize(4 << 20);
    ballast.adjust(new Space(0, 1L << 29, -1), 3 << 20);
    assertThat(folder.resolve("reserve")).exists();
    ballast.adjust(new Space(0, 0, -1), 3 << 20);
    ballast.adjust(new Space(0, 4 << 20, -1), 3 << 20);
    assertThat(folder).isEmptyDirectory();
  }
}
