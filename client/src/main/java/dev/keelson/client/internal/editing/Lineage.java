package dev.keelson.client.internal.editing;

import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.editing.log.EditLog;
import dev.keelson.client.internal.editing.log.RecordedEdit;
import dev.keelson.client.internal.session.Caller;
import dev.keelson.client.internal.txn.Transactions;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** What a database was restored from, and which ids it can store, as its gateway describes it. */
record Lineage(Reply.Described database) {
  private static final Pattern SOURCE = Pattern.compile("database (\\p{XDigit}{16}) as of commit");

  static Lineage ask(Transactions shared, Cache cache) {
    Caller caller = new Caller(shared.session, shared.fetcher.newDeadline());
    return new Lineage(caller.call(cache, new Request.Describe(), Reply.Described.class));
  }

  /**
   * Its own identity, and then those of the databases that restores have led from, latest first.
   */
  private List<Long> identities() {
    return Stream.concat(
            Stream.of(database.identity()),
            SOURCE
                .matcher(database.source())
                .results()
                .map(match -> HexFormat.fromHexDigitsToLong(match.group(1))))
        .toList();
  }

  long origin() {
    return identities().getLast();
  }

  /** Whether restores connect another database with this one, so that ids mean the same. */
  boolean isRelatedTo(long identity, long origin) {
    return identities().contains(identity) || identities().contains(origin);
  }

  /**
   * The new objects whose shard a restore or a take-over has lost, and whose number an area has got
   * since. Both leap over commit numbers, so that shard was opened far later than the edit was
   * made.
   */
  PageMasks takenByAreas(EditLog log) {
    PageMasks taken = new PageMasks();
    Map<Integer, Long> openedAt = new HashMap<>();
    database
        .scope()
        .areas()
        .all()
        .forEach(
            area -> area.opened().forEach(shard -> openedAt.put(shard.number(), shard.openedAt())));
    for (RecordedEdit edit : openedAt.isEmpty() ? List.<RecordedEdit>of() : log.edits()) {
      long farLater = edit.objects.snapshot() + Limits.COMMITS_SINCE_BACKUP / 2;
      LongStream.concat(
              LongStream.of(edit.objects.created().toArray()),
              edit.creations.byKey().values().stream().mapToLong(id -> id))
          .filter(id -> openedAt.getOrDefault(Ids.shard(id), 0L) > farLater)
          .forEach(taken::add);
    }
    return taken;
  }

  /** Whether the id's page has been handed out or skipped, so that nobody will be given it. */
  boolean hasPageOf(long id) {
    int shard = Ids.shard(id);
    return shard < database.nextPages().size()
        && Ids.pageNumber(Ids.page(id)) < database.nextPages().get(shard);
  }
}
