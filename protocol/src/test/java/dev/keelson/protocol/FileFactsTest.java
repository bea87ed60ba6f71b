package dev.keelson.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileFactsTest {
  @TempDir Path folder;

  private static List<FileFacts.Question> questionsAbout(Path path) {
    return List.of(
        () -> FileFacts.exists(path),
        () -> FileFacts.isTaken(path),
        () -> FileFacts.isDirectory(path),
        () -> FileFacts.isRegularFile(path),
        () -> FileFacts.isSymbolicLink(path),
        () -> FileFacts.isReadable(path),
        () -> FileFacts.isWritable(path),
        () -> FileFacts.isExecutable(path),
        () -> FileFacts.sizeOrZero(path) > 0);
  }

  @Test
  void whatIsMissingOrBelowAFileIsAbsent() throws IOException {
    Path file = Files.createFile(folder.resolve("file"));
    for (Path path : List.of(folder.resolve("a"), folder.resolve("a/b"), file.resolve("a/b"))) {
      for (FileFacts.Question question : questionsAbout(path)) {
        assertThat(question.ask()).isFalse();
      }
    }
  }

  @Test
  void aFailedLookIsNoAnswer() throws IOException {
    Path loop = Files.createSymbolicLink(folder.resolve("loop"), Path.of("loop"));
    for (FileFacts.Question question : questionsAbout(loop.resolve("file"))) {
      assertThatIOException().isThrownBy(question::ask);
    }
  }

  @Test
  void aLinkToNothingTakesItsName() throws IOException {
    Path link = Files.createSymbolicLink(folder.resolve("link"), Path.of("nothing"));
    assertThat(FileFacts.isTaken(link)).isTrue();
    assertThat(FileFacts.exists(link)).isFalse();
  }
}
