package dev.keelson.server.gateway.read;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.PageImage;
import dev.keelson.protocol.PageQuery;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Reply.Reason;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Version;
import dev.keelson.server.gateway.session.ReadCredits;
import dev.keelson.server.gateway.session.Session;
import dev.keelson.server.gateway.session.Sessions;
import dev.keelson.server.gateway.values.HotObjects;
import dev.keelson.server.gateway.values.SharedPages;
import dev.keelson.server.gateway.values.Values;
import dev.keelson.server.gateway.values.VersionCompressor;
import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.shard.LocalReplicas;
import dev.keelson.server.shard.ShardReader;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.support.Counter;
import dev.keelson.server.support.Latency;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.PeerMessage.ReadResult;
import dev.keelson.server.wire.PeerMessage.Status;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Answers fetches and scans. What the feed alone can tell is answered from memory: that a page has
 * not changed, or what a few changed objects now hold. The rest is read from the shards, under
 * {@link ReadCredits}.
 *
 * <p>Guesses that came right behind another call wait for its answer, and leave in the same packet.
 */
public final class Fetches {
  private static final int FROM_MEMORY_OBJECTS = 16;

  /** About what one answer to a scan holds. */
  private static final int SCAN_BYTES = 1 << 20;

  /** A page with fewer is most likely another page's overflow, and of no use without that. */
  private static final int TRENDING_OBJECTS = 4;

  /** Past this, guesses stop waiting for the answer of the call that they came with. */
  private static final long MAX_HELD_MICROS = 15_000;

  private static final int MAX_GUESS_BYTES = 2 << 20;
  private static final Reply NO_ROOM_FOR_GUESS =
      new Reply.Refused(Reason.OVERLOADED, "The gateway has no room for reading ahead");

  private final AgentContext context;
  private final LedgerView feed;
  private final Sessions sessions;
  private final Values values;
  private final HotObjects hot;
  private final ShardReader reader;
  private final VersionCompressor compressor = new VersionCompressor();
  private final SharedPages sharedPages;
  private final ReadCredits credits;
  private final CacheChecks checks;
  private final Trends trends = new Trends();

  /** Guesses that have been read, and wait for another answer to their session. */
  private final List<Fetch> held = new ArrayList<>();

  private LocalReplicas localReplicas = LocalReplicas.NONE;

  public Fetches(
      AgentContext context,
      LedgerView feed,
      Sessions sessions,
      Values values,
      HotObjects hot,
      ShardReader reader) {
    this.hot = hot;
    this.sharedPages = values.sharedPages;
    this.context = context;
    this.feed = feed;
    this.sessions = sessions;
    this.values = values;
    this.reader = reader;
    this.checks = new CacheChecks(context);
    this.credits = new ReadCredits(context, sessions::answer);
  }

  public void fetch(Session session, long call, Request.Fetch request) {
    context.count(Counter.FETCHES);
    if (request.queries().size() > Limits.FETCH_PAGES) {
      sessions.refuse(
          session, call, Reason.LIMIT, "A fetch may name " + Limits.FETCH_PAGES + " pages at most");
    } else if (!isKnown(request.snapshot()) || !areValid(request.queries())) {
      sessions.refuse(
          session, call, Reason.INVALID, "The fetch names a page or a commit that cannot exist");
    } else if (feed.ledger().isHalfRestoredAt(request.snapshot())) {
      sessions.answer(session, call, LogReads.BEFORE_RESTORE);
    } else if (feed.ledger().checkNotLost(request.snapshot()) instanceof Reply.Refused lost) {
      sessions.answer(session, call, lost);
    } else if (request.guess() && credits.holdsUpOthersThan(session)) {
      sessions.answer(session, call, NO_ROOM_FOR_GUESS);
    } else if (!CacheChecks.isCheck(request)) {
      new Fetch(session, call, request).begin();
    } else if (!checks.offer(new Fetch(session, call, request))) {
      sessions.refuse(session, call, Reason.OVERLOADED, "Too many caches are being checked");
    }
  }

