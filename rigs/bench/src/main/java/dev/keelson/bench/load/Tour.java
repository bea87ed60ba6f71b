package dev.keelson.bench.load;

import java.math.BigInteger;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/**
 * Visits each number below a count once, and then starts again. Its step is near the golden section
 * of the count, so any few stops in a row lie far apart. It needs no table.
 */
final class Tour {
  private static final double GOLDEN_SECTION = 0.6180339887498949;

  private final int count;
  private final long first;
  private final long step;

  Tour(int count, long seed) {
    this.count = count;
    first = new SplittableRandom(seed).nextInt(count);
    step =
        LongStream.iterate((long) (count * GOLDEN_SECTION), next -> next + 1)
            .filter(next -> BigInteger.valueOf(next).gcd(BigInteger.valueOf(count)).intValue() == 1)
            .findFirst()
            .orElseThrow();
  }

  int stop(long index) {
    return (int) ((first + index % count * step) % count);
  }
}
