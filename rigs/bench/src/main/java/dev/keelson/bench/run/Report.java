package dev.keelson.bench.run;

import static dev.keelson.bench.load.Count.BYTES_RECEIVED;
import static dev.keelson.bench.load.Count.BYTES_SENT;
import static dev.keelson.bench.load.Count.CLIENT_CPU_MICROS;
import static dev.keelson.bench.load.Count.COMMITTED;
import static dev.keelson.bench.load.Count.FROZEN_HOLDERS;
import static dev.keelson.bench.load.Count.FROZEN_WORKSTATIONS;
import static dev.keelson.bench.load.Count.HITS;
import static dev.keelson.bench.load.Count.HOT_WRITES;
import static dev.keelson.bench.load.Count.IN_DOUBT;
import static dev.keelson.bench.load.Count.MISSES;
import static dev.keelson.bench.load.Count.NOTIFICATIONS;
import static dev.keelson.bench.load.Count.PLAN_FETCHES;
import static dev.keelson.bench.load.Count.PLAN_LOSSES;
import static dev.keelson.bench.load.Count.PLAN_READERS;
import static dev.keelson.bench.load.Count.REFUSED;
import static dev.keelson.bench.load.Count.REQUESTS;
import static dev.keelson.bench.load.Count.STARVED;
import static dev.keelson.bench.load.Count.UNSERVED;

import dev.keelson.bench.floor.Outcome;
import dev.keelson.bench.link.LinkUse;
import dev.keelson.bench.load.Caches;
import dev.keelson.bench.load.Count;
import dev.keelson.bench.load.Evidence;
import dev.keelson.bench.load.FarOffice;
import dev.keelson.bench.load.Kind;
import dev.keelson.bench.load.Overload;
import dev.keelson.bench.load.Result;
import dev.keelson.bench.load.Traffic;
import dev.keelson.bench.load.Upheaval;
import dev.keelson.bench.ship.Ship;
import dev.keelson.bench.store.Servers;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToDoubleFunction;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** A run's figures, as JSON and for people. A run with a wrong answer has none. */
public final class Report implements Figures {
  /** The kinds whose latencies are also given in bare round trips, and about a fault. */
  static final List<Kind> MAIN_KINDS = List.of(Kind.READ, Kind.UPDATE, Kind.HOT_WRITE);

  private static final Pattern FIELD = Pattern.compile("\\{(\\w+)}");

  private final Measurement run;
  private final Result result;
  private final Evidence evidence;
  private final HopFigures hops;
  private final Map<String, Object> fields = new LinkedHashMap<>();
  private final Map<String, String> verdicts = new LinkedHashMap<>();
  private @Nullable Outcome floor;

  /** The evidence is that of the whole run, the audit's included. */
  public Report(
      String store,
      Roster roster,
      Caches caches,
      int processes,
      Measurement run,
      Evidence evidence) {
    this.run = run;
    this.evidence = evidence;
    result = run.result();
    hops = new HopFigures(run);
    fields.put("correct", isCorrect());
    fields.put("within_limits", isCorrect() && run.withinLimits());
    fields.put("store", store);
    addSetting(roster.ship(), roster.traffic(), caches, processes);
    fields.put("violations", evidence.violations());
    fields.put("violation_examples", evidence.examples());
    if (isCorrect()) {
      addThroughput();
      addLatencies();
      addCosts();
      addLinks();
      addVerdicts(roster.traffic().serial());
      if (!caches.full().isEmpty()) {
        add(
            "full_cache_mb",
            (double) result.count(Count.FULL_CACHE_BYTES) / caches.full().size() / (1 << 20));
      }
      if (roster.traffic().farOffice().exists()) {
        addFarOffice(roster.traffic().farOffice());
      }
      if (run.step().overload().seconds() > 0) {
        addOverload(run.step().overload());
      }
      if (!roster.traffic().upheaval().equals(Upheaval.NONE)
          || run.step().overload().seconds() > 0) {
        addRecovery(0);
      }
    }
  }

