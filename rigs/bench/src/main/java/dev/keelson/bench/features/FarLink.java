package dev.keelson.bench.features;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** A relay on loopback that puts one node at a distance, behind a line of limited speed. */
final class FarLink implements AutoCloseable {
  private final ServerSocket listener;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final long oneWayNanos;
  private final double nanosPerByte;

  FarLink(String node, Duration roundTrip, int megabitsPerSecond) throws IOException {
    oneWayNanos = roundTrip.toNanos() / 2;
    nanosPerByte = 8000.0 / megabitsPerSecond;
    listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    int port = Integer.parseInt(node.substring(node.lastIndexOf(':') + 1));
    threads.execute(() -> accept(port));
  }

  String address() {
    return listener.getInetAddress().getHostAddress() + ":" + listener.getLocalPort();
  }

  /** Its clients must have been closed. */
  @Override
  public void close() throws IOException {
    listener.close();
    threads.close();
  }

  private void accept(int port) {
    try {
      while (true) {
        Socket client = listener.accept();
        Socket node = new Socket(InetAddress.getLoopbackAddress(), port);
        threads.execute(() -> relay(client, node));
        threads.execute(() -> relay(node, client));
      }
    } catch (IOException e) {
      if (!listener.isClosed()) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private void relay(Socket from, Socket to) {
    byte[] buffer = new byte[16 << 10];
    long lineFreeNanos = System.nanoTime();
    try (to;
        ScheduledExecutorService line = Executors.newSingleThreadScheduledExecutor()) {
      to.setTcpNoDelay(true);
      for (int length; (length = from.getInputStream().read(buffer)) >= 0; ) {
        byte[] piece = Arrays.copyOf(buffer, length);
        long now = System.nanoTime();
        lineFreeNanos = Math.max(lineFreeNanos, now) + (long) (length * nanosPerByte);
        var _ =
            line.schedule(
                () -> {
                  to.getOutputStream().write(piece);
                  return true;
                },
                lineFreeNanos + oneWayNanos - now,
                TimeUnit.NANOSECONDS);
      }
    } catch (IOException _) {
      // The other direction has ended, and closed this one's socket.
    }
  }
}
