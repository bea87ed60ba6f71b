package dev.keelson.server.replication;

import dev.keelson.server.limits.RaftLimits;
import dev.keelson.server.support.CoreContext;
import dev.keelson.server.wire.PeerMessage.Append;
import dev.keelson.server.wire.PeerMessage.Relay;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps the copies of the feed that a leader sends from growing with the cluster. The learners fall
 * into a fixed number of groups by their ids, and this is one. Its messages go to one member, which
 * passes them on. The members still answer the leader themselves, so one that misses a message is
 * caught up directly, like any other follower.
 *
 * <p>A member stays one however slow or late it is. If the cause is the leader's own full link, any
 * further copy would make all later still.
 *
 * <p>Each round of the leader calls {@link #take} for the candidates, {@link #begin}, {@link #send}
 * and {@link #end}.
 */
final class FeedRelay extends Cursor {
  static final int GROUPS = 16;

  /** A member that has not answered for this long may have lost its relay. */
  private static final long SILENT_MICROS = 150_000;

  /** Sends a member a heartbeat directly, which it rejects if its log ends before an index. */
  interface Pinger {
    void ping(int node, Progress progress, long previousIndex);
  }

  private final CoreContext context;
  private final Map<Integer, Progress> members = new LinkedHashMap<>();

  /** Changing it may let later messages overtake earlier ones. */
  private int relay;

  FeedRelay(CoreContext context) {
    this.context = context;
    next = Long.MAX_VALUE;
  }

  /** Passes on a message that this node has been sent for its group. */
  static void passOn(CoreContext context, Relay relay) {
    Relay last =
        new Relay(relay.identity(), relay.term(), relay.leader(), List.of(), relay.append());
    relay.onward().forEach(node -> context.send(node, last));
  }

  /** Makes a node a member for this round, unless it is behind the group or cannot keep up. */
  boolean take(int node, Progress progress, RaftLog log) {
    boolean takes =
        progress.next >= next
            && log.weightBetween(progress.match, progress.next - 1)
                < 2 * RaftLimits.APPEND_WINDOW_BYTES;
    if (takes) {
      members.put(node, progress);
    }
    return takes;
  }

  /** Returns whether it has members. If not, it takes those next time that are up to date now. */
  boolean begin(long commitIndex) {
    if (members.isEmpty()) {
      next = commitIndex + 1;
      return false;
    }
    next = Long.MAX_VALUE;
    for (Progress member : members.values()) {
      next = Math.min(next, member.next);
    }
    if (!members.containsKey(relay) || flawsOf(relay) > 0) {
      int best =
          members.keySet().stream().min(Comparator.comparingInt(this::flawsOf)).orElseThrow();
      if (!members.containsKey(relay) || flawsOf(best) < flawsOf(relay)) {
        relay = best;
        heartbeatMicros = Long.MIN_VALUE;
      }
    }
    return true;
  }

  /** The group goes at the pace of its quickest member. */
  long bestMatch() {
    long best = 0;
    for (Progress member : members.values()) {
      best = Math.max(best, member.match);
    }
    return best;
  }

  void send(Append append) {
    List<Integer> onward = members.keySet().stream().filter(node -> node != relay).toList();
    context.send(
        relay,
        onward.isEmpty()
            ? append
            : new Relay(append.identity(), append.term(), context.node(), onward, append));
  }

  /**
   * Pings the silent members. One that answers shows that its relay has failed. A ping overtakes
   * what is relayed, so it asks for nothing new, unless nothing has arrived since the last.
   */
  void end(Pinger pinger) {
    long now = context.now();
    members.forEach(
        (node, member) -> {
          member.next = Math.max(member.next, next);
          if (isSilent(member) && now >= member.pingedMicros + RaftLimits.HEARTBEAT_MICROS) {
            boolean isCutOff =
                member.heardMicros >= member.pingedMicros && member.match == member.pingedMatch;
            member.pingedMicros = now;
            member.pingedMatch = member.match;
            pinger.ping(node, member, isCutOff ? member.next - 1 : member.match);
          }
        });
    members.clear();
  }

  private int flawsOf(int node) {
    return (members.get(node) instanceof Progress member && isSilent(member) ? 2 : 0)
        + (context.avoids(node) ? 1 : 0);
  }

  private boolean isSilent(Progress member) {
    return member.heardMicros <= context.now() - SILENT_MICROS;
  }
}
