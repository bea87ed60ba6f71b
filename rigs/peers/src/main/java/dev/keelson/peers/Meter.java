package dev.keelson.peers;

import dev.keelson.bench.store.Client;
import java.util.concurrent.atomic.LongAdder;

/** A workstation's statistics. Bytes are payload only: ids, versions and values. */
final class Meter {
  private static final long ID_AND_VERSION_BYTES = 2L * Integer.BYTES;

  private final LongAdder hits = new LongAdder();
  private final LongAdder misses = new LongAdder();
  private final LongAdder requests = new LongAdder();
  private final LongAdder bytesSent = new LongAdder();
  private final LongAdder bytesReceived = new LongAdder();
  private final LongAdder planFetches = new LongAdder();
  private final LongAdder fetchWaits = new LongAdder();

  void read(int objects, int missed) {
    hits.add(objects - missed);
    misses.add(missed);
  }

  /** Counts the request that brought a snapshot up to date. */
  void refreshed(CacheSnapshot snapshot) {
    requests.increment();
    bytesSent.add(ID_AND_VERSION_BYTES * snapshot.numbers().length);
    bytesReceived.add(snapshot.fetchedBytes);
    planFetches.add(snapshot.planFetches);
  }

  /** Counts a request that was made only because something was not cached. */
  void missed(long bytes) {
    requests.increment();
    fetchWaits.increment();
    bytesSent.add(ID_AND_VERSION_BYTES);
    bytesReceived.add(bytes);
  }

  /** Counts the request that commits a snapshot's writes, if it has any. */
  void wrote(CacheSnapshot snapshot) {
    if (!snapshot.writes().isEmpty()) {
      requests.increment();
      bytesSent.add(ID_AND_VERSION_BYTES * snapshot.numbers().length);
      snapshot.writes().values().forEach(value -> bytesSent.add(Long.BYTES + value.length));
    }
  }

  Client.Stats stats() {
    return new Client.Stats(
        hits.sum(),
        misses.sum(),
        requests.sum(),
        bytesSent.sum(),
        bytesReceived.sum(),
        planFetches.sum(),
        fetchWaits.sum());
  }
}
