package dev.keelson.site;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Version;
import it.unimi.dsi.fastutil.objects.Object2LongArrayMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The newest version that a site node knows of each of a page's slots: its <i>head</i>. A head is
 * current from its number up to {@link #until} (I5).
 */
final class CachedPage {
  /** The heap that a page takes without its values. */
  static final int OVERHEAD_BYTES = 1800;

  final long id;

  /** The slots that each workstation is told about. All of them are {@link #tracked}. */
  final Object2LongArrayMap<SiteSession> holders = new Object2LongArrayMap<>();

  /** What has been asked of the cluster for this page, and is not answered yet. */
  final List<Load> loads = new ArrayList<>(0);

  /** The differences that came while the values were on disk, oldest first. */
  final List<Version> unapplied = new ArrayList<>(0);

  /** The slots that have a head. */
  long known;

  /** The known slots whose changes the gateway sends. */
  long tracked;

  /** The tracked slots whose values the gateway was still reading, and will send unasked. */
  long announced;

  /** The slots that last had a value which comes only when it is asked for alone. */
  long large;

  /** The slots with large values in memory that the disk lacks. */
  long unsavedLarge;

  /** How many fetches and loads need it to stay in memory, and tracked. */
  int pins;

  /** Whether the disk may have versions or values that the memory lacks. */
  boolean isOnDisk;

  boolean isUnsaved;
  long valueBytes;

  /** The size of the changes that have come since a workstation last held or fetched it. */
  long unreadBytes;

  private final long[] numbers = new long[Ids.SLOTS];
  private final long[] verified = new long[Ids.SLOTS];
  private final byte[] @Nullable [] values = new byte[Ids.SLOTS][];
  private long deleted;

  CachedPage(long id) {
    this.id = id;
  }

  static boolean isLarge(Version version) {
    return version.bytes().length > Limits.SMALL_OBJECT_BYTES;
  }

  boolean knows(int slot) {
    return (known & 1L << slot) != 0;
  }

  long number(int slot) {
    return numbers[slot];
  }

  /** The last number at which a head is known to be current, if the site node stands here. */
  long until(int slot, long through) {
    return (tracked & 1L << slot) != 0 ? through : verified[slot];
  }

  /** The least {@link #until} of these known slots. */
  long leastUntil(long slots, long through) {
    long least = through;
    for (long rest = slots & ~tracked; rest != 0; rest &= rest - 1) {
      least = Math.min(least, verified[Long.numberOfTrailingZeros(rest)]);
    }
    return least;
  }

  Version head(int slot) {
    long object = Ids.of(id, slot);
    return values[slot] instanceof byte[] value
        ? Version.value(object, numbers[slot], value)
        : Version.mark(object, numbers[slot], (deleted & 1L << slot) != 0);
  }

  /** The tracked slots whose values are probably small, and not here. */
  long withoutSmallValues() {
    long lacking = 0;
    for (long rest = tracked & ~deleted & ~large; rest != 0; rest &= rest - 1) {
      lacking |= values[Long.numberOfTrailingZeros(rest)] == null ? Long.lowestOneBit(rest) : 0;
    }
    return lacking;
  }

  /** Sets a head, which must not be a difference. */
  void setHead(Version version) {
    int slot = Ids.slot(version.id());
    long bit = 1L << slot;
    valueBytes += version.bytes().length - (values[slot] instanceof byte[] old ? old.length : 0);
    values[slot] = version.kind() == Version.Kind.VALUE ? version.bytes() : null;
    numbers[slot] = version.number();
    known |= bit;
    deleted = version.kind() == Version.Kind.DELETED ? deleted | bit : deleted & ~bit;
    boolean isLarge = isLarge(version);
    unsavedLarge = isLarge ? unsavedLarge | bit : unsavedLarge & ~bit;
    if (version.kind() != Version.Kind.WITHHELD) {
      large = isLarge ? large | bit : large & ~bit;
    }
    verify(slot, version.number());
  }

  /** Notes that a head was still current at this number. */
  void verify(int slot, long number) {
    verified[slot] = Math.max(verified[slot], number);
  }

  /** Ends all tracking at this number. */
  void freeze(long through) {
    announced = 0;
    for (; tracked != 0; tracked &= tracked - 1) {
      verify(Long.numberOfTrailingZeros(tracked), through);
    }
  }

  /** Drops a value if it is large, and returns the bytes that this frees. */
  int dropIfLarge(int slot) {
    if (values[slot] instanceof byte[] value && value.length > Limits.SMALL_OBJECT_BYTES) {
      values[slot] = null;
      valueBytes -= value.length;
      return value.length;
    }
    return 0;
  }

  void dropValues() {
    Arrays.fill(values, null);
    valueBytes = 0;
    unapplied.clear();
  }
}
