package dev.keelson.server.node.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.CompactionOptionsUniversal;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.Env;
import org.rocksdb.Filter;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.Priority;
import org.rocksdb.RateLimiter;
import org.rocksdb.RocksDB;

/** How RocksDB is set up: for large sorted files in, and page scans out. */
final class StoreOptions implements AutoCloseable {
  /** Files are synced in steps of this size, so that the log's syncs never queue behind much. */
  static final long SYNC_BYTES = 512 << 10;

  /** Compaction starts at this many sorted runs. A page scan looks into each. */
  static final int COMPACT_AT_RUNS = 8;

  private static final long CALM_BYTES_PER_SECOND = 64 << 20;
  private static final long REFILL_MICROS = 5_000;

  static {
    loadLibrary();
    Env.getDefault().lowerThreadPoolCPUPriority(Priority.LOW);
  }

  private final Filter filter = new BloomFilter(10);
  private final RateLimiter compactionRate = new RateLimiter(CALM_BYTES_PER_SECOND, REFILL_MICROS);
  private final Cache cache;
  private final Options options;

  StoreOptions(long cacheBytes) {
    cache = new LRUCache(cacheBytes, 4, false, 0.5);
    options =
        new Options()
            .setTableFormatConfig(
                new BlockBasedTableConfig()
                    .setBlockCache(cache)
                    .setFilterPolicy(filter)
                    .setWholeKeyFiltering(false)
                    .setBlockSize(16 << 10)
                    .setIndexType(IndexType.kTwoLevelIndexSearch)
                    .setCacheIndexAndFilterBlocks(true))
            .useFixedLengthPrefixExtractor(Rows.PREFIX_BYTES)
            .setCompressionType(CompressionType.NO_COMPRESSION)
            .setCompactionStyle(CompactionStyle.UNIVERSAL)
            .setLevel0FileNumCompactionTrigger(COMPACT_AT_RUNS)
            .setLevel0SlowdownWritesTrigger(Integer.MAX_VALUE)
            .setLevel0StopWritesTrigger(Integer.MAX_VALUE)
            .setSoftPendingCompactionBytesLimit(0)
            .setHardPendingCompactionBytesLimit(0)
            .setTargetFileSizeBase(256 << 20)
            .setMaxBackgroundJobs(4)
            .setRateLimiter(compactionRate)
            .setBytesPerSync(SYNC_BYTES)
            .setAllowFAllocate(false)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setMaxLogFileSize(4 << 20)
            .setKeepLogFileNum(2)
            .setStatsDumpPeriodSec(0);
    try (CompactionOptionsUniversal universal = new CompactionOptionsUniversal()) {
      options.setCompactionOptionsUniversal(
          universal.setSizeRatio(20).setMaxSizeAmplificationPercent(50));
    }
  }

  /** Keeps compaction out of the log's way, and half as fast again for each run that it lags. */
  void paceCompaction(int sortedRuns) {
    int behind = Math.clamp(sortedRuns - COMPACT_AT_RUNS - 1, 0, 16);
    compactionRate.setBytesPerSecond((long) (CALM_BYTES_PER_SECOND * Math.pow(1.5, behind)));
  }

  Options options() {
    return options;
  }

  @Override
  public void close() {
    options.close();
    cache.close();
    filter.close();
    compactionRate.close();
  }

  /** Left to itself, RocksDB leaves a copy of its library behind whenever a process is killed. */
  private static void loadLibrary() {
    try {
      Path folder = Files.createTempDirectory("keelson-rocksdb");
      NativeLibraryLoader.getInstance().loadLibrary(folder.toString());
      RocksDB.loadLibrary();
      // Only Windows refuses, and there RocksDB deletes the library on exit.
      DurableFiles.list(folder).forEach(library -> library.toFile().delete());
      folder.toFile().delete();
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot unpack RocksDB into java.io.tmpdir", e);
    }
  }
}
