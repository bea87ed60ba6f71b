package dev.keelson.server.ledger;

import dev.keelson.protocol.Areas;
import dev.keelson.protocol.Credentials;
import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.ReleaseNumber;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Rights;
import dev.keelson.protocol.Since;
import dev.keelson.protocol.SiteAddress;
import dev.keelson.protocol.TakeOver;
import dev.keelson.server.limits.SequencerLimits;
import dev.keelson.server.support.CoreContext;
import dev.keelson.server.wire.Command;
import dev.keelson.server.wire.Owner;
import dev.keelson.server.wire.Principal;
import dev.keelson.server.wire.Topology;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * What the sequencer has decided so far. Each node has one as of the entry that it last applied,
 * and the leader has a second that also holds what it has proposed. A gateway has only an
 * {@linkplain #outline outline}.
 */
public final class Ledger {

  /**
   * Among an image's revoked names, this says that a restore has shut everyone out. It is too long
   * to be a name, and leaves the image with the layout that the first release stored.
   */
  private static final String EVERYONE = "*".repeat(Limits.NAME_CHARS + 1);

  /** In the same way, this says that the database came from a restore. Its source follows. */
  private static final String RESTORED = "+".repeat(Limits.NAME_CHARS + 1);

  /** And this, that it has not been promoted since. */
  private static final String UNPROMOTED = "?".repeat(Limits.NAME_CHARS + 1);

  /** A leader's term, and the commit number that it started from. */
  public record Epoch(long epoch, long startNumber) {}

  /**
   * The sequencer's notes on a shard.
   *
   * @param nextPage the number of its first unused page
   * @param floor a majority of its replicas have checkpointed up to this commit number
   * @param replayAfter with {@code replayThrough}, the <em>replay window</em>: commits whose
   *     decisions are kept even below the floor, since an absent replica's staged writes may be the
   *     last copy of their versions. Both are 0 if there is none
   */
  public record ShardNotes(
      long nextPage,
      long floor,
      long bytes,
      @Since(FormatVersion.V0_5) Command.Growth growth,
      @Since(FormatVersion.V0_6) long replayAfter,
      @Since(FormatVersion.V0_6) long replayThrough) {
    static final ShardNotes NEW =
        new ShardNotes(Ids.FIRST_FREE_PAGE, 0, 0, Command.Growth.ALLOWED, 0, 0);

    public boolean hasReplayWindow() {
      return replayThrough > 0;
    }

    public boolean noGrowth() {
      return growth != Command.Growth.ALLOWED;
    }
  }

  /** The whole ledger as an immutable value. */
  public record Image(
      long identity,
      long timeMillis,
      long commitNumber,
      List<Epoch> epochs,
      @Since(FormatVersion.V0_6) List<OldTerms.Term> oldTerms,
      Topology topology,
      List<ShardNotes> shards,
      List<ClientOutcomes.Image> clients,
      List<Locks.Image> locks,
      List<String> revoked,
      @Since(FormatVersion.V0_2) Claims.Image claims,
      @Since(FormatVersion.V0_2) long restoredAt,
      @Since(FormatVersion.V0_2) List<Command.Defer> deferred,
      @Since(FormatVersion.V0_4) Times.Image times,
      @Since(FormatVersion.V0_4) List<Command.Silent> silent,
      @Since(FormatVersion.V0_5) Releases releases,
      @Since(FormatVersion.V0_5) KeptHistory.Image history,
      @Since(FormatVersion.V0_5) List<SiteAddress> sites,
      @Since(FormatVersion.V0_6) boolean rehearsalChangedBaselines,
      @Since(FormatVersion.V0_6) List<Reply.Baselines.Entry> droppedByRehearsal,
      @Since(FormatVersion.V0_7) List<TakeOver> takeOvers,
      @Since(FormatVersion.V0_7) Areas areas,
      @Since(FormatVersion.V0_8) Areas restoredAreas,
      @Since(FormatVersion.V0_8) Areas widestAreas) {

    public FormatVersion version() {
      return releases.version();
    }

    /** A database in which nothing has happened yet. */
    public static Image founded(long identity, Topology topology) {
      return new Image(
          identity,
          0,
          0,
          List.of(new Epoch(identity, 0)),
          List.of(),
          topology,
          Collections.nCopies(topology.shards().size(), ShardNotes.NEW),
          List.of(),
          List.of(),
          List.of(),
          Claims.Image.NONE,
          0,
          List.of(),
          Times.Image.NONE,
          List.of(),
          identity == 0 ? Releases.NONE : Releases.FOUNDING,
          identity == 0 ? KeptHistory.Image.NONE : KeptHistory.Image.NEW,
          List.of(),
          false,
          List.of(),
          List.of(),
          Areas.NONE,
          Areas.NONE,
          Areas.NONE);
    }
  }

  private final long identity;
  private final List<Epoch> epochs;
  private final OldTerms oldTerms;
  private final List<ShardNotes> shards;
  private final Set<String> revoked;

  /** By stage key, the commits that wait for their numbers, in the order of the log. */
  private final Map<Long, Command.Defer> deferred = new LinkedHashMap<>();

  private final Map<Integer, Command.Silent> silent = new TreeMap<>();

  private final KeptHistory history;
  private Releases releases;
  private List<SiteAddress> sites;
  private List<TakeOver> takeOvers;
  private Areas areas;
  private Areas restoredAreas;
  private Areas widestAreas;

  /** By group, worked out from the areas when first asked for. */
  private final Map<String, Rights> rights = new HashMap<>();

  private Times times;
  private ClientOutcomes clients;
  private Locks locks;
  private Claims claims;
  private boolean restoring;
  private long restoredAt;
  private String source = "";
  private boolean unpromoted;
  private boolean rehearsalChangedBaselines;
  private final List<Reply.Baselines.Entry> droppedByRehearsal = new ArrayList<>();
  private Topology topology;
  private long timeMillis;
  private long commitNumber;
  private boolean isOutline;

  public Ledger(Image image) {
    identity = image.identity;
    timeMillis = image.timeMillis;
    commitNumber = image.commitNumber;
    epochs = new ArrayList<>(image.epochs);
    oldTerms = new OldTerms(image.oldTerms);
    topology = image.topology;
    shards = new ArrayList<>(image.shards);
    clients = new ClientOutcomes(image.clients);
    locks = new Locks(image.locks, clients, timeMillis);
    claims = new Claims(image.claims);
    revoked = new TreeSet<>(image.revoked);
    restoring = revoked.remove(EVERYONE);
    restoredAt = image.restoredAt;
    rehearsalChangedBaselines = image.rehearsalChangedBaselines;
    droppedByRehearsal.addAll(image.droppedByRehearsal);
    releases = image.releases;
    sites = List.copyOf(image.sites);
    takeOvers = List.copyOf(image.takeOvers);
    areas = image.areas;
    restoredAreas = image.restoredAreas;
    widestAreas = image.widestAreas;
    history = new KeptHistory(image.history);
    times = new Times(image.times);
    image.silent.forEach(note -> silent.put(note.node(), note));
    unpromoted = revoked.remove(UNPROMOTED);
    for (String name : image.revoked) {
      if (name.startsWith(RESTORED)) {
        revoked.remove(name);
        source = name.substring(RESTORED.length());
      }
    }
    image.deferred.forEach(defer -> deferred.put(defer.commit().stageKey(), defer));
  }

  /** A copy that knows nothing of clients, locks or claims, now or later. */
  public Ledger outline() {
    Ledger outline = new Ledger(image(List.of(), List.of(), Claims.Image.NONE, deferred()));
    outline.times = new Times(Times.Image.NONE);
    outline.isOutline = true;
    return outline;
  }

  /** A copy that shares what is large and never changes, so that a new leader has it soon. */
  public Ledger copy() {
    Ledger copy = new Ledger(image(List.of(), List.of(), Claims.Image.NONE, deferred()));
    copy.clients = new ClientOutcomes(clients());
    copy.locks = new Locks(locks, copy.clients);
    copy.claims = new Claims(claims);
    return copy;
  }

  public Image image() {
    return image(clients().image(), locks.image(), claims.image(), deferred());
  }

  /**
   * Captures the ledger now, for a checksum on any thread. It leaves out the times, which a node
   * that was upgraded from 0.3.0 has only from its own last checkpoint on, and the order of a
   * client's locks, which that release's checkpoints did not keep.
   */
  public LongSupplier checksum() {
    Ledger rest = outline();
    long ofClients = clients().checksum();
    List<Locks.Image> ofLocks = locks.image();
    Claims.Image ofClaims = claims.image();
    List<Command.Defer> waiting = deferred();
    return () -> {
      List<Locks.Image> sorted = ofLocks.stream().map(Locks.Image::sorted).toList();
      Image image = rest.image(List.of(), sorted, ofClaims, waiting);
      CRC32C checksum = new CRC32C();
      checksum.update(Feed.CODEC.encode(new Feed.Image(image, List.of(), 0)));
      return ofClients + checksum.getValue();
    };
  }

  private Image image(
      List<ClientOutcomes.Image> ofClients,
      List<Locks.Image> ofLocks,
      Claims.Image ofClaims,
      List<Command.Defer> waiting) {
    return new Image(
        identity,
        timeMillis,
        commitNumber,
        List.copyOf(epochs),
        oldTerms.image(),
        topology,
        List.copyOf(shards),
        ofClients,
        ofLocks,
        revokedAndMarks(),
        ofClaims,
        restoredAt,
        waiting,
        times.image(),
        List.copyOf(silent.values()),
        releases,
        history.image(),
        sites,
        rehearsalChangedBaselines,
        droppedByRehearsal(),
        takeOvers,
        areas,
        restoredAreas,
        widestAreas);
  }

  private List<String> revokedAndMarks() {
    List<String> names = new ArrayList<>(revoked);
    if (restoring) {
      names.add(EVERYONE);
    }
    if (unpromoted) {
      names.add(UNPROMOTED);
    }
    if (!source.isEmpty()) {
      names.add(RESTORED + source);
    }
    return List.copyOf(names);
  }

  public long identity() {
    return identity;
  }

  /**
   * The cluster version. A command, a message or a rule that came with a later one must not be used
   * yet, since some nodes may run an older release.
   */
  public FormatVersion version() {
    return releases.version();
  }

  public Releases releases() {
    return releases;
  }

  /** The site nodes that have been added and not revoked. */
  public List<SiteAddress> sites() {
    return sites;
  }

  public Areas areas() {
    return areas;
  }

  /** Those of a group, or with an empty name those of a client that has none. */
  public Rights rightsOf(String group) {
    return rights.computeIfAbsent(group, _ -> new Rights(group, areas, givesGroupsOwnRoots()));
  }

  /** Clients of earlier releases know only the stored roots. */
  public boolean givesGroupsOwnRoots() {
    return version().includes(FormatVersion.V0_8);
  }

  /**
   * Has a client register again if it did so with a key that has since been revoked. That works
   * only if it has another by now. Otherwise null.
   */
  public Reply.@Nullable Refused checkKeyOf(long client) {
    return hasRevocations()
            && clients().keyOf(client) instanceof String key
            && !key.isEmpty()
            && isRevoked(key)
        ? new Reply.Refused(Reply.Reason.UNKNOWN_CLIENT, "This client's key has been revoked")
        : null;
  }

  /**
   * Why the certificate of a commit's client no longer allows it, or null. Its gateway has checked
   * that too, but may have been behind.
   */
  public Reply.@Nullable Refused checkStillAllowed(Command.Commit commit) {
    long client = commit.id().client();
    if (checkKeyOf(client) instanceof Reply.Refused refusal) {
      return refusal;
    } else if (areas.isEmpty()) {
      return null;
    }
    RequestRights rules = new RequestRights(rightsOf(clients().groupOf(client)));
    return rules.checkWrites(commit.written()) instanceof Reply.Refused refusal
        ? refusal
        : rules.checkWrites(commit.deleted());
  }

  /** Whose claims are this owner's. Before version 0.8, a claim belongs to a name alone. */
  public Owner claimant(Owner owner) {
    return version().includes(FormatVersion.V0_8) ? owner : new Owner(owner.name(), "");
  }

  public Owner claimantOf(long client) {
    return claimant(clients().ownerOf(client));
  }

  /** Oldest first. */
  public List<TakeOver> takeOvers() {
    return takeOvers;
  }

  /** That of the last take-over, or 0. */
  public long era() {
    return takeOvers.isEmpty() ? 0 : takeOvers.getLast().era();
  }

  /** The refusal to show a commit that a take-over has lost, or null for any other number. */
  public Reply.@Nullable Refused checkNotLost(long commit) {
    return TakeOver.thatLost(commit, takeOvers) instanceof TakeOver loss
        ? new Reply.Refused(
            Reply.Reason.TOO_OLD,
            "Commit %d is not in this database, since a take-over went on from commit %d"
                .formatted(commit, loss.lastKept()))
        : null;
  }

  public long timeMillis() {
    return timeMillis;
  }

  public long commitNumber() {
    return commitNumber;
  }

  /** The last commit of a restore, or 0. Earlier ones show it half loaded, and are not history. */
  public long restoredAt() {
    return restoredAt;
  }

  /** Of the commits before a restore's last, only its baselines show a whole database. */
  public boolean isHalfRestoredAt(long commit) {
    return commit < restoredAt && !history.isPinned(commit);
  }

  public KeptHistory history() {
    return history;
  }

  public List<Epoch> epochs() {
    return Collections.unmodifiableList(epochs);
  }

  /** The epochs, as clients are told of them. */
  public List<Reply.Described.Epoch> describeEpochs() {
    return epochs.stream()
        .map(one -> new Reply.Described.Epoch(one.epoch, one.startNumber))
        .toList();
  }

  public long epoch() {
    return epochs.getLast().epoch;
  }

  public Topology topology() {
    return topology;
  }

  public ShardNotes shard(int shard) {
    return shards.get(shard);
  }

  /** By shard, the first page that was never handed out. */
  public List<Long> nextPages() {
    return shards.stream().map(ShardNotes::nextPage).toList();
  }

  public List<Command.Defer> deferred() {
    return List.copyOf(deferred.values());
  }

  public boolean isDeferred(long stageKey) {
    return deferred.containsKey(stageKey);
  }

  public ClientOutcomes clients() {
    checkIsWhole();
    return clients;
  }

  public Locks locks() {
    checkIsWhole();
    return locks;
  }

  public Claims claims() {
    checkIsWhole();
    return claims;
  }

  public Times times() {
    checkIsWhole();
    return times;
  }

  /** For how long on the log's clock no leader has heard from the node, if one has noted that. */
  public OptionalLong silenceMillis(int node) {
    return silent.get(node) instanceof Command.Silent note
        ? OptionalLong.of(timeMillis - note.sinceMillis())
        : OptionalLong.empty();
  }

  /** Whether a node is revoked, or has been silent for longer than it is waited for. */
  public boolean isDead(int node, long deadNodeMicros) {
    return isRevoked(node)
        || (1000 * silenceMillis(node).orElse(0) > deadNodeMicros && !isInMaintenance(node));
  }

  public boolean isInMaintenance(int node) {
    return topology.member(node).filter(one -> one.maintenanceLeftAt(timeMillis) > 0).isPresent();
  }

  /** Whether it is not expected back: dead, or silent while it is being drained. */
  public boolean isGone(int node, long deadNodeMicros) {
    boolean isDraining = topology.member(node).map(Topology.Node::draining).orElse(true);
    return isDead(node, isDraining ? 0 : deadNodeMicros);
  }

  /** Whether an operator has given it up: it is revoked, or dead and being drained. */
  public boolean isGoneForGood(int node, long deadNodeMicros) {
    return isRevoked(node)
        || topology
            .member(node)
            .map(member -> member.draining() && isDead(node, deadNodeMicros))
            .orElse(true);
  }

  public boolean isRevoked(String name) {
    return revoked.contains(name);
  }

  public boolean isRevoked(int node) {
    return hasRevocations() && isRevoked(Credentials.Subject.ofNode(node).name());
  }

  public boolean isRevoked(Principal client) {
    return hasRevocations()
        && (isRevoked(client.name()) || (!client.key().isEmpty() && isRevoked(client.key())));
  }

  /** Why nothing may be done in this name, or null. */
  public Reply.@Nullable Refused checkUnrevoked(String name) {
    return isRevoked(name) ? refusalOfRevoked(name) : null;
  }

  /**
   * The refusal of a transaction that deletes nothing, and writes more than roots to a shard that
   * must not grow. Otherwise null.
   */
  public Reply.@Nullable Refused checkGrowth(long[] written, long[] deleted) {
    for (int i = 0; deleted.length == 0 && i < written.length; i++) {
      if (shard(Ids.shard(written[i])).noGrowth() && Ids.page(written[i]) != Ids.ROOT_PAGE) {
        return new Reply.Refused(
            Reply.Reason.OVERLOADED,
            "Shard "
                + Ids.shard(written[i])
                + " is out of disk space, and takes only transactions that delete objects");
      }
    }
    return null;
  }

  public static Reply.Refused refusalOfRevoked(String name) {
    return new Reply.Refused(
        Reply.Reason.DENIED, "The credentials of " + name + " have been revoked");
  }

  public Set<String> revoked() {
    return Collections.unmodifiableSet(revoked);
  }

  public boolean hasRevocations() {
    return !revoked.isEmpty();
  }

  /** Whether a restore is awaited or under way, so that only operators are served. */
  public boolean isRestoring() {
    return restoring;
  }

  /** Whether its original may still be in use, since no operator has said that this replaces it. */
  public boolean isRehearsal() {
    return restoring || unpromoted;
  }

  /** Whether it is a rehearsal that has named or dropped a baseline, or skipped its own commits. */
  public boolean rehearsalChangedBaselines() {
    return rehearsalChangedBaselines;
  }

  /** The same, or it has made an area or given a right. None of those takes a commit. */
  public boolean rehearsalChangedWithoutCommit() {
    return rehearsalChangedBaselines || (notesRestoredAreas() && areas.exceed(restoredAreas));
  }

  /** The areas as a rehearsal's restore left them. None once it is promoted. */
  public Areas restoredAreas() {
    return restoredAreas;
  }

  /** The most that each group has had, since the database's restore or its upgrade to 0.8. */
  public Areas widestAreas() {
    return widestAreas;
  }

  private boolean notesRestoredAreas() {
    return unpromoted && !restoring && version().includes(FormatVersion.V0_8);
  }

  /** The baselines of its backup that it has dropped as a rehearsal. None once it is promoted. */
  public List<Reply.Baselines.Entry> droppedByRehearsal() {
    return List.copyOf(droppedByRehearsal);
  }

  /** Names the backup that the database came from. Empty if there is none, or before 0.3.0. */
  public String source() {
    return source;
  }

  /** Whether the page has been handed out, so that objects may live there. */
  public boolean isInUse(long page) {
    int shard = Ids.shardOfPage(page);
    return page == Ids.ROOT_PAGE
        || (topology.hasShard(shard)
            && Ids.pageNumber(page) >= Ids.FIRST_FREE_PAGE
            && Ids.pageNumber(page) < shards.get(shard).nextPage);
  }

  /** Whether the database, as it was at this number in this epoch, led to the present one. */
  public boolean descendsFrom(long epoch, long number) {
    long end = commitNumber;
    for (Epoch known : epochs.reversed()) {
      if (known.epoch == epoch) {
        return number <= end;
      }
      end = known.startNumber;
    }
    return oldTerms.include(epoch, number);
  }

  /** The same, or that is too long ago to tell. */
  public boolean mayDescendFrom(long epoch, long number) {
    return number == 0 || hasForgottenEpochsAt(number) || descendsFrom(epoch, number);
  }

  /** Whether the epochs up to this number have been forgotten, so that none can be checked. */
  private boolean hasForgottenEpochsAt(long number) {
    return epochs.getFirst().epoch != identity && number <= epochs.getFirst().startNumber;
  }

  public void advanceTo(long millis) {
    locks.advanceTo(millis);
    claims.expire(millis);
    timeMillis = millis;
  }

  /** Makes it quicker to apply this commit next. */
  void expect(Command.Commit commit) {
    if (!isOutline) {
      clients.expect(commit.id().client());
    }
  }

  public void apply(Command command) {
    switch (command) {
      case Command.Commit commit -> {
        commitNumber++;
        endLapsedLocks(commit);
        // A deferred commit stands even if its client has been forgotten meanwhile.
        boolean wasDeferred = !deferred.isEmpty() && deferred.remove(commit.stageKey()) != null;
        if (!isOutline && (!wasDeferred || clients.nameOf(commit.id().client()) != null)) {
          clients.settle(commit.id(), commitNumber, version());
        }
      }
      case Command.Fence _,
          Command.TimeAsked _,
          Command.Register _,
          Command.Lock _,
          Command.Unlock _,
          Command.Renew _,
          Command.Lease _,
          Command.LockGrace _,
          Command.TakeClaim _,
          Command.ReleaseClaim _,
          Command.BreakClaim _
          when isOutline -> {}
      case Command.Defer defer -> {
        endLapsedLocks(defer.commit());
        deferred.put(defer.commit().stageKey(), defer);
      }
      case Command.Writes _, Command.Message _ -> {}
      case Command.OfHistory change -> {
        if (notesBaselineChanges()) {
          rehearsalChangedBaselines |= namesOrDropsBaseline(change);
          if (change instanceof Command.DropBaseline(String name)) {
            history.baselines().stream()
                .filter(baseline -> baseline.name().equals(name) && baseline.commit() <= restoredAt)
                .limit(Limits.BASELINES - droppedByRehearsal.size())
                .forEach(droppedByRehearsal::add);
          }
        }
        history.apply(change, timeMillis);
      }
      case Command.Timestamp stamp -> times.onLogged(stamp.millis(), commitNumber);
      case Command.Undated _ -> times.onUndated(commitNumber);
      case Command.TimeAsked first -> times.onAsked(first);
      case Command.Silent note -> silent.put(note.node(), note);
      case Command.Heard heard -> silent.remove(heard.node());
      case Command.Fence fence -> clients.settle(fence.id(), 0, version());
      case Command.Register register -> clients.register(register, version());
      case Command.SetAreas set -> {
        areas = set.areas();
        if (version().includes(FormatVersion.V0_8)) {
          widestAreas = restoring ? areas : widestAreas.widenedBy(areas);
        }
        rights.clear();
        endWhatRightsForbid();
      }
      case Command.Epoch opened -> {
        epochs.add(new Epoch(opened.epoch(), commitNumber));
        times.onEpoch(commitNumber);
        if (epochs.size() > SequencerLimits.MAX_EPOCHS) {
          Epoch oldest = epochs.removeFirst();
          if (!releases.isOutdated()) {
            oldTerms.add(oldest.epoch, epochs.getFirst().startNumber);
          }
        }
      }
      case Command.Allocate(int shard, long nextPage) ->
          shards.set(
              shard,
              new ShardNotes(
                  nextPage,
                  shard(shard).floor,
                  shard(shard).bytes,
                  shard(shard).growth,
                  shard(shard).replayAfter,
                  shard(shard).replayThrough));
      case Command.SetGrowth(int shard, Command.Growth growth) -> {
        ShardNotes old = shard(shard);
        shards.set(
            shard,
            new ShardNotes(
                old.nextPage, old.floor, old.bytes, growth, old.replayAfter, old.replayThrough));
      }
      case Command.Lock lock -> {
        locks.onUsed(lock.client(), lock.objects().toArray());
        locks.add(lock, timeMillis);
      }
      case Command.LockGrace(long untilMillis) -> locks.setGrace(untilMillis);
      case Command.Unlock unlock -> locks.remove(unlock.client(), unlock.lock());
      case Command.Renew renew ->
          Arrays.stream(renew.clients()).forEach(client -> locks.renew(client, timeMillis));
      case Command.Lease(long[] holders, long[] fromMillis) -> {
        for (int i = 0; i < holders.length; i++) {
          locks.renew(holders[i], fromMillis[i]);
        }
      }
      case Command.Settle(long[] floors, long[] bytes) -> {
        for (int shard = 0; shard < floors.length; shard++) {
          ShardNotes old = shard(shard);
          shards.set(
              shard,
              new ShardNotes(
                  old.nextPage,
                  floors[shard],
                  bytes[shard],
                  old.growth,
                  old.replayAfter,
                  old.replayThrough));
        }
      }
      case Command.KeepDecisions(int shard, long after, long through) -> {
        ShardNotes old = shard(shard);
        shards.set(
            shard, new ShardNotes(old.nextPage, old.floor, old.bytes, old.growth, after, through));
      }
      case Command.Rearrange rearrange -> {
        topology = rearrange.topology();
        silent.keySet().removeIf(node -> topology.member(node).isEmpty());
        while (shards.size() < topology.shards().size()) {
          shards.add(ShardNotes.NEW);
        }
      }
      case Command.Upgrade(int format) -> {
        boolean claimsHadGroups = version().includes(FormatVersion.V0_8);
        releases = new Releases(format, releases.oldestClient());
        rights.clear();
        if (!claimsHadGroups && version().includes(FormatVersion.V0_8)) {
          restoredAreas = notesRestoredAreas() ? areas : Areas.NONE;
          widestAreas = areas;
          claims.assignGroups(clients.groupsByName());
          endWhatRightsForbid();
        }
        rehearsalChangedBaselines |= notesBaselineChanges() && !history.hasJustRestoredBaselines();
      }
      case Command.OldestClient(ReleaseNumber oldest) ->
          releases = new Releases(releases.folderFormat(), oldest);
      case Command.FixCopies _ -> topology = topology.withFixedCopies();
      case Command.Restoring(boolean begins) -> {
        restoredAt = restoring && !begins ? commitNumber : restoredAt;
        if (history.hasHorizon()) {
          history.raise(restoredAt, timeMillis);
        }
        boolean ends = restoring && !begins;
        restoring = begins;
        if (ends && notesRestoredAreas()) {
          restoredAreas = areas;
        }
        if (begins) {
          forgetClients();
        }
      }
      case Command.RestoreFrom from -> {
        source = from.source();
        unpromoted = true;
      }
      case Command.Promote _ -> {
        unpromoted = false;
        rehearsalChangedBaselines = false;
        droppedByRehearsal.clear();
        restoredAreas = Areas.NONE;
        forgetClients();
      }
      case Command.SkipTo skip -> {
        if (!restoring) {
          // A rehearsal begins anew there. What it has committed must still count as a change.
          rehearsalChangedBaselines |= commitNumber != restoredAt;
          restoredAt = skip.commitNumber();
          history.raise(restoredAt, timeMillis);
        }
        commitNumber = skip.commitNumber();
        claims.skipTo(commitNumber);
      }
      case Command.TakeOver(long era, long millis) -> {
        long resumedAt = TakeOver.resumeAfter(commitNumber);
        var takeOver = new TakeOver(era, commitNumber, resumedAt, millis);
        takeOvers = Stream.concat(takeOvers.stream(), Stream.of(takeOver)).toList();
        deferred.clear();
        commitNumber = resumedAt;
        claims.skipTo(commitNumber);
      }
      case Command.Revoke revoke -> {
        revoked.add(revoke.name());
        claims.removeAllOf(revoke.name());
        sites = sitesBut(revoke.name()).toList();
      }
      case Command.AddSite(SiteAddress site) ->
          sites = Stream.concat(sitesBut(site.name()), Stream.of(site)).toList();
      case Command.TakeClaim take -> {
        locks.onClaimed(
            client -> claimantOf(client).equals(take.claim().owner()),
            take.claim().objects().toArray());
        claims.put(take.claim());
      }
      case Command.ReleaseClaim release -> claims.remove(release.claim());
      case Command.BreakClaim(long claim, String admin) -> claims.breakOne(claim, admin);
    }
  }

  private void endWhatRightsForbid() {
    if (version().includes(FormatVersion.V0_8)) {
      locks.keepWithin(this::rightsOf);
      claims.keepWithin(this::rightsOf);
    }
  }

  private boolean notesBaselineChanges() {
    return unpromoted && !restoring && !releases.isOutdated();
  }

  private boolean namesOrDropsBaseline(Command.OfHistory change) {
    return change instanceof Command.DropBaseline
        || (change instanceof Command.KeepBaseline keep
            && keep.baseline().serial() > history.lastSerial());
  }

  private Stream<SiteAddress> sitesBut(String name) {
    return sites.stream().filter(site -> !site.name().equals(name));
  }

  private void checkIsWhole() {
    CoreContext.check(!isOutline, "an outline is not asked about clients");
  }

  private void endLapsedLocks(Command.Commit commit) {
    if (!locks.isEmpty()) {
      long owner = commit.lockOwner() == 0 ? commit.id().client() : commit.lockOwner();
      locks.onUsed(owner, commit.written());
      locks.onUsed(owner, commit.deleted());
      locks.onUsed(owner, commit.wholes());
    }
  }

  /** A commit that is still on its way then comes from an unknown client, and is refused. */
  private void forgetClients() {
    clients = new ClientOutcomes(List.of());
    locks = new Locks(List.of(), clients, timeMillis);
    claims = new Claims(new Claims.Image(claims.nextNumber(), List.of()));
  }
}