  public void scan(Session session, long call, Request.Scan request) {
    int shard = Ids.shard(request.fromId());
    if (!isKnown(request.snapshot()) || (request.fromId() != 0 && !Ids.isValid(request.fromId()))) {
      sessions.refuse(
          session, call, Reason.INVALID, "The scan names an object or a commit that cannot exist");
    } else if (feed.ledger().isHalfRestoredAt(request.snapshot())) {
      sessions.answer(session, call, LogReads.BEFORE_RESTORE);
    } else if (feed.ledger().checkNotLost(request.snapshot()) instanceof Reply.Refused lost) {
      sessions.answer(session, call, lost);
    } else if (!feed.ledger().topology().hasShard(shard)) {
      sessions.answer(session, call, new Reply.Scanned(List.of(), 0));
    } else {
      PeerMessage.RangeAt range =
          new PeerMessage.RangeAt(
              request.snapshot(),
              request.fromId(),
              Math.max(request.since(), ShardReader.LIVE_OBJECTS));
      ReadCredits.Read credit = credits.new Read(session, call);
      credit.start(SCAN_BYTES, () -> scan(shard, range, credit));
    }
  }

  /** Tells a session that has just been answered of the pages that have become popular. */
  public void tellTrends(Session session) {
    if (trends.takeNews(session, context.now()) instanceof Reply.Popular news) {
      sessions.tell(session, news);
    }
  }

  public long sharedBytes() {
    return sharedPages.bytes();
  }

  public void onLent(LocalReplicas replicas) {
    localReplicas = replicas;
    values.onLent(replicas);
  }

  public void step() {
    checks.step();
    credits.step();
    for (int i = held.size() - 1; i >= 0; i--) {
      if (!held.get(i).waitsForCompany()) {
        held.remove(i).finish();
      }
    }
  }

  private void scan(int shard, PeerMessage.RangeAt range, ReadCredits.Read credit) {
    reader.read(
        shard,
        range,
        credit.limitBytes(),
        result -> {
          switch (result.status()) {
            case OK -> {
              AgentContext.check(
                  credit.covers(ReadResult.valueBytes(result.versions())),
                  "a replica keeps within the credit");
              credit.answer(scanned(shard, result));
            }
            case TOO_LARGE -> credit.startAgain(result.nextId(), () -> scan(shard, range, credit));
            default -> credit.answer(refusal(shard, result));
          }
        });
  }

  private Reply scanned(int shard, ReadResult result) {
    boolean more = feed.ledger().topology().hasShard(shard + 1);
    return new Reply.Scanned(
        result.versions(),
        result.nextId() != 0 || !more ? result.nextId() : Ids.firstOf(shard + 1));
  }

  /**
   * The lowest number at which the fetch's objects are as they are now. The gateway's own number
   * would do as well, but a replica may not have applied that yet.
   */
  private long lastChangeOf(Request.Fetch request) {
    long last = request.snapshot();
    for (PageQuery query : request.queries()) {
      last = feed.changes().lastChange(query.page(), query.mask(), last);
    }
    return last;
  }

  private boolean isKnown(long snapshot) {
    return snapshot >= 0 && snapshot <= feed.ledger().commitNumber();
  }

  private static boolean areValid(List<PageQuery> queries) {
    for (PageQuery query : queries) {
      if (!Ids.isValidPage(query.page()) || query.since() < 0) {
        return false;
      }
    }
    return true;
  }

  private static Reply.Refused refusal(int shard, ReadResult result) {
    return switch (result.status()) {
      case TOO_OLD ->
          new Reply.Refused(
              Reason.TOO_OLD, "Shard " + shard + " no longer has the versions of that snapshot");
      case OUT_OF_REACH ->
          new Reply.Refused(
              Reason.OUT_OF_REACH,
              "No replica of shard " + shard + " that has the snapshot answered");
      default ->
          new Reply.Refused(Reason.UNAVAILABLE, "No replica of shard " + shard + " answered");
    };
  }

  private final class Fetch implements CacheChecks.Check {
    private final Session session;
    private final long call;
    private final ReadCredits.Read credit;
    private final long snapshot;
    private final boolean guess;
    private final boolean isInUse;
    private final List<PageQuery> queries;
    private final long arrivedMicros = context.now();

    /** By query; null until it is answered. */
    private final List<@Nullable List<Version>> results = new ArrayList<>();

    /** By query, what was last read from a shard for it. */
    private final SharedPages.Read[] reads;

    private final IntSet awaited = new IntArraySet();
    private Reply.@Nullable Refused failure;
    private long sentBytes;

    /** The size of the shards' answers that were too large for the credit. */
    private long uncoveredBytes;

    /** By shard, the size of its answer, once it has told. */
    private final Int2LongOpenHashMap shardBytes = new Int2LongOpenHashMap(0);

    /** How much more of the shards' answers the credit lets it keep. */
    private long roomBytes;

