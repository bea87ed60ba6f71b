package dev.keelson.server.host;

import dev.keelson.server.wire.PeerMessage;

/** An agent, as the addressee of nodes' messages. */
public interface PeerReceiver {
  /** The number of the agent as part of which {@link #onMessage} must run. Any thread may ask. */
  int agent();

  void onMessage(int from, PeerMessage message);
}
