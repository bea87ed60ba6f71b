package dev.keelson.protocol;

import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** What a client asks of its gateway. Any request may also be answered {@link Reply.Refused}. */
public sealed interface Request {
  /**
   * Opens the session, with no page tracked. Answered {@link Reply.Welcome} after a quorum read.
   * Only heartbeats and {@link Admin.Local} requests may come before that answer.
   *
   * @param identity with the epoch and number, the last place that the cache reached; 0 if none
   * @param operator whether it is an operator's tool, which a restore does not shut out
   */
  @Tag(1)
  record Open(long identity, long epoch, long number, boolean operator, Wanted wanted)
      implements Request {
    /** The kind of database that the client means to use. Any other turns it away. */
    public enum Wanted {
      /** One that was never restored, or has been promoted since. */
      LIVE,
      /** One that has not been promoted since a restore was awaited or begun. */
      REHEARSAL,
      /** For the commands that turn one kind into the other. */
      EITHER
    }

    public Open(long identity, long epoch, long number) {
      this(identity, epoch, number, false, Wanted.LIVE);
    }
  }

  /**
   * Keeps the session, and what is named here, alive. Answered {@link Reply.Stamp} at once.
   *
   * @param lockingClient the incarnation whose locks to renew, or 0
   * @param stamp the last that the client was given
   * @param reservations those held or waited for
   * @param pins the snapshots whose versions the servers should keep, in place of those that its
   *     holder has named before
   * @param holder a random number that the client keeps through all its sessions, or 0 if it has
   *     never pinned anything
   * @param turn rises with each heartbeat of that holder
   * @param usage for operators, or null if there is none to report
   */
  @Tag(2)
  record Heartbeat(
      long lockingClient,
      Reply.Stamp stamp,
      long[] reservations,
      long[] pins,
      long holder,
      long turn,
      @Nullable Usage usage)
      implements Request {
    /** Keeps only the session alive. */
    public static final Heartbeat PING = new Heartbeat(0, Reply.Stamp.NONE, new long[0]);

    /** Says nothing of usage. */
    public Heartbeat(
        long lockingClient,
        Reply.Stamp stamp,
        long[] reservations,
        long[] pins,
        long holder,
        long turn) {
      this(lockingClient, stamp, reservations, pins, holder, turn, null);
    }

    public Heartbeat with(@Nullable Usage usage) {
      return new Heartbeat(lockingClient, stamp, reservations, pins, holder, turn, usage);
    }

    /** Leaves any pins as they are. */
    public Heartbeat(long lockingClient, Reply.Stamp stamp, long[] reservations) {
      this(lockingClient, stamp, reservations, new long[0], 0, 0);
    }
  }

  /**
   * Asks for the present: the answer's changes cover every commit acknowledged before this arrived.
   * Answered {@link Reply.Synced}.
   *
   * @param wanted a few objects whose newest values should come along if they are at hand
   * @param afterCall if an earlier call of the connection has a higher number than this, they need
   *     only cover what was acknowledged before that one arrived
   */
  @Tag(3)
  record Sync(List<Held> wanted, long afterCall) implements Request {
    /** As {@code afterCall}, this lets no earlier call stand in. */
    public static final long NOW = Long.MAX_VALUE;

    public static final Sync PLAIN = new Sync(List.of(), NOW);
  }

  /**
   * Asks for the changes that the gateway has seen so far. It asks no other node, so they may fall
   * short of the present. Answered {@link Reply.Refreshed}.
   *
   * @param wanted as in a {@link Sync}
   */
  @Tag(17)
  record Refresh(List<Held> wanted) implements Request {}

  /** An object, and the number of the version whose value the client has, or 0. */
  record Held(long id, long number) {
    /** The most objects that one call may want. Any more are ignored. */
    public static final int MAX_WANTED = 64;
  }

  /**
   * Reads at a number that the client has been told. Answered {@link Reply.Pages}, in order.
   *
   * @param guess whether it only reads ahead. It then gets no large value, and a busy gateway
   *     refuses it.
   * @param orLater whether a later number will do. Pages that have changed since then come as they
   *     are now, and not stale
   */
  @Tag(4)
  record Fetch(long snapshot, List<PageQuery> queries, boolean guess, boolean orLater)
      implements Request {
    public Fetch(long snapshot, List<PageQuery> queries) {
      this(snapshot, queries, false, false);
    }
  }

