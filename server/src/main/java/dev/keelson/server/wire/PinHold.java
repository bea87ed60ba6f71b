package dev.keelson.server.wire;

/**
 * All the snapshots that one client has open. Nodes pass it on and store it.
 *
 * @param holder a random number that the client keeps through all its sessions
 * @param turn rises with each of its heartbeats
 * @param snapshots in ascending order. None if it has closed them all, or they have expired
 * @param andLater whether it has too many to list, and the last stands for every later commit too
 * @param silentMillis how long the cluster has been serving since this turn
 */
public record PinHold(
    long holder, long turn, long[] snapshots, boolean andLater, long silentMillis) {
  public boolean isEmpty() {
    return snapshots.length == 0;
  }

  /** Whether it is later word of the same holder. */
  public boolean follows(PinHold other) {
    return turn != other.turn ? turn > other.turn : isEmpty() && !other.isEmpty();
  }

  public PinHold silentFor(long millis) {
    return new PinHold(holder, turn, snapshots, andLater, millis);
  }

  public PinHold ended() {
    return new PinHold(holder, turn, new long[0], false, 0);
  }

  /** Takes next to no memory, and keeps all that this does. */
  public PinHold widened() {
    return new PinHold(holder, turn, new long[] {snapshots[0]}, true, silentMillis);
  }
}
