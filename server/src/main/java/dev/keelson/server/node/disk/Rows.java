package dev.keelson.server.node.disk;

import dev.keelson.server.host.ObjectVisitor;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/**
 * An object as a RocksDB row. The key is its id. The value is eight bytes, which hold its version's
 * number doubled, plus one if it is deleted, and then its bytes. Numbers are big-endian.
 */
final class Rows {
  /** Keys that share this many bytes, those of four pages, share an entry in a file's filter. */
  static final int PREFIX_BYTES = 7;

  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private Rows() {}

  static byte[] key(long id) {
    byte[] key = new byte[Long.BYTES];
    LONG.set(key, 0, id);
    return key;
  }

  static boolean sharePrefix(long id, long other) {
    return (id ^ other) >>> (Long.SIZE - Byte.SIZE * PREFIX_BYTES) == 0;
  }

  static long id(byte[] key) {
    return (long) LONG.get(key, 0);
  }

  static boolean visit(long id, byte[] value, int length, ObjectVisitor visitor) {
    long head = (long) LONG.get(value, 0);
    int objectBytes = (head & 1) == 0 ? length - Long.BYTES : ObjectVisitor.DELETED;
    return visitor.visit(id, head >>> 1, value, Long.BYTES, objectBytes);
  }

  /** Adds the objects that it visits to a table file, until that fails. */
  static final class Writer implements ObjectVisitor {
    private final ByteBuffer key = ByteBuffer.allocateDirect(Long.BYTES);
    private final ByteBuffer value = ByteBuffer.allocateDirect(32 << 10);
    private final SstFileWriter table;
    private final Leisure leisure;
    private long count;
    private @Nullable RocksDBException failure;

    Writer(SstFileWriter table, Leisure leisure) {
      this.leisure = leisure;
      this.table = table;
    }

    @Override
    public boolean visit(long id, long number, byte[] bytes, int offset, int length) {
      if (failure != null) {
        return false;
      }
      int objectBytes = Math.max(length, 0);
      boolean small = Long.BYTES + objectBytes <= value.capacity();
      ByteBuffer row = small ? value.clear() : ByteBuffer.allocate(Long.BYTES + objectBytes);
      row.putLong(number << 1 | (length == DELETED ? 1 : 0));
      if (objectBytes > 0) {
        row.put(bytes, offset, objectBytes);
      }
      try {
        if (small) {
          table.put(key.clear().putLong(id).flip(), row.flip());
        } else {
          table.put(key(id), row.array());
        }
        count++;
        leisure.after(Long.BYTES + objectBytes);
        return true;
      } catch (RocksDBException e) {
        failure = e;
        return false;
      }
    }

    /** Completes and syncs the file, and returns whether it holds anything. */
    boolean finish() throws RocksDBException {
      if (failure != null) {
        throw failure;
      } else if (count > 0) {
        table.finish();
      }
      return count > 0;
    }
  }
}
