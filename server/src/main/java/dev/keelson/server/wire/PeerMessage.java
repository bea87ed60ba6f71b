package dev.keelson.server.wire;

import dev.keelson.protocol.ClaimCall;
import dev.keelson.protocol.Codec;
import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.MirrorState;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.PageQuery;
import dev.keelson.protocol.ReleaseNumber;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Since;
import dev.keelson.protocol.Tag;
import dev.keelson.protocol.TxId;
import dev.keelson.protocol.Undoes;
import dev.keelson.protocol.Version;
import dev.keelson.protocol.Write;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A message from one node to another. */
public sealed interface PeerMessage {
  Codec<PeerMessage> CODEC = Codec.of(PeerMessage.class);

  /** A message that names more pages than this is bulk. */
  int BULK_PAGES = 20_000;

  /** Whether it may be large, and so must not hold up heartbeats and commits. */
  default boolean bulk() {
    return false;
  }

  /** For the sequencer's log. An identity of 0 is that of a node with an empty disk. */
  sealed interface ToLog extends PeerMessage {
    long identity();

    long term();
  }

  /** Says how many changes of the voters the sender's log holds. All but the last are committed. */
  sealed interface Counted extends ToLog {
    long voterChanges();
  }

  /**
   * Asks for a vote in a term, or in a pre-vote only whether it would be given.
   *
   * @param ballot a random number that the vote repeats. A term would not do: a candidate that has
   *     lost its disk may ask for the same one again, with less in its log.
   * @param invited whether the leader has handed over to the candidate, so that no voter need wait
   *     for the leader to fall silent
   */
  @Tag(1)
  record AskVote(
      long identity,
      long term,
      long ballot,
      boolean preVote,
      long lastIndex,
      long lastTerm,
      boolean invited,
      long voterChanges)
      implements Counted {}

  /**
   * Answers {@link AskVote}.
   *
   * @param term the term asked for if granted, else the voter's own
   * @param boot names this incarnation of the voter
   * @param rejoining whether the vote counts only if every voter gives one
   * @param countedIn an epoch in which this incarnation counted, or 0
   */
  @Tag(2)
  record Vote(
      long identity,
      long term,
      long ballot,
      boolean granted,
      long boot,
      boolean rejoining,
      long countedIn,
      long voterChanges)
      implements Counted {}

  /**
   * Entries, or a heartbeat.
   *
   * @param admitBoot the incarnation of the receiver that counts once it holds {@code admitIndex}
   *     committed
   */
  @Tag(3)
  record Append(
      long identity,
      long term,
      long previousIndex,
      long previousTerm,
      List<LogEntry> entries,
      long commitIndex,
      long admitBoot,
      long admitIndex,
      long voterChanges)
      implements Counted {}

  /**
   * Answers {@link Append}, and a snapshot once it is installed.
   *
   * @param index how far the log matches on disk or, if not accepted, where it might match
   */
  @Tag(4)
  record Appended(
      long identity,
      long term,
      boolean accepted,
      long index,
      long boot,
      boolean rejoining,
      long voterChanges)
      implements Counted {}

  /** A piece of the leader's snapshot, for a node that is behind the log that is kept. */
  @Tag(5)
  record Install(long identity, long term, SnapshotPiece piece) implements ToLog {
    @Override
    public boolean bulk() {
      return true;
    }
  }

  /** Answers {@link Install}: how many bytes of the snapshot at this index need not be sent. */
  @Tag(9)
  record Installing(long identity, long term, long index, int received) implements ToLog {}

  /** The leader's message for the receiver, which is to pass it on to these other learners. */
  @Tag(64)
  record Relay(long identity, long term, int leader, List<Integer> onward, Append append)
      implements ToLog {}

  /** The leader of this term has stepped down, and asks the receiver to stand at once. */
  @Tag(60)
  record TakeOver(long identity, long term) implements ToLog {}

  /** In place of an echo, from a node that has heard nothing to echo. */
  long NO_ECHO = -1;

  /** For finding the nodes that are slower than their peers. */
  sealed interface ToOutliers extends PeerMessage {
    long identity();
  }

