package dev.keelson.server.node;

import dev.keelson.protocol.NewerFormatException;
import dev.keelson.server.core.Genesis;
import dev.keelson.server.core.NodeCore;
import dev.keelson.server.host.Agent;
import dev.keelson.server.host.Host;
import dev.keelson.server.host.NodeLogic;
import dev.keelson.server.host.Recovered;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.limits.NetworkLimits;
import dev.keelson.server.node.disk.Disk;
import dev.keelson.server.node.disk.VoterNoteFile;
import dev.keelson.server.node.disk.io.UnusableFolderException;
import dev.keelson.server.node.loop.Background;
import dev.keelson.server.node.loop.Scheduler;
import dev.keelson.server.node.loop.Threading;
import dev.keelson.server.node.net.Addresses;
import dev.keelson.server.node.net.Network;
import dev.keelson.server.node.net.Tls;
import dev.keelson.server.node.net.Transport;
import dev.keelson.server.wire.Command;
import dev.keelson.server.wire.Topology;
import dev.keelson.server.wire.WalRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A running node. It stops when it is closed, or halts when its logic throws or its disk fails.
 * Either way its port and its folder are freed, and the process lives on.
 */
public final class Node implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);

  private final NodeConfig config;
  private final @Nullable VoterNoteFile noteFile;
  private final Consumer<Throwable> onFailure;
  private final Thread thread;
  private final Scheduler scheduler;
  private final CompletableFuture<Boolean> started = new CompletableFuture<>();

  /** The first reason to stop: a failure, or nothing if the node was closed. */
  private final CompletableFuture<Optional<Throwable>> stopping = new CompletableFuture<>();

  private final CompletableFuture<Optional<Throwable>> stopped = new CompletableFuture<>();

  private volatile Supplier<@Nullable UnusableFolderException> damagedIndex = () -> null;

  /** When the time for an orderly stop is up, once one has been asked for. */
  private volatile @Nullable Long handoverEndNanos;

  private Node(
      NodeConfig config,
      @Nullable VoterNoteFile noteFile,
      Consumer<Throwable> onFailure,
      Threading threading,
      BiFunction<Host, Recovered, NodeLogic> logic) {
    this.onFailure = onFailure;
    this.config = config;
    this.noteFile = noteFile;
    Network.Settings port = portOf(config);
    thread =
        Background.rootThread("keelson-node-" + config.node(), this::halt)
            .daemon(false)
            .unstarted(() -> live(port, logic));
    scheduler = new Scheduler(thread, Transport.handlers(), threading, this::halt);
  }

  /**
   * Founds a database in this node's unused folder. The other nodes start with empty folders.
   *
   * @param opening what is decided from the start, such as revocations
   * @return the database's identity: the one in the settings, or else a random one
   * @throws StartupException if the folder has been used or cannot be written
   */
  public static long found(
      NodeConfig config,
      List<Topology.Node> nodes,
      int shards,
      int replication,
      Command... opening) {
    long identity =
        config.database() == 0 ? new SecureRandom().nextLong(1, Long.MAX_VALUE) : config.database();
    WalRecord genesis = Genesis.create(identity, nodes, shards, replication, opening);
    try {
      Disk.found(folderOf(config.withDatabase(identity)), genesis);
      return identity;
    } catch (IOException e) {
      throw cannotStart(config, e);
    }
  }

  /** Speeds up a later {@link #start}, the more the earlier it is called. Returns at once. */
  public static void preload() {
    PredecessorWatch.shortenLookupCaching();
    Preloading.start();
  }

  /**
   * Starts a node, and returns once it has recovered its folder and is listening.
   *
   * @param settings the file that the settings came from, beside which the node keeps its note of
   *     the voters
   * @param onFailure hears why the node halts or cannot start, before the node closes, which may
   *     hang. It must not wait
   * @throws StartupException if its settings, credentials, folder or port do not allow that
   */
  public static Node start(NodeConfig config, Path settings, Consumer<Throwable> onFailure) {
    return start(
        config,
        VoterNoteFile.beside(settings, config.node()),
        onFailure,
        Threading.ofThisProcess(),
        core(config, tuningOfMachine()));
  }

  /** Like {@link #start(NodeConfig, Path, Consumer)}, for a node that has no file of settings. */
  public static Node start(NodeConfig config) {
    return start(config, tuningOfMachine());
  }

  /** Like {@link #start(NodeConfig)}, for a node that does not have the heap to itself. */
  public static Node start(NodeConfig config, Tuning tuning) {
    return start(config, Threading.ofThisProcess(), core(config, tuning));
  }

  static Node start(
      NodeConfig config, Threading threading, BiFunction<Host, Recovered, NodeLogic> logic) {
    return start(config, null, _ -> {}, threading, logic);
  }

  private static Node start(
      NodeConfig config,
      @Nullable VoterNoteFile noteFile,
      Consumer<Throwable> onFailure,
      Threading threading,
      BiFunction<Host, Recovered, NodeLogic> logic) {
    Node node = new Node(config, noteFile, onFailure, threading, logic);
    node.thread.start();
    if (!node.started.join()) {
      throw cannotStart(config, node.awaitStop().orElseThrow());
    }
    return node;
  }

  /** Waits until the node has stopped, and returns what halted it unless it was closed. */
  public Optional<Throwable> awaitStop() {
    return stopped.join();
  }

  boolean stopsWithin(Duration time) throws InterruptedException {
    try {
      stopped.get(time.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException stillRunning) {
      return false;
    }
    return true;
  }

  /** See {@link Disk#damagedIndex}. */
  @Nullable UnusableFolderException damagedIndex() {
    return damagedIndex.get();
  }

  /**
   * Whether a node that halted or did not start for this reason must wait for an operator. Starting
   * it again would be refused, let a copy serve, or drop commits that only this node has.
   */
  public static boolean needsOperator(Throwable failure) {
    return failure instanceof UnusableFolderException
        || failure instanceof NewerFormatException
        || NodeCore.hasDiverged(failure)
        || (failure.getCause() instanceof Throwable cause && needsOperator(cause));
  }

  /** Hands over the leadership and sends the workstations away, and then does as {@link #close}. */
  public void stopInOrder() {
    handoverEndNanos = System.nanoTime() + NetworkLimits.HANDOVER_NANOS;
    stopped.join();
  }

  /** Stops the node, and waits for that. Nothing that it has acknowledged is lost. */
  @Override
  public void close() {
    stop(Optional.empty());
    stopped.join();
  }

  private void live(Network.Settings port, BiFunction<Host, Recovered, NodeLogic> logic) {
    try (RealHost host = new RealHost(folderOf(config), noteFile, port, scheduler, this::halt)) {
      serve(host, logic);
    } catch (Throwable e) {
      halt(e);
    } finally {
      started.complete(false);
      stopped.complete(stopping.getNow(Optional.empty()));
      scheduler.stop();
    }
  }

  /** Reports its own failure, so that this comes before the host is closed. */
  private void serve(RealHost host, BiFunction<Host, Recovered, NodeLogic> logic) {
    try {
      host.start(logic);
      damagedIndex = host::damagedIndex;
      LOG.info("Node {} is listening on {}", config.node(), config.listen());
      started.complete(true);
      scheduler.run(
          () -> !stopping.isDone() && !hasHandedOver(host), host::isLeader, host::commitNumber);
    } catch (Throwable e) {
      halt(e);
    }
  }

  private boolean hasHandedOver(RealHost host) {
    return handoverEndNanos instanceof Long end
        && (host.prepareToStop() || System.nanoTime() - end > 0)
        && stop(Optional.empty());
  }

  private void halt(Throwable failure) {
    if (!stop(Optional.of(failure))) {
      return;
    }
    onFailure.accept(failure);
    if (started.isDone()) {
      Throwable cause = unwrap(failure);
      if (cause instanceof UnusableFolderException || cause instanceof NewerFormatException) {
        LOG.error("Node {} halts: {}", config.node(), cause.getMessage());
      } else {
        LOG.error("Node {} halts rather than risk a wrong answer", config.node(), cause);
      }
    }
  }

  private boolean stop(Optional<Throwable> reason) {
    boolean first = stopping.complete(reason);
    scheduler.runner(Agent.CORE).submit(() -> {});
    return first;
  }

  private static Tuning tuningOfMachine() {
    Runtime runtime = Runtime.getRuntime();
    return Tuning.forMachine(runtime.maxMemory(), runtime.availableProcessors());
  }

  private static BiFunction<Host, Recovered, NodeLogic> core(NodeConfig config, Tuning tuning) {
    return (host, disk) -> new NodeCore(config.node(), tuning, host, disk);
  }

  static Disk.Settings folderOf(NodeConfig config) {
    return new Disk.Settings(
        config.data(), config.node(), config.database(), config.diskLimitBytes(), config.history());
  }

  static Network.Settings portOf(NodeConfig config) {
    try {
      InetSocketAddress listen = Addresses.resolve(config.listen());
      if (listen.isUnresolved()) {
        throw new IOException("`listen` names an unknown host, " + listen.getHostString());
      } else if (config.credentials() == null && !listen.getAddress().isLoopbackAddress()) {
        throw new IOException(
            "other machines can reach " + config.listen() + ", so `credentials` must be set");
      }
      Tls tls = config.credentials() == null ? null : Tls.load(config.credentials(), config.node());
      return new Network.Settings(config.node(), listen, config.advertise(), tls);
    } catch (IOException e) {
      throw cannotStart(config, e);
    }
  }

  private static StartupException cannotStart(NodeConfig config, Throwable failure) {
    Throwable cause = unwrap(failure);
    // The message of a FileSystemException is often only a path.
    boolean readable =
        cause instanceof NewerFormatException
            || (cause instanceof IOException && !(cause instanceof FileSystemException));
    String why = readable ? cause.getMessage() : cause.toString();
    return new StartupException("Node " + config.node() + " cannot start: " + why, cause);
  }

  private static Throwable unwrap(Throwable failure) {
    return failure instanceof UncheckedIOException && failure.getCause() != null
        ? failure.getCause()
        : failure;
  }
}
