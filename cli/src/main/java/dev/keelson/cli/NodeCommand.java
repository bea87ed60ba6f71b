package dev.keelson.cli;

import dev.keelson.cli.deploy.FoundingTicket;
import dev.keelson.server.node.Node;
import dev.keelson.server.node.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "node", description = "Run one node, until it is told to stop.")
final class NodeCommand extends Subcommand {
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
  public Integer call() throws IOException {
    if (parent != 0) {
      Thread.ofPlatform().daemon().name("parent-watch").start(this::followParent);
    }
    NodeConfig config = NodeConfig.read(file);
    FoundingTicket.redeem(file, config, Instant.now());
    Node node = Node.start(config, file);
    Runtime.getRuntime().addShutdownHook(new Thread(node::stopInOrder, "shutdown"));
    Optional<Throwable> failure = node.awaitStop();
    if (failure.isPresent()) {
      throw new CommandException("The node stopped itself: " + failure.get());
    }
    return 0;
  }

  private void followParent() {
    Waiting.until(
        Waiting.FOR_EVER,
        () -> ProcessHandle.current().parent().map(ProcessHandle::pid).orElse(0L) != parent);
    Runtime.getRuntime().halt(1);
  }
}
