package dev.keelson.client.internal.session;

import dev.keelson.client.ClientOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Dials other gateways while the one that a session is connecting to says nothing, so that silent
 * addresses do not cost a timeout each. The gateway of the last session goes first, since it is
 * known to have been reachable.
 *
 * <p>The pause between two dials doubles, so thousands of clients that wait for busy nodes add only
 * a few handshakes each. It is longer still while two nodes have taken a connection and not
 * answered. Once half of the client's timeout has passed in silence, it dials all the addresses
 * that it was given.
 *
 * <p>The client's lock guards it.
 */
final class ParallelDials {
  private static final int FIRST_DIAL_TICKS = 2;
  private static final int BUSY_FACTOR = 4;

  private final Standby.Factory standbys;
  private final KnownGateways gateways;
  private final ClientOptions options;
  private final List<Standby> dials = new ArrayList<>();
  private final Set<String> excluded = new HashSet<>();

  /** Ticks spent on silent connections since the last session. */
  private long silentTicks;

  private long nextDialTicks = FIRST_DIAL_TICKS;

  ParallelDials(Standby.Factory standbys, KnownGateways gateways, ClientOptions options) {
    this.standbys = standbys;
    this.gateways = gateways;
    this.options = options;
  }

  /** Leaves out a gateway that would answer, but could not serve the last session. */
  void exclude(String address) {
    excluded.add(address);
  }

  /** The session's new connection to this address has been silent for a tick. */
  void onSilentTick(String connecting, boolean isQueued) {
    // One node that takes a connection and says nothing may be frozen. Two are more likely busy.
    boolean areBusy = isQueued && dials.stream().anyMatch(Standby::isQueued);
    if (++silentTicks >= (areBusy ? BUSY_FACTOR : 1) * nextDialTicks) {
      nextDialTicks *= 2;
      dial(gateways.all().reversed(), connecting, 1);
    }
    if (Duration.ofNanos(2 * silentTicks * Liveness.TICK_NANOS).compareTo(options.timeout()) >= 0) {
      dial(options.addresses(), connecting, Integer.MAX_VALUE);
    }
  }

  private void dial(List<String> addresses, String connecting, int most) {
    int before = dials.size();
    for (String address : addresses) {
      if (dials.size() - before < most && !address.equals(connecting) && excluded.add(address)) {
        dials.add(standbys.dial(address, Standby.Motive.NO_ANSWER));
      }
    }
  }

  /** Hands over a dial that was answered, or returns null. */
  @Nullable Standby takeAnswered(boolean evenIfSlow) {
    for (int i = 0; i < dials.size(); i++) {
      if (dials.get(i).isReady() && (evenIfSlow || !dials.get(i).isSlow())) {
        return dials.remove(i);
      }
    }
    return null;
  }

  /** Closes all dials. The next silence starts afresh. */
  void reset() {
    while (!dials.isEmpty()) {
      dials.getLast().close();
      dials.removeLast();
    }
    excluded.clear();
    silentTicks = 0;
    nextDialTicks = FIRST_DIAL_TICKS;
  }
}
