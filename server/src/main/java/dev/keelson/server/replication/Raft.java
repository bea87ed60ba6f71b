package dev.keelson.server.replication;

import static dev.keelson.server.support.AgentContext.check;

import dev.keelson.server.limits.RaftLimits;
import dev.keelson.server.support.CoreContext;
import dev.keelson.server.support.Counter;
import dev.keelson.server.support.Waiters;
import dev.keelson.server.wire.LogEntry;
import dev.keelson.server.wire.LogSnapshot;
import dev.keelson.server.wire.PeerMessage.Append;
import dev.keelson.server.wire.PeerMessage.Appended;
import dev.keelson.server.wire.PeerMessage.AskVote;
import dev.keelson.server.wire.PeerMessage.Install;
import dev.keelson.server.wire.PeerMessage.Installing;
import dev.keelson.server.wire.PeerMessage.Present;
import dev.keelson.server.wire.PeerMessage.Relay;
import dev.keelson.server.wire.PeerMessage.TakeOver;
import dev.keelson.server.wire.PeerMessage.ToLog;
import dev.keelson.server.wire.PeerMessage.Vote;
import dev.keelson.server.wire.SnapshotAssembler;
import dev.keelson.server.wire.SnapshotPiece;
import dev.keelson.server.wire.WalRecord;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A node's part in the replicated log. It has at most one role at a time:
 *
 * <pre>
 * none, follower --silence--> pre-vote election --won--> election --won--> leader
 * follower --the leader hands over--> election
 * any --a leader's message--> follower       any --a higher term, or no quorum--> none
 * </pre>
 *
 * <p>Apart from its role, every incarnation starts as <em>rejoining</em>, because it cannot tell
 * whether its disk is the one that it last wrote. It then counts in no majority, until it holds a
 * marker that was appended after its start and committed without it, wins an election, or is
 * vouched for.
 *
 * <p>A vote is given only for a term above any that the node has seen, so the term is the only
 * thing that it must remember about its votes.
 */
public final class Raft {
  public static final String DIVERGED = Follower.DIVERGED;

  private static final long AFTER_LINK_DOWN_MICROS = 10_000;

  /** How long a slow node lets the others go first, when it hands over or the leader is lost. */
  private static final long DEFERENCE_MICROS = 400_000;

  private static final long APPLY_WEIGHT = 256 << 10;

  private final CoreContext context;
  private final StateMachine machine;
  private final RaftLog log;
  private final Waiters applyWaiters = new Waiters();
  private final SnapshotAssembler replayedPieces = new SnapshotAssembler();
  private final long boot;

  /** Keeps terms from repeating when every disk has been rolled back. */
  private final long reformingJump;

  private @Nullable Leader leading;
  private @Nullable Follower following;
  private @Nullable Election election;
  private boolean rejoining = true;
  private long commitIndex;
  private long appliedIndex;
  private long awaitedIndex;
  private long campaignMicros;
  private long stickyUntilMicros = Long.MIN_VALUE;
  private int failedCampaigns;
  private int foreignNode;

  public Raft(CoreContext context, StateMachine machine) {
    this.context = context;
    this.machine = machine;
    this.log = new RaftLog(context);
    this.boot = context.randomId();
    this.reformingJump = context.host().random().nextInt(1 << 16);
    campaignIn(RaftLimits.CAMPAIGN_MICROS);
  }

  /** Takes one record found on disk at start-up. */
  public void replay(WalRecord record) {
    switch (record) {
      case WalRecord.Term(long term) -> log.replayTerm(term);
      case WalRecord.Entries(long first, List<LogEntry> entries) ->
          log.replayEntries(first, entries);
      case WalRecord.Snapshot(LogSnapshot snapshot) -> {
        restore(snapshot);
        log.replayBase(snapshot.index(), snapshot.term(), snapshot.voters());
      }
      case WalRecord.Piece(SnapshotPiece piece) -> {
        if (replayedPieces.add(piece) instanceof LogSnapshot snapshot) {
          replay(new WalRecord.Snapshot(snapshot));
        }
      }
      case WalRecord.Stage _, WalRecord.StagedPiece _ -> {}
    }
    log.endReplay();
  }

  /** Captures the applied state for a checkpoint or a follower, to be encoded on any thread. */
  public Supplier<LogSnapshot> capture() {
    long index = appliedIndex;
    long term = log.termAt(index);
    List<Integer> voters = log.votersAt(index);
    Supplier<byte[]> state = machine.capture();
    return () -> new LogSnapshot(index, term, voters, state.get());
  }

