package dev.keelson.client.internal.view;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.ConflictException;
import dev.keelson.client.Database;
import dev.keelson.client.Decoder;
import dev.keelson.client.OpenTransaction;
import dev.keelson.client.Snapshot;
import dev.keelson.client.internal.ScriptedCluster;
import dev.keelson.client.internal.ScriptedTest;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.PageQuery;
import dev.keelson.protocol.Request;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** When objects are shipped and kept alone, and when with their pages. */
class ScatteredObjectsTest extends ScriptedTest {
  private static final int PAGES = 400;

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void aBatchOfScatteredObjectsShipsJustThoseInOneWait() {
    long[] ids = oneOfEachPage(fill(PAGES), 5);
    Database db = connect(64 << 20);
    db.read(view -> view.getMany(ids));
    assertThat(db.stats().bytesReceived()).isEqualTo(400L * ids.length);
    assertThat(db.stats().fetchWaits()).isEqualTo(1);
    db.read(view -> view.getMany(ids));
    assertThat(db.stats().fetchWaits()).isEqualTo(1);
  }

  @Test
  void singleMissesTurnToObjectsAndBackToPagesAsTheReadsChange() {
    long[] ids = fill(PAGES);
    Database db = connect(1 << 20);
    readAtRandom(db, ids, 500);
    cluster.requests.clear();
    readAtRandom(db, ids, 500);
    int objectsMissed =
        cluster.seen(Request.Fetch.class).stream()
            .filter(fetch -> !fetch.guess())
            .flatMap(fetch -> fetch.queries().stream())
            .mapToInt(PageQuery::likelyObjects)
            .sum();
    assertThat(objectsMissed).isBetween(400, 2 * 500);

    long waits = db.stats().fetchWaits();
    db.read(view -> Arrays.stream(ids).map(id -> value(view, id)).sum());
    assertThat(db.stats().fetchWaits() - waits).isLessThan(PAGES * 3 / 2);
  }

  @Test
  void aCacheThatHoldsNothingStillLearnsThatPagesPay() {
    long[] ids = fill(PAGES);
    Database db = connect(0);
    readAtRandom(db, ids, 300);
    long waits = db.stats().fetchWaits();
    db.read(view -> Arrays.stream(ids).map(id -> value(view, id)).sum());
    assertThat(db.stats().fetchWaits() - waits).isLessThan(PAGES * 3 / 2);
  }

  @Test
  void theHotObjectsOfColdPagesStayThoughThePagesWouldNotFit() {
    long[] ids = fill(PAGES);
    long[] hot = oneOfEachPage(ids, 7);
    Database db = connect(1 << 20);
    for (int round = 0; round < 10; round++) {
      Arrays.stream(hot).forEach(id -> read(db, id));
      readAtRandom(db, ids, 200);
    }
    long misses = db.stats().misses();
    Arrays.stream(hot).forEach(id -> read(db, id));
    assertThat(db.stats().misses() - misses).isLessThan(PAGES / 20);
  }

  @Test
  void aReadIsStillCheckedAfterItsObjectHasLeftAPageThatStays() {
    long[] ids = fill(PAGES);
    long[] hot = oneOfEachPage(ids, 7);
    Database db = connect(1 << 20);
    try (OpenTransaction tx = db.begin()) {
      tx.getMany(oneOfEachPage(ids, 8));
      for (int round = 0; round < 30; round++) {
        db.read(view -> view.getMany(hot));
        readAtRandom(db, ids, 300);
      }
      set(1, oneOfEachPage(ids, 8));
      assertThatThrownBy(tx::commit).isInstanceOf(ConflictException.class);
    }
  }

  @Test
  void aChangeToAnObjectThatIsNotCachedIsNoConflict() {
    long[] ids = fill(PAGES);
    Database db = cluster.connect();
    try (OpenTransaction tx = db.begin()) {
      tx.getMany(oneOfEachPage(ids, 8));
      set(1, oneOfEachPage(ids, 9));
      int fetches = cluster.seen(Request.Fetch.class).size();
      tx.commit();
      assertThat(cluster.seen(Request.Fetch.class)).hasSize(fetches);
    }
    assertThat(read(db, ids[9])).isEqualTo(1);
  }

  @Test
  void addingToAnEvictedPageOfItsOwnFetchesThatPageAtOnce() {
    long[] ids = fill(PAGES);
    Database db = connect(1 << 18);
    long first = db.update(tx -> tx.createApart(bytes(1)));
    readAtRandom(db, ids, 3000);
    long waits = db.stats().fetchWaits();
    assertThat(Ids.page(db.update(tx -> tx.create(bytes(2), first)))).isEqualTo(Ids.page(first));
    assertThat(db.stats().fetchWaits() - waits).isEqualTo(1);
  }

  @Test
  void aViewReadsWhatItPrefetchedThoughOthersHaveFloodedTheCache() {
    long[] ids = fill(PAGES);
    Database db = connect(1 << 18);
    readAtRandom(db, ids, 500);
    long[] wanted = LongStream.range(0, 64).map(i -> ids[(int) (i / 8 * 640 + i % 8)]).toArray();
    try (Snapshot view = db.snapshot()) {
      view.prefetch(wanted);
      for (int round = 0; round < 3; round++) {
        db.read(other -> other.getMany(Arrays.copyOfRange(ids, ids.length / 2, ids.length)));
      }
      read(db, wanted[0] + 32); // The first page is cached again, with another object.
      long waits = db.stats().fetchWaits();
      assertThat(Arrays.stream(wanted).map(id -> value(view, id)).toArray()).isEqualTo(wanted);
      assertThat(db.stats().fetchWaits()).isEqualTo(waits);
    }
  }

  @Test
  void decodedValuesGoBeforeStoredOnes() {
    long[] ids = fill(30);
    Decoder<String> decoder = Arrays::toString;
    Database db = connect(1 << 20);
    for (int round = 0; round < 3; round++) {
      db.read(view -> Arrays.stream(ids).map(id -> view.get(id, decoder).length()).sum());
    }
    assertThat(db.stats().bytesReceived()).isEqualTo(400L * ids.length);
    assertThat(db.stats().cachedBytes()).isLessThanOrEqualTo(1 << 20);
  }

  private Database connect(int cacheBytes) {
    return cluster.connect(ScriptedCluster.options().withCacheBytes(cacheBytes));
  }

  private void readAtRandom(Database db, long[] ids, int count) {
    for (int i = 0; i < count; i++) {
      long id = ids[random.nextInt(ids.length)];
      assertThat(read(db, id)).isEqualTo(id);
    }
  }

  private static long[] oneOfEachPage(long[] ids, int slot) {
    return IntStream.range(0, PAGES).mapToLong(page -> ids[page * Ids.SLOTS + slot]).toArray();
  }
}
