package dev.keelson.client.internal.session;

import dev.keelson.client.internal.platform.Platform.Link;
import dev.keelson.client.internal.platform.Platform.Listener;
import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Call;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.SiteAddress;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds the site node that a distant client should use, so that no program has to name one. The
 * gateway lists them all, and the client takes the first that answers from nearby. The client's
 * lock guards it.
 */
final class SiteFinder {
  private static final System.Logger LOG = System.getLogger(SiteFinder.class.getName());

  private static final int FIRST_BACKOFF_TICKS = 8;
  private static final int LONGEST_BACKOFF_TICKS = 128;
  private static final int SEARCH_TICKS = 40;

  /** The first call includes the handshake, and any other may meet a busy moment. */
  private static final int CALLS_A_PROBE = 6;

  /** A site node that has served for this long is tried again at once. */
  private static final int PROVEN_TICKS = 40;

  private final Dialer dialer;
  private final ConnectionGuard guard;
  private final RoundTrips roundTrips;
  private final Runnable onFound;
  private final List<Probe> probes = new ArrayList<>();

  private List<SiteAddress> sites = List.of();
  private @Nullable SiteAddress chosen;
  private int backoffTicks = FIRST_BACKOFF_TICKS;
  private int searchTicks;
  private long nextSearchNanos;

  SiteFinder(Dialer dialer, ConnectionGuard guard, RoundTrips roundTrips, Runnable onFound) {
    this.dialer = dialer;
    this.guard = guard;
    this.roundTrips = roundTrips;
    this.onFound = onFound;
    this.nextSearchNanos = dialer.platform.nanoTime();
  }

  /** The link of a new session, whose gateway will list the site nodes again if there are any. */
  Link connect(Function<Listener, Link> toGateway, Listener listener) {
    sites = List.of();
    return chosen == null
        ? toGateway.apply(listener)
        : new SiteLink(dialer, guard, roundTrips, this, chosen, toGateway, listener);
  }

  void onListed(List<SiteAddress> listed) {
    sites = listed;
  }

  /** The chosen site node has failed, after serving for this long. */
  void onFailed(String why, int servedTicks, boolean mayServeAgain) {
    LOG.log(Level.DEBUG, "{0} leaves {1}, which {2}", dialer.hello.name(), chosen, why);
    if (servedTicks >= PROVEN_TICKS) {
      backoffTicks = FIRST_BACKOFF_TICKS;
    }
    if (servedTicks < PROVEN_TICKS || !mayServeAgain) {
      chosen = null;
      backOff();
    }
  }

  /** Whether the client needs more round trips to tell if it is distant. */
  boolean wantsPing() {
    return !sites.isEmpty() && roundTrips.shortestNanos() == 0;
  }

  /** A tick of an open session that has no site node. */
  void tick() {
    if (!probes.isEmpty()) {
      if (++searchTicks > SEARCH_TICKS) {
        endSearch();
      }
    } else if (!sites.isEmpty()
        && roundTrips.isDistant()
        && dialer.platform.nanoTime() - nextSearchNanos >= 0) {
      searchTicks = 0;
      backOff();
      sites.forEach(site -> probes.add(new Probe(site)));
    }
  }

  void endSearch() {
    List.copyOf(probes).forEach(Probe::close);
  }

  /** By chance, so that a site's workstations do not all come back at once. */
  private void backOff() {
    long pause = backoffTicks * Liveness.TICK_NANOS;
    nextSearchNanos =
        dialer.platform.nanoTime() + pause - Math.floorMod(dialer.platform.randomLong(), pause / 2);
    backoffTicks = Math.min(2 * backoffTicks, LONGEST_BACKOFF_TICKS);
  }

  private final class Probe implements Listener {
    private final SiteAddress site;
    private final Link link;
    private int calls;
    private long sentNanos;

    Probe(SiteAddress site) {
      this.site = site;
      this.link = dialer.connectToSite(site, this);
      call();
    }

    @Override
    public void onAnswer(Answer answer) {
      long now = dialer.platform.nanoTime();
      guard.runInOrder(() -> take(answer.reply(), now - sentNanos));
    }

    @Override
    public void onClosed(String reason, boolean denied) {
      guard.runInOrder(this::close);
    }

    private void take(Reply reply, long nanos) {
      if (!probes.contains(this)
          || !(reply instanceof Reply.SiteReport report && report.trouble().isEmpty())) {
        close();
      } else if (nanos < Math.min(RoundTrips.DISTANT_NANOS, roundTrips.shortestNanos() / 2)) {
        chosen = site;
        endSearch();
        onFound.run();
      } else if (calls < CALLS_A_PROBE) {
        call();
      } else {
        close();
      }
    }

    private void call() {
      sentNanos = dialer.platform.nanoTime();
      link.send(new Call(++calls, new Request.Admin.DescribeSite()));
      dialer.platform.schedule(0, link::flush);
    }

    private void close() {
      link.close();
      probes.remove(this);
    }
  }
}
