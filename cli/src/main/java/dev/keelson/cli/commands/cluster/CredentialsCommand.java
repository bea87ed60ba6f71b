package dev.keelson.cli.commands.cluster;

import dev.keelson.cli.backup.NameClashes;
import dev.keelson.cli.backup.Original;
import dev.keelson.cli.commands.ConnectionOptions;
import dev.keelson.cli.commands.FolderOption;
import dev.keelson.cli.commands.Subcommand;
import dev.keelson.cli.console.CommandException;
import dev.keelson.cli.console.Printable;
import dev.keelson.cli.console.SecondSiteNews;
import dev.keelson.cli.console.TextTable;
import dev.keelson.cli.deploy.CertificateAuthority;
import dev.keelson.cli.deploy.ClusterFolder;
import dev.keelson.cli.deploy.PrivateFiles;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.protocol.Areas;
import dev.keelson.protocol.Credentials;
import dev.keelson.protocol.Reply;
import dev.keelson.server.node.health.StatusPoll;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "credentials",
    description = "Issue, renew and revoke the identities of workstations and people.",
    subcommands = {
      CredentialsCommand.Issue.class,
      CredentialsCommand.ListKeys.class,
      RenewCommand.class,
      RenewCommand.Authority.class,
      CredentialsCommand.Revoke.class
    })
public final class CredentialsCommand {
  static final int USUAL_DAYS = 1825;

  private CredentialsCommand() {}

  /**
   * Revokes a name, and notes that in the given folder and in the admin's, if they take notes.
   * Returns the database as it was before.
   */
  static Reply.Described revoke(String name, ClientOptions cluster, ClusterFolder folder)
      throws IOException {
    try (AdminClient admin = AdminClient.connect(cluster)) {
      Reply.Described database = admin.describe();
      admin.revoke(name);
      List<String> names = Stream.concat(NameClashes.toNoteOf(database), Stream.of(name)).toList();
      if (takesNotes(folder, cluster, database)) {
        note(folder, names, database);
      }
      Path own = cluster.credentials();
      if (own != null) {
        ClusterFolder home = ClusterFolder.around(own);
        if (home.isWritable() && takesNotes(home, cluster, database)) {
          note(home, names, database);
        }
      }
      return database;
    }
  }

  /** The operator may go back to the original, or restore from its folder again. */
  private static void note(ClusterFolder folder, List<String> names, Reply.Described database)
      throws IOException {
    folder.noteRevoked(names);
    if (!database.rehearsal()) {
      folder.noteRevokedInFoldersOf(Original.databasesIn(database.source()), names);
    }
  }

  /** A rehearsal shares the live cluster's authority, but must leave that one's folder alone. */
  private static boolean takesNotes(
      ClusterFolder folder, ClientOptions cluster, Reply.Described database) throws IOException {
    Path own = cluster.credentials();
    return own != null
        && folder.hasIssued(own)
        && (!database.rehearsal() || folder.isFor(database.identity()));
  }

  @Command(
      name = "issue",
      description = "Make a folder of credentials. Needs no running cluster.",
      footer =
          """

          The folder's revoked-nodes file lists the nodes revoked so far. If the cluster does
          not answer, the list comes from --folder. That lacks a node which left while no
          `drain-node` was waiting, until you run that command again.""")
  static final class Issue extends Subcommand {
    @Mixin FolderOption folder;

    @Option(
        names = "--name",
        required = true,
        description = "Who it is for, as others will see it.")
    String name;

    @Option(names = "--role", description = "reader, writer or admin, for the whole database.")
    CertificateAuthority.@Nullable Role role;

    @Option(
        names = "--group",
        description = "In place of --role: only what `keelson area grant` gives this group.")
    @Nullable String group;

    @Option(
        names = "--out",
        paramLabel = "FOLDER",
        description = "The folder to make. Default: ./NAME.")
    @Nullable Path target;

    @Option(names = "--days", description = "How long they are valid. Default: ${DEFAULT-VALUE}.")
    int days = USUAL_DAYS;

