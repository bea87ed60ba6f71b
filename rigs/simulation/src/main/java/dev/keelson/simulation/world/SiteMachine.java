package dev.keelson.simulation.world;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.internal.platform.Platform;
import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Call;
import dev.keelson.protocol.Hello;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.SiteAddress;
import dev.keelson.protocol.Wire;
import dev.keelson.site.SiteNode;
import dev.keelson.site.WorkstationLink;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The machine of a site node, with its disk and its workstations' connections. */
public final class SiteMachine {
  private final World world;
  private final Cluster cluster;
  private final SiteAddress address;
  private final long memoryBytes;
  private final SiteDisk disk;
  private final Set<Wires> connections = new LinkedHashSet<>();
  private Workstation host;
  private @Nullable SiteNode node;

  SiteMachine(Cluster cluster, String name, long memoryBytes) {
    this.world = cluster.world();
    this.cluster = cluster;
    this.address = new SiteAddress(name, name + ":7400");
    this.memoryBytes = memoryBytes;
    this.host = cluster.addWorkstation();
    this.disk = new SiteDisk(world, () -> host.program());
  }

  public SiteAddress address() {
    return address;
  }

  /** What the site node runs on. To the cluster it is a workstation. */
  public Workstation host() {
    return host;
  }

  public Reply.SiteReport report() {
    return Objects.requireNonNull(node).report();
  }

  /** The length of all the values that it has written to its disk. */
  public long bytesWritten() {
    return disk.bytesWritten();
  }

  /** From now on its disk ends no read. */
  public void hangDisk() {
    disk.hang();
  }

  /** From now on its disk serves one read at a time, each in this long. */
  public void slowDisk(long micros) {
    disk.slowTo(micros);
  }

  /** Starts the site node, unless it is running. */
  public void start() {
    if (node == null) {
      String[] nodes = cluster.machines().stream().map(Machine::address).toArray(String[]::new);
      ClientOptions options =
          ClientOptions.of(nodes).withName(address.name()).withCacheBytes(memoryBytes);
      host = new Workstation(cluster, host.site());
      node = new SiteNode(host, options, disk, () -> world.after(0, this::crash));
      node.start();
    }
  }

  /** Ends it without warning. Its disk loses any pages, and its workstations may not hear of it. */
  public void crash() {
    if (node != null) {
      node = null;
      host.crash();
      disk.loseSome();
      if (world.chance(0.5)) {
        List.copyOf(connections).forEach(wires -> wires.atSite.close());
      }
      connections.clear();
    }
  }

  Platform.Link connect(Workstation from, Hello.Client hello, Platform.Listener listener) {
    return new Wires(from, hello.name(), listener);
  }

  @Override
  public String toString() {
    return address.name();
  }

  /** One workstation's connection, as that sees it. */
  private final class Wires implements Platform.Link {
    private final Workstation workstation;
    private final String name;
    private final Platform.Listener listener;
    private final Network.Pipe up;
    private final Network.Pipe down;
    private final Program site = host.program();
    private final WorkstationLink atSite = new SiteEnd();
    private final Map<Long, Request> unanswered = new HashMap<>();
    private WorkstationLink.@Nullable Listener served;
    private boolean closed;
    private long bytesReceived;

    Wires(Workstation workstation, String name, Platform.Listener listener) {
      this.workstation = workstation;
      this.name = name;
      this.listener = listener;
      this.up = cluster.network().new Pipe(workstation.site(), host.site(), false);
      this.down = cluster.network().new Pipe(host.site(), workstation.site(), false);
      if (node instanceof SiteNode running) {
        connections.add(this);
        up.send(() -> site.run(() -> served = running.onConnect(atSite)));
      } else {
        atSite.close();
      }
    }

    @Override
    public void send(Call call) {
      if (!closed && !workstation.program().isGone()) {
        byte[] encoded = Wire.CALL.encode(call);
        world.trace().data(workstation, "calls", host.site(), call, encoded);
        unanswered.put(call.id(), call.request());
        tellSite(to -> to.onCall(Wire.CALL.decode(encoded)));
      }
    }

    @Override
    public void flush() {}

    @Override
    public void close() {
      closed = true;
      tellSite(WorkstationLink.Listener::onClosed);
    }

    @Override
    public long bytesSent() {
      return 0;
    }

    @Override
    public long bytesReceived() {
      return bytesReceived;
    }

    private void tellSite(Consumer<WorkstationLink.Listener> event) {
      up.send(() -> site.run(() -> Optional.ofNullable(served).ifPresent(event)));
    }

    private void tellWorkstation(Runnable event) {
      Runnable unlessClosed =
          () -> {
            if (!closed) {
              event.run();
            }
          };
      down.send(() -> workstation.program().run(unlessClosed));
    }

    private final class SiteEnd implements WorkstationLink {
      @Override
      public String name() {
        return name;
      }

      @Override
      public void send(Answer answer) {
        byte[] encoded = Wire.ANSWER.encode(answer);
        world.trace().count("answers of site nodes", answer.changes() == null ? 0 : 1);
        if (unanswered.remove(answer.id()) instanceof Request request) {
          cluster.tap().onSiteAnswer(workstation, request, answer);
        }
        tellWorkstation(
            () -> {
              bytesReceived += encoded.length;
              world.trace().data(workstation, "hears", host.site(), answer, encoded);
              listener.onAnswer(Wire.ANSWER.decode(encoded));
            });
      }

      @Override
      public void afterSent(Runnable task) {
        tellWorkstation(() -> site.run(task));
      }

      @Override
      public void close() {
        connections.remove(Wires.this);
        tellWorkstation(
            () -> {
              closed = true;
              listener.onClosed("connection reset", false);
            });
      }
    }
  }
}
