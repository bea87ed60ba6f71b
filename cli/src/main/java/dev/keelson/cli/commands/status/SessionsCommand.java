package dev.keelson.cli.commands.status;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import dev.keelson.cli.commands.ConnectionOptions;
import dev.keelson.cli.commands.Subcommand;
import dev.keelson.cli.console.Printable;
import dev.keelson.cli.console.TextTable;
import dev.keelson.cli.health.Survey;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.protocol.SessionList;
import dev.keelson.protocol.Usage;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "sessions",
    description = "List the workstations with their rates and waits, and what they contend for.",
    footer =
        """

        Exit code: 0, or 3 if a node did not answer.

        Any role may ask, and it needs no quorum. The columns cover the last five seconds:
          TX/S, UPDATES/S      Committed transactions, and those of them that wrote.
          RERUNS/S             Attempts that were thrown away.
          MISSES/S             Objects that were not in the cache.
          CALL MS, SLOWEST MS  The mean and longest time of answered calls, with the network.
          WAITS                The share of time spent waiting, summed over threads.
          RESERVATIONS         The share of time spent waiting for hot objects.

        The counts of the contended objects halve every ten seconds.""")
public final class SessionsCommand extends Subcommand {
  private static final int USUAL_ROWS = 40;
  private static final int SHOWN_WRITERS = 5;

  /** A workstation's usage as rates. */
  record Row(
      String name,
      String address,
      String release,
      int node,
      double transactionsPerSecond,
      double updatesPerSecond,
      double rerunsPerSecond,
      double missesPerSecond,
      double meanCallMillis,
      double slowestCallMillis,
      double waitPercent,
      double reservationWaitPercent) {
    static Row of(SessionList.Workstation workstation) {
      Usage usage = workstation.usage();
      return new Row(
          workstation.name(),
          workstation.address(),
          workstation.release().toString(),
          workstation.node(),
          usage.perSecond(usage.transactions()),
          usage.perSecond(usage.updates()),
          usage.perSecond(usage.reruns()),
          usage.perSecond(usage.misses()),
          usage.callMicros() / 1000.0 / Math.max(1, usage.calls()),
          usage.slowestCallMicros() / 1000.0,
          usage.perSecond(usage.callMicros()) / 10_000,
          usage.perSecond(usage.reservationMicros()) / 10_000);
    }
  }

  enum Order {
    WAITS,
    RESERVATIONS,
    SLOWEST,
    RERUNS,
    TRANSACTIONS,
    UPDATES,
    MISSES,
    NAME
  }

  @Mixin ConnectionOptions connection;

  @Option(
      names = "--find",
      paramLabel = "TEXT",
      description = "Only those with this in their name, address or release.")
  String find = "";

  @Option(
      names = "--sort",
      paramLabel = "BY",
      description =
          "waits (the default), reservations, slowest, reruns, transactions, updates, misses or name.")
  Order order = Order.WAITS;

  @Option(
      names = "--all",
      description = "List all of them, and not only the first " + USUAL_ROWS + ".")
  boolean all;

  @Option(names = "--json", description = "Print all of them as one JSON object.")
  boolean json;

  record Report(List<Row> workstations, List<ContendedObject> contended, List<String> unanswered) {}

  @Override
  public Integer call() {
    Report report = take();
    if (json) {
      var mapper =
          new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);
      out().println(mapper.valueToTree(report).toString());
    } else {
      printWorkstations(report.workstations());
      printContended(report.contended());
    }
    for (String why : report.unanswered()) {
      err().println("Warning: a node's sessions are missing. " + Printable.printable(why));
    }
    return report.unanswered().isEmpty() ? 0 : 3;
  }

  private Report take() {
    try (AdminClient admin = AdminClient.connect(Survey.impatient(connection.clientOptions()))) {
      SessionList sessions = admin.sessions();
      return new Report(
          sessions.workstations().stream()
              .map(Row::of)
              .filter(this::isWanted)
              .sorted(Comparator.comparingDouble(this::rank).reversed())
              .toList(),
          ContendedObject.describe(sessions.contended(), admin.database()),
          sessions.unanswered());
    }
  }

  private boolean isWanted(Row row) {
    return Stream.of(row.name, row.address, row.release)
        .anyMatch(text -> text.toLowerCase(Locale.ROOT).contains(find.toLowerCase(Locale.ROOT)));
  }

  private double rank(Row row) {
    return switch (order) {
      case WAITS -> row.waitPercent;
      case RESERVATIONS -> row.reservationWaitPercent;
      case SLOWEST -> row.slowestCallMillis;
      case RERUNS -> row.rerunsPerSecond;
      case TRANSACTIONS -> row.transactionsPerSecond;
      case UPDATES -> row.updatesPerSecond;
      case MISSES -> row.missesPerSecond;
      case NAME -> 0;
    };
  }

  private void printWorkstations(List<Row> rows) {
    out()
        .printf(
            "Sessions: %d. Each second: %s transactions, %s updates, %s reruns.%n",
            rows.size(),
            decimal(rows.stream().mapToDouble(Row::transactionsPerSecond).sum()),
            decimal(rows.stream().mapToDouble(Row::updatesPerSecond).sum()),
            decimal(rows.stream().mapToDouble(Row::rerunsPerSecond).sum()));
    int shown = all ? rows.size() : Math.min(rows.size(), USUAL_ROWS);
    printTable(
        "NAME,ADDRESS,RELEASE,NODE,TX/S,UPDATES/S,RERUNS/S,MISSES/S,CALL MS,SLOWEST MS,WAITS,RESERVATIONS",
        rows.stream().limit(shown).map(SessionsCommand::cells).toList());
    if (shown < rows.size()) {
      out().printf("... and %d more. Give --all, --find or --sort.%n", rows.size() - shown);
    }
  }

  private static List<String> cells(Row row) {
    return List.of(
        row.name,
        row.address,
        row.release,
        String.valueOf(row.node),
        decimal(row.transactionsPerSecond),
        decimal(row.updatesPerSecond),
        decimal(row.rerunsPerSecond),
        decimal(row.missesPerSecond),
        decimal(row.meanCallMillis),
        decimal(row.slowestCallMillis),
        Math.round(row.waitPercent) + "%",
        Math.round(row.reservationWaitPercent) + "%");
  }

  private static List<String> cells(ContendedObject object) {
    return List.of(
        String.valueOf(object.id()),
        "%.60s".formatted(object.type()),
        String.valueOf(object.conflicts()),
        String.valueOf(object.waits()),
        decimal(object.meanWaitMillis()),
        object.lockedBy().isEmpty() ? "-" : object.lockedBy(),
        object.writers().stream().limit(SHOWN_WRITERS).collect(Collectors.joining(", "))
            + (object.writers().size() > SHOWN_WRITERS ? ", ..." : ""));
  }

  private void printContended(List<ContendedObject> objects) {
    printTable(
        "CONTENDED,TYPE,CONFLICTS,WAITS,MEAN WAIT MS,LOCKED BY,LAST WRITERS",
        objects.stream().map(SessionsCommand::cells).toList());
  }

  private void printTable(String headings, List<List<String>> rows) {
    if (!rows.isEmpty()) {
      out().println();
      TextTable.print(
          Stream.concat(Stream.of(List.of(headings.split(","))), rows.stream()).toList(), out());
    }
  }

  private static String decimal(double value) {
    return String.format(Locale.ROOT, "%.1f", value);
  }
}
