package dev.keelson.server.gateway;

import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Reply.Reason;
import dev.keelson.protocol.Request;
import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.shard.CommitLog;
import dev.keelson.server.shard.HistoryImage.Stretch;
import dev.keelson.server.shard.ShardReader;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.PeerMessage.ReadResult;
import java.util.List;
import java.util.function.Function;

/** Answers questions about the log of commits, from any node that has that part of it. */
final class LogReads {
  /** Each answer may hold a megabyte. */
  private static final int MAX_IN_FLIGHT = 32;

  private final LedgerView feed;
  private final Sessions sessions;
  private final ShardReader reader;
  private int inFlight;

  LogReads(LedgerView feed, Sessions sessions, ShardReader reader) {
    this.feed = feed;
    this.sessions = sessions;
    this.reader = reader;
  }

  void serve(Session session, long call, Request.OfLog request) {
    long newest = feed.ledger().commitNumber();
    switch (request) {
      case Request.Log(long after, int most) when after >= 0 && most > 0 -> {
        if (after >= newest) {
          sessions.answer(session, call, new Reply.Scanned(List.of(), 0));
        } else {
          // Another node may be further on than this gateway, whose answers move the cache.
          int count = Math.clamp(newest - after, 1, Math.min(most, Limits.LOG_COMMITS));
          read(
              session,
              call,
              new PeerMessage.CommitsAfter(after, count),
              result -> new Reply.Scanned(result.versions(), 0));
        }
      }
      case Request.Earliest(long through, long atMost) when through >= 0 && through <= newest ->
          read(session, call, new PeerMessage.Earliest(through, atMost), LogReads::earliest);
      default ->
          sessions.refuse(
              session, call, Reason.INVALID, "The call names a commit that cannot exist");
    }
  }

  private void read(
      Session session, long call, PeerMessage.Past query, Function<ReadResult, Reply> reply) {
    if (inFlight >= MAX_IN_FLIGHT) {
      sessions.refuse(
          session, call, Reason.OVERLOADED, "Too many reads of the history are waiting");
      return;
    }
    inFlight++;
    reader.read(
        CommitLog.SHARD,
        query,
        result -> {
          inFlight--;
          sessions.answer(
              session,
              call,
              switch (result.status()) {
                case OK -> reply.apply(result);
                case TOO_OLD -> new Reply.Refused(Reason.TOO_OLD, "That commit is no longer kept");
                case OUT_OF_REACH ->
                    new Reply.Refused(Reason.OUT_OF_REACH, "No node that has that commit answered");
                default ->
                    new Reply.Refused(Reason.UNAVAILABLE, "No node answered for the history");
              });
        });
  }

  private static Reply earliest(ReadResult result) {
    Stretch stretch = Stretch.in(result);
    return new Reply.Earliest(stretch.from(), stretch.openedMillis());
  }
}
