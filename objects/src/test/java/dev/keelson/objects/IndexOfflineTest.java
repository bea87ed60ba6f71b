package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.UnavailableException;
import dev.keelson.testkit.TestDatabase;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** With a cache file, the part of an index that was read stays readable as its nodes change. */
@Timeout(120)
class IndexOfflineTest {
  private static final int SPACING = 1000;

  record Stamp(long number) {}

  @AutoClose static final TestDatabase DATABASE = TestDatabase.start();
  @AutoClose final Keelson colleague = Keelson.of(DATABASE.connect());
  @TempDir Path folder;

  private final Ref<Stamp> stamp = colleague.update(tx -> tx.createApart(new Stamp(0)));
  private final Index<String, Stamp> index =
      colleague.update(tx -> tx.createIndex(String.class, Stamp.class));
  private final NavigableSet<Integer> keys = new TreeSet<>();
  private String padding = "";

  /** Long keys make large nodes, which come one by one and share no page. */
  @ParameterizedTest
  @CsvSource({"64, 0, true", "3000, 0, true", "3000, 600, true", "3000, 600, false"})
  void whatWasReadOutlastsSplitsAndJoins(int size, int keyPadding, boolean isAway) {
    padding = " ".repeat(keyPadding);
    Random random = new Random(size + keyPadding);
    add(IntStream.range(0, size).map(i -> i * SPACING));
    int from = (size - 64) / 2 * SPACING;
    int to = from + 64 * SPACING;
    Keelson laptop = connectLaptop();
    try {
      laptop.read(view -> view.get(stamp).number() + list(view, from, to).size());
      for (int round = 0; round < 4; round++) {
        if (isAway) {
          laptop.close();
        }
        if (round < 2) {
          add(random.ints(round == 0 ? 100 : 4000, from, to));
        } else {
          remove(keys.stream().filter(_ -> random.nextInt(10) > 0).toList());
        }
        Stamp last = nextStamp();
        laptop = isAway ? connectLaptop() : laptop;
        assertThat(list(viewWith(last, laptop), from, to))
            .containsExactlyElementsOf(keys.subSet(from, to));
      }
    } finally {
      laptop.close();
    }
  }

  @ParameterizedTest
  @CsvSource({"64, 0, false", "2000, 150, true", "2000, 150, false", "6000, 600, true"})
  void whatAnOlderSnapshotReadsOutlastsEarlierSplits(int size, int keyPadding, boolean knowsRoot) {
    padding = " ".repeat(keyPadding);
    add(IntStream.range(0, size).map(i -> i * SPACING));
    int from = (size - 64) / 2 * SPACING;
    int to = from + 64 * SPACING;
    try (Keelson laptop = connectLaptop()) {
      laptop.read(view -> view.get(stamp).number() + (knowsRoot ? list(view, 0, 1).size() : 0));
      try (ObjectSnapshot report = laptop.snapshot()) {
        add(new Random(size).ints(4000, from, to));
        viewWith(nextStamp(), laptop);
        assertThat(list(report, from, to)).hasSize(64);
      }
      assertThat(list(viewWith(nextStamp(), laptop), from, to))
          .containsExactlyElementsOf(keys.subSet(from, to));
    }
  }

  @Test
  void aSumThatWasReadOutlastsBeingSpread() {
    Sum sum = colleague.update(ObjectTransaction::createSum);
    try (Keelson laptop = connectLaptop();
        Keelson third = Keelson.of(DATABASE.connect())) {
      laptop.read(view -> view.get(stamp).number() + sum.get(view));
      ShipModel.spread(sum, colleague, third);
      colleague.write(tx -> sum.add(tx, 7));
      assertThat(sum.get(viewWith(nextStamp(), laptop))).isEqualTo(7);
    }
  }

  @Test
  void aSplitFarFromWhatWasReadIsNotFetched() {
    padding = " ".repeat(600);
    add(IntStream.range(0, 2000).map(i -> i * SPACING));
    int far = 1900 * SPACING;
    try (Keelson laptop = connectLaptop()) {
      laptop.read(view -> view.get(stamp).number() + list(view, 0, SPACING).size());
      add(IntStream.range(far, far + 200));
      ObjectView view = viewWith(nextStamp(), laptop);
      assertThat(list(view, 0, SPACING)).containsExactly(0);
      assertThatThrownBy(() -> index.get(view, key(far + 100)))
          .isInstanceOf(UnavailableException.class);
    }
  }

