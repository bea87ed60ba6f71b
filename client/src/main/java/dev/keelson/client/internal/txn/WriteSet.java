package dev.keelson.client.internal.txn;

import dev.keelson.client.LimitExceededException;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Write;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A transaction's writes, the last one for each object, within the limits. */
final class WriteSet {
  /** In the order of writing, which is often that of the ids and then needs no sorting. */
  private final Map<Long, Write> byId = new LinkedHashMap<>();

  private final PageMasks ids = new PageMasks();
  private long bytes;

  /** What the written objects held before. */
  private long replacedBytes;

  static void checkSize(byte[] value) {
    if (value.length > Limits.OBJECT_BYTES) {
      throw new LimitExceededException(
          "An object holds at most %d bytes, not %d. Split it into several."
              .formatted(Limits.OBJECT_BYTES, value.length));
    }
  }

  boolean isEmpty() {
    return byId.isEmpty();
  }

  /** Whether the commit is certain not to count as bulk, with what each write adds to its value. */
  boolean isSmall() {
    return !Limits.isBulk(bytes + 256L * byId.size());
  }

  PageMasks ids() {
    return ids;
  }

  @Nullable Write get(long id) {
    return !byId.isEmpty() && ids.contains(id) ? byId.get(id) : null;
  }

  /** Adds a write with a copy of the value, or else throws and changes nothing. */
  void put(long id, Write.Kind kind, byte[] value) {
    checkSize(value);
    Write replaced = get(id);
    long total = bytes + value.length - (replaced == null ? 0 : replaced.value().length);
    if (total > Limits.TRANSACTION_BYTES) {
      throw tooMuch(Limits.TRANSACTION_BYTES + " bytes");
    } else if (replaced == null && byId.size() == Limits.TRANSACTION_WRITES) {
      throw tooMuch(Limits.TRANSACTION_WRITES + " objects");
    }
    byId.put(id, new Write(id, kind, value.clone()));
    ids.add(id);
    bytes = total;
  }

  /** Notes that the first write to an object replaces a stored value of about this length. */
  void replaces(int length) {
    replacedBytes += length;
  }

  /** Whether it deletes something, and the data does not grow. */
  boolean makesRoom() {
    return bytes <= replacedBytes
        && byId.values().stream().anyMatch(write -> write.kind() == Write.Kind.DELETE);
  }

  List<Write> inOrder() {
    List<Write> writes = new ArrayList<>(byId.values());
    writes.sort(Comparator.comparingLong(Write::id));
    return writes;
  }

  private static LimitExceededException tooMuch(String limit) {
    return new LimitExceededException(
        "A transaction writes at most " + limit + ". Split it into several.");
  }
}
