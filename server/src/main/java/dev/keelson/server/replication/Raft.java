package dev.keelson.server.replication;

import static dev.keelson.server.support.AgentContext.check;

import dev.keelson.server.host.VoterNote;
import dev.keelson.server.limits.RaftLimits;
import dev.keelson.server.support.CoreContext;
import dev.keelson.server.support.Counter;
import dev.keelson.server.support.Waiters;
import dev.keelson.server.wire.Eras;
import dev.keelson.server.wire.LogEntry;
import dev.keelson.server.wire.LogSnapshot;
import dev.keelson.server.wire.PeerMessage.Append;
import dev.keelson.server.wire.PeerMessage.Appended;
import dev.keelson.server.wire.PeerMessage.AskVote;
import dev.keelson.server.wire.PeerMessage.Counted;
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
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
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
 * <p>Old disks may hold a list of voters that they are a majority of, although the cluster has long
 * moved on. So changes of the voters are counted, and a log with fewer than are known to be
 * committed is <em>outdated</em>, whatever its terms: it is not voted for or followed. A node knows
 * the count from its host's {@link VoterNote}, and from any node that it hears.
 *
 * <p>A vote is given only for a term above any that the node has seen, so the term is the only
 * thing that it must remember about its votes.
 */
public final class Raft {
  public static final String DIVERGED = Follower.DIVERGED;

  /**
   * Where a new database's count of voter changes begins. Earlier releases kept none, so what they
   * wrote has 0, and is outdated once a leader has confirmed the voters this many times.
   */
  public static final int FOUNDING_VOTER_CHANGES = 2;

  public static final String SUPERSEDED =
      "The second site has taken over from this node's site, and this data folder may have commits that it lacks. Keep the folder, and run `keelson lost-commits` on it. To make this node a mirror, start it with an empty folder.";

  private static final long AFTER_LINK_DOWN_MICROS = 10_000;

  /** How long a slow node lets the others go first, when it hands over or the leader is lost. */
  private static final long DEFERENCE_MICROS = 400_000;

  /**
   * The same for one that is catching up, as all may be, or once the leader's links have closed.
   */
  private static final long BRIEF_DEFERENCE_MICROS = RaftLimits.ELECTION_TIMEOUT_MICROS / 2;

  private static final long APPLY_WEIGHT = 256 << 10;

  private final CoreContext context;
  private final StateMachine machine;
  private final RaftLog log;
  private final ElectionBackoff backoff;
  private final Waiters applyWaiters = new Waiters();
  private final SnapshotAssembler replayedPieces = new SnapshotAssembler();

  /** This incarnation's random id. */
  private final long boot;

  /** Keeps terms from repeating when every disk has been rolled back. */
  private final long reformingJump;

  /** At most one of this, {@link #following} and {@link #election} is set. */
  private @Nullable Leader leading;

  private @Nullable Follower following;
  private @Nullable Election election;

  /** Whether this incarnation has yet to count in majorities. */
  private boolean rejoining = true;

  /** While it leads, as of the last tick. */
  private boolean hearsMajority;

  /**
   * The highest index known to be committed. {@code appliedIndex <= commitIndex <=
   * log.lastIndex()}.
   */
  private long commitIndex;

  /** The index of the last entry that the state machine has applied. */
  private long appliedIndex;

  /** The last index that the leader must be told of promptly, even by a learner. */
  private long awaitedIndex;

  private int foreignNode;

  /** How many changes of the voters are known to be committed. A log with fewer is outdated. */
  private VoterNote known;

  /** An operator has vouched for this disk, and it has not caught up with a leader since. */
  private boolean vouched;

  /** The term of the last data that was applied. */
  private long dataTerm;

  /**
   * The latest epoch in which this incarnation counted, or 0. If a candidate's history has passed
   * through it, this node was not admitted by old disks alone, however far it has fallen behind.
   */
  private long countedIn;

