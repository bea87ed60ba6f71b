package dev.keelson.server.gateway;

import dev.keelson.protocol.Request;
import dev.keelson.server.gateway.session.Session;
import dev.keelson.server.gateway.session.Sessions;
import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.limits.GatewayLimits;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.support.Counter;
import dev.keelson.server.support.Period;
import dev.keelson.server.support.Ticker;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Serves the sessions' read index requests, and closes the sessions when it cannot reach a
 * majority. A cluster's only node keeps them, since they could only come back.
 */
final class ReadIndex {
  private static final long PROBE_MICROS = 100_000;

  /**
   * After all nodes have restarted, every gateway is as late as the next, and each workstation that
   * is sent away costs a cold node another handshake. So for this long, or until a probe has been
   * prompt, it is left to the workstations to give up.
   */
  private static final long STARTING_MICROS = 10_000_000;

  private final AgentContext context;
  private final CoreLink core;
  private final LedgerView feed;
  private final Sessions sessions;

  private final Ticker ticker;
  private final Period probing = new Period(PROBE_MICROS);

  /** The sessions that wait to be opened. Others that are not open only ask for the status. */
  private final Set<Session> opening = new HashSet<>();

  /** When the unanswered probe was sent, or never. */
  private long probeMicros = Long.MAX_VALUE;

  /** The ticker's lost time when that probe was sent. */
  private long lostAtProbeMicros;

  private long lastProbeTookMicros;

  /**
   * What a probe takes without this gateway's own load. One is not late until it has taken half as
   * long again, or slow links would close every session. Only a probe sent while no session is open
   * raises it, so that it does not grow with a queue, and only as far as the probe before took, so
   * that one which waited out a fault does not count.
   */
  private long usualProbeMicros;

  private long startingUntilMicros;
  private int inFlight;

  ReadIndex(
      AgentContext context, CoreLink core, LedgerView feed, Sessions sessions, Ticker ticker) {
    this.ticker = ticker;
    this.context = context;
    this.core = core;
    this.feed = feed;
    this.sessions = sessions;
    this.startingUntilMicros = context.now() + STARTING_MICROS;
  }

  /** The read indexes that open sessions are waiting for. */
  int inFlight() {
    return inFlight;
  }

  /** Notes that a call has been dispatched. */
  void onCall(Session session, long call) {
    session.recentCalls.add(call, core.nextTicket());
  }

  /**
   * Runs the task after a read index. While those are stalled, new calls are refused instead.
   *
   * <p>A transaction that has already made a call, such as a fetch, can use any read index that was
   * asked for since. Under load there is one, which saves it a round trip to the leader.
   *
   * @param afterCall as in {@link Request.Sync}
   */
  void whenPresent(Session session, long afterCall, Runnable task) {
    if (isStalled(context.now()) && (session.open || session.callsInFlight == 1)) {
      context.count(Counter.SESSIONS_DROPPED);
      sessions.close(session);
    } else if (session.open) {
      inFlight++;
      core.whenPresent(
          session.recentCalls.firstTicketAfter(afterCall, core.nextTicket()),
          () -> {
            inFlight--;
            task.run();
          });
    } else {
      opening.add(session);
      core.whenPresent(
          () -> {
            opening.remove(session);
            task.run();
          });
    }
  }

  /**
   * Updates need no read index, so the probes may be all that brings news of the cores' lag.
   *
   * @param eager whether to probe at every tick
   */
  void tick(long now, boolean eager) {
    if (isStalled(now)) {
      // A client that has also asked for the status needs that answer to know whose node this is.
      sessions.closeAll(
          session -> session.open || (opening.contains(session) && session.callsInFlight == 1),
          Counter.SESSIONS_DROPPED);
      opening.removeIf(session -> session.closed);
    } else if (probeMicros == Long.MAX_VALUE
        && !sessions.all().isEmpty()
        && (probing.isDue(now) || eager)) {
      probeMicros = now;
      lostAtProbeMicros = ticker.lostMicros();
      boolean unloaded = sessions.openCount() == 0;
      core.whenPresent(() -> onProbed(unloaded));
    }
  }

  private void onProbed(boolean unloaded) {
    long tookMicros = context.now() - probeMicros;
    if (tookMicros < PROBE_MICROS) {
      startingUntilMicros = Long.MIN_VALUE;
    }
    usualProbeMicros = Math.min(tookMicros, unloaded ? lastProbeTookMicros : usualProbeMicros);
    lastProbeTookMicros = tookMicros;
    probeMicros = Long.MAX_VALUE;
  }

  /** The gateway's own lag does not count: its workstations would take their load with them. */
  private boolean isStalled(long now) {
    long heardUntil =
        Math.min(now, ticker.nextMicros()) - (ticker.lostMicros() - lostAtProbeMicros);
    return now > startingUntilMicros
        && probeMicros
            < heardUntil - Math.max(GatewayLimits.CUT_OFF_MICROS, usualProbeMicros * 3 / 2)
        && (probeMicros < heardUntil - GatewayLimits.STALLED_MICROS || core.isCutOff())
        && !feed.members().equals(List.of(context.node()));
  }
}
