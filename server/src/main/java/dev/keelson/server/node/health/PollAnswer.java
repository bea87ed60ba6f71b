package dev.keelson.server.node.health;

import dev.keelson.protocol.NodeStatus;

/** What came back from one address. */
public sealed interface PollAnswer {
  String address();

  record Given(String address, NodeStatus status) implements PollAnswer {}

  record None(String address, String reason) implements PollAnswer {}
}
