package dev.keelson.client.internal.txn;

import dev.keelson.client.internal.platform.Platform;
import dev.keelson.client.internal.session.Session;
import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Reply;
import java.util.concurrent.TimeUnit;

/** Remembers that the gateway has asked for updates to wait for it before they run. */
final class Crowding implements Session.Tenant {
  private final Platform platform;
  private volatile long untilNanos;

  Crowding(Platform platform) {
    this.platform = platform;
    untilNanos = platform.nanoTime();
  }

  boolean isCrowded() {
    return platform.nanoTime() - untilNanos < 0;
  }

  @Override
  public void onNews(Answer answer) {
    if (answer.reply() instanceof Reply.Crowded crowded) {
      untilNanos = platform.nanoTime() + TimeUnit.MILLISECONDS.toNanos(crowded.millis());
    }
  }

  @Override
  public boolean isRelying() {
    return false;
  }
}
