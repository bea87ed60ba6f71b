package dev.keelson.client.internal.view;

import dev.keelson.client.Decoder;
import dev.keelson.client.Snapshot;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.cache.Copy;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.PageQuery;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Version;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A pinned snapshot of an earlier commit. It keeps the pages that it last read to itself. */
public final class PastView extends BaseView implements Snapshot, Cache.Reader {
  private static final int PAGE_OVERHEAD_BYTES = 512;

  /** A view keeps this much whatever others hold, or each step through an index would fetch. */
  private static final long LEAST_BYTES = 128 << 10;

  /** About how much of large values is asked for at once. */
  private static final long BATCH_BYTES = 2 << 20;

  private final PastReads reads;
  private final long commit;
  private final LinkedHashMap<Long, Copy[]> pages = new LinkedHashMap<>(16, 0.75f, true);
  private final ViewValues decoded = new ViewValues(cache.budget.viewValues);
  private long bytes;

  /** The largest of the values that last came one by one, as a guess at the next. */
  private long largeBytes = Limits.OBJECT_BYTES;

  /**
   * How many have come since one was much larger than the guess. It is trusted for as many more.
   */
  private long alike;

  /** The last object that was fetched ahead or alone, after which a miss continues a run. */
  private long lastLarge;

  private boolean closed;

  /** Returns once the pin is in the log, so that every replica keeps the commit. */
  public static PastView open(PastReads reads, long commit) {
    reads.checkHappened(commit);
    PastView view = new PastView(reads, commit);
    reads.session().openReader(reads.cache(), view);
    try {
      reads.call(commit, reads.session().pinning(commit), Reply.Done.class);
      view.load(reads.cache().rootPages().stream().limit(1).toList());
      return view;
    } catch (RuntimeException e) {
      view.close();
      throw e;
    }
  }

  private PastView(PastReads reads, long commit) {
    super(reads.session(), reads.cache());
    this.reads = reads;
    this.commit = commit;
  }

  @Override
  public void locate(long id, Need need) {
    checkOpen();
    checkMayRead(id);
    if (!pages.containsKey(Ids.page(id))) {
      load(List.of(Ids.page(id)));
    }
    Copy copy = Objects.requireNonNull(pages.get(Ids.page(id)))[Ids.slot(id)];
    if (copy.isWithheld() && need == Need.VALUE) {
      copy = Objects.requireNonNull(loadLarge(withFollowing(id), BATCH_BYTES).get(id));
    }
    at.pointAt(copy);
  }

  @Override
  @Nullable Object decodedApart(long id, Decoder<?> decoder) {
    return decoded.get(id, at, decoder);
  }

  @Override
  <T> void keepApart(long id, Decoder<T> decoder, T value) {
    decoded.put(id, at, decoder, value);
  }

  @Override
  public List<byte @Nullable []> getMany(long... ids) {
    long outer = viewLock.acquire();
    try {
      List<byte @Nullable []> values = new ArrayList<>(ids.length);
      while (values.size() < ids.length) {
        long[] rest = Arrays.copyOfRange(ids, values.size(), stretchEnd(ids, values.size()));
        prefetch(rest);
        values.addAll(super.getMany(rest));
      }
      return values;
    } finally {
      viewLock.holder = outer;
    }
  }

  @Override
  public void prefetch(long... ids) {
    long outer = viewLock.acquire();
    try {
      checkOpen();
      load(
          Arrays.stream(ids)
              .filter(BaseView::isObject)
              .map(Ids::page)
              .distinct()
              .limit(mostPages())
              .filter(page -> pages.get(page) == null)
              .boxed()
              .toList());
      long[] large = Arrays.stream(ids).filter(this::isWithheld).distinct().toArray();
      long room = cache.budget.history.limit() / 2;
      for (int from = 0, to; from < large.length && room > 0; from = to) {
        to = from + Math.clamp(batchSize(), 1, large.length - from);
        room -=
            weight(
                loadLarge(Arrays.copyOfRange(large, from, to), room).values().toArray(Copy[]::new));
      }
    } finally {
      viewLock.holder = outer;
    }
  }

  @Override
  void prefetchBuckets(long[] buckets) {
    checkOpen();
    load(
        Arrays.stream(buckets)
            .mapToObj(Ids::page)
            .filter(page -> !pages.containsKey(page))
            .toList());
    long[] large = Arrays.stream(buckets).filter(this::isWithheld).toArray();
    if (large.length > 0) {
      loadLarge(large, BATCH_BYTES);
    }
  }

