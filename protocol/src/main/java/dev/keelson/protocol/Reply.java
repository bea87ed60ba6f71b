package dev.keelson.protocol;

import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The result of a {@link Request}. */
public sealed interface Reply {
  Done DONE = new Done();

  @Tag(1)
  record Done() implements Reply {}

  /**
   * The session is open.
   *
   * @param trusted whether the cache's place lies in this database's history. If not, the cache,
   *     open transactions, the incarnation and allocated pages are all void.
   * @param gateways the address of every node of the main site
   * @param mirrors those of the second site, which serve only after a take-over or a switch-over
   * @param takeOvers the database's, oldest first
   * @param sharedThrough if a take-over lost the cache's place, the commit up to which the cache is
   *     still right. Otherwise 0
   */
  @Tag(2)
  record Welcome(
      long identity,
      boolean trusted,
      List<String> gateways,
      @Since(FormatVersion.V0_7) List<String> mirrors,
      @Since(FormatVersion.V0_7) List<TakeOver> takeOvers,
      @Since(FormatVersion.V0_7) long sharedThrough,
      @Since(FormatVersion.V0_7) Scope scope)
      implements Reply {
    public Welcome(long identity, boolean trusted, List<String> gateways) {
      this(identity, trusted, gateways, List.of(), List.of(), 0, Scope.FULL);
    }
  }

  /**
   * The client's group, which is empty if it is not restricted, and the areas that it may know of.
   * Sent unasked when those change, unless a right is taken away, which ends the session.
   */
  @Tag(230)
  @Since(FormatVersion.V0_7)
  record Scope(String group, Areas areas, @Since(FormatVersion.V0_8) boolean hasOwnRoots)
      implements Reply {
    public static final Scope FULL = new Scope("", Areas.NONE, false);

    public static Scope of(Rights rights) {
      return new Scope(rights.group(), rights.areas(), rights.hasOwnRoots());
    }

    public Rights rights() {
      return new Rights(group, areas, hasOwnRoots);
    }
  }

  /**
   * How far the second site has got.
   *
   * @param index the last entry of the log that the gateway has applied
   * @param mirroredIndex the last that a take-over would keep, or 0 if none could be made now
   * @param mirroredCommit the same for commits
   */
  @Tag(210)
  @Since(FormatVersion.V0_7)
  record Mirrored(
      boolean hasSecondSite,
      long index,
      long mirroredIndex,
      long mirroredCommit,
      List<TakeOver> takeOvers)
      implements Reply {}

  @Tag(211)
  @Since(FormatVersion.V0_7)
  record Mirror(MirrorState state) implements Reply {}

  /** The answer's changes are what was asked for. */
  sealed interface Moved extends Reply {
    /** Those wanted objects that were at hand, as of the answer's {@code through}. */
    List<Version> wanted();
  }

  @Tag(3)
  record Synced(List<Version> wanted) implements Moved {}

  /** Unlike {@link Synced}, it is no sign that the gateway reaches the sequencer. */
  @Tag(16)
  record Refreshed(List<Version> wanted) implements Moved {}

  /**
   * A reservation is granted, and commits that have no numbers yet have written some of its
   * objects.
   *
   * @param number the other reserved objects go with those values as they were at this number
   */
  @Tag(17)
  record Granted(List<Version> wanted, long number, List<DeferredWrite> deferred)
      implements Moved {}

  /** A write of a commit that is durable and cannot abort. The key names that commit. */
  record DeferredWrite(long key, Write write) {}

  /**
   * The pages of a fetch.
   *
   * @param snapshot the number at which they were read. It is the fetch's own, unless that allowed
   *     a later one, and never past the answer's {@code through}
   */
  @Tag(4)
  record Pages(long snapshot, List<PageImage> pages) implements Reply {}

  /** Some objects with their values, and the id to go on from, which is 0 at the end. */
  @Tag(5)
  record Scanned(List<Version> versions, long nextId) implements Reply {}

  @Tag(6)
  record Committed(long number) implements Reply {}

  /** Names, without values, some of the newer versions that replaced what was read. */
  @Tag(7)
  record Conflict(List<Version> newer) implements Reply {}