  @Override
  public boolean isCorrect() {
    return evidence.violations() == 0;
  }

  /** Adds a figure from outside the measured step. */
  public void add(String name, double value) {
    fields.put(name, rounded(value));
  }

  /** Adds the floor's figures, and how many times its CPU the servers used. */
  public void addFloor(Outcome floor) {
    fields.put("floor_carried", floor.carried());
    floor.figures().forEach((name, value) -> add("floor_" + name, value));
    add(
        "cpu_against_floor",
        ratio(
            ratio(1e6 * run.serverCores(), run.committedPerSecond()),
            floor.figures().getOrDefault("server_cpu_us_per_tx", 0.0)));
    this.floor = floor;
    if (run.distant() && floor.carried()) {
      addVerdict("near_floor", Verdicts.NEAR_FLOOR, Verdicts.aboveFloor(run, floor));
      fields.put("held_to", "near_floor");
    }
  }

  /** Notes the delay that was asked for. With jitter, realistic traffic has the lesser mark. */
  public void addDelay(double roundTripMillis, boolean jitter) {
    add("round_trip_ms", roundTripMillis);
    fields.put("jitter", jitter);
    double bare = run.servers().links().bareRoundTrips().getValueAtPercentile(50) / 1e3;
    fields.put("machine_too_busy", bare > 1.25 * roundTripMillis + 0.25);
    if (jitter && run.workload().isLinked() && !verdicts.containsKey("keeps_up")) {
      fields.put("held_to", "no_backlog");
    }
  }

  /**
   * Adds how the run got over its fault, counting from its start, or from an overload's end.
   *
   * @param slowSeconds how long a node stayed slow, or 0 for any other fault
   */
  public void addRecovery(long slowSeconds) {
    int struck = run.step().faultSecond() + run.step().overload().seconds();
    var recovery = new Recovery(result.timeline(), run.step().faultSecond());
    fields.put("fault_at_s", run.step().faultSecond());
    recovery
        .secondsUntilSteady(struck, this::isSlow)
        .ifPresent(seconds -> fields.put("limits_hold_again_s", seconds));
    recovery
        .secondsUntilSteady(struck, recovery::isAbnormal)
        .ifPresent(seconds -> fields.put("normal_again_s", seconds));
    fields.put("abnormal_seconds", recovery.abnormalSeconds());
    Map<Kind, Histogram> after = recovery.after(slowSeconds);
    for (Kind kind : MAIN_KINDS) {
      if (recovery.before().containsKey(kind) && after.containsKey(kind)) {
        add(name(kind) + "_p99_before_ms", Result.millis(recovery.before(), kind, 99));
        add(name(kind) + "_p99_after_ms", Result.millis(after, kind, 99));
      }
    }
  }

  @Override
  public String json() {
    Map<String, Object> all = new LinkedHashMap<>(fields);
    if (isCorrect()) {
      Map<String, Long> counters = new TreeMap<>(run.servers().counters());
      counters.keySet().removeIf(Waits::isBucket);
      all.put("server_counters", counters);
      all.put("waits", hops.waits());
      all.put("requests", hops.requests());
      all.put("phases", hops.phases());
      all.put("timeline", timeline());
    }
    return Json.write(all);
  }

