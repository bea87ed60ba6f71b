package dev.keelson.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.ConflictException;
import dev.keelson.client.Database;
import dev.keelson.client.InDoubtException;
import dev.keelson.client.NoSuchObjectException;
import dev.keelson.client.OpenTransaction;
import dev.keelson.client.Outcome;
import dev.keelson.client.Snapshot;
import dev.keelson.client.View;
import dev.keelson.protocol.Ids;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class IsolationTest extends ClusterTest {
  @Test
  void writeSkewIsRefused() {
    long x = counter();
    long y = counter();
    OpenTransaction first = ann.begin();
    OpenTransaction second = bob.begin();
    first.put(x, bytes(value(first, y) + 1));
    second.put(y, bytes(value(second, x) + 1));
    long versionRead = second.version(x);
    long number = first.commit();
    assertThatThrownBy(second::commit)
        .isInstanceOfSatisfying(
            ConflictException.class,
            e ->
                assertThat(List.of(e.id(), e.versionRead(), e.currentVersion()))
                    .containsExactly(x, versionRead, number));
    assertThat(read(bob, y)).isZero();
  }

  @Test
  void noUpdateIsLost() throws Exception {
    long x = counter();
    AtomicLong acknowledged = new AtomicLong();
    Consumer<Database> count =
        db -> {
          increment(db, x);
          acknowledged.incrementAndGet();
        };
    during(
        () -> IntStream.range(0, 50).forEach(_ -> count.accept(ann)),
        () -> count.accept(ann),
        () -> count.accept(bob),
        () -> count.accept(bob));
    assertThat(read(bob, x)).isEqualTo(acknowledged.get());
  }

  @Test
  void aReadSeesEveryCommitAcknowledgedBeforeIt() {
    long x = counter();
    for (int i = 1; i <= 100; i++) {
      set(ann, x, i);
      assertThat(read(bob, x)).isEqualTo(i);
    }
  }

  @Test
  void aCommitAcrossShardsIsNeverSeenTorn() throws Exception {
    Map<Integer, Long> byShard = new TreeMap<>();
    for (int i = 0; i < 200 && byShard.size() < 3; i++) {
      long id = counter();
      byShard.put(Ids.shard(id), id);
    }
    assertThat(byShard).hasSize(3);
    Collection<Long> ids = byShard.values();
    AtomicInteger torn = new AtomicInteger();
    Function<View, Integer> look =
        view ->
            torn.addAndGet((int) ids.stream().map(id -> value(view, id)).distinct().count() - 1);
    try (Database uncached = Database.connect(at(3).withCacheBytes(0))) {
      during(
          () -> {
            for (int i = 0; i < 100; i++) {
              ann.write(tx -> ids.forEach(id -> tx.put(id, bytes(value(tx, id) + 1))));
            }
          },
          () -> ann.read(look),
          () -> bob.read(look),
          () -> uncached.read(look));
    }
    assertThat(torn).hasValue(0);
  }

  @Test
  void readingAnAbsentRootIsARead() {
    long x = counter();
    OpenTransaction tx = ann.begin();
    assertThat(tx.root("hull ø")).isEmpty();
    tx.put(x, bytes(1));
    bob.write(other -> other.setRoot("hull ø", x));
    assertThatThrownBy(tx::commit).isInstanceOf(ConflictException.class);
    assertThat(ann.<Map<String, Long>>read(View::roots)).containsEntry("hull ø", x);
    ann.write(other -> other.removeRoot("hull ø"));
    assertThat(bob.<OptionalLong>read(view -> view.root("hull ø"))).isEmpty();
  }

  @Test
  void clientsThatComeAndGoSkipNoChange() throws Exception {
    long[] ids = LongStream.generate(this::counter).limit(8).toArray();
    AtomicInteger acknowledged = new AtomicInteger();
    Runnable visit =
        () -> {
          try (Database visitor = Database.connect(cluster.options())) {
            for (int i = 0; i < 5; i++) {
              long atLeast = acknowledged.get();
              long sum = visitor.read(view -> Arrays.stream(ids).map(id -> value(view, id)).sum());
              assertThat(sum).isGreaterThanOrEqualTo(atLeast);
            }
          }
        };
    during(
        () -> {
          for (; acknowledged.get() < 150; acknowledged.incrementAndGet()) {
            increment(ann, ids[acknowledged.get() % ids.length]);
          }
        },
        visit,
        visit);
  }

  @Test
  void commitsThatFailDoNotStallTheStreamOfChanges() throws Exception {
    long contended = counter();
    long x = counter();
    during(
        () -> {
          for (int i = 1; i <= 30; i++) {
            set(ann, x, i);
            assertThat(read(bob, x)).isEqualTo(i);
          }
        },
        () -> {
          OpenTransaction loser = bob.begin();
          loser.put(contended, bytes(-1));
          increment(ann, contended);
          assertThatThrownBy(loser::commit).isInstanceOf(ConflictException.class);
        },
        () -> {
          // This one's client vanishes at some point of its commit.
          Database leaving = Database.connect(at(3));
          OpenTransaction tx = leaving.begin();
          tx.create(bytes(1));
          Thread.startVirtualThread(leaving::close);
          try {
            tx.commit();
          } catch (InDoubtException e) {
            try (Database successor = Database.connect(at(1))) {
              assertThat(successor.resolve(e.transactionId())).isNotEqualTo(new Outcome.Unknown());
            }
          } catch (IllegalStateException e) {
            assertThat(e).hasMessageContaining("closed");
          }
        });
  }

  @Test
  void aLargeTransactionGetsThroughManyShortWriters() throws Exception {
    long[] ids = create(2000, Long.BYTES);
    AtomicInteger shortCommits = new AtomicInteger();
    Runnable writer = () -> increment(bob, ids[shortCommits.incrementAndGet() * 997 % ids.length]);
    AtomicInteger attempts = new AtomicInteger();
    during(
        () ->
            ann.write(
                tx -> {
                  int before = shortCommits.get();
                  long sum = Arrays.stream(ids).map(id -> value(tx, id)).sum();
                  while (attempts.get() == 0 && shortCommits.get() < before + 10) {
                    LockSupport.parkNanos(1_000_000);
                  }
                  attempts.incrementAndGet();
                  tx.put(ids[0], bytes(sum));
                }),
        writer,
        writer,
        writer);
    assertThat(attempts.get()).isBetween(2, 4);
  }

  @Test
  void blindWritesConflictOnlyWithADeletion() {
    long x = counter();
    OpenTransaction blind = bob.begin();
    blind.overwrite(x, bytes(7));
    set(ann, x, 1);
    assertThat(blind.isDoomed()).isFalse();
    blind.commit();
    assertThat(read(ann, x)).isEqualTo(7);

    OpenTransaction late = bob.begin();
    late.overwrite(x, bytes(8));
    ann.write(tx -> tx.delete(x));
    assertThatThrownBy(late::commit).isInstanceOf(ConflictException.class);
    assertThatThrownBy(() -> bob.write(tx -> tx.overwrite(x, bytes(9))))
        .isInstanceOf(NoSuchObjectException.class);
  }

  @Test
  void aTransactionSeesItsOwnWritesAndAnAbortLeavesNothing() {
    long x = counter();
    long created;
    try (OpenTransaction tx = ann.begin()) {
      created = tx.create(bytes(5), x);
      tx.delete(x);
      assertThat(Ids.page(created)).isEqualTo(Ids.page(x));
      assertThat(tx.getMany(created, x)).containsExactly(bytes(5), null);
      assertThatThrownBy(() -> tx.put(x, bytes(1))).isInstanceOf(NoSuchObjectException.class);
    }
    assertThat(ann.<List<byte[]>>read(view -> view.getMany(created, x)))
        .containsExactly(null, bytes(0));
  }

  @Test
  void clientsCreatingInOnePageGetDistinctIds() throws Exception {
    long home = counter();
    Map<Long, Long> created = new ConcurrentHashMap<>();
    AtomicLong serial = new AtomicLong();
    Consumer<Database> create =
        db -> {
          long value = serial.incrementAndGet();
          assertThat(created.put(db.update(tx -> tx.create(bytes(value), home)), value)).isNull();
        };
    during(() -> IntStream.range(0, 50).forEach(_ -> create.accept(ann)), () -> create.accept(bob));
    created.forEach((id, value) -> assertThat(read(bob, id)).isEqualTo(value));
  }

  @Test
  void aSnapshotScansOneMomentAndShowsNoRoots() {
    long x = counter();
    ann.write(tx -> tx.setRoot("scanned", x));
    Map<Long, byte[]> all = new LinkedHashMap<>();
    try (Snapshot snapshot = bob.snapshot()) {
      set(ann, x, 1);
      long later = counter();
      snapshot.scan(all::put);
      assertThat(all).doesNotContainKey(later);
    }
    assertThat(all.get(x)).isEqualTo(bytes(0));
    assertThat(List.copyOf(all.keySet())).isSorted().noneMatch(id -> Ids.page(id) == Ids.ROOT_PAGE);
  }
}
