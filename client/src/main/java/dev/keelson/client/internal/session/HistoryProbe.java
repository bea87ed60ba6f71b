package dev.keelson.client.internal.session;

import dev.keelson.client.internal.platform.Platform;
import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Call;
import dev.keelson.protocol.Hello;
import dev.keelson.protocol.Reply;
import org.jspecify.annotations.Nullable;

/**
 * A short connection that asks whether the database's history contains a commit (I10). A node
 * answers that for whoever opens a session.
 */
final class HistoryProbe implements Platform.Listener {
  private final Platform.Signal ended;
  private volatile Reply.@Nullable Welcome welcome;

  private HistoryProbe(Platform.Signal ended) {
    this.ended = ended;
  }

  /** Null if the node gave no answer. */
  static Reply.@Nullable Welcome ask(
      Platform platform, String address, Hello.Client hello, Call open, long endNanos) {
    HistoryProbe probe = new HistoryProbe(platform.newSignal());
    Platform.Link link = platform.connect(address, hello, probe);
    try {
      link.send(open);
      link.flush();
      probe.ended.await(endNanos);
      return probe.welcome;
    } finally {
      link.close();
    }
  }

  @Override
  public void onAnswer(Answer answer) {
    if (answer.reply() instanceof Reply.Welcome answered) {
      welcome = answered;
    }
    if (welcome != null || answer.reply() instanceof Reply.Refused) {
      ended.raise();
    }
  }

  @Override
  public void onClosed(String reason, boolean denied) {
    ended.raise();
  }
}
