package dev.keelson.server.gateway;

import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Areas.Right;
import dev.keelson.protocol.Codec;
import dev.keelson.protocol.CommitRecord;
import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.ReleaseNumber;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Rights;
import dev.keelson.protocol.Version;
import dev.keelson.server.flow.Credits;
import dev.keelson.server.history.CommitLog;
import dev.keelson.server.host.ClientLink;
import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.ledger.RequestRights;
import dev.keelson.server.wire.Claim;
import dev.keelson.server.wire.Principal;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The connection of a group's member. All that it is sent passes here, whichever part of the
 * gateway sends it, and loses what the group may not read. A new kind of reply does not compile
 * until it has a rule.
 */
final class RestrictedLink implements ClientLink {
  private final ClientLink link;
  private final LedgerView feed;

  RestrictedLink(ClientLink link, LedgerView feed) {
    this.link = link;
    this.feed = feed;
  }

  @Override
  public void send(Answer answer) {
    if (answer.changes() instanceof Answer.Changes changes
        && !(mayRead(idsOf(changes.versions()))
            && mayRead(changes.hot().stream().mapToLong(Answer.Hot::id)))) {
      link.close(); // A right has just been taken away. Leaving a change out would break I5.
    } else {
      link.send(new Answer(answer.id(), answer.changes(), shown(answer.reply())));
    }
  }

  private Reply shown(Reply reply) {
    return switch (reply) {
      case Reply.Synced synced -> new Reply.Synced(readable(synced.wanted()));
      case Reply.Refreshed refreshed -> new Reply.Refreshed(readable(refreshed.wanted()));
      case Reply.Granted granted ->
          ifReadable(
              granted.deferred().stream().mapToLong(deferred -> deferred.write().id()),
              new Reply.Granted(readable(granted.wanted()), granted.number(), granted.deferred()));
      case Reply.Popular news -> news.only(rights()::mayRead);
      case Reply.Pages pages ->
          ifReadable(pages.pages().stream().mapToLong(image -> Ids.of(image.page(), 0)), reply);
      case Reply.Scanned(List<Version> versions, long nextId)
          when !versions.isEmpty() && versions.stream().allMatch(RestrictedLink::isOfLog) ->
          new Reply.Scanned(versions.stream().map(this::shownOfCommit).toList(), nextId);
      case Reply.Scanned scanned -> ifReadable(idsOf(scanned.versions()), reply);
      case Reply.Conflict conflict -> ifReadable(idsOf(conflict.newer()), reply);
      case Reply.MustReserve must -> ifReadable(Arrays.stream(must.held().toArray()), reply);
      case Reply.Claims claims ->
          new RequestRights(rights()).check(claims.objects(), Right.READ) == null
              ? new Reply.Claims(
                  claims.claims().stream().map(this::shownOf).toList(), claims.objects())
              : denial();
      case Reply.Refused refused -> Claim.withoutName(refused);
      case Reply.Baselines named ->
          new Reply.Baselines(named.baselines().stream().map(RestrictedLink::shownOf).toList());
      case Reply.Described all -> shownOf(all);
      case Reply.Done _,
          Reply.Welcome _,
          Reply.Scope _,
          Reply.Committed _,
          Reply.MustWait _,
          Reply.Fenced _,
          Reply.Unknown _,
          Reply.Ticket _,
          Reply.Registered _,
          Reply.Allocated _,
          Reply.Holder _,
          Reply.Stamp _,
          Reply.Earliest _,
          Reply.Now _,
          Reply.Mirrored _,
          Reply.Members _,
          Reply.Sites _,
          Reply.Redirect _,
          Reply.Leave _,
          Reply.Progress _,
          Reply.Crowded _,
          Reply.Revoked _,
          Reply.RevokedNodes _,
          Reply.RevokedNames _ ->
          reply;
      case Reply.Status _,
          Reply.Sessions _,
          Reply.Pins _,
          Reply.Identity _,
          Reply.OwnLog _,
          Reply.OwnRights _,
          Reply.Mirror _,
          Reply.SiteReport _ ->
          denial();
    };
  }

