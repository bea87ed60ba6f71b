package dev.keelson.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.ClientStats;
import dev.keelson.client.Decoder;
import dev.keelson.client.Snapshot;
import dev.keelson.server.host.Tuning;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Conditions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A workstation's cache does not decode, fetch or save the same thing again and again. */
final class CacheCostsTest {
  private static final int CACHE_BYTES = 2 << 20;
  private static final int SMALL_BYTES = 60;

  private static final class DecodedAgain extends RuntimeException {
    DecodedAgain(int decodes) {
      super("One unchanged object was decoded " + decodes + " times");
    }
  }

  private static final class FetchedAgain extends RuntimeException {
    FetchedAgain(long bytes) {
      super(bytes + " bytes came for each object of " + SMALL_BYTES);
    }
  }

  private static final class SavesGrow extends RuntimeException {
    SavesGrow(long early, long late) {
      super("An early commit wrote " + early + " bytes to the file, and a late one " + late);
    }
  }

  /** Its value takes a quarter of the cache. */
  private static final class LargeValues implements Decoder<Integer> {
    int decodes;

    @Override
    public Integer decode(byte[] bytes) {
      decodes++;
      return bytes.length;
    }

    @Override
    public long heapBytes(Integer value) {
      return CACHE_BYTES / 4;
    }
  }

  private final Scene scene = new Scene(3, Conditions.CALM, Tuning.forHeap(1 << 30));
  private final User colleague = scene.connect(scene.leader());

  @Test
  void aHotValueStaysDecodedWhileTheCacheHasRoom() {
    assertThat(decodesOfAHotValueAfter(0)).isLessThanOrEqualTo(5);
  }

  @Test
  void aHotValueStaysDecodedInAFullCache() {
    int decodes = decodesOfAHotValueAfter(2 * CACHE_BYTES);

    if (decodes > 5) {
      throw new DecodedAgain(decodes);
    }
  }

  @Test
  void aSnapshotFetchesChangedObjectsOnceIntoARoomyCache() {
    assertThat(bytesForEachChangedObject(64 << 20)).isLessThan(5 * SMALL_BYTES);
  }

  /** The new versions fit these caches, and the old ones do not fit their share. */
  @Test
  void aSnapshotFetchesChangedObjectsOnceIntoASmallCache() {
    for (long cacheBytes : new long[] {500_000, 400_000, 300_000}) {
      long bytes = bytesForEachChangedObject(cacheBytes);
      if (bytes >= 5 * SMALL_BYTES) {
        throw new FetchedAgain(bytes);
      }
    }
  }

  /** The old versions exceed both their share of the cache and what a view holds itself. */
  @ParameterizedTest
  @CsvSource({
    "20000, 500, 32, false",
    "20000, 500, 32, true",
    "2500, 4000, 32, true",
    "400, 30000, 32, true",
    "20000, 500, 2, false"
  })
  void aSnapshotFetchesALargeBatchOfChangedObjectsAboutOnce(
      int count, int bytes, int cacheMebibytes, boolean prefetches) {
    long[] ids = create(count, 1);
    fillWithNoise(ids, bytes, 1);
    User user =
        scene.connect(
            scene.leader(), options -> options.withCacheBytes((long) cacheMebibytes << 20));
    Snapshot snapshot = user.call(db -> db.snapshot());
    fillWithNoise(ids, bytes, 2);
    user.call(db -> db.read(view -> view.getMany(ids)));
    ClientStats before = user.call(db -> db.stats());

    List<byte[]> values =
        user.call(
            _ -> {
              if (prefetches) {
                snapshot.prefetch(ids);
                return LongStream.of(ids).mapToObj(snapshot::get).toList();
              }
              return snapshot.getMany(ids);
            });

    for (int i = 0; i < ids.length; i++) {
      assertThat(Arrays.equals(values.get(i), noise(ids[i], bytes, 1))).isTrue();
    }
    ClientStats after = user.call(db -> db.stats());
    assertThat(after.bytesReceived() - before.bytesReceived()).isLessThan(2L * count * bytes);
    assertThat(after.fetchWaits() - before.fetchWaits()).isLessThan(500);
  }

