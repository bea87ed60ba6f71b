package dev.keelson.server.shard;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.PageQuery;
import dev.keelson.protocol.Version;
import dev.keelson.server.host.DamagedBlockException;
import dev.keelson.server.ledger.Feed;
import dev.keelson.server.support.Context;
import dev.keelson.server.support.Counter;
import dev.keelson.server.support.Period;
import dev.keelson.server.wire.PeerMessage.Exactly;
import dev.keelson.server.wire.PeerMessage.PagesAt;
import dev.keelson.server.wire.PeerMessage.RangeAt;
import dev.keelson.server.wire.PeerMessage.Read;
import dev.keelson.server.wire.PeerMessage.ReadResult;
import dev.keelson.server.wire.PeerMessage.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Serves reads of this node's replicas. The logic's thread only finds out where the versions are;
 * another thread gathers them, since the store may have to wait for the disk. A few pages that are
 * in memory are read on the spot, which costs less than waking that thread.
 */
final class Reads {
  private static final long FEED_WAIT_MICROS = 200_000;
  private static final int MAX_WAITING = 4096;
  private static final int MAX_PAGES_IN_FLIGHT = 8192;

  /** Replies are encoded and encrypted on the logic's thread, so large reads wait beyond this. */
  private static final int MAX_PAGES_BEFORE_LARGE = 128;

  private static final int SMALL_READ_PAGES = 8;

  /** In one tick. It keeps the logic's thread to its own work when misses are many. */
  private static final int MAX_PAGES_ON_THE_SPOT = 64;

  /** What a range counts as, among the pages in flight. */
  private static final int RANGE_PAGES = 256;

  private static final int RANGE_BYTES = 1 << 20;

  private record Waiting(int from, Read read, long deadlineMicros) {}

  private final Context context;
  private final Feed feed;
  private final History history;
  private final IntFunction<@Nullable Replica> replicas;
  private final List<Waiting> waiting = new ArrayList<>();
  private final Period ticking = new Period(Context.TICK_MICROS);
  private int pagesInFlight;
  private int pagesOnTheSpot;

  Reads(Context context, Feed feed, History history, IntFunction<@Nullable Replica> replicas) {
    this.context = context;
    this.feed = feed;
    this.history = history;
    this.replicas = replicas;
  }

  void onRead(int from, Read read) {
    Waiting request = new Waiting(from, read, context.now() + FEED_WAIT_MICROS);
    if (waiting.size() >= MAX_WAITING) {
      decline(request, Status.BUSY);
    } else if (!tryToAnswer(request)) {
      waiting.add(request);
    }
  }