  /**
   * The transaction has not committed, because readers hold these objects that it writes. Run again
   * under a reservation, it need not wait for them.
   */
  @Tag(18)
  record MustReserve(ObjectSet held) implements Reply {}

  /**
   * The transaction has not committed, because others hold what it writes and the nodes have no
   * room for it to wait. This reservation keeps its place, and stands for any that it named. Once
   * that is granted, the writes may be sent again under it.
   */
  @Tag(19)
  record MustWait(long reservation) implements Reply {}

  /** The transaction has not committed and never will. */
  @Tag(8)
  record Fenced() implements Reply {}

  /** A moment in the work of one sequencer: how many changes it had decided. */
  @Tag(98)
  record Ticket(long sequencer, long changes) implements Reply {}

  /** The transaction's outcome is not remembered. */
  @Tag(9)
  record Unknown() implements Reply {}

  @Tag(10)
  record Registered(long client) implements Reply {}

  @Tag(11)
  record Allocated(long firstPage, int pages) implements Reply {}

  @Tag(12)
  record Holder(String name) implements Reply {}

  /** One node's own sessions, and the addresses of all nodes, by which to ask for the rest. */
  @Tag(119)
  record Sessions(SessionList own, List<String> nodes) implements Reply {}

  /**
   * Who answers at an address.
   *
   * @param database 0 while it has joined none
   * @param run a random number of this process, which tells it from one on a copy of its folder
   */
  @Tag(116)
  record Identity(int node, long database, long run) implements Reply {}

  @Tag(13)
  record Status(NodeStatus status) implements Reply {}

  /**
   * The names of revoked nodes. Also sent unasked, as a session opens and when they change.
   *
   * @param rehearsal whether they are a rehearsal's, and so say nothing about the live cluster
   * @param gateways the nodes' addresses, at which to ask for a second opinion
   */
  @Tag(50)
  record RevokedNodes(List<String> names, boolean rehearsal, List<String> gateways)
      implements Reply {}

  /**
   * The request was not carried out. The message is for people. Sent unasked, it says why the
   * connection is about to end, and nothing about the calls in flight.
   */
  @Tag(14)
  record Refused(Reason reason, String message) implements Reply {}

  /**
   * Sent unasked: the gateway at this address is nearer to what the client writes, or less busy.
   *
   * @param isUrgent whether to follow it even soon after another
   */
  @Tag(15)
  record Redirect(String address, boolean isUrgent) implements Reply {}

  /**
   * Part of the gateway's ledger.
   *
   * @param restoring whether a restore is awaited or under way
   * @param rehearsal whether it has not been promoted since a restore was awaited or begun
   * @param source names the backup that it came from, or is empty
   * @param restoredAt the last commit of its restore, or 0
   * @param nextPages by shard, the first page that was never handed out
   * @param baselinesChanged whether it is a rehearsal that has named or dropped a baseline
   * @param droppedBaselines those that it has dropped as a rehearsal, until it is promoted
   * @param mirrors the addresses of the second site
   */
  @Tag(28)
  record Described(
      long identity,
      boolean restoring,
      boolean rehearsal,
      String source,
      long restoredAt,
      List<Integer> nodes,
      List<String> gateways,
      List<Long> nextPages,
      List<String> revoked,
      List<Epoch> epochs,
      @Since(value = FormatVersion.V0_6, droppable = true) boolean baselinesChanged,
      @Since(value = FormatVersion.V0_6, droppable = true) List<Baselines.Entry> droppedBaselines,
      @Since(FormatVersion.V0_7) List<String> mirrors,
      @Since(FormatVersion.V0_7) Scope scope)
      implements Reply {
    /** Where the database may be served, now or after a take-over. */
    public List<String> bothSites() {
      return Stream.concat(gateways.stream(), mirrors.stream()).toList();
    }

    /** A leader's term, and the commit number that it started from. */
    public record Epoch(long epoch, long startNumber) {}
  }

  /**
   * What one node's whole log says of its database, as in {@link Described}. Without a leader a
   * node cannot tell which of its last entries were acknowledged, so all of them count.
   *
   * @param members also those that the last entries would remove
   * @param details never null in a version that is still spoken
   */
  @Tag(30)
  record OwnLog(
      int node,
      boolean leads,
      long identity,
      boolean rehearsal,
      String source,
      long commitNumber,
      List<Member> members,
      @Since(value = FormatVersion.V0_6, droppable = true) @Nullable Details details)
      implements Reply {
    public record Member(int node, String address) {}

    /** What the commit number does not show. */
    public record Details(
        List<Described.Epoch> epochs,
        List<Baselines.Entry> baselines,
        List<String> revoked,
        List<Long> nextPages) {}
  }

