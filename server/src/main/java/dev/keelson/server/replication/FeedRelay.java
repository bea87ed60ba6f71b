package dev.keelson.server.replication;

import dev.keelson.server.support.CoreContext;
import dev.keelson.server.wire.PeerMessage.Append;
import dev.keelson.server.wire.PeerMessage.Relay;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps the copies of the feed that a leader sends from growing with the cluster. The learners fall
 * into a fixed number of groups by their ids. When several of a group are due the same message, it
 * goes to one of them, which passes it on. They still answer the leader themselves, so one that
 * misses a message is caught up directly, like any other follower.
 */
final class FeedRelay {
  static final int GROUPS = 16;

  /** Within one step and one term, these name a message. */
  private record Key(int group, long previousIndex, int entries) {}

  private record Parcel(Append append, List<Integer> nodes) {}

  private final CoreContext context;
  private final Map<Key, Parcel> parcels = new LinkedHashMap<>();

  /** By group, the last relay. Changing it could let later messages overtake earlier ones. */
  private final int[] relays = new int[GROUPS + 1];

  FeedRelay(CoreContext context) {
    this.context = context;
  }

  /** Passes on a message that this node has been sent for its group. */
  static void passOn(CoreContext context, Relay relay) {
    Relay last =
        new Relay(relay.identity(), relay.term(), relay.leader(), List.of(), relay.append());
    relay.onward().forEach(node -> context.send(node, last));
  }

  /** The message leaves with the next {@link #flush}. The second site is a group of its own. */
  void add(int node, boolean isMirror, Append append) {
    Key key =
        new Key(isMirror ? GROUPS : node % GROUPS, append.previousIndex(), append.entries().size());
    parcels.computeIfAbsent(key, _ -> new Parcel(append, new ArrayList<>())).nodes.add(node);
  }

  void flush() {
    if (!parcels.isEmpty()) {
      parcels.forEach((key, parcel) -> send(key.group, parcel.append, parcel.nodes));
      parcels.clear();
    }
  }

  private void send(int group, Append append, List<Integer> nodes) {
    if (nodes.size() == 1) {
      context.send(nodes.getFirst(), append);
      return;
    }
    relays[group] = nodes.remove(/* index */ Math.max(0, nodes.indexOf(relays[group])));
    context.send(
        relays[group], new Relay(append.identity(), append.term(), context.node(), nodes, append));
  }
}
