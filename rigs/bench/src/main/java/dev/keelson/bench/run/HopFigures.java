package dev.keelson.bench.run;

import dev.keelson.bench.hops.Calls;
import dev.keelson.bench.hops.Hops;
import dev.keelson.bench.hops.Phase;
import dev.keelson.bench.hops.Profile;
import dev.keelson.bench.load.Count;
import dev.keelson.bench.load.Kind;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/**
 * Where the time went, in milliseconds and in bare round trips. Means are given in the bare round
 * trip's mean, so that one message there and back counts 1. All else is given in its median.
 */
final class HopFigures {
  private static final String HEARTBEAT = "heartbeat";

  /** For a kind of request, the nodes' waits that run from its arrival to its answer. */
  private static final Map<String, List<String>> IN_GATEWAY =
      Map.of(
          "sync", List.of("sync"),
          "fetch", List.of("fetch"),
          "read_ahead", List.of("read_ahead"),
          "commit", List.of("commit_call"),
          "reserve", List.of("read_reservation", "write_reservation"));

  /** The transactions between two percentiles of latency. */
  private record Band(String name, double from, double to) {}

  private static final Band MEAN = new Band("mean", 0, 100);
  private static final List<Band> BANDS =
      List.of(new Band("median", 45, 55), MEAN, new Band("slowest", 99, 100));

  private final Measurement run;
  private final Hops hops;
  private final Map<String, Waits.Wait> waits;
  private final double bareMedian;
  private final double bareMean;

  HopFigures(Measurement run) {
    this.run = run;
    hops = run.result().hops();
    waits = Waits.in(run.servers().counters());
    Histogram bare = run.servers().links().bareRoundTrips();
    bareMedian = bare.getValueAtPercentile(50) / 1e3;
    bareMean = bare.getMean() / 1e3;
  }

  /** What the engineers alone send for each of their transactions, heartbeats aside. */
  double engineerRequests() {
    Map<String, Long> sent = new TreeMap<>(calls(Hops.ENGINEERS).sent());
    sent.remove(HEARTBEAT);
    return per(sent.values().stream().mapToLong(count -> count).sum(), Count.COMMITTED);
  }

  /** By kind of transaction, band and phase. */
  Map<String, Map<String, Map<String, Map<String, BigDecimal>>>> phases() {
    Map<String, Map<String, Map<String, Map<String, BigDecimal>>>> kinds = new TreeMap<>();
    hops.profiles()
        .forEach(
            (kind, profile) -> {
              kinds.put(kind, new LinkedHashMap<>());
              BANDS.forEach(band -> kinds.get(kind).put(band.name, phases(profile, band)));
            });
    return kinds;
  }

  /** By kind of request. Times are those of all workstations, as the nodes' are. */
  Map<String, Map<String, BigDecimal>> requests() {
    Calls all = hops.calls().values().stream().reduce(Calls.NONE, Calls::plus);
    Map<String, Map<String, BigDecimal>> kinds = new TreeMap<>();
    Stream.concat(all.sent().keySet().stream(), all.micros().keySet().stream())
        .forEach(kind -> kinds.computeIfAbsent(kind, _ -> request(kind, all)));
    return kinds;
  }

  /** By name, the waits at the nodes. */
  Map<String, Map<String, BigDecimal>> waits() {
    Map<String, Map<String, BigDecimal>> all = new TreeMap<>();
    waits.forEach(
        (name, wait) -> {
          Map<String, BigDecimal> row = new LinkedHashMap<>();
          row.put("per_s", Report.rounded((double) wait.count() / run.step().seconds()));
          row.put("p50_ms", Report.rounded(wait.p50Millis()));
          row.put("p99_ms", Report.rounded(wait.p99Millis()));
          putMean(row, wait.meanMillis());
          all.put(name, row);
        });
    return all;
  }

  void print(PrintWriter out) {
    phases()
        .forEach(
            (kind, bands) -> {
              if (Report.MAIN_KINDS.stream().anyMatch(main -> Report.name(main).equals(kind))) {
                printPhases(out, kind, bands);
              }
            });
    List<String> columns =
        List.of(
            "per_tx",
            "per_hot_write",
            "p50_ms",
            "p99_ms",
            "mean_ms",
            "round_trips",
            "in_gateway_ms",
            "rest_ms");
    printTable(out, "requests", requests(), columns);
    printTable(
        out,
        "at the nodes",
        waits(),
        List.of("per_s", "p50_ms", "p99_ms", "mean_ms", "round_trips"));
    out.println();
  }

  /** The same in a few dense lines, all in round trips, without what is negligible. */
  void printBrief(PrintWriter out) {
    var kinds = phases();
    for (Kind kind : Report.MAIN_KINDS) {
      kinds
          .getOrDefault(Report.name(kind), Map.of())
          .forEach(
              (band, rows) ->
                  out.println(
                      Report.name(kind)
                          + " "
                          + band
                          + ":"
                          + brief(rows, "round_trips", band.equals("slowest") ? 0.5 : 0.1)));
    }
    out.println("per tx:" + brief(requests(), "per_tx", 0.02));
    out.println("rest ms:" + brief(requests(), "rest_ms", Double.NEGATIVE_INFINITY));
    out.println("nodes:" + brief(waits(), "round_trips", 0));
  }

