package dev.keelson.cli.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskLongsTest {
  private static final long STEP = (4 << 20) / Long.BYTES;

  @TempDir Path folder;

  @Test
  void aTerabyteIsCoveredByAboutAThousandChunks() {
    int number = 0;
    for (long start = 0; start < (1L << 40) / Long.BYTES; number++) {
      long length = DiskLongs.chunkLongs(start);
      assertThat(start % length).isZero();
      assertThat(length * Long.BYTES).isLessThanOrEqualTo(1 << 30);
      assertThat(DiskLongs.chunkNumber(start)).isEqualTo(number);
      start += length;
      assertThat(DiskLongs.chunkNumber(start - 1)).isEqualTo(number);
      assertThat(DiskLongs.chunkLongs(start - 1)).isEqualTo(length);
    }
    assertThat(number).isEqualTo(1032);
  }

  @Test
  void valuesSurviveGrowthAndEachStepIsWrittenBeforeItIsUsed() throws IOException {
    try (Scratch scratch = new Scratch(folder);
        Arena arena = Arena.ofConfined()) {
      FileChannel file = scratch.file();
      DiskLongs longs = new DiskLongs(file, arena);
      longs.add(~0L);
      assertThat(file.size()).isEqualTo(4 << 20);
      LongStream.range(1, 9 * STEP).forEach(i -> longs.add(~i));
      assertThat(LongStream.range(0, 9 * STEP).allMatch(i -> longs.get(i) == ~i)).isTrue();

      // The next step is mapped already. A write that fails, as on a full disk, must still refuse
      // it.
      file.close();
      assertThatThrownBy(() -> longs.add(0)).isInstanceOf(UncheckedIOException.class);
      assertThat(longs.size()).isEqualTo(9 * STEP);
    }
  }
}
