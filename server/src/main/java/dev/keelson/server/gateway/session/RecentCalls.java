package dev.keelson.server.gateway.session;

/** A session's last few calls, each with the first read index to be asked for after it arrived. */
public final class RecentCalls {
  private static final int KEPT = 8;

  private final long[] calls = new long[KEPT];
  private final long[] tickets = new long[KEPT];
  private int next;

  public void add(long call, long ticket) {
    calls[next] = call;
    tickets[next] = ticket;
    next = (next + 1) % KEPT;
  }

  /** The earliest ticket of the calls with higher numbers than this, or else the present one. */
  public long firstTicketAfter(long call, long present) {
    long first = present;
    for (int i = 0; i < KEPT; i++) {
      if (calls[i] > call && tickets[i] > 0) {
        first = Math.min(first, tickets[i]);
      }
    }
    return first;
  }
}
