package dev.keelson.server.node.web;

import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Call;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.server.host.ClientLink;
import dev.keelson.server.host.GatewayLogic;
import dev.keelson.server.node.loop.AgentRunner;
import dev.keelson.server.wire.Principal;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Asks a gateway for the node's status as a client would, so that a web request is refused for the
 * same reasons, such as a revoked certificate. It runs on that gateway's thread.
 */
public final class StatusQuery implements ClientLink {
  private static final Reply SHUT_OUT = new Reply.Refused(Reply.Reason.DENIED, "Access is denied");

  private final AgentRunner runner;
  private final Principal principal;
  private final Consumer<Reply> then;
  private @Nullable Listener listener;

  private StatusQuery(AgentRunner runner, Principal principal, Consumer<Reply> then) {
    this.runner = runner;
    this.principal = principal;
    this.then = then;
  }

  /** Hands on {@link Reply.Status} or {@link Reply.Refused}. Any thread may call this. */
  public static void ask(
      AgentRunner runner, GatewayLogic gateway, Principal principal, Consumer<Reply> then) {
    StatusQuery query = new StatusQuery(runner, principal, then);
    runner.submit(
        () -> {
          Listener listener = gateway.onConnect(query);
          query.listener = listener;
          listener.onCall(new Call(1, new Request.Admin.Status()));
        });
  }

  @Override
  public Principal principal() {
    return principal;
  }

  @Override
  public void send(Answer answer) {
    finish(answer.reply());
  }

  @Override
  public void close() {
    finish(SHUT_OUT);
  }

  private void finish(Reply reply) {
    if (listener != null) {
      runner.post(listener::onClosed);
      listener = null;
      then.accept(reply);
    }
  }
}
