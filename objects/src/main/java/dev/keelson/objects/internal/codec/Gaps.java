package dev.keelson.objects.internal.codec;

import dev.keelson.objects.internal.cbor.Loss;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * How a value that was read differs from what is stored, as far as a write must know.
 *
 * @param origin the {@linkplain #originOf fingerprint} of the object that it was read from
 * @param loss the first thing that it does not hold. If there is one, it was read in part
 * @param oldSets the arrays in it that were read as sets and may be lists
 * @param absences the record's own fields that are not stored
 * @param spellings where it was read from, if it would write some number with other digits
 * @param isNested whether it is a record inside the object
 */
record Gaps(
    long origin,
    @Nullable Loss loss,
    List<OldSets.Read> oldSets,
    List<Absence> absences,
    Spellings.@Nullable Source spellings,
    boolean isNested) {
  static final Gaps NONE = new Gaps(0, null, List.of(), List.of(), null, false);

  /**
   * Whether they matter wherever the value is stored. An object's empty {@code Optional} says by
   * itself that there is no value, but any other default looks like one.
   */
  boolean followTheValue() {
    return loss != null
        || !oldSets.isEmpty()
        || spellings != null
        || (isNested && !absences.isEmpty())
        || absences.stream()
            .anyMatch(absence -> !(absence.field().binding() instanceof OptionalBinding));
  }

  /** Tells one stored value from another, without keeping its bytes. */
  static long originOf(byte[] stored) {
    CRC32C checksum = new CRC32C();
    checksum.update(stored);
    return ((long) stored.length << Integer.SIZE) | checksum.getValue();
  }
}
