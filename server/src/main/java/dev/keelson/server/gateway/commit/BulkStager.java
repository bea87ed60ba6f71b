package dev.keelson.server.gateway.commit;

import dev.keelson.protocol.TxId;
import dev.keelson.server.gateway.commit.Stager.Part;
import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.limits.GatewayLimits;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.support.Counter;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.StagePiece;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Stages bulk commits. Each first gets credit from its replicas' nodes, in the order of their
 * numbers so that no two commits wait for each other. Each node is then sent pieces at its own
 * pace, and the commit goes on once a majority has them. A node that is far behind by then is left
 * out, and repairs itself later. While too many are silent for a majority, the commit takes no
 * credit from the rest.
 */
final class BulkStager {

  private static final long RENEW_MICROS = 200_000;
  private static final long SILENT_MICROS = 1_000_000;

  /** A node that keeps up may lack this much by chance when a majority has it all. */
  private static final long NEARLY_DONE_BYTES = 8 << 20;

  /** For {@link #sealAheadBytes} of a node that has been sent nothing yet. */
  private static final long FIRST_SEAL_AHEAD_BYTES = 256 << 10;

  /** Too few of a shard's replicas have answered since this time. */
  record Outage(int shard, long sinceMicros) {}

  private record Unsent(PeerMessage.Piece message, long weight) {}

  /** The state of one commit's upload to one node. */
  private static final class Target {
    final int node;
    final ArrayDeque<Unsent> unsent = new ArrayDeque<>();
    long creditBytes;
    long unansweredBytes;
    long answeredBytes;
    long firstSentMicros;
    long progressMicros = Long.MIN_VALUE;
    long grantedMicros;
    boolean asked;
    boolean answered;
    boolean granted;
    boolean passed;
    boolean saysBackedUp;
    boolean leftOut;

    Target(int node) {
      this.node = node;
    }
  }

  private final AgentContext context;
  private final LedgerView feed;
  private final StagingTimeout patience;
  private final Set<Upload> uploads = new LinkedHashSet<>();

  /** By node, when it will count as silent unless it answers. Later commits need not wait again. */
  private final Map<Integer, Long> silentAfter = new HashMap<>();

  /**
   * By node, what it takes in a quarter of the life of staged writes, at its last pace. That life
   * begins with the seal, so no more may be on its way ahead of that.
   */
  private final Map<Integer, Long> sealAheadBytes = new HashMap<>();

  BulkStager(AgentContext context, LedgerView feed, StagingTimeout patience) {
    this.patience = patience;
    this.context = context;
    this.feed = feed;
  }

  void tick() {
    List.copyOf(uploads).forEach(Upload::tick);
  }

  void onLinkDown(int node) {
    silentAfter.put(node, Long.MIN_VALUE);
    for (Upload upload : uploads) {
      if (upload.sending && upload.targets.get(node) instanceof Target target) {
        target.leftOut = true;
      }
    }
  }

  /** One commit's upload to its replicas. It must be closed when the commit ends. */
  final class Upload {
    private final long key;
    private final TxId id;
    private final long call = context.openCall(this::onResult);
    private final Runnable onCredit;
    private final Map<Integer, Target> targets = new TreeMap<>();
    private List<Part> parts;
    private boolean sending;
    private boolean isStaged;
    private long expiryMillis = StagePiece.UNSEALED;
    private @Nullable Outage outage;
    private long renewMicros = context.now() + RENEW_MICROS;

    /** Starts to wait for credit. {@code onCredit} runs later, and should call {@link #send}. */
    Upload(long key, TxId id, List<Part> parts, Runnable onCredit) {
      this.id = id;
      this.key = key;
      this.onCredit = onCredit;
      this.parts = parts;
      for (Part part : parts) {
        long weight = part.weight();
        part.nodes()
            .forEach(node -> targets.computeIfAbsent(node, Target::new).creditBytes += weight);
      }
      uploads.add(this);
      ask(targets.values().iterator().next());
    }

    /** The parts may have other replicas by now. Those are sent to without waiting. */
    void send(List<Part> parts) {
      this.parts = parts;
      for (Part part : parts) {
        for (int node : part.nodes()) {
          Target target = targets.computeIfAbsent(node, Target::new);
          if (!target.asked) {
            target.creditBytes = part.weight();
            ask(target);
          }
        }
        StagePiece.cut(part.staged()).forEach(piece -> queue(part, piece));
      }
      sendPieces();
    }

