package dev.keelson.server.gateway.session;

import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.PageImage;
import dev.keelson.protocol.PageQuery;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Rights;
import dev.keelson.protocol.RootBuckets;
import dev.keelson.protocol.Version;
import dev.keelson.protocol.VersionList;
import dev.keelson.protocol.Write;
import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.wire.Principal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Serves one session the {@linkplain RootBuckets areas' pages of roots}, which no replica stores. A
 * request for one becomes a request for the stored page, and the answer is turned back. So the rest
 * of the node reads, tracks, reserves and validates only stored buckets.
 *
 * <p>A client without a group fetches such a page too, to check a cache file that a group filled.
 */
public final class AreaRoots {
  private final Principal principal;

  /**
   * For each unanswered call that names such a page, what it names. A fetch has all its queries.
   */
  private final Map<Long, List<PageQuery>> calls = new HashMap<>(0);

  /** These stay tracked until the session ends. A client ignores changes to what it has dropped. */
  private final Set<Long> tracked = new TreeSet<>();

  AreaRoots(Principal principal) {
    this.principal = principal;
  }

  /** The request in terms of stored objects. Its rights have been checked. */
  public Request toStored(long call, Request request) {
    if (request instanceof Request.Fetch fetch) {
      return toStored(call, fetch);
    } else if (!principal.isRestricted()) {
      return request;
    }
    return switch (request) {
      case Request.Watch(ObjectSet objects) -> new Request.Watch(stored(objects));
      case Request.Reserve reserve -> reserve.withShared(noted(call, reserve.shared()));
      case Request.Commit commit ->
          commit.withReads(
              noted(call, commit.reads()),
              commit.deferredReads().stream()
                  .map(read -> new Request.DeferredRead(storedId(read.id()), read.key()))
                  .distinct()
                  .toList());
      default -> request;
    };
  }

  /** Keeps the stored page tracked for the areas' pages. */
  public Request.Forget toStored(Request.Forget forget) {
    return tracked.isEmpty()
        ? forget
        : new Request.Forget(
            LongStream.of(forget.pages()).filter(page -> page != Ids.ROOT_PAGE).toArray(),
            forget.objects().without(RootBuckets.STORED));
  }

  /** The answer in the terms of the session's requests. */
  Answer toAsked(Answer answer, Ledger ledger) {
    if (!principal.isRestricted() && calls.isEmpty() && tracked.isEmpty()) {
      return answer;
    }
    List<PageQuery> asked = Objects.requireNonNullElse(calls.remove(answer.id()), List.of());
    Translation translation =
        new Translation(ledger.rightsOf(""), ledger.rightsOf(principal.group()));
    // A page is tracked from its image on, which follows the answer's changes (I5).
    Answer.Changes changes = answer.changes() == null ? null : translation.of(answer.changes());
    return new Answer(answer.id(), changes, translation.of(answer.reply(), asked));
  }

  private Request.Fetch toStored(long call, Request.Fetch fetch) {
    for (PageQuery query : fetch.queries()) {
      if (isOfArea(query.page()) && fetch.queries().size() <= Limits.FETCH_PAGES) {
        calls.put(call, fetch.queries());
        List<PageQuery> queries = new StoredQueries(fetch.queries()).stored;
        return new Request.Fetch(fetch.snapshot(), queries, fetch.guess(), fetch.orLater());
      }
    }
    return fetch;
  }

  private ObjectSet noted(long call, ObjectSet objects) {
    List<PageQuery> named = ofAreas(objects);
    if (!named.isEmpty()) {
      calls.put(call, named);
    }
    return stored(objects);
  }

  private static List<PageQuery> ofAreas(ObjectSet objects) {
    return IntStream.range(0, objects.pageCount())
        .filter(i -> isOfArea(objects.page(i)))
        .mapToObj(i -> new PageQuery(objects.page(i), objects.mask(i), 0, false))
        .toList();
  }

  private static ObjectSet stored(ObjectSet objects) {
    long slots = ofAreas(objects).stream().mapToLong(PageQuery::mask).reduce(0, (a, b) -> a | b);
    if (slots == 0) {
      return objects;
    }
    LongStream others =
        IntStream.range(0, objects.pageCount())
            .mapToLong(objects::page)
            .filter(page -> !Ids.isRootPage(page));
    return ObjectSet.ofPages(
        LongStream.concat(LongStream.of(Ids.ROOT_PAGE), others).toArray(),
        page -> objects.maskOf(page) | (page == Ids.ROOT_PAGE ? slots : 0));
  }

  /** One bucket is asked for whole, since a difference from the stored value would not fit. */
  private static PageQuery stored(PageQuery query) {
    return isOfArea(query.page())
        ? new PageQuery(
            Ids.ROOT_PAGE, query.mask(), query.wantsOneSlot() ? 0 : query.since(), query.track())
        : query;
  }

  private static long storedId(long id) {
    return isOfArea(Ids.page(id)) ? Ids.of(Ids.ROOT_PAGE, Ids.slot(id)) : id;
  }

  private static boolean isOfArea(long page) {
    return page != Ids.ROOT_PAGE && Ids.isRootPage(page);
  }

  /** A fetch's queries. Like ones for different areas share one, whose bytes they divide. */
  private static final class StoredQueries {
    final List<PageQuery> stored = new ArrayList<>();

    /** For each query that was asked, the place of its stored one. */
    final int[] places;

    StoredQueries(List<PageQuery> asked) {
      places = new int[asked.size()];
      Map<PageQuery, Integer> shared = new HashMap<>();
      Set<List<Object>> served = new HashSet<>();
      for (int i = 0; i < places.length; i++) {
        long page = asked.get(i).page();
        PageQuery query = stored(asked.get(i));
        boolean shares = isOfArea(page) && served.add(List.of(page, query));
        places[i] = shares ? shared.computeIfAbsent(query, _ -> stored.size()) : stored.size();
        if (places[i] == stored.size()) {
          stored.add(query);
        }
      }
    }
  }

  /** Turns one answer back. */
  private final class Translation {
    private final Rights all;
    private final Rights own;
    private final IdentityHashMap<byte[], LongFunction<byte[]>> split = new IdentityHashMap<>(0);

    Translation(Rights all, Rights own) {
      this.all = all;
      this.own = own;
    }

    Answer.Changes of(Answer.Changes changes) {
      List<PageQuery> pages =
          tracked.stream().map(page -> new PageQuery(page, Ids.ALL_SLOTS, 0, true)).toList();
      return new Answer.Changes(
          changes.epoch(),
          changes.through(),
          spread(changes.versions(), Version::id, pages, this::as),
          spread(
              changes.hot(),
              Answer.Hot::id,
              pages,
              (id, hot) -> new Answer.Hot(id, hot.changesPerSecond())));
    }

    Reply of(Reply reply, List<PageQuery> asked) {
      return switch (reply) {
        case Reply.Pages pages when !asked.isEmpty() -> of(pages, asked);
        case Reply.Conflict(List<Version> newer) ->
            new Reply.Conflict(spread(newer, Version::id, asked, this::as));
        case Reply.Granted granted ->
            new Reply.Granted(
                granted.wanted(),
                granted.number(),
                spread(granted.deferred(), one -> one.write().id(), asked, this::as));
        default -> reply;
      };
    }

    /** A client that gives two calls one number may get the stored page, if its rights allow. */
    private Reply of(Reply.Pages pages, List<PageQuery> asked) {
      StoredQueries queries = new StoredQueries(asked);
      return pages.pages().size() != queries.stored.size()
          ? pages
          : new Reply.Pages(
              pages.snapshot(),
              IntStream.range(0, asked.size())
                  .mapToObj(i -> of(pages.pages().get(queries.places[i]), asked.get(i)))
                  .toList());
    }

    private PageImage of(PageImage image, PageQuery query) {
      if (image.page() != Ids.ROOT_PAGE || !isOfArea(query.page())) {
        return image;
      } else if (image.tracked()) {
        tracked.add(query.page());
      }
      List<Version> newer =
          image.versions().stream().filter(version -> version.number() > query.since()).toList();
      return new PageImage(
          query.page(),
          VersionList.of(on(query.page(), newer)),
          image.tracked(),
          on(query.page(), image.later()),
          image.busy());
    }

    private List<Version> on(long page, List<Version> buckets) {
      return buckets.stream().map(one -> as(Ids.of(page, Ids.slot(one.id())), one)).toList();
    }

    /** Repeats each item of a stored bucket for these pages. A list without any stays as it is. */
    private <T> List<T> spread(
        List<T> items, ToLongFunction<T> idOf, List<PageQuery> pages, BiFunction<Long, T, T> as) {
      if (items.stream().noneMatch(item -> Ids.page(idOf.applyAsLong(item)) == Ids.ROOT_PAGE)) {
        return items;
      }
      List<T> shown = new ArrayList<>();
      for (T item : items) {
        long id = idOf.applyAsLong(item);
        boolean isBucket = Ids.page(id) == Ids.ROOT_PAGE;
        if (!isBucket || own.mayRead(Ids.ROOT_PAGE)) {
          shown.add(item);
        }
        for (PageQuery page : isBucket ? pages : List.<PageQuery>of()) {
          if (isOfArea(page.page())
              && own.mayRead(page.page())
              && (page.mask() & Ids.bit(id)) != 0) {
            shown.add(as.apply(Ids.of(page.page(), Ids.slot(id)), item));
          }
        }
      }
      shown.sort(Comparator.comparingLong(idOf));
      return shown;
    }

    private Version as(long id, Version bucket) {
      return switch (bucket.kind()) {
        case VALUE -> Version.value(id, bucket.number(), valueOf(id, bucket.bytes()));
        case DELTA, WITHHELD -> Version.withheld(id, bucket.number());
        case DELETED -> Version.deleted(id, bucket.number());
      };
    }

    private Reply.DeferredWrite as(long id, Reply.DeferredWrite bucket) {
      Write write = bucket.write();
      byte[] value = write.kind() == Write.Kind.DELETE ? write.value() : valueOf(id, write.value());
      return new Reply.DeferredWrite(bucket.key(), new Write(id, write.kind(), value));
    }

    private byte[] valueOf(long id, byte[] stored) {
      return split
          .computeIfAbsent(stored, _ -> RootBuckets.byAreaPage(stored, all))
          .apply(Ids.page(id));
    }
  }
}