  /** When it next stands for election, on the backoff's clock. */
  private long campaignMicros;

  /** Until when it refuses uninvited candidates because it has a leader, on the backoff's clock. */
  private long stickyUntilMicros = Long.MIN_VALUE;

  /** Whether it has put off its own campaign for another's, since it last heard a leader. */
  private boolean hasGivenWay;

  /** Whether it is a mirror, whose commit index only {@link #commitThrough} raises. */
  private boolean isHeldBack;

  /** See {@link #isAheadOfMainSite}. */
  private long aheadInEra = -1;

  private int rolledBackNode;

  /** When the last order to take over lapses, on the monotonic clock. */
  private long orderEndMicros = Long.MIN_VALUE;

  /** See {@link #stopInThisEra}. */
  private long stoppedInEra = -1;

  /** See {@link #neverLead}. */
  private boolean mayNotLead;

  /** Says whether this node, as an elected leader, may begin to answer. */
  private BooleanSupplier mayLead = () -> true;

  /** Says whether this node may follow a sender into a later era. */
  private IntPredicate joinsTakeOver = _ -> false;

  /** Says whether this node may give up its state for the snapshot at an index. */
  private LongPredicate takesSnapshot = _ -> true;

  /** Says whether the next committed entry may be applied now. */
  private BooleanSupplier appliesNext = () -> true;

  /** Whether a take-over has left this node behind. It then takes part in nothing. */
  private boolean isSuperseded;

