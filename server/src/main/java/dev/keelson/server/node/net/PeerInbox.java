package dev.keelson.server.node.net;

import dev.keelson.server.node.loop.AgentRunner;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Carries what other nodes send to the core, in order. Reading, decrypting and decoding it takes a
 * fifth of a leader's thread, so that is done by a runner of its own, which can move to another.
 */
final class PeerInbox {
  /** Past this, the sockets are left unread until the core has caught up. */
  private static final long MAX_WAITING_BYTES = 16 << 20;

  /** Of the reader. */
  final Traffic traffic;

  private final AgentRunner core;
  private final AtomicLong waitingBytes = new AtomicLong();
  private List<Runnable> events = new ArrayList<>();
  private long bytes;

  PeerInbox(Traffic traffic, AgentRunner core) {
    this.traffic = traffic;
    this.core = core;
    traffic.runner.pauseWhile(() -> waitingBytes.get() > MAX_WAITING_BYTES);
  }

  /** Queues an event for the core, from the reader's thread. */
  void add(Runnable event, int length) {
    if (events.isEmpty()) {
      traffic.runner.post(this::handOver);
    }
    events.add(event);
    bytes += length;
  }

  private void handOver() {
    List<Runnable> batch = events;
    long batchBytes = bytes;
    events = new ArrayList<>(batch.size());
    bytes = 0;
    waitingBytes.addAndGet(batchBytes);
    core.submit(
        () -> {
          waitingBytes.addAndGet(-batchBytes);
          batch.forEach(Runnable::run);
        });
  }
}