  /**
   * A node's vitals, for one of the few that it compares itself with.
   *
   * @param sentMicros on the sender's clock
   * @param echoMicros that of the receiver's last pulse, plus the time since it arrived; or NO_ECHO
   * @param wakeDelayMicros how late the sender's machine has lately woken threads, or 0 if unknown
   */
  @Tag(61)
  record Pulse(
      long identity,
      long sentMicros,
      long echoMicros,
      long appliedIndex,
      Vitals vitals,
      boolean holdsWritesBack,
      @Since(value = FormatVersion.V0_7, droppable = true) long wakeDelayMicros)
      implements ToOutliers {}

  /** Tells the leader that the sender is an outlier or, with an empty list, no longer is. */
  @Tag(62)
  record SelfReport(long identity, List<Outlier> diagnosis) implements ToOutliers {}

  /** All the outliers that the leader knows of. */
  @Tag(63)
  record Avoid(long identity, List<Outlier> outliers) implements ToOutliers {}

  /** Shows that the link works. It is answered at once if the sender does not hear the receiver. */
  @Tag(66)
  record Here(long identity, boolean hearsYou) implements PeerMessage {}

  /**
   * From a node that has not caught up with a leader. It is answered if there is news.
   *
   * @param digest of the names that it last heard from the receiver, if it has
   */
  @Tag(216)
  @Since(FormatVersion.V0_8)
  record AskRevoked(long identity, boolean hasHeard, int digest) implements PeerMessage {}

  /** The names and keys that the sender's log revokes. */
  @Tag(217)
  @Since(FormatVersion.V0_8)
  record TellRevoked(long identity, List<String> names) implements PeerMessage {}

  /** The leader asks a node for its time of day. Answered {@link TellTime} at once. */
  @Tag(67)
  record AskTime(long round, long askedMillis) implements PeerMessage {}

  /** Repeats an {@link AskTime}, with the sender's time of day. */
  @Tag(68)
  record TellTime(long round, long askedMillis, long millis) implements PeerMessage {}

  /** For telling a transfer that is slow from one that is lost. */
  sealed interface ToSoundings extends PeerMessage {}

  /** Bytes of the receiver's bulk lane are reaching the sender. */
  @Tag(44)
  record Arriving() implements ToSoundings {}

  /** Queues behind the sender's bulk messages. Answered {@link Echo}. */
  @Tag(45)
  record Sounding(long sentMicros) implements ToSoundings {
    @Override
    public boolean bulk() {
      return true;
    }
  }

  /** Queues behind the bulk messages in the other direction. */
  @Tag(46)
  record Echo(long sentMicros) implements ToSoundings {
    @Override
    public boolean bulk() {
      return true;
    }
  }

  /** For a node's quorum reads. */
  sealed interface ToQuorumRead extends PeerMessage {}

  @Tag(6)
  record AskPresent(long round) implements ToQuorumRead {}

  /**
   * A voter's term when it was asked.
   *
   * @param counts false while it is rejoining
   * @param commitIndex from a leader that has committed in its term, with its voters; otherwise 0
   * @param lagMicros how long events wait for its core's thread
   */
  @Tag(7)
  record Present(
      long identity,
      long round,
      long term,
      boolean counts,
      long commitIndex,
      List<Integer> voters,
      long lagMicros)
      implements ToQuorumRead {}

  /** For the sequencer's leader. */
  sealed interface ToSequencer extends PeerMessage {}

  /**
   * Asks for a decision on a transaction. Sent at most once, or again after {@link StageFirst}.
   *
   * @param checkedThrough the commit number up to which the gateway found no conflict
   * @param blind written objects that conflict only with a deletion
   * @param placements the sum of the placement versions of the shards written, as staged
   * @param unstaged the writes, if they are to go in the log instead of having been staged
   * @param deferral null unless the commit defers
   */
  @Tag(10)
  record Decide(
      long call,
      String name,
      Command.Commit commit,
      long checkedThrough,
      ObjectSet reads,
      ObjectSet blind,
      long expiryMillis,
      long placements,
      long reservation,
      long lockingClient,
      long[] locks,
      String message,
      List<Write> unstaged,
      @Nullable Deferral deferral,
      @Since(FormatVersion.V0_7) List<String> edits,
      @Since(FormatVersion.V0_8) @Nullable Undoes undoes)
      implements ToSequencer {
    @Override
    public boolean bulk() {
      return reads.pageCount() > BULK_PAGES;
    }

    public List<Request.DeferredRead> deferredReads() {
      return deferral == null ? List.of() : deferral.reads();
    }

    /** Its writes if it may be deferred, and otherwise none. */
    public List<Write> deferrableWrites() {
      return deferral == null ? List.of() : unstaged.isEmpty() ? deferral.staged() : unstaged;
    }
  }