  /** Logs again what the checkpoint just started does not cover. */
  public void rewriteTail() {
    log.rewriteAfter(appliedIndex);
  }

  public long term() {
    return log.term();
  }

  /** The leader as far as this node knows, or 0. */
  public int leader() {
    return leading != null ? context.node() : following != null ? following.leader() : 0;
  }

  public List<Integer> voters() {
    return log.voters();
  }

  public boolean isRejoining() {
    return rejoining;
  }

  /** The last node that spoke for another database, or 0. */
  public int foreignNode() {
    return foreignNode;
  }

  public long lastIndex() {
    return log.lastIndex();
  }

  public long appliedIndex() {
    return appliedIndex;
  }

  /** Whether this node leads and has applied every entry of earlier terms. */
  public boolean isEstablishedLeader() {
    return leading != null && appliedIndex >= leading.openingIndex();
  }

  /** The weight of the entries that are appended and not yet applied. */
  public long backlog() {
    return log.weightBetween(appliedIndex, log.lastIndex());
  }

  /** The data that is logged and not yet applied. It may never be committed. */
  public Stream<byte[]> unapplied() {
    return log.entriesFrom(appliedIndex + 1, Long.MAX_VALUE).stream()
        .flatMap(
            entry ->
                entry.body() instanceof LogEntry.Data data
                    ? Stream.of(data.bytes())
                    : Stream.empty());
  }

  /** Runs the task in a later {@link #runWaiters}, once the log is applied up to the index. */
  public void whenApplied(long index, Runnable task) {
    applyWaiters.add(index, task);
  }

  /** Appends an entry, which only the leader of that term may do, and returns its index. */
  public long propose(long term, byte[] data) {
    check(term == log.term(), "a commit result reached in one term is never logged in another");
    return Objects.requireNonNull(leading).append(new LogEntry.Data(data));
  }

  /** Adds or removes one voter, unless a change is under way or would cost the quorum. */
  public void changeVoters(List<Integer> voters) {
    Leader leader = leading;
    if (leader != null
        && isEstablishedLeader()
        && log.voters().equals(log.votersAt(commitIndex))
        && voters.stream().filter(leader::isInStep).count() > voters.size() / 2) {
      leader.append(new LogEntry.Voters(voters));
      leader.updateFollowers();
    }
  }

  /** Whether this node leads, and that one has caught up and is answering. */
  public boolean isInStep(int node) {
    return leading != null && leading.isInStep(node);
  }

  /** Whether this node leads, and that one counts and has the log on disk up to the index. */
  public boolean isHeldBy(int node, long index) {
    return leading != null && leading.heldBy(node) >= index;
  }

  /** The leader waits to hear that this node holds the entry being applied, voter or not. */
  public void acknowledgePromptly() {
    awaitedIndex = appliedIndex;
  }

  /** Stops leading, and leaves the next election to the others. */
  public void abdicate() {
    dropRole();
    campaignIn(RaftLimits.ABDICATION_MICROS);
  }

  /**
   * Steps down, and has a sound voter stand at once. It does nothing if this node does not lead, or
   * no voter is fit. Should the other fail, an ordinary election follows.
   */
  public void handOver() {
    if (leading == null) {
      return;
    }
    leading.replicate(commitIndex);
    int successor = leading.successor();
    if (successor != 0) {
      context.send(successor, new TakeOver(machine.identity(), log.term()));
      context.count(Counter.HANDOVERS);
      dropRole();
      campaignIn(DEFERENCE_MICROS);
    }
  }

  /** If this node leads, those that have stopped answering it. */
  public List<Integer> silentNodes() {
    return leading == null ? List.of() : leading.silentNodes();
  }

  /** Accepts an operator's assurance that this disk is up to date. Refused for an empty disk. */
  public boolean vouch() {
    rejoining &= machine.identity() == 0;
    return !rejoining;
  }

  /** This node's answer to a quorum read. */
  Present present(long round) {
    boolean established = leading != null && commitIndex >= leading.openingIndex();
    return new Present(
        machine.identity(),
        round,
        log.term(),
        !rejoining,
        established ? commitIndex : 0,
        established ? log.voters() : List.of(),
        context.ticker.lagMicros());
  }

  long identity() {
    return machine.identity();
  }

  public void onLinkDown(int node) {
    if (following != null && following.leader() == node) {
      // If the leader lives, leader stickiness makes the pre-vote fail.
      stickyUntilMicros = Long.MIN_VALUE;
      campaignIn(AFTER_LINK_DOWN_MICROS);
    }
  }

