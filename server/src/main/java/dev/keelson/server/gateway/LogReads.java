package dev.keelson.server.gateway;

import dev.keelson.protocol.CommitRecord;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Reply.Reason;
import dev.keelson.protocol.Request;
import dev.keelson.server.history.CommitLog;
import dev.keelson.server.history.HistoryImage.Stretch;
import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.shard.ShardReader;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.PeerMessage.ReadResult;
import dev.keelson.server.wire.PeerMessage.Status;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Answers questions about the log of commits or an object's versions, from any node that has that
 * part of it.
 */
final class LogReads {
  static final Reply BEFORE_RESTORE =
      new Reply.Refused(Reason.TOO_OLD, "That commit was part of a restore");

  /**
   * A search for the history's beginning, or for an object's last version, waits for any dead node.
   * So each kind of read has places of its own.
   */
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

  private final Places forEarliest = new Places(32);

  LogReads(LedgerView feed, Sessions sessions, ShardReader reader) {
    this.feed = feed;
    this.sessions = sessions;
    this.reader = reader;
  }

  void serve(Session session, long call, Request.OfLog request) {
    long newest = feed.ledger().commitNumber();
    long restoredAt = feed.ledger().restoredAt();
    switch (request) {
      case Request.Log log when log.after() >= 0 && log.after() < restoredAt ->
          sessions.answer(session, call, BEFORE_RESTORE);
      case Request.Earliest earliest when earliest.atMost() < restoredAt ->
          sessions.answer(session, call, BEFORE_RESTORE);
      case Request.Log(long after, int most) when after >= 0 && most > 0 -> {
        if (after >= newest) {
          sessions.answer(session, call, new Reply.Scanned(List.of(), 0));
        } else {
          // Another node may be further on than this gateway, whose answers move the cache.
          int count = Math.clamp(newest - after, 1, Math.min(most, Limits.LOG_COMMITS));
          list(session, call, CommitLog.SHARD, new PeerMessage.CommitsAfter(after, count));
        }
      }
      case Request.Commits(long[] numbers)
          when numbers.length <= Limits.LOG_COMMITS
              && Arrays.stream(numbers).allMatch(number -> number > 0 && number <= newest) -> {
        long[] wanted = Arrays.stream(numbers).takeWhile(number -> number > restoredAt).toArray();
        if (wanted.length == 0) {
          sessions.answer(session, call, BEFORE_RESTORE);
        } else {
          long needed = Arrays.stream(wanted).max().orElseThrow();
          list(session, call, CommitLog.SHARD, new PeerMessage.CommitsAt(needed, wanted));
        }
      }
      case Request.Versions(long id, long through, int most)
          when Ids.isValid(id) && feed.ledger().isInUse(Ids.page(id)) && through <= newest -> {
        if (through <= restoredAt) {
          sessions.answer(session, call, new Reply.Scanned(List.of(), 0));
        } else {
          int count = Math.clamp(most, 1, Limits.LOG_COMMITS);
          list(
              session,
              call,
              Ids.shard(id),
              new PeerMessage.VersionsOf(id, restoredAt, through, count));
        }
      }
      case Request.Earliest(long through, long atMost) when through >= 0 && through <= newest ->
          findEarliest(session, call, new PeerMessage.Earliest(through, atMost));
      default ->
          sessions.refuse(
              session, call, Reason.INVALID, "The call names a commit that cannot exist");
    }
  }

  private void list(Session session, long call, int shard, PeerMessage.Past query) {
    read(
        session,
        call,
        shard,
        query,
        result -> sessions.answer(session, call, new Reply.Scanned(result.versions(), 0)));
  }

  private void read(
      Session session, long call, int shard, PeerMessage.Past query, Consumer<ReadResult> then) {
    readAll(session, call, List.of(shard), query, results -> then.accept(results.getFirst()));
  }

  /** Asks each of these shards, and gives their answers in the same order unless one has none. */
  private void readAll(
      Session session,
      long call,
      List<Integer> shards,
      PeerMessage.Past query,
      Consumer<List<ReadResult>> then) {
    Places places =
        switch (query) {
          case PeerMessage.Earliest _ -> forEarliest;
          case PeerMessage.VersionsOf _ -> forVersions;
          default -> forCommits;
        };
    if (places.free == 0) {
      sessions.refuse(
          session, call, Reason.OVERLOADED, "Too many reads of the history are waiting");
      return;
    }
    places.free--;
    Map<Integer, ReadResult> results = new HashMap<>();
    for (int shard : shards) {
      reader.read(
          shard,
          query,
          result -> {
            results.put(shard, result);
            if (results.size() == shards.size()) {
              places.free++;
              onResults(session, call, shards.stream().map(results::get).toList(), then);
            }
          });
    }
  }

  private void onResults(
      Session session, long call, List<ReadResult> results, Consumer<List<ReadResult>> then) {
    List<Status> statuses = results.stream().map(ReadResult::status).distinct().toList();
    if (statuses.equals(List.of(Status.OK))) {
      then.accept(results);
    } else if (statuses.contains(Status.TOO_OLD)) {
      sessions.refuse(session, call, Reason.TOO_OLD, "That commit is no longer kept");
    } else if (statuses.contains(Status.OUT_OF_REACH)) {
      sessions.refuse(session, call, Reason.OUT_OF_REACH, "No node that has that commit answered");
    } else {
      sessions.refuse(session, call, Reason.UNAVAILABLE, "No node answered for the history");
    }
  }

  /** Nodes drop their history apart, so the whole reaches back only as far as its shortest part. */
  private void findEarliest(Session session, long call, PeerMessage.Earliest query) {
    List<Integer> shards = new ArrayList<>(List.of(CommitLog.SHARD));
    IntStream.range(0, feed.ledger().topology().shards().size()).forEach(shards::add);
    readAll(
        session,
        call,
        shards,
        query,
        results -> {
          long earliest =
              results.stream()
                  .mapToLong(result -> Stretch.in(result).from())
                  .reduce(feed.ledger().restoredAt(), Math::max);
          // Too great an age would give this commit for a time before it, and a clock may run fast.
          long ageMillis =
              results.stream()
                  .map(Stretch::in)
                  .filter(stretch -> stretch.from() >= earliest)
                  .mapToLong(stretch -> -stretch.openedMillis())
                  .reduce(0, Math::max);
          ageMillis -= earliest == 0 ? 0 : ageMillis / 8;
          answerEarliest(session, call, earliest, ageMillis, Stretch.in(results.getFirst()));
        });
  }

  /** A commit's record has its time. The one before the first record has only the log's age. */
  private void answerEarliest(
      Session session, long call, long earliest, long ageMillis, Stretch log) {
    if (earliest == log.from()) {
      sessions.answer(session, call, new Reply.Earliest(earliest, Long.MAX_VALUE, ageMillis));
      return;
    }
    read(
        session,
        call,
        CommitLog.SHARD,
        new PeerMessage.CommitsAfter(earliest - 1, 1),
        result -> {
          long millis = CommitRecord.CODEC.decode(result.versions().getFirst().bytes()).millis();
          sessions.answer(
              session,
              call,
              new Reply.Earliest(
                  earliest, millis == CommitRecord.UNDATED ? Long.MAX_VALUE : millis, ageMillis));
        });
  }
}
