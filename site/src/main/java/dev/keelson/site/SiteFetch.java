package dev.keelson.site;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.PageImage;
import dev.keelson.protocol.PageQuery;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/**
 * One fetch of a workstation. It goes through these steps, each of which waits only if something is
 * lacking: read the disk, have the gateway track the slots, choose the snapshot, load values, pass
 * on the queries that the cache still cannot answer, and answer.
 */
final class SiteFetch {
  private static final Reply.Refused NO_ROOM_FOR_GUESS =
      new Reply.Refused(Reply.Reason.OVERLOADED, "The site's link has no room for reading ahead");

  final SiteSession session;
  final Set<Integer> shards;

  private final SiteCache cache;
  private final Loads loads;
  private final Uplink uplink;
  private final BulkAnswers answers;
  private final Request.Fetch request;
  private final List<PageQuery> queries;
  private final BiConsumer<SiteFetch, Reply> onDone;

  /** By query. They are pinned until the end. */
  private final List<CachedPage> pages = new ArrayList<>();

  /** The loads that this fetch has sent. If one is refused, so is the fetch. */
  private final List<Load> own = new ArrayList<>();

  private long snapshot;
  private int awaited;
  private boolean hasShared;
  private boolean hasWaitedForCluster;

  SiteFetch(
      SiteCache cache,
      Loads loads,
      Uplink uplink,
      BulkAnswers answers,
      SiteSession session,
      Request.Fetch request,
      BiConsumer<SiteFetch, Reply> onDone) {
    this.cache = cache;
    this.loads = loads;
    this.uplink = uplink;
    this.session = session;
    this.request = request;
    this.queries = request.queries();
    this.shards = Uplink.shardsOf(queries);
    this.answers = answers;
    this.onDone = onDone;
    this.snapshot = request.snapshot();
  }

  int pageCount() {
    return queries.size();
  }

  boolean hasWaitedForCluster() {
    return hasWaitedForCluster;
  }

  void start() {
    Runnable next = () -> track(true);
    for (PageQuery query : queries) {
      CachedPage page = cache.pages.pin(query.page());
      page.unreadBytes = 0;
      loads.onAskedFor(page.id);
      pages.add(page);
      if (session.isClosed()) {
        continue;
      }
      int slot = Long.numberOfTrailingZeros(query.mask());
      if (longestValue(query) > Limits.SMALL_OBJECT_BYTES && loads.hasLargeOnDisk(page, slot)) {
        loads.readLargeBack(page, slot, await(next));
      }
      if (page.isOnDisk) {
        loads.readBack(page, await(next));
      }
    }
    proceed(next);
  }

  /** A load of another fetch may be too old to track, or be refused. Then this one asks itself. */
  private void track(boolean mayShare) {
    Runnable next =
        () -> {
          if (mayShare && hasShared) {
            track(false);
          } else {
            chooseSnapshot();
            loadValues();
          }
        };
    if (request.guess()
        && uplink.isBackedUp()
        && IntStream.range(0, pageCount()).anyMatch(i -> untracked(i) != 0)) {
      end(NO_ROOM_FOR_GUESS);
      return;
    }
    List<Load> fresh = new ArrayList<>();
    for (int i = 0; i < pageCount(); i++) {
      CachedPage page = pages.get(i);
      boolean alone = queries.get(i).wantsOneSlot();
      long slots = mayShare ? share(page, untracked(i), true, next) : untracked(i);
      if ((slots & page.known) != 0) {
        long since = page.leastUntil(slots & page.known, cache.through());
        fresh.add(new Load(page, slots & page.known, since, true, alone));
      }
      if ((slots & ~page.known) != 0) {
        fresh.add(new Load(page, slots & ~page.known, 0, true, alone));
      }
    }
    send(fresh, request.orLater() ? cache.through() : snapshot, request.orLater(), next);
    if (fresh.size() == 1 && fresh.getFirst().query.wantsWholePage() && !request.guess()) {
      loads.readAheadOf(fresh.getFirst().page.id);
    }
  }

  private long untracked(int query) {
    return queries.get(query).track() ? queries.get(query).mask() & ~pages.get(query).tracked : 0;
  }