  /**
   * What deferral adds to a {@link Decide}.
   *
   * @param staged a copy of the staged writes for the next writer, unless they are bulk
   */
  record Deferral(List<Request.DeferredRead> reads, List<Write> staged) {}

  /**
   * A client's request for the sequencer.
   *
   * @param turnMicros for a reservation, how long its client is expected to take from the grant
   *     until its commit reaches the gateway; or 0
   */
  @Tag(11)
  record Forward(
      long call,
      Principal principal,
      Request.Sequenced request,
      @Since(value = FormatVersion.V0_7, droppable = true) long turnMicros)
      implements ToSequencer {
    public Forward(long call, Principal principal, Request.Sequenced request) {
      this(call, principal, request, 0);
    }

    @Override
    public boolean bulk() {
      return switch (request instanceof Request.Ticketed ticketed ? ticketed.change() : request) {
        case Request.Reserve reserve -> reserve.pageCount() > BULK_PAGES;
        case Request.Claims(ClaimCall.Take take) -> take.objects().pageCount() > BULK_PAGES;
        case Request.Lock lock -> lock.objects().pageCount() > BULK_PAGES;
        default -> false;
      };
    }
  }

  /** Passes on a client's heartbeat. */
  @Tag(12)
  record Renew(String name, long lockingClient, Reply.Stamp stamp, long[] reservations)
      implements ToSequencer {}

  /** The heartbeats that have gathered at a gateway. */
  @Tag(112)
  @Since(FormatVersion.V0_6)
  record Renewals(List<Renew> all) implements ToSequencer {}

  /**
   * The snapshots that a gateway's clients have open. Answered {@link CommitResult} once logged.
   */
  @Tag(22)
  record Pins(long call, List<PinHold> holds) implements ToSequencer {}

  /**
   * A node's periodic word on its history.
   *
   * @param horizon where the history should begin, for this node's time, share of the disk and room
   * @param ageMillis the last commit that this report names had been made this long ago
   * @param knowsItsStart false after an upgrade from 0.4.0, until it has compared its history with
   *     its peers'
   * @param inherited the pins that such a release stored there
   * @param noRoomBefore it has dropped the history before this commit for room, or is about to,
   *     though perhaps only for a while
   */
  @Tag(24)
  record HistoryReport(
      long identity,
      long horizon,
      long ageMillis,
      List<Loss> losses,
      List<Saved> baselines,
      boolean knowsItsStart,
      List<PinHold> inherited,
      @Since(value = FormatVersion.V0_6, droppable = true) long noRoomBefore)
      implements ToSequencer {
    /** The node cannot get the history of a shard, or of the commit log, before this commit. */
    public record Loss(int shard, long before) {}

    /** The shards that the node has on disk as an unconfirmed baseline shows them. */
    public record Saved(long serial, List<Integer> shards) {}
  }

  /** The leader's stamp, for the receiver's gateways to answer heartbeats with. */
  @Tag(69)
  record LeaseStamp(Reply.Stamp stamp) implements PeerMessage {}

  @Tag(13)
  record Release(String name, long reservation) implements ToSequencer {}

