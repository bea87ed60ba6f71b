package dev.keelson.server.gateway.commit;

import dev.keelson.protocol.Reply;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.support.Counter;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** Counts the commits that lose, and collects their objects for the node's status. */
final class Conflicts {
  private static final int MAX_REPORTED = 1 << 12;

  private final AgentContext context;
  private final LongArrayList ids = new LongArrayList();

  Conflicts(AgentContext context) {
    this.context = context;
  }

  void onReply(Reply reply) {
    if (reply instanceof Reply.Conflict || reply instanceof Reply.MustReserve) {
      context.count(Counter.CONFLICTS);
    }
    if (reply instanceof Reply.Conflict conflict && ids.size() < MAX_REPORTED) {
      conflict.newer().forEach(newer -> ids.add(newer.id()));
    }
  }

  long[] take() {
    long[] taken = ids.toLongArray();
    ids.clear();
    return taken;
  }
}
