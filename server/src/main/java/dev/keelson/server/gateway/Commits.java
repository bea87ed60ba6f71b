package dev.keelson.server.gateway;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Reply.Reason;
import dev.keelson.protocol.Reply.Refused;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Version;
import dev.keelson.protocol.Write;
import dev.keelson.server.ledger.Feed;
import dev.keelson.server.replication.Raft;
import dev.keelson.server.support.Context;
import dev.keelson.server.support.Counter;
import dev.keelson.server.wire.Command;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.PeerMessage.StageResult;
import dev.keelson.server.wire.PeerMessage.Status;
import dev.keelson.server.wire.PeerMessage.Verdict;
import dev.keelson.server.wire.Staged;
import dev.keelson.server.wire.Topology;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The life of a commit at its gateway.
 *
 * <pre>
 * checked against the feed --> STAGING --a majority of every shard--> STAGED
 * STAGED --a leader is known--> ASKED --its verdict--> answered
 * ASKED --silence or a new leader--> resolved: the sequencer finds the decision or fences it
 * </pre>
 *
 * <p>The sequencer is asked once at most. So a commit that ends before that, or is refused, can
 * never commit, and its staged writes are dropped.
 */
final class Commits {
  private static final long STAGE_LIFE_MILLIS = 20_000;
  private static final long STAGING_MICROS = 2_000_000;
  private static final long RESEND_MICROS = 300_000;
  private static final long AFTER_DECLINE_MICROS = 50_000;
  private static final long VERDICT_MICROS = 1_500_000;

  /** Waits are lengthened for a large commit as if it moved at 10 MB a second. */
  private static final int BYTES_PER_MICRO = 10;

  private static final int MOST_IN_FLIGHT = 4096;
  private static final int MOST_PER_SHARD = MOST_IN_FLIGHT / 2;
  private static final int MOST_PER_SESSION = 256;

  private enum Phase {
    STAGING,
    STAGED,
    ASKED
  }

  private final Context context;
  private final Raft raft;
  private final Feed feed;
  private final Sessions sessions;
  private final Forwarder forwarder;
  private final Contention contention;
  private final Long2ObjectLinkedOpenHashMap<Commit> inFlight =
      new Long2ObjectLinkedOpenHashMap<>();

  /** By stage key, the sessions whose commits have a verdict that the feed has yet to bring. */
  private final Long2ObjectOpenHashMap<Session> decided = new Long2ObjectOpenHashMap<>();

  private final int[] inFlightByShard = new int[Ids.MAX_SHARDS];
  private long bytesInFlight;

  Commits(
      Context context,
      Raft raft,
      Feed feed,
      Sessions sessions,
      Forwarder forwarder,
      Contention contention) {
    this.context = context;
    this.raft = raft;
    this.feed = feed;
    this.sessions = sessions;
    this.forwarder = forwarder;
    this.contention = contention;
  }

  int inFlight() {
    return inFlight.size();
  }

  /** The session that made the commit, if it is one of this gateway's. */
  @Nullable Session writerOf(Command.Commit commit) {
    return inFlight.get(commit.stageKey()) instanceof Commit own
        ? own.session
        : decided.get(commit.stageKey());
  }

  void commit(Session session, long call, Request.Commit request) {
    long bytes = CommitChecks.bytesOf(request);
    Reply objection = CommitChecks.check(request, session.name, feed.ledger());
    ObjectSet blind = ObjectSet.EMPTY;
    if (objection == null) {
      long[] blindIds = ids(request, Write.Kind.BLIND, Write.Kind.BLIND);
      blind = blindIds.length == 0 ? ObjectSet.EMPTY : ObjectSet.of(blindIds);
      objection = checkAgainstFeed(request, blind);
    }
    if (objection == null && !hasRoom(session, request, bytes)) {
      objection = new Refused(Reason.OVERLOADED, "Too many commits are waiting at this gateway");
    }
    if (objection == null) {
      new Commit(session, call, request, blind, bytes).stage();
    } else {
      forwarder.release(session, request.reservation());
      answer(session, call, objection);
    }
  }

  void onLinkDown(int node) {
    inFlight.values().forEach(commit -> commit.onLinkDown(node));
  }

  void tick() {
    long now = context.now();
    List.copyOf(inFlight.values()).forEach(commit -> commit.tick(now));
  }

  private @Nullable Reply checkAgainstFeed(Request.Commit request, ObjectSet blind) {
    List<Version> newer = feed.changes().conflicts(request.reads(), blind, request.snapshot());
    if (!newer.isEmpty()) {
      return new Reply.Conflict(newer);
    }
    return request.snapshot() < feed.changes().floor()
        ? new Refused(Reason.TOO_OLD, "The gateway cannot check that far back")
        : null;
  }

