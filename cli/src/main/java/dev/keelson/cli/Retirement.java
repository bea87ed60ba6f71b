package dev.keelson.cli;

import dev.keelson.cli.backup.Original;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.protocol.NodeStatus;
import dev.keelson.protocol.Reply;
import dev.keelson.server.node.health.StatusPoll;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Retires the databases that a rehearsal is to replace: those that it came from, and their other
 * promoted restores. Each of their nodes is either retired or declared gone by the operator.
 * Nothing is inferred from why a node does not answer.
 */
final class Retirement implements AutoCloseable {
  private static final int ASKED_AT_ONCE = 64;

  private sealed interface Finding {
    String address();
  }

  /** A node that answered, with what its own ledger says. */
  private record Reached(String address, NodeStatus status, Reply.Described database)
      implements Finding {}

  private record Unreached(String address, String reason) implements Finding {}

  private final AdminClient admin;
  private final ClientOptions cluster;
  private final long successor;
  private final List<Original> originals;
  private final Map<String, Finding> findings = new LinkedHashMap<>();

  /** The nodes to retire. */
  private final List<Reached> rivals = new ArrayList<>();

  Retirement(ClientOptions cluster, Reply.Described rehearsal) {
    admin = AdminClient.connect(cluster.withTimeout(StatusPoll.PATIENCE));
    this.cluster = cluster;
    successor = rehearsal.identity();
    originals = Original.in(rehearsal.source());
  }

  /**
   * Retires every node that it reaches, or none if the operator has not declared enough.
   *
   * @param hints addresses to ask besides those that the backup and the nodes themselves name
   */
  void carryOut(Collection<String> hints, PromotionOptions declared, PrintWriter out) {
    search(
        Stream.concat(originals.stream().flatMap(one -> one.addresses().stream()), hints.stream()));
    List<String> ahead = rivals.stream().filter(this::isAhead).map(Reached::address).toList();
    Set<String> missing = missing();
    List<String> objections = new ArrayList<>();
    if (!ahead.isEmpty() && !declared.abandonLaterCommits) {
      objections.add(
          "The original, or a promoted restore of it, still runs at %s, with commits that the backup lacks. Restore a newer backup, or give --abandon-later-commits to stop it for good."
              .formatted(String.join(", ", ahead)));
    }
    if (!missing.isEmpty() && !declared.unreachedAreGone) {
      objections.add(
          "These nodes of the original cannot be retired: %s. If they came back, two databases would take commits. Start them, or make sure that they never run again and give --unreached-are-gone."
              .formatted(String.join("; ", missing)));
    }
    if (!objections.isEmpty()) {
      throw new CommandException(
          "Nothing was retired or promoted. " + String.join(" ", objections));
    }
    retireAll(out);
    missing.forEach(node -> out.println("Gone, by your word: " + Printable.printable(node) + "."));
  }

  /** Asks these addresses, and then those of the members that the rivals there name. */
  private void search(Stream<String> addresses) {
    List<String> unasked = addresses.distinct().filter(one -> !findings.containsKey(one)).toList();
    if (unasked.isEmpty()) {
      return;
    }
    for (Finding finding :
        unasked.stream().gather(Gatherers.mapConcurrent(ASKED_AT_ONCE, this::ask)).toList()) {
      findings.put(finding.address(), finding);
      // One node may answer under several spellings of its address.
      if (finding instanceof Reached node
          && isRival(node.database())
          && !hasRival(node.database().identity(), node.status().node())) {
        rivals.add(node);
      }
    }
    search(
        rivals.stream()
            .flatMap(rival -> rival.status().members().stream())
            .map(NodeStatus.Member::address));
  }

  private Finding ask(String address) {
    try {
      return new Reached(address, admin.status(address), admin.describe(address));
    } catch (KeelsonException e) {
      return new Unreached(address, String.valueOf(e.getMessage()).replace(address + ": ", ""));
    }
  }

  private boolean isRival(Reply.Described database) {
    return isOriginal(database.identity())
        || (database.identity() != successor
            && !database.rehearsal()
            && Original.in(database.source()).stream().anyMatch(one -> isOriginal(one.database())));
  }

  private boolean isOriginal(long database) {
    return originals.stream().anyMatch(original -> original.database() == database);
  }

  private Stream<Reached> rivalsOf(long database) {
    return rivals.stream().filter(rival -> rival.database().identity() == database);
  }

  private boolean hasRival(long database, int node) {
    return rivalsOf(database).anyMatch(rival -> rival.status().node() == node);
  }

  /** Whether the node has a commit that did not come down to the backup. */
  private boolean isAhead(Reached node) {
    return originals.stream()
        .noneMatch(
            original ->
                original.database() == node.database().identity()
                    && original.commitNumber() >= node.status().commitNumber());
  }

  /** The nodes that were not reached, in words. A database's own nodes know its members best. */
  private Set<String> missing() {
    Set<String> missing = new LinkedHashSet<>();
    for (Reached rival : rivals) {
      rival.status().members().stream()
          .filter(member -> !hasRival(rival.database().identity(), member.node()))
          .forEach(member -> missing.add(describeMissing(member.address())));
    }
    for (Original original : originals) {
      List<Reached> reached = rivalsOf(original.database()).toList();
      if (reached.isEmpty() && original.addresses().isEmpty()) {
        missing.add(
            "those of database %016x, which the backup does not name"
                .formatted(original.database()));
      } else if (reached.isEmpty()) {
        original.addresses().forEach(address -> missing.add(describeMissing(address)));
      } else if (reached.stream().anyMatch(node -> !node.database().rehearsal())) {
        break; // Its own promotion has dealt with the earlier ones.
      }
    }
    return missing;
  }

  private String describeMissing(String address) {
    String why =
        findings.get(address) instanceof Unreached unreached
            ? unreached.reason()
            : "another node answers there";
    return "%s (%s)".formatted(address, why);
  }

  /** A node answers once its disk has the note, and may still take commits until it has halted. */
  private void retireAll(PrintWriter out) {
    try (AdminClient patient = AdminClient.connect(cluster)) {
      for (Reached node : rivals) {
        patient.retire(node.address(), node.database().identity(), successor);
        out.printf(
            "Retired node %d of database %016x, at %s.%n",
            node.status().node(), node.database().identity(), Printable.printable(node.address()));
      }
    }
    for (Reached node : rivals) {
      if (!Waiting.until(cluster.timeout(), () -> ask(node.address()) instanceof Unreached)) {
        throw new CommandException(node.address() + " is retired, but has not stopped yet.");
      }
    }
  }

  @Override
  public void close() {
    admin.close();
  }
}
