package dev.keelson.bench.link;

import org.HdrHistogram.Histogram;

/**
 * What the network was like while a step was measured. Times are in microseconds.
 *
 * @param bareRoundTrips of a probe that no store takes part in
 * @param lateness how long after its time the proxies passed on each piece, if there were proxies
 * @param cpuMicros what the proxies used
 */
public record LinkUse(Histogram bareRoundTrips, Histogram lateness, long cpuMicros) {
  public static LinkUse of(Histogram bareRoundTrips) {
    return new LinkUse(bareRoundTrips, new Histogram(2), 0);
  }

  public static LinkUse unmeasured() {
    return of(new Histogram(2));
  }
}
