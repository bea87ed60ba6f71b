package dev.keelson.server.gateway;

import dev.keelson.protocol.TxId;
import dev.keelson.server.gateway.Stager.Part;
import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.limits.GatewayLimits;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.support.Counter;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.StagePiece;
import dev.keelson.server.wire.Staged;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Stages bulk commits. Each first gets credit from its replicas' nodes, in the order of their
 * numbers so that no two commits wait for each other. It is then sent in pieces, at the pace of the
 * slowest replica that is answering. A node that is silent is left out, and repairs itself later.
 */
final class BulkStager {
  /** The pieces that one commit may have on their way to one node's disk. */
  private static final long WINDOW_BYTES = 2 << 20;

  private static final long RENEW_MICROS = 200_000;
  private static final long SILENT_MICROS = 1_000_000;

  private record Unsent(Part part, StagePiece piece, long weight) {}

  /** The state of one commit's upload to one node. */
  private static final class Target {
    final int node;
    long creditBytes;
    long unansweredBytes;
    long progressMicros;
    boolean asked;
    boolean granted;
    boolean leftOut;

    Target(int node) {
      this.node = node;
    }
  }

  private final AgentContext context;
  private final LedgerView feed;
  private final Set<Upload> uploads = new LinkedHashSet<>();

  /** By node, when it will count as silent unless it answers. Later commits need not wait again. */
  private final Map<Integer, Long> silentAfter = new HashMap<>();

  BulkStager(AgentContext context, LedgerView feed) {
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
    private final ArrayDeque<Unsent> unsent = new ArrayDeque<>();
    private boolean sending;
    private long renewMicros = context.now() + RENEW_MICROS;

    /** Starts to wait for credit. {@code onCredit} runs later, and should call {@link #send}. */
    Upload(long key, TxId id, List<Part> parts, Runnable onCredit) {
      this.id = id;
      this.key = key;
      this.onCredit = onCredit;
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
      for (Part part : parts) {
        for (StagePiece piece : StagePiece.cut(part.staged())) {
          unsent.add(new Unsent(part, piece, piece.staged().weight()));
        }
        for (int node : part.nodes()) {
          Target target = targets.computeIfAbsent(node, Target::new);
          if (!target.asked) {
            target.creditBytes = part.weight();
            ask(target);
          }
        }
      }
      sendPieces();
    }

    /** Whether some replica has lately made a piece durable. */
    boolean isMoving() {
      long since = context.now() - GatewayLimits.STAGING_MICROS;
      return targets.values().stream().anyMatch(target -> target.progressMicros > since);
    }

    void close() {
      uploads.remove(this);
      context.closeCall(call);
      targets.values().stream()
          .filter(target -> target.asked)
          .forEach(target -> request(target, 0));
    }

    private void tick() {
      if (context.now() >= renewMicros) {
        renewMicros = context.now() + RENEW_MICROS;
        targets.values().stream().filter(target -> target.asked).forEach(this::ask);
      }
      advance();
    }

    private void onResult(int from, PeerMessage.Result result) {
      silentAfter.remove(from);
      if (targets.get(from) instanceof Target target) {
        if (result instanceof PeerMessage.CreditResult credit) {
          target.granted |= credit.granted();
        } else if (result instanceof PeerMessage.PieceResult piece) {
          target.unansweredBytes -= piece.weight();
          target.progressMicros = context.now();
        }
        advance();
      }
    }

    private void advance() {
      if (sending) {
        sendPieces();
        return;
      }
      for (Target target : targets.values()) {
        if (!target.asked) {
          ask(target);
        }
        // Once passed, a node is not waited for again, since that would break the order.
        target.granted |= isSilent(target.node);
        if (!target.granted) {
          return;
        }
      }
      sending = true;
      onCredit.run();
    }

    private void ask(Target target) {
      target.asked = true;
      silentAfter.putIfAbsent(target.node, context.now() + SILENT_MICROS);
      request(target, target.creditBytes);
    }

    private void request(Target target, long bytes) {
      context.send(target.node, new PeerMessage.StageCredit(call, key, id, bytes));
    }

    private boolean isSilent(int node) {
      return context.now() > silentAfter.getOrDefault(node, Long.MAX_VALUE);
    }

    private void sendPieces() {
      while (unsent.peek() instanceof Unsent next) {
        List<Target> ready = new ArrayList<>();
        List<Target> stalled = new ArrayList<>();
        for (int node : next.part.nodes()) {
          if (targets.get(node) instanceof Target target && !target.leftOut) {
            if (target.unansweredBytes < WINDOW_BYTES) {
              ready.add(target);
            } else if (isStalled(target)) {
              stalled.add(target);
            } else {
              return;
            }
          }
        }
        if (!stalled.isEmpty() && !next.part.isMajority(ready.stream().map(each -> each.node))) {
          return;
        }
        stalled.forEach(target -> target.leftOut = true);
        context.count(Counter.STAGES_PASSED_OVER, stalled.size());
        sendPiece(unsent.remove(), ready);
      }
    }

    private boolean isStalled(Target target) {
      long patience = SILENT_MICROS + Staged.transferMicros(target.unansweredBytes);
      return isSilent(target.node) || context.now() > target.progressMicros + patience;
    }

    private void sendPiece(Unsent next, List<Target> ready) {
      PeerMessage message =
          new PeerMessage.Piece(feed.identity(), call, next.piece, next.part.makesRoom());
      for (Target target : ready) {
        if (target.unansweredBytes == 0) {
          target.progressMicros = context.now();
        }
        target.unansweredBytes += next.weight;
        context.send(target.node, message);
      }
    }
  }
}
