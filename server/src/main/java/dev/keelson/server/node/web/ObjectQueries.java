package dev.keelson.server.node.web;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.protocol.CommitRecord;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.PageQuery;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Version;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/** Objects and their histories as JSON. The page decodes the bytes: a node knows no types. */
final class ObjectQueries {
  private static final int VERSIONS_AT_ONCE = 20;

  /** Enough of a large object to show its type. */
  private static final int START_BYTES = 512;

  private final WebSession session;
  private final long commit;
  private final boolean isPast;

  /** Reads as of this commit, or of the newest if none is given. */
  ObjectQueries(WebSession session, OptionalLong at) {
    this.session = session;
    long newest = session.open();
    commit = at.orElse(newest);
    isPast = commit < newest;
    if (commit > newest) {
      throw refusal(
          Reply.Reason.INVALID, "There is no commit " + commit + ". The newest is " + newest);
    }
  }

  /**
   * Those that exist or did. Only if one alone is asked for {@code whole} may its bytes be many.
   */
  String objects(long[] ids, boolean whole) {
    if (isPast && commit < earliest() && !isBaseline()) {
      throw refusal(Reply.Reason.TOO_OLD, "The history no longer reaches back to commit " + commit);
    }
    ObjectNode result = JsonNodeFactory.instance.objectNode().put("commit", commit);
    ArrayNode objects = result.putArray("objects");
    long largeBytes = 0;
    for (Version version : fetch(ids, commit, whole && ids.length == 1)) {
      ObjectNode object = describe(objects, version).put("id", version.id());
      if (version.kind() == Version.Kind.VALUE) {
        object.put("bytes", version.bytes());
      } else if (version.kind() == Version.Kind.WITHHELD && largeBytes < Limits.FETCH_BYTES) {
        byte[] large = fetch(new long[] {version.id()}, commit, true).getFirst().bytes();
        object.put("start", Arrays.copyOf(large, START_BYTES));
        largeBytes += large.length;
      }
    }
    return result.toString();
  }

  /**
   * An object's last versions, newest first, and whether "more" follow, or "none", or "expired".
   */
  String history(long id) {
    List<Version> versions = new ArrayList<>();
    boolean isKept = unlessTooOld(() -> findVersions(id, versions));
    long earliest = earliest();
    isKept &= !dropExpired(versions, earliest);
    Map<Long, CommitRecord> commits = new HashMap<>();
    var _ = unlessTooOld(() -> findCommits(versions, commits));

    ObjectNode result = JsonNodeFactory.instance.objectNode();
    result.put(
        "earlier", !isKept ? "expired" : versions.size() < VERSIONS_AT_ONCE ? "none" : "more");
    ArrayNode rows = result.putArray("versions");
    long last = commit;
    for (Version version : versions) {
      // The oldest that is kept may have been written before the history begins.
      long readableAt = version.number() < earliest ? last : version.number();
      ObjectNode row = describe(rows, version).put("readableAt", readableAt);
      last = version.number() - 1;
      if (commits.get(version.number()) instanceof CommitRecord made) {
        row.put("millis", made.millis())
            .put("author", made.author())
            .put("message", made.message());
        made.edits().forEach(row.putArray("edits")::add);
      }
    }
    return result.toString();
  }

  /**
   * Drops the versions that were replaced before the history begins, and tells whether there were
   * any. A node may still have them, for a baseline's sake.
   */
  private boolean dropExpired(List<Version> versions, long earliest) {
    int kept = 0;
    for (long last = commit; kept < versions.size() && last >= earliest; kept++) {
      last = versions.get(kept).number() - 1;
    }
    boolean hasExpired = kept < versions.size();
    versions.subList(kept, versions.size()).clear();
    return hasExpired;
  }

  private long earliest() {
    return session.call(new Request.Earliest(), Reply.Earliest.class).number();
  }

  private boolean isBaseline() {
    return session.call(new Request.Baselines(""), Reply.Baselines.class).baselines().stream()
        .anyMatch(baseline -> baseline.commit() == commit);
  }

  private static WebSession.RefusedException refusal(Reply.Reason reason, String message) {
    return new WebSession.RefusedException(new Reply.Refused(reason, message));
  }

  private static ObjectNode describe(ArrayNode list, Version version) {
    return list.addObject()
        .put("commit", version.number())
        .put("deleted", version.kind() == Version.Kind.DELETED);
  }

  private void findVersions(long id, List<Version> versions) {
    for (long through = commit; through > 0 && versions.size() < VERSIONS_AT_ONCE; ) {
      var request = new Request.Versions(id, through, VERSIONS_AT_ONCE - versions.size());
      // That call finds none if the next one is large, or was made long before.
      if (!versions.addAll(session.call(request, Reply.Scanned.class).versions())
          && !versions.addAll(fetch(new long[] {id}, through, false))) {
        return;
      }
      through = versions.getLast().number() - 1;
    }
  }

  private void findCommits(List<Version> versions, Map<Long, CommitRecord> commits) {
    for (int known = -1; known < commits.size() && commits.size() < versions.size(); ) {
      known = commits.size();
      long[] rest = versions.stream().skip(known).mapToLong(Version::number).toArray();
      for (Version found :
          session.call(new Request.Commits(rest), Reply.Scanned.class).versions()) {
        commits.put(found.number(), CommitRecord.CODEC.decode(found.bytes()));
      }
    }
  }

  private List<Version> fetch(long[] ids, long at, boolean whole) {
    for (long id : ids) {
      if (!Ids.isValid(id)) {
        throw new IllegalArgumentException(id + " is not an object id");
      }
    }
    if (ids.length > Limits.FETCH_PAGES) {
      throw new IllegalArgumentException("Give up to " + Limits.FETCH_PAGES + " object ids");
    }
    ObjectSet wanted = ObjectSet.of(ids);
    List<PageQuery> queries = new ArrayList<>();
    for (int i = 0; i < wanted.pageCount(); i++) {
      // A query for several slots is sent no large value.
      queries.add(new PageQuery(wanted.page(i), wanted.mask(i) | (whole ? 0 : 0b11), 0, false));
    }
    return session.call(new Request.Fetch(at, queries), Reply.Pages.class).pages().stream()
        .flatMap(page -> page.versions().stream())
        .filter(version -> wanted.contains(version.id()))
        .toList();
  }

  private static boolean unlessTooOld(Runnable reading) {
    try {
      reading.run();
      return true;
    } catch (WebSession.RefusedException e) {
      if (e.reason != Reply.Reason.TOO_OLD) {
        throw e;
      }
      return false;
    }
  }
}
