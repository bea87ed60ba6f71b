package dev.keelson.server.node.web;

import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Call;
import dev.keelson.protocol.NodeStatus;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.server.host.ClientLink;
import dev.keelson.server.host.GatewayLogic;
import dev.keelson.server.node.loop.AgentRunner;
import dev.keelson.server.wire.Principal;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Calls a gateway for one web request as a client would, so that it is refused for the same
 * reasons, such as a revoked certificate. Its calls block.
 */
public final class WebSession implements AutoCloseable {
  private static final long PATIENCE_SECONDS = 15;
  private static final Reply CLOSED =
      new Reply.Refused(Reply.Reason.UNAVAILABLE, "The cluster is unavailable through this node");
  private static final Reply SILENT =
      new Reply.Refused(Reply.Reason.UNAVAILABLE, "The cluster did not answer in time");

  /** The gateway did not carry out a call. */
  @SuppressWarnings("serial")
  static final class RefusedException extends RuntimeException {
    final Reply.Reason reason;

    RefusedException(Reply.Refused refusal) {
      super(refusal.message());
      reason = refusal.reason();
    }
  }

  private final AgentRunner runner;
  private final CompletableFuture<ClientLink.Listener> listener = new CompletableFuture<>();
  private volatile CompletableFuture<Answer> awaited = new CompletableFuture<>();
  private volatile boolean isClosed;

  /** Why the gateway has closed the session. It says so first if it denies access. */
  private volatile Reply whyClosed = CLOSED;

  private long calls;

  public WebSession(AgentRunner runner, GatewayLogic gateway, Principal principal) {
    this.runner = runner;
    runner.submit(() -> listener.complete(gateway.onConnect(new Link(principal))));
  }

  /** Opens the session, as reading takes, and returns the newest commit's number. */
  long open() {
    Answer welcome = exchange(new Request.Open(0, 0, 0, false, Request.Open.Wanted.EITHER));
    return Objects.requireNonNull(welcome.changes()).through();
  }

  <R extends Reply> R call(Request request, Class<R> expected) {
    return expected.cast(exchange(request).reply());
  }

  NodeStatus status() {
    return call(new Request.Admin.Status(), Reply.Status.class).status();
  }

  private Answer exchange(Request request) {
    Call call = new Call(++calls, request);
    awaited = new CompletableFuture<>();
    if (isClosed) {
      awaited.complete(new Answer(0, null, whyClosed));
    }
    runner.submit(() -> listener.join().onCall(call));
    Answer answer =
        awaited
            .completeOnTimeout(new Answer(0, null, SILENT), PATIENCE_SECONDS, TimeUnit.SECONDS)
            .join();
    if (answer.reply() instanceof Reply.Refused refusal) {
      throw new RefusedException(refusal);
    }
    return answer;
  }

  @Override
  public void close() {
    runner.submit(() -> listener.join().onClosed());
  }

  private final class Link implements ClientLink {
    private final Principal principal;

    Link(Principal principal) {
      this.principal = principal;
    }

    @Override
    public Principal principal() {
      return principal;
    }

    @Override
    public String address() {
      return "the status page";
    }

    @Override
    public void send(Answer answer) {
      if (answer.id() == 0 && answer.reply() instanceof Reply.Refused) {
        whyClosed = answer.reply();
      }
      if (answer.id() != 0 || answer.reply() instanceof Reply.Refused) {
        awaited.complete(answer);
      }
    }

    @Override
    public void close() {
      isClosed = true;
      send(new Answer(0, null, whyClosed));
    }
  }
}