    @Override
    public Integer call() throws IOException {
      ClusterFolder cluster = folder.get();
      if ((role == null) == (group == null)) {
        throw misuse("Give either --role or --group");
      } else if (group != null && (!Areas.isValidName(group) || group.equals(Areas.EVERYONE))) {
        throw misuse("A group's name has " + Areas.NAME_RULE + ", and is not " + Areas.EVERYONE);
      } else if (days < 1 || days > CertificateAuthority.LIFE.toDays()) {
        throw misuse("--days must be from 1 to " + CertificateAuthority.LIFE.toDays());
      } else if (target == null && !name.matches("\\w[\\w.@-]*")) {
        throw misuse("This name is no good for a folder, so give --out");
      } else if (cluster.hasRevoked(name)) {
        throw new CommandException(name + " was revoked, which is for ever. Choose another name.");
      }
      CertificateAuthority.Issued issued =
          group != null
              ? cluster.issue(Credentials.Subject.ofMember(name, group), Duration.ofDays(days))
              : cluster.issue(name, Objects.requireNonNull(role), Duration.ofDays(days));
      Path made = issued.writeForPersonTo(target == null ? Path.of(name) : target);
      listRevokedNodes(made, cluster.revoked());
      out().printf("Wrote the credentials of %s to %s.%n", name, made);
      out()
          .println("For the status page, import browser.p12; its password is in browser.password.");
      List<String> current = revokedAt(cluster.addresses(), made);
      listRevokedNodes(made, Stream.concat(cluster.revoked().stream(), current.stream()).toList());
      return 0;
    }

    static void listRevokedNodes(Path credentials, List<String> names) throws IOException {
      List<String> nodes =
          names.stream().filter(one -> one.startsWith("node-")).distinct().toList();
      Path file = credentials.resolve(Credentials.REVOKED_FILE);
      Files.deleteIfExists(file);
      PrivateFiles.write(file, Credentials.load(credentials).revokedFileFor(nodes));
    }

    /**
     * The names that the cluster has revoked, or none if it does not answer. The folder does not
     * hear of a node that leaves while no command waits for it.
     */
    private static List<String> revokedAt(List<String> addresses, Path credentials) {
      if (addresses.isEmpty()) {
        return List.of();
      }
      ClientOptions options =
          ClientOptions.of(addresses.toArray(String[]::new))
              .withCredentials(credentials)
              .withTimeout(StatusPoll.PATIENCE);
      try (AdminClient admin = AdminClient.connect(options)) {
        // A session would wait out its timeout for a cluster that is not running.
        boolean runs =
            addresses.stream()
                .gather(Gatherers.mapConcurrent(addresses.size(), one -> answers(admin, one)))
                .anyMatch(Boolean::booleanValue);
        return runs ? admin.describe().revoked() : List.of();
      } catch (KeelsonException e) {
        return List.of();
      }
    }

    private static boolean answers(AdminClient admin, String address) {
      try {
        var _ = admin.status(address);
        return true;
      } catch (KeelsonException e) {
        return false;
      }
    }
  }

  @Command(
      name = "list",
      description =
          "List the keys that the folder has certified, by which one lost certificate is revoked.")
  static final class ListKeys extends Subcommand {
    @Mixin FolderOption folder;

    @Override
    public Integer call() throws IOException {
      ClusterFolder cluster = folder.get();
      cluster.requireSecured();
      List<List<String>> rows = new ArrayList<>();
      rows.add(List.of("KEY", "NAME", "ROLE", "ISSUED", "STATE"));
      for (List<String> key : cluster.keys()) {
        boolean isRevoked = cluster.hasRevoked(key.get(0)) || cluster.hasRevoked(key.get(1));
        rows.add(Stream.concat(key.stream(), Stream.of(isRevoked ? "revoked" : "issued")).toList());
      }
      TextTable.print(rows, out());
      return 0;
    }
  }

  @Command(
      name = "revoke",
      description = "Shut out one key, or every certificate with a name, at once and for ever.",
      footer =
          """

          A client's sessions end at once, and its locks within 10 seconds. Only a
          workstation's key can be revoked alone. If `credentials list` lacks it and you have no
          copy of its cert.pem, revoke the name and issue a new one.

          A rehearsal asks its original for revoked names every 2 seconds, and its promotion
          revokes them. Revoke the rehearsal's own credentials with --rehearsal.

          The name is also revoked in the database's rehearsals and in clusters that await a
          restore, at the addresses that the folder has from `init --authority-from`. The command
          names those that do not answer.

          A revoked node loses its vote, and its replicas are rebuilt elsewhere. This is refused
          if a shard or the sequencer would be left without a quorum: start the other nodes, or
          replace this one. It is also refused while only this node has some history, if the
          node is up, or is giving up that shard and was heard within five minutes.

          A client that has heard only two nodes, which call each other revoked, refuses both
          until it reaches a third or gets new credentials. One that first hears two revoked
          nodes may refuse the good ones. Give it new credentials in a new folder.""")
  static final class Revoke extends Subcommand {
    @Mixin ConnectionOptions connection;
    @Mixin FolderOption folder;

