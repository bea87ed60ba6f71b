package dev.keelson.peers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.bench.ship.Footprint;
import dev.keelson.bench.ship.Ship;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PictureTest {
  private static final Ship SHIP = Ship.of(1, 10_000, 40, 1, 40, 0);

  private final AssemblyCache cache = new AssemblyCache(SHIP, 2 * SHIP.assemblyBytes());

  @Test
  void theCacheGetsNothingUntilItIsKept() {
    Picture picture = picture(5);
    picture.fetched(5, 3, 0, new byte[] {1});
    assertThat(picture(5).versions()[0]).isNegative();
    picture.keep();
    assertThat(picture(5).versions()).containsExactly(3);
  }

  @Test
  void aPictureDoesNotChangeUnderItsReader() {
    fill(5, 3, 1);
    Picture reader = picture(5);
    fill(5, 4, 2);
    reader.keep();
    assertThat(firstByte(reader, 5)).isEqualTo(1);
    assertThat(firstByte(picture(5), 5)).isEqualTo(2);
  }

  @Test
  void ownWritesAreCachedOnlyIfNoOthersCameBetween() {
    fill(5, 3, 1);
    fill(6, 3, 1);
    Picture writer = picture(6, 5);
    writer.write(Ship.object(5, 0), new byte[] {2});
    writer.write(Ship.object(6, 0), new byte[] {2});
    writer.committed(5, 4);
    writer.committed(6, 5);
    writer.keep();
    assertThat(picture(5, 6).versions()).containsExactly(4, 3);
  }

  @Test
  void theLeastRecentlyUsedGoes() {
    fill(5, 0, 1);
    fill(6, 0, 1);
    picture(5);
    fill(7, 0, 1);
    assertThat(IntStream.of(picture(5, 6, 7).versions()).mapToObj(version -> version == 0))
        .containsExactly(true, false, true);
  }

  private void fill(int assembly, int version, int value) {
    Picture picture = picture(assembly);
    picture.fetched(assembly, version, 0, new byte[] {(byte) value});
    picture.keep();
  }

  private Picture picture(int... assemblies) {
    var footprint = new Footprint();
    IntStream.of(assemblies).forEach(assembly -> footprint.add(assembly, 1));
    return new Picture(cache, footprint, SHIP);
  }

  private static int firstByte(Picture picture, int assembly) {
    byte[] into = new byte[1];
    picture.read(Ship.object(assembly, 0), into);
    return into[0];
  }
}
