package dev.keelson.site.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Codec;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Version;
import dev.keelson.site.PageStore.Place;
import dev.keelson.site.PageStore.SavedPage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PageFilesTest {
  private static final int LIMIT_BYTES = 1 << 20;

  @TempDir Path folder;

  @Test
  void keepsTheNewestPagesWithinItsLimitThroughARestart() throws IOException {
    try (PageFiles files = new PageFiles(folder, LIMIT_BYTES)) {
      LongStream.rangeClosed(1, 300).forEach(page -> files.write(page(page, page)));
      files.write(page(299, 301));
    }
    try (PageFiles files = new PageFiles(folder, LIMIT_BYTES)) {
      assertThat(files.bytes()).isBetween(LIMIT_BYTES / 2L, (long) LIMIT_BYTES);
      assertThat(files.place().number()).isEqualTo(301);
      assertThat(files.contains(1)).isFalse();
      assertThat(verifiedOf(files, 299)).hasValue(301L);
      assertThat(verifiedOf(files, 300)).hasValue(300L);
    }
  }

  @Test
  void aDamagedPageIsLostAloneAndItsPlaceIsNotTrusted() throws IOException {
    try (PageFiles files = new PageFiles(folder, LIMIT_BYTES)) {
      files.write(page(1, 1));
      files.write(page(2, 2));
    }
    Path file = folder.resolve("pages-1-1");
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length - 100]++;
    Files.write(file, bytes);

    try (PageFiles files = new PageFiles(folder, LIMIT_BYTES)) {
      assertThat(files.place().number()).isEqualTo(1);
      assertThat(verifiedOf(files, 1)).hasValue(1L);
      assertThat(verifiedOf(files, 2)).isEmpty();
    }
  }

  @Test
  void erasingLeavesOnlyLaterPagesAndOtherProgramsFiles() throws IOException {
    Path notes = Files.writeString(folder.resolve("notes.txt"), "mine");
    try (PageFiles files = new PageFiles(folder, LIMIT_BYTES)) {
      files.write(page(1, 9));
      files.clear();
      assertThat(verifiedOf(files, 1)).isEmpty();
      files.write(page(2, 3));
    }
    try (PageFiles files = new PageFiles(folder, LIMIT_BYTES)) {
      assertThat(files.contains(1)).isFalse();
      assertThat(files.place().number()).isEqualTo(3);
    }
    assertThat(notes).hasContent("mine");
  }

  @Test
  void theLayoutChangesOnlyWithTheFormatInTheFilesNames() {
    assertThat(
            Codec.of(SavedPage.class)
                .encode(
                    new SavedPage(
                        1, new Place(2, 3, 4), 5, List.of(Version.value(6, 7, new byte[] {8})))))
        .containsExactly(1, 2, 3, 4, 5, 1, 6, 7, 0, 1, 8);
  }

  private static SavedPage page(long page, long number) {
    Version version = Version.value(Ids.of(page, 0), 1, new byte[10_000]);
    return new SavedPage(page, new Place(1, 1, number), number, List.of(version));
  }

  private static Optional<Long> verifiedOf(PageFiles files, long page) {
    CompletableFuture<Optional<SavedPage>> read = new CompletableFuture<>();
    files.read(page, saved -> read.complete(Optional.ofNullable(saved)));
    return read.join().map(SavedPage::verified);
  }
}
