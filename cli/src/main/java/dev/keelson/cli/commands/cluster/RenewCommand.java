package dev.keelson.cli.commands.cluster;

import dev.keelson.cli.commands.FolderOption;
import dev.keelson.cli.commands.Subcommand;
import dev.keelson.cli.console.CommandException;
import dev.keelson.cli.console.Printable;
import dev.keelson.cli.deploy.CertificateAuthority;
import dev.keelson.cli.deploy.ClusterFolder;
import dev.keelson.cli.health.Survey;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.KeelsonException;
import dev.keelson.protocol.Credentials;
import dev.keelson.protocol.FileFacts;
import dev.keelson.server.node.health.Health;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.bouncycastle.util.IPAddress;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "renew",
    description = "Renew the certificates in folders of credentials, in place.",
    footer =
        "%nIt needs no running cluster, and of each folder only cert.pem and ca.pem. The first"
            + " renewal of all nodes shuts out older certificates once a node says that none is left out.")
final class RenewCommand extends Subcommand {
  @Mixin FolderOption folder;

  @Parameters(
      arity = "1..*",
      paramLabel = "CREDENTIALS",
      description = "The folder of a person, a workstation or a node.")
  List<Path> targets;

  @Option(
      names = "--days",
      description = "How long they are valid. Default: 5 years, and 20 for a node.")
  @Nullable Integer days;

  @Option(
      names = "--host",
      description = "A node's new host name or IP address, which browsers and Prometheus check.")
  @Nullable String host;

  @Override
  public Integer call() throws IOException {
    if (days != null && (days < 1 || days > CertificateAuthority.LIFE.toDays())) {
      throw misuse("--days must be from 1 to " + CertificateAuthority.LIFE.toDays());
    } else if (host != null && !IPAddress.isValid(host) && !host.matches("[\\w.-]+")) {
      throw misuse("--host takes a name or an IP address, without a port");
    }
    ClusterFolder cluster = folder.get();
    cluster.requireSecured();
    List<Path> due = checkedTargets(cluster);
    boolean seemAll = cluster.wouldBecomeExclusive(due);
    List<Integer> members = seemAll ? membersOf(cluster) : List.of();
    List<Integer> leftOut = withoutFolder(members, cluster);
    boolean shutsOutOld = !members.isEmpty() && leftOut.isEmpty();
    for (Path target : due) {
      renew(target, cluster, shutsOutOld);
    }
    if (shutsOutOld) {
      cluster.becomeExclusive();
      out()
          .println(
              "The nodes now refuse any node's certificate from before 0.6.0, so copy them all before you restart one.");
    } else if (seemAll && members.isEmpty()) {
      out()
          .println(
              "The nodes still take any node's certificate from before 0.6.0, since none answers to say that no other is left out. Once one runs, renew all nodes together again.");
    } else if (seemAll) {
      out()
          .printf(
              "The nodes still take any node's certificate from before 0.6.0, since the folder of node %s is not in %s. Put it back, and renew all nodes together.%n",
              leftOut.getFirst(), cluster.path());
    }
    return 0;
  }

  /** Only the cluster knows of a node whose folder has been moved away. None if it is silent. */
  private static List<Integer> membersOf(ClusterFolder cluster) throws IOException {
    if (cluster.addresses().isEmpty() || !FileFacts.isDirectory(cluster.admin())) {
      return List.of();
    }
    ClientOptions options = ClientOptions.of(cluster.addresses().toArray(String[]::new));
    try (Survey survey = new Survey(options.withCredentials(cluster.admin()))) {
      return survey.take().nodes().stream().map(Health.Member::node).toList();
    } catch (KeelsonException unusableAdmin) {
      return List.of(); // It may be what is being renewed.
    }
  }

  private static List<Integer> withoutFolder(List<Integer> members, ClusterFolder cluster)
      throws IOException {
    List<String> revoked = cluster.revoked();
    return members.stream()
        .filter(node -> !cluster.nodes().contains(node))
        .filter(node -> !revoked.contains(CertificateAuthority.nodeName(node)))
        .toList();
  }

  /** A replaced node's folder stays beside the others, so among several it is passed over. */
  private List<Path> checkedTargets(ClusterFolder cluster) throws IOException {
    List<Path> due = new ArrayList<>();
    for (Path target : targets) {
      Credentials.Subject holder = holderOf(target);
      if (host != null && (!holder.isNode() || targets.size() > 1)) {
        throw misuse("--host goes with the credentials of one node");
      } else if (cluster.hasRevoked(
          Credentials.keyNameOf(
              CertificateAuthority.readCertificate(target.resolve("cert.pem"))))) {
        throw new CommandException("The key of " + target + " was revoked. Issue new credentials.");
      } else if (!cluster.hasRevoked(holder.name())) {
        due.add(target);
      } else if (holder.isNode() && targets.size() > 1) {
        out().printf("Skipped %s, which was revoked.%n", Printable.printable(holder.name()));
      } else {
        throw new CommandException(holder.name() + " was revoked, which is for ever.");
      }
    }
    return due;
  }

  private static Credentials.Subject holderOf(Path target) throws IOException {
    return Credentials.subjectOf(CertificateAuthority.readCertificate(target.resolve("cert.pem")));
  }

  private void renew(Path target, ClusterFolder cluster, boolean isWithAllNodes)
      throws IOException {
    Credentials.Subject holder = holderOf(target);
    long usualDays =
        holder.isNode() ? CertificateAuthority.LIFE.toDays() : CredentialsCommand.USUAL_DAYS;
    Duration life = Duration.ofDays(days == null ? usualDays : days);
    Instant end = cluster.renew(target, life, host, isWithAllNodes).getNotAfter().toInstant();
    out()
        .printf(
            "Renewed the certificate of %s (%s) in %s until %s.%n",
            Printable.printable(holder.name()), holder.role(), target, end);
  }

  @Command(
      name = "renew-authority",
      description = "Give the authority 20 more years. All credentials stay valid.")
  static final class Authority extends Subcommand {
    @Mixin FolderOption folder;

    @Override
    public Integer call() throws IOException {
      Path file = folder.get().renewAuthority(CertificateAuthority.LIFE);
      out()
          .printf(
              "Renewed the authority. Copy %s over every other ca.pem, or run `keelson credentials renew` on their folders.%n",
              file);
      return 0;
    }
  }
}
