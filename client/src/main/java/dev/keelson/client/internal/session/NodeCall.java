package dev.keelson.client.internal.session;

import dev.keelson.client.internal.platform.Platform;
import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Call;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** One call to one node, on a connection of its own beside the session. */
public final class NodeCall implements AutoCloseable {
  public final String address;

  private final CompletableFuture<Reply> result = new CompletableFuture<>();
  private final Platform.Signal done;
  private final Platform.Link link;
  private final long endNanos;
  private final Runnable onNode;
  private volatile boolean accepted;

  NodeCall(
      Platform platform,
      String address,
      Function<Platform.Listener, Platform.Link> dial,
      Request request,
      long timeoutNanos,
      Runnable onNode) {
    this.address = address;
    done = platform.newSignal();
    endNanos = platform.nanoTime() + timeoutNanos;
    this.onNode = onNode;
    link = dial.apply(new Listener());
    link.send(new Call(1, request));
    link.flush();
  }

  /** Waits for the reply. A node that does not give one counts as refusing. */
  public Reply reply() {
    if (!result.isDone()) {
      done.await(endNanos);
      Reply silence =
          new Reply.Refused(Reply.Reason.UNAVAILABLE, address + " did not answer in time");
      if (result.complete(silence) && accepted) {
        onNode.run();
      }
    }
    return result.join();
  }

  @Override
  public void close() {
    link.close();
  }

  private final class Listener implements Platform.Listener {
    @Override
    public void onAccepted() {
      accepted = true;
    }

    @Override
    public void onAnswer(Answer answer) {
      // Of what is sent unasked, only a refusal ends the call.
      if (answer.id() != 0 || answer.reply() instanceof Reply.Refused) {
        result.complete(answer.reply());
        done.raise();
      }
    }

    @Override
    public void onNode() {
      onNode.run();
    }

    @Override
    public void onClosed(String reason, boolean denied) {
      Reply.Reason why = denied ? Reply.Reason.DENIED : Reply.Reason.UNAVAILABLE;
      result.complete(new Reply.Refused(why, address + ": " + reason));
      done.raise();
    }
  }
}
