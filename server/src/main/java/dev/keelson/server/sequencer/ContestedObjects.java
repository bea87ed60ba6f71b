package dev.keelson.server.sequencer;

import dev.keelson.protocol.Ids;
import dev.keelson.server.limits.SequencerLimits;
import dev.keelson.server.sequencer.ReservationIndex.Entry;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;

/** The objects on which slow holders keep holding up quick requests. */
final class ContestedObjects {
  /** Among thousands of objects, some are waited for twice in a row by chance. */
  private static final int WAITS = 3;

  /** Waits count as being in a row if no more than this lies between them. */
  private static final long GAP_MICROS = 500_000;

  /** An object stays contested for this long after a wait, which outlasts any pause of rounds. */
  private static final long MEMORY_MICROS = 4_000_000;

  /** Numbers by key that are 0 again after a time, or when there are too many. */
  private static final class Expiring {
    private record Value(long number, long untilMicros) {}

    private final Long2ObjectLinkedOpenHashMap<Value> byKey = new Long2ObjectLinkedOpenHashMap<>();

    long get(long key, long now) {
      return byKey.get(key) instanceof Value value && now < value.untilMicros ? value.number : 0;
    }

    void put(long key, long number, long now, long lifeMicros) {
      byKey.putAndMoveToLast(key, new Value(number, now + lifeMicros));
      while (byKey.size() > SequencerLimits.MAX_RESERVATIONS
          || byKey.get(byKey.firstLongKey()).untilMicros <= now) {
        byKey.removeFirst();
      }
    }
  }

  private final Expiring waitsByObject = new Expiring();
  private final Expiring slotsByPage = new Expiring();

  /** A quick request begins to wait for these objects, probably for this long. */
  void onWait(long page, long slots, long now, long waitMicros) {
    long contested = slotsByPage.get(page, now);
    for (long rest = slots & ~contested; rest != 0; rest &= rest - 1) {
      long id = Ids.of(page, Long.numberOfTrailingZeros(rest));
      long waits = waitsByObject.get(id, now) + 1;
      waitsByObject.put(id, waits, now, waitMicros + GAP_MICROS);
      contested |= waits >= WAITS ? Ids.bit(id) : 0;
    }
    if ((contested & slots) != 0) {
      slotsByPage.put(page, contested, now, waitMicros + MEMORY_MICROS);
    }
  }

  boolean includeAnyOf(Reservation request, long now) {
    for (Entry entry : request.entries) {
      if ((slotsByPage.get(entry.pageId(), now) & entry.slots()) != 0) {
        return true;
      }
    }
    return false;
  }
}
