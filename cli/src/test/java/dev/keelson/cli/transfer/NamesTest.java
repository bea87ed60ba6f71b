package dev.keelson.cli.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NamesTest {
  @TempDir Path folder;

  @Test
  void namesKeepTheirNumbersAsTheTableGrows() throws IOException {
    try (Scratch scratch = new Scratch(folder)) {
      Names names = new Names(scratch);
      for (int round = 0; round < 2; round++) {
        for (int i = 0; i < 150_000; i++) {
          assertThat(names.number(i + "x".repeat(i % 50))).isEqualTo(i);
        }
      }
      assertThat(names.count()).isEqualTo(150_000);
    }
  }

  @Test
  void namesThatAreAlikeStayApart() throws IOException {
    try (Scratch scratch = new Scratch(folder)) {
      assertThat(Stream.of("", "\0", "a", "\0a", "a\0", "\ud800", "\ud801", "?", "", "a"))
          .map(new Names(scratch)::number)
          .containsExactly(0L, 1L, 2L, 3L, 4L, 5L, 6L, 7L, 0L, 2L);
    }
  }
}
