package dev.keelson.client.internal.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.Database;
import dev.keelson.client.internal.ScriptedCluster;
import dev.keelson.client.internal.ScriptedTest;
import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** What the client asks for, and what it does not. */
class TrafficTest extends ScriptedTest {
  @Test
  void aPageThatChangesUnreadIsForgottenAndLaterCostsOnlyItsChanges() {
    Database db = cluster.connect();
    read(db, X);
    for (int i = 1; i <= 140; i++) {
      set(i, X);
      read(db, Y);
    }
    assertThat(cluster.seen(Request.Forget.class))
        .singleElement()
        .satisfies(forget -> assertThat(forget.pages()).containsExactly(Ids.page(X)));
    long before = db.stats().bytesReceived();
    assertThat(read(db, X)).isEqualTo(140);
    assertThat(db.stats().bytesReceived() - before).isEqualTo(Long.BYTES);
  }

  @Test
  void aHotObjectIsSyncedWhenTouchedSoThatSlowBodiesRunOnce() {
    cluster.model.hot = List.of(new Answer.Hot(X, 1_000_000));
    Database db = cluster.connect();
    for (int i = 1; i <= 50; i++) {
      set(i, X);
      long seen =
          db.read(
              view -> {
                cluster.compute(Duration.ofMillis(5));
                return value(view, X);
              });
      assertThat(seen).isEqualTo(i);
    }
    assertThat(db.stats().retries()).isLessThanOrEqualTo(4);
  }

  @Test
  void changesBetweenTransactionsTakeNoMoreRoom() {
    long[] ids = fill(1);
    Database db = cluster.connect();
    db.read(view -> view.getMany(ids));
    long before = db.stats().cachedBytes();
    for (long id : ids) {
      set(1, id);
      assertThat(read(db, id)).isEqualTo(1);
    }
    db.read(_ -> 0);
    assertThat(db.stats().cachedBytes()).isEqualTo(before);
  }

  @Test
  void aReadIsNotHeldToWhatTheLastOneRead() {
    Database db = cluster.connect();
    db.read(view -> view.getMany(X, NEAR_X));
    set(1, X);
    read(db, NEAR_X);
    assertThat(db.stats().retries()).isZero();
  }

  @Test
  void anIdleClientTicksTwiceForEachHeartbeat() {
    Leases leases = new Leases();
    int ticksRun = 0;
    for (int heartbeat = 1, now = 0; heartbeat <= 10; ticksRun++) {
      now++;
      if (leases.tick(new long[0])) {
        assertThat(now * Liveness.TICK_NANOS).isEqualTo(heartbeat++ * 2_000_000_000L);
        leases.onCall(leases.heartbeat(new long[0], () -> 1));
      } else {
        now += leases.skipIdleTicks();
      }
    }
    assertThat(ticksRun).isEqualTo(16 + 9 * 2);
    leases.onCall(Request.Sync.PLAIN);
    assertThat(leases.skipIdleTicks()).isZero();
  }

  @Test
  void ownWritesAreNotFetchedBack() {
    Database db = cluster.connect();
    increment(db, X);
    long created = db.update(tx -> tx.create(bytes(7)));
    long before = db.stats().bytesReceived();
    assertThat(List.of(read(db, X), read(db, created))).containsExactly(1L, 7L);
    assertThat(db.stats().bytesReceived()).isEqualTo(before);
  }

  @Test
  void staleNeighboursComeWithOneMiss() {
    long[] ids = fill(1);
    Database db = cluster.connect();
    db.read(view -> view.getMany(ids));
    cluster.model.pushesValues = false;
    set(1, ids);
    cluster.requests.clear();
    assertThat(db.<Long>read(view -> Arrays.stream(ids).map(id -> value(view, id)).sum()))
        .isEqualTo(64);
    assertThat(cluster.seen(Request.Fetch.class)).hasSize(1);
  }

  @Test
  void stalePagesAreRefreshedTogether() {
    long[] ids = fill(40);
    Database db = cluster.connect();
    db.read(view -> view.getMany(ids));
    cluster.model.pushesValues = false;
    set(1, ids);
    db.read(_ -> 0);
    cluster.requests.clear();
    assertThat(db.<Long>read(view -> Arrays.stream(ids).map(id -> value(view, id)).sum()))
        .isEqualTo(ids.length);
    assertThat(cluster.seen(Request.Fetch.class)).hasSizeLessThanOrEqualTo(3);
  }