  /**
   * Stops tracking pages and objects. Not answered. Never sent for a page with a fetch in flight.
   */
  @Tag(5)
  record Forget(long[] pages, ObjectSet objects) implements Request {
    public Forget(long[] pages) {
      this(pages, ObjectSet.EMPTY);
    }

    /** Names whole pages as such, which is shorter. */
    public static Forget of(ObjectSet all) {
      long[] pages = IntStream.range(0, all.pageCount()).mapToLong(all::page).toArray();
      LongPredicate whole = page -> all.maskOf(page) == Ids.ALL_SLOTS;
      return new Forget(
          LongStream.of(pages).filter(whole).toArray(),
          ObjectSet.ofPages(LongStream.of(pages).filter(whole.negate()).toArray(), all::maskOf));
    }
  }

  /**
   * Replaces the set of objects whose changes are pushed, at a bounded rate, if their pages are
   * tracked. Answered {@link Reply.Done}.
   */
  @Tag(6)
  record Watch(ObjectSet objects) implements Request {}

  /**
   * Lists objects from an id upwards, across shards. Answered {@link Reply.Scanned}.
   *
   * @param since lists only what was written or deleted after this number
   */
  @Tag(7)
  record Scan(long snapshot, long fromId, long since) implements Request {
    /** As {@code since}, it asks for all objects that exist, and no deletions. */
    public static final long LIVE_OBJECTS = -1;

    public Scan(long snapshot, long fromId) {
      this(snapshot, fromId, LIVE_OBJECTS);
    }
  }

  /** Asks about the log of commits, or about an object's past. */
  sealed interface OfLog extends Request {}

  /**
   * Asks for the commits after a number, as far as the gateway has seen. Answered {@link
   * Reply.Scanned}, with a {@link CommitRecord} as the value of each version.
   */
  @Tag(80)
  record Log(long after, int most) implements OfLog {}

  /** Asks where the history begins. Answered {@link Reply.Earliest}. */
  @Tag(81)
  record Earliest() implements OfLog {}

  /**
   * Asks for the version that each of these objects had at its number. Answered {@link
   * Reply.Scanned}, with each such version once. Values that do not fit are withheld.
   *
   * @param ids in ascending order. An id's numbers descend
   */
  @Tag(120)
  record VersionsAt(long[] ids, long[] numbers, int maxBytes) implements OfLog {}

  /**
   * Asks for the baseline with this name, or all if it is empty. Answered {@link Reply.Baselines}.
   */
  @Tag(121)
  record Baselines(String name) implements OfLog {}

  /** Asks who has snapshots open. Answered {@link Reply.Pins}. */
  @Tag(122)
  record Pins() implements OfLog {}

  /** Asks for these commits. Answered like {@link Log}, with the first few or all. */
  @Tag(82)
  record Commits(long[] numbers) implements OfLog {}

  /**
   * Asks for an object's versions up to a number. Answered {@link Reply.Scanned}, newest first and
   * without a gap. They may stop anywhere, and be none.
   */
  @Tag(83)
  record Versions(long id, long through, int most) implements OfLog {}

