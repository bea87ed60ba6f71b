package dev.keelson.server.node;

import dev.keelson.protocol.NodeStatus.Measure;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.server.host.Gauge;
import dev.keelson.server.host.Predecessors;
import dev.keelson.server.node.loop.Background;
import dev.keelson.server.node.net.Addresses;
import dev.keelson.server.node.net.Network;
import dev.keelson.server.node.net.StatusCall;
import java.io.EOFException;
import java.io.IOException;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.net.UnknownHostException;
import java.security.Security;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Retires the nodes that come back after a promotion has taken them to be gone. They know nothing
 * of the promoted database, so it keeps calling their addresses. Whatever else answers there is
 * left alone: a node must have a certificate of this authority, and the identity of a database that
 * was declared gone.
 */
final class PredecessorWatch {
  /** How long a restarted node leaves for such a call, before it stands for election. */
  static final Duration TIME_TO_BE_CALLED = Duration.ofSeconds(2);

  private static final Logger LOG = LoggerFactory.getLogger(PredecessorWatch.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final Duration PAUSE = TIME_TO_BE_CALLED.dividedBy(8);

  /**
   * How many calls to one address may be under way. No call waits for the one before, which hangs
   * for seconds if the machine was off when it began.
   */
  private static final int MOST_CALLS = 32;

  // An address where something else has answered so often in a row is called less often,
  // but still in time for a node that starts there next.
  private static final int MOST_OTHER_ANSWERS = 100;
  private static final Duration LONG_PAUSE = TIME_TO_BE_CALLED.dividedBy(2);

  /** What a call has met at an address. */
  private enum Found {
    NOBODY,
    OTHER,
    RETIRED,
    REFUSING
  }

  private final Network.Settings port;

  /** By address. */
  private final Map<String, Thread> callers = new HashMap<>();

  /** The addresses where a predecessor's node ran at the last call, and did not retire. */
  private final Set<String> refusing = ConcurrentHashMap.newKeySet();

  private volatile Predecessors current = Predecessors.NONE;
  private boolean stopped;

  PredecessorWatch(Network.Settings port) {
    this.port = port;
  }

  /**
   * The JVM remembers a name's address for 30 s, and for 10 s that it had none. A node whose name
   * comes back with it would commit meanwhile. Call this before the process looks up any name.
   */
  static void shortenLookupCaching() {
    String seconds = Long.toString(TIME_TO_BE_CALLED.toSeconds() / 2);
    Security.setProperty("networkaddress.cache.ttl", seconds);
    Security.setProperty("networkaddress.cache.negative.ttl", seconds);
  }

  void update(Predecessors predecessors) {
    if (!predecessors.equals(current)) {
      current = predecessors;
      predecessors.addresses().forEach(this::watch);
    }
  }

  List<Measure> gauges(boolean keyNamesNoDatabase) {
    return List.of(
        Gauge.CANNOT_RETIRE.of(keyNamesNoDatabase && !current.databases().isEmpty() ? 1 : 0),
        Gauge.UNRETIRED_NODES.of(refusing.size()));
  }

  synchronized void stop() {
    stopped = true;
    callers.values().forEach(Thread::interrupt);
  }

  private synchronized void watch(String address) {
    if (!stopped && Addresses.isValid(address)) {
      callers.computeIfAbsent(address, _ -> Background.start(() -> keepCalling(address)));
    }
  }

  private void keepCalling(String address) {
    Deque<Thread> calls = new ArrayDeque<>();
    AtomicLong otherAnswers = new AtomicLong();
    try {
      while (true) {
        calls.removeIf(call -> !call.isAlive());
        if (calls.size() == MOST_CALLS) {
          calls.removeFirst().interrupt();
        }
        calls.addLast(
            Background.start(
                () -> {
                  Found found = call(address, current);
                  if (found != Found.REFUSING) {
                    refusing.remove(address);
                  }
                  boolean isOther = found == Found.OTHER || found == Found.REFUSING;
                  otherAnswers.updateAndGet(before -> isOther ? before + 1 : 0);
                }));
        Thread.sleep(otherAnswers.get() < MOST_OTHER_ANSWERS ? PAUSE : LONG_PAUSE);
      }
    } catch (InterruptedException stopped) {
      calls.forEach(Thread::interrupt);
    }
  }

  /** Retires a predecessor's node if one is there. */
  private Found call(String address, Predecessors predecessors) {
    if (predecessors.databases().isEmpty() || predecessors.ownAddresses().contains(address)) {
      return Found.NOBODY;
    }
    try {
      // One connection for both calls, since a restarted node waits only so long.
      return StatusCall.connect(
          port, address, TIMEOUT, connection -> retire(connection, address, predecessors));
    } catch (SocketException
        | EOFException
        | SocketTimeoutException
        | UnknownHostException nobody) {
      return Found.NOBODY;
    } catch (IOException other) {
      // A forwarder with nobody behind it hangs up during the handshake.
      return other.getCause() instanceof EOFException || other.getCause() instanceof SocketException
          ? Found.NOBODY
          : Found.OTHER;
    }
  }

  private Found retire(StatusCall connection, String address, Predecessors predecessors)
      throws IOException {
    Reply.OwnLog node = connection.ask(new Request.Admin.DescribeOwn(), Reply.OwnLog.class);
    if (node.rehearsal() || !predecessors.databases().contains(node.identity())) {
      return Found.OTHER;
    }
    node.members().forEach(member -> watch(member.address()));
    Reply reply =
        connection.ask(
            new Request.Admin.Retire(node.identity(), predecessors.successor(), Long.MAX_VALUE, 0),
            Reply.class);
    if (reply instanceof Reply.Refused refusal) {
      if (refusing.add(address)) {
        LOG.error(
            "Node {} of a replaced database runs at {}, and refuses to retire: {}. Stop it for good",
            node.node(),
            address,
            refusal.message());
      }
      return Found.REFUSING;
    }
    LOG.warn(
        "Retired node {} of a replaced database, which ran at {} with commits up to {}. `keelson salvage` can read its folder",
        node.node(),
        address,
        node.commitNumber());
    return Found.RETIRED;
  }
}
