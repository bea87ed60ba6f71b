package dev.keelson.server.history;

import dev.keelson.server.host.Tuning;
import dev.keelson.server.ledger.KeptHistory;
import dev.keelson.server.ledger.Ledger;
import java.util.Arrays;
import java.util.function.Supplier;

/**
 * What the ledger wants kept. Each array ascends, and has all of the next one.
 *
 * @param horizon every commit from this one on
 * @param all the commits of snapshots and baselines
 * @param heard the same, without the snapshots of clients that have long been silent
 * @param baselines these are never given up
 */
record Pins(long horizon, long[] all, Supplier<long[]> heard, long[] baselines) {
  static Pins of(Ledger ledger, Tuning tuning) {
    KeptHistory kept = ledger.history();
    long sinceMillis = ledger.timeMillis() - tuning.deadNodeMicros() / 1000;
    return new Pins(
        kept.horizon(),
        kept.pins(),
        () -> kept.pinsHeardSince(sinceMillis),
        kept.baselineCommits());
  }

  boolean has(long commit) {
    return Arrays.binarySearch(all, commit) >= 0;
  }

  boolean isBaseline(long commit) {
    return Arrays.binarySearch(baselines, commit) >= 0;
  }
}
