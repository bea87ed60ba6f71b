package dev.keelson.simulation.world;

import dev.keelson.client.internal.platform.Platform;
import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Call;
import dev.keelson.protocol.Hello;
import dev.keelson.protocol.ReleaseNumber;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Wire;
import dev.keelson.server.host.ClientLink;
import dev.keelson.server.wire.Principal;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A workstation's connection to a gateway: two ordered streams, which break but never skip. */
public final class Connection {
  private final World world;
  private final Cluster cluster;
  private final Workstation workstation;
  private final Machine gateway;
  private final Network.Pipe up;
  private final Network.Pipe down;
  private final Long2ObjectOpenHashMap<Request> unanswered = new Long2ObjectOpenHashMap<>();
  private final ClientEnd client;
  private @Nullable GatewayEnd server;
  private boolean answersAreLost;
  private boolean callsAreLost;
  private boolean uploading;
  private final List<Call> behindUpload = new ArrayList<>();

  Connection(
      Cluster cluster,
      Workstation workstation,
      Machine gateway,
      Hello.Client hello,
      Platform.Listener listener) {
    this.world = cluster.world();
    this.cluster = cluster;
    this.workstation = workstation;
    this.gateway = gateway;
    this.up = cluster.network().new Pipe(workstation.site(), gateway.id(), false);
    this.down = cluster.network().new Pipe(gateway.id(), workstation.site(), false);
    this.client = new ClientEnd(listener);
    up.send(() -> accept(cluster.principalOf(hello.name())));
  }

  public Workstation workstation() {
    return workstation;
  }

  public Machine gateway() {
    return gateway;
  }

  /** Breaks the connection. What is in flight is lost, and both ends hear of it. */
  public void reset() {
    callsAreLost = true;
    answersAreLost = true;
    hangUp();
    down.send(client::onClosed);
  }

  /** From now on the client hears nothing, not even that the connection has ended. */
  public void loseAnswers() {
    answersAreLost = true;
  }

  /** Holds calls back for this long, as behind a large one whose bytes both ends see moving. */
  public void uploadSlowly(long micros) {
    uploading = true;
    world.after(
        micros,
        () -> {
          uploading = false;
          behindUpload.forEach(client::send);
          behindUpload.clear();
        });
    reportProgress();
  }

  private void reportProgress() {
    if (server != null && uploading) {
      onPartOfCall();
      world.after(50 * World.MILLIS, this::reportProgress);
    }
  }

  private void onPartOfCall() {
    if (server != null) {
      server.onProgress();
      client.onProgress();
    }
  }

  Platform.Link link() {
    return client;
  }

  boolean isOpen() {
    return !client.closed && !workstation.program().isGone();
  }

  /** Tells the gateway, after all that was sent, that the client has gone. */
  void hangUp() {
    up.send(
        () -> {
          if (server != null) {
            server.onClosed();
          }
        });
  }

  private void accept(Principal principal) {
    SimulatedHost host = gateway.host();
    if (host == null) {
      down.send(client::onClosed);
    } else {
      server = new GatewayEnd(host, principal);
      down.send(() -> workstation.program().run(client.listener::onAccepted));
    }
  }

  private final class ClientEnd implements Platform.Link {
    private final Platform.Listener listener;
    private boolean closed;
    private long bytesSent;
    private long bytesReceived;

    ClientEnd(Platform.Listener listener) {
      this.listener = listener;
    }

    @Override
    public void send(Call call) {
      if (!isOpen()) {
        return;
      }
      if (uploading) {
        behindUpload.add(call);
        return;
      }
      byte[] encoded = Wire.CALL.encode(call);
      bytesSent += encoded.length;
      world.trace().data(workstation, "calls", gateway.id(), call, encoded);
      cluster.tap().onRequest(Connection.this, call.request());
      up.send(
          encoded.length,
          Connection.this::onPartOfCall,
          () -> {
            if (server != null && !callsAreLost) {
              server.onCall(encoded);
            }
          });
    }

    @Override
    public void flush() {
      workstation.maybeYield();
    }

    @Override
    public void close() {
      if (isOpen()) {
        closed = true;
        hangUp();
      }
    }

    @Override
    public long bytesSent() {
      return bytesSent;
    }

    @Override
    public long bytesReceived() {
      return bytesReceived;
    }

    void onProgress() {
      workstation.program().run(listener::onProgress);
    }

    void onAnswer(byte[] encoded) {
      workstation
          .program()
          .run(
              () -> {
                if (!closed && !answersAreLost) {
                  Answer answer = Wire.ANSWER.decode(encoded);
                  bytesReceived += encoded.length;
                  world.trace().data(workstation, "hears", gateway.id(), answer, encoded);
                  listener.onAnswer(answer);
                }
              });
    }

    void onClosed() {
      workstation
          .program()
          .run(
              () -> {
                if (!closed && (callsAreLost || !answersAreLost)) {
                  closed = true;
                  world.trace().note(workstation, "loses its connection", gateway);
                  listener.onClosed("connection reset", false);
                }
              });
    }
  }

  private final class GatewayEnd implements ClientLink {
    private final SimulatedHost host;
    private final SimulatedAgent agent;
    private final Principal principal;
    private @Nullable Listener listener;
    private boolean closed;

    GatewayEnd(SimulatedHost host, Principal principal) {
      this.host = host;
      this.principal = principal;
      this.agent = host.connect(this, connected -> listener = connected);
    }

    @Override
    public Principal principal() {
      return principal;
    }

    @Override
    public ReleaseNumber release() {
      return cluster.releaseOf(principal.name());
    }

    @Override
    public void send(Answer answer) {
      if (closed) {
        return;
      }
      byte[] encoded = Wire.ANSWER.encode(answer);
      Request request = unanswered.remove(answer.id());
      agent.afterStep(
          () -> {
            if (request != null) {
              cluster.tap().onAnswer(Connection.this, request, answer);
            } else {
              cluster.tap().onPush(Connection.this, answer);
            }
            down.send(encoded.length, client::onProgress, () -> client.onAnswer(encoded));
          });
    }

    @Override
    public void close() {
      closed = true;
      agent.afterStep(() -> down.send(client::onClosed));
      onClosed();
    }

    void onProgress() {
      agent.post(
          () -> {
            if (listener != null && !closed) {
              listener.onProgress();
            }
          });
    }

    void onCall(byte[] encoded) {
      if (host.program.isGone() && gateway.isUp()) {
        down.send(client::onClosed);
      }
      agent.post(
          () -> {
            if (listener != null && !closed) {
              Call call = Wire.CALL.decode(encoded);
              unanswered.put(call.id(), call.request());
              cluster.tap().onArrival(Connection.this, call);
              listener.onCall(call);
            }
          });
    }

    void onClosed() {
      agent.post(
          () -> {
            Listener last = listener;
            listener = null;
            closed = true;
            if (last != null) {
              last.onClosed();
            }
          });
    }
  }
}
