package dev.keelson.server.node;

import dev.keelson.server.node.disk.DamagedFiles;
import dev.keelson.server.node.disk.PeersFile;
import dev.keelson.server.node.disk.io.UnusableFolderException;
import dev.keelson.server.node.health.Dispensable;
import dev.keelson.server.node.health.Health;
import dev.keelson.server.node.loop.Background;
import dev.keelson.server.node.net.Addresses;
import dev.keelson.server.node.web.ClusterHealth;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link Node}, and repairs damage that it cannot mend in place, such as in its log or an
 * index. If the other nodes have everything, the folder's files are set aside, and the node starts
 * again on an empty disk. Like any such node, it neither votes nor counts until it has caught up
 * (I9).
 *
 * <p>Only an operator deletes the old files. The cluster may have gone on without this node's last
 * commits, as after a take-over, and a node that cannot read its log cannot tell.
 */
public final class RepairingNode {
  private static final Logger LOG = LoggerFactory.getLogger(RepairingNode.class);

  /** For the other nodes to elect a leader, or for one of them to end a restart. */
  private static final Duration PEERS_PATIENCE = Duration.ofMinutes(1);

  /** A damaged node that takes longer to close counts as failed. */
  private static final Duration CLOSING = Duration.ofSeconds(8);

  private static final Duration POLL = Duration.ofSeconds(2);

  private final NodeConfig config;
  private final Path settings;
  private final Consumer<Throwable> onFailure;
  private final Duration patience;
  private final DamagedFiles files;
  private @Nullable Node node;
  private volatile boolean isStopping;

  /**
   * @param settings the file that the settings came from
   * @param onFailure hears of a failure that ends the node, whose closing may hang. It must not
   *     wait
   */
  public RepairingNode(NodeConfig config, Path settings, Consumer<Throwable> onFailure) {
    this(config, settings, onFailure, PEERS_PATIENCE);
  }

  RepairingNode(
      NodeConfig config, Path settings, Consumer<Throwable> onFailure, Duration patience) {
    this.config = config;
    this.settings = settings;
    this.onFailure = onFailure;
    this.patience = patience;
    files = new DamagedFiles(Node.folderOf(config));
  }

  /**
   * Runs the node until it stops for good, and returns what halted it unless it was told to stop.
   *
   * @throws StartupException if it cannot start
   */
  public Optional<Throwable> run() throws InterruptedException {
    while (!isStopping) {
      try {
        Optional<Throwable> failure = runOnce();
        if (failure.isPresent() && !repairs(failure.get())) {
          return failure;
        }
      } catch (StartupException e) {
        if (!repairs(e)) {
          throw e;
        }
      }
    }
    return Optional.empty();
  }

  /** See {@link Node#stopInOrder}. A start that is under way is not waited for. */
  public void stopInOrder() {
    if (beginStop() instanceof Node running) {
      running.stopInOrder();
    }
  }

  private synchronized @Nullable Node beginStop() {
    isStopping = true;
    return node;
  }

  private synchronized boolean adopt(Node started) {
    node = started;
    return !isStopping;
  }

  private Optional<Throwable> runOnce() throws InterruptedException {
    CountDownLatch closed = new CountDownLatch(1);
    try (Node running = Node.start(config, settings, failure -> onHalt(failure, closed))) {
      while (adopt(running) && !running.stopsWithin(POLL)) {
        if (running.damagedIndex() instanceof UnusableFolderException damage
            && objection(true).isEmpty()) {
          running.stopInOrder();
          if (running.awaitStop().isEmpty()) {
            repairs(damage); // If not, the node goes on with the damage.
          }
        }
      }
      running.stopInOrder();
      return running.awaitStop();
    } finally {
      closed.countDown();
    }
  }

  private void onHalt(Throwable failure, CountDownLatch closed) {
    if (damageIn(failure) == null) {
      onFailure.accept(failure);
      return;
    }
    Background.start(
        () -> {
          try {
            if (!closed.await(CLOSING.toMillis(), TimeUnit.MILLISECONDS)) {
              onFailure.accept(failure);
            }
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          }
        });
  }

  /** Sets the files aside, if this is damage and nothing speaks against that. */
  private boolean repairs(Throwable failure) throws InterruptedException {
    if (!(damageIn(failure) instanceof String damage)) {
      return false;
    }
    Optional<String> objection = objectionOfFolder();
    if (objection.isEmpty()) {
      LOG.error("{} Node {} asks whether the others can repair it", damage, config.node());
      objection = awaitOthers();
    }
    if (objection.isPresent()) {
      LOG.error("Node {} does not repair itself: {}", config.node(), objection.get());
      return false;
    }
    try {
      files.setAside();
    } catch (IOException e) {
      LOG.error("Node {} cannot set its files aside: {}", config.node(), e.toString());
      return false;
    }
    LOG.warn(
        "Node {} copies all its data from the others, and keeps its old files in {}. Check its disk",
        config.node(),
        files.path());
    return true;
  }

  /** Returns the objection that is left when the patience ends. */
  private Optional<String> awaitOthers() throws InterruptedException {
    long end = System.nanoTime() + patience.toNanos();
    while (true) {
      Optional<String> objection = objection(false);
      if (objection.isEmpty() || System.nanoTime() - end >= 0 || isStopping) {
        return objection;
      }
      Thread.sleep(POLL);
    }
  }

  private Optional<String> objectionOfFolder() {
    try {
      return files
          .objection()
          .or(
              () ->
                  files.peers().addresses().isEmpty()
                      ? Optional.of("it knows of no other node")
                      : Optional.empty());
    } catch (IOException e) {
      return Optional.of(e.toString());
    }
  }

  private Optional<String> objection(boolean isRunning) {
    return objectionOfFolder().or(() -> objectionOfCluster(isRunning));
  }

  private Optional<String> objectionOfCluster(boolean isRunning) {
    if (!(poll() instanceof Health health)) {
      return Optional.of("no other node of its database answers");
    }
    boolean isThisNode =
        health
            .node(config.node())
            .filter(own -> own.up() == isRunning)
            .filter(
                own ->
                    Addresses.canonical(own.address())
                        .equals(Addresses.canonical(config.advertise())))
            .isPresent();
    return isThisNode
        ? Dispensable.objection(health, config.node())
        : Optional.of("the cluster has this node elsewhere, or has removed it");
  }

  /** Null unless a node of the folder's database answers. */
  private @Nullable Health poll() {
    PeersFile.Peers peers = files.peers();
    try {
      Health health = new ClusterHealth(Node.portOf(config)).pollFrom(peers.addresses());
      return health.database().equals(HexFormat.of().toHexDigits(peers.database())) ? health : null;
    } catch (StartupException unreadableCredentials) {
      return null;
    }
  }

  private static @Nullable String damageIn(@Nullable Throwable failure) {
    return switch (failure) {
      case null -> null;
      case UnusableFolderException folder -> folder.damage();
      default -> damageIn(failure.getCause());
    };
  }
}
