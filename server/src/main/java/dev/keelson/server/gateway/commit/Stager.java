package dev.keelson.server.gateway.commit;

import static dev.keelson.server.support.AgentContext.check;

import dev.keelson.protocol.Write;
import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.support.Counter;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.PeerMessage.StageResult;
import dev.keelson.server.wire.PeerMessage.Status;
import dev.keelson.server.wire.Staged;
import dev.keelson.server.wire.Topology;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Sends small staged writes to replicas, no faster than they answer. They go once a majority has
 * room, and a replica that has none gets them by repair. {@link BulkStager} sends the rest.
 */
final class Stager {
  /**
   * A packet costs as much as several commits, so a busy gateway lets its batches gather. They
   * leave when its own node's fsync ends, in the packets that then carry that node's answers, or
   * else this far apart.
   */
  private static final long GATHER_MICROS = 2000;

  /** What being idle saves up, so that a few commits in a row do not wait. */
  private static final int SAVED_FLUSHES = 8;

  private final AgentContext context;

  private final Int2ObjectOpenHashMap<StageOutbox> outboxes = new Int2ObjectOpenHashMap<>();

  /** The commits among the unsent ones that ask the leader ahead. */
  private @Nullable StageRound gathering;

  private boolean hasUnsent;

  /** Whether this node's own replicas have answered in this step. */
  private boolean hasSynced;

  private long dueMicros = Long.MIN_VALUE;

  /** A commit's writes to one shard, and what each of its replicas has said. */
  final class Part {
    private final long identity;
    private final Staged staged;

    private Topology.Placement placement;
    private final long weight;
    private final int[] replicas;
    private final boolean[] sent;
    private final @Nullable Status[] statuses;

    private Part(long identity, Staged staged, Topology.Placement placement) {
      this.identity = identity;
      this.staged = staged;

      this.placement = placement;
      this.weight = staged.weight();
      this.replicas = new int[placement.replicas().size()];
      Arrays.setAll(replicas, placement.replicas()::get);
      this.sent = new boolean[replicas.length];
      this.statuses = new Status[replicas.length];
    }

    int shard() {
      return staged.shard();
    }

    long weight() {
      return weight;
    }

    Staged staged() {
      return staged;
    }

    /** Its replicas, and a node that is becoming one. */
    List<Integer> nodes() {
      return placement.replicasAnd(placement.joining());
    }

    /** Whether these nodes are a majority, without those that have declined. */
    boolean couldBeDurableOn(IntPredicate nodes) {
      int count = 0;
      for (int place = 0; place < replicas.length; place++) {
        boolean willing = statuses[place] == null || statuses[place] == Status.OK;
        count += willing && nodes.test(replicas[place]) ? 1 : 0;
      }
      return count >= placement.majority();
    }

    int placementVersion() {
      return placement.version();
    }

    /**
     * Takes on a placement in which replicas have only restarted. That voids what they had
     * acknowledged, so none may have been asked to yet.
     */
    void passOverRestarts(Topology topology) {
      Topology.Placement present = topology.shards().get(shard());
      if (present.replicas().equals(placement.replicas())
          && present.joining() == placement.joining()) {
        check(count(Status.OK) == 0, "acknowledgements are newer than their placement (I1)");
        placement = present;
      }
    }

    boolean isDurable() {
      return count(Status.OK) >= placement.majority();
    }

    /** Whether a majority of its replicas have lately been quick to take writes. */
    boolean isLikelyDurableSoon() {
      int count = 0;
      for (int node : replicas) {
        count += outbox(node).isPrompt(context.now()) ? 1 : 0;
      }
      return count >= placement.majority();
    }

    /** Whether so many replicas have refused that the rest make no majority. */
    boolean isRefused() {
      return statuses.length - count(Status.DISK_FULL) - count(Status.BUSY) < placement.majority();
    }

    boolean metFullDisk() {
      return count(Status.DISK_FULL) > 0;
    }

    /**
     * Whether it must wait for room. If too few replicas answer at all, waiting would not help.
     *
     * @param isUrgent whether others wait for it, so that it joins even a long queue
     */
    boolean mustWait(boolean isUrgent) {
      long now = context.now();
      int withRoom = 0;
      int busy = 0;
      for (int node : replicas) {
        StageOutbox outbox = outbox(node);
        if (isUrgent ? outbox.isWithinWindow() : !outbox.isFull(now)) {
          withRoom += context.avoids(node) ? 0 : 1;
        } else {
          busy += context.avoids(node) && outbox.isSilent(now) ? 0 : 1;
        }
      }
      return busy > 0 && withRoom < placement.majority();
    }

    void start(@Nullable StageRound round) {
      sendToThoseLacking(round);
      if (placement.joining() != 0) {
        send(placement.joining(), null);
      }
    }

    /** Sends to each replica that was passed over, declined, or may have lost the message. */
    void sendToThoseLacking() {
      sendToThoseLacking(null);
    }

