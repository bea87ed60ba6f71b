package dev.keelson.client.internal.session;

import dev.keelson.client.internal.platform.Platform;
import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Call;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Renews the client's locks while its session cannot. A session tries one gateway at a time, and
 * may wait longer for a few silent or cut-off ones than the lease lasts. Its heartbeats also queue
 * behind a large call or answer. This tries the gateways side by side, on links of its own. Each
 * carries heartbeats at once, which may get through although no session opens in time. The first
 * that proves to reach the sequencer is kept for as long as it goes on proving that.
 *
 * <p>A large upload can make a link too slow for a handshake within the lease. So it first waits
 * briefly for such a link to be {@linkplain #openAhead opened}.
 *
 * <p>The client's lock guards it.
 */
final class LockKeepAlive {
  /** A lock's holder probes its gateway every 2 s, and the lease is 7 s. */
  private static final int DOUBT_TICKS = 20;

  private static final int TICKS_BETWEEN_ATTEMPTS = 2;

  /** After this a new connection is quicker than TCP's next try. */
  private static final int PATIENCE_TICKS = 32;

  /** While the session hears its gateway, an attempt may only be slow, and is kept this long. */
  private static final int SLOW_LINK_TICKS = 160;

  private static final int PROBE_TICKS = 12;

  /** A heartbeat that is unanswered for this long may be behind a large call or answer. */
  private static final long HELD_UP_NANOS = 750_000_000;

  /** The session is relied on again once no heartbeat has been held up for this long. */
  private static final int WARY_TICKS = 32;

  private final Dialer dialer;
  private final ConnectionGuard guard;
  private final Leases leases;
  private final Supplier<Request> opening;
  private final BooleanSupplier hearsGateway;
  private final KnownGateways gateways;
  private final List<Attempt> attempts = new ArrayList<>();

  /** The nodes in the order in which they will be tried. */
  private final List<String> untried = new ArrayList<>();

  /** The uploads that wait for an attempt's first answer. There are none without an attempt. */
  private final List<Platform.Signal> uploads = new ArrayList<>();

  /** When the first of {@link #uploads} stops waiting. No upload begins to wait after that. */
  private long waitEndNanos;

  private int ticksSinceRenewal;

  /** What is left of {@link #WARY_TICKS}. */
  private int waryTicks;

  LockKeepAlive(
      Dialer dialer,
      ConnectionGuard guard,
      KnownGateways gateways,
      Leases leases,
      Supplier<Request> opening,
      BooleanSupplier hearsGateway) {
    this.dialer = dialer;
    this.guard = guard;
    this.leases = leases;
    this.opening = opening;
    this.hearsGateway = hearsGateway;
    this.gateways = gateways;
  }

  /**
   * The session's gateway has shown that it reaches the sequencer. Between two large calls that is
   * not enough: the heartbeats that waited behind the first repeat a stamp from before it.
   */
  void onQuorum() {
    if (waryTicks == 0) {
      rest();
    }
  }

  /**
   * Opens a link to the session's gateway, unless there is one. Returns a signal for its first
   * answer or its end, or null if a link is already renewing or an earlier upload has waited for it
   * in vain.
   */
  Platform.@Nullable Signal openAhead(String address, long deadlineNanos) {
    waryTicks = WARY_TICKS;
    if (attempts.stream().anyMatch(attempt -> attempt.isAnswered)) {
      return null;
    } else if (attempts.isEmpty()) {
      attempts.add(new Attempt(address));
    }
    if (uploads.isEmpty()) {
      waitEndNanos = deadlineNanos;
    } else if (dialer.platform.nanoTime() - waitEndNanos >= 0) {
      return null;
    }
    Platform.Signal signal = dialer.platform.newSignal();
    uploads.add(signal);
    return signal;
  }

  private void releaseUploads() {
    uploads.forEach(Platform.Signal::raise);
    uploads.clear();
  }

  void rest() {
    ticksSinceRenewal = 0;
    untried.clear();
    if (!attempts.isEmpty()) {
      List.copyOf(attempts).forEach(Attempt::close);
    }
  }

  void tick(LongSupplier heartbeatWaitNanos) {
    if (!leases.renewsLocks()) {
      waryTicks = 0;
      rest();
      return;
    }
    boolean isHeldUp = heartbeatWaitNanos.getAsLong() >= HELD_UP_NANOS;
    waryTicks = isHeldUp || !uploads.isEmpty() ? WARY_TICKS : Math.max(0, waryTicks - 1);
    if (isHeldUp && attempts.isEmpty()) {
      ticksSinceRenewal = Math.max(ticksSinceRenewal, DOUBT_TICKS - 1);
    }
    for (Attempt attempt : List.copyOf(attempts)) {
      attempt.tick();
    }
    if (++ticksSinceRenewal >= DOUBT_TICKS && ticksSinceRenewal % TICKS_BETWEEN_ATTEMPTS == 0) {
      tryAnother();
    }
  }

  private void tryAnother() {
    if (untried.isEmpty()) {
      untried.addAll(gateways.all());
      attempts.stream()
          .filter(attempt -> attempt.ticks <= PATIENCE_TICKS)
          .forEach(attempt -> untried.remove(attempt.address));
    }
    if (!untried.isEmpty()) {
      attempts.add(new Attempt(untried.removeFirst()));
    }
  }

  private final class Attempt implements Platform.Listener {
    final String address;
    final Platform.Link link;
    final long openCall;
    long lastCall;

    /** The answer to this link's last heartbeat. Another gateway's may be older. */
    Reply.Stamp stamp = leases.stamp();

    boolean isAnswered;
    boolean isOpen;

    /** Since it was made, or last showed that it reaches the sequencer. */
    int ticks;

    Attempt(String address) {
      this.address = address;
      this.link = dialer.connect(address, this);
      renew();
      openCall = send(opening.get());
    }

    void tick() {
      if (++ticks > (hearsGateway.getAsBoolean() ? SLOW_LINK_TICKS : PATIENCE_TICKS)) {
        close();
      } else if (isAnswered && ticks % Leases.LOCKING_TICKS == 0) {
        renew();
        if (isOpen && ticks == PROBE_TICKS) {
          send(Request.Sync.PLAIN);
        }
      }
    }

    @Override
    public void onAnswer(Answer answer) {
      guard.runInOrder(() -> take(answer));
    }

    @Override
    public void onClosed(String reason, boolean denied) {
      guard.runInOrder(this::close);
    }

    private void take(Answer answer) {
      if (!attempts.contains(this)) {
        return;
      }
      Reply reply = answer.reply();
      if (reply instanceof Reply.Stamp latest) {
        stamp = latest;
        if (!isAnswered) {
          isAnswered = true;
          renew();
          releaseUploads();
        }
      } else if (answer.id() == openCall
          && !(reply instanceof Reply.Welcome welcome && welcome.trusted())) {
        close();
      } else if (Liveness.showsQuorum(reply)) {
        isOpen = true;
        ticks = 0;
        attempts.remove(this);
        rest();
        attempts.add(this);
        renew();
      }
    }

    private void renew() {
      send(leases.lockRenewal(stamp));
    }

    private long send(Request request) {
      link.send(new Call(++lastCall, request));
      dialer.platform.schedule(0, link::flush);
      return lastCall;
    }

    void close() {
      link.close();
      if (attempts.remove(this)) {
        dialer.retire(link);
      }
      if (attempts.isEmpty()) {
        releaseUploads();
      }
    }
  }
}
