package dev.keelson.server.history;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Version;
import dev.keelson.server.history.HistoryImage.Stretch;
import dev.keelson.server.history.files.FileSet;
import dev.keelson.server.history.files.HistoryFile;
import dev.keelson.server.history.files.MergedFiles;
import dev.keelson.server.history.files.PastObjects;
import dev.keelson.server.history.files.Ranges;
import dev.keelson.server.history.files.VersionFinder;
import dev.keelson.server.host.ObjectVisitor;
import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.support.CoreContext;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.PeerMessage.ReadResult;
import dev.keelson.server.wire.PeerMessage.Status;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers for the commit log and for an object's versions, and gives peers the history that they
 * lack.
 */
final class HistoryReads {
  private static final int MAX_IN_FLIGHT = 64;
  private static final int MAX_BYTES = 1 << 20;
  private static final int VERSION_OVERHEAD_BYTES = 32;

  /** A peer is sent this many files' versions at a time. Each answer seeks in all of them. */
  private static final int PATCH_FILES = 16;

  private record Asked(int from, long call) {}

  private final CoreContext context;
  private final LedgerView feed;
  private final History history;

  /** By shard, how far it has applied, or -1 if it cannot serve. */
  private final IntToLongFunction applied;

  private final ReadsUnderWay underWay;

  HistoryReads(CoreContext context, LedgerView feed, History history, IntToLongFunction applied) {
    this.context = context;
    this.feed = feed;
    this.history = history;
    this.applied = applied;
    underWay = new ReadsUnderWay(context);
  }

  void onRead(int from, PeerMessage.Read read, PeerMessage.Past query) {
    Asked asked = new Asked(from, read.call());
    int shard = read.shard();
    if (underWay.takesRepeat(from, read.call())) {
      return;
    }
    if (read.identity() != feed.identity() || applied.applyAsLong(shard) < query.needed()) {
      decline(asked, Status.NOT_READY);
    } else if (underWay.count() >= MAX_IN_FLIGHT) {
      decline(asked, Status.BUSY);
    } else {
      switch (query) {
        case PeerMessage.CommitsAfter commits -> readCommits(asked, commits);
        case PeerMessage.CommitsAt commits -> readCommits(asked, commits);
        case PeerMessage.VersionsOf versions -> readVersions(asked, shard, versions);
        case PeerMessage.StretchTo(long through) -> findStretch(asked, shard, through);
        case PeerMessage.Replaced replaced -> readReplaced(asked, shard, replaced);
        case PeerMessage.VersionsAt versions -> readVersions(asked, shard, versions);
        case PeerMessage.VersionsIn versions -> readVersions(asked, shard, versions);
      }
    }
  }

  /** Answers with the records that follow without a gap, from memory or else from the files. */
  private void readCommits(Asked asked, PeerMessage.CommitsAfter query) {
    long firstId = CommitLog.idOf(query.after() + 1);
    long endId = firstId + query.most();
    for (Span span : history.spans) {
      if (span.generation instanceof Generation generation
          && span.from.get(CommitLog.SHARD) <= query.after()
          && query.after() < span.through.get(CommitLog.SHARD)) {
        Commits commits = new Commits(firstId, endId);
        boolean more = true;
        for (long page = Ids.page(firstId); more && page == Ids.page(commits.nextId); page++) {
          more = new SortedVersions(generation, page).forEachVersion(_ -> true, commits);
        }
        if (!commits.versions.isEmpty()) {
          context.send(asked.from, commits.result(asked));
          return;
        }
      }
    }
    List<HistoryFile> files =
        history.files(CommitLog.SHARD, firstId, endId, query.after(), query.after() + query.most());
    run(
        asked,
        files,
        List.of(),
        () -> {
          Commits commits = new Commits(firstId, endId);
          MergedFiles.scan(files, firstId, Long.MAX_VALUE, commits);
          return commits.result(asked);
        });
  }

  private void readCommits(Asked asked, PeerMessage.CommitsAt query) {
    List<Generation> generations = history.generations();
    long lowest = Arrays.stream(query.numbers()).min().orElseThrow();
    List<HistoryFile> files =
        files(CommitLog.SHARD, CommitLog.idOf(lowest), lowest - 1, query.needed());
    run(
        asked,
        files,
        List.of(),
        () -> {
          Answer answer = new Answer();
          for (long number : query.numbers()) {
            long id = CommitLog.idOf(number);
            NewestVersions record = new NewestVersions(id, number - 1, number, 1, Long.MAX_VALUE);
            record.search(
                generations,
                files.stream()
                    .filter(file -> file.mayHold(id, id + 1, number - 1, number))
                    .map(VersionFinder.Place::of)
                    .toList());
            if (!answer.addAll(record.newestFirst()) || answer.isFull()) {
              break;
            }
          }
          return answer.result(asked);
        });
  }