  /** Looks again at the reads that were ahead of this node's feed, or had to wait their turn. */
  void step() {
    waiting.removeIf(this::tryToAnswer);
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
        };
    if (replica == null || read.identity() != feed.identity() || !(exact || replica.isReady())) {
      decline(request, Status.NOT_READY);
    } else if (replica.applied() < needed) {
      if (context.now() < request.deadlineMicros && !replica.isLagging()) {
        return false;
      }
      decline(request, Status.NOT_READY);
    } else if (pagesInFlight > MAX_PAGES_IN_FLIGHT) {
      decline(request, Status.BUSY);
    } else if (pagesInFlight > MAX_PAGES_BEFORE_LARGE
        && read.query() instanceof PagesAt large
        && large.queries().size() > SMALL_READ_PAGES) {
      if (context.now() < request.deadlineMicros) {
        return false;
      }
      decline(request, Status.BUSY);
    } else if (read.query() instanceof Exactly versions) {
      readExactly(request, versions);
    } else if (replica.isWholeAt(needed)
        && history.at(read.shard(), needed) instanceof History.Picture picture) {
      if (read.query() instanceof PagesAt pages) {
        readPages(request, pages, picture);
      } else {
        readRange(request, (RangeAt) read.query(), picture);
      }
    } else {
      decline(request, Status.TOO_OLD);
    }
    return true;
  }

  private void readPages(Waiting request, PagesAt pages, History.Picture picture) {
    List<PageSource> sources =
        pages.queries().stream().map(query -> picture.page(query.page())).toList();
    Supplier<ReadResult> work = () -> gatherPages(request.read.call(), pages, sources);
    if (mayReadOnTheSpot(pages, sources)) {
      pagesOnTheSpot += sources.size();
      context.send(request.from, unlessDamaged(request, work));
      picture.close();
    } else {
      run(request, sources.size(), List.of(picture), work);
    }
  }

  private boolean mayReadOnTheSpot(PagesAt pages, List<PageSource> sources) {
    if (ticking.isDue(context.now())) {
      pagesOnTheSpot = 0;
    }
    return sources.size() <= SMALL_READ_PAGES
        && pagesOnTheSpot < MAX_PAGES_ON_THE_SPOT
        && IntStream.range(0, sources.size())
            .allMatch(i -> sources.get(i).isAtHand(pages.queries().get(i)));
  }

  private static ReadResult gatherPages(long call, PagesAt pages, List<PageSource> sources) {
    PageSource.Budget budget = new PageSource.Budget(Limits.FETCH_BYTES);
    List<Version> versions = new ArrayList<>();
    for (int i = 0; i < sources.size(); i++) {
      PageQuery query = pages.queries().get(i);
      versions.addAll(
          sources
              .get(i)
              .read(query.mask(), pages.snapshot(), query.since(), query.longestValue(), budget));
    }
    return new ReadResult(call, Status.OK, versions, 0);
  }

  private void readRange(Waiting request, RangeAt range, History.Picture picture) {
    RangeRead read = new RangeRead(request.read.shard(), range, picture);
    run(request, RANGE_PAGES, List.of(picture), () -> read.gather(request.read.call()));
  }

  private void readExactly(Waiting request, Exactly wanted) {
    int shard = request.read.shard();
    History.Picture newest = history.newest();
    List<History.Picture> pictures = new ArrayList<>(List.of(newest));
    List<PageSource> thenSources = new ArrayList<>();
    List<PageSource> nowSources = new ArrayList<>();
    History.Picture then = newest;
    for (int i = 0; i < wanted.ids().length; i++) {
      if (i == 0 || wanted.numbers()[i] != wanted.numbers()[i - 1]) {
        then =
            Objects.requireNonNullElseGet(history.at(shard, wanted.numbers()[i]), history::newest);
        pictures.add(then);
      }
      thenSources.add(then.page(Ids.page(wanted.ids()[i])));
      nowSources.add(newest.page(Ids.page(wanted.ids()[i])));
    }
    long call = request.read.call();
    run(
        request,
        1 + thenSources.size() / Ids.SLOTS,
        pictures,
        () -> gatherExactly(call, wanted, thenSources, nowSources));
  }

  private static ReadResult gatherExactly(
      long call, Exactly wanted, List<PageSource> then, List<PageSource> now) {
    List<Version> versions = new ArrayList<>();
    long bytes = 0;
    for (int i = 0; i < then.size() && bytes < RANGE_BYTES; i++) {
      long id = wanted.ids()[i];
      long number = wanted.numbers()[i];
      Version version = then.get(i).findExactly(id, number);
      if (version == null) {
        version = now.get(i).readOne(id, Long.MAX_VALUE);
        if (version == null || version.number() < number) {
          break;
        } else if (version.number() > number) {
          version = Version.withheld(id, version.number());
        }
      }
      versions.add(version);
      bytes += version.bytes().length;
    }
    return new ReadResult(call, versions.isEmpty() ? Status.NOT_READY : Status.OK, versions, 0);
  }

  private void run(
      Waiting request, int pages, List<History.Picture> pictures, Supplier<ReadResult> work) {
    pagesInFlight += pages;
    context
        .host()
        .read(
            () -> unlessDamaged(request, work),
            result -> {
              pagesInFlight -= pages;
              pictures.forEach(History.Picture::close);
              context.send(request.from, result);
            });
  }

  /** Leaves a damaged page to the other replicas, until {@link PageRepairs} has replaced it. */
  private static ReadResult unlessDamaged(Waiting request, Supplier<ReadResult> work) {
    try {
      return work.get();
    } catch (DamagedBlockException e) {
      return new ReadResult(request.read.call(), Status.NOT_READY, List.of(), 0);
    }
  }

  private void decline(Waiting request, Status status) {
    context.count(Counter.READS_DECLINED);
    context.send(request.from, new ReadResult(request.read.call(), status, List.of(), 0));
  }
}