    Fetch(Session session, long call, Request.Fetch request) {
      this.session = session;
      this.call = call;
      this.credit = credits.new Read(session, call);
      this.snapshot = request.orLater() ? lastChangeOf(request) : request.snapshot();
      this.guess = request.guess();
      this.isInUse = request.orLater();
      this.queries = request.queries();
      this.reads = new SharedPages.Read[queries.size()];
    }

    @Override
    public boolean hasEnded() {
      return session.closed || credit.isAnswered();
    }

    @Override
    public IntStream shards() {
      return queries.stream().mapToInt(query -> Ids.shardOfPage(query.page()));
    }

    @Override
    public IntStream awaitedShards() {
      return awaited.intStream();
    }

    @Override
    public void begin() {
      noteMisses();
      // One object that has changed lately may be hot, so everyone shares one read of it.
      if (queries.size() == 1
          && queries.getFirst().wantsOneSlot()
          && isWorthSharing(queries.getFirst())
          && changed(queries.getFirst()) instanceof List<Version> marks
          && !marks.isEmpty()
          && shortest(marks.getFirst(), queries.getFirst()).kind() == Version.Kind.WITHHELD) {
        values.load(
            marks.getFirst().id(),
            marks.getFirst().number(),
            queries.getFirst().since(),
            this::plan);
      } else {
        plan();
      }
    }

    /** A query that tracks nothing asks for values that came withheld. A hot one always does. */
    private void noteMisses() {
      for (PageQuery query : queries) {
        if (!query.track() && !(query.wantsOneSlot() && isHot(query))) {
          session.onMissedIn(Ids.shardOfPage(query.page()));
        }
      }
    }

    private boolean isHot(PageQuery query) {
      return values.heatOf(Ids.of(query.page(), Long.numberOfTrailingZeros(query.mask()))) != null;
    }

    private Version shortest(Version mark, PageQuery query) {
      return values.shortest(mark, query.wantsOneSlot() ? query.since() : 0, query.longestValue());
    }

    /** An ordinary object of this node's replicas is read on the spot, unless a delta may pay. */
    private boolean isWorthSharing(PageQuery query) {
      return query.since() > 0 || !localReplicas.holds(query.page()) || isHot(query);
    }

    private void plan() {
      List<PageQuery> unanswered = new ArrayList<>(queries.size());
      long bytes = 0;
      for (PageQuery query : queries) {
        // Searching the feed for each object of a batch would cost more than reading it here.
        boolean atHand =
            queries.size() > 1 && query.since() == 0 && localReplicas.holds(query.page());
        List<Version> versions = atHand || bytes >= Limits.FETCH_BYTES ? null : fromMemory(query);
        if (versions == null) {
          unanswered.add(query);
        } else {
          bytes += ReadResult.valueBytes(versions);
        }
        results.add(versions);
      }
      context.count(Counter.PAGES_FROM_MEMORY, queries.size() - unanswered.size());
      if (unanswered.isEmpty()) {
        finish();
      } else {
        credit.start(bytes + ReadCredits.likelyBytes(unanswered), this::read);
      }
    }

    /** The versions that answer the query, without values, if the feed alone can tell. */
    private @Nullable List<Version> changed(PageQuery query) {
      if (query.since() >= snapshot || !feed.ledger().isInUse(query.page())) {
        return List.of();
      }
      boolean remembered = query.since() > 0 && query.since() >= feed.changes().completeAfter();
      if (!remembered && Long.bitCount(query.mask()) > FROM_MEMORY_OBJECTS) {
        return null;
      }
      List<Version> marks = new ArrayList<>();
      long found =
          feed.changes().newest(query.page(), query.mask(), query.since(), snapshot, marks);
      return remembered || found == query.mask() ? marks : null;
    }

    private @Nullable List<Version> fromMemory(PageQuery query) {
      List<Version> marks = changed(query);
      if (marks == null || marks.size() > FROM_MEMORY_OBJECTS) {
        return null;
      } else if (marks.isEmpty()) {
        return marks;
      }
      for (int i = 0; i < marks.size(); i++) {
        marks.set(i, shortest(marks.get(i), query));
        if (marks.get(i).kind() == Version.Kind.WITHHELD) {
          return null;
        }
      }
      marks.sort(Comparator.comparingLong(Version::id));
      return marks;
    }

