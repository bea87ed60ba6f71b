package dev.keelson.server.node.disk.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.server.host.Checkpoint;
import dev.keelson.server.host.ObjectVisitor;
import dev.keelson.server.host.PageLookup;
import dev.keelson.server.node.disk.io.DiskReads;
import dev.keelson.server.node.disk.wal.LogPosition;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Reads of single pages, from a store whose indexes are many times their cache. */
class PageReadTest {
  private static final StoreLimits LIMITS = new StoreLimits(384 << 10, 1 << 20, 64);

  /** A version. Its value is a function of these. */
  private record Row(long number, int length) {}

  @TempDir Path folder;
  private final SplittableRandom random = new SplittableRandom(3);
  private final NavigableMap<Long, Row> model = new TreeMap<>();
  private ObjectStore store;

  @BeforeEach
  void create() throws IOException {
    ObjectStore.create(folder);
    store = ObjectStore.open(new DiskReads(), folder, LIMITS);
  }

  @AfterEach
  void close() {
    store.close();
  }

  @Test
  void everyLookupFindsWhatTheModelHas() throws Exception {
    shrinkCache();
    for (int round = 1; round <= 12; round++) {
      NavigableMap<Long, Row> rows = new TreeMap<>();
      for (int i = random.nextInt(1 << round); i >= 0; i--) {
        // Stretches of like pages make long entries, and large values many blocks in a page.
        long id = random.nextLong(Run.firstIdOf(2));
        int length = random.nextInt(8) == 0 ? ObjectVisitor.DELETED : random.nextInt(40);
        for (int page = random.nextInt(50) == 0 ? random.nextInt(300) : 0; page >= 0; page--) {
          rows.put(id + Ids.of(page, 0), new Row(round, length));
        }
        for (int slot = random.nextInt(40) == 0 ? random.nextInt(6) : 0; slot > 0; slot--) {
          rows.put(
              id + 2L * slot, new Row(round, Limits.SMALL_OBJECT_BYTES + random.nextInt(-2, 3)));
        }
      }
      write(rows);
    }
    StoreSnapshot snapshot = store.snapshot();
    for (int trial = 0; trial < 20_000; trial++) {
      long page = random.nextLong(2L * Run.EXTENT_PAGES + 300);
      long slots = random.nextBoolean() ? Ids.ALL_SLOTS : random.nextLong() | 1;
      long since = random.nextBoolean() ? 0 : random.nextInt(12);
      Lookup lookup = new Lookup(page, slots, since, random.nextBoolean());
      if (random.nextBoolean()) {
        snapshot.tryRead(List.of(lookup));
      }
      if (lookup.missing != 0) {
        snapshot.read(lookup);
      }
      Map<Long, Row> expected = new TreeMap<>(model.subMap(Ids.of(page, 0), Ids.of(page + 1, 0)));
      expected.keySet().removeIf(id -> (slots & Ids.bit(id)) == 0);
      expected.values().removeIf(row -> row.number <= since);
      assertThat(lookup.rows).isEqualTo(expected);
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aColdMissReadsOnePartOfAnIndexAndOneBlock() throws Exception {
    int pages = 24 * Run.EXTENT_PAGES;
    NavigableMap<Long, Row> rows = new TreeMap<>();
    for (long page = 0; page < pages; page++) {
      rows.put(Ids.of(page, 0), new Row(1, random.nextInt(20)));
    }
    write(rows);
    for (int round = 2; round <= 10; round++) {
      rows.clear();
      for (int change = 0; change < pages / 25; change++) {
        rows.put(Ids.of(random.nextInt(pages), 0), new Row(round, random.nextInt(20)));
      }
      write(rows);
    }
    StoreSnapshot snapshot = store.snapshot();
    int misses = 1000;
    ThreadWork start = ThreadWork.soFar();
    for (int miss = 0; miss < misses; miss++) {
      snapshot.read(new Lookup(random.nextInt(pages), 1, 0, false));
    }
    ThreadWork work = ThreadWork.soFar().since(start);
    assertThat(work.reads()).isLessThan(misses * 21L / 10);
    assertThat(work.readBytes()).isLessThan(misses * 2000L);
  }

  @Test
  void theIndexOfScatteredChangesTakesUnderTwelveBytesForEach() throws Exception {
    NavigableMap<Long, Row> rows = new TreeMap<>();
    while (rows.size() < 1200) {
      rows.put(random.nextLong(Run.firstIdOf(1)), new Row(random.nextInt(1, 1 << 18), 400));
    }
    write(rows);

    assertThat(store.snapshot().stack(0).getFirst().index().heapBytes())
        .isLessThan(12L * rows.size());
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aPageIsReadWithoutTheLargeValuesThatItWithholds() throws Exception {
    NavigableMap<Long, Row> rows = new TreeMap<>();
    for (int slot = 0; slot < Ids.SLOTS; slot++) {
      rows.put(Ids.of(1, slot), new Row(1, slot % 2 == 0 ? 10 : 100_000));
    }
    write(rows);
    StoreSnapshot snapshot = store.snapshot();
    snapshot.read(new Lookup(1, 1, 0, true)); // Loads the classes.

    Lookup lookup = new Lookup(1, Ids.ALL_SLOTS, 0, true);
    ThreadWork start = ThreadWork.soFar();
    snapshot.read(lookup);
    assertThat(ThreadWork.soFar().since(start).readBytes()).isLessThan(50_000);
    assertThat(lookup.rows).isEqualTo(rows);
  }

  @Test
  void damageToAPartOfAnIndexIsNeverServed() throws Exception {
    shrinkCache();
    NavigableMap<Long, Row> rows = new TreeMap<>();
    for (long page = 0; page < 4 * Run.EXTENT_PAGES; page++) {
      rows.put(Ids.of(page, 0), new Row(1, random.nextInt(20)));
    }
    write(rows);
    Place last = store.snapshot().stack(3).getFirst().place();
    try (var file = new RandomAccessFile(folder.resolve("table-" + last.table()).toFile(), "rw")) {
      file.seek(last.indexOffset() + 1);
      file.write(100);
    }
    assertThatThrownBy(() -> store.snapshot().read(new Lookup(3L * Run.EXTENT_PAGES, 1, 0, false)))
        .hasMessageContaining("the checksum is wrong");
  }

  /** For stores of a few extents. */
  private void shrinkCache() throws IOException {
    store.close();
    store = ObjectStore.open(new DiskReads(), folder, new StoreLimits(128 << 10, 1 << 20, 64));
  }

  private void write(NavigableMap<Long, Row> rows) throws Exception {
    Checkpoint.Contents contents =
        visitor ->
            rows.forEach(
                (id, row) -> visitor.visit(id, row.number, valueOf(id, row), 0, row.length));
    store.store(new Checkpoint(() -> new byte[0], List.of(), contents), LogPosition.START);
    model.putAll(rows);
  }

  private static byte[] valueOf(long id, Row row) {
    byte[] value = new byte[Math.max(0, row.length)];
    new SplittableRandom(id * 31 + row.number).nextBytes(value);
    return value;
  }

  private static final class Lookup implements PageLookup {
    final Map<Long, Row> rows = new TreeMap<>();
    private final long page;
    private final long since;
    private final boolean withholds;
    private long missing;

    Lookup(long page, long slots, long since, boolean withholds) {
      this.page = page;
      this.since = since;
      this.withholds = withholds;
      missing = slots;
    }

    @Override
    public long page() {
      return page;
    }

    @Override
    public long missing() {
      return missing;
    }

    @Override
    public long since() {
      return since;
    }

    @Override
    public boolean takesWithoutValue(long id, long number, int length) {
      return withholds && take(id, new Row(number, length));
    }

    @Override
    public boolean visit(long id, long number, byte[] bytes, int offset, int length) {
      Row row = new Row(number, length);
      byte[] value = valueOf(id, row);
      if (!Arrays.equals(value, 0, value.length, bytes, offset, offset + value.length)) {
        throw new AssertionError("Object " + id + " has the wrong value");
      }
      return take(id, row);
    }

    @Override
    public void giveUp() {}

    private boolean take(long id, Row row) {
      if ((missing & Ids.bit(id)) == 0) {
        throw new AssertionError("Object " + id + " was not asked for, or was shown twice");
      } else if (row.number > since) {
        rows.put(id, row);
      }
      missing &= ~Ids.bit(id);
      return true;
    }
  }
}
