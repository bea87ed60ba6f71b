package dev.keelson.client.internal.index;

/**
 * Says in a sum that an undo has put back only some of the objects which the total is about.
 *
 * <p>It is stored as one more number after the sum's notes of undone commits. Release 0.7.0 keeps
 * those as they are, and would not add to a sum that had another field.
 *
 * @param parts counts the undo's parts, from 1 and in a circle. So only the newest can be undone
 */
public record UnfinishedUndo(long commit, int parts) {
  private static final int COMMIT_BITS = 53;
  private static final int MOST_PARTS = (int) (Long.MAX_VALUE >> COMMIT_BITS);

  public static boolean isOne(long note) {
    return note >> COMMIT_BITS > 0;
  }

  public static UnfinishedUndo of(long note) {
    return new UnfinishedUndo(note & ((1L << COMMIT_BITS) - 1), (int) (note >> COMMIT_BITS));
  }

  public long toNote() {
    return (long) parts << COMMIT_BITS | commit;
  }

  public UnfinishedUndo withNextPart() {
    return new UnfinishedUndo(commit, parts % MOST_PARTS + 1);
  }
}
