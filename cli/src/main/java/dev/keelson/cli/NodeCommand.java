package dev.keelson.cli;

import dev.keelson.cli.commands.Subcommand;
import dev.keelson.cli.console.CommandException;
import dev.keelson.cli.console.Waiting;
import dev.keelson.cli.deploy.FoundingTicket;
import dev.keelson.cli.deploy.SiteConfig;
import dev.keelson.client.ClientOptions;
import dev.keelson.server.node.NodeConfig;
import dev.keelson.server.node.RepairingNode;
import dev.keelson.server.node.net.Addresses;
import dev.keelson.site.host.SiteServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "node",
    description = "Run one node or site node, until it is told to stop.",
    footer =
        """

        Relative paths in the settings start from their folder. The node refuses a key.pem
        that other users can read. If root owns it, give it the node's group and mode 440.

        On SIGTERM the node first hands over its work, which takes up to 4 seconds.

        It exits with 78 if its data folder is retired, too new or not its own, if it has
        damage that it cannot repair from the other nodes, if it is a copy of a running node,
        or if it disagrees with the other nodes. Never restart it automatically then.

        It logs to standard error. While nobody reads that, it keeps 4,096 messages and drops
        the rest, and writes why it halted to halt_pidN.log beside its settings. The JVM
        reports a crash in hs_err_pidN.log there, or else in the working folder or /tmp.""")
final class NodeCommand extends Subcommand {
  private final Halt halt = new Halt();

  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The node's settings.")
  Path file;

  /** The process whose end is also this node's, so that a killed test leaves no node behind. */
  @Option(names = "--parent", hidden = true)
  long parent;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (parent != 0) {
      Thread.ofPlatform().daemon().name("parent-watch").start(this::followParent);
    }
    if (Main.ownsProcess()) {
      halt.arm(file.resolveSibling("halt_pid" + ProcessHandle.current().pid() + ".log"));
    }
    if (SiteConfig.isIn(file)) {
      return runSite(SiteConfig.read(file));
    }
    NodeConfig config = NodeConfig.read(file);
    FoundingTicket.redeem(file, config, Instant.now());
    Runnable endLog = Main.ownsProcess() ? Logging.queue() : () -> {};
    RepairingNode node = new RepairingNode(config, file, halt::onFailure);
    Runnable stop =
        () -> {
          node.stopInOrder();
          endLog.run();
        };
    Runtime.getRuntime().addShutdownHook(new Thread(stop, "shutdown"));
    Optional<Throwable> failure;
    try {
      failure = node.run();
    } catch (RuntimeException | Error e) {
      prepareToFail(e, endLog);
      throw e;
    }
    if (failure.isPresent()) {
      prepareToFail(failure.get(), endLog);
      throw new CommandException("The node stopped itself: " + failure.get());
    }
    return 0;
  }

  private int runSite(SiteConfig config) throws IOException, InterruptedException {
    ClientOptions cluster =
        ClientOptions.of(config.cluster().toArray(String[]::new))
            .withName(config.site())
            .withCacheBytes(Runtime.getRuntime().maxMemory() / 2)
            .withCredentials(
                config.credentials() == null ? null : file.resolveSibling(config.credentials()));
    Runnable endLog = Main.ownsProcess() ? Logging.queue() : () -> {};
    SiteServer site =
        new SiteServer(
            cluster,
            Addresses.resolve(config.listen()),
            file.resolveSibling(config.data()),
            config.diskLimitBytes());
    Runnable stop =
        () -> {
          try (site) {
            endLog.run();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        };
    Runtime.getRuntime().addShutdownHook(new Thread(stop, "shutdown"));
    site.awaitRemoval();
    stop.run();
    failWith(Halt.NEEDS_OPERATOR);
    throw new CommandException(config.site() + " has been removed, and has erased its cache.");
  }

  /**
   * The last message bypasses the queue, so it is never dropped. If standard error does not take
   * it, it goes to a file, and the process ends all the same so that it can be restarted.
   */
  private void prepareToFail(Throwable cause, Runnable endLog) {
    halt.onFailure(cause);
    failWith(Halt.exitCodeOf(cause));
    endLog.run();
  }

  private void followParent() {
    Waiting.until(
        Waiting.FOR_EVER,
        () -> ProcessHandle.current().parent().map(ProcessHandle::pid).orElse(0L) != parent);
    Runtime.getRuntime().halt(1);
  }
}
