package dev.keelson.server.node.health;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.EnumFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.keelson.protocol.NodeStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What the nodes' answers say about the cluster. This is also the form of {@code status --json} and
 * of the status page.
 *
 * @param settled whether every group counts every node. It is then healthy, unless it has too few
 *     nodes, copies or zones ever to be.
 * @param database its identity in hexadecimal, or empty if no node that answered has joined one
 * @param leader the sequencer's leader, or 0 if none answered
 * @param nodes those of the main site, and then any mirrors. Only the former count for {@code
 *     settled}
 * @param problems in plain words, what keeps it from being healthy
 * @param activity in plain words, the changes under way that need nobody's help
 */
public record Health(
    State state,
    boolean settled,
    String database,
    int leader,
    long commitNumber,
    List<Member> nodes,
    List<NodeStatus.Shard> shards,
    List<String> problems,
    List<String> activity,
    UpgradeProgress releases) {

  private static final long FOUNDING_TERM = 1;

  /** A node that holds writers back for less of the time is only absorbing a burst. */
  private static final long THROTTLED_PERCENT = 25;

  private static final JsonMapper JSON =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
          .build();

  public enum State {
    /** Every group counts every node, and any one of several may be stopped. */
    HEALTHY,
    /** Everything is served, with less to spare than there should be. */
    DEGRADED,
    /** The sequencer lacks a majority, or a shard lacks one that has room for writes. */
    UNAVAILABLE,
    /** There is a leader, and the nodes show no more than that to this caller. */
    UNKNOWN
  }

  /**
   * One node of the cluster.
   *
   * @param release empty if it is down
   * @param maintenanceMinutes what is left of its maintenance, rounded up, or 0
   * @param replicas how many shards it holds
   * @param waiting what it is waiting for
   * @param slow why the cluster works around it, in one word, or empty
   * @param latencies its histograms, by name
   * @param mirror whether it is at the second site
   */
  public record Member(
      int node,
      String address,
      String zone,
      String release,
      boolean voter,
      boolean draining,
      long maintenanceMinutes,
      int replicas,
      boolean up,
      List<String> waiting,
      String slow,
      Map<String, Long> measures,
      Map<String, List<Long>> latencies,
      boolean mirror) {
    /** Down, waiting, stopping, slow with the reason, or up. */
    @JsonProperty
    public String condition() {
      if (!up || !waiting.isEmpty()) {
        return up ? "waiting" : "down";
      } else if (hasDamagedIndex(measures)) {
        return "damaged";
      }
      return slow.isEmpty() ? "up" : slow.equals("stopping") ? slow : "slow (" + slow + ")";
    }

    /** One that is catching up holds no writer back, since the other replicas answer. */
    private boolean isThrottling() {
      return waiting.isEmpty()
          && measures.getOrDefault("writes_throttled_percent", 0L) >= THROTTLED_PERCENT;
    }

    private boolean failsReads() {
      return measures.getOrDefault("disk_unreadable_files", 0L) > 0;
    }

    private boolean keepsDamagedFiles() {
      return measures.getOrDefault("damaged_files_kept", 0L) > 0;
    }

    private boolean lacksRoomFor(NodeStatus.Shard shard) {
      return measures.getOrDefault("disk_spare_bytes", Long.MAX_VALUE) <= shard.bytes();
    }
  }

  /** The state, in a sentence. */
  @JsonProperty
  public String headline() {
    String unserved = "";
    if (anyReports("restoring")) {
      unserved =
          "it serves nobody until `keelson restore` has finished."
              + (commitNumber == 0 ? " To start with no data, run `keelson open`." : "");
    } else if (anyReports("rehearsal")) {
      unserved = "it is a rehearsal, and serves no workstation until `keelson promote`.";
    }
    return switch (state) {
      case HEALTHY ->
          unserved.isEmpty()
              ? "Healthy: every group counts every node."
              : "Healthy, but " + unserved;
      case DEGRADED ->
          unserved.isEmpty()
              ? "Degraded: the cluster serves, but do not stop another node."
              : "Degraded, and " + unserved;
      case UNAVAILABLE -> "Unavailable: some or all transactions cannot commit.";
      case UNKNOWN -> "Unknown: the nodes have a leader, but do not show you their full status.";
    };
  }

  private boolean anyReports(String gauge) {
    return nodes.stream().anyMatch(node -> node.measures.getOrDefault(gauge, 0L) != 0);
  }

  /** The upper bounds of the buckets of each node's latencies. A last bucket has the rest. */
  @JsonProperty
  public List<Long> latencyBoundsMicros() {
    return NodeStatus.Histogram.BOUNDS_MICROS;
  }

  public String toJson() {
    return JSON.valueToTree(this).toString();
  }

  public Optional<Member> node(int id) {
    return nodes.stream().filter(member -> member.node == id).findFirst();
  }

  @JsonIgnore
  public boolean isHealthy() {
    return state == State.HEALTHY;
  }

  /** The problems and the activity, in one line. */
  public String summary() {
    return Stream.concat(problems.stream(), activity.stream()).collect(Collectors.joining(" "));
  }

  public static Health of(List<PollAnswer> answers) {
    return newestView(answers).map(view -> of(view, answers)).orElseGet(() -> unformed(answers));
  }

  /**
   * Whether every mirror is up, follows and has its shards, and their site could take over. True if
   * there is none.
   */
  public boolean mirrorsKeepUp() {
    List<Member> mirrors = nodes.stream().filter(Member::mirror).toList();
    return mirrors.isEmpty()
        || (mirrors.stream().allMatch(one -> one.up() && one.waiting().isEmpty())
            && node(leader)
                .map(Member::measures)
                .filter(SecondSite::isCurrent)
                .filter(measures -> SecondSite.hasAllCopies(mirrors, shards.size(), measures))
                .isPresent());
  }

  /** Whether the node has kept its figures from this caller. A whole status always has gauges. */
  public static boolean isWithheld(NodeStatus status) {
    return status.gauges().isEmpty();
  }

  /** The most advanced view of the database that most nodes belong to. */
  static Optional<NodeStatus> newestView(List<PollAnswer> answers) {
    List<NodeStatus> joined =
        statuses(answers).filter(one -> one.identity() != 0 && !one.members().isEmpty()).toList();
    Map<Long, Long> following =
        joined.stream().collect(Collectors.groupingBy(NodeStatus::identity, Collectors.counting()));
    return joined.stream()
        .max(
            Comparator.<NodeStatus>comparingLong(one -> following.getOrDefault(one.identity(), 0L))
                .thenComparingLong(NodeStatus::term)
                .thenComparing(one -> one.leader() == one.node())
                .thenComparingLong(NodeStatus::commitNumber));
  }

  private static Stream<NodeStatus> statuses(List<PollAnswer> answers) {
    return answers.stream()
        .flatMap(
            one -> one instanceof PollAnswer.Given given ? Stream.of(given.status()) : Stream.of());
  }

  /** Only what each node waits for, without a view of the cluster. */
  public static Health unformed(List<PollAnswer> answers) {
    List<String> problems = new ArrayList<>();
    for (PollAnswer answer : answers) {
      problems.add(
          switch (answer) {
            case PollAnswer.None none ->
                sentence(none.address() + " does not answer: " + none.reason());
            case PollAnswer.Given(_, NodeStatus status) ->
                String.join(" ", says(status.node(), status.waiting()));
          });
    }
    boolean isLed =
        statuses(answers)
            .anyMatch(one -> one.identity() != 0 && one.leader() != 0 && isWithheld(one));
    return new Health(
        isLed ? State.UNKNOWN : State.UNAVAILABLE,
        false,
        "",
        0,
        0,
        List.of(),
        List.of(),
        problems,
        List.of(),
        UpgradeProgress.UNKNOWN);
  }

  private static Health of(NodeStatus view, List<PollAnswer> answers) {
    List<String> problems = new ArrayList<>();
    List<Member> nodes = new ArrayList<>();
    for (NodeStatus.Member member : view.members()) {
      nodes.add(examine(member, view, answers, problems));
    }
    Majorities majorities = new Majorities(view, nodes, answers);
    problems.addAll(majorities.cutLinks());
    boolean led = majorities.isLed();
    List<Integer> stranded = majorities.shardsWithoutOne();
    List<Integer> full = majorities.shardsWithoutRoom();
    if (!full.isEmpty()) {
      problems.addFirst(
          "There is no disk space for %s to grow, so only deletions pass there. Delete objects, free some space, or add a node. Writes then resume by themselves."
              .formatted(some("shard", full)));
    }
    if (!stranded.isEmpty()) {
      problems.addFirst(
          "Too few replicas answer, have caught up and can write for %s, so writes there wait."
              .formatted(some("shard", stranded)));
    }
    if (!led && view.leader() == view.node()) {
      problems.addFirst(
          "Node %d leads the sequencer, but too few voters can write its log, so nothing commits."
              .formatted(view.leader()));
    } else if (!led) {
      problems.addFirst(
          view.term() <= FOUNDING_TERM
              ? "A new cluster starts once all its voters are up."
              : "The sequencer has no leader, so nothing commits.");
    }
    long copies = measure(view, "replication");
    List<Integer> lacking =
        view.shards().stream()
            .filter(shard -> shard.replicas().size() < copies)
            .map(NodeStatus.Shard::shard)
            .toList();
    if (!lacking.isEmpty()) {
      problems.add("There are not yet %d copies of %s.".formatted(copies, some("shard", lacking)));
    }
    List<Integer> homeless = shardsWithNowhereToGo(view.shards(), nodes, copies);
    if (!homeless.isEmpty()) {
      problems.add(
          "No other node has room for a copy of %s. Free some disk space, or add a node."
              .formatted(some("shard", homeless)));
    }
    boolean settled = problems.isEmpty();
    if (settled) {
      problems.addAll(Margin.weaknesses(view));
    }
    nodes.stream().filter(Member::isThrottling).map(Health::throttling).forEach(problems::add);
    nodes.stream().filter(Member::failsReads).map(Health::failedReads).forEach(problems::add);
    if (nodes.stream().anyMatch(node -> node.measures.getOrDefault("unretired_nodes", 0L) > 0)) {
      problems.addFirst(
          "A node of the database that this one replaced runs, refuses to retire, and may take commits. Stop it for good. The voters' logs have its address.");
    }
    List<String> activity = activity(nodes, view.shards());
    if (!view.mirrors().isEmpty()) {
      problems.addAll(SecondSite.problems(view));
      problems.addAll(0, SecondSite.rivals(view, statuses(answers).toList()));
      List<Member> mirrors = new ArrayList<>();
      view.mirrors().forEach(member -> mirrors.add(examine(member, view, answers, problems)));
      activity.addAll(activity(mirrors, view.mirrorShards()));
      nodes.addAll(mirrors);
    }
    nodes.stream().filter(Member::keepsDamagedFiles).map(Health::repair).forEach(problems::add);
    boolean isSuspended = view.leader() == view.node() && measure(view, "suspended") > 0;
    State state = problems.isEmpty() ? State.HEALTHY : State.DEGRADED;
    if (!led || isSuspended || !stranded.isEmpty() || !full.isEmpty()) {
      state = State.UNAVAILABLE;
    } else if (isWithheld(view) && view.shards().isEmpty()) {
      state = State.UNKNOWN;
    }
    return new Health(
        state,
        settled,
        HexFormat.of().toHexDigits(view.identity()),
        led ? view.leader() : 0,
        view.commitNumber(),
        nodes,
        view.shards(),
        problems,
        activity,
        UpgradeProgress.of(
            view,
            statuses(answers)
                .filter(one -> one.identity() == view.identity())
                .filter(one -> nodes.stream().anyMatch(node -> node.up && node.node == one.node()))
                .collect(Collectors.toMap(NodeStatus::node, one -> one, (first, _) -> first))
                .values()
                .stream()
                .toList()));
  }

  private static String failedReads(Member member) {
    return "Node %d cannot read some files on its disk, which its log names. Reads that no other replica can answer fail."
        .formatted(member.node);
  }

  private static String repair(Member member) {
    return ("Node %d has started afresh after damage, and keeps its old files in `damaged` inside its data folder."
            + " Check its disk, and once it has caught up, move that folder away or delete it."
            + " After a take-over or `vouch` it may be the only copy of lost commits.")
        .formatted(member.node);
  }

  private static String throttling(Member member) {
    String cause =
        member.measures.getOrDefault("store_merges_behind", 0L) > 0
            ? "its merges are %d runs behind".formatted(member.measures.get("store_merge_lag"))
            : "its checkpoints cannot keep up";
    return "Node %d is slowing writers down, because %s. Give it a faster disk, or add a node."
        .formatted(member.node, cause);
  }

  /** Those that need one more copy, which would fit on none of the nodes that could take it. */
  private static List<Integer> shardsWithNowhereToGo(
      List<NodeStatus.Shard> shards, List<Member> nodes, long copies) {
    List<Member> staying = nodes.stream().filter(node -> !node.draining).toList();
    List<Integer> homeless = new ArrayList<>();
    for (NodeStatus.Shard shard : shards) {
      List<Member> others =
          staying.stream().filter(node -> !shard.replicas().contains(node.node)).toList();
      if (shard.moving() == 0
          && staying.size() - others.size() < copies
          && !others.isEmpty()
          && others.stream().allMatch(node -> node.lacksRoomFor(shard))) {
        homeless.add(shard.shard());
      }
    }
    return homeless;
  }

  private static Member examine(
      NodeStatus.Member member, NodeStatus view, List<PollAnswer> answers, List<String> problems) {
    int id = member.node();
    PollAnswer answer =
        answers.stream()
            .filter(one -> one.address().equals(member.address()))
            .findFirst()
            .orElse(new PollAnswer.None(member.address(), "it was not asked"));
    String who = "Node %d at %s".formatted(id, member.address());
    NodeStatus own = null;
    switch (answer) {
      case PollAnswer.None none ->
          problems.add(
              sentence(who + " does not answer: " + none.reason()) + elsewhere(id, view, answers));
      case PollAnswer.Given(_, NodeStatus other) when other.node() != id ->
          problems.add(who + " is missing: node " + other.node() + " answers there.");
      case PollAnswer.Given(_, NodeStatus other)
          when other.identity() != 0 && other.identity() != view.identity() ->
          problems.add(who + " belongs to another database.");
      case PollAnswer.Given(_, NodeStatus status) -> own = status;
    }
    Map<String, Long> measures = new TreeMap<>();
    Map<String, List<Long>> latencies = new TreeMap<>();
    Optional<NodeStatus.Slow> slow = Optional.empty();
    List<String> waiting = List.of();
    if (own != null) {
      // Its own word is the more exact. Only the leader's shows that it cannot be heard.
      slow =
          Stream.concat(own.slow().stream(), view.slow().stream())
              .filter(one -> one.node() == id)
              .findFirst();
      slow.ifPresent(one -> problems.add(sentence(who + " " + one.description())));
      own.latencies().forEach(histogram -> latencies.put(histogram.name(), histogram.counts()));
      waiting = own.waiting();
      problems.addAll(says(id, waiting));
      Stream.concat(own.counters().stream(), own.gauges().stream())
          .forEach(measure -> measures.put(measure.name(), measure.value()));
      if (waiting.isEmpty() && measures.getOrDefault("history_fetching", 0L) > 0) {
        problems.add("Node " + id + " has yet to hear whether another has history that it lacks.");
      }
      if (measures.getOrDefault("disk_writes_refused", 0L) > 0) {
        problems.add(who + " cannot write to its disk, which has no bytes, inodes or quota left.");
      }
      if (hasDamagedIndex(measures)) {
        problems.add(
            who
                + " has a damaged index, and may halt at any time. It repairs itself once the other"
                + " nodes are healthy, if its disk has room for its data twice. Otherwise stop it,"
                + " move its data folder away and start it again.");
      }
    }
    long maintenanceMinutes = Math.ceilDiv(member.maintenanceMillis(), 60_000);
    if (own == null && maintenanceMinutes > 0) {
      problems.add(
          "Node %d is in maintenance. Its replicas are rebuilt elsewhere unless it is back in %d min."
              .formatted(id, maintenanceMinutes));
    }
    boolean isMirror = view.mirrors().contains(member);
    List<NodeStatus.Shard> placed = isMirror ? view.mirrorShards() : view.shards();
    int replicas = (int) placed.stream().filter(one -> one.replicas().contains(id)).count();
    return new Member(
        id,
        member.address(),
        member.zone(),
        own == null ? "" : own.release(),
        member.voter(),
        member.draining(),
        maintenanceMinutes,
        replicas,
        own != null,
        waiting,
        slow.map(NodeStatus.Slow::reason).orElse(""),
        measures,
        latencies,
        isMirror);
  }

  private static String elsewhere(int node, NodeStatus view, List<PollAnswer> answers) {
    for (PollAnswer answer : answers) {
      if (answer instanceof PollAnswer.Given(String address, NodeStatus status)
          && status.node() == node
          && status.identity() == view.identity()) {
        return " It answers at %s. If that is its new `advertise`, run `keelson move-nodes` with the new addresses."
            .formatted(address);
      }
    }
    return "";
  }

  static long measure(NodeStatus status, String name) {
    return status.gauges().stream()
        .filter(gauge -> gauge.name().equals(name))
        .mapToLong(NodeStatus.Measure::value)
        .sum();
  }

  private static boolean hasDamagedIndex(Map<String, Long> measures) {
    return measures.getOrDefault("store_damaged_indexes", 0L) > 0;
  }

  private static List<String> activity(List<Member> nodes, List<NodeStatus.Shard> shards) {
    List<String> activity = new ArrayList<>();
    for (Member member : nodes) {
      if (member.draining) {
        activity.add(
            "Node %d is draining, with %d replicas left.".formatted(member.node, member.replicas));
      }
    }
    List<Integer> moving =
        shards.stream().filter(one -> one.moving() != 0).map(NodeStatus.Shard::shard).toList();
    if (!moving.isEmpty()) {
      activity.add("Moving " + some("shard", moving) + ".");
    }
    return activity;
  }

  /** Such as "shard 4", "shards 1, 2" or "40 shards". */
  static String some(String noun, List<Integer> numbers) {
    return numbers.size() > 8
        ? numbers.size() + " " + noun + "s"
        : numbers.stream()
            .map(String::valueOf)
            .collect(Collectors.joining(", ", noun + (numbers.size() == 1 ? " " : "s "), ""));
  }

  /**
   * A node words what it waits for to follow its own name, or else about one of its shards. Of
   * shards that wait for the same thing, only the first is named.
   */
  private static List<String> says(int node, List<String> waiting) {
    Map<String, List<String>> alike =
        waiting.stream()
            .collect(
                Collectors.groupingBy(
                    one -> one.replaceAll("\\d+", ""), LinkedHashMap::new, Collectors.toList()));
    List<String> sentences = new ArrayList<>();
    for (List<String> same : alike.values()) {
      String form = same.getFirst().startsWith("shard ") ? "On node %d, %s" : "Node %d %s";
      String more = same.size() == 1 ? "" : " (and so for " + (same.size() - 1) + " more)";
      sentences.add(sentence(form.formatted(node, same.getFirst() + more)));
    }
    return sentences;
  }

  private static String sentence(String text) {
    return text.strip().endsWith(".") ? text.strip() : text.strip() + ".";
  }
}
