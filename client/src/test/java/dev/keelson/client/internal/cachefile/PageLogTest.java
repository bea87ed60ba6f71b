package dev.keelson.client.internal.cachefile;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.keelson.client.internal.heap.Budget;
import dev.keelson.protocol.Ids;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PageLogTest {
  private static final int PAGES = 20_000;

  /** A map's entry and slot, its key, and the record of where the page lies. */
  private static final int KEPT_BYTES_PER_PAGE = 120;

  @TempDir Path folder;

  @Test
  void theIndexIsChargedForEncodingItsDirectoryToo() throws IOException {
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    Budget budget = new Budget(64 << 20);
    var none = new SavedPages.Index(7, 1, 5, new long[0], new long[0], new long[0]);
    try (PageLog log = new PageLog(folder.resolve("log"), budget)) {
      log.appendCheckpoint(none, 5, 0, List.of());
      for (int i = 0; i < PAGES; i++) {
        long page = Ids.pageOf(1, Ids.FIRST_FREE_PAGE + i * 100_003L);
        log.append(SavedPages.of(new PageLog.Stamp(7, 1, 5), page, 5, 1, 0, List.of()));
      }

      long before = threads.getCurrentThreadAllocatedBytes();
      log.appendCheckpoint(none, 5, 0, List.of());
      long encodingBytes = threads.getCurrentThreadAllocatedBytes() - before;

      assertThat(budget.fileIndex.used())
          .isGreaterThanOrEqualTo((long) PAGES * KEPT_BYTES_PER_PAGE + encodingBytes);
    }
  }
}
