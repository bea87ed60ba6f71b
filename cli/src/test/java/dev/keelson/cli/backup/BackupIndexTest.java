package dev.keelson.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Ids;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class BackupIndexTest {
  @Test
  void theShardsOfAGroupAreLoadedSideBySideAndEndTogether() {
    BackupIndex index = new BackupIndex(Path.of("backup"));
    int[] shards = {0, 0, 0, 0, 1, 1, 2};
    for (int offset = 0; offset < shards.length; offset++) {
      index.add(offset, new long[] {Ids.firstOf(shards[offset]) + offset}, 1);
    }
    assertThat(BackupIndex.interleaved(List.of(index), Section.Stage.LAST, _ -> true, 2))
        .map(BackupIndex.Entry::offset)
        .containsExactly(0L, 4L, 1L, 2L, 5L, 3L, 6L);
  }
}
