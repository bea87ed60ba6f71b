package dev.keelson.server.node.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.server.host.DiskSpace;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LostCapacityTest {
  private static final long MARGIN = 50;

  private final LostCapacity lost = new LostCapacity();

  @ParameterizedTest
  @CsvSource({"other, OVERFULL", "log/spares, FULL"})
  @Timeout(120)
  void aFolderJustPastItsLimitIsOverfullUnlessItsOwnLogTookItThere(
      String file, DiskSpace.State state, @TempDir Path folder) throws Exception {
    long limit = 64 << 20;
    var settings = new Disk.Settings(folder, 1, 0, limit, HistoryLimits.DEFAULT);
    try (Disk disk = Disk.open(settings, _ -> {}, _ -> {});
        var other = new RandomAccessFile(folder.resolve(file).toFile(), "rw")) {
      other.setLength(limit);
      while (!disk.space().isFull()) {
        Thread.sleep(10);
      }
      assertThat(disk.space().state()).isEqualTo(state);
    }
  }

  @Test
  void aProgramThatFillsTheDiskFasterThanTheDataIsToBlame() {
    for (int step = 0; step <= 100; step++) {
      lost.onMeasured(1000 - 4 * step, 500 + step);
    }
    assertThat(lost.adjust(DiskSpace.FULL, MARGIN)).isEqualTo(DiskSpace.OVERFULL);
    assertThat(lost.adjust(DiskSpace.ENOUGH, MARGIN)).isEqualTo(DiskSpace.ENOUGH);
    assertThat(lost.adjust(DiskSpace.CRAMMED, MARGIN)).isEqualTo(DiskSpace.CRAMMED);
  }

  @Test
  void dataThatOutgrowsWhatOthersLeftStopsGrowth() {
    lost.onMeasured(1000, 100);
    lost.onMeasured(700, 100);
    lost.onMeasured(700, 701);
    assertThat(lost.adjust(DiskSpace.FULL, MARGIN)).isEqualTo(DiskSpace.FULL);
  }

  @Test
  void deletedDataThatABaselineKeepsIsNotHeldAgainstOthers() {
    lost.onMeasured(1000, 1001);
    lost.onMeasured(1000, 100);
    assertThat(lost.adjust(DiskSpace.FULL, MARGIN)).isEqualTo(DiskSpace.FULL);
  }

  @Test
  void roomThatWasGivenBackIsNotHeldAgainstOthers() {
    lost.onMeasured(1000, 990);
    lost.onMeasured(500, 990);
    lost.onMeasured(1000, 1001);
    assertThat(lost.adjust(DiskSpace.FULL, MARGIN)).isEqualTo(DiskSpace.FULL);
  }
}