  /**
   * A node's periodic word on its replicas, which are busy if they would decline to stage.
   *
   * @param spareBytes how much more data its disk would hold
   * @param wantedBytes the room for a commit that it has lately declined and still lacks, or 0
   * @param waitingBytes how much its heap lets commits hold while they wait for reservations
   * @param staleCopies the shards that it lost while it was away, and whose objects it still has
   */
  @Tag(14)
  record Report(
      long identity,
      Fill fill,
      long spareBytes,
      long wantedBytes,
      long waitingBytes,
      boolean busy,
      List<ReplicaReport> replicas,
      List<Integer> staleCopies)
      implements ToSequencer {}

  /** How full a node's disk is. */
  enum Fill {
    ROOMY,
    /** Its replicas should move to nodes that have far more room. */
    NEARLY_FULL,
    /** They should move wherever they fit, and their shards must not grow meanwhile. */
    FULL,
    /** Their shards go on without them, if they can. */
    OVERFULL;

    public boolean isFull() {
      return this == FULL || this == OVERFULL;
    }
  }

  /**
   * The sender has started, and may have lost what it staged before. Answered {@link CommitResult},
   * and repeated until then.
   */
  @Tag(17)
  record Started(long identity, long call) implements ToSequencer {}

  /** A node's periodic word on its release, and on the newest format that this knows. */
  @Tag(110)
  record Running(long identity, ReleaseNumber release, int folderFormat) implements ToSequencer {
    public static Running ofThisBuild(long identity) {
      return new Running(identity, ReleaseNumber.CURRENT, FormatVersion.NEWEST.folderFormat());
    }
  }

  /** For the second site. */
  sealed interface OfMirrors extends PeerMessage {
    long identity();
  }

  /**
   * A mirror node's word to the others of its site, and to the leader.
   *
   * @param fetches whether it can get values from the main site, as far as it knows
   * @param copies whether it lacks part of a shard
   * @param waits whether the main site's log or history has left it behind, and it keeps its state
   * @param isFull whether its disk has no room for more
   * @param historyRoom while some mirror waits, how many bytes of history this one could keep when
   *     that began. Otherwise it is negative, and from an earlier release 0
   */
  @Tag(210)
  @Since(FormatVersion.V0_7)
  record MirrorProgress(
      long identity,
      MirrorState.Held held,
      long appliedIndex,
      boolean fetches,
      boolean copies,
      boolean waits,
      boolean isFull,
      @Since(value = FormatVersion.V0_8, droppable = true) long historyRoom)
      implements OfMirrors {}

  /**
   * The leader's word on the <em>cut</em>: the last entry that most mirrors of every shard hold.
   *
   * @param isReady whether they have just said so. If not, the cut is the last that is known
   */
  @Tag(211)
  @Since(FormatVersion.V0_7)
  record Cut(long identity, long index, long commit, long logMillis, boolean isReady)
      implements OfMirrors {}

  /** A mirror's word that the main site of this era has lost entries which were committed. */
  @Tag(213)
  @Since(FormatVersion.V0_8)
  record RolledBack(long identity, long era) implements OfMirrors {}

  /**
   * What a mirror that has no leader knows to be committed: its last entry, and the epoch and the
   * number of the last commit that it has applied.
   */
  @Tag(214)
  @Since(FormatVersion.V0_8)
  record MirrorsEnd(long identity, long index, long term, long epoch, long commit)
      implements OfMirrors {}

  /** Answers {@link MirrorsEnd} if the sender has committed something else in its place. */
  @Tag(215)
  @Since(FormatVersion.V0_8)
  record EndIsLost(long identity, long era, long voterChanges) implements OfMirrors {}

  /** For the leader's own sequencer: the last {@link Cut} that most mirrors have also applied. */
  @Tag(212)
  @Since(FormatVersion.V0_7)
  record CutForSequencer(Cut cut) implements ToSequencer {}

  /** A checksum of a voter's ledger, after the first batch with this time on the log's clock. */
  @Tag(111)
  record Digest(long identity, long epoch, long millis, long checksum) implements PeerMessage {}