    /** Looks for copies only now, since the fetches queued before it may have brought them. */
    private void read() {
      for (int place = 0; place < queries.size(); place++) {
        if (results.get(place) == null) {
          results.set(place, sharedPages.answer(queries.get(place), snapshot));
          if (results.get(place) == null) {
            reads[place] = sharedPages.plan(queries.get(place), snapshot, isInUse);
          } else {
            context.count(Counter.PAGES_FROM_MEMORY);
          }
        }
      }
      readLocally();
      Map<Integer, List<Integer>> byShard = new TreeMap<>();
      for (int place = 0; place < queries.size(); place++) {
        int shard = Ids.shardOfPage(queries.get(place).page());
        if (results.get(place) == null && feed.ledger().topology().hasShard(shard)) {
          byShard.computeIfAbsent(shard, _ -> new ArrayList<>()).add(place);
        }
      }
      awaited.addAll(byShard.keySet());
      if (awaited.isEmpty()) {
        finish();
      } else {
        readFromShards(byShard);
      }
    }

    /**
     * The shards share the credit. If that was too little, each now gets what it said it needs,
     * until the answer is full. The rest withhold their values, which would not be sent anyway.
     */
    private void readFromShards(Map<Integer, List<Integer>> byShard) {
      boolean measured = !shardBytes.isEmpty() && awaited.size() > 1;
      int pages = byShard.values().stream().mapToInt(List::size).sum();
      roomBytes = measured ? Long.MAX_VALUE : credit.limitBytes();
      long plannedBytes = 0;
      for (Map.Entry<Integer, List<Integer>> entry : byShard.entrySet()) {
        int shard = entry.getKey();
        long share =
            measured
                ? shardBytes.get(shard)
                : credit.limitBytes() * entry.getValue().size() / pages;
        readFromShard(
            shard,
            entry.getValue(),
            measured && plannedBytes >= Limits.FETCH_BYTES
                ? PeerMessage.Read.NO_VALUES
                : Math.max(share, Limits.BULK_BYTES));
        plannedBytes += share;
      }
    }

    private void readLocally() {
      int[] places = new int[queries.size()];
      List<PageQuery> local = new ArrayList<>(queries.size());
      for (int place = 0; place < queries.size(); place++) {
        if (results.get(place) == null && localReplicas.holds(queries.get(place).page())) {
          places[local.size()] = place;
          local.add(reads[place].query());
        }
      }
      List<@Nullable List<Version>> answers = localReplicas.tryRead(local, snapshot);
      int answered = 0;
      for (int i = 0; i < local.size(); i++) {
        if (answers.get(i) instanceof List<Version> versions) {
          answered++;
          onRead(places[i], versions);
        }
      }
      context.count(Counter.PAGES_FROM_SHARDS, answered);
    }

    /** The client will hold this version, and may well upload its change as a delta. */
    private void keepAsBase(Version version) {
      if (version.kind() == Version.Kind.VALUE
          && version.bytes().length > Limits.SMALL_OBJECT_BYTES) {
        values.offer(version.id(), version.number(), version.bytes());
      }
    }

    private void readFromShard(int shard, List<Integer> places, long creditBytes) {
      context.count(Counter.PAGES_FROM_SHARDS, places.size());
      reader.read(
          shard,
          new PeerMessage.PagesAt(
              snapshot, places.stream().map(place -> reads[place].query()).toList()),
          creditBytes,
          result -> {
            boolean came = result.status() == Status.OK;
            long bytes = came ? ReadResult.valueBytes(result.versions()) : result.nextId();
            shardBytes.mergeLong(shard, bytes, Math::max);
            if (came && bytes <= roomBytes) {
              roomBytes -= bytes;
              shareOut(result.versions(), places);
            } else if (came || result.status() == Status.TOO_LARGE) {
              uncoveredBytes += bytes;
            } else {
              failure = refusal(shard, result);
            }
            onShardDone(shard);
          });
    }

    private void onShardDone(int shard) {
      awaited.remove(shard);
      if (awaited.isEmpty()) {
        finish();
      }
    }

    /** An object that a batch fetches for the first time is merely scattered. */
    private void countIfHot(PageQuery query, List<Version> read) {
      boolean scattered = queries.size() > 1 && query.since() == 0;
      if (!scattered
          && read.size() == 1
          && read.getFirst().bytes().length > Values.WORTH_A_DIFFERENCE_BYTES) {
        context.count(Counter.HOT_READS);
      }
    }

