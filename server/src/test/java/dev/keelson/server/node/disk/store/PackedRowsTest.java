package dev.keelson.server.node.disk.store;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PackedRowsTest {
  @Test
  void columnsOfAnyWidthAndLengthGiveBackTheirNumbers() {
    SplittableRandom random = new SplittableRandom(1);
    for (int trial = 0; trial < 2000; trial++) {
      LongArrayList[] columns = new LongArrayList[random.nextInt(1, 5)];
      for (int column = 0; column < columns.length; column++) {
        long range = Long.MAX_VALUE >>> random.nextInt(Long.SIZE);
        long least = random.nextLong() & (Long.MAX_VALUE - range);
        columns[column] =
            LongArrayList.toList(
                random.longs(random.nextInt(40)).map(bits -> least + (bits & range)));
      }

      PackedRows rows = new PackedRows(columns);

      for (int column = 0; column < columns.length; column++) {
        for (int row = 0; row < columns[column].size(); row++) {
          assertThat(rows.get(row, column)).isEqualTo(columns[column].getLong(row));
        }
      }
    }
  }
}
