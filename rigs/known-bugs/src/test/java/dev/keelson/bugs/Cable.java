package dev.keelson.bugs;

import static dev.keelson.bugs.Rig.thrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Carries 127.0.0.2:port to 127.0.0.1:port, and can hold, lose or slow what passes. */
public final class Cable {
  public enum Fault {
    NONE,
    HOLD,
    LOSE
  }

  /** One direction. */
  public static final class Way {
    public volatile Fault fault = Fault.NONE;
    public volatile long bytesASecond = Long.MAX_VALUE;
  }

  public final int port = Rig.freePort();
  public final Way up = new Way();
  public final Way down = new Way();

  /** For how long a new connection carries nothing, as its handshakes take on a slow link. */
  public volatile Duration connecting = Duration.ZERO;

  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();

  public Cable() throws IOException {
    ServerSocket door = new ServerSocket();
    door.setReceiveBufferSize(32 << 10);
    door.bind(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.2"), port));
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              while (true) {
                thrownBy(() -> join(door.accept()));
              }
            });
  }

  /** Ends the connections that exist now. */
  public void cut() {
    sockets.forEach(socket -> thrownBy(socket::close));
    sockets.clear();
  }

  private void join(Socket client) throws IOException {
    Socket node = new Socket();
    try {
      node.setReceiveBufferSize(32 << 10);
      node.connect(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), port));
    } catch (IOException e) {
      client.close();
      throw e;
    }
    sockets.addAll(List.of(client, node));
    carry(client, node, up);
    carry(node, client, down);
  }

  private void carry(Socket from, Socket to, Way way) {
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              thrownBy(
                  () -> {
                    to.setTcpNoDelay(true);
                    Thread.sleep(connecting);
                    byte[] buffer = new byte[4096];
                    boolean holed = false; // A stream that has lost bytes can carry no more.
                    for (int count; (count = from.getInputStream().read(buffer)) > 0; ) {
                      while (way.fault == Fault.HOLD) {
                        Thread.sleep(2);
                      }
                      holed |= way.fault == Fault.LOSE;
                      if (!holed) {
                        if (way.bytesASecond != Long.MAX_VALUE) {
                          Thread.sleep(Duration.ofNanos(count * 1_000_000_000L / way.bytesASecond));
                        }
                        to.getOutputStream().write(buffer, 0, count);
                      }
                    }
                  });
              thrownBy(
                  () -> {
                    while (way.fault
                        != Fault.NONE) { // Not even the end of the stream gets through.
                      Thread.sleep(5);
                    }
                  });
              thrownBy(from::close);
              thrownBy(to::close);
            });
  }
}
