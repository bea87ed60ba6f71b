package dev.keelson.client.internal.editing;

import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.editing.log.RecordedEdit;
import dev.keelson.client.internal.session.Caller;
import dev.keelson.client.internal.txn.AreaChoice;
import dev.keelson.client.internal.txn.Transactions;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Rights;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** What a database was restored from, and which ids it can store, as its gateway describes it. */
record Lineage(Reply.Described database, Rights rights) {
  private static final Pattern SOURCE = Pattern.compile("database (\\p{XDigit}{16}) as of commit");

  Lineage(Reply.Described database) {
    this(database, database.scope().rights());
  }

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
   * The area that one of an edit's objects is meant for. Without a record it is that of its shard,
   * unless that was lost, and then none.
   */
  String areaOf(RecordedEdit edit, long id) {
    if (edit.evidence.areaOf(id) instanceof String recorded) {
      return recorded;
    }
    return isReopened(edit, id) ? Rights.NO_AREA : rights.areaOf(Ids.shard(id));
  }

  /**
   * Whether such an object needs another id. A group cannot tell that of an area which it may not
   * write, and cannot save it there either.
   */
  boolean mustMove(RecordedEdit edit, long id) {
    String meant = areaOf(edit, id);
    return !(hasPageOf(id) && AreaChoice.liesIn(rights, id, meant))
        && (!rights.isRestricted() || mayCreateIn(meant));
  }

  /** The same for an edit's seal. */
  boolean hasLostSeal(RecordedEdit edit) {
    long seal = edit.evidence.seal();
    return seal != 0
        && rights.mayWrite(Ids.page(seal))
        && (!hasPageOf(seal) || isReopened(edit, seal));
  }

  boolean mayCreateIn(String area) {
    return area.isEmpty() ? !rights.isRestricted() : rights.writableAreas().contains(area);
  }

  /**
   * Whether a restore or a take-over has lost the id's shard, whose number an area has got since.
   * Both leap over commit numbers, so that shard was opened far later than the edit was made.
   */
  private boolean isReopened(RecordedEdit edit, long id) {
    long farLater = edit.objects.snapshot() + Limits.COMMITS_SINCE_BACKUP / 2;
    String area = rights.areaOf(Ids.shard(id));
    return !area.isEmpty()
        && rights.areas().named(area).orElseThrow().opened().stream()
            .anyMatch(shard -> shard.number() == Ids.shard(id) && shard.openedAt() > farLater);
  }

  /** Whether the id's page has been handed out or skipped, so that nobody will be given it. */
  boolean hasPageOf(long id) {
    int shard = Ids.shard(id);
    return shard < database.nextPages().size()
        && Ids.pageNumber(Ids.page(id)) < database.nextPages().get(shard);
  }
}
