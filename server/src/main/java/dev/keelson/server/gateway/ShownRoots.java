package dev.keelson.server.gateway;

import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.MalformedException;
import dev.keelson.protocol.PageImage;
import dev.keelson.protocol.PageQuery;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Rights;
import dev.keelson.protocol.RootBuckets;
import dev.keelson.protocol.Version;
import dev.keelson.protocol.VersionList;
import dev.keelson.protocol.Write;
import java.util.List;
import java.util.Map;

/**
 * Takes the roots of other ships out of the buckets that a group is sent. Its copy then differs
 * from the stored value, so it is never sent a difference. A grant rewrites the buckets that it
 * shows more of, which outdates the cached ones.
 */
record ShownRoots(Rights rights) {
  /** Asks for each bucket whole, where it could come as a difference. */
  static Request.Fetch withoutDifferences(Request.Fetch fetch) {
    List<PageQuery> queries =
        fetch.queries().stream()
            .map(
                query ->
                    query.page() == Ids.ROOT_PAGE && query.wantsOneSlot()
                        ? new PageQuery(query.page(), query.mask(), 0, query.track())
                        : query)
            .toList();
    return new Request.Fetch(fetch.snapshot(), queries, fetch.guess(), fetch.orLater());
  }

  Answer of(Answer answer) {
    return new Answer(
        answer.id(),
        answer.changes() instanceof Answer.Changes changes
            ? new Answer.Changes(
                changes.epoch(), changes.through(), of(changes.versions()), changes.hot())
            : null,
        of(answer.reply()));
  }

  private Reply of(Reply reply) {
    return switch (reply) {
      case Reply.Synced synced -> new Reply.Synced(of(synced.wanted()));
      case Reply.Refreshed refreshed -> new Reply.Refreshed(of(refreshed.wanted()));
      case Reply.Granted granted ->
          new Reply.Granted(
              of(granted.wanted()),
              granted.number(),
              granted.deferred().stream().map(this::of).toList());
      case Reply.Pages pages ->
          new Reply.Pages(pages.snapshot(), pages.pages().stream().map(this::of).toList());
      case Reply.Scanned scanned -> new Reply.Scanned(of(scanned.versions()), scanned.nextId());
      case Reply.Conflict conflict -> new Reply.Conflict(of(conflict.newer()));
      default -> reply;
    };
  }

  private PageImage of(PageImage image) {
    return new PageImage(
        image.page(),
        VersionList.of(of(image.versions())),
        image.tracked(),
        of(image.later()),
        image.busy());
  }

  private Reply.DeferredWrite of(Reply.DeferredWrite deferred) {
    Write write = deferred.write();
    return isBucket(write.id()) && write.kind() != Write.Kind.DELETE
        ? new Reply.DeferredWrite(
            deferred.key(), new Write(write.id(), write.kind(), shown(write.value())))
        : deferred;
  }

  /** A list without buckets stays as it is, which may be compressed. */
  private List<Version> of(List<Version> versions) {
    return versions.stream().anyMatch(version -> isBucket(version.id()))
        ? versions.stream().map(one -> isBucket(one.id()) ? of(one) : one).toList()
        : versions;
  }

  private Version of(Version bucket) {
    return switch (bucket.kind()) {
      case VALUE -> Version.value(bucket.id(), bucket.number(), shown(bucket.bytes()));
      case DELTA -> Version.withheld(bucket.id(), bucket.number());
      case DELETED, WITHHELD -> bucket;
    };
  }

  private byte[] shown(byte[] bucket) {
    try {
      Map<String, Long> roots = RootBuckets.decode(bucket);
      roots
          .entrySet()
          .removeIf(root -> !RootBuckets.isShown(root.getKey(), root.getValue(), rights));
      return RootBuckets.encode(roots);
    } catch (MalformedException e) {
      return new byte[0]; // The client finds it malformed too.
    }
  }

  private static boolean isBucket(long id) {
    return Ids.page(id) == Ids.ROOT_PAGE;
  }
}
