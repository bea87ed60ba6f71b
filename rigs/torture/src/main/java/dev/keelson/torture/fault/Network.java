package dev.keelson.torture.fault;

import dev.keelson.protocol.Hello;
import dev.keelson.protocol.MalformedException;
import dev.keelson.protocol.Output;
import dev.keelson.protocol.Wire;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A loopback proxy in front of each node. It learns from a connection's first frame who is calling,
 * so that a rule can disturb the bytes from any party to any other. A party is a client's name or
 * what {@link #node} returns.
 */
public final class Network implements AutoCloseable {
  private static final InetAddress LOOPBACK = InetAddress.ofLiteral("127.0.0.1");
  private static final int LONGEST_HELLO = 4096;

  /** What a rule does to bytes. */
  public sealed interface Effect {
    /** They wait, as in a partition that TCP rides out, even if their sender has hung up. */
    record Hold() implements Effect {}

    /** They vanish, and the connection is reset when the rule ends. */
    record Drop() implements Effect {}

    /** Each piece waits up to this long. */
    record Delay(int millis) implements Effect {}

    /** This share of the pieces arrives so much later. Those behind it keep their order. */
    record Late(int millis, int percent) implements Effect {}

    /** All the connections together carry no more than this. */
    record Narrow(int bytesPerMilli) implements Effect {}
  }

  /** In force until it is closed. */
  public final class Rule implements AutoCloseable {
    private final BiPredicate<String, String> fromTo;
    private final Effect effect;
    private final CountDownLatch ended = new CountDownLatch(1);

    private Rule(BiPredicate<String, String> fromTo, Effect effect) {
      this.fromTo = fromTo;
      this.effect = effect;
    }

    @Override
    public void close() {
      rules.remove(this);
      ended.countDown();
      if (effect instanceof Effect.Drop) {
        connections.stream().filter(open -> open.damaged).forEach(Connection::close);
      }
    }
  }

  private final List<ServerSocket> proxies = new CopyOnWriteArrayList<>();
  private final AtomicInteger nodes = new AtomicInteger();
  private final List<Rule> rules = new CopyOnWriteArrayList<>();
  private final Set<Connection> connections = ConcurrentHashMap.newKeySet();

  public static String node(int node) {
    return "node " + node;
  }

  static boolean isNode(String party) {
    return party.startsWith("node ");
  }

  /** Opens the proxy of the next node, counting from 1, and returns its address. */
  public String proxy(String listenAddress) {
    return proxy(listenAddress, node(nodes.incrementAndGet()));
  }

  String proxy(String listenAddress, String callee) {
    int port = Integer.parseInt(listenAddress.substring(listenAddress.lastIndexOf(':') + 1));
    try {
      ServerSocket proxy = new ServerSocket(0, 1024, LOOPBACK);
      proxies.add(proxy);

      start(() -> accept(proxy, callee, port));
      return LOOPBACK.getHostAddress() + ":" + proxy.getLocalPort();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public Rule disturb(BiPredicate<String, String> fromTo, Effect effect) {
    Rule rule = new Rule(fromTo, effect);
    rules.add(rule);
    return rule;
  }

  static boolean isBulk(Hello hello) {
    return hello instanceof Hello.Peer peer && peer.bulk();
  }

  /**
   * Resets the chosen connections at random moments, so that each lives for up to about {@code
   * lifeMillis}. New ones may be struck at any step after their caller's hello.
   */
  void keepResetting(
      BiPredicate<String, String> fromTo, Predicate<Hello> which, int lifeMillis, long forMillis)
      throws InterruptedException {
    long end = System.nanoTime() + Duration.ofMillis(forMillis).toNanos();
    while (System.nanoTime() - end < 0) {
      chosen(fromTo, which)
          .filter(_ -> ThreadLocalRandom.current().nextInt(lifeMillis) < 2)
          .forEach(Connection::reset);
      Thread.sleep(1);
    }
    chosen(fromTo, which).forEach(Connection::reset);
  }

  /** The chosen connections carry no more bytes, and stay open until one side ends them. */
  void forget(BiPredicate<String, String> fromTo, Predicate<Hello> which) {
    chosen(fromTo, which).forEach(connection -> connection.isForgotten = true);
  }

  /** The forgotten connections that are still open. */
  List<String> forgotten() {
    return connections.stream()
        .filter(connection -> connection.isForgotten)
        .map(connection -> connection.caller + " to " + connection.callee)
        .toList();
  }

  private Stream<Connection> chosen(BiPredicate<String, String> fromTo, Predicate<Hello> which) {
    return connections.stream()
        .filter(one -> one.greeting instanceof Hello hello && which.test(hello))
        .filter(one -> fromTo.test(one.caller, one.callee));
  }

  private void accept(ServerSocket proxy, String callee, int port) {
    try {
      while (true) {
        Connection connection = new Connection(proxy.accept(), callee);
        connections.add(connection);
        start(() -> connection.serve(port));
      }
    } catch (IOException e) {
      if (!proxy.isClosed()) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private static void start(Runnable work) {
    Thread.ofPlatform().daemon().name("proxy").start(work);
  }

  @Override
  public void close() throws IOException {
    rules.forEach(Rule::close);
    for (ServerSocket proxy : proxies) {
      proxy.close();
    }
    connections.forEach(Connection::close);
  }

  private final class Connection {
    private final Socket front;
    private final Socket back = new Socket();
    private final String callee;
    private volatile String caller = "";
    private volatile @Nullable Hello greeting;
    private volatile boolean isForgotten;

    /** Once bytes were dropped, none may follow them. */
    private volatile boolean damaged;

    Connection(Socket front, String callee) {
      this.front = front;
      this.callee = callee;
    }

    void serve(int port) {
      try {
        back.connect(new InetSocketAddress(LOOPBACK, port));
        front.setTcpNoDelay(true);
        back.setTcpNoDelay(true);
        DataInputStream in = new DataInputStream(front.getInputStream());
        back.getOutputStream().write(in.readNBytes(Wire.PREAMBLE_BYTES));
        front.getOutputStream().write(back.getInputStream().readNBytes(Wire.PREAMBLE_BYTES));
        Hello hello = Wire.HELLO.decode(in.readNBytes(Math.clamp(in.readInt(), 0, LONGEST_HELLO)));
        caller =
            switch (hello) {
              case Hello.Client client -> client.name();
              case Hello.Peer peer -> node(peer.node());
              case Hello.Namesake namesake -> node(namesake.node());
            };
        greeting = hello;
        Output frame = new Output();
        Wire.HELLO.writeFrame(hello, frame);
        start(() -> pump(back, front, callee, caller, new byte[0]));
        pump(front, back, caller, callee, frame.toArray());
      } catch (IOException | MalformedException nodeIsDownOrCallerLeft) {
        close();
      }
    }

    private void pump(Socket source, Socket sink, String from, String to, byte[] first) {
      byte[] buffer = Arrays.copyOf(first, 1 << 16);
      boolean dropping = false;
      try (DelayLine out = new DelayLine(sink.getOutputStream())) {
        InputStream in = source.getInputStream();
        for (int count = first.length; count >= 0; count = read(in, buffer)) {
          if (isForgotten) {
            continue;
          }
          dropping |= count > 0 && !admit(from, to, count);
          if (!dropping) {
            out.write(buffer, count, lateness(from, to));
          } else if (rules.stream().noneMatch(rule -> rule.fromTo.test(from, to))) {
            break;
          }
        }
        // The end of a connection travels as bytes do.
        while (blocking(from, to) instanceof Rule rule) {
          rule.ended.await();
        }
      } catch (IOException | InterruptedException sinkIsGone) {
        // Closing both sides passes the news on.
      } finally {
        close();
      }
    }

    /** Waits as long as the rules say, and returns whether the bytes then pass. */
    private boolean admit(String from, String to, int bytes) throws InterruptedException {
      for (Rule rule : rules) {
        if (rule.fromTo.test(from, to)) {
          switch (rule.effect) {
            case Effect.Delay(int millis) ->
                Thread.sleep(ThreadLocalRandom.current().nextInt(millis + 1));
            case Effect.Late _ -> {}
            case Effect.Narrow(int bytesPerMilli) -> {
              synchronized (rule) {
                Thread.sleep(Duration.ofMillis(bytes).dividedBy(bytesPerMilli));
              }
            }
            case Effect.Hold _ -> rule.ended.await();
            case Effect.Drop _ -> {
              damaged = true;
              return false;
            }
          }
        }
      }
      return true;
    }

    private int lateness(String from, String to) {
      int total = 0;
      for (Rule rule : rules) {
        if (rule.effect instanceof Effect.Late(int millis, int percent)
            && rule.fromTo.test(from, to)
            && ThreadLocalRandom.current().nextInt(100) < percent) {
          total += millis;
        }
      }
      return total;
    }

    private @Nullable Rule blocking(String from, String to) {
      return rules.stream()
          .filter(rule -> rule.effect instanceof Effect.Hold || rule.effect instanceof Effect.Drop)
          .filter(rule -> rule.fromTo.test(from, to))
          .findFirst()
          .orElse(null);
    }

    private static int read(InputStream in, byte[] buffer) {
      try {
        return in.read(buffer);
      } catch (IOException reset) {
        return -1;
      }
    }

    void reset() {
      try {
        front.setSoLinger(true, 0);
        back.setSoLinger(true, 0);
      } catch (SocketException closed) {
        // It has just ended by itself.
      }
      close();
    }

    void close() {
      connections.remove(this);
      try (front;
          back) {
        damaged = true;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