  @Override
  public void printBrief(PrintWriter out) {
    if (!isCorrect()) {
      print(out);
      return;
    }
    hops.printBrief(out);
    Stream.of(
            "{workload}: {committed_per_s} of {offered_per_s} tx/s; cores {server_cores_used} servers, {client_cores_used} workstations",
            "p50/p99/max ms: read {read_p50_ms}/{read_p99_ms}/{read_max_ms} update {update_p50_ms}/{update_p99_ms}/{update_max_ms}"
                + " plan {hot_write_p50_ms}/{hot_write_p99_ms}/{hot_write_max_ms} at {hot_writes_per_s}/s",
            "bare {bare_round_trip_p50_ms}/{bare_round_trip_p99_ms}, mean {bare_round_trip_mean_ms}",
            "proxies late {proxy_late_p50_ms}/{proxy_late_p99_ms}, {proxy_pieces_per_s}/s on {proxy_cores_used} cores",
            "lane {lane_mean_ms}, plan {hot_write_lane_mean_ms}; {workstations_behind} behind; {engineer_requests_per_tx} requests",
            "p99 before>after: read {read_p99_before_ms}>{read_p99_after_ms} update {update_p99_before_ms}>{update_p99_after_ms}"
                + " plan {hot_write_p99_before_ms}>{hot_write_p99_after_ms}; {abnormal_seconds} s abnormal",
            "normal after {normal_again_s} s")
        .filter(
            line ->
                FIELD.matcher(line).results().allMatch(name -> fields.containsKey(name.group(1))))
        .forEach(line -> out.println(fill(line)));
    Stream.concat(
            verdicts.keySet().stream().map(mark -> mark + " " + fields.get(mark)),
            result.uncarried().stream())
        .forEach(verdict -> out.print(verdict + "; "));
    out.println("checks passed");
    warnIfTooBusy(out);
  }

  @Override
  public void printHops(PrintWriter out) {
    if (isCorrect()) {
      hops.print(out);
    }
  }

