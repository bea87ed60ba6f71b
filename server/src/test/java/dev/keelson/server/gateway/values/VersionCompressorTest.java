package dev.keelson.server.gateway.values;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.keelson.protocol.Codec;
import dev.keelson.protocol.MalformedException;
import dev.keelson.protocol.PageImage;
import dev.keelson.protocol.Version;
import dev.keelson.protocol.VersionList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class VersionCompressorTest {
  private static final Codec<PageImage> CODEC = Codec.of(PageImage.class);

  private final SplittableRandom random = new SplittableRandom(1);
  private final VersionCompressor compressor = new VersionCompressor();

  @Test
  void aClientExpandsWhatTheLibraryCompressed() {
    int compressed = 0;
    for (int round = 0; round < 300; round++) {
      List<Version> page = page(random.nextInt(1, 65), 1 << random.nextInt(14), 0.7);
      VersionList sent = new VersionCompressor().compress(page);
      compressed += sent.compressedBytes() > 0 ? 1 : 0;
      assertThat(encode(CODEC.decode(encode(sent)).versions())).isEqualTo(encode(page));
    }
    assertThat(compressed).isGreaterThan(50);
  }

  @Test
  void pagesThatDoNotShrinkGoAsTheyAreUntilSomeDo() {
    for (int round = 0; round < 200; round++) {
      assertThat(compressor.compress(page(64, 800, 0)).compressedBytes()).isZero();
    }
    IntStream.range(0, 64).forEach(_ -> compressor.compress(page(64, 800, 0.9)));
    assertThat(compressor.compress(page(64, 800, 0.9)).compressedBytes()).isPositive();
  }

  @Test
  void aDamagedBlockIsAtWorstMalformed() {
    byte[] sound = encode(compressor.compress(page(16, 800, 0.9)));
    int refused = 0;
    for (int round = 0; round < 3000; round++) {
      byte[] damaged = sound.clone();
      damaged[random.nextInt(damaged.length)] = (byte) random.nextInt();
      if (catchThrowable(() -> CODEC.decode(damaged)) instanceof Throwable thrown) {
        assertThat(thrown).isInstanceOf(MalformedException.class);
        refused++;
      }
    }
    assertThat(refused).isPositive();
  }

  private static byte[] encode(List<Version> versions) {
    return CODEC.encode(new PageImage(1, versions, true, List.of()));
  }

  private List<Version> page(int objects, int longest, double repeatedShare) {
    return IntStream.range(0, objects)
        .mapToObj(slot -> Version.value(slot, 1, value(random.nextInt(longest), repeatedShare)))
        .toList();
  }

  /** Stretches of noise, and of repeats from any distance. */
  private byte[] value(int length, double repeatedShare) {
    byte[] value = new byte[length];
    random.nextBytes(value);
    for (int at = 1; at < length; ) {
      int end = Math.min(length, at + random.nextInt(1, 600));
      int distance = random.nextDouble() < repeatedShare ? random.nextInt(1, at + 1) : 0;
      for (; at < end; at++) {
        value[at] = value[at - distance];
      }
    }
    return value;
  }
}
