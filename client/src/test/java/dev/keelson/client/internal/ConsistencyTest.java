package dev.keelson.client.internal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.ConflictException;
import dev.keelson.client.Database;
import dev.keelson.client.Decoder;
import dev.keelson.client.OpenTransaction;
import dev.keelson.client.Snapshot;
import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.View;
import dev.keelson.client.internal.cache.ModelDatabase;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Request;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConsistencyTest extends ScriptedTest {
  @Test
  void aFetchOvertakenByAChangeNeverBecomesCurrent() {
    Database db = cluster.connect();
    try (OpenTransaction slow = db.begin()) {
      cluster.once(
          Request.Fetch.class,
          fetch ->
              Thread.startVirtualThread(
                  () -> {
                    set(1, X);
                    assertThat(read(db, X)).isEqualTo(1);
                    set(2, X);
                    fetch.serve();
                  }));
      assertThat(value(slow, X)).isZero();
      assertThat(slow.isDoomed()).isTrue();
    }
    assertThat(read(db, X)).isEqualTo(2);
  }

  @Test
  void aChangeBetweenSnapshotAndTrackingIsReplayed() {
    Database db = cluster.connect();
    cluster.once(
        Request.Fetch.class,
        fetch -> {
          set(1, NEAR_X);
          fetch.serve();
        });
    read(db, X);
    assertThat(read(db, NEAR_X)).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 3000, 16 << 20})
  void objectsWrittenTogetherAlwaysReadAlike(long cacheBytes) throws Exception {
    Database db = cluster.connect(ScriptedCluster.options().withCacheBytes(cacheBytes));
    long[] ids = LongStream.concat(LongStream.range(X, X + 40), LongStream.of(Y)).toArray();
    set(0, ids);
    AtomicBoolean done = new AtomicBoolean();
    AtomicInteger torn = new AtomicInteger();
    Function<View, Long> look =
        view -> {
          long first = value(view, Y);
          torn.addAndGet((int) Arrays.stream(ids).filter(id -> value(view, id) != first).count());
          return first;
        };
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      List<Future<?>> readers = new ArrayList<>();
      for (int i = 0; i < 3; i++) {
        readers.add(
            threads.submit(
                () -> {
                  while (!done.get()) {
                    long acknowledged = ByteBuffer.wrap(cluster.current(Y).bytes()).getLong();
                    assertThat(db.<Long>read(look)).isGreaterThanOrEqualTo(acknowledged);
                  }
                }));
      }
      try {
        for (int round = 1; round <= 300; round += 2) {
          byte[] own = bytes(round);
          db.write(tx -> Arrays.stream(ids).forEach(id -> tx.put(id, own)));
          set(round + 1, ids);
          if (round % 50 == 1) {
            cluster.cutAll();
          }
        }
      } finally {
        done.set(true);
      }
      for (Future<?> reader : readers) {
        reader.get();
      }
    }
    assertThat(torn).hasValue(0);
  }

  @Test
  void aChangeLostWithItsConnectionIsStillSeen() {
    Database db = cluster.connect();
    read(db, X);
    set(1, X);
    cluster.once(Request.Sync.class, sync -> sync.connection.cut());
    assertThat(read(db, X)).isEqualTo(1);
  }

  @Test
  void decodedValuesAreSharedPerVersionAndRefreshedAfterAGap() {
    Database db = cluster.connect();
    Decoder<List<Long>> decoder = bytes -> List.of(ByteBuffer.wrap(bytes).getLong());
    Function<View, List<Long>> decode = view -> view.get(X, decoder);
    assertThat(db.read(decode)).isSameAs(db.read(decode));
    cluster.model.pushesValues = false;
    set(1, X);
    assertThat(db.read(decode)).containsExactly(1L);
    cluster.cutAll();
    set(2, X);
    assertThat(db.read(decode)).containsExactly(2L);
  }

  @Test
  void pagesThatTheGatewayWillNotTrackAreCheckedEveryTime() {
    cluster.model.tracks = false;
    Database db = cluster.connect();
    for (int i = 1; i <= 3; i++) {
      set(i, X);
      assertThat(read(db, X)).isEqualTo(i);
    }
  }

  @Test
  void aWarmReadUsuallyCostsOneSync() {
    Database db = cluster.connect();
    read(db, X);
    cluster.requests.clear();
    for (int i = 0; i < 20; i++) {
      read(db, X);
      assertThat(cluster.seen(Request.Sync.class)).hasSize(i + 1);
    }
    assertThat(cluster.requests)
        .hasSizeBetween(20, 25)
        .allMatch(request -> request instanceof Request.Sync || request instanceof Request.Refresh);
  }

  @Test
  void aReadRunsAtMostTwiceHoweverOftenItsObjectsChange() {
    Database db = cluster.connect();
    read(db, X);
    set(1, X);
    List<Long> seen = new ArrayList<>();
    db.read(view -> seen.add(value(view, X)) && set(seen.size() + 1, X) > 0);
    assertThat(seen).hasSizeLessThanOrEqualTo(2).last().isNotEqualTo(0L);
  }

  @Test
  void anExceptionEscapesOnlyFromARunThatSawEveryAcknowledgedCommit() {
    Database db = cluster.connect();
    read(db, X);
    Consumer<View> failOnZero = view -> assertThat(value(view, X)).isNotZero();
    set(1, X);
    db.write(failOnZero::accept);
    set(0, X);
    assertThatThrownBy(() -> db.write(failOnZero::accept)).isInstanceOf(AssertionError.class);
    set(1, X);
    db.read(
        view -> {
          failOnZero.accept(view);
          return null;
        });
  }

  @Test
  void aReadNeverShowsANumberFromBeforeItsCall() {
    Database db = cluster.connect();
    long number = set(1, Y);
    assertThat(db.<Long>read(View::commitNumber)).isEqualTo(number);
  }

  @Test
  void aReadOfAPageThatHasBeenEvictedStillConflicts() {
    long[] others = fill(20);
    Database db = cluster.connect(ScriptedCluster.options().withCacheBytes(60_000));
    try (OpenTransaction tx = db.begin()) {
      value(tx, X);
      db.read(view -> view.getMany(others));
      assertThat(cluster.seen(Request.Forget.class)).anyMatch(f -> f.pages()[0] == Ids.page(X));
      set(1, NEAR_X);
      assertThat(tx.isDoomed()).isFalse();
      long number = set(1, X);
      assertThatThrownBy(tx::commit)
          .isInstanceOfSatisfying(
              ConflictException.class,
              e ->
                  assertThat(List.of(e.id(), e.versionRead(), e.currentVersion()))
                      .containsExactly(X, 2L, number));
    }
  }

  @Test
  void closingATransactionAgainLeavesTheNextOneItsReads() {
    Database db = cluster.connect();
    OpenTransaction first = db.begin();
    value(first, NEAR_X);
    first.close();
    try (OpenTransaction next = db.begin()) {
      value(next, X);
      first.close();
      assertThatThrownBy(() -> first.get(NEAR_X)).isInstanceOf(IllegalStateException.class);
      set(1, NEAR_X);
      assertThat(next.isDoomed()).isFalse();
      set(1, X);
      assertThat(next.isDoomed()).isTrue();
    }
  }

  @Test
  void aLongTransactionOutlivesItsGatewayAndItsSnapshot() {
    Database db = cluster.connect();
    try (OpenTransaction tx = db.begin()) {
      tx.put(X, bytes(value(tx, X) + 1));
      cluster.cutAll();
      cluster.model.floor = set(5, NEAR_X, Y);
      assertThat(value(tx, Y)).isEqualTo(5);
      cluster.model.floor = set(6, NEAR_X);
      assertThat(tx.commit()).isEqualTo(cluster.current(X).number());
    }
    assertThat(cluster.seen(Request.Commit.class))
        .extracting(Request.Commit::id)
        .doesNotHaveDuplicates();
  }

  @Test
  void aSnapshotIsPinnedAndNeverGetsANewerValue() {
    Database db = cluster.connect();
    try (Snapshot snapshot = db.snapshot()) {
      ScriptedCluster.awaitTrue(() -> !cluster.heartbeats.isEmpty());
      assertThat(cluster.heartbeats.getLast().pins()).containsExactly(snapshot.commitNumber());
      long number = set(1, X, Y);
      assertThat(read(db, X)).isEqualTo(1);
      assertThat(value(snapshot, X)).isZero();
      cluster.model.floor = number;
      assertThatThrownBy(() -> snapshot.get(Y)).isInstanceOf(SnapshotTooOldException.class);
    }
  }

  @Test
  void aRestoredDatabaseVoidsTheCacheAndOpenTransactions() {
    Database db = cluster.connect();
    increment(db, X);
    OpenTransaction open = db.begin();
    open.put(X, bytes(100));
    cluster.model = new ModelDatabase(8);
    set(40, X);
    for (int i = 0; i < 10; i++) {
      set(i, Y);
    }
    cluster.cutAll();

    assertThat(read(db, X)).isEqualTo(40);
    assertThatThrownBy(open::commit).hasMessageContaining("restored");
    increment(db, X);
    assertThat(read(db, X)).isEqualTo(41);
    assertThat(cluster.seen(Request.Register.class)).hasSize(2);
  }

  @Test
  void aCutOffClientReadsItsCacheButCommitsNothing() {
    Database db = cluster.connect(ScriptedCluster.options().withTimeout(Duration.ofSeconds(1)));
    read(db, X);
    cluster.always(Request.class, _ -> true);
    assertThatThrownBy(() -> read(db, X)).isInstanceOf(UnavailableException.class);
    assertThatThrownBy(() -> increment(db, X)).isInstanceOf(UnavailableException.class);
    assertThat(value(db.offline(), X)).isZero();
    assertThatThrownBy(() -> db.offline().get(Y)).isInstanceOf(UnavailableException.class);
  }

  @Test
  void theOfflineViewNeverMixesTwoTimes() {
    Database db = cluster.connect();
    read(db, X);
    read(db, Y);
    cluster.model.tracks = false;
    cluster.cutAll();
    db.read(_ -> 0);
    set(1, X, Y);
    cluster.always(
        Request.Fetch.class,
        f -> ((Request.Fetch) f.call.request()).queries().getFirst().page() == Ids.page(X));
    assertThat(read(db, Y)).isEqualTo(1);

    View offline = db.offline();
    assertThat(value(offline, Y)).isEqualTo(1);
    assertThatThrownBy(() -> offline.get(X)).isInstanceOf(UnavailableException.class);
    assertThat(value(db.offline(), X)).isZero();
  }
}