  @Override
  public void print(PrintWriter out) {
    out.println();
    out.println(
        fill(
            "{workload} on {store}: {workstations} workstations in {processes} processes, {objects} objects, {seconds} s"));
    if (!isCorrect()) {
      row(out, "checks", "FAILED, with {violations} wrong answers. The run has no figures.");
      evidence.examples().forEach(example -> out.println("    " + example));
      return;
    }
    row(
        out,
        "committed",
        "{committed_per_s} tx/s, {rate_per_workstation} for each of {working_workstations} working");
    row(
        out,
        "servers",
        "{tx_per_server_core_s} tx per core-second, on {server_cores_used} cores; {server_bytes_per_tx} bytes per tx");
    for (Kind kind : Kind.values()) {
      if (result.latencies().containsKey(kind)) {
        row(
            out,
            Result.words(kind),
            ("p50 {%1$s_p50_ms} ms, p99 {%1$s_p99_ms} ms, worst {%1$s_max_ms} ms"
                    + (fields.containsKey(name(kind) + "_p50_round_trips")
                        ? "; {%1$s_p50_round_trips} and {%1$s_p99_round_trips} bare round trips"
                        : ""))
                .formatted(name(kind)));
      }
    }
    if (fields.containsKey("bare_round_trip_p50_ms")) {
      row(
          out,
          "bare round trip",
          "p50 {bare_round_trip_p50_ms} ms, p99 {bare_round_trip_p99_ms} ms");
    }
    if (fields.containsKey("proxy_cores_used")) {
      row(
          out,
          "proxies",
          "{proxy_pieces_per_s} pieces/s on {proxy_cores_used} cores; late by p50 {proxy_late_p50_ms} ms, p99 {proxy_late_p99_ms} ms");
    }
    row(
        out,
        "time in a lane",
        "{lane_mean_ms} ms on average, {hot_write_lane_mean_ms} for the deck plan; {workstations_behind} workstations fell behind");
    row(
        out,
        "deck plan",
        "{hot_writes_per_s} changes/s; {hot_shard_reads_per_s} reads/s reach its shard");
    row(out, "attempts", "{attempts_mean} on average, {attempts_max} at most");
    row(
        out,
        "workstations",
        "{hit_percent}% cache hits; {requests_per_tx} requests and {client_cpu_us_per_tx} us of CPU per tx");
    if (fields.containsKey("engineer_requests_per_tx")) {
      row(out, "engineers alone", "{engineer_requests_per_tx} requests per tx");
    }
    row(
        out,
        "shipping",
        "{fetch_waits_per_tx} fetch waits and {shipped_bytes_per_tx} bytes per tx; {shipped_per_needed_byte} per needed byte; {changes_per_commit} changes sent per commit");
    if (fields.containsKey("far_share")) {
      row(
          out,
          "far link",
          "{far_committed_per_s} tx/s behind {far_round_trip_ms} ms; {far_link_bytes_per_tx} bytes per tx");
    }
    if (fields.containsKey("far_link_percent")) {
      row(
          out,
          "site node",
          "{far_site_bytes_per_tx} bytes per tx, of which the link carries {far_link_percent}%");
    }
    if (result.count(FROZEN_WORKSTATIONS) > 0) {
      row(
          out,
          "frozen",
          "{frozen_workstations} workstations, {frozen_holders} in a rerun; longest writer wait {longest_writer_wait_ms} ms");
    }
    if (run.step().overload().seconds() > 0) {
      row(
          out,
          "overload",
          "{overload_committed_per_s} of {overload_offered_per_s} tx/s committed, and {overload_hot_writes_per_s} changes/s of the deck plan");
    }
    if (fields.containsKey("fault_at_s")) {
      row(
          out,
          "fault",
          "worst wait {worst_wait_ms} ms; "
              + (fields.containsKey("normal_again_s")
                  ? "normal after {normal_again_s} s"
                  : "not normal again")
              + ", {abnormal_seconds} abnormal seconds; the limits "
              + (fields.containsKey("limits_hold_again_s")
                  ? "held again after {limits_hold_again_s} s"
                  : "did not hold again"));
      for (Kind kind : MAIN_KINDS) {
        if (fields.containsKey(name(kind) + "_p99_after_ms")) {
          row(
              out,
              "fault: " + Result.words(kind),
              "p99 {%1$s_p99_before_ms} ms before, {%1$s_p99_after_ms} ms from %2$d s after"
                  .formatted(name(kind), Recovery.GRACE_SECONDS));
        }
      }
    }

    if (floor != null) {
      row(out, "floor", "the servers used {cpu_against_floor} times its CPU; " + floor.summary());
    }
    if (run.step().saturates()) {
      row(out, "limits", "not shown: this is a closed loop, at saturation");
    } else {
      verdicts.forEach((mark, text) -> row(out, mark.replace('_', ' '), text));
      row(out, "held to", String.valueOf(fields.get("held_to")).replace('_', ' '));
    }
    warnIfTooBusy(out);
    result.failures().forEach(failure -> out.println("    " + failure));
    row(
        out,
        "checks",
        "passed: whole values, whole commits, freshness, and an audit of {audited_writes} writes");
  }

  private void warnIfTooBusy(PrintWriter out) {
    if (Objects.equals(fields.get("machine_too_busy"), true)) {
      row(
          out,
          "WARNING",
          "the machine was too busy to keep the round trip near {round_trip_ms} ms");
    }
  }

  private void addSetting(Ship ship, Traffic traffic, Caches caches, int processes) {
    fields.put("workload", traffic.workload().toString());
    fields.put("workstations", traffic.workstations());
    fields.put("working_workstations", run.step().working());
    fields.put("processes", processes);
    fields.put("objects", ship.objects());
    fields.put("seconds", run.step().seconds());
    fields.put("typed", ship.typed());
    fields.put("loaded_small", ship.loadedSmall());
    fields.put("seed", ship.seed());
    fields.put("saturated", run.step().saturates());
    add("offered_per_s", run.step().rate());
    add("home_stride", traffic.homes(ship).distance());
    add("cache_mb", caches.bytes() / (double) (1 << 20));
  }

