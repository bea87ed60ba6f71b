package dev.keelson.client.internal.cache;

import dev.keelson.client.internal.heap.ObjectSizes;
import dev.keelson.protocol.Difference;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Version;
import org.jspecify.annotations.Nullable;

/**
 * One version of an object as the client knows it.
 *
 * @param number the commit that made it, or 0 for a slot that was never used
 * @param value null if the object does not exist, or its value was withheld
 * @param base for a withheld value, an older copy that a delta can start from
 * @param changedAt the cache's clock when the change arrived
 */
public record Copy(
    long number, boolean exists, byte @Nullable [] value, @Nullable Copy base, long changedAt) {
  static final long LONG_AGO = Long.MIN_VALUE / 2;
  static final int SMALLEST_BASE_BYTES = 1024;
  public static final Copy NEVER_USED = of(0, false, null);

  /** A change is recent until this many transactions have begun. */
  private static final int QUICK_TRANSACTIONS = 4;

  private static final int OVERHEAD_BYTES = 48;

  public static Copy of(long number, boolean exists, byte @Nullable [] value) {
    return new Copy(number, exists, value, null, LONG_AGO);
  }

  /** A difference counts as withheld unless it leads from the base that is given. */
  public static Copy of(Version version, @Nullable Copy base) {
    byte[] value =
        switch (version.kind()) {
          case VALUE -> version.bytes();
          case DELTA ->
              base == null || base.value == null
                  ? null
                  : Difference.apply(base.number, base.value, version.bytes());
          case DELETED, WITHHELD -> null;
        };
    return of(version.number(), version.kind() != Version.Kind.DELETED, value);
  }

  public boolean isWithheld() {
    return exists && value == null;
  }

  /** Whether a page can hold this in its one array without losing anything of use. */
  boolean isPackable() {
    return base == null && !isLarge();
  }

  public boolean isLarge() {
    return value != null && value.length > Limits.SMALL_OBJECT_BYTES;
  }

  /** The newest copy with a value that is worth a delta, if any. */
  public @Nullable Copy deltaBase() {
    return withValue() instanceof Copy copy
            && copy.value != null
            && copy.value.length >= SMALLEST_BASE_BYTES
        ? copy
        : null;
  }

  /** This copy, or its base if its value was withheld. */
  @Nullable Copy withValue() {
    return value != null ? this : base;
  }

  /**
   * This copy as the successor of another.
   *
   * @param awaitsDifference whether even a small older value is to be kept, if this has none
   */
  Copy after(Copy previous, long clock, boolean awaitsDifference) {

    Copy kept =
        !isWithheld() ? null : awaitsDifference ? previous.withValue() : previous.deltaBase();
    return new Copy(number, exists, value, kept, clock);
  }

  /** This copy with its value. */
  Copy filled(byte[] bytes) {
    return new Copy(number, true, bytes, null, changedAt);
  }

  public long weight() {
    return OVERHEAD_BYTES
        + (value == null ? 0 : ObjectSizes.bytes(value.length))
        + (base == null ? 0 : base.weight());
  }

  public Version toVersion(long id) {
    return value == null ? Version.mark(id, number, !exists) : Version.value(id, number, value);
  }

  boolean isRecent(long clock) {

    return clock - changedAt <= QUICK_TRANSACTIONS;
  }
}
