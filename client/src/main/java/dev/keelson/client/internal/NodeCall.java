package dev.keelson.client.internal;

import dev.keelson.client.internal.platform.Platform;
import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Call;
import dev.keelson.protocol.Hello;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.SiteAddress;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** One call to one node, on a connection of its own and with no session. */
final class NodeCall implements AutoCloseable {
  final String address;

  private final CompletableFuture<Reply> result = new CompletableFuture<>();
  private final Platform.Signal done;
  private final Platform.Link link;
  private final long endNanos;
  private final Runnable onNode;
  private volatile boolean accepted;

  /**
   * Sends the call. {@code onNode} runs, on any thread, if a node is found to run there. Whatever
   * accepts the connection and then stays silent counts as one, since a paused node does just that.
   */
  NodeCall(
      Platform platform,
      Hello.Client hello,
      String address,
      Request.Admin.Local request,
      long timeoutNanos,
      Runnable onNode) {
    this(
        platform,
        address,
        listener -> platform.connect(address, hello, listener),
        request,
        timeoutNanos,
        onNode);
  }

  /** Asks a site node for its report. */
  NodeCall(Platform platform, Hello.Client hello, SiteAddress site, long timeoutNanos) {
    this(
        platform,
        site.address(),
        listener -> platform.connectToSite(site, hello, listener),
        new Request.Admin.DescribeSite(),
        timeoutNanos,
        () -> {});
  }

  private NodeCall(
      Platform platform,
      String address,
      Function<Platform.Listener, Platform.Link> dial,
      Request.Admin.Local request,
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
  Reply reply() {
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
