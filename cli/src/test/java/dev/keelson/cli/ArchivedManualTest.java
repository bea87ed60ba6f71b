package dev.keelson.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The copy of the manual that the build prepares for both archives. */
class ArchivedManualTest {
  private static final Path MANUAL = Path.of("target/manual");
  private static final Pattern LINK = Pattern.compile("]\\(([^#:)\\s]+)[#)]");

  @Test
  void everyLinkStaysWithinTheArchive() throws IOException {
    assertThat(MANUAL.resolve("README.md")).content().contains("](docs/tutorial.md)");
    try (Stream<Path> files = Files.walk(MANUAL)) {
      for (Path page : files.filter(Files::isRegularFile).toList()) {
        for (MatchResult link : LINK.matcher(Files.readString(page)).results().toList()) {
          Path target = page.resolveSibling(link.group(1)).normalize();
          assertThat(target).as("a link in %s", page).startsWithRaw(MANUAL).exists();
        }
      }
    }
  }
}
