package dev.keelson.cli;

import dev.keelson.server.node.net.Addresses;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;

/** A relay to one of a test's nodes that carries so many bytes a second each way. */
final class SlowLink implements AutoCloseable {
  private static final int PACKET_BYTES = 1400;

  private final ServerSocket listener;
  private final Queue<Socket> sockets = new ConcurrentLinkedQueue<>();
  private volatile long bytesPerSecond = Long.MAX_VALUE;
  private volatile long delayNanos;
  private volatile boolean holdsNext;

  SlowLink(String node) {
    try {
      listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Thread.ofPlatform().daemon().start(() -> accept(node));
  }

  /** Has each packet take this much longer. */
  void delayBy(Duration delay) {
    delayNanos = delay.toNanos();
  }

  /** Has the next connection carry nothing, however long its caller waits. */
  void holdNextConnection() {
    holdsNext = true;
  }

  void limitTo(long bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  String address() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  @Override
  public void close() throws IOException {
    listener.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  private void accept(String node) {
    try {
      while (true) {
        Socket client = listener.accept();
        Socket server = new Socket();
        sockets.add(client);
        sockets.add(server);
        if (holdsNext) {
          holdsNext = false;
          continue;
        }
        try {
          server.connect(Addresses.resolve(node));
        } catch (IOException notUpYet) {
          client.close();
          continue;
        }
        Thread.ofPlatform().daemon().start(() -> carry(client, server));
        Thread.ofPlatform().daemon().start(() -> carry(server, client));
      }
    } catch (IOException closed) {
      // The test is over.
    }
  }

  private void carry(Socket from, Socket to) {
    try (from;
        to) {
      to.setTcpNoDelay(true);
      InputStream in = from.getInputStream();
      byte[] packet = new byte[PACKET_BYTES];
      for (int count; (count = in.read(packet)) > 0; ) {
        TimeUnit.NANOSECONDS.sleep(delayNanos + count * 1_000_000_000L / bytesPerSecond);
        to.getOutputStream().write(packet, 0, count);
      }
    } catch (IOException | InterruptedException ended) {
      // Closing both sockets tells the other side.
    }
  }
}