  /**
   * Tells the leader what a node's gateways serve. Only a node that is ready says.
   *
   * @param lagMicros the mean wait for their threads since the last report
   * @param delayMicros the mean wait for a read index, with that and admission, or 0 if none came
   * @param limitsUpdates whether more updates have lately come than they could carry
   */
  @Tag(15)
  record LoadReport(
      int sessions,
      List<WriterLoad> writers,
      @Since(value = FormatVersion.V0_7, droppable = true) long lagMicros,
      @Since(value = FormatVersion.V0_7, droppable = true) long delayMicros,
      @Since(value = FormatVersion.V0_7, droppable = true) boolean limitsUpdates)
      implements PeerMessage {
    public static final long PERIOD_MICROS = 500_000;
  }

  /**
   * The leader's word on where workstations should be.
   *
   * @param emptiest a node that has too few, or 0
   * @param permille how many of its sessions the receiver should refer there, from those that have
   *     no home
   * @param roster the nodes that should serve workstations. If it is empty, any may
   * @param closed those of them that are slow or crowded, and take no more for now
   * @param moves for each session that the receiver should send away at once, the node to go to
   * @param isPiled whether they go because it has far too many, so that idle ones go too
   * @param fuller the nodes that have so many more sessions than the receiver that none goes home
   *     there
   */
  @Tag(16)
  record Homes(
      HomeTable table,
      int emptiest,
      int permille,
      @Since(value = FormatVersion.V0_7, droppable = true) List<Integer> roster,
      @Since(value = FormatVersion.V0_7, droppable = true) List<Integer> closed,
      @Since(value = FormatVersion.V0_7, droppable = true) List<Integer> moves,
      @Since(value = FormatVersion.V0_8, droppable = true) boolean isPiled,
      @Since(value = FormatVersion.V0_8, droppable = true) List<Integer> fuller)
      implements PeerMessage {}

  /**
   * One replica: whether it has caught up, and up to what number it has checkpointed.
   *
   * @param failed whether it lacks writes that its disk has no room for. It is then not ready
   * @param highestFloor the highest floor of the shard that this replica allows
   * @param mayWantMore whether it ran out of room for history only a moment ago, or has yet to hear
   *     whether a node has more of the commit log
   * @param lacksBaseline whether it lacks one, even if it has given up fetching that
   * @param unasked absent nodes that may have history which it could get from no other
   * @param lacksThrough the end of its newest hole in the history that a peer may be able to fill,
   *     if the ledger has decisions before that. Otherwise 0
   * @param pinnedBytes about what a copy needs beside {@code bytes}, for baselines and snapshots
   */
  record ReplicaReport(
      int shard,
      boolean ready,
      boolean failed,
      long checkpointed,
      long highestFloor,
      long bytes,
      boolean fetchingHistory,
      boolean mayWantMore,
      @Since(value = FormatVersion.V0_6, droppable = true) boolean lacksBaseline,
      @Since(value = FormatVersion.V0_6, droppable = true) List<Integer> unasked,
      @Since(value = FormatVersion.V0_6, droppable = true) long lacksThrough,
      @Since(value = FormatVersion.V0_7, droppable = true) long pinnedBytes) {}

  /**
   * Asks for decisions while the writes are still being staged. A <em>round</em> is what a gateway
   * stages at one time, and each part of a commit has one of its 64 <em>places</em>. A decision is
   * made once a majority of each part's replicas have confirmed its place with {@link
   * RoundDurable}. If they do not soon, the answer is {@link StageFirst}.
   *
   * @param firstPlaces a bit for each request. Its parts have the places from there on, in
   *     ascending order of shard
   */
  @Tag(36)
  @Since(FormatVersion.V0_7)
  record DecideRound(long round, List<Decide> requests, long firstPlaces) implements ToSequencer {}

  /** The sender has fsynced the parts in these places, a bit for each. It is not answered. */
  @Tag(37)
  @Since(FormatVersion.V0_7)
  record RoundDurable(long round, long places) implements ToSequencer {}

  /** How a gateway of 0.6.0 asks ahead. It is answered {@link StageFirst}. */
  @Tag(34)
  record DecideOnceStaged(Decide request) implements ToSequencer {}

  /** A copy of a {@link StageResult}, for a leader of 0.6.0. */
  @Tag(35)
  record Durable(List<PartResult> parts) implements ToSequencer {}

  /** For a node's shard replicas. Nothing is done for a node of another database. */
  sealed interface ToShards extends PeerMessage {}

