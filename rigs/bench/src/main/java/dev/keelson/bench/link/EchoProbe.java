package dev.keelson.bench.link;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.HdrHistogram.Recorder;

/**
 * Times the bare round trip on this machine: eight bytes over TCP to a thread that sends them back.
 * It sends at random times and does not wait for answers, or it would sample slow periods too
 * seldom.
 */
public final class EchoProbe implements LinkMeter {
  private static final double MEAN_GAP_NANOS = 4e6;
  private static final InetAddress LOOPBACK = InetAddress.ofLiteral("127.0.0.1");

  private interface SocketWork {
    void run() throws IOException;
  }

  private final Recorder roundTrips = new Recorder(2);
  private final List<Socket> callers = new ArrayList<>();

  /** A probe without proxies. */
  public EchoProbe() {
    this(port -> IntStream.of(port));
  }

  /** The function gives the ports that lead to the echo's port. The probe takes them in turn. */
  EchoProbe(IntFunction<IntStream> routes) {
    try (var echo = new ServerSocket(0, 0, LOOPBACK)) {
      for (int port : routes.apply(echo.getLocalPort()).toArray()) {
        var caller = new Socket(LOOPBACK, port);
        callers.add(caller);
        caller.setTcpNoDelay(true);
        Socket callee = echo.accept();
        start(() -> answer(callee));
        start(() -> receive(caller));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    start(this::send);
  }

  @Override
  public LinkUse take() {
    return LinkUse.of(roundTrips.getIntervalHistogram());
  }

  @Override
  public void close() {
    try {
      for (Socket caller : callers) {
        caller.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void send() throws IOException {
    var random = new SplittableRandom(1);
    ByteBuffer stamp = ByteBuffer.allocate(Long.BYTES);
    for (int turn = 0; ; turn = (turn + 1) % callers.size()) {
      LockSupport.parkNanos((long) (random.nextExponential() * MEAN_GAP_NANOS));
      callers.get(turn).getOutputStream().write(stamp.putLong(0, System.nanoTime()).array());
    }
  }

  private static void answer(Socket callee) throws IOException {
    try (callee) {
      callee.setTcpNoDelay(true);
      callee.getInputStream().transferTo(callee.getOutputStream());
    }
  }

  private void receive(Socket caller) throws IOException {
    var stamps = new DataInputStream(caller.getInputStream());
    while (true) {
      long sent = stamps.readLong();
      roundTrips.recordValue((System.nanoTime() - sent) / 1000);
    }
  }

  private static void start(SocketWork work) {
    Runnable untilClosed =
        () -> {
          try {
            work.run();
          } catch (IOException closed) {
            // That is how each thread ends.
          }
        };
    Thread.ofPlatform().daemon().name("echo probe").start(untilClosed);
  }
}
