package dev.keelson.server.core;

import dev.keelson.protocol.Request;
import dev.keelson.server.support.CoreContext;
import dev.keelson.server.wire.Topology;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Tells the host where the nodes are: where the log says, unless an operator knows better. */
final class AddressBook {
  private final CoreContext context;

  /** By node, an address from the operator. It counts until the log has the same. */
  private final Map<Integer, String> introduced = new TreeMap<>();

  AddressBook(CoreContext context) {
    this.context = context;
  }

  void follow(Topology topology) {
    for (Topology.Node node : topology.everyNode()) {
      introduced.remove(node.id(), node.address());
      context.host().locate(node.id(), introduced.getOrDefault(node.id(), node.address()));
    }
  }

  void introduce(List<Request.Admin.Address> nodes, Topology topology) {
    nodes.forEach(node -> introduced.put(node.node(), node.address()));
    introduced.forEach(context.host()::locate);
    topology.everyNode().forEach(node -> introduced.remove(node.id(), node.address()));
  }
}