    @Parameters(
        arity = "0..1",
        paramLabel = "NAME",
        description =
            "The name that the credentials were issued to, or one key from `credentials list`.")
    @Nullable String name;

    @Option(
        names = "--noted",
        description =
            "In place of NAME: each client that --folder notes as revoked, as by a promoted restore.")
    boolean noted;

    @Option(names = "--unlisted", description = "Revoke a name that the folder has not issued.")
    boolean unlisted;

    @Override
    public Integer call() throws IOException {
      ClientOptions options = connection.clientOptions();
      Path own = options.credentials();
      if (own == null) {
        throw new CommandException("Only a cluster with TLS knows who is who. Give --credentials.");
      } else if (noted == (name != null)) {
        throw misuse("Give either a NAME or --noted");
      }
      for (String one : name == null ? newlyNoted(options, own) : List.of(name)) {
        revokeOne(one, options, own);
      }
      SecondSiteNews.require(options, out());
      return 0;
    }

    private static String nameIn(Path credentials) throws IOException {
      return Credentials.subjectOf(Credentials.load(credentials).certificate()).name();
    }

    /** The clients that the folder notes as revoked, but for those that the database has too. */
    private List<String> newlyNoted(ClientOptions options, Path own) throws IOException {
      if (!folder.get().hasIssued(own)) {
        throw new CommandException("Give the --folder that issued these credentials.");
      }
      List<String> names = new ArrayList<>(folder.get().revoked());
      names.removeIf(ClusterFolder::isNodeName);
      try (AdminClient admin = AdminClient.connect(options)) {
        names.removeAll(admin.describe().revoked());
      }
      if (names.remove(nameIn(own))) {
        names.addLast(nameIn(own)); // It is refused, which must not hold up the others.
      }
      if (names.isEmpty()) {
        out().println("All that the folder notes are revoked already.");
      }
      return names;
    }

    private void revokeOne(String name, ClientOptions options, Path own) throws IOException {
      if (nameIn(own).equals(name)
          || Credentials.keyNameOf(Credentials.load(own).certificate()).equals(name)) {
        throw new CommandException(
            "Revoking %s would shut you out. Issue another admin's credentials, and revoke with those."
                .formatted(name));
      }
      ClusterFolder issuer = folder.get();
      boolean checked = issuer.listsNames() && issuer.hasIssued(own);
      if (name.startsWith(Credentials.KEY_PREFIX)
          && !name.matches(Credentials.KEY_PREFIX + "[0-9a-f]{16}")) {
        throw misuse("A key is key: and 16 digits, as `credentials list` shows it");
      } else if (issuer.nodeWithKey(name).isPresent()) {
        throw new CommandException(
            "That key is a node's. Revoke its name, node-"
                + issuer.nodeWithKey(name).getAsInt()
                + ".");
      }
      if (checked && !unlisted && !noted && !issuer.knows(name)) {
        throw new CommandException(
            "%s has issued no credentials to %s, so nothing was revoked. Check the spelling. If another copy of the folder issued them, give --unlisted."
                .formatted(issuer.path(), name));
      }
      Reply.Described database = revoke(name, options, issuer);
      out().println("Revoked " + name + ".");
      if (name.startsWith(Credentials.KEY_PREFIX) && !issuer.knows(name)) {
        out()
            .println(
                "That shuts out a workstation's key. If it is a node's, revoke the node's name.");
      }
      if (!checked) {
        out().println("No list of the issued names was at hand, so check the spelling.");
      }
      if (!database.rehearsal()) {
        Rehearsals.revoke(name, database, options, issuer, out());
        if (!database.source().isEmpty() && !ClusterFolder.isNodeName(name)) {
          reportFoldersWithoutNote(issuer.issuersOf(own));
        }
      }
    }

    private void reportFoldersWithoutNote(List<ClusterFolder> issuers) throws IOException {
      Set<Path> paths = new LinkedHashSet<>();
      for (ClusterFolder issuer : issuers) {
        issuer.forerunners().stream()
            .filter(one -> !one.isWritable())
            .forEach(one -> paths.add(one.path()));
      }
      for (Path path : paths) {
        out()
            .printf(
                "It is not noted in %s, which is missing or read-only. Revoke it again if you go back to that cluster.%n",
                Printable.printable(path.toString()));
      }
    }
  }
}