  private void addThroughput() {
    add("committed_per_s", run.committedPerSecond());
    add("rate_per_workstation", run.committedPerSecond() / run.step().working());
    add("tx_per_server_core_s", ratio(run.committedPerSecond(), run.serverCores()));
    add("server_cores_used", run.serverCores());
    add("hot_writes_per_s", perSecond(result.count(HOT_WRITES)));
    add("reviews_per_s", perSecond(result.count(Count.REVIEWS)));
    add("counter_raises_per_s", perSecond(result.count(Count.COUNTER_RAISES)));
    add("notifications_per_s", perSecond(result.count(NOTIFICATIONS)));
    for (Count count :
        List.of(STARVED, REFUSED, IN_DOUBT, UNSERVED, FROZEN_WORKSTATIONS, FROZEN_HOLDERS)) {
      fields.put(name(count), result.count(count));
    }
    fields.put("missed_limits", run.missedLimits());
    fields.put("failure_examples", result.failures());
    fields.put("audited_writes", evidence.writes());
  }

  private void addLatencies() {
    for (Kind kind : Kind.values()) {
      add(name(kind) + "_p50_ms", millis(kind, 50));
      add(name(kind) + "_p99_ms", millis(kind, 99));
      add(name(kind) + "_p999_ms", millis(kind, 99.9));
      add(name(kind) + "_max_ms", millis(kind, 100));
    }
    double writerWait = Math.max(millis(Kind.UPDATE, 100), millis(Kind.HOT_WRITE, 100));
    add("longest_writer_wait_ms", writerWait);
    add("worst_wait_ms", Math.max(writerWait, millis(Kind.READ, 100)));
    fields.put(
        "seconds_over_limits",
        IntStream.range(0, result.timeline().size()).filter(this::isSlow).count());
    addAttempts("", Kind.READ, Kind.UPDATE, Kind.COUNTER);
    addAttempts("update_", Kind.UPDATE);
    addAttempts("hot_write_", Kind.HOT_WRITE);
    add(
        "plan_losses_per_update",
        (double) result.count(PLAN_LOSSES) / Math.max(1, result.count(PLAN_READERS)));
  }

  private void addOverload(Overload overload) {
    add("overload_offered_per_s", overload.rate());
    add(
        "overload_committed_per_s",
        (double) result.count(Count.OVERLOAD_COMMITTED) / overload.seconds());
    add(
        "overload_hot_writes_per_s",
        (double) result.count(Count.OVERLOAD_HOT_WRITES) / overload.seconds());
  }

  private void addFarOffice(FarOffice office) {
    double committed = (double) result.count(Count.FAR_COMMITTED);
    add("far_share", office.share());
    add("far_round_trip_ms", office.roundTripMillis());
    add("far_committed_per_s", committed / run.step().seconds());
    add("far_link_bytes_per_tx", ratio((double) result.count(Count.FAR_LINK_BYTES), committed));
    if (office.siteNode()) {
      double received = (double) result.count(Count.FAR_SITE_BYTES);
      add("far_site_bytes_per_tx", ratio(received, committed));
      add("far_link_percent", ratio(100.0 * result.count(Count.FAR_LINK_BYTES), received));
    }
    addAttempts("far_update_", Kind.FAR_UPDATE);
  }

  private void addAttempts(String prefix, Kind... kinds) {
    var all = new Histogram(2);
    Stream.of(kinds).map(result.attempts()::get).filter(Objects::nonNull).forEach(all::add);
    add(prefix + "attempts_mean", all.getMean());
    fields.put(prefix + "attempts_max", all.getMaxValue());
  }

