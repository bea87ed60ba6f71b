package dev.keelson.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Call;
import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.NodeStatus;
import dev.keelson.protocol.ReleaseNumber;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.server.host.ClientLink;
import dev.keelson.server.host.GatewayLogic;
import dev.keelson.server.host.Host;
import dev.keelson.server.host.NodeLogic;
import dev.keelson.server.host.Recovered;
import dev.keelson.server.node.loop.Threading;
import dev.keelson.server.node.net.LoopbackPorts;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.WalRecord;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A real node whose logic a test plays. It records what the host tells it, and answers each call
 * with {@link #answerer}.
 */
final class Puppet implements NodeLogic, GatewayLogic, AutoCloseable {
  record Message(int from, PeerMessage message) {}

  final NodeConfig config;
  final FormatVersion clusterVersion;
  final BlockingQueue<Message> messages = new LinkedBlockingQueue<>();
  final BlockingQueue<Integer> linksDown = new LinkedBlockingQueue<>();
  final BlockingQueue<Long> durable = new LinkedBlockingQueue<>();
  final BlockingQueue<ClientLink> connected = new LinkedBlockingQueue<>();
  final BlockingQueue<ClientLink> closed = new LinkedBlockingQueue<>();
  final List<WalRecord> recoveredLog = new ArrayList<>();
  final Node node;
  volatile Function<Request, Reply> answerer = _ -> Reply.DONE;
  volatile Predicate<Request> withholds = _ -> false;
  volatile long identity;
  volatile List<Integer> members = List.of();
  Recovered recovered;

  private final Queue<Runnable> orders = new ConcurrentLinkedQueue<>();
  private final Map<Integer, PeerMessage> repeated = new ConcurrentHashMap<>();
  private Host host;

  Puppet(NodeConfig config) {
    this(config, FormatVersion.NEWEST);
  }

  Puppet(NodeConfig config, FormatVersion clusterVersion) {
    this.clusterVersion = clusterVersion;
    this.config = config;
    node =
        Node.start(
            config,
            Threading.SHARED,
            (host, recovered) -> {
              this.host = host;
              host.useVersion(clusterVersion);
              this.recovered = recovered;
              recovered.log().forEach(recoveredLog::add);
              return this;
            });
  }

  /** During an upgrade, and after it. */
  static Stream<FormatVersion> clusterVersions() {
    return Stream.of(FormatVersion.OLDEST_WRITTEN, FormatVersion.NEWEST).distinct();
  }

  /** Settings for a node on a free port, with its data under this folder. */
  static NodeConfig config(int node, Path folder) {
    return NodeConfig.of(node, LoopbackPorts.reserve(), folder.resolve("n" + node));
  }

  /** Has the logic do this in its next step. */
  void order(Consumer<Host> action) {
    orders.add(() -> action.accept(host));
  }

  /** Sends a message in every step from now on. */
  void keepSending(int node, PeerMessage message) {
    repeated.put(node, message);
  }

  /** Returns once the node's thread is stuck, which it stays until the result is released. */
  Semaphore hold() {
    Semaphore stuck = new Semaphore(0);
    Semaphore held = new Semaphore(0);
    order(
        _ -> {
          stuck.release();
          held.acquireUninterruptibly();
        });
    stuck.acquireUninterruptibly();
    return held;
  }

  <T> T ask(Function<Host, T> question) {
    CompletableFuture<T> answer = new CompletableFuture<>();
    order(host -> answer.complete(question.apply(host)));
    return answer.orTimeout(30, TimeUnit.SECONDS).join();
  }

  /** One of the host's counters or gauges. */
  long measure(String name) {
    return ask(host -> Stream.concat(host.counters().stream(), host.gauges().stream()))
        .filter(measure -> measure.name().equals(name))
        .findAny()
        .orElseThrow()
        .value();
  }

  /** Polls until the condition holds. The test's timeout is the limit. */
  static void await(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(10);
    }
  }

  @Override
  public void onMessage(int from, PeerMessage message) {
    messages.add(new Message(from, message));
  }

  @Override
  public List<Integer> members() {
    return members;
  }

  @Override
  public void onArriving(int from) {
    if (members.contains(from)) {
      host.send(from, new PeerMessage.Arriving());
    }
  }

  @Override
  public void onLinkDown(int node) {
    linksDown.add(node);
  }

  @Override
  public ClientLink.Listener onConnect(ClientLink link) {
    connected.add(link);
    return new ClientLink.Listener() {
      @Override
      public void onCall(Call call) {
        assertThat(closed).doesNotContain(link);
        if (!withholds.test(call.request())) {
          link.send(new Answer(call.id(), null, answerer.apply(call.request())));
        }
      }

      @Override
      public void onProgress() {}

      @Override
      public void onClosed() {
        assertThat(closed).doesNotContain(link);
        closed.add(link);
      }
    };
  }

  @Override
  public List<GatewayLogic> gateways() {
    return List.of(this);
  }

  @Override
  public boolean isBackedUp() {
    return false;
  }

  @Override
  public void onDurable(long ticket) {
    durable.add(ticket);
  }

  @Override
  public long step() {
    for (Runnable order; (order = orders.poll()) != null; ) {
      order.run();
    }
    repeated.forEach(host::send);
    return host.nowMicros() + 2000;
  }

  @Override
  public NodeStatus status() {
    return statusOf(config.node(), identity);
  }

  static NodeStatus statusOf(int node, long identity) {
    return new NodeStatus(
        node,
        identity,
        0,
        0,
        0,
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        NodeStatus.Standing.GOOD,
        NodeStatus.Releases.of(FormatVersion.NEWEST, ReleaseNumber.NONE, List.of()));
  }

  /** Fails if the node had halted. */
  @Override
  public void close() {
    node.close();
    assertThat(node.awaitStop()).isEmpty();
  }
}
