package dev.keelson.cli.transfer;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionType;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteOptions;

/** Numbers names from 0, in the order they are first seen. Past a bound they spill to RocksDB. */
final class Names implements Closeable {
  private static final int MEMORY_BYTES = 32 << 20;
  private static final int ENTRY_BYTES = 112;

  private final Path folder;
  private final Map<String, Long> recent = new HashMap<>();
  private long recentBytes;
  private long count;
  private @Nullable Spilled spilled;

  Names(Path folder) {
    this.folder = folder;
  }

  long count() {
    return count;
  }

  long number(String name) {
    try {
      Long number = recent.get(name);
      if (number == null && spilled != null) {
        number = spilled.get(name);
      }
      if (number != null) {
        return number;
      }
      recent.put(name, count);
      recentBytes += ENTRY_BYTES + name.length();
      if (recentBytes > MEMORY_BYTES) {
        spill();
      }
      return count++;
    } catch (RocksDBException e) {
      throw new UncheckedIOException(new IOException(folder + ": " + e.getMessage(), e));
    }
  }

  private void spill() throws RocksDBException {
    if (spilled == null) {
      RocksDB.loadLibrary();
      spilled = new Spilled(folder);
    }
    for (String name : recent.keySet().stream().sorted().toList()) {
      spilled.put(name, Objects.requireNonNull(recent.get(name)));
    }
    recent.clear();
    recentBytes = 0;
  }

  @Override
  public void close() {
    if (spilled != null) {
      spilled.close();
    }
  }

  private static final class Spilled {
    private final BloomFilter filter = new BloomFilter(10);
    private final WriteOptions unlogged = new WriteOptions().setDisableWAL(true);
    private final Options options =
        new Options()
            .setCreateIfMissing(true)
            .setCompressionType(CompressionType.NO_COMPRESSION)
            .setAvoidFlushDuringShutdown(true)
            .setTableFormatConfig(new BlockBasedTableConfig().setFilterPolicy(filter));
    private final RocksDB store;

    Spilled(Path folder) throws RocksDBException {
      store = RocksDB.open(options, folder.toString());
    }

    @Nullable Long get(String name) throws RocksDBException {
      byte[] value = store.get(key(name));
      return value == null ? null : ByteBuffer.wrap(value).getLong();
    }

    void put(String name, long number) throws RocksDBException {
      store.put(unlogged, key(name), ByteBuffer.allocate(Long.BYTES).putLong(number).array());
    }

    /** The very chars, since an encoder would give names with stray surrogates the same key. */
    private static byte[] key(String name) {
      ByteBuffer key = ByteBuffer.allocate(name.length() * Character.BYTES);
      key.asCharBuffer().put(name);
      return key.array();
    }

    void close() {
      store.close();
      options.close();
      unlogged.close();
      filter.close();
    }
  }
}
