package dev.keelson.server.node.net;

import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Call;
import dev.keelson.protocol.Output;
import dev.keelson.protocol.Wire;
import dev.keelson.server.host.ClientLink;
import dev.keelson.server.host.NodeLogic;
import dev.keelson.server.wire.Principal;
import io.netty.channel.Channel;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A client's connection. */
final class ClientConnection extends Connection implements ClientLink {
  private final Clients clients;
  private final Principal principal;

  /** Null before the logic has been told of the client. */
  private @Nullable Listener listener;

  private boolean closedByLogic;

  ClientConnection(Channel channel, Traffic traffic, Clients clients, Principal principal) {
    super(channel, traffic);
    this.clients = clients;
    this.principal = principal;
  }

  void introduceTo(NodeLogic logic) {
    listener = logic.onConnect(this);
  }

  /** Tells the logic that the client is not silent, although no call is complete. */
  void reportProgress() {
    tell(Listener::onProgress);
  }

  @Override
  public Principal principal() {
    return principal;
  }

  @Override
  public void send(Answer answer) {
    if (hasEnded()) {
      return;
    }
    Output frame = traffic.encode(Wire.ANSWER, answer);
    send(frame.array(), frame.size());
    clients.boundBacklog(this);
  }

  @Override
  public void close() {
    closedByLogic = true;
    flush();
    end();
  }

  @Override
  void onFrame(byte[] bytes, int length) {
    Call call = Wire.CALL.decode(bytes, 0, length);
    if (length > FrameBudget.FREE_BYTES) {
      clients.frames().release(this);
    }
    tell(listener -> listener.onCall(call));
  }

  @Override
  void onInput(int bytes, int unfinishedLength) {
    if (unfinishedLength > FrameBudget.FREE_BYTES) {
      clients.frames().onInput(this, unfinishedLength, bytes);
    }
    if (unfinishedLength > 0) {
      reportProgress();
    }
  }

  @Override
  void onBacklogChange(long bytes) {
    clients.onBacklogChange(bytes);
  }

  @Override
  void onEnd() {
    clients.remove(this);
    traffic.loop.post(() -> Objects.requireNonNull(listener).onClosed());
  }

  private void tell(Consumer<Listener> event) {
    if (hasEnded()) {
      return;
    }
    traffic.loop.post(
        () -> {
          if (!closedByLogic) {
            event.accept(Objects.requireNonNull(listener));
          }
        });
  }
}
