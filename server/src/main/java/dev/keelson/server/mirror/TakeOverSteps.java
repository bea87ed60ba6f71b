package dev.keelson.server.mirror;

import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.MirrorState;
import dev.keelson.protocol.MirrorState.Held;
import dev.keelson.protocol.MirrorState.Role;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request.Admin;
import dev.keelson.server.ledger.Feed;
import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.replication.Raft;
import dev.keelson.server.support.CoreContext;
import dev.keelson.server.wire.Eras;
import dev.keelson.server.wire.LogEntry;
import dev.keelson.server.wire.Topology;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One node's part in a take-over. That is an election by the second site: a majority of it promises
 * a term of the next era to one run, which has one node end its log and name the site as the
 * voters.
 */
final class TakeOverSteps {
  private final CoreContext context;
  private final Raft raft;
  private final Feed feed;
  private final IntPredicate isHeard;
  private final Supplier<Held> mirrored;

  /** When it last heard a leader or most voters, or else started. */
  private long heardMicros;

  private boolean hasHeard;

  /** A promise vouches for the disk, but a later run must still know that it may be old. */
  private boolean hasCaughtUp;

  TakeOverSteps(Mirroring.Parts parts, Supplier<Held> mirrored) {
    context = parts.context();
    raft = parts.raft();
    feed = parts.feed();
    isHeard = parts.isHeard();
    this.mirrored = mirrored;
    heardMicros = context.now();
    raft.joinTakeOversIf(this::mayFollow);
  }

  void tick() {
    hasCaughtUp |= !raft.isRejoining() && !hasLeftMainSite();
    List<Integer> voters = raft.voters();
    hasHeard =
        raft.leader() != 0 || 2 * voters.stream().filter(isHeard::test).count() > voters.size();
    heardMicros = hasHeard ? context.now() : heardMicros;
  }

  long quietMicros() {
    return context.now() - heardMicros;
  }

  /** Whether it has promised a take-over that its log does not have. */
  boolean hasLeftMainSite() {
    return feed.identity() != 0 && Eras.of(raft.term()) > Eras.of(raft.lastTerm());
  }

  /** Answers once the step is on disk. */
  void carryOut(Admin.OfTakeOver step, Consumer<Reply> answer) {
    Ledger whole = feed.ledgerAfter(raft.unapplied());
    MirrorState before = describe(whole);
    String objection =
        switch (step) {
          case Admin.DescribeMirror _ -> null;
          case Admin.LeaveMainSite leave -> leave(before, leave);
          case Admin.TakeOverAt order -> takeOver(before, order);
        };
    if (objection != null) {
      answer.accept(
          new Reply.Refused(Reply.Reason.INVALID, "Node " + context.node() + " " + objection));
    } else if (step instanceof Admin.DescribeMirror) {
      answer.accept(new Reply.Mirror(before));
    } else {
      context.whenDurable(() -> answer.accept(new Reply.Mirror(before)));
    }
  }

  private @Nullable String leave(MirrorState state, Admin.LeaveMainSite request) {
    if (state.database() != request.database()) {
      return "belongs to another database";
    } else if (state.role() == Role.EMPTY || state.role() == Role.MAIN) {
      return "is not a mirror";
    } else if (request.term() < state.nextTerm() || Eras.of(request.term()) != state.era() + 1) {
      return "has heard from another take-over";
    } else if (!hasLeftMainSite()
        && state.role() != Role.TAKING_OVER
        && state.quietMillis() < MirrorState.QUIET_MILLIS) {
      return "has just heard the main site";
    }
    raft.promise(request.term());
    return null;
  }

  private @Nullable String takeOver(MirrorState state, Admin.TakeOverAt request) {
    if (state.database() != request.database()
        || raft.term() != request.term()
        || !hasLeftMainSite()
        || raft.leader() != 0) {
      return "has not promised this take-over, or has heard from another since";
    } else if (request.index() < state.appliedIndex() || request.index() > state.held().index()) {
      return "does not hold that part of the log";
    }
    // All of the site, so that every majority of the voters meets that of any other take-over.
    List<Integer> site = state.site().stream().map(Admin.Address::node).toList();
    List<Integer> voters =
        request.voters().isEmpty()
            ? site
            : site.stream().filter(request.voters()::contains).toList();
    if (!request.voters().isEmpty() && !voters.contains(context.node())) {
      return "is not among the voters";
    }
    raft.takeOver(
        request.index(), voters, MissedWithdrawals.entryFor(request, ledgerAt(request.index())));
    return null;
  }

  private Ledger ledgerAt(long index) {
    return feed.ledgerAfter(
        LongStream.rangeClosed(raft.appliedIndex() + 1, index)
            .mapToObj(raft::entry)
            .flatMap(
                entry ->
                    entry.body() instanceof LogEntry.Data(byte[] bytes)
                        ? Stream.of(bytes)
                        : Stream.empty()));
  }

  private MirrorState describe(Ledger whole) {
    Role role = roleIn(whole);
    Topology site = whole.topology().siteOf(context.node());
    Held held =
        role == Role.MIRROR && !hasKeptShards(whole)
            ? mirrored.get()
            : new Held(
                raft.lastIndex(),
                raft.lastTerm(),
                whole.commitNumber(),
                whole.timeMillis(),
                whole.times().lastMillis(),
                0,
                new long[0]);
    return new MirrorState(
        context.node(),
        whole.identity(),
        role,
        site.nodes().stream()
            .filter(node -> !whole.isRevoked(node.id()))
            .map(node -> new Admin.Address(node.id(), node.address()))
            .toList(),
        site.shards().stream().map(shard -> new MirrorState.Copies(shard.replicas())).toList(),
        whole.era(),
        Math.max(raft.term() + 1, Eras.firstTerm(whole.era() + 1)),
        raft.voters().stream()
            .map(
                voter ->
                    new Admin.Address(
                        voter,
                        whole.topology().member(voter).map(Topology.Node::address).orElse("")))
            .toList(),
        hasHeard,
        quietMicros() / 1000,
        raft.commitIndex(),
        held,
        whole.commitNumber(),
        hasCaughtUp);
  }

  /** Nothing is committed while a mirror has a vote, so its site still has all as a main one. */
  private boolean hasKeptShards(Ledger whole) {
    return raft.voters().contains(context.node()) && whole.version().includes(FormatVersion.V0_8);
  }

  private Role roleIn(Ledger whole) {
    Topology topology = whole.topology();
    if (topology.member(context.node()).isEmpty()) {
      return Role.EMPTY;
    } else if (Eras.of(raft.lastTerm()) > whole.era()) {
      return Role.TAKING_OVER;
    } else if (topology.isMirror(context.node())) {
      return Role.MIRROR;
    }
    return raft.voters().stream().anyMatch(topology::isMirror) ? Role.SWITCHING : Role.MAIN;
  }

  /** A node that was away follows its own site into the next era. The other site's nodes halt. */
  private boolean mayFollow(int sender) {
    Ledger whole = feed.ledgerAfter(raft.unapplied());
    return switch (roleIn(whole)) {
      case MIRROR -> !raft.voters().contains(context.node()) || whole.topology().isMirror(sender);
      case SWITCHING -> whole.topology().node(sender).isPresent();
      case EMPTY, MAIN, TAKING_OVER -> false;
    };
  }
}
