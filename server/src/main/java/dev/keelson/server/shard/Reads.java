package dev.keelson.server.shard;

import dev.keelson.protocol.Difference;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.PageQuery;
import dev.keelson.protocol.Version;
import dev.keelson.protocol.Write;
import dev.keelson.server.flow.Credits;
import dev.keelson.server.history.ExactVersions;
import dev.keelson.server.history.History;
import dev.keelson.server.history.PageSource;
import dev.keelson.server.history.RangeRead;
import dev.keelson.server.history.ReadsUnderWay;
import dev.keelson.server.ledger.Feed;
import dev.keelson.server.limits.ShardLimits;
import dev.keelson.server.support.CoreContext;
import dev.keelson.server.support.Counter;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.PeerMessage.Exactly;
import dev.keelson.server.wire.PeerMessage.PagesAt;
import dev.keelson.server.wire.PeerMessage.RangeAt;
import dev.keelson.server.wire.PeerMessage.Read;
import dev.keelson.server.wire.PeerMessage.ReadResult;
import dev.keelson.server.wire.PeerMessage.Status;
import dev.keelson.server.wire.Staged;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves reads of this node's replicas. The logic's thread only finds out where the versions are;
 * another thread gathers them, since the store may have to wait for the disk. A few pages that are
 * in memory are read on the spot, which costs less than waking that thread.
 */
final class Reads {

  private static final Credits.Limit SMALL_READS = new Credits.Limit(32 << 20, 32 << 20);

  /** Replies are encoded and encrypted on the logic's thread, so few bulk reads run at once. */
  private static final Credits.Limit BULK_READS = new Credits.Limit(8 << 20, 4 << 20);

  /** What a page counts as, when a read's credit does not tell its size. */
  private static final int PAGE_BYTES = 4 << 10;

  private static final int OBJECTS_ON_THE_SPOT = 8 * Ids.SLOTS;

  /** What a range counts as, among the pages in flight. */
  private static final int RANGE_PAGES = 256;

  private static final int RANGE_BYTES = 1 << 20;

  private record Waiting(int from, Read read, long deadlineMicros) {}

  /** The version that was asked for, and its object's page now and at the base of a difference. */
  private record Sources(
      Supplier<@Nullable Version> exact, PageSource now, @Nullable PageSource base) {}

  private final CoreContext context;
  private final Feed feed;
  private final History history;
  private final IntFunction<@Nullable Replica> replicas;
  private final ReadsUnderWay underWay;
  private final List<Waiting> waiting = new ArrayList<>();
  private final Credits credits = new Credits(SMALL_READS, BULK_READS);
  private final Map<Integer, Credits.Account> accounts = new HashMap<>();

  Reads(CoreContext context, Feed feed, History history, IntFunction<@Nullable Replica> replicas) {
    this.context = context;
    this.feed = feed;
    this.history = history;
    this.replicas = replicas;
    underWay = new ReadsUnderWay(context);
  }

  void onRead(int from, Read read) {
    if (underWay.takesRepeat(from, read.call())) {
      return;
    }
    Waiting request = new Waiting(from, read, context.now() + ShardLimits.FEED_WAIT_MICROS);
    if (waiting.size() + credits.waitingClaims() >= ShardLimits.MAX_WAITING_READS) {
      decline(request, Status.BUSY);
    } else if (!tryToAnswer(request)) {
      waiting.add(request);
    }
  }

  /**
   * Looks again at the reads that were ahead of this node's feed, and starts those that have
   * credit.
   */
  void step() {
    waiting.removeIf(this::tryToAnswer);
    credits.grant();
  }

  private boolean tryToAnswer(Waiting request) {
    Read read = request.read;
    Replica replica = replicas.apply(read.shard());
    // Exact versions are facts whatever state the replica is in, and its peers may depend on them.
    boolean exact = read.query() instanceof Exactly;
    long needed =
        switch (read.query()) {
          case PagesAt pages -> pages.snapshot();
          case RangeAt range -> range.snapshot();
          case Exactly versions -> versions.numbers()[0];
          case PeerMessage.Past past -> past.needed();
        };
    if (replica == null
        || read.identity() != feed.identity()
        || !(exact || replica.isReady() || needed <= replica.servedThrough())) {
      decline(request, Status.NOT_READY);
    } else if (replica.applied() < needed) {
      // Two replicas that each wait for a repair may each hold what the other lacks.
      if ((replica.hasFailed() || (replica.isLagging() && read.creditBytes() == Read.ANY_SIZE))
          && read.query() instanceof Exactly versions
          && answerFromStaged(request, versions, replica.unappliedWrites(needed))) {
        return true;
      }
      if (context.now() < request.deadlineMicros && !replica.isLagging()) {
        return false;
      }
      decline(request, Status.NOT_READY);
    } else if (read.query() instanceof Exactly versions) {
      readExactly(request, versions);
    } else if (replica.isWholeAt(needed)
        && history.at(read.shard(), needed) instanceof History.ReadView view) {
      if (read.query() instanceof PagesAt pages) {
        readPages(request, pages, view);
      } else {
        readRange(request, (RangeAt) read.query(), view);
      }
    } else {
      decline(request, Status.TOO_OLD);
    }
    return true;
  }

