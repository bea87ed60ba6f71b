package dev.keelson.client.internal.session;

import dev.keelson.client.internal.platform.Platform;
import dev.keelson.client.internal.platform.Platform.Link;
import dev.keelson.protocol.Answer;
import java.util.function.Function;

/**
 * One link to a gateway, which carries at most one session. It is opening, then open, then gone
 * (I6). The client's lock guards it, but {@link #open} may be read without.
 */
final class Connection implements Platform.Listener {
  /** Hears of a connection's events, on the link's thread and without the lock. */
  interface Events {
    void onAnswer(Connection from, Answer answer);

    void onProgress(Connection from);

    void onClosed(Connection from, String reason, boolean denied);

    /** What answered is no node of the client's cluster. */
    void onStranger(Connection from, String reason);
  }

  final String address;
  final long sinceNanos;
  final Link link;
  private final Events events;
  volatile boolean open;

  /** Whether the other side has taken the connection, so that dialling again would gain nothing. */
  volatile boolean accepted;

  /** Whether the client is about to move. New calls then wait for the next session. */
  boolean leaving;

  /** Whether new calls wait, for a while, so that those in flight can end before a move. */
  boolean draining;

  boolean stranger;

  Connection(
      String address, long nowNanos, Events events, Function<Platform.Listener, Link> connect) {
    this.address = address;
    this.sinceNanos = nowNanos;
    this.events = events;
    this.link = connect.apply(this);
  }

  boolean holdsCallsBack() {
    return leaving || draining;
  }

  /** Whether it reads through a site node. Needs no lock. */
  boolean hasSite() {
    return link instanceof SiteLink both && both.isJoined();
  }

  @Override
  public void onAnswer(Answer answer) {
    events.onAnswer(this, answer);
  }

  @Override
  public void onAccepted() {
    accepted = true;
  }

  @Override
  public void onProgress() {
    events.onProgress(this);
  }

  @Override
  public void onClosed(String reason, boolean denied) {
    events.onClosed(this, reason, denied);
  }

  @Override
  public void onStranger(String reason) {
    events.onStranger(this, reason);
  }
}