  /**
   * Commits, and ends the reservation whatever the outcome. Sent at most once for an id. Answered
   * {@link Reply.Committed}, with this commit's own values withheld from the changes, or {@link
   * Reply.Conflict}. After a conflict or a refusal it can never commit; after {@link Reply.Unknown}
   * it is in doubt.
   *
   * @param snapshot the number up to which the reads are known to be current
   * @param writes in ascending order of id, at least one
   * @param reservation the one that this attempt holds, or 0
   * @param lockingClient the incarnation under which the client takes its locks, or 0. It can be an
   *     earlier one than the id's.
   * @param locks the client's locks that cover something read or written, which must still stand
   * @param bases in the order of the writes, those whose values are a {@link Delta} from the
   *     version named. If the gateway lacks one, it refuses the commit as too old.
   * @param defers whether its number may be deferred, which takes a reservation that defers. If it
   *     has none and would wait for readers, it is answered with a conflict at once.
   * @param deferredReads those of the reads that were of deferred values, and not at the snapshot
   * @param wholes unwritten objects of which a written one is a hidden part, such as a sum or an
   *     index. Another's lock or claim on one refuses the commit.
   * @param undoes goes with every message. An older cluster keeps only the message, which then says
   *     the same
   * @param needsUndoes whether it does not, so that an older cluster must refuse the commit
   */
  @Tag(8)
  record Commit(
      TxId id,
      long snapshot,
      ObjectSet reads,
      List<Write> writes,
      long reservation,
      long lockingClient,
      long[] locks,
      List<Held> bases,
      String message,
      boolean defers,
      List<DeferredRead> deferredReads,
      @Since(value = FormatVersion.V0_6, droppable = true) long[] wholes,
      @Since(value = FormatVersion.V0_7, droppable = true) List<String> edits,
      @Since(value = FormatVersion.V0_8, droppable = true) @Nullable Undoes undoes,
      @Since(FormatVersion.V0_8) boolean needsUndoes)
      implements Request {
    public static final int MAX_DELTAS = 1024;

    /** With whole values only, and no message. */
    public Commit(
        TxId id,
        long snapshot,
        ObjectSet reads,
        List<Write> writes,
        long reservation,
        long lockingClient,
        long[] locks) {
      this(
          id,
          snapshot,
          reads,
          writes,
          reservation,
          lockingClient,
          locks,
          List.of(),
          "",
          false,
          List.of(),
          new long[0],
          List.of(),
          null,
          false);
    }

    public Commit with(List<Write> writes, List<Held> bases) {
      return with(reads, deferredReads, writes, bases);
    }

    public Commit withReads(ObjectSet reads, List<DeferredRead> deferredReads) {
      return with(reads, deferredReads, writes, bases);
    }

    private Commit with(
        ObjectSet reads, List<DeferredRead> deferredReads, List<Write> writes, List<Held> bases) {
      return new Commit(
          id,
          snapshot,
          reads,
          writes,
          reservation,
          lockingClient,
          locks,
          bases,
          message,
          defers,
          deferredReads,
          wholes,
          edits,
          undoes,
          needsUndoes);
    }
  }

  /** A read of a {@link Reply.DeferredWrite}. */
  record DeferredRead(long id, long key) {
    /** The other reads, which were at the snapshot. */
    public static ObjectSet removeAll(List<DeferredRead> deferred, ObjectSet reads) {
      return deferred.isEmpty()
          ? reads
          : reads.without(ObjectSet.of(deferred.stream().mapToLong(DeferredRead::id).toArray()));
    }
  }

  /**
   * Waits for room at the gateway, before a bulk commit is sent. Answered {@link Reply.Done}.
   *
   * @param ticket the client's name for this credit
   * @param bytes as {@link Limits#commitBytes} counts them
   */
  @Tag(70)
  record Credit(long ticket, long bytes) implements Request {}

  /** Follows the commit that used the credit, or ends the wait. Answered {@link Reply.Done}. */
  @Tag(71)
  record ReturnCredit(long ticket) implements Request {}

  /**
   * Begins a {@link Commit} that comes without its writes. They follow at once, in pieces that have
   * the same call's number. It is answered as one call, and a refusal may come before the last
   * piece.
   */
  @Tag(72)
  record CommitHead(Commit commit, int writes) implements Request {}

  @Tag(73)
  record CommitPiece(List<Write> writes) implements Request {}

  /**
   * Stands in for a call, or for the rest of one, that the connection's version cannot carry. It is
   * refused in the order of the other answers.
   */
  @Tag(74)
  record Unsupported(String why) implements Request {}

  /** Asks what a backup or a restore needs of the ledger. Answered {@link Reply.Described}. */
  @Tag(28)
  record Describe() implements Request {}

  /** Gives up a reservation that no commit will end. Not answered. */
  @Tag(9)
  record Release(long reservation) implements Request {}

  /**
   * Holds back the later calls, but for heartbeats, until the receiver has seen this commit. A
   * client with a site node hears of commits from two sides, and either may be ahead. Not answered.
   */
  @Tag(150)
  record Await(long number) implements Request {}

