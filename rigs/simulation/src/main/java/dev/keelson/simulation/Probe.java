package dev.keelson.simulation;

import dev.keelson.client.internal.platform.Platform;
import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Call;
import dev.keelson.protocol.Hello;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Workstation;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** A bare session, for requests that the client library would not send, or not just then. */
final class Probe implements Platform.Listener {

  private final Platform.Link link;
  private final Map<Long, Consumer<Reply>> waiting = new TreeMap<>();
  private long lastCall;

  Probe(Workstation workstation, Machine gateway, String name) {

    this.link = workstation.connect(gateway.address(), new Hello.Client(name), this);
  }

  /** Sends one request through a session of its own. The reply may never come. */
  static void ask(Workstation from, Machine gateway, Request request, Consumer<Reply> then) {
    Probe probe = new Probe(from, gateway, from.toString());
    Consumer<Reply> finish = then.andThen(_ -> probe.link.close());
    if (request instanceof Request.Admin.Local) {
      probe.send(request, finish);
    } else {
      probe.send(
          new Request.Open(0, 0, 0),
          welcome -> {
            if (welcome instanceof Reply.Welcome) {
              probe.send(request, finish);
            }
          });
    }
  }

  void send(Request request, Consumer<Reply> then) {
    waiting.put(++lastCall, then);
    link.send(new Call(lastCall, request));
  }

  @Override
  public void onAnswer(Answer answer) {
    if (waiting.remove(answer.id()) instanceof Consumer<Reply> then) {
      then.accept(answer.reply());
    }
  }

  @Override
  public void onProgress() {}

  @Override
  public void onClosed(String reason, boolean denied) {}
}