  private void addCosts() {
    Map<String, Long> nodes = run.servers().counters();
    long reads = result.count(HITS) + result.count(MISSES);
    add(
        "hot_shard_reads_per_s",
        perSecond(nodes.getOrDefault("hot_reads", result.count(PLAN_FETCHES))));
    add(
        "server_bytes_per_tx",
        perTransaction(result.count(BYTES_SENT) + result.count(BYTES_RECEIVED)));
    add("received_bytes_per_tx", perTransaction(result.count(BYTES_RECEIVED)));
    add("node_bytes_per_tx", perTransaction(nodes.getOrDefault("bytes_sent", 0L)));
    add("client_cpu_us_per_tx", perTransaction(result.count(CLIENT_CPU_MICROS)));
    add("client_cores_used", perSecond(result.count(CLIENT_CPU_MICROS)) / 1e6);
    add("requests_per_tx", perTransaction(result.count(REQUESTS)));
    if (hops.engineerRequests() > 0) {
      add("engineer_requests_per_tx", hops.engineerRequests());
    }
    add("misses_per_tx", perTransaction(result.count(MISSES)));
    double shipped = (double) result.count(Count.BYTES_SHIPPED);
    add("fetch_waits_per_tx", perTransaction(result.count(Count.FETCH_WAITS)));
    add("shipped_bytes_per_tx", perTransaction(result.count(Count.BYTES_SHIPPED)));
    add("shipped_per_byte_read", ratio(shipped, (double) result.count(Count.BYTES_READ)));
    if (run.workload().isLinked()) {
      add("shipped_per_uncached_byte", ratio(shipped, (double) result.count(Count.BYTES_UNCACHED)));
    }
    add("needed_bytes_per_tx", perTransaction(result.count(Count.BYTES_NEEDED)));
    add("shipped_per_needed_byte", ratio(shipped, (double) result.count(Count.BYTES_NEEDED)));
    long changes = nodes.getOrDefault("changes_sent", 0L);
    add("changes_per_tx", perTransaction(changes));
    add("changes_per_commit", ratio((double) changes, (double) nodes.getOrDefault("commits", 0L)));
    add("hit_percent", ratio(100.0 * result.count(HITS), (double) reads));
    Map<String, BigDecimal> cores = new TreeMap<>();
    run.servers()
        .cpuMicrosByServer()
        .forEach((server, micros) -> cores.put(server, rounded(perSecond(micros) / 1e6)));
    fields.put("cores_by_server", cores);
    Map<String, BigDecimal> threads = new TreeMap<>();
    nodes.forEach(
        (name, micros) -> {
          if (name.startsWith(Servers.CORE_THREAD)) {
            threads.put(
                name.substring(Servers.CORE_THREAD.length()), rounded(perSecond(micros) / 1e6));
          }
        });
    fields.put("core_thread_by_server", threads);
  }

  /** Columns with a value for each second. */
  private Map<String, List<BigDecimal>> timeline() {
    Map<String, List<BigDecimal>> columns = new LinkedHashMap<>();
    var kinds = new TreeSet<Kind>();
    result.timeline().forEach(second -> kinds.addAll(second.keySet()));
    for (Kind kind : kinds) {
      columns.put(
          name(kind) + "_p99_ms",
          column(result.timeline(), second -> Result.millis(second, kind, 99)));
      columns.put(
          name(kind) + "_max_ms",
          column(result.timeline(), second -> Result.millis(second, kind, 100)));
    }
    ServerUse servers = run.servers();
    columns.put("server_cores", column(servers.cpuMicros(), micros -> micros / 1e6));
    columns.put("server_resident_mb", column(servers.residentBytes(), bytes -> bytes >> 20));
    columns.put("server_disk_mb", column(servers.diskBytes(), bytes -> bytes >> 20));
    return columns;
  }

  private static <T> List<BigDecimal> column(List<T> seconds, ToDoubleFunction<T> value) {
    return seconds.stream().map(second -> rounded(value.applyAsDouble(second))).toList();
  }

