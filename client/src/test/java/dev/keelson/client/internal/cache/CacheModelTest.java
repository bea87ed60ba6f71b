package dev.keelson.client.internal.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.internal.cache.Cache.Ask;
import dev.keelson.client.internal.cache.ModelDatabase.ModelSession;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.PageImage;
import dev.keelson.protocol.PageQuery;
import dev.keelson.protocol.Version;
import dev.keelson.protocol.Write;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.Test;

/**
 * Drives a cache with random commits, fetches at old snapshots that are answered in any order,
 * evictions and gaps, and after each step holds all that it claims against the true history.
 */
class CacheModelTest {
  private static final int PAGES = 5;

  @Test
  void everyCopyIsCurrentThroughoutItsRange() {
    long served = 0;
    for (int seed = 0; seed < 120; seed++) {
      Trial trial = new Trial(seed);
      for (int step = 0; step < 400; step++) {
        trial.step();
        trial.check("seed " + seed + ", step " + step);
      }
      served += trial.oldValuesServed;
    }
    assertThat(served).isGreaterThan(1000);
  }

  @Test
  void thePageTableAgreesWithAMap() {
    SplittableRandom random = new SplittableRandom(1);
    PageTable table = new PageTable();
    Map<Long, Page> expected = new HashMap<>();
    for (int step = 0; step < 50_000; step++) {
      long id = random.nextLong(500);
      Page page = expected.remove(id);
      assertThat(table.get(id)).isSameAs(page);
      if (page == null) {
        expected.put(id, new Page(id, 0, new ArrayPool(0)));
        table.add(expected.get(id));
      } else {
        table.remove(page);
      }
    }
    assertThat(table.all()).containsExactlyInAnyOrderElementsOf(expected.values());
  }

  @Test
  void aReplacedArrayIsReusedOnlyOnceEveryViewHasBeenQuiet() {
    ArrayPool pool = new ArrayPool(1 << 20);
    byte[] array = pool.take(5000);
    List<ArrayPool.Epochs> views = List.of(pool.onOpened(), pool.onOpened());
    pool.retire(array);
    for (ArrayPool.Epochs view : views) {
      pool.free(views);
      assertThat(pool.take(5000)).isNotSameAs(array);
      pool.onQuiet(view);
    }
    pool.free(views);
    assertThat(pool.take(array.length + 1)).isNotSameAs(array);
    assertThat(pool.take(4990)).isSameAs(array);
  }

  @Test
  void anEvictedPageKeepsItsArrayUntilItsViewsHaveClosedAndThenKnowsNothing() {
    ArrayPool pool = new ArrayPool(1 << 20);
    Page page = new Page(2, 5, pool);
    page.admit(1, new Copy[] {Copy.of(3, true, new byte[400])});
    ArrayPool.Epochs view = pool.onOpened();
    pool.retire(page);
    pool.onQuiet(view);
    pool.free(List.of(view));
    assertThat(page.number(0)).isEqualTo(3);
    pool.free(List.of(pool.onOpened()));
    assertThat(page.known()).isZero();
  }

  private static final class OpenView implements Cache.Reader {
    long snapshot;

    /** Where the view has found heads, as if it were yet to copy them. */
    final Map<Long, Cursor> cursors = new HashMap<>();

    OpenView(long snapshot) {
      this.snapshot = snapshot;
    }

    @Override
    public void moveTo(long number) {
      snapshot = number;
    }

    @Override
    public long snapshot() {
      return snapshot;
    }

    @Override
    public boolean needsPin(long nowNanos) {
      return false;
    }
  }

  private record InFlight(long snapshot, Ask ask) {}

  private static final class Trial {
    final SplittableRandom random;
    final SplittableRandom forms;
    final ModelDatabase model = new ModelDatabase(1);
    final Cache cache;
    final List<OpenView> views = new ArrayList<>();
    final List<InFlight> inFlight = new ArrayList<>();
    ModelSession session = model.open();
    long oldValuesServed;

    Trial(int seed) {
      random = new SplittableRandom(seed);
      forms = new SplittableRandom(~seed);
      cache = new Cache(new long[] {0, 4000, 15_000, 40_000, 150_000, 10_000_000}[seed % 6]);
      cache.setWatched(2, 1);
    }

    void step() {
      model.pushesValues = random.nextInt(4) > 0;
      model.pushesDifferences = forms.nextBoolean();
      model.differencesAreLate = forms.nextInt(4) == 0;
      model.tracks = random.nextInt(8) > 0;
      switch (random.nextInt(12)) {
        case 0, 1, 2 -> model.commit(someValues(), null);
        case 3 -> cache.advance(session.takeChanges());
        case 4, 5 -> ask();
        case 6, 7 -> answer();
        case 8 -> openOrCloseView();
        case 9 -> forget();
        case 10 -> commitOwn();
        default -> {
          if (random.nextInt(4) == 0) {
            cache.tracking.onGap();
            inFlight.clear();
            model.sessions.clear();
            session = model.open();
            cache.advance(session.takeChanges());
          }
        }
      }
      cache.store.trim();
    }

    long someId() {
      return Ids.of(2 + random.nextInt(PAGES), random.nextInt(random.nextBoolean() ? 4 : 64));
    }

    Map<Long, byte[]> someValues() {
      Map<Long, byte[]> values = new TreeMap<>();
      for (int i = random.nextInt(8) == 0 ? 150 : 2; i > 0; i--) {
        long id = someId();
        byte[] value = new byte[Ids.slot(id) == 1 ? 9000 : Ids.slot(id) == 2 ? 2000 : 20];
        value[random.nextInt(value.length)] = (byte) random.nextInt();
        values.put(id, random.nextInt(20) == 0 ? null : value);
      }
      return values;
    }