  private void fillWithNoise(long[] ids, int bytes, int seed) {
    colleague.call(
        db -> db.write(tx -> LongStream.of(ids).forEach(id -> tx.put(id, noise(id, bytes, seed)))));
  }

  private static byte[] noise(long id, int bytes, int seed) {
    byte[] value = new byte[bytes];
    new SplittableRandom(3 * id + seed).nextBytes(value);
    return value;
  }

  /** Each commit replaces all objects by new ones, so the database stays the same size. */
  @Test
  void equalCommitsWriteAboutAsMuchToTheCacheFile(@TempDir Path folder) throws IOException {
    Path file = folder.resolve("cache");
    User user =
        scene.connect(
            scene.leader(), options -> options.withCacheBytes(256 << 20).withCacheFile(file));
    long[] written = new long[60];
    long[] ids = {};
    for (int round = 0; round < written.length; round++) {
      long before = Files.size(file);
      ids = replace(user, ids);
      written[round] = Files.size(file) - before;
    }

    long early = median(Arrays.copyOfRange(written, 1, 4));
    long late = median(Arrays.copyOfRange(written, written.length - 3, written.length));
    assertThat(early).isPositive();
    if (late > 2 * early) {
      throw new SavesGrow(early, late);
    }
  }

  private int decodesOfAHotValueAfter(int passingBytes) {
    long hot = colleague.create(1)[0];
    long[] others = create(passingBytes / 1000, 1000);
    User user = scene.connect(scene.leader(), options -> options.withCacheBytes(CACHE_BYTES));
    LargeValues decoder = new LargeValues();
    return user.call(
        db -> {
          LongStream.of(others).forEach(id -> db.read(view -> view.get(id)));
          for (int i = 0; i < 200; i++) {
            assertThat(db.<Integer>read(view -> view.get(hot, decoder))).isEqualTo(1);
          }
          return decoder.decodes;
        });
  }

  /** The cache has the new versions by the time that the snapshot asks for the old ones. */
  private long bytesForEachChangedObject(long cacheBytes) {
    long[] ids = create(2000, SMALL_BYTES);
    User user = scene.connect(scene.leader(), options -> options.withCacheBytes(cacheBytes));
    Snapshot snapshot = user.call(db -> db.snapshot());
    byte[] changed = new byte[SMALL_BYTES];
    changed[0] = 1;
    colleague.call(db -> db.write(tx -> LongStream.of(ids).forEach(id -> tx.put(id, changed))));
    return user.call(
        db -> {
          try (snapshot) {
            db.read(view -> view.getMany(ids));
            long before = db.stats().bytesReceived();
            assertThat(snapshot.getMany(ids))
                .hasSize(ids.length)
                .containsOnly(new byte[SMALL_BYTES]);
            return (db.stats().bytesReceived() - before) / ids.length;
          }
        });
  }

  /** Creates objects in clusters of eight. */
  private long[] create(int count, int bytes) {
    long[] ids = new long[count];
    colleague.call(
        db ->
            db.write(
                tx ->
                    Arrays.setAll(
                        ids,
                        i ->
                            i % 8 == 0
                                ? tx.createApart(new byte[bytes])
                                : tx.create(new byte[bytes], ids[i - 1]))));
    return ids;
  }

  private static long[] replace(User user, long[] old) {
    return user.call(
        db ->
            db.update(
                tx -> {
                  LongStream.of(old).forEach(tx::delete);
                  return LongStream.range(0, 1200).map(_ -> tx.createApart(new byte[16])).toArray();
                }));
  }

  private static long median(long[] values) {
    return LongStream.of(values).sorted().toArray()[values.length / 2];
  }
}
