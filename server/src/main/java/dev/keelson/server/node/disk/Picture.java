package dev.keelson.server.node.disk;

import dev.keelson.protocol.Ids;
import dev.keelson.server.host.ObjectVisitor;
import dev.keelson.server.host.StoredObjects;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;

/** A RocksDB snapshot. Every block that it reads from disk has its checksum verified. */
final class Picture implements StoredObjects {
  /** Longer scans are copies and exports, which should not push pages out of the block cache. */
  private static final long CACHED_SCAN_IDS = 64 * Ids.SLOTS;

  private final RocksDB db;
  private final Snapshot snapshot;
  private final Consumer<Picture> onRelease;

  Picture(RocksDB db, Consumer<Picture> onRelease) {
    this.db = db;
    this.snapshot = db.getSnapshot();
    this.onRelease = onRelease;
  }

  @Override
  public void scan(long fromId, long toId, ObjectVisitor visitor) {
    if (fromId >= toId) {
      return;
    }
    try (Slice bound = new Slice(Rows.key(toId));
        ReadOptions options =
            options()
                .setFillCache(toId - fromId <= CACHED_SCAN_IDS)
                .setTotalOrderSeek(!Rows.sharePrefix(fromId, toId - 1));
        RocksIterator rows = db.newIterator(options.setIterateUpperBound(bound))) {
      byte[] key = Rows.key(fromId);
      byte[] value = new byte[1024];
      for (rows.seek(key); rows.isValid(); rows.next()) {
        rows.key(key);
        int length = rows.value(value);
        if (length > value.length) {
          value = rows.value();
        }
        if (!Rows.visit(Rows.id(key), value, length, visitor)) {
          return;
        }
      }
      rows.status();
    } catch (RocksDBException e) {
      throw new UncheckedIOException(ObjectStore.failure(Path.of(db.getName()), e));
    }
  }

  @Override
  public void get(long id, ObjectVisitor visitor) {
    try (ReadOptions options = options()) {
      byte[] value = db.get(options, Rows.key(id));
      if (value != null) {
        Rows.visit(id, value, value.length, visitor);
      }
    } catch (RocksDBException e) {
      throw new UncheckedIOException(ObjectStore.failure(Path.of(db.getName()), e));
    }
  }

  @Override
  public void release() {
    onRelease.accept(this);
  }

  /** Takes RocksDB's main lock, so the logic's thread leaves this to another. */
  void free() {
    db.releaseSnapshot(snapshot);
  }

  private ReadOptions options() {
    return new ReadOptions().setVerifyChecksums(true).setSnapshot(snapshot);
  }
}
