package dev.keelson.client.internal.editing;

import dev.keelson.client.EditingSession.Merge;
import dev.keelson.client.KeelsonException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The values in a clash over an object. Null stands for an object that does not exist. */
public final class Sides {
  private final MergeBases source;
  private final boolean isWritten;
  private final byte @Nullable [] mine;
  private final byte @Nullable [] theirs;
  private final String label;
  private final List<byte[]> bases;
  private final byte @Nullable [] base;

  /** Whether the application has been given the values. */
  boolean wereShown;

  Sides(
      MergeBases source,
      boolean isWritten,
      byte @Nullable [] mine,
      byte @Nullable [] theirs,
      String label) {
    this.source = source;
    this.isWritten = isWritten;
    this.mine = mine;
    this.theirs = theirs;
    this.label = label;
    if (isWritten) {
      bases = source.all();
      base = certainBase();
    } else {
      bases = theirs == null ? List.of() : List.of(theirs);
      base = source.replaced();
    }
  }

  /** False if the edits have only read the object. Mine is then theirs. */
  public boolean isWritten() {
    return isWritten;
  }

  /** The label of an edit that made something else from an older version of the object. */
  public Optional<String> clashingReader() {
    return source.clashingReader().map(reader -> reader.label());
  }

  public byte @Nullable [] mine() {
    return mine;
  }

  public byte @Nullable [] theirs() {
    return theirs;
  }

  /** Those of the {@link #bases} that the edits can have taken a field's value from, if known. */
  public List<byte[]> sources() {
    return isWritten && source.derivedFrom() instanceof byte[] value ? List.of(value) : bases;
  }

  /** Every value that the user or the edits may have gone by, or none if they are not all known. */
  public List<byte[]> bases() {
    return bases;
  }

  /** The committed value over which the edits wrote, or null if that is no longer known. */
  public byte @Nullable [] replaced() {
    return source.replaced();
  }

  /** Runs an application's merge on copies. See {@link Merge#apply}. */
  public byte @Nullable [] apply(Merge<byte[]> merge) {
    wereShown = true;
    Merge<byte[]> onCopies = (from, own, other) -> merge.apply(copy(from), copy(own), copy(other));
    return base == null && isWritten && !source.replacedNothing()
        ? applyWithoutBase(
            onCopies,
            mine,
            theirs,
            label,
            mine == null || theirs == null
                ? "the byte layer's keepMine"
                : "merge (or keepMine for bytes)")
        : onCopies.apply(base, mine, theirs);
  }

  /** Whether the two sides agree, and differ from all that mine may come from. */
  boolean haveSameChange() {
    return Arrays.equals(mine, theirs)
        && !bases.isEmpty()
        && bases.stream().noneMatch(each -> Arrays.equals(each, mine));
  }

  /** Beside a deletion a side can only be chosen, so any base that shows two changes will do. */
  private byte @Nullable [] certainBase() {
    boolean agree = bases.stream().allMatch(each -> Arrays.equals(each, bases.getLast()));
    boolean isChoice = mine == null || theirs == null;
    return bases.reversed().stream()
        .filter(
            each ->
                agree || (isChoice && !Arrays.equals(each, mine) && !Arrays.equals(each, theirs)))
        .findFirst()
        .orElse(null);
  }

  /**
   * Tells the application that no base is certain. Null says so, unless a side is absent: that side
   * would then look unchanged. There the function may choose anything but mine.
   *
   * @param otherCall the call that needs no base
   */
  static <T> @Nullable T applyWithoutBase(
      Merge<T> merge, @Nullable T mine, @Nullable T theirs, String label, String otherCall) {
    if (mine == null || theirs == null) {
      T merged = merge.apply(theirs, mine, theirs);
      if (Objects.deepEquals(merged, mine) && !Objects.deepEquals(mine, theirs)) {
        throw noCertainBase(label, otherCall);
      }
      return merged;
    }
    try {
      return merge.apply(null, mine, theirs);
    } catch (NullPointerException needsBase) {
      KeelsonException refusal = noCertainBase(label, otherCall);
      refusal.addSuppressed(needsBase);
      throw refusal;
    }
  }

  private static KeelsonException noCertainBase(String label, String otherCall) {
    return new KeelsonException(
        ("Nothing was resolved, because the merge has no certain base: \"%s\" may have been made"
                + " from a colleague's version or from an earlier one. Call %s, or take theirs and"
                + " make the change again.")
            .formatted(label, otherCall));
  }

  static byte @Nullable [] copy(byte @Nullable [] value) {
    return value == null ? null : value.clone();
  }
}