  /**
   * Makes this a site node's session. It is then pushed every change that it tracks, every new
   * commit number, and {@link Reply.RevokedNames}. Answered {@link Reply.Done}, after those names.
   */
  @Tag(151)
  record Follow() implements Request {}

  /** Asks how far the second site has got. Answered {@link Reply.Mirrored}, after a quorum read. */
  @Tag(210)
  @Since(FormatVersion.V0_7)
  record Mirrored() implements Request {}

  /** A request that the gateway passes to the sequencer. Each may safely be sent again. */
  sealed interface Sequenced extends Request
      permits Register,
          Allocate,
          Resolve,
          Reserve,
          Lock,
          Unlock,
          CheckLock,
          Inspect,
          Now,
          Pin,
          KeepBaseline,
          DropBaseline,
          Ticket,
          Ticketed,
          Ordered {}

  /** A request that may undo another, or be undone by one. */
  sealed interface Ordered extends Sequenced permits Claims, Admin.Change {}

  /** Asks for a ticket for a {@link Ticketed} change. Answered {@link Reply.Ticket}. */
  @Tag(98)
  record Ticket() implements Sequenced {}

  /**
   * Carries out a change, unless another that it could undo has been decided since the ticket was
   * given, or the sequencer has changed. It is then answered {@link Reply.Fenced}. So a copy that
   * was held up, for however long, does nothing once its sender or anybody else has gone on.
   */
  @Tag(99)
  record Ticketed(Reply.Ticket ticket, Ordered change) implements Sequenced {}

  /**
   * Asks for the time of day that commits now get. Answered {@link Reply.Now}.
   *
   * @param millis the time that is looked for. Once it has passed, the first answer is repeated
   */
  @Tag(85)
  record Now(long millis) implements Sequenced {}

  /**
   * Names a client's pins as a {@link Heartbeat} does. Answered {@link Reply.Done} once they are in
   * the log, or refused if this commit, which is among them, is too old.
   */
  @Tag(123)
  record Pin(long commit, long[] pins, long holder, long turn) implements Sequenced {
    /**
     * The holder for backups in parts, for admins only. Their pins go in the order of their
     * commits.
     */
    public static final long BACKUPS = 1;
  }

  /**
   * Keeps a commit under a name, unless that is taken. Answered {@link Reply.Baselines} with the
   * one that has the name, which may not be confirmed yet.
   *
   * @param ticket as in a {@link Ticketed} change, so that a late copy revives no dropped baseline
   */
  @Tag(124)
  record KeepBaseline(
      String name,
      long commit,
      @Since(value = FormatVersion.V0_6, droppable = true) Reply.@Nullable Ticket ticket)
      implements Sequenced {}

  /** Answered {@link Reply.Done}. The serial keeps a late copy from dropping a later baseline. */
  @Tag(125)
  record DropBaseline(String name, long serial) implements Sequenced {}

  /** Asks for a client incarnation. Answered {@link Reply.Registered}. */
  @Tag(10)
  record Register() implements Sequenced {}

  /**
   * Asks for pages that nobody has used. Answered {@link Reply.Allocated}.
   *
   * @param near an object on whose shard they should be if it has room, or 0
   * @param bytes what they will hold, if many are taken long before they are filled. The shard then
   *     counts as that much fuller at once.
   * @param area the one that they are in, wherever {@code near} is
   */
  @Tag(11)
  record Allocate(long near, int pages, long bytes, @Since(FormatVersion.V0_7) String area)
      implements Sequenced {
    public Allocate(long near, int pages, long bytes) {
      this(near, pages, bytes, Rights.NO_AREA);
    }

    public Allocate(long near, int pages) {
      this(near, pages, 0);
    }
  }

  /**
   * Finds a commit's outcome, or makes sure that it never commits. Answered {@link
   * Reply.Committed}, {@link Reply.Fenced} or {@link Reply.Unknown}.
   */
  @Tag(12)
  record Resolve(TxId id) implements Sequenced {}