    /** When the staged writes expire. Known before any replica has them whole. */
    long expiryMillis() {
      return expiryMillis;
    }

    /** What keeps it from asking for credit, if anything does. */
    @Nullable Outage outage() {
      return outage;
    }

    /** Whether some replica has lately made a piece durable, or one is on its way there. */
    boolean hasMovedWithin(long micros) {
      return (expiryMillis == StagePiece.UNSEALED || feed.ledger().timeMillis() < expiryMillis)
          && targets.values().stream()
              .anyMatch(target -> !target.leftOut && !isIdleFor(target, micros));
    }

    /** Whether pieces are queued on a link that moves bytes. */
    boolean isStillArriving() {
      return targets.values().stream()
          .anyMatch(
              target -> target.unansweredBytes > 0 && context.linkNow(target.node) < context.now());
    }

    /** Whether that node is sent no more, since its link broke. */
    boolean leavesOut(int node) {
      return targets.get(node) instanceof Target target && target.leftOut;
    }

    /** It may now wait for a reservation whose holder needs the credit. */
    void onStaged() {
      isStaged = true;
      renew();
    }

    /** It has committed. Sends the rest to those for which that is cheaper than a repair. */
    void finish() {
      for (Target target : targets.values()) {
        long rest = target.unsent.stream().mapToLong(Unsent::weight).sum();
        boolean keepsUp = !isSilent(target.node) && !isBackedUp(target);
        if (target.leftOut
            || rest > Math.max(target.creditBytes / 2, keepsUp ? NEARLY_DONE_BYTES : 0)) {
          context.count(Counter.STAGES_PASSED_OVER);
        } else {
          sendWithin(target, Long.MAX_VALUE);
        }
      }
    }

    void close() {
      uploads.remove(this);
      context.closeCall(call);
      targets.values().forEach(this::withdraw);
    }

    private void tick() {
      if (context.now() >= renewMicros) {
        renew();
      }
      advance();
    }

    private void renew() {
      renewMicros = context.now() + RENEW_MICROS;
      targets.values().stream().filter(target -> target.asked).forEach(this::ask);
    }

    private void onResult(int from, PeerMessage.Result result) {
      silentAfter.remove(from);
      if (targets.get(from) instanceof Target target) {
        if (result instanceof PeerMessage.CreditResult credit) {
          target.grantedMicros = target.granted ? target.grantedMicros : context.now();
          target.granted |= target.asked && credit.granted();
          target.answered = true;
          target.saysBackedUp = credit.backedUp();
        } else if (result instanceof PeerMessage.PieceResult piece) {
          target.unansweredBytes -= piece.weight();
          target.answeredBytes += piece.weight();
          target.progressMicros = context.now();
          notePace(target);
        }
        advance();
      }
    }

    private void notePace(Target target) {
      long tookMillis = (context.now() - target.firstSentMicros) / 1000 + 1;
      long bytes = target.answeredBytes * (GatewayLimits.STAGE_LIFE_MILLIS / 4) / tookMillis;
      sealAheadBytes.put(target.node, Math.clamp(bytes, 1, GatewayLimits.BULK_STAGE_WINDOW_BYTES));
    }

    private boolean isReadyForSeal(Target target) {
      return target.unsent.isEmpty()
          && target.unansweredBytes
              < sealAheadBytes.getOrDefault(target.node, FIRST_SEAL_AHEAD_BYTES);
    }

    private void advance() {
      if (sending) {
        sendPieces();
        return;
      } else if (waitsOutOutage()) {
        return;
      }
      for (Target target : targets.values()) {
        if (!target.asked) {
          ask(target);
        }
        // Once passed, a node is not waited for again, since that would break the order.
        if (!target.granted && !target.passed) {
          target.passed = isSilent(target.node) || mayPass(target);
          if (!target.passed) {
            return;
          } else if (targets.values().stream().anyMatch(this::hasIdleCredit)) {
            queueAgain();
            return;
          }
        }
      }
      sending = true;
      onCredit.run();
    }

    private boolean hasIdleCredit(Target target) {
      return target.granted && context.now() > target.grantedMicros + RENEW_MICROS;
    }

