package dev.keelson.client.internal.cache;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Version;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Lays a page's versions out by slot. */
final class Heads {
  private Heads() {}

  /** The slots whose versions are not withheld. */
  static long slotsWithValues(List<Version> versions) {
    long slots = 0;
    for (Version version : versions) {
      slots |= version.kind() == Version.Kind.WITHHELD ? 0 : Ids.bit(version.id());
    }
    return slots;
  }

  /** The heads of these slots in order. One that has no version was never used. */
  static Copy[] of(long slots, List<Version> versions) {
    Copy[] heads = new Copy[Long.bitCount(slots)];
    Arrays.fill(heads, Copy.NEVER_USED);
    put(slots, versions, heads);
    return heads;
  }

  /** Returns the slots that got a head. */
  static long put(long slots, List<Version> versions, Copy[] heads) {
    long found = 0;
    for (Version version : versions) {
      long bit = Ids.bit(version.id()) & slots;
      if (bit != 0) {
        heads[Long.bitCount(slots & (bit - 1))] = Copy.of(version, null);
        found |= bit;
      }
    }
    return found;
  }

  /** The opposite of {@link #of}. */
  static List<Version> versionsOf(Page page) {
    List<Version> versions = new ArrayList<>();
    for (long rest = page.known(); rest != 0; rest &= rest - 1) {
      long id = Ids.of(page.id, Long.numberOfTrailingZeros(rest));
      Copy head = page.head(Ids.slot(id));
      if (head.value() instanceof byte[] value) {
        versions.add(Version.value(id, head.number(), value));
      } else if (head.number() != 0) {
        versions.add(Version.mark(id, head.number(), !head.exists()));
      }
    }
    return versions;
  }
}
