package dev.keelson.cli.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NamesTest {
  @Test
  void namesKeepTheirNumbersAfterSpilling(@TempDir Path folder) {
    String padding = "x".repeat(1000);
    try (Names names = new Names(folder.resolve("names"))) {
      for (int round = 0; round < 2; round++) {
        for (int i = 0; i < 70_000; i++) {
          assertThat(names.number(i + padding)).isEqualTo(i);
        }
      }
      assertThat(folder.resolve("names")).isNotEmptyDirectory();
    }
  }
}
