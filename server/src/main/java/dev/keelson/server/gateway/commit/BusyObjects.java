package dev.keelson.server.gateway.commit;

import dev.keelson.protocol.ObjectSet;

/**
 * The overwritten objects on whose bytes commits have lately counted for their room, and lost. A
 * full disk often defers the next try to the client, which must not run the same race again.
 */
final class BusyObjects {
  private static final long MEMORY_MICROS = 30_000_000;
  private static final int MAX_PAGES = 4096;

  private ObjectSet objects = ObjectSet.EMPTY;
  private long untilMicros = Long.MIN_VALUE;

  ObjectSet at(long micros) {
    return micros < untilMicros ? objects : ObjectSet.EMPTY;
  }

  void add(ObjectSet more, long micros) {
    objects = objects.pageCount() < MAX_PAGES ? at(micros).with(more) : more;
    untilMicros = micros + MEMORY_MICROS;
  }
}
