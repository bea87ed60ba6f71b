package dev.keelson.server.host;

/**
 * Whether a node has room for new writes. What its history and its store's waste take counts as
 * room, so a disk is never full merely because they have yet to be cleared.
 *
 * <p>The <i>reserve</i> is 2 GiB, or a tenth of a small disk, plus the largest store file and the
 * log since the last checkpoint. A <i>margin</i> is 1 GiB, or a twentieth of a small disk or limit.
 * With under two margins of room, replicas begin to move to nodes that have far more. A node counts
 * as failed three margins past full, or with under 512 MiB (a fortieth of a small disk) free, or if
 * it is full and lacks more than a margin of writes.
 *
 * @param headroomBytes what may be stored before writes must wait for the clearing. It is negative
 *     if they have outrun it, and at most 0 on a full disk
 * @param spareBytes how much more data would fit once all is cleared
 * @param workingBytes what the disk itself has left, the reserve included
 * @param marginBytes how far writes may take it into its reserve, or past its limit
 */
public record DiskSpace(
    State state, long headroomBytes, long spareBytes, long workingBytes, long marginBytes) {
  public static final DiskSpace ENOUGH = new DiskSpace(State.ENOUGH, false);
  public static final DiskSpace FULL = new DiskSpace(State.FULL, 0, 0);

  public static final DiskSpace OVERFULL = new DiskSpace(State.OVERFULL, 0, 0);

  /** Overfull, and the node needs what its history takes to go on working at all. */
  public static final DiskSpace CRAMMED = new DiskSpace(State.OVERFULL, -1, 0);

  /** A write is in the log, perhaps in it again after a cut, in the history and in the store. */
  private static final int COPIES_ON_THE_WAY = 4;

  /** How much of the reserve the writes on a full disk may take on their way to the store. */
  private static final long MAX_BORROWED_BYTES = 4 << 20;

  public enum State {
    ENOUGH,
    /** The reserve is in use, and files are still being deleted or merged. */
    CLEARING,
    /** The reserve is in use, and only dropping more history would restore it. */
    HELD_BY_HISTORY,
    /** The data alone reaches into the reserve. The node works on, and its shards must not grow. */
    FULL,
    /** It has filled up even so, as by another program. The node counts as failed. */
    OVERFULL;

    public boolean isFull() {
      return this == FULL || this == OVERFULL;
    }
  }

  public DiskSpace(State state, long headroomBytes, long spareBytes) {
    this(state, headroomBytes, spareBytes, Long.MAX_VALUE, 0);
  }

  /** For a disk that has no size, as a simulated one. */
  public DiskSpace(State state, boolean overdrawn) {
    this(state, overdrawn ? -1 : Long.MAX_VALUE, Long.MAX_VALUE);
  }

  public DiskSpace withReserve(long workingBytes, long marginBytes) {
    return new DiskSpace(state, headroomBytes, spareBytes, workingBytes, marginBytes);
  }

  /** How much more data a full disk takes from transactions that also delete. */
  public long budgetBytes() {
    return Math.min(marginBytes, workingBytes / COPIES_ON_THE_WAY);
  }

  /** Whether writes have outrun the clearing, and must wait for it. */
  public boolean overdrawn() {
    return headroomBytes < 0;
  }

  /** Whether more may be taken in, beside so many bytes that are on their way to the store. */
  public boolean hasRoomBeside(long unstoredBytes) {
    return !isFull() && !overdrawn() && unstoredBytes <= mostUnstoredBytes();
  }

  /** The same, perhaps with leave to use the reserve. */
  public boolean hasRoomBeside(long unstoredBytes, boolean usesReserve) {
    long borrowable = Math.min(MAX_BORROWED_BYTES, budgetBytes());
    return hasRoomBeside(unstoredBytes) || (usesReserve && unstoredBytes <= borrowable);
  }

  /** How much may be on its way to the store at once. */
  public long mostUnstoredBytes() {
    return headroomBytes / COPIES_ON_THE_WAY;
  }

  /** Whether so many more bytes fit, at once or after the clearing. */
  public boolean couldHold(long bytes) {
    return !isFull() && bytes <= Math.max(headroomBytes, spareBytes);
  }

  public boolean isShort() {
    return state != State.ENOUGH;
  }

  public boolean isFull() {
    return state.isFull();
  }

  /** Whether replicas should begin to move away, so that their shards need not stop growing. */
  public boolean isNearlyFull() {
    return isFull() || spareBytes / 2 < marginBytes;
  }
}
