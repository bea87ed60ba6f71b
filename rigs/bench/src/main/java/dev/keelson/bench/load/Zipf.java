package dev.keelson.bench.load;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/**
 * Draws ranks from 0, with a probability in proportion to 1 / (rank + 1) ^ exponent. The first
 * ranks have a table. Beyond it, the sum is taken for an integral, which is inverted.
 */
final class Zipf {
  private static final int TABLE_RANKS = 4096;
  private static final double TAIL_FROM = TABLE_RANKS + 0.5;

  private final int ranks;
  private final double exponent;
  private final double[] cumulative;
  private final double total;

  Zipf(int ranks, double exponent) {
    this.ranks = ranks;
    this.exponent = exponent;
    cumulative = new double[Math.min(ranks, TABLE_RANKS)];
    double sum = 0;
    for (int rank = 0; rank < cumulative.length; rank++) {
      sum += Math.pow(rank + 1, -exponent);
      cumulative[rank] = sum;
    }
    total = ranks > TABLE_RANKS ? sum + integral(ranks + 0.5) - integral(TAIL_FROM) : sum;
  }

  int draw(RandomGenerator random) {
    if (exponent == 0) {
      return random.nextInt(ranks);
    }
    double drawn = random.nextDouble(total);
    double beyond = drawn - cumulative[cumulative.length - 1];
    if (beyond > 0) {
      return Math.clamp(
          Math.round(inverse(integral(TAIL_FROM) + beyond)) - 1, TABLE_RANKS, ranks - 1);
    }
    int found = Arrays.binarySearch(cumulative, drawn);
    return found >= 0 ? found : -found - 1;
  }

  private double integral(double x) {
    return exponent == 1 ? Math.log(x) : Math.pow(x, 1 - exponent) / (1 - exponent);
  }

  private double inverse(double area) {
    return exponent == 1 ? Math.exp(area) : Math.pow(area * (1 - exponent), 1 / (1 - exponent));
  }
}
