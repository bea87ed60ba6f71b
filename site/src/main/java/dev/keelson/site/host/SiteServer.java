package dev.keelson.site.host;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.internal.platform.SocketPlatform;
import dev.keelson.protocol.Credentials;
import dev.keelson.protocol.Renewable;
import dev.keelson.site.SiteNode;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running site node: its logic, its files and its port. */
public final class SiteServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SiteServer.class);

  /** Any more workstations are turned away, and use the cluster directly. */
  private static final int MAX_CONNECTIONS = 4096;

  /** So many more may ask for its status, and the oldest of them gives way. */
  private static final int MAX_VISITORS = 64;

  /** What is not saved by then is fetched again, as after a crash. */
  private static final long SAVING_MILLIS = 10_000;

  private static final long PAUSE_NANOS = 10_000_000;

  final PageFiles files;
  final ServerSocket port;

  private final @Nullable Renewable<Credentials> credentials;

  private final SiteNode node;
  private final Set<WorkstationSocket> connections = ConcurrentHashMap.newKeySet();
  private final int maxConnections;
  private final CountDownLatch removed = new CountDownLatch(1);

  /**
   * Starts to serve. It need not reach the cluster yet.
   *
   * @param cluster its name and credentials, some nodes, and as the cache's size its memory for
   *     pages
   */
  public SiteServer(ClientOptions cluster, InetSocketAddress listen, Path data, long diskLimitBytes)
      throws IOException {
    this(cluster, listen, data, diskLimitBytes, connectionsForOpenFiles());
  }

  SiteServer(
      ClientOptions cluster,
      InetSocketAddress listen,
      Path data,
      long diskLimitBytes,
      int maxConnections)
      throws IOException {
    this.maxConnections = maxConnections;
    Path folder = cluster.credentials();
    if (folder == null && (listen.isUnresolved() || !listen.getAddress().isLoopbackAddress())) {
      throw new IOException(
          "Without `credentials`, a site node listens only on a loopback address");
    }
    credentials =
        folder == null ? null : new Renewable<>(folder, _ -> load(folder, cluster.name()));
    SocketPlatform platform = new SocketPlatform(cluster);
    files = new PageFiles(data, diskLimitBytes);
    port = new ServerSocket();
    try {
      port.setReuseAddress(true);
      port.bind(listen, MAX_CONNECTIONS);
    } catch (IOException e) {
      port.close();
      files.close();
      throw new IOException(
          "Cannot listen on %s:%s: %s"
              .formatted(listen.getHostString(), listen.getPort(), e.getMessage()),
          e);
    }
    node = new SiteNode(platform, cluster, files, removed::countDown);
    node.start();
    Thread.ofPlatform().name("site-acceptor").daemon().start(this::accept);
  }

  /** Waits until an operator has removed the site node, and its cache is erased. */
  public void awaitRemoval() throws InterruptedException, IOException {
    removed.await();
    files.close();
  }

  /** Sends its workstations away, and saves as much of its cache as the disk takes in time. */
  @Override
  public synchronized void close() throws IOException {
    if (!port.isClosed()) {
      port.close();
      node.stop();
      connections.forEach(WorkstationSocket::close);
      try {
        Thread.ofPlatform().name("site-saver").daemon().start(this::save).join(SAVING_MILLIS);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    }
  }

  private void save() {
    try (files) {
      while (node.saveSome()) {
        LockSupport.parkNanos(PAUSE_NANOS);
      }
    } catch (IOException e) {
      LOG.warn("Cannot close the cache's files: {}", e.toString());
    }
  }

  private static Credentials load(Path folder, String name) throws IOException {
    Credentials loaded = Credentials.load(folder);
    Credentials.checkKeyIsPrivate(folder);
    if (!Credentials.subjectOf(loaded.certificate()).isSite(name)) {
      throw new IOException(folder + " does not hold the credentials of " + name);
    }
    return loaded;
  }

  /** The other half of the files is for visitors, pages and credentials. */
  private static int connectionsForOpenFiles() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
            && unix.getMaxFileDescriptorCount() > 0
        ? (int) Math.min(MAX_CONNECTIONS, unix.getMaxFileDescriptorCount() / 2)
        : MAX_CONNECTIONS;
  }

  private void accept() {
    Deque<WorkstationSocket> visitors = new ArrayDeque<>();
    while (!port.isClosed()) {
      try {
        Socket socket = port.accept();
        visitors.retainAll(connections);
        boolean isVisitor = connections.size() - visitors.size() >= maxConnections;
        WorkstationSocket connection = new WorkstationSocket(socket, isVisitor);
        if (isVisitor) {
          if (visitors.size() == MAX_VISITORS) {
            visitors.removeFirst().close();
          }
          visitors.addLast(connection);
        }
        connections.add(connection);
        Thread.ofPlatform().name("site-reader").daemon().start(() -> serve(connection));
      } catch (IOException e) {
        LOG.debug("Cannot accept a connection", e);
        LockSupport.parkNanos(PAUSE_NANOS); // It may be out of file descriptors.
      }
    }
  }

  private void serve(WorkstationSocket connection) {
    try {
      connection.serve(node, credentials == null ? null : credentials.get());
    } finally {
      connections.remove(connection);
    }
  }
}