  /** If a later number will do, takes the lowest at which all the objects are as they are now. */
  private void chooseSnapshot() {
    for (int i = 0; i < pageCount() && request.orLater(); i++) {
      for (long rest = queries.get(i).mask(); rest != 0; rest &= rest - 1) {
        snapshot = Math.max(snapshot, pages.get(i).number(Long.numberOfTrailingZeros(rest)));
      }
    }
  }

  /**
   * A query that tracks several slots does not wait for the odd value. Its workstation may not read
   * that one, and otherwise asks again, when it is already on its way.
   */
  private void loadValues() {
    if (IntStream.range(0, pageCount()).anyMatch(this::needsAnnouncedValue)) {
      uplink.afterNextAnswer(await(this::loadValues));
      return;
    }
    List<Load> needed = new ArrayList<>();
    for (int i = 0; i < pageCount(); i++) {
      CachedPage page = pages.get(i);
      PageQuery query = queries.get(i);
      long lacking = lacking(i, true);
      if (lacking != 0 && lacking(i, insistsOnValues(query)) != 0) {
        addValueLoad(page, share(page, lacking, false, this::passOn), query, needed);
      } else if ((lacking & page.tracked) != 0) {
        cache.incomplete.add(page);
      }
    }

    send(needed, snapshot, false, this::passOn);
  }

  /** Such a value is already on its way, and asking for it would take a whole round trip. */
  private boolean needsAnnouncedValue(int query) {
    CachedPage page = pages.get(query);
    if (page.announced == 0 || !insistsOnValues(queries.get(query))) {
      return false;
    }
    for (long rest = lacking(query, true) & page.announced; rest != 0; rest &= rest - 1) {
      if (page.number(Long.numberOfTrailingZeros(rest)) <= snapshot) {
        return true;
      }
    }
    return false;
  }

  private static boolean insistsOnValues(PageQuery query) {
    return !query.track() || query.wantsOneSlot();
  }

  private void addValueLoad(CachedPage page, long slots, PageQuery query, List<Load> to) {
    if (slots == 0) {
      return;
    }
    long since =
        query.wantsOneSlot()
                && cache.find(page, Long.numberOfTrailingZeros(slots), snapshot)
                    instanceof Version mark
                && cache.baseOf(mark.id(), mark.number() - 1) instanceof Version base
            ? base.number()
            : 0;
    to.add(new Load(page, slots, since, false, query.wantsOneSlot()));
  }

  /** The slots of a query whose versions at the snapshot, or also whose values, are not known. */
  private long lacking(int index, boolean withValues) {
    PageQuery query = queries.get(index);
    CachedPage page = pages.get(index);
    long valued =
        !withValues
            ? 0
            : longestValue(query) > Limits.SMALL_OBJECT_BYTES ? Ids.ALL_SLOTS : ~page.large;
    long lacking = 0;
    for (long rest = slotsToRead(query); rest != 0; rest &= rest - 1) {
      long bit = Long.lowestOneBit(rest);
      Version version = cache.find(page, Long.numberOfTrailingZeros(rest), snapshot);
      if (version == null) {
        lacking |= bit;
      } else if (version.kind() == Version.Kind.WITHHELD && version.number() > query.since()) {
        lacking |= bit & valued;
      }
    }
    return lacking;
  }

  private long slotsToRead(PageQuery query) {
    return query.since() < snapshot ? query.mask() : 0;
  }

  private int longestValue(PageQuery query) {
    return request.guess() ? Limits.SMALL_OBJECT_BYTES : query.longestValue();
  }

  /** What the cluster answers here goes straight to the workstation, so every fetch ends. */
  private void passOn() {
    List<List<Version>> results = new ArrayList<>();
    for (int i = 0; i < pageCount(); i++) {
      results.add(lacking(i, false) == 0 ? read(queries.get(i), pages.get(i)) : List.of());
    }
    boolean takesMoreValues = answerBytes(results) < Limits.FETCH_BYTES;
    List<Integer> unanswered = new ArrayList<>();
    for (int i = 0; i < pageCount(); i++) {
      if (lacking(i, takesMoreValues && insistsOnValues(queries.get(i))) != 0) {
        unanswered.add(i);
      }
    }
    if (unanswered.isEmpty()) {
      answerInTurn(results);
      return;
    }
    hasWaitedForCluster = true;
    List<PageQuery> passed =
        unanswered.stream()
            .map(queries::get)
            .map(query -> new PageQuery(query.page(), query.mask(), query.since(), false))
            .toList();
    uplink.fetch(
        session,
        new Request.Fetch(snapshot, passed, request.guess(), false),
        Uplink.objectsOf(passed),
        session::isClosed,
        reply -> {
          if (reply instanceof Reply.Pages(long _, List<PageImage> images) && !session.isClosed()) {
            for (int i = 0; i < unanswered.size(); i++) {
              results.set(unanswered.get(i), images.get(i).versions());
            }
            answerInTurn(results);
          } else {
            end(reply);
          }
        });
  }

