package dev.keelson.simulation.capacity;

import java.util.List;
import java.util.Locale;

/**
 * What came of offering one rate for a while. Rates and the backlog are at full size.
 *
 * @param carried the updates that committed, a second
 * @param attempts runs of a body for each of those
 * @param backlog the updates that had arrived and not ended, at the end
 * @param held the answers that gateways held back, at the model's size
 * @param failed those that were refused or left in doubt, at the model's size
 * @param commitPercents each node's share of the commits, as their gateway
 * @param cardPercents how busy each node's network card was
 */
public record Stretch(
    int offered,
    long carried,
    long p50Millis,
    long p99Millis,
    long planChanges,
    long planP99Millis,
    double attempts,
    int backlog,
    long held,
    int failed,
    List<Long> commitPercents,
    List<Long> cardPercents) {
  public String describe() {
    return String.format(
        Locale.ROOT,
        "offered %,7d carried %,7d p50/p99 %d/%d ms, plan %d/s p99 %d ms, attempts %.2f, backlog %,d, held %d, failed %d; commits %s%% cards %s%%",
        offered,
        carried,
        p50Millis,
        p99Millis,
        planChanges,
        planP99Millis,
        attempts,
        backlog,
        held,
        failed,
        commitPercents,
        cardPercents);
  }
}
