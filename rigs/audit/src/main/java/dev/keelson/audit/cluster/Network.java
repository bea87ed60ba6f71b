package dev.keelson.audit.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Proxies between all processes, below TLS. Each party has a hosts file that gives every server's
 * name a loopback address of that party's own, so a proxy knows who calls it.
 */
final class Network {
  private record Chunk(byte[] bytes, long due) {}

  private final Path folder;
  private final Map<String, Integer> ports;
  private final Set<Socket> stalled = ConcurrentHashMap.newKeySet();
  private final Predicate<String> isFar;
  private volatile BiPredicate<String, String> severed = (_, _) -> false;
  private final Set<String> abroad = ConcurrentHashMap.newKeySet();
  private volatile Duration oneWay = Duration.ZERO;
  private int parties;

  /** Takes each server's port, and which parties are in the distant office. */
  Network(Path folder, Map<String, Integer> ports, Predicate<String> isFar) {
    this.folder = folder;
    this.ports = ports;
    this.isFar = isFar;
  }

  String address(String server) {
    return server + ".test:" + ports.get(server);
  }

  static Path hostsFile(Path folder, String party) {
    return folder.resolve(party + ".hosts");
  }

  /** For a party that no fault touches. */
  void connectDirectly(String party) throws IOException {
    writeHosts(party, "127.0.0.1");
  }

  void connect(String party) throws IOException {
    String address = "127.0.77." + ++parties;
    writeHosts(party, address);
    for (var server : ports.entrySet()) {
      ServerSocket door = new ServerSocket(server.getValue(), 500, InetAddress.ofLiteral(address));
      Thread.startVirtualThread(() -> serve(door, party, server.getKey()));
    }
  }

  boolean crossesLongLink(String from, String to) {
    return isFar.test(from) != isFar.test(to) || joinsSites(from, to);
  }

  /** Puts a node in the second server room. That is far from the first, but not from the desks. */
  void placeAbroad(String node) {
    abroad.add(node);
  }

  boolean joinsSites(String from, String to) {
    return Cluster.isNode(from)
        && Cluster.isNode(to)
        && abroad.contains(from) != abroad.contains(to);
  }

  void setLongLink(Duration roundTrip) {
    oneWay = roundTrip.dividedBy(2);
  }

  /** Holds back the bytes from one party to another. */
  void sever(BiPredicate<String, String> links) {
    severed = links;
  }

  /** What was held back arrives late, or is lost with its connection. */
  void heal(boolean losesBytes) {
    if (losesBytes) {
      stalled.forEach(Network::close);
    }
    severed = (_, _) -> false;
  }

  private void writeHosts(String party, String address) throws IOException {
    String names =
        ports.keySet().stream().map(server -> " " + server + ".test").collect(Collectors.joining());
    Files.writeString(hostsFile(folder, party), "127.0.0.1 localhost\n" + address + names + "\n");
  }

  private void serve(ServerSocket door, String party, String server) {
    try (door) {
      while (true) {
        Socket near = door.accept();
        try {
          Socket far = new Socket(InetAddress.ofLiteral("127.0.0.1"), door.getLocalPort());
          pump(near, far, party, server);
          pump(far, near, server, party);
        } catch (IOException serverIsDown) {
          near.close();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void pump(Socket in, Socket out, String from, String to) throws IOException {
    out.setTcpNoDelay(true);
    boolean isLong = crossesLongLink(from, to);
    BlockingQueue<Chunk> line = new LinkedBlockingQueue<>(256);
    Thread reader =
        Thread.startVirtualThread(
            () -> {
              byte[] buffer = new byte[32_768];
              try {
                for (int length = 1; length > 0; ) {
                  length = read(in, buffer);
                  line.put(
                      new Chunk(
                          Arrays.copyOf(buffer, length),
                          System.nanoTime() + (isLong ? oneWay.toNanos() : 0)));
                }
              } catch (InterruptedException e) {
                close(in);
              }
            });
    Thread.startVirtualThread(
        () -> {
          try (in;
              out) {
            for (int length = 1; length > 0; ) {
              Chunk chunk = line.take();
              TimeUnit.NANOSECONDS.sleep(chunk.due - System.nanoTime());
              while (severed.test(from, to)) {
                stalled.add(out);
                Thread.sleep(10);
              }
              stalled.remove(out);
              out.getOutputStream().write(chunk.bytes);
              length = chunk.bytes.length;
            }
          } catch (IOException | InterruptedException e) {
            reader.interrupt();
          }
        });
  }

  /** Returns 0 once the connection has ended in any way. */
  private static int read(Socket in, byte[] buffer) {
    try {
      return Math.max(0, in.getInputStream().read(buffer));
    } catch (IOException e) {
      return 0;
    }
  }

  private static void close(Socket socket) {
    try {
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
