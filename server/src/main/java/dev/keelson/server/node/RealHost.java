package dev.keelson.server.node;

import dev.keelson.protocol.NodeStatus.Measure;
import dev.keelson.server.host.Checkpoint;
import dev.keelson.server.host.Host;
import dev.keelson.server.host.NodeLogic;
import dev.keelson.server.host.Recovered;
import dev.keelson.server.host.StoredObjects;
import dev.keelson.server.node.disk.Disk;
import dev.keelson.server.node.net.Loop;
import dev.keelson.server.node.net.Network;
import dev.keelson.server.node.web.ClusterHealth;
import dev.keelson.server.node.web.Site;
import dev.keelson.server.node.web.StatusQuery;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.Principal;
import dev.keelson.server.wire.WalRecord;
import io.netty.channel.Channel;
import java.io.Closeable;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The host of a real node. It belongs to the logic's thread, whose every turn polls the sockets,
 * delivers the events, calls {@link NodeLogic#step}, and then flushes the log and the sockets.
 */
final class RealHost implements Host, Closeable {
  private static final long MAX_SLEEP_MICROS = 1_000_000;
  private static final long IDENTITY_CHECK_MICROS = 250_000;

  private final long startNanos = System.nanoTime();
  private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
  private final Loop loop;
  private final Consumer<Throwable> halt;
  private final boolean usesTls;
  private final ClusterHealth health;
  private final Jvm jvm = new Jvm();
  private final Disk disk;
  private final Network network;
  private final ExecutorService readers;
  private @Nullable NodeLogic logic;
  private boolean joined;
  private long nextIdentityCheckMicros;

  /** Opens the data folder. {@code halt} hears of other threads' fatal failures. */
  RealHost(Disk.Settings folder, Network.Settings port, Loop loop, Consumer<Throwable> halt)
      throws IOException {
    this.loop = loop;
    this.halt = halt;
    usesTls = port.tls() != null;
    health = new ClusterHealth(port);
    disk = Disk.open(folder, ticket -> loop.submit(() -> logic().onDurable(ticket)), halt);
    network = new Network(port, loop, this::logic);
    readers =
        Executors.newFixedThreadPool(
            Math.clamp(Runtime.getRuntime().availableProcessors(), 4, 16),
            Thread.ofPlatform().name("keelson-read-", 1).daemon().factory());
  }

  /** Has the logic recover from the disk, and then opens the port. */
  void start(BiFunction<Host, Recovered, NodeLogic> factory) throws IOException {
    logic = factory.apply(this, disk.recovered());
    network.listen(this::serveWeb);
  }

  /** Takes turns for as long as the node is running. */
  void run(BooleanSupplier running) {
    while (running.getAsBoolean()) {
      long dueMicros = logic().step();
      disk.endStep();
      network.flush();
      noteIdentity();
      loop.turn(startNanos + 1000 * Math.clamp(dueMicros, 0, nowMicros() + MAX_SLEEP_MICROS));
    }
  }

  @Override
  public long nowMicros() {
    return (System.nanoTime() - startNanos) / 1000;
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public void send(int node, PeerMessage message) {
    network.send(node, message);
  }

  @Override
  public void locate(int node, String address) {
    network.locate(node, address);
  }

  @Override
  public long append(WalRecord record) {
    return disk.append(record);
  }

  @Override
  public void hurry() {
    loop.hurry();
    disk.hurry();
  }

  @Override
  public long logBacklogBytes() {
    return disk.logBacklogBytes();
  }

  @Override
  public void checkpoint(Checkpoint checkpoint, Consumer<StoredObjects> done) {
    disk.checkpoint(checkpoint, picture -> loop.submit(() -> done.accept(picture)));
  }

  @Override
  public <T> void read(Supplier<T> work, Consumer<T> then) {
    readers.execute(
        () -> {
          try {
            T result = work.get();
            loop.submit(() -> then.accept(result));
          } catch (Throwable e) {
            halt.accept(e);
          }
        });
  }

  @Override
  public boolean diskIsFull() {
    return disk.isFull();
  }

  @Override
  public long storedBytes(int shard) {
    return disk.storedBytes(shard);
  }

  @Override
  public List<Measure> counters() {
    return Stream.of(loop.counters(), network.counters(), disk.counters(), jvm.counters())
        .flatMap(List::stream)
        .toList();
  }

  @Override
  public List<Measure> gauges() {
    return Stream.of(network.gauges(), disk.gauges(), jvm.gauges()).flatMap(List::stream).toList();
  }

  /** Stops as a crash would, except that every thread, socket and file is freed. */
  @Override
  public void close() throws IOException {
    try (disk;
        readers) {
      network.close();
      loop.stop();
      readers.shutdownNow();
    }
  }

  private void serveWeb(Channel channel, Principal principal) {
    Site.serve(
        channel,
        usesTls,
        onReply -> loop.submit(() -> onReply.accept(StatusQuery.ask(logic(), principal))),
        health);
  }

  private NodeLogic logic() {
    return Objects.requireNonNull(logic);
  }

  /** A node that starts with an empty folder learns its database's identity from the others. */
  private void noteIdentity() {
    if (!joined && nowMicros() >= nextIdentityCheckMicros) {
      nextIdentityCheckMicros = nowMicros() + IDENTITY_CHECK_MICROS;
      long identity = logic().status().identity();
      joined = identity != 0;
      disk.joined(identity);
    }
  }
}