  public Raft(CoreContext context, StateMachine machine) {
    this.context = context;
    this.machine = machine;
    this.log = new RaftLog(context);
    this.backoff = new ElectionBackoff(context);
    this.known = context.host().voterNote();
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
      case WalRecord.Snapshot(LogSnapshot snapshot) -> restore(snapshot);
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

  /** Whether this node's log lacks a change of the voters that is known to be committed. */
  public boolean isOutdated() {
    return isOutdated(machine.identity(), log.voterChanges());
  }

  /** Whether this node stands for election, and finds most voters' disks empty. */
  public boolean findsVotersEmpty() {
    return election != null && election.isMostlyEmpty() && !isWhole();
  }

  /** The last node that spoke for another database, or 0. */
  public int foreignNode() {
    return foreignNode;
  }

  public long lastIndex() {
    return log.lastIndex();
  }

  public long lastTerm() {
    return log.lastTerm();
  }

  public long appliedIndex() {
    return appliedIndex;
  }

  /** Whether this node leads and has applied every entry of earlier terms. */
  public boolean isEstablishedLeader() {
    return leading != null && appliedIndex >= leading.openingIndex() && mayLead.getAsBoolean();
  }

  /** Whether this node leads and has lately heard a majority. It may go on leading without. */
  public boolean hearsMajority() {
    return leading != null && hearsMajority;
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

  /**
   * Runs the task in a later {@link #runWaiters}, once the log is applied up to the index.
   *
   * @param askAgain runs instead when a take-over begins, since that may end the log sooner
   */
  public void whenApplied(long index, Runnable task, Runnable askAgain) {
    long era = era();
    applyWaiters.add(index, () -> (era == era() ? task : askAgain).run());
  }

  public long era() {
    return Eras.of(log.term());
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
        && log.voterChanges() == log.voterChangesAt(commitIndex)
        && voters.stream().filter(leader::isInStep).count() > voters.size() / 2) {
      leader.append(new LogEntry.Voters(voters, log.voterChanges() + 1));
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

  /**
   * Stops leading, and leaves the next election to the others, however far they have backed off.
   */
  public void abdicate() {
    handOver();
    dropRole();
    long othersMicros = backoff.stretch(2 * RaftLimits.ELECTION_TIMEOUT_MICROS);
    campaignIn(Math.max(RaftLimits.ABDICATION_MICROS, othersMicros));
  }

  /**
   * Steps down, and has a sound voter stand at once. It does nothing if this node does not lead, or
   * no voter is fit. Should the other fail, an ordinary election follows.
   */
  public void handOver() {
    handOver(_ -> true);
  }

  /** The same, to one of the voters that pass the test. */
  public void handOver(IntPredicate isFit) {
    if (leading == null) {
      return;
    }
    leading.replicate(commitIndex);
    int successor = leading.successor(isFit, context.byFitness());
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

  /**
   * Accepts an operator's assurance that this disk is up to date, whatever the note says. An empty
   * disk still does not count.
   */
  public boolean vouch() {
    if (machine.identity() == 0) {
      return false;
    } else if (known.changes() > log.voterChanges()) {
      keep(new VoterNote(machine.identity(), log.voterChanges()));
    }
    vouched = true;
    rejoining = false;
    return true;
  }

  public void joinTakeOversIf(IntPredicate sender) {
    joinsTakeOver = sender;
  }

  public void takeSnapshotsIf(LongPredicate index) {
    takesSnapshot = index;
  }

  public void leadOnlyIf(BooleanSupplier isReady) {
    mayLead = isReady;
  }

  public void applyOnlyIf(BooleanSupplier isReady) {
    appliesNext = isReady;
  }

  /** Whether it needs the leader's snapshot, and may not take it yet. */
  public boolean defersSnapshot() {
    return following != null && following.deferred != null;
  }

  /** Only for a node whose whole log is committed. Its acknowledgements are held back too. */
  public void holdBack(boolean holds) {
    commitIndex = holds && !isHeldBack ? appliedIndex : commitIndex;
    isHeldBack = holds;
  }

  /**
   * Whether this mirror has logged entries that the main site has lost (I10). Any other node would
   * halt. This one must hear no peer until a take-over, which can save those entries.
   */
  public boolean isAheadOfMainSite() {
    return aheadInEra >= 0 && aheadInEra == era();
  }

  /** The node whose log showed that. */
  public int rolledBackNode() {
    return rolledBackNode;
  }

  /** Neither leads, follows nor votes until a restart. It still hears of a take-over. */
  public void stopInThisEra() {
    stoppedInEra = era();
    if (leading != null) {
      leading.replicate(commitIndex); // The others go by what they know to be committed.
    }
    dropRole();
  }

  public boolean hasStopped() {
    return stoppedInEra == era();
  }

  /** Until a restart. It still follows and votes. */
  public void neverLead() {
    mayNotLead = true;
    if (following == null) {
      dropRole();
    }
  }

  /**
   * Whether what is committed here rules out an entry that is committed elsewhere. A leader of a
   * term before that entry's could not show that, and is deposed.
   *
   * @param isLostBefore judges an entry that this log no longer has
   */
  public boolean hasLost(long index, long term, BooleanSupplier isLostBefore) {
    observe(term);
    if (index > commitIndex) {
      return log.termAt(commitIndex) > term;
    }
    return index < log.baseIndex() ? isLostBefore.getAsBoolean() : log.termAt(index) != term;
  }

  /**
   * A node of the main site has lost this mirror's last entry. One that lacks several changes of
   * the voters may be among a few old disks beside a live site, which must go on.
   */
  public void onEndLostAt(int node, long voterChanges) {
    if (leader() == 0 && guardsWholeLog() && voterChanges >= voterChanges() - 1 && !isOutdated()) {
      stayAheadOf(node);
    }
  }

  public long voterChanges() {
    return log.voterChanges();
  }

  /** Whether the leader is known to have every entry of this log, and so the same history. */
  public boolean isWithinLeadersLog() {
    return following != null
        && (following.deferred != null || following.matchedIndex() >= log.lastIndex());
  }

  /** For a node that is held back. */
  public void commitThrough(long index) {
    commitIndex = Math.max(commitIndex, Math.min(index, log.lastIndex()));
  }

  public long commitIndex() {
    return commitIndex;
  }

  /** An entry that is not applied yet, or the last that is. */
  public LogEntry entry(long index) {
    return log.entry(index);
  }

  /** Whether this log has an entry of another term there. */
  public boolean contradicts(long index, long term) {
    return index >= log.baseIndex() && index <= log.lastIndex() && log.termAt(index) != term;
  }

  /** Enters a term of a later era. The operator's order vouches for the disk. */
  public void promise(long term) {
    observe(term);
    vouch();
    orderEndMicros = context.now() + RaftLimits.TAKE_OVER_MICROS;
  }

  /**
   * Whether this log ends with a take-over that has won no election, in the time and the run in
   * which it was ordered. The operator may have given it up, so this node must halt no other.
   */
  public boolean hasLapsedTakeOver() {
    long index = log.lastIndex();
    if (index > log.baseIndex() && log.entry(index).body() instanceof LogEntry.Data) {
      index--;
    }
    return era() > 0
        && context.now() >= orderEndMicros
        && log.entry(index).body() instanceof LogEntry.Voters last
        && last.changes() == Eras.firstVoterChange(era());
  }

  /**
   * In the term that a majority has promised, ends the log at an index and names new voters.
   *
   * @param data an entry that is to be committed before the new site decides anything
   */
  public void takeOver(long index, List<Integer> voters, byte @Nullable [] data) {
    check(index >= commitIndex, "a take-over keeps all that this node has applied");
    var change =
        new LogEntry(
            log.term(), new LogEntry.Voters(voters, Eras.firstVoterChange(Eras.of(log.term()))));
    log.write(
        index + 1,
        data == null
            ? List.of(change)
            : List.of(change, new LogEntry(log.term(), new LogEntry.Data(data))));
    vouch();
    dropRole();
  }

  /** This node's answer to a quorum read. */
  Present present(long round) {
    boolean established =
        leading != null && commitIndex >= leading.openingIndex() && mayLead.getAsBoolean();
    return new Present(
        machine.identity(),
        round,
        log.term(),
        !rejoining && !hasStopped(),
        established ? commitIndex : 0,
        established ? log.voters() : List.of(),
        context.lagMicros());
  }

  int memberCount() {
    return machine.members().size();
  }

  long identity() {
    return machine.identity();
  }

  public void onLinkDown(int node) {
    if (following != null && following.leader() == node) {
      // If the leader lives, leader stickiness makes the pre-vote fail.
      stickyUntilMicros = Long.MIN_VALUE;
      long plannedMicros = campaignMicros;
      campaignIn(AFTER_LINK_DOWN_MICROS + Math.min(deferenceMicros(), BRIEF_DEFERENCE_MICROS));
      // Each failed redial tells of it again, which must not put the campaign off.
      campaignMicros = Math.min(campaignMicros, plannedMicros);
    }
  }

  public void onMessage(int from, ToLog message) {
    if (message.identity() != 0
        && machine.identity() != 0
        && message.identity() != machine.identity()) {
      foreignNode = from;
      context.count(Counter.FOREIGN_MESSAGES);
      return;
    } else if (isSuperseded
        || (hasStopped() && Eras.of(message.term()) <= era())
        || (Eras.of(message.term()) != Eras.of(log.term()) && !crossesEras(from, message))) {
      return;
    }
    if (message instanceof Counted counted) {
      hear(counted);
    }
    switch (message) {
      case AskVote ask -> onAskVote(from, ask);
      case Vote vote -> onVote(from, vote);
      case Append append -> onAppend(from, append, false);
      case Relay relay -> {
        FeedRelay.passOn(context, relay);
        hear(relay.append());
        onAppend(relay.leader(), relay.append(), true);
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
    backoff.tick();
    if (!rejoining && dataTerm == log.term()) {
      countedIn = machine.epoch();
    }
    if (leading != null) {
      leading.updateFollowers();
      hearsMajority = leading.hasHeardMajority(RaftLimits.QUORUM_SILENCE_MICROS);
      if (log.voterChanges() < FOUNDING_VOTER_CHANGES) {
        changeVoters(log.voters());
      }
      if (leading.hasLostQuorum() || (isEstablishedLeader() && !mayCampaign())) {
        dropRole();
      } else if (isEstablishedLeader()
          && leading.hasHeardMajority(
              RaftLimits.QUORUM_SILENCE_MICROS - RaftLimits.VOTING_MICROS)) {
        // The rest of a silence that costs it the quorum thus counts as a wait.
        backoff.onTermWorks();
      }
    } else if (backoff.now() >= campaignMicros && (following != null || log.termIsDurable())) {
      // A pre-vote is repeated and never given up, so its answers may take any time.
      Election unfinished = election != null && election.isPreVote() ? election : null;
      dropRole();
      if (unfinished != null && !hasLapsedTakeOver()) {
        campaign(unfinished);
      } else if (mayCampaign() && hasListened() && !mayHaveBeenReplaced()) {
        long term = log.term() + 1 + (rejoining ? reformingJump : 0);
        campaign(Election.preVote(term, context.randomId(), log.voters()));
      }
    }
    if (following != null && following.deferred instanceof LogSnapshot snapshot) {
      offer(following, snapshot);
    }
    long extra = leading == null ? 0 : leading.extraLogWeight();
    log.trim(appliedIndex, context.tuning().retainedLogBytes() + extra);
  }

  /** Applies what is committed, or a bounded part of it. */
  public void applyCommitted() {
    if (leading != null) {
      // After a restart the note may know of a commit that the commit index has yet to reach.
      boolean isNoted =
          known.identity() == machine.identity() && known.changes() == log.voterChanges();
      List<Integer> before = isNoted ? log.voters() : log.votersAt(commitIndex);
      commitIndex = Math.max(commitIndex, leading.committedIndex(before));
    }
    for (long weight = 0; hasWorkDue() && weight < APPLY_WEIGHT; ) {
      LogEntry entry = log.entry(++appliedIndex);
      weight += entry.weight();
      machine.applyTerm(entry.term(), entry.body() instanceof LogEntry.Data);
      if (entry.body() instanceof LogEntry.Data data) {
        entry = new LogEntry(entry.term(), new LogEntry.Data(machine.apply(data.bytes())));
        dataTerm = entry.term();
      } else if (entry.body() instanceof LogEntry.Voters change) {
        machine.applyVoterChanges(change.changes());
        learn(machine.identity(), change.changes());
      }
      log.keepOfApplied(appliedIndex, entry);
    }
  }

  /** Whether a committed entry can be applied now. */
  public boolean hasWorkDue() {
    return appliedIndex < commitIndex && appliesNext.getAsBoolean();
  }

  public void runWaiters() {
    applyWaiters.runThrough(appliedIndex);
  }

  /** Sends the step's entries or its acknowledgement. */
  public void flush() {
    if (leading != null) {
      leading.replicate(commitIndex);
    } else if (following != null && log.termIsDurable()) {
      rejoining &= !following.isAdmitted(commitIndex) || isOutdated();
      boolean awaited = log.voters().contains(context.node()) || following.owes(awaitedIndex);
      long index = following.takeAck(awaited, context.now());
      if (index >= 0) {
        acknowledge(following.leader(), true, isHeldBack ? Math.min(index, appliedIndex) : index);
      }
    }
  }

  /**
   * Whether to hear a message of another era. A node of the old main site halts before its log is
   * touched, since that may have the only copies of acknowledged commits (I10).
   */
  private boolean crossesEras(int from, ToLog message) {
    if (message.term() < log.term()) {
      // Until the take-over is in this log it may yet fail, and the old site be all there is.
      if (Eras.of(log.lastTerm()) > Eras.of(message.term()) && !hasLapsedTakeOver()) {
        acknowledge(from, false, commitIndex);
      }
      return false;
    } else if (machine.identity() != 0 && !joinsTakeOver.test(from)) {
      supersede();
    }
    return !isSuperseded;
  }

  /** The cluster has removed this node in that era, and so will never call it. */
  public void onLeftOutOf(long era) {
    if (era > Eras.of(log.term()) && !isSuperseded) {
      supersede();
    }
  }

  private void supersede() {
    isSuperseded = true;
    dropRole();
    context.host().quarantine(SUPERSEDED);
  }

  /**
   * A node that is two changes behind may have re-formed with other old disks, and have been
   * admitted by them alone. So it must be admitted again, unless an operator vouches for it.
   */
  private void hear(Counted message) {
    boolean wasOutdated = isOutdated();
    learn(message.identity(), message.voterChanges() - 1);
    rejoining |= lacksCommittedChangeOf(message) && !vouched;
    if (isOutdated() && !wasOutdated) {
      dropRole();
    }
  }

  private boolean lacksCommittedChangeOf(Counted message) {
    return log.voterChanges() < message.voterChanges() - 1;
  }

  private boolean isOutdated(long identity, long voterChanges) {
    return identity == known.identity() && voterChanges < known.changes();
  }

  private void learn(long identity, long committedChanges) {
    if (committedChanges > (identity == known.identity() ? known.changes() : 0)) {
      keep(new VoterNote(identity, committedChanges));
    }
  }

  private void keep(VoterNote note) {
    known = note;
    context.host().keep(note);
  }

  private void onAppend(int from, Append append, boolean isRelayed) {
    if (isOutdated(append.identity(), append.voterChanges()) && !mayBeOfRolledBackSite(append)) {
      // It is answered only if that makes it step down. Otherwise it would send its snapshot.
      if (append.voterChanges() < log.voterChanges() - 1) {
        acknowledge(from, false, commitIndex);
      }
      return;
    }
    Follower follower = follow(from, append.term());
    if (follower == null || follower.deferred != null) {
      return; // A refusal would only bring another snapshot.
    } else if (guardsWholeLog() && follower.contradicts(append, log.lastIndex())) {
      stayAheadOf(from);
      return;
    } else if (isHeldBack
        && isWithinLeadersLog()
        && log.weightBetween(appliedIndex, log.lastIndex()) > RaftLimits.UNAPPLIED_BYTES) {
      return;
    }
    if (machine.identity() != 0
        && follower.accept(append, isRelayed, commitIndex, boot, context.now())) {
      if (!isHeldBack) {
        commitIndex =
            Math.max(commitIndex, Math.min(append.commitIndex(), follower.matchedIndex()));
      }
      if (log.termAt(commitIndex) == log.term()) {
        backoff.onTermWorks();
      }
    } else {
      acknowledge(
          from, false, append.previousIndex() > log.lastIndex() ? log.lastIndex() : commitIndex);
    }
  }

  /** All that a mirror has logged was committed. Only a take-over may end its log sooner. */
  public boolean guardsWholeLog() {
    return isHeldBack && Eras.of(log.lastTerm()) == era();
  }

  /**
   * A leader that lacks only the last change of voters is not made to step down, so a mirror
   * compares logs with it. Its quorum overlaps that of the present voters, so it is their site's.
   */
  private boolean mayBeOfRolledBackSite(Append append) {
    return guardsWholeLog() && !isOutdated() && append.voterChanges() == log.voterChanges() - 1;
  }

  private void stayAheadOf(int node) {
    aheadInEra = era();
    rolledBackNode = node;
    dropRole();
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
      if (guardsWholeLog() && machine.isLostIn(snapshot.state(), unapplied())) {
        stayAheadOf(from);
        return;
      }
      offer(follower, snapshot);
    }
    boolean isLogged = log.holds(piece.index(), piece.term());
    if (piece.index() >= commitIndex && isLogged) {
      commitIndex = isHeldBack ? commitIndex : piece.index();
      follower.match(piece.index(), context.now());
    }
    int received =
        piece.index() <= commitIndex || isLogged || follower.deferred != null
            ? piece.length()
            : follower.incoming().received(piece.index());
    context.send(from, new Installing(machine.identity(), log.term(), piece.index(), received));
  }

  private void offer(Follower follower, LogSnapshot snapshot) {
    follower.deferred = takesSnapshot.test(snapshot.index()) ? null : snapshot;
    if (follower.deferred == null) {
      restore(snapshot);
      log.write(snapshot);
    }
  }

  private void restore(LogSnapshot snapshot) {
    machine.restore(snapshot.state());
    log.replayBase(
        snapshot.index(),
        snapshot.term(),
        new LogEntry.Voters(snapshot.voters(), machine.voterChanges()));
    learn(machine.identity(), machine.voterChanges());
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
    vouched &= isOutdated();
    hasGivenWay = false;
    long timeout = backoff.stretch(RaftLimits.ELECTION_TIMEOUT_MICROS);
    stickyUntilMicros = backoff.now() + timeout - RaftLimits.HEARTBEAT_MICROS;
    campaignIn(timeout + deferenceMicros());
    return following;
  }

  private long deferenceMicros() {
    if (context.avoids(context.node())) {
      return DEFERENCE_MICROS;
    }
    return context.isCatchingUp() ? BRIEF_DEFERENCE_MICROS : 0;
  }

  private void acknowledge(int to, boolean accepted, long index) {
    context.send(
        to,
        new Appended(
            machine.identity(), log.term(), accepted, index, boot, rejoining, log.voterChanges()));
  }

  private void onTakeOver(int from, TakeOver invitation) {
    if (invitation.term() == log.term() && from == leader() && !rejoining && mayCampaign()) {
      dropRole();
      campaign(Election.invited(log.term() + 1, context.randomId(), log.voters()));
    }
  }

  private void onAskVote(int from, AskVote ask) {
    if (following != null && from == following.leader() && ask.term() > log.term()) {
      dropRole(); // It has stepped down or restarted, so there is no leader to wait for.
    }
    int logOrder = compareWithOwnLog(ask);
    boolean sticky = leading != null || (backoff.now() < stickyUntilMicros && !ask.invited());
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
      giveWay();
    } else {
      observe(ask.term());
      castVote(from, ask, RaftLimits.ELECTION_TIMEOUT_MICROS);
    }
  }

  /**
   * Voters grant every pre-vote, so two that overlap would both be won, and split the real vote.
   * This node yields only once, since the other may be unable to win.
   */
  private void giveWay() {
    if (!hasGivenWay && !rejoining && (election == null || election.isPreVote())) {
      hasGivenWay = true;
      election = null;
      long plannedMicros = campaignMicros;
      campaignIn(RaftLimits.CAMPAIGN_MICROS);
      campaignMicros = Math.max(campaignMicros, plannedMicros);
    }
  }

  /**
   * Sends a vote once its term is on disk, and then waits for the election to end. The other voters
   * need an fsync too, and may first have to end another. So the wait is longer by two fsyncs, each
   * three times as slow as this one.
   */
  private void castVote(int candidate, AskVote ask, long timeoutMicros) {
    Vote vote = vote(ask, true);
    long beganMicros = backoff.now();
    context.whenDurable(
        () -> {
          context.send(candidate, vote);
          if (log.term() == ask.term() && leader() == 0) {
            long fsyncsMicros =
                Math.min(6 * (backoff.now() - beganMicros), RaftLimits.MAX_FSYNCS_MICROS);
            campaignIn(backoff.stretch(timeoutMicros) + fsyncsMicros);
          }
        });
  }

  private int compareWithOwnLog(AskVote ask) {
    if (isOutdated(ask.identity(), ask.voterChanges())) {
      return -1;
    } else if (lacksCommittedChangeOf(ask)) {
      return 1;
    }
    return ask.lastTerm() != log.lastTerm()
        ? Long.compare(ask.lastTerm(), log.lastTerm())
        : Long.compare(ask.lastIndex(), log.lastIndex());
  }

  private void onVote(int from, Vote vote) {
    if (!vote.granted()) {
      observe(vote.term());
    }
    Election current = election;
    if (current == null) {
      return;
    }
    current.count(from, vote, !vote.rejoining() || machine.hasPassedThrough(vote.countedIn()));
    // Its own vote comes once its term is on disk. So a node whose disk is stuck does not win.
    if (!current.isWon(rejoining, isWhole()) || !log.termIsDurable()) {
      return;
    }
    if (current.isPreVote()) {
      campaign(current.afterPreVote(context.randomId()));
    } else {
      election = null;
      vouched = false;
      leading =
          new Leader(context, log, machine, backoff, this::capture, current.reformers(rejoining));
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
            started.isInvited(),
            log.voterChanges());
    if (!started.isPreVote()) {
      context.count(Counter.CAMPAIGNS);
      enter(started.term());
      // The voters write the term while this node does, and so do not stand in it themselves.
      log.voters().stream()
          .filter(voter -> voter != context.node())
          .forEach(voter -> context.send(voter, ask));
      castVote(context.node(), ask, RaftLimits.VOTING_MICROS);
      return;
    }
    // Old disks may have re-formed beside a group that has restarted, so it tells every member.
    List<Integer> asked =
        rejoining
            ? Stream.concat(log.voters().stream(), machine.members().stream()).distinct().toList()
            : log.voters();
    // A node whose disk is stuck does not stand.
    context.whenDurable(
        () -> {
          if (started.equals(election)) {
            asked.forEach(
                voter -> context.send(voter, voter == context.node() ? vote(ask, true) : ask));
          }
        });
  }

  /**
   * Whether this node may stand for election. One that an uncommitted change removes still may,
   * since its log may be the only one that can win.
   */
  private boolean mayCampaign() {
    return !isOutdated()
        && !isSuperseded
        && !hasStopped()
        && !mayNotLead
        && !hasLapsedTakeOver()
        && Eras.of(log.lastTerm()) == Eras.of(log.term())
        && (log.voters().contains(context.node())
            || log.votersAt(commitIndex).contains(context.node()));
  }

  private boolean hasListened() {
    return !rejoining || backoff.now() >= RaftLimits.LISTENING_MICROS || log.isFounding();
  }

  /** Whether there is reason to trust that this log lacks no commit, without asking others. */
  private boolean isWhole() {
    return vouched || log.isFounding();
  }

  private Vote vote(AskVote ask, boolean granted) {
    long term = granted ? ask.term() : log.term();
    return new Vote(
        machine.identity(),
        term,
        ask.ballot(),
        granted,
        boot,
        rejoining,
        countedIn,
        log.voterChanges());
  }

  private void observe(long term) {
    if (term > log.term()) {
      enter(term);
      dropRole();
    }
  }

  private void enter(long term) {
    boolean isNewEra = Eras.of(term) != era();
    log.writeTerm(term);
    backoff.onNewTerm();
    if (isNewEra) {
      applyWaiters.runThrough(Long.MAX_VALUE);
    }
  }

  private void dropRole() {
    leading = null;
    following = null;
    election = null;
    stickyUntilMicros = Long.MIN_VALUE;
    campaignIn(RaftLimits.CAMPAIGN_MICROS);
  }

  /** A database that has run before and then stopped may have been replaced by a restore since. */
  private boolean mayHaveBeenReplaced() {
    return countedIn == 0 && log.term() > 1 && context.host().awaitsSuccessorsCall();
  }

  private void campaignIn(long micros) {
    campaignMicros = backoff.now() + micros + context.host().random().nextLong(micros / 2);
  }
}
