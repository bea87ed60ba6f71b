package dev.keelson.server.gateway.read;

import dev.keelson.protocol.CommitRecord;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Reply.Reason;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Rights;
import dev.keelson.protocol.TakeOver;
import dev.keelson.protocol.Version;
import dev.keelson.server.gateway.session.Session;
import dev.keelson.server.gateway.session.Sessions;
import dev.keelson.server.history.CommitLog;
import dev.keelson.server.ledger.KeptHistory;
import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.shard.ShardReader;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.PeerMessage.ReadResult;
import dev.keelson.server.wire.PeerMessage.Status;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Answers questions about the log of commits or an object's versions, from any node that has that
 * part of it.
 */
public final class LogReads {
  static final Reply BEFORE_RESTORE =
      new Reply.Refused(Reason.TOO_OLD, "That commit was part of a restore");

  private static final Reply TOO_OLD =
      new Reply.Refused(Reason.TOO_OLD, "That commit is no longer kept");

  /** A list of open snapshots names this many clients at most. */
  private static final int MAX_LISTED_HOLDS = 10_000;

  /**
   * A large batch of versions is cut into about this many queries, which are read side by side.
   * More would not outrun the one thread of a client that takes the answer apart.
   */
  private static final int QUERIES_PER_BATCH = 4;

  /** A smaller query is not worth its own search of the files' indexes. */
  private static final int MIN_QUERY_VERSIONS = 512;

  private record ShardQuery(int shard, PeerMessage.Past query) {}

  /** Each kind of read has places of its own, so that a slow shard keeps nobody from the log. */
  private static final class Places {
    int free;

    Places(int free) {
      this.free = free;
    }
  }

  private final LedgerView feed;
  private final Sessions sessions;
  private final ShardReader reader;

  // Each of these answers may hold a megabyte.
  private final Places forCommits = new Places(32);
  private final Places forVersions = new Places(16);

  /** And each of these twice {@link Limits#FETCH_BYTES}. */
  private final Places forBatches = new Places(8);

  public LogReads(LedgerView feed, Sessions sessions, ShardReader reader) {
    this.feed = feed;
    this.sessions = sessions;
    this.reader = reader;
  }

  public void serve(Session session, long call, Request.OfLog request) {
    long newest = feed.ledger().commitNumber();
    KeptHistory kept = feed.ledger().history();
    long horizon = Math.max(kept.horizon(), feed.ledger().restoredAt());
    switch (request) {
      case Request.Log log when log.after() >= 0 && log.after() < horizon ->
          sessions.answer(session, call, TOO_OLD);

      case Request.Log(long after, int most) when after >= 0 && most > 0 -> {
        // The number before the take-over's own is how a client asks for that one.
        if (feed.ledger().checkNotLost(after) instanceof Reply.Refused lost
            && feed.ledger().checkNotLost(after + 1) != null) {
          sessions.answer(session, call, lost);
        } else if (after >= newest) {
          sessions.answer(session, call, new Reply.Scanned(List.of(), 0));
        } else if (takeOverAt(after + 1) instanceof TakeOver skip) {
          sessions.answer(session, call, recordOf(skip, skip.resumedAt()));
        } else {
          // Another node may be further on than this gateway, whose answers move the cache.
          int count = Math.clamp(newest - after, 1, Math.min(most, Limits.LOG_COMMITS));
          list(session, call, CommitLog.SHARD, new PeerMessage.CommitsAfter(after, count));
        }
      }
      case Request.Commits(long[] numbers)
          when numbers.length <= Limits.LOG_COMMITS
              && Arrays.stream(numbers).allMatch(number -> number > 0 && number <= newest) -> {
        long[] wanted = Arrays.stream(numbers).takeWhile(number -> number > horizon).toArray();
        if (wanted.length == 0) {
          sessions.answer(session, call, TOO_OLD);
        } else if (takeOverAt(wanted[0]) instanceof TakeOver skip) {
          sessions.answer(session, call, recordOf(skip, wanted[0]));
        } else {
          long needed = Arrays.stream(wanted).max().orElseThrow();
          list(session, call, CommitLog.SHARD, new PeerMessage.CommitsAt(needed, wanted));
        }
      }
      case Request.Versions(long id, long through, int most)
          when Ids.isValid(id) && feed.ledger().isInUse(Ids.page(id)) && through <= newest -> {
        if (through <= horizon) {
          sessions.answer(session, call, new Reply.Scanned(List.of(), 0));
        } else {
          int count = Math.clamp(most, 1, Limits.LOG_COMMITS);
          list(
              session,
              call,
              Ids.shard(id),
              new PeerMessage.VersionsOf(id, horizon, through, count));
        }
      }
      case Request.VersionsAt versions when isValid(versions, newest) -> {
        if (Arrays.stream(versions.numbers()).anyMatch(number -> number < horizon)) {
          sessions.answer(session, call, TOO_OLD);
        } else {
          readBatch(session, call, versions);
        }
      }
      case Request.Earliest _ when !kept.hasHorizon() ->
          sessions.refuse(
              session,
              call,
              Reason.OVERLOADED,
              "The upgraded nodes are still finding where the history begins");
      case Request.Earliest _ -> answerEarliest(session, call, kept);
      case Request.Baselines(String name) -> {
        Rights rights = feed.ledger().rightsOf(session.link.principal().group());
        sessions.answer(
            session,
            call,
            new Reply.Baselines(
                kept.baselines().stream()
                    .filter(
                        each ->
                            name.isEmpty()
                                ? rights.mayKnowBaseline(each.name())
                                : each.name().equals(name))
                    .toList()));
      }
      case Request.Pins _ -> sessions.answer(session, call, listPins(kept));
      default ->
          sessions.refuse(
              session, call, Reason.INVALID, "The call names a commit that cannot exist");
    }
  }

