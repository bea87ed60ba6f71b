package dev.keelson.cli.commands.cluster;

import dev.keelson.cli.commands.ConnectionOptions;
import dev.keelson.cli.commands.FolderOption;
import dev.keelson.cli.commands.Subcommand;
import dev.keelson.cli.console.CommandException;
import dev.keelson.cli.deploy.ClusterFolder;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.protocol.FileFacts;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.SiteAddress;
import dev.keelson.server.node.net.Addresses;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "site",
    description = "Add, fill and remove site nodes, which cache the database for distant offices.",
    subcommands = {SiteCommand.Add.class, SitePreloadCommand.class, SiteCommand.Remove.class},
    footer =
        """

        A cluster may have 64 site nodes, and each serves up to 4,096 workstations. A
        workstation uses the first that answers within 18 ms and half its round trip to the
        cluster. It leaves if the cluster comes within 9 ms, or if a commit waits for a site
        node that is 4 seconds behind. It looks again at least every 16 seconds.

        Settings in a site node's keelson.toml:
          site              Its name.
          listen            The address that it binds.
          cluster           Any few nodes. Keep one of them current as nodes are replaced.
          data              Its cache, which you may delete while it is stopped.
          credentials       Its certificate folder, which is renewed like a workstation's.
          disk_limit_bytes  The cache's size. Default: 100 GiB.

        It caches pages in a quarter of the machine's memory. Its disk survives restarts, and
        is erased when the database is restored or rolled back. It has one TCP connection to
        the cluster, so set net.ipv4.tcp_rmem and tcp_wmem at both ends to hold the link's
        bandwidth times its round trip.

        In `status`, LOCAL is the share of fetches that did not wait for the cluster. A site
        node is "cut off" if it has no session with the cluster, and "unreachable" if the
        command, or the node that serves the status page, cannot call it.""")
public final class SiteCommand {
  private SiteCommand() {}

  private static String fullName(String name) {
    return name.startsWith(SiteAddress.PREFIX) ? name : SiteAddress.PREFIX + name;
  }

  private static boolean has(AdminClient admin, String name) {
    return admin.sites().stream().anyMatch(site -> site.name().equals(name));
  }

  @Command(
      name = "add",
      description = "Add a site node and write its folder, or change its address.")
  static final class Add extends Subcommand {
    @Mixin ConnectionOptions connection;
    @Mixin FolderOption folder;

    @Parameters(index = "0", paramLabel = "NAME", description = "The office, such as busan.")
    String name;

    @Parameters(
        index = "1",
        paramLabel = "HOST:PORT",
        description = "Where the office's workstations will reach it.")
    String address;

    @Option(
        names = "--listen",
        paramLabel = "HOST:PORT",
        description = "What a new site node binds. Default: its address.")
    @Nullable String listen;

    @Option(
        names = "--group",
        description =
            "Serve only this group, and read only its areas. Default: serve those with no group.")
    @Nullable String group;

    @Override
    public Integer call() throws IOException {
      String site = fullName(name);
      String bound = listen == null ? address : listen;
      if (!SiteAddress.isValidName(site)) {
        throw misuse("A site's name has up to 40 lower-case letters, digits and hyphens");
      } else if (!Addresses.isValid(address)
          || Addresses.isWildcard(address)
          || !Addresses.isValid(bound)) {
        throw misuse("Give an address that workstations can call, as host:port");
      }
      ClientOptions options = connection.clientOptions();
      ClusterFolder cluster = folder.get();
      if (options.credentials() != null
          ? !cluster.hasIssued(options.credentials())
          : cluster.isSecured() || !FileFacts.isDirectory(cluster.path())) {
        throw new CommandException(
            cluster.path() + " is not this cluster's folder. Give the --folder that `init` made.");
      }
      try (AdminClient admin = AdminClient.connect(options)) {
        Reply.Described database = admin.describe();
        boolean isKnown = has(admin, site);
        if (!isKnown
            && !database.revoked().contains(site)
            && cluster.knows(site)
            && !cluster.knowsSite(site)) {
          throw new CommandException(site + " is a workstation's name. Choose another.");
        }
        String served = group == null ? cluster.groupOfSite(site) : group;
        if (!served.equals(cluster.groupOfSite(site)) && cluster.knowsSite(site)) {
          throw new CommandException(site + " cannot change its group. Add another site node.");
        } else if (!served.isEmpty() && !cluster.isSecured()) {
          throw new CommandException("Only a cluster with TLS has groups.");
        }
        admin.addSite(new SiteAddress(site, address, served));
        Path made = cluster.addSite(site, served, bound, database.bothSites());
        if (cluster.isSecured()) {
          CredentialsCommand.Issue.listRevokedNodes(
              made.resolve("credentials"), database.revoked());
        }
        if (isKnown) {
          out()
              .printf(
                  "%s is now at %s. See that `listen` in its settings suits that.%n",
                  site, address);
        } else {
          out().printf("Added %s. Copy %s to its machine, and run there:%n", site, made);
          out().printf("  keelson node --config %s/%s%n", site, ClusterFolder.CONFIG);
          out().println("Workstations near it will find it by themselves.");
        }
      }
      return 0;
    }
  }

  @Command(
      name = "remove",
      description = "Revoke a site node for ever. It erases its cache and stops.")
  static final class Remove extends Subcommand {
    @Mixin ConnectionOptions connection;
    @Mixin FolderOption folder;

    @Parameters(paramLabel = "NAME", description = "As `status` shows it.")
    String name;

    @Override
    public Integer call() throws IOException {
      String site = fullName(name);
      ClientOptions options = connection.clientOptions();
      try (AdminClient admin = AdminClient.connect(options)) {
        if (!has(admin, site)
            && !admin.describe().revoked().contains(site)
            && !folder.get().knowsSite(site)) {
          throw new CommandException("There is no " + site + ". `keelson status` lists the sites.");
        }
      }
      CredentialsCommand.revoke(site, options, folder.get());
      out().println("Removed " + site + ". Its workstations now use the cluster directly.");
      return 0;
    }
  }
}