  /**
   * Asks for the writes of several commits to be made durable. Answered by one {@link StageResult}.
   * A part may be sent again.
   *
   * @param leader the node that is also to be sent {@link RoundDurable}, or 0
   * @param places each part's place in the round, or {@link #NO_PLACE}. Empty if the round is 0
   */
  @Tag(20)
  record Stage(
      long identity,
      long call,
      List<Staged> parts,
      int leader,
      @Since(FormatVersion.V0_7) long round,
      @Since(FormatVersion.V0_7) byte[] places)
      implements ToShards {
    /** For a part that no leader waits for. */
    public static final byte NO_PLACE = -1;

    public Stage(long identity, long call, List<Staged> parts, int leader) {
      this(identity, call, parts, leader, 0, new byte[0]);
    }
  }

  /**
   * All writes of a commit that is being staged, for a node that is not among its replicas. Its
   * gateways then have the values as soon as they hear the decision. Losing it only costs a read.
   */
  @Tag(90)
  record Preview(long stageKey, List<Write> writes) implements PeerMessage {}

  /**
   * Asks for the credit to stage a bulk commit, or keeps it. Answered {@link CreditResult} at once,
   * and again when it is granted.
   *
   * @param bytes 0 ends it, unanswered, and drops the commit's pieces if some are missing
   * @param isStaged whether a majority has the commit, which now only waits for its decision
   */
  @Tag(40)
  record StageCredit(long call, long key, TxId id, long bytes, boolean isStaged)
      implements ToShards {
    @Override
    public boolean bulk() {
      return true; // It must stay in order with the pieces.
    }
  }

  /** Answered {@link PieceResult}. If it is the last or is declined, also like a {@link Stage}. */
  @Tag(41)
  record Piece(long identity, long call, StagePiece piece) implements ToShards {
    @Override
    public boolean bulk() {
      return true;
    }
  }

  /**
   * These staged writes will never commit. It takes the lane that they took, so it follows them.
   */
  @Tag(21)
  record Unstage(long identity, long key, int shard, boolean bulk) implements ToShards {}

  /** Answered {@link ReadResult}. */
  @Tag(23)
  record Read(long identity, long call, int shard, Query query, long creditBytes)
      implements ToShards {
    /** The credit of a replica, which has one read at a time and takes whatever answers it. */
    public static final long ANY_SIZE = -1;

    /** With this credit, a read of pages may be answered with all its values withheld. */
    public static final long NO_VALUES = 0;

    /** Whether an answer with this many bytes of values may be sent. */
    public boolean covers(long bytes) {
      return creditBytes == ANY_SIZE || bytes <= creditBytes;
    }
  }

  /** What a {@link Read} asks of a replica. */
  sealed interface Query {}

  /** The versions that the queries ask for, page after page. */
  @Tag(1)
  record PagesAt(long snapshot, List<PageQuery> queries) implements Query {}

  /** Versions newer than {@code since}, deletions too, from an id upwards, as many as fit. */
  @Tag(2)
  record RangeAt(long snapshot, long fromId, long since) implements Query {}

  /**
   * Exact versions, in order and as many as fit or are known. One that has been replaced and
   * collected is answered with the number of a later one, withheld. If the replica has applied the
   * first one's commit and has neither, that is {@link Status#TOO_OLD}.
   *
   * @param bases for each, 0 or an earlier number. The answer may then be a difference from the
   *     version that was current at that number.
   */
  @Tag(3)
  record Exactly(long[] ids, long[] numbers, long[] bases) implements Query {
    public Exactly(long[] ids, long[] numbers) {
      this(ids, numbers, new long[ids.length]);
    }
  }

  /** Asks about a shard's history, or about the commit log, which every node has. */
  sealed interface Past extends Query {
    /** How far the node must have applied. */
    long needed();
  }

  /** The records of the next commits, as many as fit. */
  @Tag(10)
  record CommitsAfter(long after, int most) implements Past {
    @Override
    public long needed() {
      return after + 1;
    }
  }