  private void readVersions(Asked asked, int shard, PeerMessage.VersionsOf query) {
    long id = query.id();
    long through = query.needed();
    if (!(rangeOf(shard, through, through) instanceof Ranges.Range range)) {
      decline(asked, Status.TOO_OLD);
      return;
    }
    long after = Math.max(range.from(), query.after());
    List<Generation> generations = history.generations();
    List<FileSet> sets = history.fileSets(shard, after, through).toList();
    List<HistoryFile> files = sets.stream().flatMap(FileSet::all).toList();
    List<VersionFinder.Place> places = sets.stream().flatMap(set -> set.places().stream()).toList();
    run(
        asked,
        files,
        List.of(),
        () -> {
          NewestVersions found = new NewestVersions(id, after, through, query.most(), MAX_BYTES);
          found.search(generations, places);
          return new ReadResult(asked.call, Status.OK, found.newestFirst(), 0);
        });
  }

  /** Offers what ends at a number, within one span or patch and a few files. */
  private void findStretch(Asked asked, int shard, long through) {
    Ranges.Range range = rangeOf(shard, through - 1, through);
    if (range == null) {
      decline(asked, Status.TOO_OLD);
      return;
    }
    Stretch piece = pieceWith(shard, through - 1, through);
    long least = Math.max(range.from(), piece.from());
    long from =
        files(shard, Ids.firstOf(shard), least, through).stream()
            .map(file -> file.image().highest())
            .filter(highest -> highest < through)
            .sorted(Comparator.reverseOrder())
            .skip(PATCH_FILES)
            .findFirst()
            .orElse(least);
    // A damaged file's commits go apart, so that a peer whose damage is elsewhere can give them.
    for (HistoryFile file : files(shard, Ids.firstOf(shard), from, through)) {
      if (file.isDamaged()) {
        HistoryFile.Image image = file.image();
        from = Math.max(from, image.highest() < through ? image.highest() : image.lowest() - 1);
      }
    }
    answer(asked, piece.part(from, through));
  }

  private void readVersions(Asked asked, int shard, PeerMessage.VersionsAt query) {
    long first = Arrays.stream(query.numbers()).min().orElseThrow();
    if (rangeOf(shard, first, query.needed()) != null
        && history.at(shard, first) instanceof History.ReadView start) {
      List<HistoryFile> files =
          new ArrayList<>(files(shard, Ids.firstOf(shard), first, query.needed()));
      history.spans.stream()
          .filter(span -> span.generation != null)
          .forEach(span -> files.removeAll(span.files.files()));
      VersionBatch batch = new VersionBatch(query, first, start, history.generations(), files);
      run(
          asked,
          files,
          List.of(start),
          () -> new ReadResult(asked.call, Status.OK, batch.gather(), 0));
    } else {
      decline(asked, Status.TOO_OLD);
    }
  }

  private void readReplaced(Asked asked, int shard, PeerMessage.Replaced query) {
    List<History.ReadView> views = new ArrayList<>();
    Status status = openAll(shard, query.numbers(), views);
    History.ReadView later =
        status == Status.OK ? history.storeSnapshotAfter(shard, query.needed()) : null;
    if (later == null) {
      views.forEach(History.ReadView::close);
      if (status != Status.TOO_OLD) {
        history.requestCheckpoint();
      }
      decline(asked, status == Status.OK ? Status.NOT_READY : status);
      return;
    }
    Map<HistoryFile, VersionFinder.Place> places = new LinkedHashMap<>();
    Set<VersionFinder.Base> bases = new LinkedHashSet<>();
    for (History.ReadView view : views) {
      PastObjects past = (PastObjects) view.stored();
      past.places().forEach(place -> places.put(place.file(), place));
      bases.addAll(past.earlier());
    }

    views.add(later);
    run(
        asked,
        List.of(),
        views,
        () -> {
          FetchAnswer answer = new FetchAnswer(shard, query.fromId());
          return answer.gather(
              asked.call,
              () ->
                  answer.addReplaced(
                      query,
                      later.stored(),
                      new VersionFinder(places.values(), bases, _ -> Ids.ALL_SLOTS)));
        });
  }

