package dev.keelson.server.host;

/**
 * Whether a node has room for new writes. What its history and its store's waste take counts as
 * room, so a disk is never full merely because they have yet to be cleared.
 *
 * @param overdrawn whether writes have outrun the clearing, and must wait for it
 */
public record DiskSpace(State state, boolean overdrawn) {
  public static final DiskSpace ENOUGH = new DiskSpace(State.ENOUGH, false);
  public static final DiskSpace FULL = new DiskSpace(State.FULL, false);

  public enum State {
    ENOUGH,
    /** The reserve is in use, and files are still being deleted or merged. */
    CLEARING,
    /** The reserve is in use, and only dropping more history would restore it. */
    HELD_BY_HISTORY,
    /** The data would not fit even without any history. New writes are refused. */
    FULL
  }

  public boolean isShort() {
    return state != State.ENOUGH;
  }

  public boolean isFull() {
    return state == State.FULL;
  }
}
