package dev.keelson.cli.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.cli.console.CommandException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderOptionTest {
  /** A loop of links fails the look even for root, whom no permission stops. */
  @Test
  void aFailedLookForTheDefaultFolderNamesTheRemedy(@TempDir Path scratch) throws IOException {
    Path usual = scratch.resolve(FolderOption.DEFAULT);
    assertThat(FolderOption.isThere(usual)).isFalse();
    Files.createSymbolicLink(usual, usual);
    assertThatThrownBy(() -> FolderOption.isThere(usual))
        .isInstanceOf(CommandException.class)
        .hasMessageContaining(usual.toString())
        .hasMessageContaining("--folder");
  }
}
