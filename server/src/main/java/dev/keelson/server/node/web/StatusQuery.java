package dev.keelson.server.node.web;

import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Call;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.server.host.ClientLink;
import dev.keelson.server.host.NodeLogic;
import dev.keelson.server.wire.Principal;

/**
 * Asks the logic for its status as a client would, so that a web request is refused for the same
 * reasons, such as a revoked certificate. It runs on the logic's thread.
 */
public final class StatusQuery implements ClientLink {
  private static final Reply SHUT_OUT = new Reply.Refused(Reply.Reason.DENIED, "Access is denied");

  private final Principal principal;
  private Reply reply = SHUT_OUT;

  private StatusQuery(Principal principal) {
    this.principal = principal;
  }

  /** Returns {@link Reply.Status} or {@link Reply.Refused}. */
  public static Reply ask(NodeLogic logic, Principal principal) {
    StatusQuery query = new StatusQuery(principal);
    Listener listener = logic.onConnect(query);
    listener.onCall(new Call(1, new Request.Admin.Status()));
    listener.onClosed();
    return query.reply;
  }

  @Override
  public Principal principal() {
    return principal;
  }

  @Override
  public void send(Answer answer) {
    reply = answer.reply();
  }

  @Override
  public void close() {}
}
