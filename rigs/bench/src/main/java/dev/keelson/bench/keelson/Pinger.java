package dev.keelson.bench.keelson;

import dev.keelson.bench.run.Waits;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Times the bare round trip to the servers' machines in turn, which their kernels answer. */
final class Pinger implements AutoCloseable {
  private static final int PAUSE_MILLIS = 10;
  private static final int TIMEOUT_MILLIS = 1000;

  private final Map<String, Long> counters = new TreeMap<>();
  private final Thread thread;

  Pinger(List<String> addresses) {
    thread = Thread.ofPlatform().daemon().name("pinger").start(() -> ping(addresses));
  }

  synchronized Map<String, Long> counters() {
    return Map.copyOf(counters);
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void ping(List<String> addresses) {
    try {
      for (int turn = 0; ; turn = (turn + 1) % addresses.size()) {
        InetAddress host = InetAddress.getByName(URI.create("//" + addresses.get(turn)).getHost());
        long start = System.nanoTime();
        if (host.isReachable(TIMEOUT_MILLIS)) {
          note((System.nanoTime() - start) / 1000);
        }
        Thread.sleep(PAUSE_MILLIS);
      }
    } catch (IOException | InterruptedException ended) {
      // The report then has no such figure.
    }
  }

  private synchronized void note(long micros) {
    Waits.add("bare_round_trip", micros, counters);
  }
}
