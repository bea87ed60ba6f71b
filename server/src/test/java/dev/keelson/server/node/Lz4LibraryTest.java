package dev.keelson.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import net.jpountz.lz4.LZ4Factory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class Lz4LibraryTest {
  @Test
  @EnabledOnOs(OS.LINUX)
  void compressionWorksWithNoFileLeftBehind() throws IOException {
    LZ4Factory lz4 = Lz4Library.loadAndUnlink();

    assertThat(Lz4Library.unpacked()).isEmpty();
    assertThat(lz4.fastCompressor().compress(new byte[10_000])).hasSizeLessThan(100);
  }
}