  /**
   * The versions that any of these commits shows and that were replaced by a later one, and perhaps
   * some that were replaced after it. In the order of {@link VersionsIn}, and as many as fit.
   *
   * @param numbers in ascending order
   */
  @Tag(11)
  record Replaced(long[] numbers, long needed, long fromId, long fromNumber) implements Past {}

  /**
   * As {@link Request.VersionsAt}, for one shard.
   *
   * @param maxBytes values past this many bytes are withheld
   */
  @Tag(16)
  record VersionsAt(long needed, long[] ids, long[] numbers, long maxBytes) implements Past {}

  /** A stretch of history that ends at a number, and is of a size to be fetched as a whole. */
  @Tag(12)
  record StretchTo(long needed) implements Past {}

  /**
   * The versions after one number and up to another, by id and then newest first, from one version
   * on and as many as fit.
   */
  @Tag(13)
  record VersionsIn(long after, long through, long fromId, long fromNumber) implements Past {
    @Override
    public long needed() {
      return through;
    }
  }

  /** The records of the first of these commits, as many as fit and are kept. */
  @Tag(14)
  record CommitsAt(long needed, long[] numbers) implements Past {}

  /** The newest of an object's versions after one number and up to another, without a gap. */
  @Tag(15)
  record VersionsOf(long id, long after, long needed, int most) implements Past {}

  /** An answer to a call that this node made. */
  sealed interface Result extends PeerMessage {
    long call();
  }

  /** How a replica answered. */
  enum Status {
    OK,
    /** It does not have the shard, or is catching up. */
    NOT_READY,
    TOO_OLD,
    /** Never sent. Some replicas said {@link #TOO_OLD}, and the rest have not answered. */
    OUT_OF_REACH,
    BUSY,
    DISK_FULL,
    /** The read has too little credit. Its result has the bytes needed in place of an id. */
    TOO_LARGE,
    /** The call was repeated while its read waits for the disk. Its result is still to come. */
    @Since(FormatVersion.V0_6)
    WORKING
  }

  /** What became of each part of a {@link Stage}. Those that are OK are durable. */
  @Tag(30)
  record StageResult(long call, List<PartResult> parts) implements Result {
    public boolean hasDurablePart() {
      for (PartResult part : parts) {
        if (part.status == Status.OK) {
          return true;
        }
      }
      return false;
    }
  }

  /** What became of one commit's writes to one shard. */
  record PartResult(long key, int shard, Status status) {}

  /**
   * A node that cannot make room says that it has granted, so as not to hold up the others.
   *
   * @param backedUp whether the credit is held by a commit that comes over a slow link
   */
  @Tag(42)
  record CreditResult(long call, boolean granted, boolean backedUp) implements Result {}

  /** A piece of this weight is on the disk, or has been dropped. */
  @Tag(43)
  record PieceResult(long call, long weight) implements Result {}

  /** For a range, {@code nextId} is where to go on, or 0 at the shard's end. */
  @Tag(31)
  record ReadResult(long call, Status status, List<Version> versions, long nextId)
      implements Result {
    @Override
    public boolean bulk() {
      return versions.size() > 256 || valueBytes(versions) > 256 << 10;
    }

    public static long valueBytes(List<Version> versions) {
      long bytes = 0;
      for (Version version : versions) {
        bytes += version.bytes().length;
      }
      return bytes;
    }
  }

  /**
   * The log has no room for a {@link Decide}'s writes, or the replicas have not confirmed those of
   * a {@link DecideRound}. Nothing has been decided, or will be.
   */
  @Tag(33)
  record StageFirst(long call) implements Result {}

  /** The commit waits for reservations, for up to this long. Its result will follow. */
  @Tag(70)
  record Waiting(long call, long micros) implements Result {}

  /**
   * The sequencer's reply, to be passed on once the log is applied up to the index. A commit that
   * succeeds gets none, since its gateway finds it in the feed, unless the log keeps its writes.
   */
  @Tag(32)
  record CommitResult(long call, long index, Reply reply) implements Result {
    @Override
    public boolean bulk() {
      return reply instanceof Reply.Claims claims && claims.objects().pageCount() > BULK_PAGES;
    }
  }
}
