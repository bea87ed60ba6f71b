package dev.keelson.client.internal.view;

import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.cache.Copy;
import dev.keelson.client.internal.cache.ValueFormat;
import dev.keelson.client.internal.session.Caller;
import dev.keelson.client.internal.session.Deadline;
import dev.keelson.client.internal.session.Session;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.PageImage;
import dev.keelson.protocol.PageQuery;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.TakeOver;
import dev.keelson.protocol.Version;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Asks about the past of one database. The cache, which follows the present, is left alone. */
public record PastReads(
    Session session, Fetcher fetcher, Cache cache, Supplier<Deadline> deadlines) {
  /** Gives each call a timeout of its own. */
  public PastReads(Session session, Fetcher fetcher, Cache cache) {
    this(session, fetcher, cache, fetcher::newDeadline);
  }

  /** The present, which the gateway has then reached too. */
  public long newest() {
    return fetcher.readIndex(cache, deadlines.get());
  }

  /** Refuses a number that no commit has yet. */
  public void checkHappened(long commit) {
    if (commit < 0 || (commit > cache.through() && commit > newest())) {
      throw new IllegalArgumentException(
          "There is no commit " + commit + ". The newest is " + cache.through() + ".");
    }
  }

  /** These objects with their values, by id. One that was never made by then is left out. */
  public Map<Long, Copy> objects(long commit, long... ids) {
    Map<Long, Copy> found = new HashMap<>();
    forEachObject(commit, ids, Limits.FETCH_PAGES, found::put, () -> false);
    return found;
  }

  /**
   * Like {@link #objects}, but once it has the first and so many bytes, it does not ask again for
   * what the answers had no room for.
   */
  Map<Long, Copy> someObjects(long commit, long[] ids, long enoughBytes) {
    Map<Long, Copy> found = new HashMap<>();
    forEachObject(
        commit,
        ids,
        Limits.FETCH_PAGES,
        found::put,
        () ->
            found.containsKey(ids[0])
                && found.values().stream().mapToLong(Copy::weight).sum() >= enoughBytes);
    return found;
  }

  /** Like {@link #objects}, as they come, so that the caller can stop before the heap is full. */
  public void forEachObject(long commit, long[] ids, BiConsumer<Long, Copy> found) {
    forEachObject(commit, ids, largeAtOnce(), found, () -> false);
  }

  private void forEachObject(
      long commit,
      long[] ids,
      int largeAtOnce,
      BiConsumer<Long, Copy> found,
      BooleanSupplier isEnough) {
    ObjectSet set = ObjectSet.of(ids);
    List<PageQuery> queries = new ArrayList<>();
    for (int i = 0; i < set.pageCount(); i++) {
      queries.add(new PageQuery(set.page(i), set.mask(i), 0, false));
    }
    for (int from = 0, to = 0; from < queries.size() && !isEnough.getAsBoolean(); from = to) {
      for (int alone = 0;
          to < queries.size() && to - from < Limits.FETCH_PAGES && alone < largeAtOnce;
          to++) {
        alone += to >= set.pageCount() ? 1 : 0;
      }
      for (Version version : fetch(commit, List.copyOf(queries.subList(from, to)))) {
        if (version.kind() == Version.Kind.WITHHELD) {
          queries.add(new PageQuery(Ids.page(version.id()), Ids.bit(version.id()), 0, false));
        } else {
          found.accept(version.id(), Copy.of(version, null));
        }
      }
    }
  }

  /** The size of a large value is known only once it has come, so this assumes the worst. */
  int largeAtOnce() {
    return Math.clamp(cache.budget.cacheBytes() / Limits.OBJECT_BYTES, 2, Ids.SLOTS);
  }

  /** The versions that these queries find, of which some may be withheld. */
  List<Version> fetch(long commit, List<PageQuery> queries) {
    List<Version> versions = new ArrayList<>();
    for (int from = 0; from < queries.size(); from += Limits.FETCH_PAGES) {
      List<PageQuery> part =
          queries.subList(from, Math.min(queries.size(), from + Limits.FETCH_PAGES));
      for (PageImage page :
          call(commit, new Request.Fetch(commit, part), Reply.Pages.class).pages()) {
        versions.addAll(page.versions());
      }
    }
    return versions;
  }

  /** Makes a call about this commit. */
  public <R extends Reply> R call(long commit, Request request, Class<R> expected) {
    List<R> reply = new ArrayList<>(1);
    try {
      persist(() -> reply.add(new Caller(session, deadlines.get()).call(cache, request, expected)));
    } catch (SnapshotTooOldException e) {
      throw tooOld(commit);
    }
    return reply.getFirst();
  }

  /** Repeats a read while a node that does not answer may have what the others lack. */
  void persist(Runnable read) {
    fetcher.persist(read, deadlines, () -> false);
  }

  private SnapshotTooOldException tooOld(long commit) {
    return new SnapshotTooOldException(
        TakeOver.thatLost(commit, session.takeOvers()) instanceof TakeOver loss
            ? "Commit %d is not in this database, since a take-over went on from commit %d"
                .formatted(commit, loss.lastKept())
            : "The history no longer reaches back to commit " + commit);
  }

  ValueFormat format() {
    return cache.format;
  }
}
