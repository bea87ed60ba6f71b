package dev.keelson.server.node.net;

import dev.keelson.server.host.PeerSender;
import dev.keelson.server.wire.PeerMessage;
import java.util.ArrayList;
import java.util.List;

/** Carries one agent's messages to the runners that encode, encrypt and send them, in order. */
final class PeerOutbox implements PeerSender {
  /** A message, and the node that it is for. */
  record Letter(int node, PeerMessage message) {}

  private final List<Peers> groups;

  /** For each group, what the agent has sent since the last hand-over. */
  private final List<List<Letter>> letters = new ArrayList<>();

  PeerOutbox(List<Peers> groups) {
    this.groups = groups;
    groups.forEach(_ -> letters.add(new ArrayList<>()));
  }

  @Override
  public void send(int node, PeerMessage message) {
    Peers.of(node, letters).add(new Letter(node, message));
  }

  void handOver() {
    for (int i = 0; i < groups.size(); i++) {
      if (!letters.get(i).isEmpty()) {
        groups.get(i).submit(letters.set(i, new ArrayList<>()));
      }
    }
  }
}
