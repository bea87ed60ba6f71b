package dev.keelson.protocol;

/**
 * Asks for the versions of a page's objects at a snapshot.
 *
 * @param mask the slots wanted. A large value is sent only if it is the one slot wanted.
 * @param since leaves out versions up to this number, which the client has; 0 asks for all. With
 *     one slot wanted, the value may come as a delta from the version with exactly this number.
 * @param track whether to tell the session of changes to these slots from now on
 */
public record PageQuery(long page, long mask, long since, boolean track) {
  public boolean wantsOneSlot() {
    return Long.bitCount(mask) == 1;
  }

  /** About how many values will come. Few objects change between two looks at a page. */
  public int likelyObjects() {
    return since == 0 ? Long.bitCount(mask) : Math.min(Long.bitCount(mask), 4);
  }

  public boolean wantsWholePage() {
    return mask == Ids.ALL_SLOTS && since == 0;
  }

  /** The length above which a value is withheld. */
  public int longestValue() {
    return wantsOneSlot() ? Integer.MAX_VALUE : Limits.SMALL_OBJECT_BYTES;
  }
}
