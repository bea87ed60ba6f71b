package dev.keelson.client.internal.txn;

import dev.keelson.client.LimitExceededException;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.cache.ValueFormat;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Write;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A transaction's writes, the last one for each object, within the limits. Guarded by the view's
 * lock.
 */
public final class WriteSet {
  /** The value of a deletion. */
  static final byte[] NO_VALUE = {};

  private final WritesByPage byId = new WritesByPage();

  /** Buckets whose values in {@link #byId} are out of date until somebody asks for them. */
  private final Map<Long, RootBucket> buckets = new HashMap<>();

  private final PageMasks created = new PageMasks();
  private final PageMasks overwritten = new PageMasks();
  private long bytes;

  static void checkSize(byte[] value) {
    checkSize(value.length);
  }

  private static void checkSize(int length) {
    if (length > Limits.OBJECT_BYTES) {
      throw new LimitExceededException(
          "An object holds at most %d bytes, not %d. Split it into several."
              .formatted(Limits.OBJECT_BYTES, length));
    }
  }

  boolean isEmpty() {
    return byId.size() == 0;
  }

  /** Whether the commit is certain not to count as bulk, with what each write adds to its value. */
  boolean isSmall() {
    return !Limits.isBulk(bytes + 256L * byId.size());
  }

  public PageMasks ids() {
    return byId.ids();
  }

  /** The objects that did not exist before. Their writer adds them. */
  public PageMasks created() {
    return created;
  }

  /** The objects that must still exist at the commit, though they may not have been read. */
  public PageMasks overwritten() {
    return overwritten;
  }

  public @Nullable Write get(long id) {
    encode(id);
    return byId.get(id);
  }

  /** Adds a write with a copy of the value, or else throws and changes nothing. */
  Write put(long id, Write.Kind kind, byte[] value) {
    checkSize(value);
    return putShared(id, kind, value.clone());
  }

  /** The same without a copy, for a value that nobody will change. */
  Write putShared(long id, Write.Kind kind, byte[] value) {
    encode(id);
    count(id, value.length);
    Write write = new Write(id, kind, value);
    byId.put(write);
    return write;
  }

  /** The bucket that was last given for this id, unless it has been read or replaced since. */
  @Nullable RootBucket roots(long id) {
    return buckets.isEmpty() ? null : buckets.get(id);
  }

  /** Like {@link #put}, for a bucket that the caller then brings to this length. */
  void putRoots(long id, RootBucket bucket, int length) {
    count(id, length);
    byId.put(new Write(id, Write.Kind.PUT, new byte[0]));
    buckets.put(id, bucket);
  }

  private void encode(long id) {
    if (roots(id) instanceof RootBucket bucket) {
      byId.put(new Write(id, Write.Kind.PUT, bucket.encode()));
      buckets.remove(id); // Last, so that a read which overflows the stack here loses nothing.
    }
  }

  private void count(long id, int length) {
    checkSize(length);
    Write replaced = byId.get(id);
    long total = bytes + length;
    if (replaced != null) {
      total -= roots(id) instanceof RootBucket bucket ? bucket.length() : replaced.value().length;
    }
    if (total > Limits.TRANSACTION_BYTES) {
      throw tooMuch(Limits.TRANSACTION_BYTES + " bytes");
    } else if (replaced == null && byId.size() == Limits.TRANSACTION_WRITES) {
      throw tooMuch(Limits.TRANSACTION_WRITES + " objects");
    }
    bytes = total;
  }

  public List<Write> inOrder() {
    List.copyOf(buckets.keySet()).forEach(this::encode);
    return byId.inOrder();
  }

  private static LimitExceededException tooMuch(String limit) {
    return new LimitExceededException(
        "A transaction writes at most " + limit + ". Split it into several.");
  }

  /** See {@link dev.keelson.protocol.Request.Commit#wholes}. */
  long[] wholes(ValueFormat format) {
    Set<Long> roots = new TreeSet<>();
    for (Write write : byId.inOrder()) {
      long root = format.lockedWith(write.value());
      if (Ids.isValid(root) && byId.get(root) == null) {
        roots.add(root);
      }
    }
    return roots.stream().mapToLong(root -> root).toArray();
  }
}