    private void shareOut(List<Version> versions, List<Integer> places) {
      int next = 0;
      for (int place : places) {
        PageQuery query = reads[place].query();
        int first = next;
        for (long slots = query.mask(); next < versions.size(); next++) {
          Version version = versions.get(next);
          if (Ids.page(version.id()) != query.page()
              || (slots & Ids.bit(version.id())) == 0
              || version.number() <= query.since()) {
            break;
          }
          slots &= -Ids.bit(version.id()) << 1;
        }
        onRead(place, versions.subList(first, next));
      }
    }

    private void onRead(int place, List<Version> versions) {
      countIfHot(queries.get(place), versions);
      results.set(place, sharedPages.onRead(reads[place], snapshot, versions));
    }

    private boolean waitsForCompany() {
      return guess
          && session.awaitedCall != 0
          && session.awaitedCall == call - 1
          && context.now() - arrivedMicros < MAX_HELD_MICROS;
    }

    /** Tracking starts, and what changed since the snapshot is replayed, as the answer leaves. */
    private void finish() {
      if (failure != null || session.closed) {
        credit.answer(Objects.requireNonNullElse(failure, Reply.DONE));
        return;
      }
      long size = uncoveredBytes;
      for (List<Version> versions : results) {
        size += versions == null ? 0 : ReadResult.valueBytes(versions);
      }
      if (uncoveredBytes == 0 && !Limits.isBulk(size) && waitsForCompany()) {
        held.add(this);
        return;
      } else if (guess && size > MAX_GUESS_BYTES) {
        credit.answer(NO_ROOM_FOR_GUESS);
        return;
      } else if (uncoveredBytes > 0 || !credit.covers(size)) {
        uncoveredBytes = 0;
        results.clear();
        credit.startAgain(size, this::plan);
        return;
      }
      List<PageImage> images = trackAndShow();
      // A fetch that queued is in the old generation, from where it would keep these alive.
      results.clear();
      credit.answer(new Reply.Pages(snapshot, images));
      context.time(guess ? Latency.READ_AHEAD : Latency.FETCH, context.now() - arrivedMicros);
      shareTrends(images);
    }

    private List<PageImage> trackAndShow() {
      boolean mayTrack = snapshot >= feed.changes().completeAfter();
      boolean[] changedLater = new boolean[queries.size()];
      for (int i = 0; i < queries.size() && snapshot < feed.ledger().commitNumber(); i++) {
        changedLater[i] = feed.changes().mayHaveChanged(queries.get(i).page(), snapshot);
      }
      sessions.interest().expect(queries.size(), i -> queries.get(i).page());
      List<PageImage> images = new ArrayList<>(queries.size());
      for (int i = 0; i < queries.size(); i++) {
        PageQuery query = queries.get(i);
        boolean tracked =
            query.track()
                && mayTrack
                && sessions.interest().track(session, query.page(), query.mask());
        List<Version> later = List.of();
        if (tracked && changedLater[i]) {
          later = new ArrayList<>();
          feed.changes().newest(query.page(), query.mask(), snapshot, Long.MAX_VALUE, later);
        } else if (query.track() && !tracked) {
          context.count(Counter.PAGES_NOT_TRACKED);
        }
        List<Version> versions = Objects.requireNonNullElse(results.get(i), List.of());
        images.add(
            new PageImage(
                query.page(),
                compressor.compress(toSend(versions)),
                tracked,
                later,
                tracked && hot.commitsPerSecondIfBusy(query.page()) > 0));
      }
      return images;
    }

    /** Withholds the values that do not fit. */
    private List<Version> toSend(List<Version> versions) {
      List<Version> sent = versions;
      for (int at = 0; at < versions.size(); at++) {
        Version version = versions.get(at);
        boolean tooLarge = guess && version.bytes().length > Limits.SMALL_OBJECT_BYTES;
        if ((tooLarge || sentBytes >= Limits.FETCH_BYTES) && version.bytes().length > 0) {
          version = Version.withheld(version.id(), version.number());
        } else if (queries.size() == 1) {
          keepAsBase(version);
        }
        if (version.kind() != versions.get(at).kind()) {
          sent = new ArrayList<>(sent);
          sent.set(at, version);
        }
        sentBytes += version.bytes().length;
      }
      return sent;
    }

    private void shareTrends(List<PageImage> images) {
      if (!guess
          && (queries.size() == 1 || (isInUse && !queries.isEmpty()))
          && queries.getFirst().wantsWholePage()
          && !images.getFirst().busy() // A copy would be stale before it is read.
          && images.getFirst().versions().size() >= TRENDING_OBJECTS) {
        trends.onMiss(session, images.getFirst().page(), sessions.all().size(), context.now());
      }
      tellTrends(session);
    }
  }
}
