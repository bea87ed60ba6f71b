package dev.keelson.client.internal.session;

import dev.keelson.client.internal.platform.Platform;
import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Call;
import dev.keelson.protocol.Hello;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Renews the client's locks while its session cannot. A session tries one gateway at a time, and
 * may wait longer for a few silent or cut-off ones than the lease lasts. This tries them side by
 * side. Each is sent a heartbeat at once, which may get through although no session opens in time.
 * The first that proves to reach the sequencer is sent another, and all the links are closed.
 *
 * <p>The client's lock guards it.
 */
final class Lifeline {
  /** A lock's holder probes its gateway every 2 s, and the lease is 7 s. */
  private static final int DOUBT_TICKS = 20;

  private static final int TICKS_BETWEEN_ATTEMPTS = 2;

  /** After this a new connection is quicker than TCP's next try. */
  private static final int PATIENCE_TICKS = 32;

  private static final long EARLY_RENEW = 1;
  private static final long OPEN = 2;
  private static final long RENEW = 3;

  private final Session session;
  private final Hello.Client hello;
  private final Gateways gateways;
  private final Map<String, Attempt> attempts = new LinkedHashMap<>();

  /** The nodes in the order in which they will be tried. */
  private final List<String> untried = new ArrayList<>();

  private int ticksSinceRenewal;

  Lifeline(Session session, Hello.Client hello, Gateways gateways) {
    this.session = session;
    this.hello = hello;
    this.gateways = gateways;
  }

  /** The session's gateway has shown that it reaches the sequencer, or there is no lock to keep. */
  void rest() {
    ticksSinceRenewal = 0;
    untried.clear();
    if (!attempts.isEmpty()) {
      List.copyOf(attempts.values()).forEach(Attempt::close);
    }
  }

  void tick() {
    if (!session.leases.renewsLocks()) {
      rest();
      return;
    }
    for (Attempt attempt : List.copyOf(attempts.values())) {
      if (++attempt.ticks > PATIENCE_TICKS) {
        attempt.close();
      }
    }
    if (++ticksSinceRenewal >= DOUBT_TICKS && ticksSinceRenewal % TICKS_BETWEEN_ATTEMPTS == 0) {
      tryAnother();
    }
  }

  private void tryAnother() {
    if (untried.isEmpty()) {
      untried.addAll(gateways.all());
      untried.removeAll(attempts.keySet());
    }
    if (!untried.isEmpty()) {
      String address = untried.removeFirst();
      attempts.put(address, new Attempt(address));
    }
  }

  private final class Attempt implements Platform.Listener {
    final String address;
    final Platform.Link link;
    int ticks;

    Attempt(String address) {
      this.address = address;
      this.link = session.platform.connect(address, hello, this);
      send(EARLY_RENEW, session.leases.lockRenewal());
      send(OPEN, session.opening());
    }

    @Override
    public void onAnswer(Answer answer) {
      session.runInOrder(() -> take(answer));
    }

    @Override
    public void onProgress() {}

    @Override
    public void onClosed(String reason, boolean denied) {
      session.runInOrder(this::close);
    }

    private void take(Answer answer) {
      if (attempts.get(address) != this) {
        return;
      }
      if (answer.id() == RENEW) {
        rest();
        untried.add(address);
      } else if (answer.reply() instanceof Reply.Welcome welcome && welcome.trusted()) {
        send(RENEW, session.leases.lockRenewal());
      } else if (answer.id() == OPEN) {
        close();
      }
    }

    private void send(long id, Request request) {
      link.send(new Call(id, request));
      session.platform.schedule(0, link::flush);
    }

    void close() {
      link.close();
      if (attempts.remove(address, this)) {
        session.counters.retire(link);
      }
    }
  }
}