    void commitOwn() {
      Map<Long, byte[]> values = someValues();
      values.values().removeIf(Objects::isNull);
      long number = model.commit(values, session);
      if (random.nextBoolean()) {
        values.keySet().stream()
            .findFirst()
            .ifPresent(id -> model.commit(Map.of(id, new byte[3]), null));
      }
      cache.advance(session.takeChanges());
      List<Write> writes = new ArrayList<>();
      values.forEach((id, value) -> writes.add(new Write(id, Write.Kind.PUT, value)));
      cache.updates.committed(number, writes, _ -> false);
    }

    void openOrCloseView() {
      if (views.isEmpty() || (views.size() < 3 && random.nextBoolean())) {
        views.add(new OpenView(cache.through()));
        cache.views.open(views.getLast());
      } else {
        cache.close(views.remove(random.nextInt(views.size())));
        cache.store.dropUnneededCopies();
      }
    }

    void ask() {
      long snapshot =
          views.isEmpty() ? cache.through() : views.get(random.nextInt(views.size())).snapshot;
      long id = someId();
      if (!views.isEmpty() && random.nextBoolean()) {
        OpenView quiet = views.get(random.nextInt(views.size()));
        quiet.cursors.clear();
        cache.views.onQuiet(quiet);
      }
      Page page = cache.page(Ids.page(id));
      Copy base = page == null ? null : page.head(Ids.slot(id)).deltaBase();
      Ask ask;
      if (page != null) {
        page.touch(cache.views.clock(), cache.decodedShare.period());
        page.noteRead(Ids.slot(id));
      }
      if (random.nextBoolean()) {
        long[] masks = {Ids.bit(id), Ids.bit(id), random.nextLong(), Ids.ALL_SLOTS};
        ask = new Ask(new PageQuery(Ids.page(id), masks[random.nextInt(4)], 0, true), null);
      } else if (page != null && random.nextBoolean()) {
        long since = Math.min(page.verified(), snapshot);
        ask = new Ask(new PageQuery(Ids.page(id), page.known(), since, true), null);
      } else if (base != null && base.number() <= snapshot) {
        ask = new Ask(new PageQuery(Ids.page(id), Ids.bit(id), base.number(), false), base);
      } else {
        long mask = random.nextBoolean() ? Ids.bit(id) : random.nextLong();
        ask = new Ask(new PageQuery(Ids.page(id), mask, 0, false), null);
      }
      inFlight.add(new InFlight(snapshot, ask));
    }

    void answer() {
      if (!inFlight.isEmpty()) {
        InFlight fetch = inFlight.remove(random.nextInt(inFlight.size()));
        PageImage image = session.fetch(fetch.snapshot, fetch.ask.query());
        cache.advance(session.takeChanges());
        cache.updates.install(fetch.snapshot, fetch.ask, image);
      }
    }

    void forget() {
      LongPredicate fetching = id -> inFlight.stream().anyMatch(f -> f.ask.query().page() == id);
      cache
          .tracking
          .takeForgettable(fetching)
          .forEach(id -> session.forget(Ids.page(id), Ids.bit(id)));
    }

    void check(String when) {
      long charged = 0;
      for (Page page : cache.pages()) {
        require(cache.page(page.id) == page, when);
        require(!page.isTracked() || (page.known() & ~session.trackedSlots(page.id)) == 0, when);
        require(page.place == Eviction.Place.NOWHERE || page.chargedBytes == page.weight(), when);
        charged += page.chargedBytes;
        long newest = 0;
        long valueBytes = 0;
        for (long rest = page.known(); rest != 0; rest &= rest - 1) {
          int slot = Long.numberOfTrailingZeros(rest);
          long id = Ids.of(page.id, slot);
          requireTrueAt(id, page.head(slot), Math.min(page.verified(), cache.through()), when);
          newest = Math.max(newest, page.number(slot));
          valueBytes += Math.max(0, page.length(slot));
        }
        require(
            (page.known() == Ids.ALL_SLOTS ? page.newest() == newest : page.newest() >= newest)
                && page.weight() > valueBytes,
            when);
      }
      require(charged <= cache.store.bytes() && cache.store.bytes() <= cache.budgetBytes(), when);
      for (OpenView view : views) {
        for (long id = Ids.of(2, 0); id < Ids.of(2 + PAGES, 0); id++) {
          checkCursor(view, id, when);
          Copy copy = cache.find(id, view.snapshot);
          if (copy != null) {
            requireTrueAt(id, copy, view.snapshot, when);
            boolean old = copy.number() < model.at(id, cache.through()).number();
            oldValuesServed += old && copy.value() != null ? 1 : 0;
          }
        }
      }
    }

    /** What an open view points at is never written over. */
    void checkCursor(OpenView view, long id, String when) {
      Page page = cache.page(Ids.page(id));
      Cursor at = view.cursors.get(id);
      if (at != null) {
        requireTrueAt(id, Copy.of(at.number(), true, at.copyOfValue()), view.snapshot, when);
      } else if (page != null) {
        at = new Cursor();
        if (page.find(Ids.slot(id), view.snapshot, at) && at.length >= 0) {
          view.cursors.put(id, at);
        }
      }
    }

    void requireTrueAt(long id, Copy copy, long number, String when) {
      Version truth = model.at(id, number);
      require(copy.number() == truth.number(), when);
      require(copy.exists() == (truth.kind() == Version.Kind.VALUE), when);
      require(copy.value() == null || Arrays.equals(copy.value(), truth.bytes()), when);
    }

    static void require(boolean holds, String when) {
      if (!holds) {
        throw new AssertionError(when);
      }
    }
  }
}