  /** A retry that holds a reservation is let in after new work is refused. */
  private boolean hasRoom(Session session, Request.Commit request, long bytes) {
    int quarters = request.reservation() == 0 ? 3 : 4;
    return inFlight.size() < MOST_IN_FLIGHT * quarters / 4
        && inFlightByShard[Ids.shard(request.writes().getFirst().id())]
            < MOST_PER_SHARD * quarters / 4
        && bytesInFlight < context.tuning().stagedBytes() * quarters / 4
        && session.commitsInFlight < MOST_PER_SESSION
        && session.commitBytesInFlight + bytes <= Limits.TRANSACTION_BYTES;
  }

  private void answer(Session session, long call, Reply reply) {
    if (reply instanceof Reply.Conflict conflict) {
      context.count(Counter.CONFLICTS);
      contention.note(conflict.newer());
    }
    sessions.answer(session, call, reply);
  }

  private static long[] ids(Request.Commit request, Write.Kind kind, Write.Kind otherKind) {
    LongArrayList ids = new LongArrayList();
    for (Write write : request.writes()) {
      if (write.kind() == kind || write.kind() == otherKind) {
        ids.add(write.id());
      }
    }
    return ids.toLongArray();
  }

  /** A commit's writes to one shard, and what each of its replicas has said. */
  private static final class Part {
    final PeerMessage.Stage message;
    final Topology.Placement placement;
    final @Nullable Status[] statuses;

    Part(PeerMessage.Stage message, Topology.Placement placement) {
      this.message = message;
      this.placement = placement;
      this.statuses = new Status[placement.replicas().size()];
    }

    int shard() {
      return message.staged().shard();
    }

    int count(Status wanted) {
      int count = 0;
      for (Status status : statuses) {
        count += status == wanted ? 1 : 0;
      }
      return count;
    }

    boolean isDurable() {
      return count(Status.OK) >= placement.majority();
    }
  }

  private final class Commit {
    private final Session session;
    private final long call;
    private final Request.Commit request;
    private final ObjectSet blind;
    private final long bytes;
    private final long key = context.openCall(this::onResult);
    private final long checkedThrough = feed.ledger().commitNumber();
    private final long expiryMillis = feed.ledger().timeMillis() + STAGE_LIFE_MILLIS;
    private final long startMicros = context.now();
    private final List<Part> parts = new ArrayList<>(2);
    private Phase phase = Phase.STAGING;
    private long resendMicros;
    private long deadlineMicros;
    private long askedTerm;
    private int askedNode;

    Commit(Session session, long call, Request.Commit request, ObjectSet blind, long bytes) {
      this.session = session;
      this.call = call;
      this.request = request;
      this.blind = blind;
      this.bytes = bytes;
    }

    void stage() {
      List<Write> writes = request.writes();
      for (int from = 0, to = 0; from < writes.size(); from = to) {
        int shard = Ids.shard(writes.get(from).id());
        while (to < writes.size() && Ids.shard(writes.get(to).id()) == shard) {
          to++;
        }
        Staged staged = new Staged(key, shard, expiryMillis, writes.subList(from, to));
        Part part =
            new Part(
                new PeerMessage.Stage(feed.identity(), staged),
                feed.ledger().topology().shards().get(shard));
        parts.add(part);
        sendToAll(part, part.message);
      }
      resendMicros = startMicros + RESEND_MICROS + bytes / BYTES_PER_MICRO;
      deadlineMicros = startMicros + STAGING_MICROS + bytes / BYTES_PER_MICRO;
      inFlight.put(key, this);
      account(1);
    }

    void tick(long now) {
      if (phase == Phase.ASKED) {
        if (now >= deadlineMicros || (raft.leader() != 0 && raft.term() != askedTerm)) {
          resolve();
        }
      } else if (now >= deadlineMicros) {
        String what =
            parts.stream()
                .filter(part -> !part.isDurable())
                .map(part -> "Shard " + part.shard())
                .findFirst()
                .orElse("The sequencer");
        giveUp(Reason.UNAVAILABLE, what + " does not have a majority of its replicas");
      } else if (phase == Phase.STAGED) {
        ask();
      } else if (now >= resendMicros) {
        resendMicros = now + RESEND_MICROS + bytes / BYTES_PER_MICRO;
        parts.stream().filter(part -> !part.isDurable()).forEach(this::resend);
      }
    }

