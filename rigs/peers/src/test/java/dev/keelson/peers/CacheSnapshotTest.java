package dev.keelson.peers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.bench.ship.Footprint;
import dev.keelson.bench.ship.Ship;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CacheSnapshotTest {
  private static final Ship SHIP = Ship.of(1, 10_000, 40, 1, 40, 0);

  private final AssemblyCache cache = new AssemblyCache(SHIP, 2 * SHIP.assemblyBytes());

  @Test
  void theCacheGetsNothingUntilItIsKept() {
    CacheSnapshot snapshot = snapshot(5);
    snapshot.fetched(5, 3, 0, new byte[] {1});
    assertThat(snapshot(5).versions()[0]).isNegative();
    snapshot.keep();
    assertThat(snapshot(5).versions()).containsExactly(3);
  }

  @Test
  void aCacheSnapshotDoesNotChangeUnderItsReader() {
    fill(5, 3, 1);
    CacheSnapshot reader = snapshot(5);
    fill(5, 4, 2);
    reader.keep();
    assertThat(firstByte(reader, 5)).isEqualTo(1);
    assertThat(firstByte(snapshot(5), 5)).isEqualTo(2);
  }

  @Test
  void ownWritesAreCachedOnlyIfNoOthersCameBetween() {
    fill(5, 3, 1);
    fill(6, 3, 1);
    CacheSnapshot writer = snapshot(6, 5);
    writer.write(Ship.object(5, 0), new byte[] {2});
    writer.write(Ship.object(6, 0), new byte[] {2});
    writer.committed(5, 4);
    writer.committed(6, 5);
    writer.keep();
    assertThat(snapshot(5, 6).versions()).containsExactly(4, 3);
  }

  @Test
  void theLeastRecentlyUsedGoes() {
    fill(5, 0, 1);
    fill(6, 0, 1);
    snapshot(5);
    fill(7, 0, 1);
    assertThat(IntStream.of(snapshot(5, 6, 7).versions()).mapToObj(version -> version == 0))
        .containsExactly(true, false, true);
  }

  private void fill(int assembly, int version, int value) {
    CacheSnapshot snapshot = snapshot(assembly);
    snapshot.fetched(assembly, version, 0, new byte[] {(byte) value});
    snapshot.keep();
  }

  private CacheSnapshot snapshot(int... assemblies) {
    var footprint = new Footprint();
    IntStream.of(assemblies).forEach(assembly -> footprint.add(assembly, 1));
    return new CacheSnapshot(cache, footprint, SHIP);
  }

  private static int firstByte(CacheSnapshot snapshot, int assembly) {
    byte[] into = new byte[1];
    snapshot.read(Ship.object(assembly, 0), into);
    return into[0];
  }
}