  /**
   * Waits for a reservation of these objects. Answered {@link Reply.Refreshed} with changes that
   * reach the grant. That is no quorum read, so the transaction still needs a commit or a sync.
   *
   * @param reservation a random positive number
   * @param holdMillis how long it expects to hold them, if it gives way to their writers; else 0
   * @param limitMillis how long after the grant others may stop waiting for it
   * @param wanted as in a {@link Refresh}
   * @param defers whether it has reserved all that it reads, and takes deferred values. If there
   *     are any, it is answered {@link Reply.Granted}.
   * @param firm whether no commit may be deferred behind this reader. A deferred commit is numbered
   *     early if its client stops waiting, and the reader then loses.
   * @param slowMillis how long a distant or long update expects to hold its objects, and 0 for any
   *     other. It may have to wait for a round.
   */
  @Tag(13)
  record Reserve(
      long reservation,
      ObjectSet shared,
      ObjectSet exclusive,
      long holdMillis,
      long limitMillis,
      List<Held> wanted,
      boolean defers,
      boolean firm,
      long slowMillis)
      implements Sequenced {
    /** A request that is neither firm nor slow. */
    public Reserve(
        long reservation,
        ObjectSet shared,
        ObjectSet exclusive,
        long holdMillis,
        long limitMillis,
        List<Held> wanted,
        boolean defers) {
      this(reservation, shared, exclusive, holdMillis, limitMillis, wanted, defers, false, 0);
    }

    public boolean covers(long id) {
      return shared.contains(id) || exclusive.contains(id);
    }

    public Reserve withShared(ObjectSet shared) {
      return new Reserve(
          reservation,
          shared,
          exclusive,
          holdMillis,
          limitMillis,
          wanted,
          defers,
          firm,
          slowMillis);
    }

    public Reserve withNothingWanted() {
      return new Reserve(
          reservation,
          shared,
          exclusive,
          holdMillis,
          limitMillis,
          List.of(),
          defers,
          firm,
          slowMillis);
    }

    public int pageCount() {
      return shared.pageCount() + exclusive.pageCount();
    }
  }

  /**
   * Takes a lock, numbered by its client from 1 upwards. Answered {@link Reply.Done}. Once it or a
   * later one has ended it is refused as lost, so that a late copy cannot take it again.
   *
   * @param stamp as in a heartbeat. The lock is also refused as lost if its lease would be all but
   *     over
   */
  @Tag(14)
  record Lock(long client, long lock, ObjectSet objects, Reply.Stamp stamp) implements Sequenced {}

  /** Answered {@link Reply.Done}. */
  @Tag(15)
  record Unlock(long client, long lock) implements Sequenced {
    /** As the lock, this ends all that the client has, and any that it may yet ask for. */
    public static final long ALL = Long.MAX_VALUE;
  }

  /** Answered {@link Reply.Done} if the lock stands, and otherwise refused as lost. */
  @Tag(24)
  record CheckLock(long client, long lock) implements Sequenced {}

  /** Asks who has locked an object. Answered {@link Reply.Holder} or, for nobody, Done. */
  @Tag(16)
  record Inspect(long id) implements Sequenced {}

  /** Takes, ends or looks at claims. */
  @Tag(97)
  record Claims(ClaimCall call) implements Ordered {}

  /** What operators ask. Answered {@link Reply.Done} unless it says otherwise. */
  sealed interface Admin extends Request {
    /** Answered by the node alone, so it works without a quorum. */
    sealed interface Local extends Admin {}

    /** A logged change to the cluster. */
    sealed interface Change extends Admin, Ordered {}

    /** Answered {@link Reply.Status}. */
    @Tag(30)
    record Status() implements Local {}

    /** Answered {@link Reply.Sessions}. */
    @Tag(119)
    record Sessions() implements Local {}

    /** Answered {@link Reply.RevokedNodes}. */
    @Tag(50)
    record RevokedNodes() implements Local {}

    /**
     * Answered {@link Reply.RevokedNames}. A caller that is itself revoked is told only that.
     *
     * @param databases it is refused unless the node's is one of these, or has replaced one
     */
    @Tag(172)
    @Since(FormatVersion.V0_6)
    record RevokedNames(List<Long> databases) implements Local {}

    /** Declares this node's disk to be its newest, so that it votes without catching up. */
    @Tag(31)
    record Vouch() implements Local {}

