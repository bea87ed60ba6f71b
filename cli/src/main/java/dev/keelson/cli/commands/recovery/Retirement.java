package dev.keelson.cli.commands.recovery;

import dev.keelson.cli.backup.Original;
import dev.keelson.cli.console.CommandException;
import dev.keelson.cli.console.Printable;
import dev.keelson.cli.console.Waiting;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.protocol.Reply;
import dev.keelson.server.node.health.StatusPoll;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Retires the databases that a rehearsal is to replace: those that it came from, and their other
 * promoted restores. Each of their nodes is either retired or declared gone by the operator.
 * Nothing is inferred from why an address is silent, and no word passes over a node that runs.
 */
final class Retirement implements AutoCloseable {
  private static final int ASKED_AT_ONCE = 64;

  private sealed interface Finding {
    String address();
  }

  /** A node that answered, with what its own log says. */
  private record Reached(String address, Reply.OwnLog log) implements Finding {}

  /**
   * No answer came.
   *
   * @param runs whether a node is there all the same, which may be a rival
   */
  private record Unreached(String address, String reason, boolean runs) implements Finding {}

  private final AdminClient admin;
  private final ClientOptions cluster;
  private final long successor;
  private final List<String> successorsAddresses;
  private final List<Original> originals;
  private final Map<String, Finding> findings = new LinkedHashMap<>();

  /** The nodes to retire. */
  private final List<Reached> rivals = new ArrayList<>();

  Retirement(ClientOptions cluster, Reply.Described rehearsal) {
    admin = AdminClient.connect(cluster.withTimeout(StatusPoll.PATIENCE));
    this.cluster = cluster;
    successor = rehearsal.identity();
    successorsAddresses = rehearsal.gateways();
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
    List<String> running = runningUnanswered();
    List<String> objections = new ArrayList<>();
    if (!running.isEmpty()) {
      objections.add(
          "These nodes run, may belong to the original, and cannot be retired: %s. Stop them for good, and then give --unreached-are-gone."
              .formatted(String.join("; ", running)));
    }
    if (!ahead.isEmpty() && !declared.abandonLaterCommits) {
      objections.add(
          "The original, or a promoted restore of it, still runs at %s, with commits that the backup lacks. Restore a newer backup, or give --abandon-later-commits to stop it for good."
              .formatted(String.join(", ", ahead)));
    }
    if (running.isEmpty() && !missing.isEmpty() && !declared.unreachedAreGone) {
      objections.add(
          "These nodes of the original cannot be retired: %s. If they came back, two databases would take commits. Start them, or make sure that they never run again and give --unreached-are-gone."
              .formatted(String.join("; ", missing)));
    }
    if (!objections.isEmpty()) {
      throw new CommandException(
          "Nothing was retired or promoted. " + String.join(" ", objections));
    }
    retireAll(declared, out);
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
          && isRival(node.log())
          && !hasRival(node.log().identity(), node.log().node())) {
        rivals.add(node);
      }
    }
    search(
        rivals.stream()
            .flatMap(rival -> rival.log().members().stream())
            .map(Reply.OwnLog.Member::address));
  }

  private Finding ask(String address) {
    AtomicBoolean runs = new AtomicBoolean();
    try {
      return new Reached(address, admin.describe(address, () -> runs.set(true)));
    } catch (KeelsonException e) {
      String reason = String.valueOf(e.getMessage()).replace(address + ": ", "");
      return new Unreached(address, reason, runs.get());
    }
  }

  private List<String> runningUnanswered() {
    return findings.values().stream()
        .filter(finding -> finding instanceof Unreached silent && silent.runs())
        .map(Finding::address)
        .filter(address -> !successorsAddresses.contains(address))
        .map(this::describeMissing)
        .toList();
  }

  private boolean isRival(Reply.OwnLog database) {
    return isOriginal(database.identity())
        || (database.identity() != successor
            && !database.rehearsal()
            && Original.in(database.source()).stream().anyMatch(one -> isOriginal(one.database())));
  }

  private boolean isOriginal(long database) {
    return originals.stream().anyMatch(original -> original.database() == database);
  }

  private Stream<Reached> rivalsOf(long database) {
    return rivals.stream().filter(rival -> rival.log().identity() == database);
  }

  private boolean hasRival(long database, int node) {
    return rivalsOf(database).anyMatch(rival -> rival.log().node() == node);
  }

  private boolean isAhead(Reached node) {
    return node.log().commitNumber() > lastCommitKept(node);
  }

  /** The last commit of the node's database that came down to the backup, or -1 for a sibling. */
  private long lastCommitKept(Reached node) {
    return originals.stream()
        .filter(original -> original.database() == node.log().identity())
        .mapToLong(Original::commitNumber)
        .max()
        .orElse(-1);
  }

  /** The nodes that were not reached, in words. A database's own nodes know its members best. */
  private Set<String> missing() {
    Set<String> missing = new LinkedHashSet<>();
    for (Reached rival : rivals) {
      rival.log().members().stream()
          .filter(member -> !hasRival(rival.log().identity(), member.node()))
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
      } else if (reached.stream().anyMatch(node -> !node.log().rehearsal())) {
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

  /**
   * Each node checks again for later commits, as it stops taking any. Leaders have them first, so
   * they go first, and a refusal nearly always comes before anything is retired.
   */
  private void retireAll(PromotionOptions declared, PrintWriter out) {
    rivals.sort(Comparator.comparing(node -> !node.log().leads()));
    try (AdminClient patient = AdminClient.connect(cluster)) {
      for (Reached node : rivals) {
        long through = declared.abandonLaterCommits ? Long.MAX_VALUE : lastCommitKept(node);
        try {
          patient.retire(node.address(), node.log().identity(), successor, through);
        } catch (KeelsonException e) {
          throw new CommandException(
              "Nothing was promoted, since %s did not retire: %s. Run `keelson promote` again."
                  .formatted(node.address(), e.getMessage()));
        }
        out.printf(
            "Retired node %d of database %016x, at %s.%n",
            node.log().node(), node.log().identity(), Printable.printable(node.address()));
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