  private void addLinks() {
    LinkUse links = run.servers().links();
    if (links.bareRoundTrips().getTotalCount() > 0) {
      double median = links.bareRoundTrips().getValueAtPercentile(50) / 1e3;
      add("bare_round_trip_p50_ms", median);
      add("bare_round_trip_mean_ms", links.bareRoundTrips().getMean() / 1e3);
      add("bare_round_trip_p99_ms", links.bareRoundTrips().getValueAtPercentile(99) / 1e3);
      for (Kind kind : run.distant() ? MAIN_KINDS : List.<Kind>of()) {
        add(name(kind) + "_p50_round_trips", ratio(millis(kind, 50), median));
        add(name(kind) + "_p99_round_trips", ratio(millis(kind, 99), median));
      }
    }
    if (links.lateness().getTotalCount() > 0) {
      add("proxy_pieces_per_s", perSecond(links.lateness().getTotalCount()));
      add("proxy_cores_used", perSecond(links.cpuMicros()) / 1e6);
      add("proxy_late_p50_ms", links.lateness().getValueAtPercentile(50) / 1e3);
      add("proxy_late_p99_ms", links.lateness().getValueAtPercentile(99) / 1e3);
    }
  }

  private void addVerdicts(boolean serial) {
    long readLimit = Kind.READ.limitMicros(run.hasFarReads()) / 1000;
    fields.put("read_limit_ms", readLimit);
    addVerdict(
        "within_limits",
        "p99 under " + readLimit + " ms for reads and 50 for updates",
        run.missedLimits());
    addVerdict("no_backlog", Verdicts.NO_BACKLOG, Verdicts.backlog(result));
    add("lane_mean_ms", result.meanMillis(Count.LANE_MICROS, Count.LANE_TURNS));
    add("hot_write_lane_mean_ms", result.meanMillis(Count.HOT_LANE_MICROS, Count.HOT_LANE_TURNS));
    fields.put("workstations_behind", result.count(Count.WORKSTATIONS_BEHIND));
    fields.put("serial", serial);
    if (serial) {
      addVerdict("keeps_up", Verdicts.KEEPING_UP, Verdicts.fallingBehind(result));
    }
    fields.put("held_to", serial ? "keeps_up" : "within_limits");
  }

  /** A closed loop has no schedule to be late for, so it meets no mark. */
  private void addVerdict(String mark, String meaning, List<String> missed) {
    boolean met = missed.isEmpty() && !run.step().saturates() && result.count(COMMITTED) > 0;
    fields.put(mark, met);
    verdicts.put(mark, (met ? "yes" : "NO: " + String.join(", ", missed)) + " (" + meaning + ")");
  }

  private boolean isSlow(int second) {
    Map<Kind, Histogram> waits = result.timeline().get(second);
    return waits.containsKey(Kind.FAILED) || !Result.slowKinds(waits, run.hasFarReads()).isEmpty();
  }

  private double millis(Kind kind, double percentile) {
    return Result.millis(result.latencies(), kind, percentile);
  }

  private double perSecond(long total) {
    return (double) total / run.step().seconds();
  }

  private double perTransaction(long total) {
    return ratio((double) total, (double) result.count(COMMITTED));
  }

  static double ratio(double dividend, double divisor) {
    return divisor == 0 ? 0 : dividend / divisor;
  }

  static BigDecimal rounded(double value) {
    int decimals = value >= 1000 || value == Math.rint(value) ? 0 : value < 0.1 ? 3 : 2;
    return BigDecimal.valueOf(value).setScale(decimals, RoundingMode.HALF_UP);
  }

  static String name(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  private void row(PrintWriter out, String label, String template) {
    out.printf("  %-23s %s%n", label, fill(template));
  }

  /** Replaces each {name} with that field. */
  private String fill(String template) {
    return FIELD
        .matcher(template)
        .replaceAll(name -> display(Objects.requireNonNull(fields.get(name.group(1)))));
  }

  private static String display(Object value) {
    return switch (value) {
      case BigDecimal number -> String.format(Locale.ROOT, "%,." + number.scale() + "f", number);
      case Number number -> String.format(Locale.ROOT, "%,d", number.longValue());
      default -> value.toString();
    };
  }
}
