package dev.keelson.server.node.net;

import dev.keelson.server.limits.NetworkLimits;
import dev.keelson.server.wire.PeerMessage;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Ends the dead connections with one other node, so that they are dialed afresh. TCP would back off
 * for minutes, long after a partition has healed.
 *
 * <p>A lane that is quiet is pinged. Silence alone proves nothing, since the node may be paused, so
 * a lane that stays silent is judged by a probe on a new connection.
 *
 * <p>A path with too small an MTU passes pings, and swallows full-sized packets. So a new
 * connection for large messages counts as working only once a burst of pings has been answered.
 *
 * <p>Time is counted in the ticks at which this node was reading, so its own stalls do not count.
 */
final class LinkWatch {
  static final Duration TICK = Duration.ofMillis(25);

  /** What a new connection to the node has found. */
  enum Probe {
    /** The node runs and reads, so a lane that stays silent is dead. */
    ANSWERED,
    /** Its machine is there, but it is paused or starved. New connections would not help. */
    UNANSWERED,
    /** Its machine cannot be reached, unless one of the lanes still hears it. */
    UNREACHABLE
  }

  private static final long PING_TICKS = NetworkLimits.PEER_PING_AFTER.dividedBy(TICK);
  private static final long SUSPECT_TICKS = NetworkLimits.PEER_PROBE_AFTER.dividedBy(TICK);
  private static final long GRACE_TICKS = NetworkLimits.PEER_PROBE_GRACE.dividedBy(TICK);
  private static final long GIVE_UP_TICKS = NetworkLimits.DIAL_PATIENCE.dividedBy(TICK);
  private static final long BURST_TICKS = NetworkLimits.PEER_BURST_EVERY.dividedBy(TICK);

  /** At 15 bytes each, enough to fill a jumbo frame. */
  private static final int BURST_PINGS = 700;

  // Pings are questions that every release answers on the lane that they came by. This number is
  // in no question of the logic's, which ignores an answer that has it.
  private static final long PING = -1;
  private static final PeerMessage CONTROL_PING = new PeerMessage.AskTime(PING, 0);
  private static final PeerMessage CONTROL_PONG = new PeerMessage.TellTime(PING, 0, 0);
  private static final PeerMessage BULK_PING = new PeerMessage.Sounding(PING);
  private static final PeerMessage BULK_PONG = new PeerMessage.Echo(PING);

  private final PeerLane control;
  private final PeerLane bulk;
  private final List<PeerLane> lanes;
  private final Supplier<Future<Probe>> prober;

  private @Nullable Future<Probe> probe;
  private long ticksSinceProbe;
  private long ticksSinceAnswer;

  /** Above 0 while it is in doubt whether full-sized packets pass. */
  private int pongsOwed;

  private long seenOpenings;
  private long ticksSinceBurst = BURST_TICKS;

  LinkWatch(PeerLane control, PeerLane bulk, Supplier<Future<Probe>> prober) {
    this.control = control;
    this.bulk = bulk;
    this.prober = prober;
    lanes = List.of(control, bulk);
  }

  /** Sees each message that comes. Returns false for pings and pongs, which end here. */
  boolean passes(PeerMessage message) {
    if (message instanceof PeerMessage.Arriving) {
      bulk.onHeard(); // A ping may wait for long behind what is arriving.
    } else if (CONTROL_PING.equals(message)) {
      control.send(CONTROL_PONG);
      return false;
    } else if (BULK_PING.equals(message)) {
      bulk.send(BULK_PONG);
      return false;
    } else if (BULK_PONG.equals(message) && pongsOwed > 0 && --pongsOwed == 0) {
      ticksSinceBurst = BURST_TICKS;
    }
    return !CONTROL_PONG.equals(message) && !BULK_PONG.equals(message);
  }

  /** Lanes with a node that is no member are not kept up, and just end when they are unused. */
  void tick(boolean isMember) {
    for (PeerLane lane : lanes) {
      long silentTicks = lane.countSilence();
      if (!isMember && silentTicks > GIVE_UP_TICKS) {
        lane.end();
      } else if (isMember && lane.isOpen() && silentTicks % PING_TICKS == 0) {
        lane.send(lane.bulk ? BULK_PING : CONTROL_PING);
      }
    }
    checkFullPackets(isMember);
    if (probe != null) {
      ticksSinceProbe++;
      judge(probe.isDone() ? probe.resultNow() : null);
    } else if (isMember && (isSilent(control, SUSPECT_TICKS) || isSilent(bulk, SUSPECT_TICKS))) {
      probe = prober.get();
      ticksSinceProbe = 0;
      ticksSinceAnswer = 0;
    }
  }

  /** Whether large messages pass, as far as this node knows. */
  boolean isBulkWorking() {
    return bulk.isOpen() && bulk.silentTicks() < SUSPECT_TICKS + GRACE_TICKS && pongsOwed == 0;
  }

  private void checkFullPackets(boolean isMember) {
    if (seenOpenings != bulk.openings()) {
      seenOpenings = bulk.openings();
      pongsOwed = BURST_PINGS;
    }
    if (++ticksSinceBurst > BURST_TICKS && pongsOwed > 0 && isMember && bulk.isOpen()) {
      ticksSinceBurst = 0;
      pongsOwed = BURST_PINGS;
      for (int ping = 0; ping < BURST_PINGS; ping++) {
        bulk.send(BULK_PING);
      }
    }
  }

  private void judge(@Nullable Probe found) {
    if (found == Probe.ANSWERED) {
      if (++ticksSinceAnswer >= GRACE_TICKS) {
        endSilent(SUSPECT_TICKS + ticksSinceProbe, "a new one works");
      }
    } else if (found == Probe.UNREACHABLE
        && lanes.stream().allMatch(lane -> lane.silentTicks() >= ticksSinceProbe)) {
      endSilent(SUSPECT_TICKS, "no new one can be made");
    } else if (ticksSinceProbe >= (found == null ? GIVE_UP_TICKS : SUSPECT_TICKS)) {
      probe = null;
    }
  }

  private void endSilent(long ticks, String why) {
    probe = null;
    for (PeerLane lane : lanes) {
      if (isSilent(lane, ticks)) {
        lane.drop("the %s is silent, and %s".formatted(lane, why));
      }
    }
  }

  private static boolean isSilent(PeerLane lane, long ticks) {
    return lane.isOpen() && lane.silentTicks() >= ticks;
  }
}
