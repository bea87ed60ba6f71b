package dev.keelson.server.replication;

import dev.keelson.server.limits.RaftLimits;
import dev.keelson.server.support.CoreContext;
import dev.keelson.server.support.Counter;
import dev.keelson.server.wire.LogSnapshot;
import dev.keelson.server.wire.PeerMessage.Install;
import dev.keelson.server.wire.PeerMessage.Installing;
import dev.keelson.server.wire.SnapshotPiece;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends a leader's snapshots to the nodes that are behind its log. Another thread encodes the
 * state, once for all nodes that need it at the same time. Each node is sent a window of pieces
 * ahead of what it has confirmed, and after a silence they are sent again from there.
 */
final class SnapshotSender {
  private static final long RESEND_MICROS = 2_000_000;
  private static final long GIVE_UP_MICROS = 10_000_000;

  private static final class Transfer {
    final LogSnapshot snapshot;

    /** The bytes that the node has received. It falls if the node restarts. */
    int confirmed;

    /** The offset of the next piece to send, or -1 after the last. */
    int next;

    /** When {@link #confirmed} last changed, or the transfer began. */
    long progressMicros;

    /** When the pieces after {@link #confirmed} are sent again. */
    long resendMicros;

    Transfer(LogSnapshot snapshot, long now) {
      this.snapshot = snapshot;
      onProgress(now);
    }

    void onProgress(long now) {
      progressMicros = now;
      resendMicros = now + RESEND_MICROS;
    }
  }

  private final CoreContext context;
  private final RaftLog log;
  private final long identity;
  private final Supplier<Supplier<LogSnapshot>> capture;
  private final Map<Integer, Transfer> transfers = new TreeMap<>();
  private final Set<Integer> awaitingEncoding = new TreeSet<>();

  /** {@code capture} takes the applied state, to be encoded later on any thread. */
  SnapshotSender(
      CoreContext context, RaftLog log, long identity, Supplier<Supplier<LogSnapshot>> capture) {
    this.context = context;
    this.log = log;
    this.identity = identity;
    this.capture = capture;
  }

  /** Starts to send the node a snapshot, unless one is on its way. */
  void start(int node) {
    if (transfers.containsKey(node)) {
      return;
    }
    if (usableSnapshot() instanceof LogSnapshot snapshot) {
      begin(node, snapshot);
      return;
    }
    if (awaitingEncoding.isEmpty()) {
      context.host().read(capture.get(), this::onEncoded);
    }
    awaitingEncoding.add(node);
  }

  /** The size of the largest snapshot on its way, or 0. */
  int largestBytes() {
    return transfers.values().stream().mapToInt(t -> t.snapshot.state().length).max().orElse(0);
  }

  void onInstalling(int node, Installing reply) {
    Transfer transfer = transfers.get(node);
    if (transfer == null || transfer.snapshot.index() != reply.index()) {
      return;
    }
    if (reply.received() == transfer.snapshot.state().length) {
      transfers.remove(node);
    } else if (reply.received() != transfer.confirmed) {
      if (reply.received() < transfer.confirmed) {
        transfer.next = reply.received(); // The node has restarted.
      }
      transfer.confirmed = reply.received();
      transfer.onProgress(context.now());
    }
  }

  /** Sends the pieces that are due. */
  void flush() {
    if (!transfers.isEmpty()) {
      transfers
          .entrySet()
          .removeIf(
              t -> context.linkNow(t.getKey()) > t.getValue().progressMicros + GIVE_UP_MICROS);
      transfers.forEach(this::send);
    }
  }

  private void send(int node, Transfer transfer) {
    if (context.linkNow(node) >= transfer.resendMicros) {
      transfer.resendMicros = context.now() + RESEND_MICROS;
      transfer.next = transfer.confirmed;
    }
    while (transfer.next >= 0
        && transfer.next - transfer.confirmed < RaftLimits.SNAPSHOT_WINDOW_BYTES) {
      SnapshotPiece piece = SnapshotPiece.of(transfer.snapshot, transfer.next);
      context.send(node, new Install(identity, log.term(), piece));
      transfer.next = piece.end() < piece.length() ? piece.end() : -1;
    }
  }

  /** One that is being sent, and from which the log still goes on. */
  private @Nullable LogSnapshot usableSnapshot() {
    return transfers.values().stream()
        .map(transfer -> transfer.snapshot)
        .filter(snapshot -> snapshot.index() >= log.baseIndex())
        .findFirst()
        .orElse(null);
  }

  private void onEncoded(LogSnapshot snapshot) {
    awaitingEncoding.forEach(node -> begin(node, snapshot));
    awaitingEncoding.clear();
  }

  private void begin(int node, LogSnapshot snapshot) {
    transfers.put(node, new Transfer(snapshot, context.now()));
    context.count(Counter.SNAPSHOTS_SENT);
  }
}