  /**
   * The areas in a node's own log.
   *
   * @param restored those that a rehearsal's restore left. None in a live database
   * @param widest the most that each group has had, since the database's restore or upgrade
   */
  @Tag(231)
  @Since(FormatVersion.V0_8)
  record OwnRights(Areas areas, Areas restored, Areas widest) implements Reply {}

  /**
   * Every commit from this one on can be read, and the log holds those after it.
   *
   * @param millis a time by which this commit had been made, or {@link Long#MAX_VALUE}
   * @param ageMillis it was made at least this long ago
   */
  @Tag(80)
  record Earliest(long number, long millis, long ageMillis) implements Reply {}

  /**
   * The sequencer's time of day, and the last commit by then. Within an epoch, times never go back.
   * While too few clocks agree, an epoch's times are {@link CommitRecord#UNDATED}.
   *
   * @param epochStarts in ascending order, the commits after which an epoch began
   * @param epochMillis when the present epoch began
   * @param doubtfulFromMillis if the clock has just been set forward, from when; else {@link
   *     Long#MAX_VALUE}
   * @param dates of the past epochs that have commits, unless a release before 0.4.0 began them
   * @param setBackAt the last commit when the clock was last set back, or 0
   * @param presentMillis differs from {@code millis} if an earlier answer is repeated
   */
  @Tag(81)
  record Now(
      long millis,
      long number,
      long[] epochStarts,
      long epochMillis,
      long doubtfulFromMillis,
      List<Dates> dates,
      long setBackAt,
      long presentMillis)
      implements Reply {
    /** The times of the first and the last commit of the epoch that began after a commit. */
    public record Dates(long epochStart, long firstMillis, long lastMillis) {}
  }

  /**
   * A moment on the log's clock, as a leader last told a gateway. A client that repeats it shows
   * that it was alive after that moment, so the lease of its locks runs from there.
   *
   * @param sequencer names the leader's term
   */
  @Tag(82)
  record Stamp(long sequencer, long logMillis) implements Reply {
    /** The beginning of the log, which every client has outlived. */
    public static final Stamp NONE = new Stamp(0, 0);
  }

  /** Oldest first. */
  @Tag(121)
  record Baselines(List<Entry> baselines) implements Reply {
    /**
     * A commit that is kept under a name. The ledger stores this too.
     *
     * @param serial no other baseline ever has it
     * @param millis when it was named, or {@link CommitRecord#UNDATED}
     * @param rank orders baselines as they were named, which a restore does in another order
     * @param confirmedAt the newest commit when a majority of every shard's replicas had saved it
     */
    public record Entry(
        long serial,
        String name,
        long commit,
        String author,
        long millis,
        long rank,
        long confirmedAt) {
      public static final long UNCONFIRMED = Long.MAX_VALUE;

      public boolean confirmed() {
        return confirmedAt != UNCONFIRMED;
      }

      public Entry asConfirmedAt(long newest) {
        return new Entry(serial, name, commit, author, millis, rank, newest);
      }
    }
  }

  /** The clients that have snapshots open, those with the oldest first. */
  @Tag(122)
  record Pins(List<Hold> holds) implements Reply {
    /** One client's snapshots: how many commits they pin, and the oldest. */
    public record Hold(long holder, String name, int commits, long oldest, long silentMillis) {}
  }

  /** Sent unasked: the nodes' addresses, which have changed since the {@link Welcome}. */
  @Tag(29)
  record Members(List<String> gateways, @Since(FormatVersion.V0_7) List<String> mirrors)
      implements Reply {
    public Members(List<String> gateways) {
      this(gateways, List.of());
    }
  }

  /** Sent unasked while a call arrives slowly, which its sender cannot see for itself. */
  @Tag(70)
  record Progress() implements Reply {}

  /** Sent unasked: this gateway is slow or about to stop, and the one at this address is not. */
  @Tag(60)
  record Leave(String address) implements Reply {}