  /** Answers with the first of the wanted versions that are among one commit's writes, if any. */
  private boolean answerFromStaged(Waiting request, Exactly wanted, List<Write> writes) {
    List<Version> versions = new ArrayList<>();
    long number = wanted.numbers()[0];
    long bytes = 0;
    for (Write write : writes) {
      int next = versions.size();
      if (next == wanted.ids().length || wanted.numbers()[next] != number || bytes >= RANGE_BYTES) {
        break;
      } else if (write.id() == wanted.ids()[next] && request.read.covers(write.value().length)) {
        versions.add(
            write.kind() == Write.Kind.DELETE
                ? Version.deleted(write.id(), number)
                : Version.value(write.id(), number, write.value()));
        bytes += write.value().length;
      }
    }
    if (!versions.isEmpty()) {
      context.send(request.from, new ReadResult(request.read.call(), Status.OK, versions, 0));
    }
    return !versions.isEmpty();
  }

  private void readPages(Waiting request, PagesAt pages, History.ReadView view) {
    int objects = pages.queries().stream().mapToInt(PageQuery::likelyObjects).sum();
    if (objects <= OBJECTS_ON_THE_SPOT
        && tryGatherPages(pages, view) instanceof List<Version> versions) {
      context.send(request.from, new ReadResult(request.read.call(), Status.OK, versions, 0));
      view.close();
    } else {
      List<PageSource> sources =
          pages.queries().stream().map(query -> view.page(query.page())).toList();
      run(request, sources.size(), List.of(view), () -> gatherPages(request.read, pages, sources));
    }
  }

  /** Null if that would wait for the disk, or the values are many bytes. */
  private static @Nullable List<Version> tryGatherPages(PagesAt pages, History.ReadView view) {
    List<Version> versions = new ArrayList<>();
    for (List<Version> some :
        PageSource.tryRead(
            view, pages.queries(), pages.snapshot(), pages.snapshot(), Limits.BULK_BYTES)) {
      if (some == null) {
        return null;
      }
      versions.addAll(some);
    }
    return versions;
  }

  private static ReadResult gatherPages(Read read, PagesAt pages, List<PageSource> sources) {
    long mostBytes = read.creditBytes() == Read.NO_VALUES ? 0 : Limits.FETCH_BYTES;
    PageSource.Budget budget = new PageSource.Budget(mostBytes, read::covers);
    List<Version> versions = new ArrayList<>();
    for (int i = 0; i < sources.size(); i++) {
      PageQuery query = pages.queries().get(i);
      versions.addAll(
          sources
              .get(i)
              .read(query.mask(), pages.snapshot(), query.since(), query.longestValue(), budget));
    }
    return read.covers(budget.spentBytes())
        ? new ReadResult(read.call(), Status.OK, versions, 0)
        : tooLarge(read, budget.spentBytes());
  }

  private static ReadResult tooLarge(Read read, long neededBytes) {
    return new ReadResult(read.call(), Status.TOO_LARGE, List.of(), neededBytes);
  }

  /** A read of exact versions has credit for each value, and so says nothing of its whole size. */
  private static boolean isBulk(Read read) {
    return Limits.isBulk(read.creditBytes()) && !(read.query() instanceof Exactly);
  }

  private void readRange(Waiting request, RangeAt range, History.ReadView view) {
    RangeRead read = new RangeRead(request.read.shard(), range, view);
    Supplier<ReadResult> work =
        () -> {
          ReadResult result = read.gather(request.read.call());
          long bytes = ReadResult.valueBytes(result.versions());
          return request.read.covers(bytes) ? result : tooLarge(request.read, bytes);
        };
    run(request, RANGE_PAGES, List.of(view), work);
  }