  @Override
  public void scan(Visitor visitor) {
    checkOpen();
    new Scan(session, reads.fetcher(), cache, commit).visitAll(visitor);
  }

  @Override
  public long commitNumber() {
    return commit;
  }

  @Override
  public long snapshot() {
    return commit;
  }

  @Override
  public void moveTo(long present) {}

  @Override
  public boolean needsPin(long nowNanos) {
    return true;
  }

  @Override
  public void close() {
    long outer = viewLock.acquire();
    try {
      closed = true;
      pages.clear();
      decoded.clear();
      charge(-bytes);
      session.closeReader(cache, this);
    } finally {
      viewLock.holder = outer;
    }
  }

  private long mostPages() {
    return Math.max(1, cache.budget.history.limit() / 2 / Limits.PAGE_FILL_BYTES);
  }

  /** Where the ids from one place on have turned to as many pages as can be kept. */
  private int stretchEnd(long[] ids, int from) {
    int end = from + 1;
    for (long turns = 1; end < ids.length && turns < mostPages(); end++) {
      turns += Ids.page(ids[end]) == Ids.page(ids[end - 1]) ? 0 : 1;
    }
    return end;
  }

  private void load(List<Long> wanted) {
    Map<Long, Copy[]> loaded = new HashMap<>();
    List<PageQuery> queries = new ArrayList<>();
    for (long page : wanted) {
      Copy[] slots = new Copy[Ids.SLOTS];
      Arrays.fill(slots, Copy.NEVER_USED);
      loaded.put(page, slots);
      queries.add(new PageQuery(page, Ids.ALL_SLOTS, 0, false));
    }
    for (Version version : reads.fetch(commit, queries)) {
      Objects.requireNonNull(loaded.get(Ids.page(version.id())))[Ids.slot(version.id())] =
          Copy.of(version, null);
    }
    charge(loaded.values().stream().mapToLong(PastView::weight).sum());
    makeRoom();
    pages.putAll(loaded);
  }

  /** The object, and if the view is reading large ones in order, the next of them on its page. */
  private long[] withFollowing(long id) {
    boolean inOrder = lastLarge != 0 && id > lastLarge && Ids.page(id) - Ids.page(lastLarge) <= 1;
    return LongStream.range(id, Ids.of(Ids.page(id) + 1, 0))
        .filter(this::isWithheld)
        .limit(inOrder ? Math.max(1, batchSize()) : 1)
        .toArray();
  }

  private long batchSize() {
    long likely = Math.min(BATCH_BYTES, cache.budget.history.limit() / 4) / largeBytes;
    return Math.min(likely, Math.max(reads.largeAtOnce(), alike));
  }

  private boolean isWithheld(long id) {
    return pages.get(Ids.page(id)) instanceof Copy[] slots && slots[Ids.slot(id)].isWithheld();
  }

  private Map<Long, Copy> loadLarge(long[] ids, long enoughBytes) {
    Map<Long, Copy> found = reads.someObjects(commit, ids, enoughBytes);
    lastLarge =
        Arrays.stream(ids).takeWhile(found::containsKey).reduce(ids[0], (first, next) -> next);
    long largest = found.values().stream().mapToLong(Copy::weight).max().orElse(largeBytes);
    alike = largest > 2 * largeBytes ? 0 : alike + found.size();
    largeBytes = largest;
    found.forEach(
        (id, copy) -> {
          if (pages.get(Ids.page(id)) instanceof Copy[] slots) {
            charge(copy.weight() - slots[Ids.slot(id)].weight());
            slots[Ids.slot(id)] = copy;
          }
        });
    makeRoom();
    return found;
  }

  private void makeRoom() {
    while (cache.budget.history.isOverdrawn() && bytes > LEAST_BYTES && !pages.isEmpty()) {
      charge(-weight(pages.pollFirstEntry().getValue()));
    }
  }

  private void charge(long more) {
    bytes += more;
    cache.budget.history.add(more);
  }

  private static long weight(Copy[] slots) {
    return PAGE_OVERHEAD_BYTES + Arrays.stream(slots).mapToLong(Copy::weight).sum();
  }

  @Override
  public void checkOpen() {
    if (closed) {
      throw new IllegalStateException("This transaction or snapshot has ended");
    }
  }
}
