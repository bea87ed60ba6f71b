package dev.keelson.server.sequencer;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Reply.Reason;
import dev.keelson.protocol.Reply.Refused;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Request.Admin;
import dev.keelson.protocol.TxId;
import dev.keelson.server.ledger.Feed;
import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.replication.Raft;
import dev.keelson.server.support.Context;
import dev.keelson.server.support.Counter;
import dev.keelson.server.support.Period;
import dev.keelson.server.wire.Command;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.PeerMessage.CommitResult;
import dev.keelson.server.wire.PeerMessage.Decide;
import dev.keelson.server.wire.PeerMessage.Forward;
import dev.keelson.server.wire.PeerMessage.ToSequencer;
import dev.keelson.server.wire.Principal;
import dev.keelson.server.wire.Topology;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One term of the sequencer. It exists only while this node leads, from the moment at which it has
 * applied every earlier decision.
 */
public final class Sequencer {
  private static final long MAX_BACKLOG_BYTES = 16 << 20;

  private final Context context;
  private final Raft raft;
  private final Feed feed;
  private final SpeculativeState tip;
  private final Turns turns;
  private final Placer placer;
  private final LoggedWrites loggedWrites;
  private final Balancer balancer;
  private final LongOpenHashSet heardLockHolders = new LongOpenHashSet();
  private final Period lapsing = new Period(50_000);
  private final Period renewing = new Period(250_000);

  public Sequencer(Context context, Raft raft, Feed feed) {
    this.context = context;
    this.raft = raft;
    this.feed = feed;
    this.tip = new SpeculativeState(context, raft, feed.ledger());
    this.turns = new Turns(context, this::hurry);
    this.loggedWrites = new LoggedWrites(context, raft, feed, tip);
    this.balancer = new Balancer(context);
    this.placer = new Placer(context, raft, tip);
  }

  /**
   * Whether the term that this was made for goes on. It must be asked at every step, since the node
   * may lead again some steps later.
   */
  public boolean isCurrent() {
    return raft.isEstablishedLeader();
  }

  /** Answers a request that has reached a node which is not the sequencer. */
  public static void decline(Context context, int from, ToSequencer message) {
    Refused refusal = new Refused(Reason.UNAVAILABLE, "The sequencer is changing its leader");
    switch (message) {
      case Decide decide -> context.send(from, new CommitResult(decide.call(), 0, refusal));
      case Forward forward -> context.send(from, new CommitResult(forward.call(), 0, refusal));
      default -> {}
    }
  }

  public void onMessage(int from, ToSequencer message) {
    switch (message) {
      case Decide decide when !decide.unstaged().isEmpty() && !loggedWrites.haveRoomFor(decide) ->
          context.send(from, new PeerMessage.StageFirst(decide.call()));
      // A holder never waits again, or two holders could wait for each other.
      case Decide decide ->
          decide(from, decide, turns.release(decide.name(), decide.reservation()));
      case Forward forward -> {
        if (carryOut(from, forward) instanceof Reply reply) {
          loggedWrites.answer(from, forward.call(), reply);
        }
      }
      case PeerMessage.Renew renew -> renew(renew);
      case PeerMessage.Release release -> turns.release(release.name(), release.reservation());
      case PeerMessage.LoadReport crowd -> balancer.onLoadReport(from, crowd);
      case PeerMessage.Report report -> {
        placer.onReport(from, report);
        loggedWrites.onReport(from, report);
      }
    }
  }

  public void onLinkDown(int node) {
    turns.onGatewayLost(node);
  }

  public void step() {
    turns.step();
    tip.step();
    loggedWrites.step();
  }

  public void tick() {
    long now = context.now();
    if (lapsing.isDue(now)) {
      turns.lapseSilentHolders();
    }
    if (!heardLockHolders.isEmpty() && renewing.isDue(now)) {
      tip.log(new Command.Renew(heardLockHolders.toLongArray()));
      heardLockHolders.clear();
    }
    placer.tick();
    balancer.tick();
  }

  private void decide(int from, Decide request, boolean hasTurn) {
    tip.open();
    Command.Commit commit = request.commit();
    Reply objection =
        raft.backlog() > MAX_BACKLOG_BYTES ? busy() : Validator.objection(request, tip, feed);
    if (objection instanceof Reply.Conflict) {
      tip.answerAbout(List.of(request.reads(), request.blind()), from, request.call(), objection);
    } else if (objection != null) {
      loggedWrites.answer(from, request.call(), objection);
    } else if (!hasTurn
        && (turns.isReserved(commit.written()) || turns.isReserved(commit.deleted()))) {
      long[] writes =
          LongStream.concat(Arrays.stream(commit.written()), Arrays.stream(commit.deleted()))
              .toArray();
      turns.park(
          ObjectSet.of(writes),
          granted -> {
            if (granted) {
              decide(from, request, true);
            } else {
              tip.answer(from, request.call(), busy());
            }
          });
    } else {
      loggedWrites.commit(from, request);
    }
  }

