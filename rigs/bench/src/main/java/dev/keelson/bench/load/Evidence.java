package dev.keelson.bench.load;

import java.util.List;
import java.util.stream.Stream;

/**
 * What the checks have gathered since a run began, warm-up included.
 *
 * @param writes acknowledged writes of objects
 * @param weight the sum of the weights of the objects of those writes, which pins down which
 * @param writesInDoubt writes that may or may not have happened
 * @param seconds how long the load has lasted, which tells where it can have written
 * @param examples the first few violations, in words
 */
public record Evidence(
    long writes,
    long weight,
    long writesInDoubt,
    double seconds,
    long violations,
    List<String> examples) {
  public static final Evidence NONE = new Evidence(0, 0, 0, 0, 0, List.of());
  static final int EXAMPLES = 10;

  public Evidence plus(Evidence other) {
    return new Evidence(
        writes + other.writes,
        weight + other.weight,
        writesInDoubt + other.writesInDoubt,
        Math.max(seconds, other.seconds),
        violations + other.violations,
        Stream.concat(examples.stream(), other.examples.stream()).limit(EXAMPLES).toList());
  }
}
