package dev.keelson.cli.commands.data;

import static dev.keelson.cli.console.Printable.printable;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.keelson.cli.commands.ConnectionOptions;
import dev.keelson.cli.commands.Subcommand;
import dev.keelson.cli.console.CommandException;
import dev.keelson.client.Admin;
import dev.keelson.client.Claim;
import dev.keelson.client.Database;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "claims", description = "List the claims, or show, break or release one.")
public final class ClaimsCommand extends Subcommand {
  private static final ObjectMapper JSON = new ObjectMapper();

  /** What to do in place of listing. */
  static final class Action {
    @Option(names = "--on", paramLabel = "ID", description = "List only the claim on this object.")
    @Nullable Long on;

    @Option(
        names = "--objects",
        paramLabel = "CLAIM",
        description = "Print the ids of the objects in the claim with this number.")
    @Nullable Long objects;

    @Option(
        names = "--break",
        paramLabel = "CLAIM",
        description = "Free the objects of the claim with this number. Needs the admin role.")
    @Nullable Long broken;

    @Option(
        names = "--release",
        paramLabel = "NAME",
        description = "End your own claim with this name.")
    @Nullable String released;
  }

  @ArgGroup private Action action = new Action();

  @Option(names = "--json", description = "List one line of JSON a claim.")
  private boolean json;

  @Mixin private ConnectionOptions connection;

  @Override
  public Integer call() {
    if (action.broken != null) {
      breakClaim(action.broken);
      return 0;
    }
    try (Database database = connection.connect()) {
      if (action.released != null) {
        release(database, action.released);
      } else if (action.objects != null) {
        printObjects(database, action.objects);
      } else {
        List<Claim> claims =
            action.on == null ? database.claims() : database.claimOn(action.on).stream().toList();
        (json ? claims.stream().map(ClaimsCommand::toJson).toList() : table(claims))
            .forEach(out()::println);
      }
    }
    return 0;
  }

  private void breakClaim(long number) {
    try (Admin admin = Admin.connect(connection.clientOptions())) {
      Claim claim = admin.breakClaim(number).orElseThrow(() -> noSuchClaim(number));
      out()
          .printf(
              "Claim %s, \"%s\" of %s, is broken. Others can change its objects.%n",
              number, printable(claim.name()), printable(claim.holder()));
    }
  }

  private void release(Database database, String name) {
    if (database.ownClaims().stream().noneMatch(claim -> claim.name().equals(name))) {
      throw new CommandException(
          "You have no claim named \"" + name + "\". An admin can --break another's.");
    }
    database.releaseClaim(name);
    out().println("Released \"" + printable(name) + "\".");
  }

  private void printObjects(Database database, long number) {
    long[] ids = database.claimedObjects(number);
    if (ids.length == 0) {
      throw noSuchClaim(number);
    }
    out()
        .println(
            Arrays.stream(ids)
                .mapToObj(Long::toString)
                .collect(Collectors.joining(System.lineSeparator())));
  }

  private static CommandException noSuchClaim(long number) {
    return new CommandException("There is no claim " + number + ". See `keelson claims`.");
  }

  private static List<String> table(List<Claim> claims) {
    if (claims.isEmpty()) {
      return List.of("There are no claims.");
    }
    int width =
        claims.stream().mapToInt(claim -> printable(claim.holder()).length()).reduce(6, Math::max);
    String row = "%7s  %-" + width + "s  %7s  %10s  %s";
    List<String> lines = new ArrayList<>();
    lines.add(row.formatted("claim", "holder", "objects", "expires in", "name"));
    for (Claim claim : claims) {
      String left = claim.remaining().toHours() + "h " + claim.remaining().toMinutesPart() + "m";
      String name =
          claim.name() + claim.brokenBy().map(admin -> " (broken by " + admin + ")").orElse("");
      lines.add(
          row.formatted(
              claim.number(), printable(claim.holder()), claim.size(), left, printable(name)));
    }
    return lines;
  }

  private static String toJson(Claim claim) {
    return JSON.createObjectNode()
        .put("claim", claim.number())
        .put("holder", claim.holder())
        .put("name", claim.name())
        .put("objects", claim.size())
        .put("remaining_seconds", claim.remaining().toSeconds())
        .put("broken_by", claim.brokenBy().orElse(null))
        .toString();
  }
}
