package dev.keelson.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class DeltaTest {
  private final SplittableRandom random = new SplittableRandom(3);

  @Test
  void aDeltaRebuildsTheValueAfterAnyEdit() {
    int deltas = 0;
    for (int trial = 0; trial < 20_000; trial++) {
      byte[] from = bytes(random.nextInt(400));
      int cut = random.nextInt(from.length + 1);
      int resume = Math.min(from.length, cut + random.nextInt(20));
      byte[] inserted = bytes(random.nextInt(20));
      byte[] to =
          ByteBuffer.allocate(cut + inserted.length + from.length - resume)
              .put(from, 0, cut)
              .put(inserted)
              .put(from, resume, from.length - resume)
              .array();
      for (int edits = random.nextInt(3); edits > 0 && to.length > 0; edits--) {
        to[random.nextInt(to.length)]++;
      }
      byte[] delta = Delta.between(from, to);
      if (delta != null) {
        deltas++;
        assertThat(Delta.apply(from, delta)).isEqualTo(to);
      }
    }
    assertThat(deltas).isGreaterThan(10_000);
  }

  @Test
  void aHundredScatteredBytesOfAMegabyteCostUnderAKilobyte() {
    byte[] from = bytes(1 << 20);
    byte[] to = from.clone();
    random.ints(100, 0, to.length).forEach(at -> to[at]++);
    assertThat(Delta.between(from, to)).hasSizeLessThan(1024);
  }

  @Test
  void unrelatedValuesHaveNoDelta() {
    assertThat(Delta.between(bytes(4096), bytes(4096))).isNull();
  }

  private byte[] bytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }
}