  /** Returns the reply, or null if it comes later. */
  private @Nullable Reply carryOut(int from, Forward forward) {
    String name = forward.principal().name();
    if (!(forward.request() instanceof Request.Reserve)) {
      tip.open();
    }
    return switch (forward.request()) {
      case Request.Reserve reserve -> {
        turns.reserve(
            name,
            from,
            reserve,
            granted ->
                tip.answerAbout(
                    List.of(reserve.shared(), reserve.exclusive()),
                    from,
                    forward.call(),
                    granted ? Reply.DONE : busy()));
        yield null;
      }
      case Request.Register _ -> {
        long client = context.randomId();
        tip.log(new Command.Register(client, name));
        yield new Reply.Registered(client);
      }
      case Request.Allocate allocate -> placer.allocate(allocate);
      case Request.Resolve resolve -> resolve(forward.principal(), resolve.id());
      case Request.Lock lock -> lock(name, lock);
      case Request.Unlock unlock -> unlock(name, unlock);
      case Request.CheckLock(long client, long lock) ->
          tip.ledger().locks().stands(client, lock)
              ? Reply.DONE
              : new Refused(Reason.LOCK_LOST, "That lock has ended");
      case Request.Inspect inspect ->
          tip.ledger().locks().holderAgainst(0, inspect.id()) instanceof String holder
              ? new Reply.Holder(holder)
              : Reply.DONE;
      case Admin.AddNode add -> placer.addNode(add);
      case Admin.DrainNode drain -> placer.drainNode(drain.node());
      case Admin.Provision provision -> placer.provision(provision);
      case Admin.BeginRestore begin -> beginRestore(begin.commitNumber());
      case Admin.EndRestore _ -> {
        tip.log(new Command.Restoring(false));
        yield Reply.DONE;
      }
      case Admin.Revoke revoke -> {
        tip.log(new Command.Revoke(revoke.name()));
        yield Reply.DONE;
      }
    };
  }

  private Reply beginRestore(long commitNumber) {
    if (!tip.ledger().isRestoring()) {
      if (tip.ledger().commitNumber() != commitNumber) {
        return new Refused(
            Reason.INVALID, "This cluster is not empty: a client has just committed");
      }
      tip.log(new Command.Restoring(true));
    }
    return Reply.DONE;
  }

  private Reply resolve(Principal principal, TxId id) {
    Refused refusal = Validator.checkOwner(tip.ledger(), id.client(), principal.name());
    if (refusal != null
        && refusal.reason() == Reason.DENIED
        && !principal.may(Principal.Role.ADMIN)) {
      return refusal;
    }
    if (tip.ledger().clients().outcome(id) instanceof Reply outcome) {
      return outcome;
    }
    tip.log(new Command.Fence(id));
    return new Reply.Fenced();
  }

  private Reply lock(String name, Request.Lock request) {
    Ledger ledger = tip.ledger();
    if (Validator.checkOwner(ledger, request.client(), name) instanceof Refused refusal) {
      return refusal;
    } else if (ledger.locks().stands(request.client(), request.lock())) {
      return Reply.DONE;
    } else if (ledger.clients().mayHaveEnded(request.client(), request.lock())) {
      return new Refused(Reason.LOCK_LOST, "That lock, or a later one, has already ended");
    } else if (LockQuota.check(ledger.locks(), name, request) instanceof Refused refusal) {
      return refusal;
    }
    LongArrayList ids = new LongArrayList();
    request.objects().forEach(ids::add);
    if (Validator.checkUnlocked(ledger, request.client(), ids.toLongArray())
        instanceof Refused refusal) {
      return refusal;
    }
    tip.log(new Command.Lock(request.client(), request.lock(), request.objects()));
    return Reply.DONE;
  }

  private Reply unlock(String name, Request.Unlock request) {
    if (Validator.checkOwner(tip.ledger(), request.client(), name) instanceof Refused refusal) {
      return refusal;
    }
    tip.log(new Command.Unlock(request.client(), request.lock()));
    return Reply.DONE;
  }

  private void renew(PeerMessage.Renew renew) {
    for (long reservation : renew.reservations()) {
      turns.renew(renew.name(), reservation);
    }
    if (renew.name().equals(tip.ledger().clients().nameOf(renew.lockingClient()))) {
      heardLockHolders.add(renew.lockingClient());
    }
  }

  /** Hurries the nodes that a commit from this gateway to these pages will pass through. */
  private void hurry(int gateway, long[] pages) {
    Set<Integer> nodes = new TreeSet<>(raft.voters());
    nodes.add(gateway);
    Topology topology = feed.ledger().topology();
    Arrays.stream(pages)
        .mapToInt(Ids::shardOfPage)
        .filter(topology::hasShard)
        .forEach(shard -> nodes.addAll(topology.shards().get(shard).replicas()));
    nodes.forEach(node -> context.send(node, new PeerMessage.Hurry()));
    context.count(Counter.HURRIES);
  }

  private static Refused busy() {
    return new Refused(Reason.OVERLOADED, "The sequencer has too much waiting");
  }
}