  /** The take-over that skipped this number, or went on from it; or null. */
  private @Nullable TakeOver takeOverAt(long number) {
    return feed.ledger().takeOvers().stream()
        .filter(one -> one.lastKept() < number && number <= one.resumedAt())
        .findFirst()
        .orElse(null);
  }

  /** No node stores it. The nodes' own answers end before such a number. */
  private Reply recordOf(TakeOver takeOver, long number) {
    byte[] record = CommitRecord.CODEC.at(feed.ledger().version()).encode(takeOver.record());
    return new Reply.Scanned(List.of(Version.value(CommitLog.idOf(number), number, record)), 0);
  }

  private boolean isValid(Request.VersionsAt request, long newest) {
    long[] ids = request.ids();
    long[] numbers = request.numbers();
    return ids.length == numbers.length
        && ids.length > 0
        && ids.length <= Limits.VERSIONS_AT_ONCE
        && IntStream.range(0, ids.length)
            .allMatch(
                i ->
                    Ids.isValid(ids[i])
                        && feed.ledger().topology().hasShard(Ids.shard(ids[i]))
                        && numbers[i] >= 0
                        && numbers[i] <= newest
                        && (i == 0
                            || ids[i - 1] < ids[i]
                            || (ids[i - 1] == ids[i] && numbers[i - 1] > numbers[i])));
  }

  /** Each query gets bytes by its share of the ids, or an even share if that is more. */
  private void readBatch(Session session, long call, Request.VersionsAt request) {
    long[] ids = request.ids();
    long maxBytes = Math.clamp(request.maxBytes(), 0, Limits.FETCH_BYTES);
    List<Integer> ends = endsOfQueries(ids);
    long evenBytes = maxBytes / ends.size();
    List<ShardQuery> queries = new ArrayList<>();
    int from = 0;
    for (int to : ends) {
      long[] numbers = Arrays.copyOfRange(request.numbers(), from, to);
      var query =
          new PeerMessage.VersionsAt(
              Arrays.stream(numbers).max().orElseThrow(),
              Arrays.copyOfRange(ids, from, to),
              numbers,
              Math.max(maxBytes * (to - from) / ids.length, evenBytes));
      queries.add(new ShardQuery(Ids.shard(ids[from]), query));
      from = to;
    }
    readAll(session, call, forBatches, queries, results -> answer(session, call, results));
  }