  private static String brief(
      Map<String, Map<String, BigDecimal>> rows, String column, double least) {
    var line = new StringBuilder();
    rows.forEach(
        (name, row) -> {
          if (row.get(column) instanceof BigDecimal value && value.doubleValue() >= least) {
            line.append(" " + name + cell(row, column, 0));
          }
        });
    return line.toString();
  }

  private Map<String, Map<String, BigDecimal>> phases(Profile profile, Band band) {
    Profile.Average average = profile.between(band.from, band.to);
    double unit = band.equals(MEAN) ? bareMean : bareMedian;
    Map<String, Map<String, BigDecimal>> rows = new LinkedHashMap<>();
    for (Phase phase : Phase.values()) {
      Map<String, BigDecimal> row = share(average.millis(phase), unit);
      row.put("times", Report.rounded(average.times(phase)));
      rows.put(Report.name(phase), row);
    }
    rows.put("all", share(average.totalMillis(), unit));
    return rows;
  }

  private static Map<String, BigDecimal> share(double millis, double unit) {
    Map<String, BigDecimal> row = new LinkedHashMap<>();
    row.put("ms", Report.rounded(millis));
    row.put("round_trips", Report.rounded(Report.ratio(millis, unit)));
    return row;
  }

  private Map<String, BigDecimal> request(String kind, Calls all) {
    Map<String, BigDecimal> row = new LinkedHashMap<>();
    if (all.sent().containsKey(kind)) {
      Function<String, Long> sentBy = who -> calls(who).sent().getOrDefault(kind, 0L);
      row.put("per_tx", Report.rounded(per(sentBy.apply(Hops.ENGINEERS), Count.COMMITTED)));
      row.put(
          "per_hot_write", Report.rounded(per(sentBy.apply(Hops.HOT_WRITERS), Count.HOT_WRITES)));
    }
    if (all.micros().get(kind) instanceof Histogram micros) {
      double mean = micros.getMean() / 1e3;
      row.put("p50_ms", Report.rounded(micros.getValueAtPercentile(50) / 1e3));
      row.put("p99_ms", Report.rounded(micros.getValueAtPercentile(99) / 1e3));
      putMean(row, mean);
      List<Waits.Wait> inside =
          IN_GATEWAY.getOrDefault(kind, List.of()).stream()
              .flatMap(name -> Stream.ofNullable(waits.get(name)))
              .toList();
      if (!inside.isEmpty()) {
        double millis =
            inside.stream().mapToDouble(wait -> wait.meanMillis() * wait.count()).sum()
                / inside.stream().mapToLong(Waits.Wait::count).sum();
        row.put("in_gateway_ms", Report.rounded(millis));
        row.put("rest_ms", Report.rounded(mean - bareMean - millis));
      }
    }
    return row;
  }

  private void putMean(Map<String, BigDecimal> row, double millis) {
    row.put("mean_ms", Report.rounded(millis));
    row.put("round_trips", Report.rounded(Report.ratio(millis, bareMean)));
  }

  private Calls calls(String who) {
    return hops.calls().getOrDefault(who, Calls.NONE);
  }

  private double per(long total, Count count) {
    return Report.ratio((double) total, (double) run.result().count(count));
  }

  private static void printPhases(
      PrintWriter out, String kind, Map<String, Map<String, Map<String, BigDecimal>>> bands) {
    out.printf("%n  %-18s%24s%24s%24s%n", kind.replace('_', ' '), "median", "mean", "slowest 1%");
    out.printf("  %-18s%s%n", "", "        ms   trips times".repeat(BANDS.size()));
    Map<String, StringBuilder> lines = new LinkedHashMap<>();
    bands.forEach(
        (_, rows) ->
            rows.forEach(
                (phase, row) ->
                    lines
                        .computeIfAbsent(phase, _ -> new StringBuilder())
                        .append(
                            cell(row, "ms", 10)
                                + cell(row, "round_trips", 8)
                                + cell(row, "times", 6))));
    lines.forEach(
        (phase, cells) -> {
          if (cells.chars().anyMatch(digit -> digit >= '1' && digit <= '9')) {
            out.printf("    %-16s%s%n", phase.replace('_', ' '), cells.toString().stripTrailing());
          }
        });
  }

  private static void printTable(
      PrintWriter out,
      String title,
      Map<String, Map<String, BigDecimal>> rows,
      List<String> columns) {
    out.printf("%n  %-20s", title);
    columns.forEach(
        column ->
            out.print(
                "  " + " ".repeat(Math.max(0, 7 - column.length())) + column.replace('_', ' ')));
    out.println();
    rows.forEach(
        (name, row) -> {
          var cells = new StringBuilder();
          columns.forEach(
              column -> cells.append(cell(row, column, 2 + Math.max(7, column.length()))));
          out.printf("    %-18s%s%n", name.replace('_', ' '), cells.toString().stripTrailing());
        });
  }

  private static String cell(Map<String, BigDecimal> row, String column, int width) {
    String text =
        row.get(column) instanceof BigDecimal value
            ? String.format(Locale.ROOT, value.doubleValue() < 100 ? "%.2f" : "%.0f", value)
            : "";
    return " ".repeat(Math.max(1, width - text.length())) + text;
  }
}
