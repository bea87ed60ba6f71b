package dev.keelson.cli.commands.cluster;

import dev.keelson.cli.backup.Original;
import dev.keelson.cli.commands.ConnectionOptions;
import dev.keelson.cli.commands.FolderOption;
import dev.keelson.cli.commands.Subcommand;
import dev.keelson.cli.commands.data.CopyCommand;
import dev.keelson.cli.console.SecondSiteNews;
import dev.keelson.cli.console.TextTable;
import dev.keelson.cli.deploy.ClusterFolder;
import dev.keelson.cli.deploy.WithdrawalNotes;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.protocol.Areas;
import dev.keelson.protocol.Credentials;
import dev.keelson.protocol.Reply;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The commands for areas, and for the rights that groups have to them. */
@Command(
    name = "area",
    description = "Give a group, such as a subcontractor, rights to one ship.",
    subcommands = {
      AreaCommand.Create.class,
      AreaCommand.Grant.class,
      AreaCommand.ListAll.class,
      CopyCommand.class
    })
public final class AreaCommand {
  private AreaCommand() {}

  private static String wordFor(Areas.Right right) {
    return right.name().toLowerCase(Locale.ROOT);
  }

  @Command(name = "create", description = "Create an empty area. It is never removed or renamed.")
  static final class Create extends Subcommand {
    @Mixin ConnectionOptions connection;

    @Parameters(paramLabel = "AREA", description = "Such as hull-217.")
    String name;

    @Override
    public Integer call() {
      if (!Areas.isValidName(name)) {
        throw misuse("An area's name has " + Areas.NAME_RULE);
      }
      try (AdminClient admin = AdminClient.connect(connection.clientOptions())) {
        boolean existed = admin.describe().scope().areas().named(name).isPresent();
        admin.createArea(name);
        out().println(existed ? name + " exists already." : "Created " + name + ".");
      }
      return 0;
    }
  }

  @Command(
      name = "grant",
      description = "Set a group's right to an area, in place of its last.",
      footer =
          """

          Taking a right away ends the group's sessions. Its clients connect again, and erase what
          they have cached and may no longer read. Their unsaved edits stay.

          Like a revocation, that is noted in --folder and passed on to rehearsals, so that no
          restore or take-over undoes it. It fails until a second site has confirmed it. If the
          right is granted again, the rehearsals get back what their backups had.""")
  static final class Grant extends Subcommand {
    @Mixin ConnectionOptions connection;
    @Mixin FolderOption folder;

    @Parameters(index = "0", paramLabel = "AREA", description = "As `area list` shows it.")
    String area;

    @Parameters(
        index = "1",
        paramLabel = "GROUP",
        description = "As given to `credentials issue --group`, or everyone for all groups.")
    String group;

    @Parameters(index = "2", paramLabel = "RIGHT", description = "read, write or none.")
    Areas.Right right;

    @Override
    public Integer call() throws IOException {
      ClientOptions options = connection.clientOptions();
      var change = new Areas.Withdrawal(area, new Areas.Grant(group, right));
      Reply.Described database;
      boolean withdraws;
      Areas grantedAgain = null;
      try (AdminClient admin = AdminClient.connect(options)) {
        database = admin.describe();
        Areas before = database.scope().areas();
        List<ClusterFolder> notes = foldersForNotes(options, database);
        boolean isNoted = false;
        for (ClusterFolder one : notes) {
          isNoted |= WithdrawalNotes.mention(one, area, group);
        }
        boolean lowers = before.lack(change);
        boolean raises =
            before.named(area).stream().anyMatch(old -> right.compareTo(old.ownRightOf(group)) > 0);
        // A withdrawal that was interrupted or not confirmed is run again.
        withdraws = !raises && right != Areas.Right.WRITE;
        if (right == Areas.Right.NONE && !lowers && !isNoted && before.named(area).isPresent()) {
          throw misuse("%s has no grant of its own in %s. See `area list`".formatted(group, area));
        }
        if (lowers && isAdmin(options)) {
          WithdrawalNotes.add(
              notes, change, admin); // First, since the main site may be lost before it answers.
        }
        admin.grant(area, change.left());
        Areas after = admin.describe().scope().areas();
        if (isNoted && !lowers && right != Areas.Right.NONE && !database.rehearsal()) {
          grantedAgain = after;
          Areas.Grant made = after.named(area).orElseThrow().ownGrantOf(group);
          if (made.serial() != 0 && made.right() == right) {
            WithdrawalNotes.addGrant(notes, area, made);
          }
        }
        if (isNoted || withdraws) {
          WithdrawalNotes.add(notes, change, admin);
        }
        Areas.Right now = after.named(area).orElseThrow().rightOf(group);
        out().printf("The right of %s to %s is now: %s.%n", group, area, wordFor(now));
        if (now.compareTo(right) > 0) {
          out().println("That is because everyone has it.");
        }
        if (withdraws && notes.isEmpty() && options.credentials() != null) {
          out()
              .println(
                  "It is not noted in the cluster's folder, so a restore may undo it. Give that as --folder.");
        }
      }
      if (grantedAgain != null) {
        Rehearsals.grantAgain(change, grantedAgain, database, options, folder.get(), out());
      }
      if (!withdraws) {
        SecondSiteNews.ofGrant(options, out());
        return 0;
      } else if (!database.rehearsal()) {
        Rehearsals.withdraw(change, database, options, folder.get(), out());
      }
      SecondSiteNews.require(options, out());
      return 0;
    }

    /** Anybody else's withdrawal may be denied, and must then leave no note. */
    private static boolean isAdmin(ClientOptions options) throws IOException {
      Path own = options.credentials();
      return own != null
          && Credentials.subjectOf(Credentials.load(own).certificate()).role().equals("admin");
    }

    /** The database's own, and its originals' unless it is a rehearsal. */
    private List<ClusterFolder> foldersForNotes(ClientOptions options, Reply.Described database)
        throws IOException {
      List<Long> databases = new ArrayList<>(List.of(database.identity()));
      if (!database.rehearsal()) {
        databases.addAll(Original.databasesIn(database.source()));
      }
      return WithdrawalNotes.foldersOf(databases, folder.get(), options.credentials()).stream()
          .filter(ClusterFolder::isWritable)
          .toList();
    }
  }

  @Command(name = "list", description = "List the areas and their rights. A group sees its own.")
  static final class ListAll extends Subcommand {
    @Mixin ConnectionOptions connection;

    @Override
    public Integer call() {
      List<List<String>> rows = new ArrayList<>(List.of(List.of("AREA", "SHARDS", "RIGHTS")));
      try (AdminClient admin = AdminClient.connect(connection.clientOptions())) {
        for (Areas.Area area : admin.describe().scope().areas().all()) {
          String rights =
              area.grants().stream()
                  .map(grant -> grant.group() + ": " + wordFor(grant.right()))
                  .collect(Collectors.joining(", "));
          rows.add(List.of(area.name(), String.valueOf(area.shards().size()), rights));
        }
      }
      TextTable.print(rows, out());
      return 0;
    }
  }
}
