package dev.keelson.torture.check;

import dev.keelson.torture.history.Event;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/**
 * Checks that watches report in commit order and miss nothing. Their values are checked as reads.
 */
final class Watches {
  private Watches() {}

  static void check(History history, Findings findings) {
    for (History.Recorded<Event.Watched> watch : history.recorded(Event.Watched.class)) {
      check(watch.client(), watch.event(), findings);
    }
  }

  private static void check(String client, Event.Watched watch, Findings findings) {
    Long2LongOpenHashMap lengths = new Long2LongOpenHashMap();
    long number = 0;
    for (Event.Delivery delivery : watch.deliveries()) {
      long lengthBefore = lengths.put(delivery.key(), delivery.length());
      if (delivery.length() <= lengthBefore || delivery.number() < number) {
        long numberBefore = number;
        findings.add(
            Anomaly.WATCH_DISORDER,
            () ->
                "%s got %s after length %d and number %d"
                    .formatted(client, delivery, lengthBefore, numberBefore));
      }
      number = delivery.number();
    }
    for (int i = 0; i < watch.keys().length; i++) {
      long key = watch.keys()[i];
      long after = watch.after()[i];
      if (after > watch.before()[i] && lengths.get(key) < after) {
        findings.add(Anomaly.WATCH_MISSED, () -> client + " never saw " + key + " reach " + after);
      }
    }
  }
}
