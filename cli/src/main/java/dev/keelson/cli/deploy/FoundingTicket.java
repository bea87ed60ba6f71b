package dev.keelson.cli.deploy;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.protocol.FileFacts;
import dev.keelson.protocol.Ids;
import dev.keelson.server.node.Node;
import dev.keelson.server.node.NodeConfig;
import dev.keelson.server.node.StartupException;
import dev.keelson.server.node.disk.Disk;
import dev.keelson.server.node.net.Addresses;
import dev.keelson.server.wire.Command;
import dev.keelson.server.wire.Topology;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leave to found a database, once. It lies beside one node's settings, and that node's first
 * start uses it up, so a cluster whose disks are wiped waits instead of starting again empty. It
 * also expires, so that a stray copy, deployed with the settings months later, founds nothing. One
 * that cannot be deleted founds a database that serves nobody until an operator opens it.
 *
 * @param expires an instant in ISO 8601 form
 * @param replicationIsFixed whether the operator asked for it. If not, it rises to three as nodes
 *     are added.
 * @param revoked the names that are shut out from the start
 * @param awaitsRestore whether the database serves nobody until a backup is restored into it
 */
public record FoundingTicket(
    int format,
    String expires,
    List<Topology.Node> nodes,
    int shards,
    int replication,
    boolean replicationIsFixed,
    List<String> revoked,
    boolean awaitsRestore) {
  public static final String FILE = "found-once.json";

  private static final Logger LOG = LoggerFactory.getLogger(FoundingTicket.class);
  private static final int FORMAT = 3;
  private static final Duration LIFE = Duration.ofDays(1);
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .enable(SerializationFeature.INDENT_OUTPUT)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
          .build();

  public FoundingTicket {
    if (format != FORMAT) {
      throw new IllegalArgumentException("This version does not know format " + format);
    } else if (shards < 1 || shards > Ids.MAX_SHARDS) {
      throw new IllegalArgumentException("Shards must number from 1 to " + Ids.MAX_SHARDS);
    } else if (replication < 1 || replication > 5) {
      throw new IllegalArgumentException("Replication must be from 1 to 5");
    } else if (replication > nodes.size()) {
      throw new IllegalArgumentException(
          "%d replicas of each shard need at least as many nodes".formatted(replication));
    } else if (nodes.stream()
            .map(Topology.Node::address)
            .map(Addresses::canonical)
            .distinct()
            .count()
        < nodes.size()) {
      throw new IllegalArgumentException("Two nodes have the same address");
    }
  }

  /** With no replication given, there are three replicas, or as many as there are nodes. */
  public static FoundingTicket of(
      List<Topology.Node> nodes, int shards, @Nullable Integer replication) {
    Instant expires = Instant.now().plus(LIFE).truncatedTo(ChronoUnit.SECONDS);
    int copies = replication != null ? replication : Math.min(Topology.USUAL_COPIES, nodes.size());
    return new FoundingTicket(
        FORMAT, expires.toString(), nodes, shards, copies, replication != null, List.of(), false);
  }

  /** This ticket, for a database that takes over an earlier one's authority. */
  public FoundingTicket succeeding(List<String> revoked, boolean awaitsRestore) {
    return new FoundingTicket(
        format, expires, nodes, shards, replication, replicationIsFixed, revoked, awaitsRestore);
  }

  void writeBeside(Path configFile) throws IOException {
    PrivateFiles.write(configFile.resolveSibling(FILE), JSON.writeValueAsString(this) + "\n");
  }

  /** Founds the database if a valid ticket lies beside these settings and the node is unused. */
  public static void redeem(Path configFile, NodeConfig config, Instant now) throws IOException {
    Path file = configFile.resolveSibling(FILE);
    if (!FileFacts.exists(file) && FileFacts.exists(aside(file))) {
      moveBack(file); // The last start ended before it had founded anything.
    }
    if (!FileFacts.exists(file)) {
      return;
    }
    FoundingTicket ticket;
    Instant expires;
    try {
      ticket = read(file);
      expires = Instant.parse(ticket.expires);
    } catch (JacksonException e) {
      throw new StartupException(file + ": " + e.getOriginalMessage(), e);
    } catch (DateTimeParseException e) {
      throw new StartupException(file + ": `expires` is not a time", e);
    }
    if (now.isAfter(expires)) {
      LOG.warn(
          "{} expired at {} and founds nothing. If this cluster has never run, move its `expires`"
              + " forward, empty {} and restart. Otherwise delete the file.",
          file,
          expires,
          config.data());
      return;
    } else if (Disk.isUsed(config.data())) {
      LOG.warn("{} founds nothing, since {} already holds a node's data", file, config.data());
    } else if (ticket.nodes.stream().noneMatch(node -> isSetUpAs(node, config))) {
      throw new StartupException(
          ("%s founds a database that has no node %d at %s, and that may run already. For a new"
                  + " one, run `keelson init` again")
              .formatted(file, config.node(), config.advertise()));
    } else {
      boolean waits = ticket.awaitsRestore || !isRemovable(file);
      long identity =
          Node.found(
              config, ticket.nodes, ticket.shards, ticket.replication, ticket.opening(waits));
      LOG.info(
          "Founded a new, empty database {}{}",
          HexFormat.of().toHexDigits(identity),
          waits ? ". It serves nobody until an operator says so: see `keelson status`" : "");
    }
    try {
      Files.delete(file);
    } catch (FileSystemException e) {
      LOG.info("Cannot delete {}. You can take it out of this node's settings", file);
      return;
    }
    PrivateFiles.syncFolderOf(file);
  }

  /** Only trying tells: a file can be mounted by itself in a folder that is writable. */
  private static boolean isRemovable(Path file) throws IOException {
    try {
      Files.move(file, aside(file), StandardCopyOption.ATOMIC_MOVE);
    } catch (FileSystemException e) {
      return false;
    }
    moveBack(file);
    return true;
  }

  /** This is durable before the founding begins, so a ticket that lies aside is always unused. */
  private static void moveBack(Path file) throws IOException {
    Files.move(aside(file), file, StandardCopyOption.ATOMIC_MOVE);
    PrivateFiles.syncFolderOf(file);
  }

  private static Path aside(Path file) {
    return file.resolveSibling(FILE + ".moved");
  }

  private static boolean isSetUpAs(Topology.Node node, NodeConfig config) {
    return node.id() == config.node()
        && Addresses.canonical(node.address()).equals(Addresses.canonical(config.advertise()));
  }

  private static FoundingTicket read(Path file) throws IOException {
    ObjectNode fields = JSON.readValue(file.toFile(), ObjectNode.class);
    if (fields.path("format").asInt() == 1) {
      fields.put("format", 2).put("awaitsRestore", false).putArray("revoked");
    }
    if (fields.path("format").asInt() == 2) {
      // Only the operator could have made it less than the number of nodes.
      boolean asked = fields.path("replication").asInt() < fields.path("nodes").size();
      fields.put("format", FORMAT).put("replicationIsFixed", asked);
    }
    return JSON.treeToValue(fields, FoundingTicket.class);
  }

  private Command[] opening(boolean waits) {
    List<Command> commands = new ArrayList<>();
    revoked.forEach(name -> commands.add(new Command.Revoke(name)));
    commands.add(new Command.Restoring(waits));
    if (replicationIsFixed) {
      commands.add(new Command.FixCopies());
    }
    return commands.toArray(Command[]::new);
  }
}