  /** Adds views on the disk that together show all these commits, or says why there are none. */
  private Status openAll(int shard, long[] numbers, List<History.ReadView> views) {
    ShardHistory past = history.shard(shard);
    Ranges ranges = past.ranges(history.spans);
    Set<Archive> archives = new HashSet<>();
    LongPredicate beginsSource = past.changesOfSource(history.spans);
    for (long number : numbers) {
      Archive archive = past.archiveOf(number);
      if (archive == null && !ranges.contains(number)) {
        return Status.TOO_OLD;
      } else if (archive == null ? beginsSource.test(number) : archives.add(archive)) {
        if (!(history.onDisk(shard, number) instanceof History.ReadView view)) {
          return archive == null ? Status.NOT_READY : Status.TOO_OLD;
        }
        views.add(view);
      }
    }
    return Status.OK;
  }

  private void answer(Asked asked, Stretch stretch) {
    context.send(asked.from, stretch.shiftedBy(-history.nowMillis()).asResult(asked.call));
  }

  private Ranges.@Nullable Range rangeOf(int shard, long from, long through) {
    Ranges.Range range = history.shard(shard).ranges(history.spans).atOrBelow(from);
    return range != null && range.through() >= Math.max(from, through) && from <= through
        ? range
        : null;
  }

  private Stretch pieceWith(int shard, long from, long through) {
    return history
        .shard(shard)
        .pieces(history.spans)
        .filter(each -> each.from() <= from && through <= each.through())
        .findFirst()
        .orElseThrow();
  }

  private void readVersions(Asked asked, int shard, PeerMessage.VersionsIn query) {
    ShardHistory past = history.shard(shard);
    List<Span> saved = history.spans.stream().filter(span -> span.saved).toList();
    if (!past.ranges(saved).covers(query.after(), query.through())) {
      boolean soon = past.ranges(history.spans).covers(query.after(), query.through());
      if (soon) {
        history.requestOnDisk(shard, query.through());
      }
      decline(asked, soon ? Status.NOT_READY : Status.TOO_OLD);
    } else {
      List<HistoryFile> files = files(shard, query.fromId(), query.after(), query.through());
      FetchAnswer answer = new FetchAnswer(shard, query.fromId());
      run(
          asked,
          files,
          List.of(),
          () -> answer.gather(asked.call, () -> answer.addVersions(query, files)));
    }
  }

  private List<HistoryFile> files(int shard, long fromId, long after, long through) {
    return history.files(shard, fromId, CommitLog.endOf(shard), after, through);
  }

  private void run(
      Asked asked,
      List<HistoryFile> files,
      List<History.ReadView> views,
      Supplier<ReadResult> work) {
    underWay.begin(asked.from, asked.call);
    files.forEach(file -> file.references().retain());
    context
        .host()
        .readHistory(
            work,
            new ReadResult(asked.call, Status.NOT_READY, List.of(), 0),
            result -> {
              files.forEach(file -> file.references().release());
              views.forEach(History.ReadView::close);
              underWay.answer(asked.from, result);
            });
  }

  private void decline(Asked asked, Status status) {
    context.send(asked.from, new ReadResult(asked.call, status, List.of(), 0));
  }

  /** The versions of one answer. */
  private static class Answer {
    final List<Version> versions = new ArrayList<>();
    private long bytes;

    final boolean isFull() {
      return bytes >= MAX_BYTES;
    }

    final boolean add(long id, long number, byte[] value, int offset, int length) {
      versions.add(ObjectVisitor.copyOf(id, number, value, offset, length));
      bytes += VERSION_OVERHEAD_BYTES + Math.max(0, length);
      return true;
    }

    final boolean addAll(List<Version> more) {
      bytes += (long) VERSION_OVERHEAD_BYTES * more.size() + ReadResult.valueBytes(more);
      return versions.addAll(more);
    }

    final ReadResult result(Asked asked) {
      return new ReadResult(
          asked.call, versions.isEmpty() ? Status.TOO_OLD : Status.OK, versions, 0);
    }
  }

  private static final class Commits extends Answer implements ObjectVisitor {
    private final long endId;
    private long nextId;

    Commits(long firstId, long endId) {
      this.nextId = firstId;
      this.endId = endId;
    }

    @Override
    public boolean visit(long id, long number, byte[] bytes, int offset, int length) {
      if (id != nextId) {
        return id < nextId;
      }
      add(id, number, bytes, offset, length);
      return ++nextId < endId && !isFull();
    }
  }
}