  /** Some claims, and for {@link ClaimCall.Show} the objects of the one. */
  @Tag(97)
  record Claims(List<ClaimSummary> claims, ObjectSet objects) implements Reply {}

  /** A claim without its objects. */
  record ClaimSummary(
      long number,
      String holder,
      String name,
      int size,
      long remainingMillis,
      @Nullable String brokenBy) {}

  /**
   * Sent unasked, beside another answer: pages that several sessions have begun to miss.
   *
   * @param gapMillis for each page, how long an average session would take to come by it
   */
  @Tag(40)
  record Popular(
      long[] pages, @Since(value = FormatVersion.V0_7, droppable = true) long[] gapMillis)
      implements Reply {
    public Popular only(LongPredicate shown) {
      int[] kept = IntStream.range(0, pages.length).filter(i -> shown.test(pages[i])).toArray();
      return new Popular(
          IntStream.of(kept).mapToLong(i -> pages[i]).toArray(),
          IntStream.of(kept).mapToLong(i -> gapMillis[i]).toArray());
    }
  }

  /**
   * Sent unasked: the cluster is overloaded, so for this long the client should run no more updates
   * at once than these.
   *
   * @param refuses whether it should refuse the others, instead of letting them queue
   */
  @Tag(71)
  record Crowded(int millis, int updates, boolean refuses) implements Reply {}

  /**
   * Sent unasked, before the refusal that ends the session: the client's name is revoked.
   *
   * @param databases the one that says so, and those that it was restored from or has replaced.
   * @param restoredAt its nodes' addresses if it is a restore, which may have replaced a database
   *     that it knows nothing of
   */
  @Tag(73)
  record Revoked(
      @Since(value = FormatVersion.V0_6, droppable = true) List<Long> databases,
      @Since(value = FormatVersion.V0_6, droppable = true) List<String> restoredAt)
      implements Reply {
    /** Whether a cache of this database, or of none yet, must be erased. */
    public boolean concerns(long database) {
      return database == 0 || databases.isEmpty() || databases.contains(database);
    }
  }

  /**
   * The site nodes. Also sent unasked, before a {@link Welcome} if there are any, and on a change.
   */
  @Tag(150)
  record Sites(List<SiteAddress> sites) implements Reply {}

  /**
   * Sent unasked to a site node, before any later commit: all the names that it must not serve.
   *
   * @param isComplete for another database's node: whether a quorum has confirmed, after the
   *     request came, that there are no others
   * @param era for a node of the same database: that of the last take-over
   */
  @Tag(151)
  record RevokedNames(
      List<String> names,
      @Since(value = FormatVersion.V0_7, droppable = true) boolean isComplete,
      @Since(FormatVersion.V0_7) long era)
      implements Reply {
    public RevokedNames(List<String> names) {
      this(names, false, 0);
    }
  }

  /**
   * A site node's state, with counts since its start.
   *
   * @param trouble why it has no session with the cluster, or empty if it has one
   * @param localFetches those of its workstations' fetches that did not wait for the cluster
   * @param linkBytes sent to the cluster and received from it
   */
  @Tag(152)
  record SiteReport(
      String trouble,
      int workstations,
      long roundTripMicros,
      long memoryBytes,
      long diskBytes,
      long fetches,
      long localFetches,
      long linkBytes)
      implements Reply {}

  /** Why a request was refused. */
  enum Reason {
    /** A leader changed or a shard did not answer. Try again soon, through the same gateway. */
    UNAVAILABLE,
    /** A queue or a disk is full. Try again after backing off. */
    OVERLOADED,
    /** The snapshot's versions or changes are gone. Move to a newer one. */
    TOO_OLD,
    /** The replicas that answered lack the snapshot's versions, but a silent one may have them. */
    OUT_OF_REACH,
    /** The sequencer has forgotten this incarnation. Register again. */
    UNKNOWN_CLIENT,
    /** Another client has locked or claimed an object, or the caller's claim on it was broken. */
    LOCKED,
    /** A lock that the commit relied on has expired, or one is asked for under a spent number. */
    LOCK_LOST,
    LIMIT,
    DENIED,
    INVALID,
    /** The client's release is older than the operator allows, so trying again cannot help. */
    OUTDATED
  }
}
