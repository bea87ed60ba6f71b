package dev.keelson.bench.link;

import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.util.List;
import org.HdrHistogram.Recorder;

/** Times the bare round trip to the servers' machines in turn, which their kernels answer. */
public final class Pinger implements LinkMeter {
  private static final int PAUSE_MILLIS = 10;
  private static final int TIMEOUT_MILLIS = 1000;

  private final Recorder roundTrips = new Recorder(2);
  private final Thread thread;

  public Pinger(List<String> addresses) {
    thread = Thread.ofPlatform().daemon().name("pinger").start(() -> ping(addresses));
  }

  @Override
  public LinkUse take() {
    return LinkUse.of(roundTrips.getIntervalHistogram());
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
          roundTrips.recordValue((System.nanoTime() - start) / 1000);
        }
        Thread.sleep(PAUSE_MILLIS);
      }
    } catch (IOException | InterruptedException ended) {
      // The report then has no such figure.
    }
  }
}