  private List<Version> read(PageQuery query, CachedPage page) {
    List<Version> versions = new ArrayList<>();
    for (long rest = slotsToRead(query); rest != 0; rest &= rest - 1) {
      Version version =
          Objects.requireNonNull(cache.find(page, Long.numberOfTrailingZeros(rest), snapshot));
      if (version.number() > query.since()) {
        versions.add(query.wantsOneSlot() ? cache.shorten(version, query.since()) : version);
      }
    }
    return versions;
  }

  /** A fetch that must wait keeps no values, and looks for them again. */
  private void answerInTurn(List<List<Version>> results) {
    answers.sendOrRetry(
        session, answerBytes(results), () -> answer(results), () -> proceed(this::passOn));
  }

  private long answerBytes(List<List<Version>> results) {
    long bytes = 0;
    for (int i = 0; i < pageCount(); i++) {
      for (Version version : results.get(i)) {
        bytes += fits(version, queries.get(i), bytes) ? version.bytes().length : 0;
      }
    }
    return bytes;
  }

  /** Whether a value goes into an answer that has this much already. */
  private boolean fits(Version version, PageQuery query, long bytes) {
    int length = version.bytes().length;
    return length == 0 || (length <= longestValue(query) && bytes < Limits.FETCH_BYTES);
  }

  /** As at a gateway, tracking starts as the answer leaves, with the changes since its snapshot. */
  private void answer(List<List<Version>> results) {
    List<PageImage> images = new ArrayList<>();
    long bytes = 0;
    for (int i = 0; i < pageCount(); i++) {
      PageQuery query = queries.get(i);
      CachedPage page = pages.get(i);
      List<Version> versions = new ArrayList<>();
      for (Version version : results.get(i)) {
        boolean fits = fits(version, query, bytes);
        versions.add(fits ? version : Version.withheld(version.id(), version.number()));
        bytes += fits ? version.bytes().length : 0;
      }
      boolean tracked = query.track() && untracked(i) == 0 && session.hold(page, query.mask());
      List<Version> later = new ArrayList<>();
      for (long rest = tracked ? query.mask() : 0; rest != 0; rest &= rest - 1) {
        int slot = Long.numberOfTrailingZeros(rest);
        if (page.number(slot) > snapshot) {
          Version head = page.head(slot);
          later.add(Version.mark(head.id(), head.number(), head.kind() == Version.Kind.DELETED));
        }
      }
      images.add(new PageImage(query.page(), versions, tracked, later));
    }
    end(new Reply.Pages(snapshot, images));
  }

  /** Waits for the loads under way that bring any of these slots, and returns the other slots. */
  private long share(CachedPage page, long slots, boolean tracking, Runnable next) {
    for (Load load : page.loads) {
      if ((load.slots & slots) != 0 && load.query.track() == tracking) {
        slots &= ~load.slots;
        hasShared = true;
        hasWaitedForCluster = true;
        load.waiters.add(await(next));
      }
    }
    return slots;
  }

  private void send(List<Load> fresh, long at, boolean orLater, Runnable next) {
    fresh.forEach(load -> load.waiters.add(await(next)));
    own.addAll(fresh);
    hasWaitedForCluster |= !fresh.isEmpty();
    loads.send(session, fresh, at, request.guess(), orLater);
    proceed(next);
  }

  /** Returns what must run, once, before the next step. */
  private Runnable await(Runnable next) {
    awaited++;
    return () -> {
      awaited--;
      proceed(next);
    };
  }

  private void proceed(Runnable next) {
    if (awaited > 0) {
      return;
    }
    for (Load load : own) {
      if (load.refusal != null) {
        end(load.refusal);
        return;
      }
    }
    if (session.isClosed()) {
      end(Reply.DONE);
    } else {
      next.run();
    }
  }

  private void end(Reply reply) {
    pages.forEach(cache.pages::unpin);
    onDone.accept(this, reply);
  }
}
