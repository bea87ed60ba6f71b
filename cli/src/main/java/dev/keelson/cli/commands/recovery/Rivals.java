package dev.keelson.cli.commands.recovery;

import dev.keelson.cli.backup.Original;
import dev.keelson.cli.backup.PromotionNotes;
import dev.keelson.cli.deploy.PromotedRestore;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.protocol.Credentials;
import dev.keelson.protocol.NodeStatus;
import dev.keelson.protocol.Reply;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * One search for the databases that a rehearsal is to replace: those that it came from, and their
 * other promoted restores. Nothing is inferred from why an address is out of reach.
 */
final class Rivals {
  private static final int ASKED_AT_ONCE = 64;

  sealed interface Finding {
    String address();
  }

  /** A node that answered, with what its own log says. */
  record Reached(String address, Reply.OwnLog log) implements Finding {
    Reply.OwnLog.Details details() {
      return Objects.requireNonNull(log.details());
    }
  }

  /**
   * No answer came.
   *
   * @param runs whether a node is there all the same, which may be a rival
   */
  private record Unreached(String address, String reason, boolean runs) implements Finding {}

  private record Missing(long database, String inWords) {}

  private final AdminClient admin;
  private final long successor;
  private final List<String> successorsAddresses;
  private final List<Original> originals;
  private final Map<String, Finding> findings = new LinkedHashMap<>();

  /** The nodes to retire. */
  private final List<Reached> rivals = new ArrayList<>();

  /**
   * Searches.
   *
   * @param admin asks the nodes, and should not wait long for one
   * @param hints addresses to ask besides those that the backup and the nodes themselves name
   */
  Rivals(AdminClient admin, Reply.Described rehearsal, Collection<String> hints) {
    this.admin = admin;
    successor = rehearsal.identity();
    successorsAddresses = rehearsal.gateways();
    originals = Original.in(rehearsal.source());
    search(
        Stream.concat(originals.stream().flatMap(one -> one.addresses().stream()), hints.stream()));
  }

  List<Reached> reached() {
    return List.copyOf(rivals);
  }

  /** The addresses of the nodes with commits that the backup lacks. A sibling's all count. */
  List<String> ahead() {
    return rivals.stream().filter(this::isAhead).map(Reached::address).toList();
  }

  /**
   * The addresses of the nodes whose commits only numbers can compare with the backup's. That
   * proves nothing, since numbers are used again after a vouch or a rollback.
   */
  List<String> incomparable() {
    return rivals.stream()
        .filter(node -> node.log().commitNumber() > 0)
        .filter(node -> originalsOf(node).anyMatch(original -> original.epochEnds().isEmpty()))
        .map(Reached::address)
        .toList();
  }

  private Stream<Original> originalsOf(Reached node) {
    return originals.stream().filter(original -> original.database() == node.log().identity());
  }

  /** The names of their baselines that are not among these. */
  List<String> baselinesBeyond(List<Reply.Baselines.Entry> restored) {
    // What a restore leaves unchanged.
    record Naming(String name, String author, long millis) {
      Naming(Reply.Baselines.Entry baseline) {
        this(baseline.name(), baseline.author(), baseline.millis());
      }
    }
    Set<Naming> kept = restored.stream().map(Naming::new).collect(Collectors.toSet());
    return rivals.stream()
        .map(Reached::details)
        .flatMap(details -> details.baselines().stream())
        .filter(baseline -> !kept.contains(new Naming(baseline)))
        .map(Reply.Baselines.Entry::name)
        .distinct()
        .toList();
  }

  /**
   * The live nodes that know best: a database's leader, or without one, all its nodes that are not
   * behind the backup.
   */
  List<String> bestInformed() {
    Set<Long> led =
        live()
            .filter(node -> node.log().leads())
            .map(node -> node.log().identity())
            .collect(Collectors.toSet());
    return live()
        .filter(node -> node.log().leads() || !led.contains(node.log().identity()))
        .filter(node -> node.log().leads() || !isBehind(node))
        .map(Reached::address)
        .toList();
  }

