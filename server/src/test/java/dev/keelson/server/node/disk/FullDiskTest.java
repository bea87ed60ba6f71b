package dev.keelson.server.node.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.junit.jupiter.api.Test;

class FullDiskTest {
  @Test
  void aWriteIsRepeatedUntilThereIsRoom() throws Exception {
    Path full = Path.of("/dev/full");
    assumeTrue(Files.isWritable(full));
    Deque<Path> targets = new ArrayDeque<>(List.of(full, full, Path.of("/dev/null")));
    List<Integer> waiting = new ArrayList<>();
    FullDisk.outlast(
        "a test",
        () -> {
          waiting.add(FullDisk.waitingWrites());
          Files.write(targets.remove(), new byte[1]);
        });
    assertThat(targets).isEmpty();
    assertThat(waiting).containsExactly(0, 1, 1);
    assertThat(FullDisk.waitingWrites()).isZero();
  }

  @Test
  void anyOtherFailureIsFinal() {
    IOException failure = new IOException("Input/output error");
    FullDisk.Attempt failing =
        () -> {
          throw failure;
        };
    assertThatThrownBy(() -> FullDisk.outlast("a test", failing)).isSameAs(failure);
  }
}
