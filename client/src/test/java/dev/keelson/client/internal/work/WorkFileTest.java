package dev.keelson.client.internal.work;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.protocol.ObjectSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.AbstractList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WorkFileTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aStepThrowsIfTheFileIsReplacedWhileItIsWritten(boolean isInPlace) throws IOException {
    Path own = folder.resolve("own");
    Path other = folder.resolve("other");
    try (WorkFile file = WorkFile.open(other, step -> {})) {
      file.rewrite(step(List.of(position(2))));
    }
    byte[] theirs = Files.readAllBytes(other);
    // A step is encoded after the first check of the file, and before the write.
    List<Step.Position> replacing =
        new AbstractList<>() {
          @Override
          public Step.Position get(int index) {
            try {
              if (isInPlace) {
                Files.write(own, theirs);
              } else {
                Files.copy(other, own, StandardCopyOption.REPLACE_EXISTING);
              }
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
            return position(3);
          }

          @Override
          public int size() {
            return 1;
          }
        };

    try (WorkFile file = WorkFile.open(own, step -> {})) {
      file.rewrite(step(List.of(position(1))));
      assertThatThrownBy(() -> file.append(step(replacing), 0)).hasMessageContaining("replaced");
      assertThat(file.isReplaced()).isTrue();
    }
    assertThat(own).hasBinaryContent(theirs);
  }

  private static Step.Position position(long number) {
    return new Step.Position(1, 1, number);
  }

  private static Step step(List<Step.Position> basis) {
    return new Step(
        basis, 0, false, new long[0], List.of(), ObjectSet.EMPTY, 0, 0, null, Step.Shown.NOTHING);
  }
}
