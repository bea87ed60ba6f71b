package dev.keelson.bench.load;

/**
 * A stretch of a step, from its {@link Step#faultSecond}, in which more is offered.
 *
 * @param rate the arrivals a second during it, in all
 */
public record Overload(double rate, int seconds) {
  public static final Overload NONE = new Overload(0, 0);
}
