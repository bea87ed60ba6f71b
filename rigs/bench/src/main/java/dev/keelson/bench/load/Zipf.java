package dev.keelson.bench.load;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/** Draws ranks from 0, with a probability in proportion to 1 / (rank + 1) ^ exponent. */
final class Zipf {
  private final double[] cumulative;
  private final boolean uniform;

  Zipf(int ranks, double exponent) {
    uniform = exponent == 0;
    cumulative = new double[ranks];
    double sum = 0;
    for (int rank = 0; rank < ranks; rank++) {
      sum += Math.pow(rank + 1, -exponent);
      cumulative[rank] = sum;
    }
  }

  int draw(RandomGenerator random) {
    if (uniform) {
      return random.nextInt(cumulative.length);
    }
    int found =
        Arrays.binarySearch(cumulative, random.nextDouble(cumulative[cumulative.length - 1]));
    return found >= 0 ? found : -found - 1;
  }
}