  /** An editing session needs to know which history it is in. */
  private Reply shownOf(Reply.Described all) {
    List<Long> nextPages =
        IntStream.range(0, all.nextPages().size())
            .mapToObj(shard -> mayRead(Ids.firstOf(shard)) ? all.nextPages().get(shard) : 0L)
            .toList();
    return new Reply.Described(
        all.identity(),
        all.restoring(),
        all.rehearsal(),
        all.source(),
        all.restoredAt(),
        all.nodes(),
        all.gateways(),
        nextPages,
        List.of(),
        all.epochs(),
        false,
        List.of(),
        all.mirrors(),
        all.scope());
  }

  /** The name of another's claim may tell of other ships. */
  private Reply.ClaimSummary shownOf(Reply.ClaimSummary claim) {
    return claim.holder().equals(link.principal().name())
        ? claim
        : new Reply.ClaimSummary(
            claim.number(), claim.holder(), "", 0, claim.remainingMillis(), claim.brokenBy());
  }

  private static Reply.Baselines.Entry shownOf(Reply.Baselines.Entry all) {
    return new Reply.Baselines.Entry(
        all.serial(), all.name(), all.commit(), "", all.millis(), all.rank(), all.confirmedAt());
  }

  private static boolean isOfLog(Version version) {
    return CommitLog.shardOf(version.id()) == CommitLog.SHARD;
  }

  /** The commit keeps its place and its time, so that the log has no gaps. */
  private Version shownOfCommit(Version version) {
    CommitRecord whole = CommitRecord.CODEC.decode(version.bytes());
    long[] written = readable(whole.written());
    long[] deleted = readable(whole.deleted());
    long inAreas =
        Stream.of(written, deleted)
            .flatMapToLong(Arrays::stream)
            .filter(id -> Ids.page(id) != Ids.ROOT_PAGE)
            .count();
    boolean isInAreas = inAreas > 0;
    boolean isWhole = inAreas == whole.written().length + whole.deleted().length;
    CommitRecord shown =
        new CommitRecord(
            whole.millis(),
            isInAreas ? whole.author() : "",
            isInAreas && isWhole ? whole.message() : CommitRecord.PARTLY_HIDDEN,
            written,
            deleted,
            isInAreas && isWhole ? whole.edits() : List.of(),
            isInAreas ? whole.undoes() : null);
    Codec<CommitRecord> codec = CommitRecord.CODEC.at(feed.ledger().version());
    return Version.value(version.id(), version.number(), codec.encode(shown));
  }

  private Rights rights() {
    return feed.ledger().rightsOf(link.principal().group());
  }

  private boolean mayRead(long id) {
    return rights().mayRead(Ids.page(id));
  }

  private boolean mayRead(LongStream ids) {
    return ids.allMatch(this::mayRead);
  }

  private long[] readable(long[] ids) {
    return Arrays.stream(ids).filter(this::mayRead).toArray();
  }

  private List<Version> readable(List<Version> versions) {
    return versions.stream().filter(version -> mayRead(version.id())).toList();
  }

  private Reply ifReadable(LongStream ids, Reply reply) {
    return mayRead(ids) ? reply : denial();
  }

  private static LongStream idsOf(List<Version> versions) {
    return versions.stream().mapToLong(Version::id);
  }

  private Reply denial() {
    return new Reply.Refused(
        Reply.Reason.DENIED, "The group " + link.principal().group() + " may not see that");
  }

  @Override
  public Principal principal() {
    return link.principal();
  }

  @Override
  public boolean isBehind(FormatVersion cluster) {
    return link.isBehind(cluster);
  }

  @Override
  public ReleaseNumber release() {
    return link.release();
  }

  @Override
  public String address() {
    return link.address();
  }

  @Override
  public void releaseWhenSent(Credits.Claim credit) {
    link.releaseWhenSent(credit);
  }

  @Override
  public void releaseCredit(long call) {
    link.releaseCredit(call);
  }

  @Override
  public void close() {
    link.close();
  }
}
