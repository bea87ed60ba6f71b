package dev.keelson.server.wire;

import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Since;
import java.util.Arrays;
import java.util.function.LongPredicate;

/**
 * All the snapshots that one client has open.
 *
 * @param holder a random number that the client keeps through all its sessions
 * @param turn rises with each of its heartbeats
 * @param snapshots in ascending order. None if it has closed them all, or they have expired
 * @param andLater whether it has too many to list, and the last stands for every later commit too
 * @param silentMillis how long the cluster had been serving since this turn, in a checkpoint of
 *     0.4.0
 * @param name the client's
 */
public record PinHold(
    long holder,
    long turn,
    long[] snapshots,
    boolean andLater,
    long silentMillis,
    @Since(FormatVersion.V0_5) String name) {
  /** As a client has just named them. */
  public static PinHold of(String name, long holder, long turn, long[] pins) {
    long[] sorted = Arrays.stream(pins).sorted().distinct().toArray();
    return new PinHold(holder, turn, sorted, sorted.length == Limits.HEARTBEAT_PINS, 0, name);
  }

  public boolean isEmpty() {
    return snapshots.length == 0;
  }

  /** Whether it is later word of the same holder. */
  public boolean follows(PinHold other) {
    return turn != other.turn ? turn > other.turn : isEmpty() && !other.isEmpty();
  }

  public PinHold only(LongPredicate kept) {
    long[] left = Arrays.stream(snapshots).filter(kept).toArray();
    return new PinHold(holder, turn, left, andLater && left.length > 0, silentMillis, name);
  }

  public PinHold ended() {
    return only(_ -> false);
  }

  /** Lists none after the first that is at or after a commit, and keeps all that this does. */
  public PinHold widenedFrom(long commit) {
    int kept = (int) Arrays.stream(snapshots).filter(each -> each < commit).count() + 1;
    return kept >= snapshots.length
        ? this
        : new PinHold(holder, turn, Arrays.copyOf(snapshots, kept), true, silentMillis, name);
  }
}
