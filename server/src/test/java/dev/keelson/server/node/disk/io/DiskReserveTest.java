package dev.keelson.server.node.disk.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskReserveTest {
  private static final long WANTED = 6 << 20;
  private static final long PLENTY = 1L << 40;
  private static final int CALLS_A_MINUTE = 240;

  @TempDir Path folder;
  private DiskReserve reserve;

  @BeforeEach
  void fill() throws IOException {
    reserve = new DiskReserve(folder);
    for (int step = 0; step < 10; step++) {
      reserve.keep(Space.reserveFileFor(WANTED / 2, PLENTY, PLENTY), PLENTY);
    }
  }

  @Test
  void roomForTwoTablesIsHeldUntilWorkWaitsForIt() throws IOException {
    for (int call = 0; call < CALLS_A_MINUTE; call++) {
      reserve.keep(WANTED, -1);
    }
    assertThat(folder.resolve("reserve")).hasSize(WANTED);
    giveWayUndisturbed(WANTED, 10);
    reserve.keep(WANTED, -1);
    assertThat(folder.resolve("reserve")).isEmptyFile();
  }

  @Test
  void aProgramThatTakesWhatComesFreeGetsLittleOfIt() throws IOException {
    for (int call = 0; call < 10 * CALLS_A_MINUTE; call++) {
      reserve.giveWay(reserve.bytes());
    }
    assertThat(reserve.bytes()).isGreaterThan(WANTED / 2);
    giveWayUndisturbed(reserve.bytes(), DiskReserve.PATIENCE_CALLS + 11);
    assertThat(folder.resolve("reserve")).isEmptyFile();
  }

  @Test
  void itShrinksWithTheTablesAndNearTheLimit() throws IOException {
    reserve = new DiskReserve(folder);
    reserve.keep(Space.reserveFileFor(1 << 20, PLENTY, PLENTY), 0);
    assertThat(folder.resolve("reserve")).hasSize(2 << 20);
    reserve.keep(Space.reserveFileFor(1 << 20, 40 << 20, -1), 0);
    assertThat(folder.resolve("reserve")).hasSize(1 << 20);
  }

  @Test
  void itNeverHoldsTheRoomThatTheLogNeeds() {
    long total = 200 << 20;
    long table = 30 << 20;
    long held = Space.reserveFileFor(table, total, PLENTY);
    Space filled = Space.of(0, total / 10 + table / 2, total, PLENTY, table, held, 0);
    assertThat(filled.roomBytes()).isZero();
    assertThat(filled.forMerging(held, total, false).freeBytes()).isLessThan(filled.freeBytes());
    assertThat(filled.forMerging(0, total, false)).isEqualTo(filled);
  }

  @Test
  void aStartOnACrammedDiskGetsTheLittleThatItNeeds() throws IOException {
    long left = DiskReserve.lendTo(folder, () -> writeOnceFreed(100_000));
    assertThat(left).isBetween(WANTED - (1 << 20), WANTED - 100_000);
  }

  @Test
  void aStartThatNoRoomHelpsLeavesMostOfIt() throws IOException {
    assertThatThrownBy(() -> DiskReserve.lendTo(folder, () -> writeOnceFreed(Long.MAX_VALUE)))
        .hasMessageContaining("quota exceeded");
    assertThat(Files.size(folder.resolve("reserve"))).isGreaterThan(WANTED / 2);
  }

  private long writeOnceFreed(long bytes) throws IOException {
    long left = Files.size(folder.resolve("reserve"));
    if (WANTED - left < bytes) {
      throw new IOException("Disk quota exceeded");
    }
    return left;
  }

  private void giveWayUndisturbed(long ours, int calls) throws IOException {
    for (int call = 0; call < calls; call++) {
      reserve.giveWay(ours);
    }
  }
}
