package dev.keelson.client.internal.txn;

import dev.keelson.client.internal.platform.Platform;
import dev.keelson.client.internal.session.Session;
import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Reply;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What the gateway has lately said of how many updates this client should run. */
final class Crowding implements Session.Participant {
  private record Heard(Reply.Crowded news, long untilNanos) {}

  private final Platform platform;
  private volatile @Nullable Heard heard;

  Crowding(Platform platform) {
    this.platform = platform;
  }

  /** Null unless the cluster is overloaded. */
  Reply.@Nullable Crowded news() {
    return heard instanceof Heard last && platform.nanoTime() - last.untilNanos < 0
        ? last.news
        : null;
  }

  @Override
  public void onNews(Answer answer) {
    if (answer.reply() instanceof Reply.Crowded crowded) {
      heard =
          new Heard(crowded, platform.nanoTime() + TimeUnit.MILLISECONDS.toNanos(crowded.millis()));
    }
  }

  @Override
  public boolean isRelying() {
    return false;
  }
}