    /** The node may come back without its disk, so what it has acknowledged is void. */
    void onLinkDown(int node) {
      if (phase != Phase.ASKED) {
        for (Part part : parts) {
          int place = part.placement.replicas().indexOf(node);
          if (place >= 0) {
            part.statuses[place] = null;
            phase = part.isDurable() ? phase : Phase.STAGING;
          }
        }
      } else if (node == askedNode) {
        deadlineMicros = Long.MIN_VALUE;
      }
    }

    private void resend(Part part) {
      for (int place = 0; place < part.statuses.length; place++) {
        if (part.statuses[place] != Status.OK) {
          part.statuses[place] = null;
          context.send(part.placement.replicas().get(place), part.message);
        }
      }
    }

    private void onResult(int from, PeerMessage.Result result) {
      if (result instanceof Verdict verdict) {
        end();
        decided.put(key, session);
        raft.whenApplied(
            verdict.index(),
            () -> {
              decided.remove(key);
              conclude(verdict.reply());
            });
      } else if (phase == Phase.STAGING) {
        onStaged(from, (StageResult) result);
      }
    }

    private void onStaged(int from, StageResult result) {
      boolean durable = true;
      for (Part part : parts) {
        int place = part.shard() == result.shard() ? part.placement.replicas().indexOf(from) : -1;
        if (place >= 0 && part.statuses[place] != Status.OK) {
          part.statuses[place] = result.status();
          if (result.status() != Status.OK && onDeclined(part)) {
            return;
          }
        }
        durable &= part.isDurable();
      }
      if (durable) {
        phase = Phase.STAGED;
        ask();
      }
    }

    /** Returns whether the commit has ended. */
    private boolean onDeclined(Part part) {
      resendMicros =
          Math.min(resendMicros, context.now() + AFTER_DECLINE_MICROS + bytes / BYTES_PER_MICRO);
      int full = part.count(Status.DISK_FULL);
      if (part.statuses.length - full - part.count(Status.BUSY) >= part.placement.majority()) {
        return false;
      }
      giveUp(
          Reason.OVERLOADED,
          "Shard "
              + part.shard()
              + (full > 0 ? " is out of disk space" : " has too many writes waiting"));
      return true;
    }

    private void ask() {
      if (raft.leader() == 0) {
        return;
      }
      phase = Phase.ASKED;
      askedTerm = raft.term();
      askedNode = raft.leader();
      deadlineMicros = context.now() + VERDICT_MICROS + request.reads().pageCount();
      long placements = 0;
      for (Part part : parts) {
        placements += part.placement.version();
      }
      Command.Commit commit =
          new Command.Commit(
              request.id(),
              key,
              ids(request, Write.Kind.PUT, Write.Kind.BLIND),
              ids(request, Write.Kind.DELETE, Write.Kind.DELETE));
      context.send(
          askedNode,
          new PeerMessage.Decide(
              key,
              session.name,
              commit,
              checkedThrough,
              request.reads(),
              blind,
              expiryMillis,
              placements,
              request.reservation(),
              request.locks()));
    }

    private void resolve() {
      end();
      context.count(Counter.COMMITS_RESOLVED);
      forwarder.release(session, request.reservation());
      forwarder.forward(
          session,
          new Request.Resolve(request.id()),
          reply -> conclude(reply instanceof Refused ? new Reply.Unknown() : reply));
    }

    private void giveUp(Reason reason, String message) {
      end();
      forwarder.release(session, request.reservation());
      conclude(new Refused(reason, message));
    }

    private void conclude(Reply reply) {
      if (reply instanceof Reply.Committed) {
        context.count(Counter.COMMITS);
        context.count(Counter.COMMIT_MICROS, context.now() - startMicros);
      } else if (!(reply instanceof Reply.Unknown)) {
        parts.forEach(
            part -> sendToAll(part, new PeerMessage.Unstage(feed.identity(), key, part.shard())));
      }
      answer(
          session,
          call,
          reply instanceof Reply.Fenced
              ? new Refused(Reason.UNAVAILABLE, "The sequencer did not decide in time")
              : reply);
    }

    private void sendToAll(Part part, PeerMessage message) {
      for (int node : part.placement.replicasAnd(part.placement.joining())) {
        context.send(node, message);
      }
    }

    private void end() {
      context.closeCall(key);
      inFlight.remove(key);
      account(-1);
    }

    private void account(int sign) {
      bytesInFlight += sign * bytes;
      session.commitBytesInFlight += sign * bytes;
      session.commitsInFlight += sign;
      inFlightByShard[parts.getFirst().shard()] += sign;
    }
  }
}
