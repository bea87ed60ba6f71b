package dev.keelson.server.node.net;

import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Call;
import dev.keelson.protocol.Input;
import dev.keelson.protocol.MalformedException;
import dev.keelson.protocol.Output;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.TooLargeException;
import dev.keelson.protocol.Wire;
import dev.keelson.server.host.ClientLink;
import dev.keelson.server.host.GatewayLogic;
import dev.keelson.server.wire.Principal;
import io.netty.channel.Channel;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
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

  /** By call, the memory of those that await an answer. */
  private final Long2LongOpenHashMap unanswered = new Long2LongOpenHashMap(4);

  /** The memory of those, and of the calls that need no answer and await the logic. */
  private long callBytes;

  private boolean inFrame;

  ClientConnection(Channel channel, Traffic traffic, Clients clients, Principal principal) {
    super(channel, traffic);
    this.clients = clients;
    this.principal = principal;
  }

  void introduceTo(GatewayLogic logic) {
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
    changeCallBytes(-unanswered.remove(answer.id()));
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

  /** Ends the connection, and tells the client why. */
  void turnAway(Reply.Reason reason, String why) {
    send(new Answer(0, null, new Reply.Refused(reason, why)));
    flush();
    drop(why);
  }

  @Override
  void onExpired(String why) {
    turnAway(Reply.Reason.DENIED, why);
  }

  @Override
  void onFrame(byte[] bytes, int length) {
    if (hasEnded()) {
      return;
    } else if (inFrame) {
      inFrame = false;
      clients.frames().release(this);
    }
    long id = new Input(bytes, 0, length).readVarLong(); // A call starts with its number.
    if (unanswered.containsKey(id)) {
      throw new MalformedException("two calls in flight have the number " + id);
    }
    long allowance = clients.calls().allowance(callBytes) - CallBudget.OVERHEAD_BYTES;
    if (allowance < 0) {
      refuse(id, 0);
      return;
    }
    Input in = new Input(bytes, 0, length, allowance);
    try {
      deliver(Wire.CALL.decode(in), in.heapBytes() + CallBudget.OVERHEAD_BYTES);
    } catch (TooLargeException e) {
      refuse(id, e.neededBytes());
    }
  }

  @Override
  void onInput(int bytes, int unfinishedLength) {
    if (unfinishedLength > 0) {
      inFrame = true;
      clients.frames().onInput(this, unfinishedLength, bytes);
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
    traffic.runner.post(
        () -> {
          changeCallBytes(-callBytes);
          Objects.requireNonNull(listener).onClosed();
        });
  }

  private void deliver(Call call, long heapBytes) {
    boolean answered =
        !(call.request() instanceof Request.Forget || call.request() instanceof Request.Release);
    if (answered) {
      unanswered.put(call.id(), heapBytes);
    }
    changeCallBytes(heapBytes);
    tell(
        listener -> {
          listener.onCall(call);
          changeCallBytes(answered ? 0 : -heapBytes);
        });
  }

  private void refuse(long call, long neededBytes) {
    Reply refusal =
        neededBytes + CallBudget.OVERHEAD_BYTES > CallBudget.MAX_CALL_BYTES
            ? new Reply.Refused(
                Reply.Reason.LIMIT, "The request is larger than any that is allowed")
            : new Reply.Refused(
                Reply.Reason.OVERLOADED, "This node has no memory for more requests");
    send(new Answer(call, null, refusal));
  }

  private void changeCallBytes(long bytes) {
    callBytes += bytes;
    clients.calls().add(bytes);
  }

  private void tell(Consumer<Listener> event) {
    if (hasEnded()) {
      return;
    }
    traffic.runner.post(
        () -> {
          if (!closedByLogic) {
            event.accept(Objects.requireNonNull(listener));
          }
        });
  }
}