    /** Answered {@link Reply.OwnLog}. */
    @Tag(36)
    record DescribeOwn() implements Local {}

    /** Answered {@link Reply.OwnRights}. */
    @Tag(233)
    @Since(FormatVersion.V0_8)
    record DescribeRights() implements Local {}

    /**
     * Prepares this node to {@link Retire}. It proposes nothing as a leader until it is resumed or
     * restarted, and serves reads as before.
     *
     * @param database it is refused if the node belongs to another
     * @param successor it is refused while the node is suspended for another
     * @param run a random number that names one run of {@code promote}
     */
    @Tag(170)
    @Since(FormatVersion.V0_6)
    record Suspend(long database, long successor, long run) implements Local {}

    /** Takes back a {@link Suspend} for this successor, if there was one. */
    @Tag(171)
    @Since(FormatVersion.V0_6)
    record Resume(long successor) implements Local {}

    /**
     * Has this node note on its disk that its database is replaced. It takes no more entries into
     * its log, soon halts, and never starts on that disk again.
     *
     * @param database it is refused if the node belongs to another
     * @param throughCommit it is refused if the node's log has a later commit, applied or not
     * @param run it is refused if the node was resumed or restarted since this run's {@link
     *     Suspend}, since what the run then checked may have changed. 0 needs no suspension
     */
    @Tag(37)
    record Retire(
        long database, long successor, long throughCommit, @Since(FormatVersion.V0_6) long run)
        implements Local {}

    /** Adds a node, or changes its address or zone and ends its draining. */
    @Tag(32)
    record AddNode(int node, String address, String zone) implements Change {}

    /** Adds a node to either site, unless its number is that of a node at another address. */
    @Tag(247)
    @Since(FormatVersion.V0_8)
    record AddNew(int node, String address, String zone, boolean isMirror) implements Change {}

    /** Adds a node to the second site, or changes it as {@link AddNode} does. */
    @Tag(211)
    @Since(FormatVersion.V0_7)
    record AddMirror(int node, String address, String zone) implements Change {}

    /** Makes this node's site the main one, with no loss. It is refused as passing until then. */
    @Tag(212)
    @Since(FormatVersion.V0_7)
    record SwitchOver(int node) implements Change {}

    /** A step of a take-over. Each is answered {@link Reply.Mirror}, once it is on disk. */
    sealed interface OfTakeOver extends Local {}

    @Tag(213)
    @Since(FormatVersion.V0_7)
    record DescribeMirror() implements OfTakeOver {}

    /**
     * Has this node leave the main site for good, and promise the term to one run of a take-over.
     * It is refused if the node has seen such a term, or hears the main site.
     */
    @Tag(214)
    @Since(FormatVersion.V0_7)
    record LeaveMainSite(long database, long term) implements OfTakeOver {}

    /**
     * Once a majority has promised the term, has this node end its log at the index, and stand. It
     * logs the revocations and withdrawals with that, so that those clients never get in. The
     * command repeats them in any case, since a cluster before version 0.8 is not sent them.
     *
     * @param voters empty for all of the site, unless the operator has given up the others
     */
    @Tag(215)
    @Since(FormatVersion.V0_7)
    record TakeOverAt(
        long database,
        long term,
        long index,
        @Since(value = FormatVersion.V0_8, droppable = true) List<String> revoked,
        @Since(value = FormatVersion.V0_8, droppable = true) List<Areas.Withdrawal> withdrawals,
        @Since(FormatVersion.V0_8) List<Integer> voters)
        implements OfTakeOver {}

    /** Answered {@link Reply.Identity}. */
    @Tag(116)
    record Identify() implements Local {}

    /** Where a node is to be called. */
    record Address(int node, String address) {}

    /**
     * Has this node call the others at these addresses, so that nodes which have all moved can form
     * the quorum for a {@link MoveNodes}. It forgets them when it restarts.
     *
     * @param run it is refused by any other process than that of this {@link Reply.Identity}
     */
    @Tag(115)
    record Introduce(long run, List<Address> nodes) implements Local {}

    /** Gives members new addresses, all at once, so that they may swap. */
    @Tag(118)
    record MoveNodes(List<Address> nodes) implements Change {}

