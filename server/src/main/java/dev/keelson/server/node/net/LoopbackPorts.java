package dev.keelson.server.node.net;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayDeque;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Chooses ports for nodes on this machine. A node binds its port some time after the choice, and
 * again after each restart. To keep it meanwhile, this process holds the UDP port of the same
 * number, so that no other caller chooses it, in this process or another.
 */
public final class LoopbackPorts {
  private static final InetAddress HOST = InetAddress.ofLiteral("127.0.0.1");

  /** Below the range from which the system numbers outgoing connections, which would take them. */
  private static final int LOWEST = 12_000;

  private static final int HIGHEST = 32_000;

  /** Each takes a file descriptor, so the oldest is given up past this many. */
  private static final int MAX_RESERVED = 256;

  private static final ArrayDeque<DatagramSocket> RESERVED = new ArrayDeque<>();

  private LoopbackPorts() {}

  /** Reserves a port on which nothing listens, and returns its address. */
  public static synchronized String reserve() {
    return address(
        ThreadLocalRandom.current()
            .ints(HIGHEST - LOWEST, LOWEST, HIGHEST)
            .filter(LoopbackPorts::tryReserve)
            .findFirst()
            .orElseThrow(() -> new IllegalStateException("No loopback port is free")));
  }

  public static String address(int port) {
    return HOST.getHostAddress() + ":" + port;
  }

  /** Whether a node could listen on the port just now. */
  public static boolean isFree(int port) {
    try (ServerSocket _ = new ServerSocket(port, 1, HOST)) {
      return true;
    } catch (IOException inUse) {
      return false;
    }
  }

  /**
   * The reservation comes first, since probing a port that is another's could keep its node out.
   */
  static synchronized boolean tryReserve(int port) {
    DatagramSocket reservation;
    try {
      reservation = new DatagramSocket(port, HOST);
    } catch (BindException reserved) {
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (!isFree(port)) {
      reservation.close();
      return false;
    }
    RESERVED.add(reservation);
    if (RESERVED.size() > MAX_RESERVED) {
      RESERVED.remove().close();
    }
    return true;
  }
}
