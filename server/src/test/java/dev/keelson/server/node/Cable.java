package dev.keelson.server.node;

import dev.keelson.protocol.Hello;
import dev.keelson.protocol.Wire;
import dev.keelson.server.node.net.Addresses;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;

/** A relay to a test's node. Its own TCP acknowledges everything, so no kernel sees its faults. */
final class Cable implements AutoCloseable {
  /** One connection. */
  static final class Strand {
    final Hello hello;
    volatile boolean isDead;
    volatile Duration pausePerPiece = Duration.ZERO;

    Strand(Hello hello) {
      this.hello = hello;
    }
  }

  final List<Strand> strands = new CopyOnWriteArrayList<>();
  volatile Predicate<Hello> refuses = _ -> false;

  /** A connection sticks at its first full-sized packet, as on a path whose MTU is too small. */
  volatile boolean dropsFullPackets;

  private final ServerSocket port = new ServerSocket(0, 50, InetAddress.ofLiteral("127.0.0.1"));
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();

  Cable(String node) throws IOException {
    start(
        () -> {
          while (true) {
            Socket near = port.accept();
            sockets.add(near);
            start(() -> serve(near, node));
          }
        });
  }

  String address() {
    return "127.0.0.1:" + port.getLocalPort();
  }

  /** No new connection can be made, and the old ones stay as they are. */
  void unplugPort() throws IOException {
    port.close();
  }

  @Override
  public void close() throws IOException {
    port.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  private void serve(Socket near, String node) throws IOException {
    try (near;
        Socket far = new Socket()) {
      far.connect(Addresses.resolve(node));
      var in = new DataInputStream(near.getInputStream());
      byte[] preamble = in.readNBytes(Wire.PREAMBLE_BYTES);
      Strand strand = new Strand(Wire.HELLO.decode(in.readNBytes(in.readInt())));
      if (!refuses.test(strand.hello)) {
        strands.add(strand);
        far.getOutputStream().write(preamble);
        far.getOutputStream().write(Caller.frame(Wire.HELLO, strand.hello));
        start(() -> carry(strand, far, near));
        carry(strand, near, far);
      }
    }
  }

  private void carry(Strand strand, Socket from, Socket to) throws IOException {
    byte[] piece = new byte[1400];
    try (to) {
      for (int count; (count = from.getInputStream().read(piece)) > 0; ) {
        if (dropsFullPackets && count == piece.length) {
          strand.isDead = true;
        }
        if (!strand.isDead) {
          Thread.sleep(strand.pausePerPiece);
          to.getOutputStream().write(piece, 0, count);
        }
      }
    } catch (InterruptedException e) {
      throw new IOException(e);
    }
  }

  private interface Work {
    void run() throws IOException;
  }

  private static void start(Work work) {
    Thread.startVirtualThread(
        () -> {
          try {
            work.run();
          } catch (IOException ended) {
            // Closing the sockets passes it on.
          }
        });
  }
}