  /** The addresses of the live databases' leaders. */
  List<String> leaders() {
    return live().filter(node -> node.log().leads()).map(Reached::address).toList();
  }

  /** The names that they have revoked. What a rehearsal revokes is only a trial. */
  List<String> revoked() {
    return live()
        .map(Reached::details)
        .flatMap(details -> details.revoked().stream())
        .distinct()
        .toList();
  }

  /**
   * The notes of their own promotions. Whom their nodes call, the rehearsal's must go on calling.
   */
  private Stream<PromotionNotes> notesOfLive() {
    return live().map(node -> Original.promotionNotesIn(node.log().source()));
  }

  /** The other databases that were declared gone when they were promoted. */
  Stream<Long> declaredGoneEarlier() {
    return notesOfLive()
        .flatMap(notes -> notes.gone().stream())
        .filter(database -> database != successor);
  }

  private Stream<Reached> live() {
    return rivals.stream().filter(node -> !node.log().rehearsal());
  }

  /** The numbers of their nodes, reached or not. */
  Stream<Integer> nodeNumbers() {
    return Stream.concat(
        originals.stream().flatMap(original -> original.nodes().stream()),
        rivals.stream()
            .flatMap(node -> node.log().members().stream())
            .map(Reply.OwnLog.Member::node));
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

  /** The addresses that gave no answer, other than those that the backup names. */
  List<String> unreachedBeyondBackup() {
    return findings.values().stream()
        .filter(Unreached.class::isInstance)
        .map(Finding::address)
        .filter(address -> originals.stream().noneMatch(one -> one.addresses().contains(address)))
        .toList();
  }

  /** Where the rehearsal is to call once it is promoted, besides the addresses in its backup. */
  List<String> toCall() {
    return Stream.concat(
            unreachedBeyondBackup().stream(),
            notesOfLive().flatMap(notes -> notes.unreached().stream()))
        .distinct()
        .toList();
  }

  /** The nodes that run and did not say whose they are, in words. */
  List<String> runningUnanswered() {
    return findings.values().stream()
        .filter(finding -> finding instanceof Unreached silent && silent.runs())
        .map(Finding::address)
        .filter(address -> !successorsAddresses.contains(address))
        .map(this::describeMissing)
        .toList();
  }

  private boolean isRival(Reply.OwnLog database) {
    return isOriginal(database.identity()) || (!database.rehearsal() && isSibling(database));
  }

  private boolean isSibling(Reply.OwnLog database) {
    return isSibling(database.identity(), Original.databasesIn(database.source()));
  }

  /** Whether a database with these originals shares one with the rehearsal, and is not one. */
  boolean isSibling(long database, List<Long> itsOriginals) {
    return database != successor
        && !isOriginal(database)
        && itsOriginals.stream().anyMatch(this::isOriginal);
  }

  /** The addresses of related rehearsals that bear a {@link PromotionMark}. */
  List<String> beingPromoted() {
    return findings.values().stream()
        .filter(
            finding ->
                finding instanceof Reached(_, Reply.OwnLog log)
                    && log.rehearsal()
                    && (isOriginal(log.identity()) || isSibling(log))
                    && Original.promotionNotesIn(log.source()).run() != 0)
        .map(Finding::address)
        .toList();
  }

  /** Each node's account of its database. */
  List<PromotedRestore> asRestores() {
    return rivals.stream()
        .map(
            node ->
                new PromotedRestore(
                    node.log().identity(),
                    Original.databasesIn(node.log().source()),
                    node.details().nextPages(),
                    0,
                    !node.log().rehearsal()))
        .toList();
  }

  /**
   * The addresses of the members that were not reached, but that a reached node has heard in the
   * last seconds. It asks anew at each call, and throws if a node does not say.
   */
  List<String> askWhoIsHeard() {
    Set<String> heard = new LinkedHashSet<>();
    for (Reached node : rivals) {
      String name = Credentials.Subject.ofNode(node.log().node()).name();
      if (node.details().revoked().contains(name)) {
        continue; // It hears nobody, and shows no status.
      }
      NodeStatus status = admin.status(node.address());
      // A node listens for all of its own site, and a mirror also for the leader.
      boolean isMirror = status.mirrors().stream().anyMatch(one -> one.node() == status.node());
      status.everyMember().stream()
          .filter(
              member ->
                  status.mirrors().contains(member) == isMirror || member.node() == status.leader())
          .filter(member -> !status.standing().unheard().contains(member.node()))
          .filter(member -> !hasRival(node.log().identity(), member.node()))
          .forEach(member -> heard.add(member.address()));
    }
    return List.copyOf(heard);
  }

  boolean isOriginal(long database) {
    return originals.stream().anyMatch(original -> original.database() == database);
  }

  private Stream<Reached> rivalsOf(long database) {
    return rivals.stream().filter(rival -> rival.log().identity() == database);
  }

  private boolean hasRival(long database, int node) {
    return rivalsOf(database).anyMatch(rival -> rival.log().node() == node);
  }

  private boolean isAhead(Reached node) {
    List<Reply.Described.Epoch> epochs = node.details().epochs();
    return originalsOf(node)
        .noneMatch(original -> original.covers(node.log().commitNumber(), epochs));
  }

  private boolean isBehind(Reached node) {
    return !isAhead(node) && node.log().commitNumber() < lastCommitKept(node);
  }

  /** The last commit of the node's database that came down to the backup, or -1 for a sibling. */
  long lastCommitKept(Reached node) {
    return originalsOf(node).mapToLong(Original::commitNumber).max().orElse(-1);
  }

  /**
   * Whether a node of this database was reached, or one of a live database that has replaced it. A
   * rehearsal needs all its nodes, since some may not have heard of its promotion.
   *
   * @param finished whether it is known to have been promoted. If the live one saw that promotion
   *     unfinished, this database may be the later of the two
   */
  boolean accountsFor(long database, boolean finished) {
    Pattern name =
        Pattern.compile(
            (finished ? "(?<!unfinished )" : "") + "database %016x".formatted(database));
    return (!finished && isReachedWhole(database))
        || rivals.stream()
            .map(Reached::log)
            .anyMatch(
                log ->
                    log.identity() == database
                        || (!log.rehearsal() && name.matcher(log.source()).find()));
  }

  private boolean isReachedWhole(long database) {
    List<Reply.OwnLog> logs =
        findings.values().stream()
            .flatMap(one -> one instanceof Reached node ? Stream.of(node.log()) : Stream.empty())
            .filter(log -> log.identity() == database)
            .toList();
    List<Integer> nodes = logs.stream().map(Reply.OwnLog::node).toList();
    return !logs.isEmpty()
        && logs.stream()
            .flatMap(log -> log.members().stream())
            .allMatch(member -> nodes.contains(member.node()));
  }

  /** The nodes that were not reached, in words. */
  Set<String> missing() {
    return findMissing().stream()
        .map(Missing::inWords)
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  /** The databases that those belong to. */
  Stream<Long> databasesOfMissing() {
    return findMissing().stream().map(Missing::database);
  }

  /** A database's own nodes know its members best. */
  private List<Missing> findMissing() {
    List<Missing> missing = new ArrayList<>();
    for (Reached rival : rivals) {
      rival.log().members().stream()
          .filter(member -> !hasRival(rival.log().identity(), member.node()))
          .forEach(
              member ->
                  missing.add(
                      new Missing(rival.log().identity(), describeMissing(member.address()))));
    }
    for (Original original : originals) {
      List<Reached> reached = rivalsOf(original.database()).toList();
      if (reached.isEmpty() && original.addresses().isEmpty()) {
        missing.add(
            new Missing(
                original.database(),
                "those of database %016x, which the backup does not name"
                    .formatted(original.database())));
      } else if (reached.isEmpty()) {
        original
            .addresses()
            .forEach(
                address -> missing.add(new Missing(original.database(), describeMissing(address))));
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
}
