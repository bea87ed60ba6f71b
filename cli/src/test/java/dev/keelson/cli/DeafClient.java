package dev.keelson.cli;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.PageQuery;
import dev.keelson.protocol.Request;
import java.io.IOException;
import java.util.List;

/** Asks for a large object and never reads it. Its heartbeats keep its session from expiring. */
final class DeafClient implements AutoCloseable {
  private static final Request HEARTBEAT = Request.Heartbeat.PING;

  private final RawClient client;
  private final Request fetch;

  DeafClient(String address, long id) throws IOException {
    client = new RawClient(address, null);
    PageQuery query = new PageQuery(Ids.page(id), Ids.bit(id), 0, false);
    fetch = new Request.Fetch(client.open(), List.of(query));
    Thread.ofPlatform().daemon().start(this::sendHeartbeats);
  }

  void fetch(int times) throws IOException {
    for (int i = 0; i < times; i++) {
      client.send(fetch);
    }
  }

  /** Waits until the object starts to arrive, which shows that its answer holds credit. */
  void awaitAnswer() throws IOException {
    client.awaitAnswerOf(Limits.BULK_BYTES);
  }

  @Override
  public void close() throws IOException {
    client.close();
  }

  private void sendHeartbeats() {
    try {
      while (true) {
        Thread.sleep(Limits.SESSION_LEASE_MILLIS / 10);
        client.send(HEARTBEAT);
      }
    } catch (IOException | InterruptedException closed) {
      // By the node, or at the end of the test.
    }
  }
}