    /**
     * A node does not count credit that lies idle, and has granted more. So all commits that waited
     * for the node that is now passed would otherwise go at once.
     */
    private void queueAgain() {
      for (Target target : targets.values()) {
        boolean wasPassed = target.passed;
        withdraw(target);
        target.passed = wasPassed;
      }
      advance();
    }

    /** In an outage it asks only the silent, to hear of their return. Then it begins anew. */
    private boolean waitsOutOutage() {
      for (Part part : parts) {
        if (!part.couldBeDurableOn(node -> !isSilent(node))) {
          outage = outage != null ? outage : new Outage(part.shard(), context.now());
          for (Target target : targets.values()) {
            if (!isSilent(target.node)) {
              withdraw(target);
            } else if (!target.asked) {
              ask(target);
            }
          }
          return true;
        }
      }
      if (outage != null) {
        outage = null;
        targets.values().forEach(this::withdraw);
      }
      return false;
    }

    private void withdraw(Target target) {
      if (target.asked) {
        request(target, 0);
      }
      target.asked = false;
      target.granted = false;
      target.passed = false;
    }

    /** Links may be backed up in turn, and a commit must still have a majority's credit. */
    private boolean mayPass(Target target) {
      return (isSpared(target) || isSlowBesideMajority(target))
          && couldBeDurableOn(
              other -> other.node != target.node && (other.granted || !other.passed));
    }

    /** One that has not answered may be cut off, and pieces would only pile up on its link. */
    private boolean isSlowBesideMajority(Target target) {
      return target.answered
          && context.avoids(target.node)
          && couldBeDurableOn(other -> !context.avoids(other.node) && !isSilent(other.node));
    }

    private void ask(Target target) {
      target.asked = true;
      silentAfter.putIfAbsent(target.node, context.now() + SILENT_MICROS);
      request(target, target.creditBytes);
    }

    private void request(Target target, long bytes) {
      context.send(target.node, new PeerMessage.StageCredit(call, key, id, bytes, isStaged));
    }

    private boolean isSilent(int node) {
      return context.linkNow(node) > silentAfter.getOrDefault(node, Long.MAX_VALUE);
    }

    private boolean isBackedUp(Target target) {
      return target.saysBackedUp || context.isBackedUp(target.node);
    }

    private boolean isIdleFor(Target target, long micros) {
      return context.linkNow(target.node) > target.progressMicros + micros;
    }

    /** Whether its link is backed up, and the commit can do without it. */
    private boolean isSpared(Target target) {
      return isBackedUp(target)
          && couldBeDurableOn(
              other ->
                  !isBackedUp(other)
                      && !isSilent(other.node)
                      && !(other.unansweredBytes > 0 && isIdleFor(other, SILENT_MICROS)));
    }

    private boolean couldBeDurableOn(Predicate<Target> which) {
      IntPredicate nodes =
          node ->
              targets.get(node) instanceof Target target && !target.leftOut && which.test(target);
      return parts.stream().allMatch(part -> part.couldBeDurableOn(nodes));
    }

    private void queue(Part part, StagePiece piece) {
      Unsent unsent =
          new Unsent(new PeerMessage.Piece(feed.identity(), call, piece), piece.staged().weight());
      part.nodes().forEach(node -> Objects.requireNonNull(targets.get(node)).unsent.add(unsent));
    }

    private void sendPieces() {
      for (Target target : targets.values()) {
        if (!target.leftOut && !isSilent(target.node) && !isSpared(target)) {
          sendWithin(target, GatewayLimits.BULK_STAGE_WINDOW_BYTES);
        }
      }
      if (expiryMillis == StagePiece.UNSEALED && couldBeDurableOn(this::isReadyForSeal)) {
        expiryMillis = feed.ledger().timeMillis() + patience.lifeMillis();
        parts.forEach(part -> part.passOverRestarts(feed.ledger().topology()));
        parts.forEach(part -> queue(part, StagePiece.seal(part.staged(), expiryMillis)));
        sendPieces();
      }
    }

    private void sendWithin(Target target, long windowBytes) {
      while (target.unansweredBytes < windowBytes && target.unsent.poll() instanceof Unsent next) {
        if (target.unansweredBytes == 0) {
          target.progressMicros = context.now();
          target.firstSentMicros =
              target.answeredBytes == 0 ? context.now() : target.firstSentMicros;
        }
        target.unansweredBytes += next.weight;
        context.send(target.node, next.message);
      }
    }
  }
}