    private void sendToThoseLacking(@Nullable StageRound round) {
      for (int place = 0; place < sent.length; place++) {
        if (!sent[place]) {
          offer(place, round);
        }
      }
    }

    void onResult(int from, Status status) {
      int place = placeOf(from);
      // The pieces that follow a refused one are not ready, which must not hide the reason.
      if (place >= 0
          && statuses[place] != Status.OK
          && (statuses[place] == null || status != Status.NOT_READY)) {
        statuses[place] = status;
        sent[place] = status == Status.OK;
      }
    }

    /** Forgets the node's acknowledgement, since it may come back without its disk. */
    void onLinkDown(int node) {
      int place = placeOf(node);
      if (place >= 0) {
        statuses[place] = null;
        sent[place] = false;
      }
    }

    void unstage(boolean bulk) {
      for (int node : nodes()) {
        sendWithBatches(node, new PeerMessage.Unstage(identity, staged.key(), shard(), bulk));
      }
    }

    /** A replica's feed queues behind these writes, and its own workstations wait for that. */
    private void offer(int place, @Nullable StageRound round) {
      long now = context.now();
      if (outbox(replicas[place]).isBehind(now)
          && couldBeDurableOn(node -> !outbox(node).isBehind(now) && !outbox(node).isSilent(now))) {
        context.count(Counter.STAGES_PASSED_OVER);
        return;
      }
      sent[place] = send(replicas[place], round);

      if (sent[place]) {
        statuses[place] = null;
      }
    }

    private boolean send(int node, @Nullable StageRound round) {
      StageOutbox outbox = outbox(node);
      boolean hasRoom = outbox.isWithinWindow();
      if (hasRoom) {
        outbox.add(identity, staged, weight, round, context.now());
        hasUnsent = true;
      } else {
        context.count(Counter.STAGES_PASSED_OVER);
      }
      return hasRoom;
    }

    private int placeOf(int node) {
      int place = replicas.length - 1;
      while (place >= 0 && replicas[place] != node) {
        place--;
      }
      return place;
    }

    private int count(Status wanted) {
      int count = 0;
      for (Status status : statuses) {
        count += status == wanted ? 1 : 0;
      }
      return count;
    }
  }

  Stager(AgentContext context) {
    this.context = context;
  }

  /** Cuts writes, which ascend by id, into one part for each shard. */
  List<Part> split(long key, long expiryMillis, List<Write> writes, Ledger ledger) {
    List<Part> parts = new ArrayList<>(2);
    for (Staged staged : Staged.split(key, expiryMillis, writes)) {
      parts.add(
          new Part(ledger.identity(), staged, ledger.topology().shards().get(staged.shard())));
    }
    return parts;
  }

  /** Stages a commit's parts, and asks the leader to decide once the replicas confirm them. */
  void startAndAsk(List<Part> parts, int leader, PeerMessage.Decide request) {
    if (gathering != null && (gathering.leader != leader || !gathering.hasRoomFor(parts.size()))) {
      flush();
    }
    StageRound round = gathering != null ? gathering : new StageRound(context.uniqueId(), leader);
    gathering = round;
    hasUnsent = true;
    round.add(request);
    for (Part part : parts) {
      round.takePlace();
      part.start(round);
    }
  }

  /** Sends a message when the next batches leave. */
  void sendWithBatches(int node, PeerMessage message) {
    hasUnsent = true;
    outbox(node).add(message);
  }

  void onResult(int from, StageResult result) {
    outbox(from).onAnswered(result.call(), result.hasDurablePart(), context.now());
    hasSynced |= from == context.node();
  }

  void onLinkDown(int node) {
    outbox(node).clear();
  }

  /** Ends a step. */
  void step() {
    boolean sharesPackets = hasSynced;
    hasSynced = false;
    if (hasUnsent && context.now() >= dueMicros) {
      long present =
          context.now()
              - Math.floorMod(
                  context.now(), GATHER_MICROS); // A node's gateways then share packets.
      dueMicros = Math.max(dueMicros, present - SAVED_FLUSHES * GATHER_MICROS) + GATHER_MICROS;
      flush();
    } else if (hasUnsent && sharesPackets) {
      dueMicros = context.now() + 2 * GATHER_MICROS; // The next fsync should end before that.
      flush();
    } else if (hasUnsent) {
      context.wakeBy(dueMicros);
    }
  }

  void flush() {
    hasUnsent = false;
    if (gathering != null) {
      outbox(gathering.leader).addFirst(gathering.message());
      gathering = null;
    }
    outboxes.values().forEach(StageOutbox::flush);
  }

  void tick() {
    outboxes.values().forEach(outbox -> outbox.forgetLost(context.now()));
  }

  private StageOutbox outbox(int node) {
    StageOutbox known = outboxes.get(node);
    return known != null
        ? known
        : outboxes.computeIfAbsent(node, _ -> new StageOutbox(context, node));
  }
}