  private void readExactly(Waiting request, Exactly wanted) {
    History.ReadView newest = history.newest();
    Map<Long, History.ReadView> views = new LinkedHashMap<>(Map.of(Long.MAX_VALUE, newest));
    Function<Long, History.ReadView> open =
        number -> history.writesOf(request.read.shard(), number);
    long[] ids = wanted.ids();
    long[] numbers = wanted.numbers();
    long first = Arrays.stream(numbers).min().orElseThrow();
    ExactVersions inFiles = null;
    if (ids.length > Ids.SLOTS && views.computeIfAbsent(first, open).isPast()) {
      History.ReadView all =
          history.writesBetween(
              request.read.shard(), first, Arrays.stream(numbers).max().orElseThrow());
      views.put(Long.MIN_VALUE, all);
      inFiles = new ExactVersions(all, ids, numbers);
    }
    List<Sources> sources = new ArrayList<>();
    for (int i = 0; i < wanted.ids().length; i++) {
      long page = Ids.page(wanted.ids()[i]);
      long base = wanted.bases()[i];
      int place = i;
      Supplier<@Nullable Version> exact;
      if (inFiles instanceof ExactVersions batch) {
        exact = () -> batch.find(place);
      } else {
        PageSource then = views.computeIfAbsent(numbers[i], open).page(page);
        exact = () -> then.findExactly(ids[place], numbers[place]);
      }
      sources.add(
          new Sources(
              exact,
              newest.page(page),
              base == 0 ? null : views.computeIfAbsent(base, open).page(page)));
    }
    run(
        request,
        1 + sources.size() / Ids.SLOTS,
        List.copyOf(views.values()),
        () -> gatherExactly(request.read, wanted, sources));
  }

  private static ReadResult gatherExactly(Read read, Exactly wanted, List<Sources> sources) {
    List<Version> versions = new ArrayList<>();
    long bytes = 0;
    for (int i = 0; i < sources.size() && bytes < RANGE_BYTES; i++) {
      long id = wanted.ids()[i];
      long number = wanted.numbers()[i];
      Version version = sources.get(i).exact.get();
      if (version == null) {
        version = sources.get(i).now.readOne(id, Long.MAX_VALUE);
        if (version == null || version.number() < number) {
          break;
        } else if (version.number() > number) {
          version = Version.withheld(id, version.number());
        }
      }
      if (sources.get(i).base instanceof PageSource source) {
        version = shortened(version, source.readOne(id, wanted.bases()[i]));
      }
      if (!read.covers(version.bytes().length)) {
        return versions.isEmpty()
            ? tooLarge(read, version.bytes().length)
            : new ReadResult(read.call(), Status.OK, versions, 0);
      }
      versions.add(version);
      bytes += version.bytes().length;
    }
    return new ReadResult(
        read.call(), versions.isEmpty() ? Status.TOO_OLD : Status.OK, versions, 0);
  }

  private static Version shortened(Version version, @Nullable Version base) {
    byte[] step =
        base != null && base.kind() == Version.Kind.VALUE && version.kind() == Version.Kind.VALUE
            ? Difference.between(base.number(), base.bytes(), version.bytes())
            : Difference.NONE;
    return step.length == 0
        ? version
        : new Version(version.id(), version.number(), Version.Kind.DELTA, step);
  }

  private void run(
      Waiting request, int pages, List<History.ReadView> views, Supplier<ReadResult> work) {
    long bytes = isBulk(request.read) ? request.read.creditBytes() : (long) pages * PAGE_BYTES;
    underWay.begin(request.from, request.read.call());
    Credits.Claim[] claim = new Credits.Claim[1];
    Consumer<ReadResult> finish =
        result -> {
          claim[0].release();
          views.forEach(History.ReadView::close);
          underWay.answer(request.from, result);
        };
    Runnable start =
        () -> {
          // By now its gateway has asked another replica.
          if (context.now() > request.deadlineMicros + Staged.transferMicros(bytes)) {
            context.count(Counter.READS_DECLINED);
            finish.accept(new ReadResult(request.read.call(), Status.BUSY, List.of(), 0));
          } else if (views.stream().anyMatch(History.ReadView::isPast)) {
            context.host().readHistory(work, unreadable(request), finish);
          } else {
            context.host().readStore(work, unreadable(request), finish);
          }
        };
    claim[0] =
        accounts.computeIfAbsent(request.from, _ -> credits.newAccount()).await(bytes, start);
  }

  /** Leaves what this disk cannot read to the other replicas, or to a later try. */
  private static ReadResult unreadable(Waiting request) {
    return new ReadResult(request.read.call(), Status.NOT_READY, List.of(), 0);
  }

  private void decline(Waiting request, Status status) {
    context.count(Counter.READS_DECLINED);
    context.send(request.from, new ReadResult(request.read.call(), status, List.of(), 0));
  }
}
