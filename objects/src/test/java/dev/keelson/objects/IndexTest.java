package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.ConflictException;
import dev.keelson.client.LimitExceededException;
import dev.keelson.client.View;
import dev.keelson.client.internal.index.Node;
import dev.keelson.client.internal.index.TreeWriter;
import dev.keelson.objects.internal.structures.NodeCodec;
import dev.keelson.protocol.Limits;
import dev.keelson.testkit.TestDatabase;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IndexTest {
  record Part(String name) {}

  @AutoClose static final TestDatabase DATABASE = TestDatabase.start();
  @AutoClose final Keelson alice = Keelson.of(DATABASE.connect());
  @AutoClose final Keelson bob = Keelson.of(DATABASE.connect());
  final Index<Long, Part> index = alice.update(tx -> tx.createIndex(Long.class, Part.class));

  private static final List<Ref<Part>> PARTS =
      Keelson.of(DATABASE.connect())
          .update(tx -> Stream.generate(() -> tx.create(new Part(""))).limit(20_000).toList());

  private static Ref<Part> ref(long number) {
    return PARTS.get((int) number);
  }

  @Test
  void aTransactionThatHasEndedShowsNoneOfItsEntries() {
    var tx = alice.begin();
    index.putAll(tx, Map.of(1L, ref(1), 2L, ref(2)));
    var entries = index.entries(tx).iterator();
    entries.next();
    tx.close();
    assertThatThrownBy(() -> index.get(tx, 1L)).isInstanceOf(IllegalStateException.class);
    assertThatThrownBy(() -> index.entries(tx).toList()).isInstanceOf(IllegalStateException.class);
    assertThatThrownBy(entries::next).isInstanceOf(IllegalStateException.class);
  }

  /** Grows to three levels and shrinks to nothing, checking answers and structure throughout. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void behavesLikeATreeMap(long seed) {
    var random = new SplittableRandom(seed);
    var model = new TreeMap<Long, Ref<Part>>();
    int tallest = 0;
    for (int round = 0; round < 12 || !model.isEmpty(); round++) {
      boolean growing = round < 12;
      try (var tx = alice.begin()) {
        for (int step = 0; step < 800; step++) {
          change(tx, model, random, growing);
          query(tx, model, random);
        }
        tx.commit();
      }
      assertThat(bob.<List<Map.Entry<Long, Ref<Part>>>>read(tx -> index.entries(tx).toList()))
          .isEqualTo(List.copyOf(model.entrySet()));
      tallest = Math.max(tallest, bob.read(tx -> check(tx.raw(), index.id(), null, null)));
    }
    assertThat(tallest).isGreaterThanOrEqualTo(2);
  }

  private void change(
      ObjectTransaction tx,
      NavigableMap<Long, Ref<Part>> model,
      SplittableRandom random,
      boolean growing) {
    long key = random.nextLong(-50_000, 50_000);
    int choice = random.nextInt(100);
    if (growing && choice == 0) {
      Map<Long, Ref<Part>> batch = new HashMap<>();
      long stride = random.nextLong(1, 200);
      for (int i = random.nextInt(150); i > 0; i--) {
        batch.put(key + i * stride, ref(random.nextInt(3)));
      }
      index.putAll(tx, batch);
      model.putAll(batch);
    } else if (choice < (growing ? 70 : 5)) {
      Ref<Part> value = ref(random.nextInt(3));
      assertThat(index.put(tx, key, value)).isEqualTo(Optional.ofNullable(model.put(key, value)));
    } else {
      Long victim = choice % 8 == 0 || model.isEmpty() ? key : present(model, key);
      assertThat(index.remove(tx, victim)).isEqualTo(Optional.ofNullable(model.remove(victim)));
    }
  }

  private static long present(NavigableMap<Long, Ref<Part>> model, long near) {
    return Objects.requireNonNullElse(model.ceilingKey(near), model.firstKey());
  }

  private void query(ObjectView tx, NavigableMap<Long, Ref<Part>> model, SplittableRandom random) {
    long from = random.nextLong(-50_000, 50_000);
    from = model.isEmpty() || random.nextBoolean() ? from : present(model, from);
    assertThat(index.get(tx, from)).isEqualTo(Optional.ofNullable(model.get(from)));
    if (random.nextInt(10) == 0) {
      long to = from + random.nextLong(1 << random.nextInt(14));
      to = random.nextBoolean() ? to : Objects.requireNonNullElse(model.ceilingKey(to), to);
      List<Map.Entry<Long, Ref<Part>>> expected = List.copyOf(model.subMap(from, to).entrySet());
      assertThat(index.range(tx, from, to).toList()).isEqualTo(expected);
      assertThat(index.descendingRange(tx, from, to).toList()).isEqualTo(expected.reversed());
      assertThat(index.descendingRange(tx, null, to).findFirst())
          .isEqualTo(Optional.ofNullable(model.lowerEntry(to)));
    }
  }

  /** Checks a subtree's balance, fill and order, and returns its height. */
  private int check(View view, long id, Long from, Long to) {
    Node node = view.get(id, NodeCodec.of(Long.class));
    assertThat(node.size())
        .isBetween(id == index.id() ? 0 : TreeWriter.MIN_ENTRIES, TreeWriter.MAX_ENTRIES);
    for (int i = 0; i < node.size(); i++) {
      Long next = i + 1 < node.size() ? (Long) node.key(i + 1) : to;
      Long key = i == 0 && !node.isLeaf() ? from : (Long) node.key(i);
      assertThat(from == null || key >= from).isTrue();
      assertThat(key == null || next == null || key < next).isTrue();
      if (!node.isLeaf()) {
        assertThat(check(view, node.id(i), key, next)).isEqualTo(node.height() - 1);
      }
    }
    return node.height();
  }

  @Test
  void removalAndDeletionLeaveNoNodesBehind() {
    long empty = objectCount();
    load(5000);
    assertThat(objectCount()).isGreaterThan(empty + 100);
    alice.write(tx -> index.entries(tx).forEach(entry -> index.remove(tx, entry.getKey())));
    assertThat(objectCount()).isEqualTo(empty);
    load(5000);
    alice.write(index::delete);
    assertThat(objectCount()).isEqualTo(empty - 1);
    assertThatThrownBy(() -> bob.read(tx -> index.get(tx, 1L))).hasMessageContaining("was deleted");
  }

  @Test
  void anInsertIntoAnEmptyRangeThatWasReadConflicts() {
    load(5000);
    try (var tx = bob.begin()) {
      assertThat(index.range(tx, 20_001L, 20_009L)).isEmpty();
      index.put(tx, 1L, ref(1));
      alice.write(other -> index.put(other, 20_005L, ref(2)));
      assertThatThrownBy(tx::commit).isInstanceOf(ConflictException.class);
    }
  }

  @Test
  void writersOfDistantKeysDoNotConflict() {
    load(5000);
    try (var tx = bob.begin()) {
      index.put(tx, 1L, ref(1));
      alice.write(other -> index.put(other, 1001L, ref(2)));
      alice.write(other -> index.remove(other, 2000L));
      tx.commit();
    }
    assertThat(alice.<Long>read(tx -> index.entries(tx).count())).isEqualTo(5001);
  }

  /** Each writer takes the next free keys, so a missed phantom would give one out twice. */
  @Test
  void concurrentWritersLoseAndRepeatNothing() throws Exception {
    List<Callable<List<Long>>> writers = new ArrayList<>();
    for (int writer = 0; writer < 6; writer++) {
      Keelson client = writer % 2 == 0 ? alice : bob;
      writers.add(
          () -> IntStream.range(0, 150).mapToObj(_ -> client.update(this::appendKey)).toList());
    }
    List<Long> taken = new ArrayList<>();
    try (var pool = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<List<Long>> result : pool.invokeAll(writers)) {
        taken.addAll(result.get());
      }
    }
    List<Long> stored = bob.read(tx -> index.entries(tx).map(Map.Entry::getKey).toList());
    assertThat(stored).hasSize(900).isEqualTo(taken.stream().sorted().toList());
    assertThat(bob.<Integer>read(tx -> check(tx.raw(), index.id(), null, null))).isEqualTo(1);
  }

  private long appendKey(ObjectTransaction tx) {
    long key =
        index.descendingRange(tx, null, null).findFirst().map(Map.Entry::getKey).orElse(0L) + 1;
    index.put(tx, key, ref(key));
    return key;
  }

  @Test
  void aColdScanFetchesLeavesInBatches() {
    load(20_000);
    assertThat(bob.<Long>read(tx -> index.entries(tx).count())).isEqualTo(20_000);
    assertThat(bob.stats().requests()).isLessThan(40);
  }

  @Test
  void badKeysAreRefusedBeforeAnythingIsWritten() {
    try (var tx = alice.begin()) {
      Index<String, Part> names = tx.createIndex(String.class, Part.class);
      assertThatThrownBy(() -> names.putAll(tx, Map.of("a", ref(1), "x".repeat(1025), ref(2))))
          .isInstanceOf(LimitExceededException.class);
      assertThat(names.entries(tx)).isEmpty();
      var asText = Root.ofIndex("index", String.class, Part.class).handle(index.id());
      assertThatThrownBy(() -> asText.get(tx, "a"))
          .hasMessageEndingWith("its type is Index<Long>, not Index<String>");
    }
  }

  @Test
  void aChangeThatFailedHalfWayIsNeverCommitted() {
    load(64);
    try (var tx = alice.begin()) {
      // Leaves room for some of the writes of a split.
      for (int i = 0; i < Limits.TRANSACTION_WRITES - 1; i++) {
        tx.raw().create(new byte[0]);
      }
      assertThatThrownBy(() -> index.put(tx, 1L, ref(1)))
          .isInstanceOf(LimitExceededException.class);
      assertThatThrownBy(tx::commit).hasMessageContaining("failed half-way");
    }
    assertThat(bob.<Long>read(tx -> index.entries(tx).count())).isEqualTo(64);
  }

  private void load(int count) {
    var entries =
        LongStream.range(0, count).boxed().collect(Collectors.toMap(i -> 10 * i, IndexTest::ref));
    alice.write(tx -> index.putAll(tx, entries));
  }

  private long objectCount() {
    long[] count = {0};
    try (var snapshot = alice.snapshot()) {
      snapshot.raw().scan((_, _) -> count[0]++);
    }
    return count[0];
  }

  @Test
  void aStreamSeesWhatItsTransactionChangesJustAheadOfIt() {
    for (boolean ascending : List.of(true, false)) {
      try (var tx = alice.begin()) {
        LongStream.range(0, 200).forEach(key -> index.put(tx, 10 * key, ref(key)));
        long step = ascending ? 1 : -1;
        List<Long> seen = new ArrayList<>();
        (ascending ? index.entries(tx) : index.descendingRange(tx, null, null))
            .map(Map.Entry::getKey)
            .forEach(
                key -> {
                  seen.add(key);
                  if (key % 10 == 0) {
                    index.put(tx, key + step, ref(0));
                    index.remove(tx, key + 10 * step);
                  }
                });
        assertThat(ascending ? seen : seen.reversed())
            .hasSize(200)
            .isEqualTo(index.entries(tx).map(Map.Entry::getKey).toList());
      }
    }
  }
}