  @Test
  void aGrowingIndexPushesOutNothingThatWasRead() {
    record Part(String text) {}
    padding = " ".repeat(100);
    List<Ref<Part>> zone =
        colleague.update(
            tx -> Stream.generate(() -> tx.create(new Part("p".repeat(500)))).limit(200).toList());
    add(IntStream.range(0, 1000));
    try (Keelson laptop = Keelson.connect(options().withCacheBytes(2 << 20))) {
      laptop.read(view -> view.get(stamp).number() + view.getAll(zone).size());
      laptop.read(view -> list(view, 999, 1000));
      Ref<Stamp> note = laptop.update(tx -> tx.createApart(new Stamp(0)));
      for (int from = 1000; from < 50_000; from += 1000) {
        add(IntStream.range(from, from + 1000));
        laptop.write(tx -> tx.put(note, new Stamp(keys.size())));
      }
      assertThat(viewWith(nextStamp(), laptop).getAll(zone)).hasSameSizeAs(zone);

      List<Ref<Part>> nextZone =
          colleague.update(
              tx ->
                  Stream.generate(() -> tx.create(new Part("q".repeat(500)))).limit(2000).toList());
      laptop.read(view -> view.getAll(nextZone));
      assertThat(viewWith(nextStamp(), laptop).getAll(zone)).hasSameSizeAs(zone);
      assertThat(laptop.offline().getAll(nextZone)).hasSameSizeAs(nextZone);
    }
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void newNodesMayTakeAllFreeRoomAndGiveItBackFirst(boolean restarts) {
    record Part(String text) {}
    padding = " ".repeat(145);
    List<Ref<Part>> parts =
        colleague.update(
            tx -> Stream.generate(() -> tx.create(new Part("p".repeat(500)))).limit(4500).toList());
    add(IntStream.range(0, 200).map(i -> 100 * i));
    ClientOptions options = options().withCacheBytes(4 << 20);
    Keelson laptop = Keelson.connect(options);
    try {
      laptop.read(view -> view.getAll(parts.subList(0, 200)));
      laptop.read(view -> view.get(stamp).number() + list(view, 0, 20_000).size());
      add(IntStream.range(0, 10_000).map(i -> 2 * i + 1));
      assertThat(list(viewWith(nextStamp(), laptop), 0, 20_000)).isEqualTo(List.copyOf(keys));

      if (restarts) {
        laptop.close();
        laptop = Keelson.connect(options);
      }
      laptop.read(view -> view.getAll(parts.subList(200, parts.size())));
      assertThat(viewWith(nextStamp(), laptop).getAll(parts)).hasSameSizeAs(parts);
    } finally {
      laptop.close();
    }
  }

  @Test
  void aQueueThatStaysShortIsFollowedLongAfterItsNodesHaveAddedUpToTheShare() {
    padding = " ".repeat(200);
    add(IntStream.range(0, 200));
    try (Keelson laptop = Keelson.connect(options().withCacheBytes(8 << 20))) {
      laptop.read(view -> view.get(stamp).number() + list(view, 0, 200).size());
      Ref<Stamp> note = laptop.update(tx -> tx.createApart(new Stamp(0)));
      for (int from = 200; from < 6000; from += 200) {
        add(IntStream.range(from, from + 200));
        remove(List.copyOf(keys.headSet(from)));
        Stamp last = nextStamp();
        laptop.write(tx -> tx.put(note, last)); // Has the cache catch up at once.
        assertThat(list(viewWith(last, laptop), 0, 6000)).containsExactlyElementsOf(keys);
      }
    }
  }

  private Keelson connectLaptop() {
    return Keelson.connect(options());
  }

  private ClientOptions options() {
    return DATABASE.options().withCacheBytes(256 << 20).withCacheFile(folder.resolve("cache"));
  }

  private Stamp nextStamp() {
    return colleague.update(tx -> tx.modify(stamp, was -> new Stamp(was.number() + 1)));
  }

  /** The first offline view that has the colleague's commits up to this stamp. */
  private ObjectView viewWith(Stamp last, Keelson laptop) {
    while (true) {
      ObjectView view = laptop.offline();
      if (view.get(stamp).equals(last)) {
        return view;
      }
      LockSupport.parkNanos(10_000_000);
    }
  }

  private void add(IntStream added) {
    Map<String, Ref<Stamp>> entries = new HashMap<>();
    added.forEach(
        number -> {
          keys.add(number);
          entries.put(key(number), stamp);
        });
    colleague.write(tx -> index.putAll(tx, entries));
  }

  private void remove(List<Integer> removed) {
    removed.forEach(keys::remove);
    colleague.write(tx -> removed.forEach(number -> index.remove(tx, key(number))));
  }

  private List<Integer> list(ObjectView view, int from, int to) {
    return index
        .range(view, key(from), key(to))
        .map(entry -> Integer.valueOf(entry.getKey().strip()))
        .toList();
  }

  private String key(int number) {
    return "%09d%s".formatted(number, padding);
  }
}
