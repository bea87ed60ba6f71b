package dev.keelson.client.internal.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.Database;
import dev.keelson.client.Snapshot;
import dev.keelson.protocol.Ids;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A laptop and a colleague work at random. The model is the list of objects that the laptop has
 * read, prefetched or written, and the number of its last commit. One offline view must have them
 * all, as of one commit that is no earlier.
 */
class OfflineModelTest extends LaptopTest {
  private final List<Long> all = new ArrayList<>();
  private final List<Long> used = new ArrayList<>();
  private Random random;
  private Database laptop;
  private long lastOwnCommit;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void whatWasReadPrefetchedOrWrittenIsInOneOfflineView(int seed) {
    random = new Random(seed);
    for (int page = 100; page < 140; page++) {
      for (int slot = 0; slot < 5; slot++) {
        all.add(Ids.of(page, slot));
        change(someLength(), all.getLast());
      }
    }
    laptop = cluster.connect(options());
    for (int step = 0; step < 150; step++) {
      cluster.model.pushesValues = random.nextBoolean();
      long before = lastOwnCommit;
      step();
      if (lastOwnCommit > before) {
        assertThat(afterCrash(file(), view -> showsCommitFrom(lastOwnCommit, view, shuffled())))
            .as("a crash after step %d", step)
            .isTrue();
      }
      assertThat(showsCommitFrom(lastOwnCommit, laptop.offline(), shuffled()))
          .as("step %d", step)
          .isTrue();
    }
    passTimeUntil(() -> showsThePresent(laptop.offline(), shuffled()));
    passTimeUntil(() -> afterCrash(file(), view -> showsThePresent(view, shuffled())));
  }

  private void step() {
    long[] ids = some();
    switch (random.nextInt(20)) {
      case 0, 1 -> laptop.read(view -> view.get(use(ids[0])[0]));
      case 2, 3 -> prefetchWhileTheyChange(ids);
      case 4, 5 -> create();
      case 6 -> overwrite(ids[0]);
      case 7 -> delete(ids[0]);
      case 8 -> readThroughOldSnapshot(ids);
      case 9 -> cutAndComeBack();
      case 10 -> restart();
      case 11 -> laptop.read(view -> view.roots());
      default -> change(someLength(), ids);
    }
  }

  private void prefetchWhileTheyChange(long[] ids) {
    boolean[] changed = {false};
    laptop.read(
        view -> {
          if (!changed[0]) {
            changed[0] = true;
            change(someLength(), ids[0]);
          }
          view.prefetch(use(ids));
          return true;
        });
  }

  private void create() {
    byte[] value = new byte[someLength()];
    boolean apart = random.nextBoolean();
    long[] id = {0};
    lastOwnCommit = laptop.write(tx -> id[0] = apart ? tx.createApart(value) : tx.create(value));
    all.add(use(id)[0]);
  }

  private void overwrite(long id) {
    change(someLength(), id);
    laptop.read(view -> view.roots());
    byte[] value = new byte[someLength()];
    lastOwnCommit = laptop.write(tx -> tx.put(use(id)[0], value));
  }

  private void delete(long id) {
    cluster.commit(Collections.singletonMap(id, null));
  }

  /** The gateway no longer remembers the changes since the snapshot, so it tracks nothing. */
  private void readThroughOldSnapshot(long[] ids) {
    try (Snapshot old = laptop.snapshot()) {
      change(someLength(), ids[0]);
      laptop.read(view -> view.roots());
      cluster.model.tracks = false;
      old.getMany(use(ids));
      cluster.model.tracks = true;
    }
    passTimeUntil(() -> showsThePresent(laptop.offline(), shuffled()));
  }

  private void cutAndComeBack() {
    cutOff(laptop);
    change(someLength(), some());
    assertThat(showsCommitFrom(lastOwnCommit, laptop.offline(), shuffled())).isTrue();
    cluster.clearRules();
    passTimeUntil(() -> showsThePresent(laptop.offline(), shuffled()) && laptop.isOnline());
  }

  private void restart() {
    laptop.close();
    assertThat(
            used.isEmpty()
                || afterCrash(file(), view -> showsCommitFrom(lastOwnCommit, view, shuffled())))
        .isTrue();
    change(someLength(), some());
    laptop = cluster.connect(options());
  }

  private long[] use(long... ids) {
    Arrays.stream(ids).filter(id -> !used.contains(id)).forEach(used::add);
    return ids;
  }

  private long[] some() {
    return LongStream.generate(() -> all.get(random.nextInt(all.size()))).limit(6).toArray();
  }

  private int someLength() {
    return new int[] {20, 2000, LARGE}[random.nextInt(3)];
  }

  /** The order of reading must not matter. Drawing it leaves the seeded steps alone. */
  private long[] shuffled() {
    List<Long> order = new ArrayList<>(used);
    Collections.shuffle(order, new Random(cluster.model.number));
    return order.stream().mapToLong(id -> id).toArray();
  }
}
