package dev.keelson.server.node.net;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Bounds the memory in clients' partly received frames. A large frame claims its whole length when
 * it begins. If that much is not free, its client is not read from until its turn comes. Small
 * frames and the starts of waiting ones share a second budget, which drops the oldest when full.
 */
final class FrameBudget {
  /** Smaller frames need no claim. */
  static final int FREE_BYTES = 64 << 10;

  /** While others wait, a frame must grow by this much between sweeps or lose its connection. */
  private static final int SWEEP_PROGRESS_BYTES = 128 << 10;

  private static final class Claim {
    final int length;

    /** Starts with one sweep's credit, since the first comes at any time. */
    long progressBytes = SWEEP_PROGRESS_BYTES;

    Claim(int length) {
      this.length = length;
    }
  }

  private final Map<ClientConnection, Claim> granted = new HashMap<>();
  private final LinkedHashMap<ClientConnection, Claim> waiting = new LinkedHashMap<>();
  private final LinkedHashMap<ClientConnection, Integer> unclaimed = new LinkedHashMap<>();
  private long freeBytes;
  private long freeUnclaimedBytes;

  FrameBudget(long claimedBytes, long unclaimedBytes) {
    freeBytes = claimedBytes;
    freeUnclaimedBytes = unclaimedBytes;
  }

  int waitingCount() {
    return waiting.size();
  }

  /** More of a frame has come, but not all. */
  void onInput(ClientConnection client, int frameLength, int bytes) {
    if (frameLength > FREE_BYTES) {
      claim(client, frameLength, bytes);
    }
    setUnclaimed(client, granted.containsKey(client) ? 0 : client.bufferedBytes());
    while (freeUnclaimedBytes < 0) {
      unclaimed
          .firstEntry()
          .getKey()
          .drop("too many requests are unfinished, and its is the oldest");
    }
  }

  private void setUnclaimed(ClientConnection client, int bytes) {
    Integer before = bytes == 0 ? unclaimed.remove(client) : unclaimed.put(client, bytes);
    freeUnclaimedBytes += (before == null ? 0 : before) - bytes;
  }

  private void claim(ClientConnection client, int frameLength, int bytes) {
    Claim claim = granted.get(client);
    if (claim != null) {
      claim.progressBytes += bytes;
    } else if (waiting.putIfAbsent(client, new Claim(frameLength)) == null) {
      grant();
      client.channel.config().setAutoRead(granted.containsKey(client));
    }
  }

  /** The client's frame is complete, or its connection has ended. */
  void release(ClientConnection client) {
    setUnclaimed(client, 0);
    Claim claim = granted.remove(client);
    if (claim != null) {
      freeBytes += claim.length;
    } else if (waiting.remove(client) != null) {
      client.channel.config().setAutoRead(true);
    }
    grant();
  }

  /** Keeps the sessions of those who wait alive, and drops those who hold them up. */
  void sweep() {
    waiting.keySet().forEach(ClientConnection::reportProgress);
    List<ClientConnection> stalled = new ArrayList<>();
    granted.forEach(
        (client, claim) -> {
          if (claim.progressBytes < SWEEP_PROGRESS_BYTES && !waiting.isEmpty()) {
            stalled.add(client);
          }
          claim.progressBytes = 0;
        });
    stalled.forEach(client -> client.drop("its large request stalled while others were waiting"));
  }

  private void grant() {
    while (!waiting.isEmpty() && waiting.firstEntry().getValue().length <= freeBytes) {
      Map.Entry<ClientConnection, Claim> next = waiting.pollFirstEntry();
      freeBytes -= next.getValue().length;
      granted.put(next.getKey(), next.getValue());
      next.getKey().channel.config().setAutoRead(true);
    }
  }
}