  /** Cuts ascending ids between shards, and between pages where a query has enough. */
  private static List<Integer> endsOfQueries(long[] ids) {
    int enough = Math.max(MIN_QUERY_VERSIONS, Math.ceilDiv(ids.length, QUERIES_PER_BATCH));
    List<Integer> ends = new ArrayList<>();
    for (int from = 0, to = 1; to <= ids.length; to++) {
      if (to == ids.length
          || Ids.shard(ids[to]) != Ids.shard(ids[from])
          || (to - from >= enough && Ids.page(ids[to]) != Ids.page(ids[to - 1]))) {
        ends.add(to);
        from = to;
      }
    }
    return ends;
  }

  private void list(Session session, long call, int shard, PeerMessage.Past query) {
    readAll(
        session,
        call,
        shard == CommitLog.SHARD ? forCommits : forVersions,
        List.of(new ShardQuery(shard, query)),
        results -> answer(session, call, results));
  }

  /** Asks each of these shards, and gives their answers in any order. */
  private void readAll(
      Session session,
      long call,
      Places places,
      List<ShardQuery> queries,
      Consumer<List<ReadResult>> then) {
    if (places.free == 0) {
      sessions.refuse(
          session, call, Reason.OVERLOADED, "Too many reads of the history are waiting");
      return;
    }
    places.free--;
    List<ReadResult> results = new ArrayList<>();
    queries.forEach(
        each ->
            reader.read(
                each.shard,
                each.query,
                result -> {
                  results.add(result);
                  if (results.size() == queries.size()) {
                    places.free++;
                    then.accept(results);
                  }
                }));
  }

  private void answer(Session session, long call, List<ReadResult> results) {
    List<Status> statuses = results.stream().map(ReadResult::status).distinct().toList();
    if (statuses.equals(List.of(Status.OK))) {
      sessions.answer(
          session,
          call,
          new Reply.Scanned(
              results.stream().flatMap(result -> result.versions().stream()).toList(), 0));
    } else if (statuses.contains(Status.TOO_OLD)) {
      sessions.answer(session, call, TOO_OLD);
    } else if (statuses.contains(Status.OUT_OF_REACH)) {
      sessions.refuse(session, call, Reason.OUT_OF_REACH, "No node that has that commit answered");
    } else {
      sessions.refuse(session, call, Reason.UNAVAILABLE, "No node answered for the history");
    }
  }

  /** The horizon's record has its time. If no node has that at hand, its age must do. */
  private void answerEarliest(Session session, long call, KeptHistory kept) {
    long horizon = kept.horizon();
    long sinceMillis = feed.ledger().timeMillis() - kept.reachedMillis();
    if (horizon == 0) {
      sessions.answer(session, call, new Reply.Earliest(0, Long.MAX_VALUE, sinceMillis));
      return;
    }
    // Too great an age would give this commit for a time before it, and a clock may run fast.
    long ageMillis = sinceMillis - sinceMillis / 8;
    readAll(
        session,
        call,
        forCommits,
        List.of(new ShardQuery(CommitLog.SHARD, new PeerMessage.CommitsAfter(horizon - 1, 1))),
        results -> {
          long millis =
              results.getFirst().versions().stream()
                  .mapToLong(record -> CommitRecord.CODEC.decode(record.bytes()).millis())
                  .filter(time -> time != CommitRecord.UNDATED)
                  .findFirst()
                  .orElse(Long.MAX_VALUE);
          sessions.answer(session, call, new Reply.Earliest(horizon, millis, ageMillis));
        });
  }

  private Reply listPins(KeptHistory kept) {
    long nowMillis = feed.ledger().timeMillis();
    return new Reply.Pins(
        kept.holds().stream()
            .map(
                held ->
                    new Reply.Pins.Hold(
                        held.hold().holder(),
                        held.hold().name(),
                        held.hold().snapshots().length,
                        held.hold().snapshots()[0],
                        nowMillis - held.heardMillis()))
            .sorted(Comparator.comparingLong(Reply.Pins.Hold::oldest))
            .limit(MAX_LISTED_HOLDS)
            .toList());
  }
}
