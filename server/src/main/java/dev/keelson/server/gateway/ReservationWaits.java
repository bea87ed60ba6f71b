package dev.keelson.server.gateway;

import dev.keelson.protocol.NodeStatus.Contended;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Request;
import dev.keelson.server.gateway.values.HotObjects;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;

/** Notes, for operators, which objects reservations have waited for. */
final class ReservationWaits {
  /** How many objects are looked at between two reports, which bounds the cost. */
  private static final int MAX_LOOKUPS = 4096;

  private static final int MAX_RESERVED = 256;

  private final HotObjects hot;
  private final Long2ObjectOpenHashMap<Contended> waits = new Long2ObjectOpenHashMap<>();
  private int lookups;

  ReservationWaits(HotObjects hot) {
    this.hot = hot;
  }

  /**
   * The sequencer does not say what held a grant up, so the wait counts for each hot object, or for
   * the only one.
   */
  void onGranted(Request.Reserve reserve, long waitedMicros) {
    note(
        reserve.exclusive(),
        waitedMicros,
        reserve.exclusive().size() + reserve.shared().size() == 1);
    note(reserve.shared(), waitedMicros, false);
  }

  private void note(ObjectSet reserved, long waitedMicros, boolean evenIfCold) {
    if (lookups < MAX_LOOKUPS && reserved.size() <= MAX_RESERVED) {
      lookups += reserved.size();
      for (long id : reserved.toArray()) {
        if (evenIfCold || hot.isHot(id)) {
          waits.merge(id, new Contended(id, 0, "", 1, waitedMicros), Contended::plus);
        }
      }
    }
  }

  /** The waits since the last call. */
  List<Contended> take() {
    List<Contended> taken = List.copyOf(waits.values());
    waits.clear();
    lookups = 0;
    return taken;
  }
}