  public void onMessage(int from, ToLog message) {
    if (message.identity() != 0
        && machine.identity() != 0
        && message.identity() != machine.identity()) {
      foreignNode = from;
      context.count(Counter.FOREIGN_MESSAGES);
      return;
    }
    switch (message) {
      case AskVote ask -> onAskVote(from, ask);
      case Vote vote -> onVote(from, vote);
      case Append append -> onAppend(from, append);
      case Relay relay -> {
        FeedRelay.passOn(context, relay);
        onAppend(relay.leader(), relay.append());
      }
      case TakeOver invitation -> onTakeOver(from, invitation);
      case Install install -> onInstall(from, install);
      case Installing reply -> {
        if (leading != null && reply.term() == log.term()) {
          leading.onInstalling(from, reply);
        }
      }
      case Appended reply -> {
        observe(reply.term());
        if (leading != null && reply.term() == log.term()) {
          leading.onAppended(from, reply);
        }
      }
    }
  }

  public void tick() {
    if (leading != null) {
      leading.updateFollowers();
      if (leading.hasLostQuorum() || (isEstablishedLeader() && !mayCampaign())) {
        dropRole();
      }
    } else if (context.now() >= campaignMicros) {
      dropRole();
      if (mayCampaign()) {
        long term = log.term() + 1 + (rejoining ? reformingJump : 0);
        campaign(Election.preVote(term, context.randomId(), log.voters()));
      }
    }
    long extra = leading == null ? 0 : leading.extraLogWeight();
    log.trim(appliedIndex, context.tuning().retainedLogBytes() + extra);
  }

  /** Applies what is committed, or a bounded part of it. */
  public void applyCommitted() {
    if (leading != null) {
      commitIndex = Math.max(commitIndex, leading.committedIndex());
    }
    for (long weight = 0; appliedIndex < commitIndex && weight < APPLY_WEIGHT; ) {
      LogEntry entry = log.entry(++appliedIndex);
      weight += entry.weight();
      if (entry.body() instanceof LogEntry.Data data) {
        entry = new LogEntry(entry.term(), new LogEntry.Data(machine.apply(data.bytes())));
      }
      log.keepOfApplied(appliedIndex, entry);
    }
  }

  /** Whether committed entries are still to be applied. */
  public boolean hasWorkDue() {
    return appliedIndex < commitIndex;
  }

  public void runWaiters() {
    applyWaiters.runThrough(appliedIndex);
  }

  /** Sends the step's entries or its acknowledgement. */
  public void flush() {
    if (leading != null) {
      leading.replicate(commitIndex);
    } else if (following != null && log.termIsDurable()) {
      rejoining &= !following.isAdmitted(commitIndex);
      boolean awaited = log.voters().contains(context.node()) || following.owes(awaitedIndex);
      long index = following.takeAck(awaited, context.now());
      if (index >= 0) {
        acknowledge(following.leader(), true, index);
      }
    }
  }

  private void onAppend(int from, Append append) {
    Follower follower = follow(from, append.term());
    if (follower == null) {
      return;
    }
    if (machine.identity() != 0 && follower.accept(append, commitIndex, boot, context.now())) {
      commitIndex = Math.max(commitIndex, Math.min(append.commitIndex(), follower.matchedIndex()));
    } else {
      acknowledge(
          from, false, append.previousIndex() > log.lastIndex() ? log.lastIndex() : commitIndex);
    }
  }

  private void onInstall(int from, Install install) {
    Follower follower = follow(from, install.term());
    if (follower == null) {
      return;
    }
    SnapshotPiece piece = install.piece();
    if (piece.index() > commitIndex
        && !log.holds(piece.index(), piece.term())
        && follower.incoming().add(piece) instanceof LogSnapshot snapshot) {
      restore(snapshot);
      log.write(snapshot);
    }
    if (piece.index() >= commitIndex && log.holds(piece.index(), piece.term())) {
      commitIndex = piece.index();
      follower.match(piece.index(), context.now());
    }
    int received =
        piece.index() <= commitIndex ? piece.length() : follower.incoming().received(piece.index());
    context.send(from, new Installing(machine.identity(), log.term(), piece.index(), received));
  }

  private void restore(LogSnapshot snapshot) {
    machine.restore(snapshot.state());
    commitIndex = snapshot.index();
    appliedIndex = snapshot.index();
  }

