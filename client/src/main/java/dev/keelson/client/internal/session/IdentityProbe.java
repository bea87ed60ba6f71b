package dev.keelson.client.internal.session;

import dev.keelson.client.internal.platform.Platform;
import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;

/**
 * A connection that asks one address which database it holds, and tells {@link IdentityCheck}. Many
 * run at once, so the time to connect does not grow with a list of outdated addresses.
 *
 * <p>The client's lock guards it.
 */
final class IdentityProbe implements Platform.Listener {
  private final ConnectionGuard guard;
  private final Runnable onEnded;
  private final IdentityCheck identityCheck;
  private final String address;
  private final Platform.Link link;
  private boolean closed;

  IdentityProbe(
      Dialer dialer,
      ConnectionGuard guard,
      IdentityCheck identityCheck,
      String address,
      Runnable onEnded) {
    this.guard = guard;
    this.onEnded = onEnded;
    this.identityCheck = identityCheck;
    this.address = address;
    this.link = dialer.connect(address, this);
    dialer.send(link, new Request.Admin.Status());
  }

  /** Nothing that it hears afterwards counts. */
  void close() {
    closed = true;
    link.close();
  }

  @Override
  public void onAnswer(Answer answer) {
    if (answer.reply() instanceof Reply.Status reply) {
      end(reply.status().identity());
    } else if (answer.reply() instanceof Reply.Refused) {
      end(0);
    }
  }

  @Override
  public void onClosed(String reason, boolean denied) {
    end(0);
  }

  private void end(long identity) {
    guard.runInOrder(
        () -> {
          if (!closed) {
            close();
            identityCheck.onIdentified(address, identity);
            identityCheck.onTried(address);
            onEnded.run();
          }
        });
  }
}