  @Test
  void pagesAreCheckedInBatchesAfterAGap() {
    long[] ids = fill(100);
    Database db = cluster.connect();
    db.read(view -> view.getMany(ids));
    cluster.cutAll();
    db.read(_ -> 0);
    set(1, Y);
    cluster.requests.clear();
    long before = db.stats().bytesReceived();
    db.read(view -> Arrays.stream(ids).map(id -> value(view, id)).sum());
    assertThat(cluster.seen(Request.Fetch.class)).hasSizeLessThanOrEqualTo(3);
    assertThat(db.stats().bytesReceived()).isEqualTo(before);
  }

  @Test
  void aScanDoesNotDisplaceTheWorkingSet() {
    long[] ids = fill(400);
    long[] working = Arrays.copyOf(ids, 20 * Ids.SLOTS);
    long[] scanned = Arrays.copyOfRange(ids, working.length, ids.length);
    Database db = cluster.connect(ScriptedCluster.options().withCacheBytes(1 << 20));
    db.read(view -> view.getMany(working));
    db.read(view -> view.getMany(working));
    db.read(view -> view.getMany(scanned));
    long before = db.stats().bytesReceived();
    db.read(view -> view.getMany(working));
    assertThat(db.stats().bytesReceived()).isEqualTo(before);
    assertThat(db.stats().cachedBytes()).isLessThanOrEqualTo(1 << 20);
  }

  /** Between two reads of a lasting page, more than a cacheful of others are read twice each. */
  @Test
  void pagesWhoseTimeIsOverGoBeforeThoseThatAreReadSeldomButForEver() {
    int lasting = 80;
    int passingAtOnce = 4;
    int transactions = 5 * lasting;
    long[] ids = fill(lasting + passingAtOnce * (transactions + 1));
    List<long[]> pages =
        IntStream.range(0, ids.length / Ids.SLOTS)
            .mapToObj(page -> Arrays.copyOfRange(ids, page * Ids.SLOTS, (page + 1) * Ids.SLOTS))
            .collect(Collectors.toCollection(ArrayList::new));
    Collections.shuffle(pages, new Random(1));
    Database db = cluster.connect(ScriptedCluster.options().withCacheBytes(4 << 20));
    Consumer<List<long[]>> read =
        some -> db.read(view -> some.stream().map(view::getMany).toList());
    for (int i = 0; i < 5 * lasting; i++) {
      read.accept(List.of(pages.get(i % lasting)));
    }

    long lateMisses = 0;
    for (int i = 0; i < transactions; i++) {
      int first = lasting + i * passingAtOnce;
      read.accept(pages.subList(first, first + 2 * passingAtOnce));
      long before = db.stats().fetchWaits();
      read.accept(List.of(pages.get(i % lasting)));
      lateMisses += i < transactions - lasting ? 0 : db.stats().fetchWaits() - before;
    }

    assertThat(lateMisses).isLessThan(lasting / 4);
  }

  @Test
  void createsFillEmptyPagesWithoutFetchingAndShareAnOverflowPage() {
    long full = fill(1)[0];
    Database db = cluster.connect();
    long[] ids = db.update(tx -> LongStream.range(0, 640).map(i -> tx.create(bytes(i))).toArray());
    assertThat(Arrays.stream(ids).map(Ids::page).distinct()).hasSize(10);
    assertThat(cluster.seen(Request.Fetch.class)).isEmpty();

    long first = db.update(tx -> tx.create(bytes(1), full));
    long second = db.update(tx -> tx.create(bytes(2), full));
    assertThat(Ids.page(second)).isEqualTo(Ids.page(first)).isNotEqualTo(Ids.page(full));
  }

  @Test
  void aCreateNeverTakesASlotThatAnotherClientHasUsed() {
    Database db = cluster.connect();
    long mine = db.update(tx -> tx.create(bytes(1)));
    set(2, LongStream.range(mine + 1, mine + 63).toArray());
    assertThat(db.<Long>update(tx -> tx.create(bytes(3)))).isEqualTo(mine + 63);
  }
}