  /** Accepts the sender as leader, or tells it that it has been deposed and returns null. */
  private @Nullable Follower follow(int leader, long term) {
    if (term < log.term()) {
      acknowledge(leader, false, log.lastIndex());
      return null;
    }
    observe(term);
    check(leading == null, "a term has one leader");
    if (following == null) {
      dropRole();
      following = new Follower(leader, log);
    }
    failedCampaigns = 0;
    stickyUntilMicros =
        context.now() + RaftLimits.ELECTION_TIMEOUT_MICROS - RaftLimits.HEARTBEAT_MICROS;
    campaignIn(
        RaftLimits.ELECTION_TIMEOUT_MICROS
            + (context.avoids(context.node()) ? DEFERENCE_MICROS : 0));
    return following;
  }

  private void acknowledge(int to, boolean accepted, long index) {
    context.send(
        to, new Appended(machine.identity(), log.term(), accepted, index, boot, rejoining));
  }

  private void onTakeOver(int from, TakeOver invitation) {
    if (invitation.term() == log.term() && from == leader() && !rejoining && mayCampaign()) {
      dropRole();
      campaign(Election.invited(log.term() + 1, context.randomId(), log.voters()));
    }
  }

  private void onAskVote(int from, AskVote ask) {
    int logOrder =
        ask.lastTerm() != log.lastTerm()
            ? Long.compare(ask.lastTerm(), log.lastTerm())
            : Long.compare(ask.lastIndex(), log.lastIndex());
    boolean sticky = leading != null || (context.now() < stickyUntilMicros && !ask.invited());
    // Two equal candidates would split the vote, so the higher-numbered one gives way.
    boolean rival =
        ask.preVote()
            && election != null
            && election.isPreVote()
            && !rejoining
            && logOrder == 0
            && from > context.node();
    if (sticky || rival || logOrder < 0 || ask.term() <= log.term()) {
      context.send(from, vote(ask, false));
    } else if (ask.preVote()) {
      context.send(from, vote(ask, true));
    } else {
      observe(ask.term());
      campaignIn(RaftLimits.ELECTION_TIMEOUT_MICROS << Math.min(failedCampaigns++, 3));
      Vote vote = vote(ask, true);
      context.whenDurable(() -> context.send(from, vote));
    }
  }

  private void onVote(int from, Vote vote) {
    if (!vote.granted()) {
      observe(vote.term());
    }
    Election current = election;
    if (current == null) {
      return;
    }
    current.count(from, vote);
    if (!current.isWon(rejoining)) {
      return;
    }
    if (current.isPreVote()) {
      campaign(current.afterPreVote(context.randomId()));
    } else {
      election = null;
      failedCampaigns = 0;
      leading = new Leader(context, log, machine, this::capture, current.reformers(rejoining));
      rejoining = false;
    }
  }

  private void campaign(Election started) {
    election = started;
    AskVote ask =
        new AskVote(
            machine.identity(),
            started.term(),
            started.ballot(),
            started.isPreVote(),
            log.lastIndex(),
            log.lastTerm(),
            started.isInvited());
    if (!started.isPreVote()) {
      context.count(Counter.CAMPAIGNS);
      log.writeTerm(started.term());
      campaignIn(RaftLimits.CAMPAIGN_MICROS << Math.min(++failedCampaigns, 5));
    }
    // A node whose disk is stuck does not stand.
    context.whenDurable(
        () -> {
          if (started.equals(election)) {
            log.voters()
                .forEach(
                    voter -> context.send(voter, voter == context.node() ? vote(ask, true) : ask));
          }
        });
  }

  /**
   * Whether this node may stand for election. One that an uncommitted change removes still may,
   * since its log may be the only one that can win.
   */
  private boolean mayCampaign() {
    return log.voters().contains(context.node())
        || log.votersAt(commitIndex).contains(context.node());
  }

  private Vote vote(AskVote ask, boolean granted) {
    long term = granted ? ask.term() : log.term();
    return new Vote(machine.identity(), term, ask.ballot(), granted, boot, rejoining);
  }

  private void observe(long term) {
    if (term > log.term()) {
      log.writeTerm(term);
      dropRole();
    }
  }

  private void dropRole() {
    leading = null;
    following = null;
    election = null;
    stickyUntilMicros = Long.MIN_VALUE;
    campaignIn(RaftLimits.CAMPAIGN_MICROS);
  }

  private void campaignIn(long micros) {
    campaignMicros = context.now() + micros + context.host().random().nextLong(micros / 2);
  }
}