    /** Moves everything off a node, alive or dead, and then drops it from the cluster. */
    @Tag(33)
    record DrainNode(int node) implements Change {}

    /** Ends all the snapshots of one client. */
    @Tag(126)
    record DropPins(long holder) implements Change {}

    /** For so long the node may be silent without being rebuilt elsewhere. With 0 that ends. */
    @Tag(117)
    record SetMaintenance(int node, long millis) implements Change {}

    /**
     * Shuts out every certificate with this name, or with this {@link Credentials#keyNameOf key}.
     */
    @Tag(34)
    record Revoke(String name) implements Change {}

    /** Adds a site node, or changes its address. Revoking its name removes it. */
    @Tag(152)
    record AddSite(SiteAddress site) implements Change {}

    /** Answered {@link Reply.Sites}. */
    @Tag(153)
    record Sites() implements Local {}

    /** Answered {@link Reply.SiteReport}, by a site node only. */
    @Tag(154)
    record DescribeSite() implements Local {}

    /** Raises the cluster version to the newest of the release that every node runs. */
    @Tag(110)
    record FinishUpgrade() implements Change {}

    /** Turns away the clients of earlier releases. */
    @Tag(111)
    record SetOldestClient(ReleaseNumber release) implements Change {}

    /** Takes pages for objects that bring their own ids. Answered {@link Reply.Allocated}. */
    @Tag(51)
    record Allocate(int pages, @Since(FormatVersion.V0_7) String area) implements Change {
      public Allocate(int pages) {
        this(pages, Rights.NO_AREA);
      }
    }

    /** Opens a first shard for an area, unless there is one with this name. */
    @Tag(230)
    @Since(FormatVersion.V0_7)
    record CreateArea(String name) implements Change {}

    /** Replaces a group's right to an area. */
    @Tag(231)
    @Since(FormatVersion.V0_7)
    record Grant(String area, Areas.Grant grant) implements Change {}

    /** During a restore, and after its shards are provisioned, takes the backup's areas. */
    @Tag(232)
    @Since(FormatVersion.V0_7)
    record RestoreAreas(Areas areas) implements Change {}

    /** Opens shards up to this one and marks its pages below this number as used, for a restore. */
    @Tag(35)
    record Provision(int shard, long nextPage) implements Change {}

    /**
     * Shuts out all but operators until {@link EndRestore}, and makes the database a rehearsal
     * until {@link Promote}.
     *
     * @param commitNumber it is refused if anything has been committed after this
     * @param source names the backup. It is refused while another's restore is unfinished
     */
    @Tag(38)
    record BeginRestore(long commitNumber, String source) implements Change {}

    /**
     * During a restore, has the next commit follow this number, unless the last already does.
     *
     * @param isForPromotion it then does so in a rehearsal, whose history begins anew there
     */
    @Tag(84)
    record SkipTo(long commitNumber, @Since(FormatVersion.V0_8) boolean isForPromotion)
        implements Change {}

    /**
     * During a restore, does as {@link KeepBaseline} does for a baseline of the backup.
     *
     * @param rank negative, so that it is listed before those that are named after the restore
     */
    @Tag(127)
    record RestoreBaseline(String name, long commit, String author, long millis, long rank)
        implements Change {}

    @Tag(39)
    record EndRestore() implements Change {}

    /** Lets workstations into a database that awaits a restore, unless one has begun. */
    @Tag(149)
    record OpenEmpty() implements Change {}

    /**
     * Declares that a restored database replaces its original, so that it serves workstations.
     *
     * @param commitNumber it is refused if anything has been committed after this
     * @param sameBaselines whether it is refused if the rehearsal has named or dropped a baseline
     * @param source unless this is empty, it is refused if the rehearsal's source is another
     */
    @Tag(76)
    record Promote(
        long commitNumber,
        @Since(value = FormatVersion.V0_6, droppable = true) boolean sameBaselines,
        @Since(value = FormatVersion.V0_6, droppable = true) String source)
        implements Change {}

    /** Replaces a restored rehearsal's source, provided that it is still the one expected. */
    @Tag(175)
    @Since(FormatVersion.V0_6)
    record AmendSource(String expected, String source) implements Change {}
  }
}
