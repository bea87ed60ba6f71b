package dev.keelson.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import dev.keelson.cli.console.Waiting;
import dev.keelson.cli.local.LocalCluster;
import dev.keelson.cli.local.LocalSite;
import dev.keelson.client.AccessDeniedException;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.View;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.client.internal.Client;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.KeyIndex;
import dev.keelson.objects.Ref;
import dev.keelson.objects.Root;
import dev.keelson.objects.Table;
import dev.keelson.protocol.Credentials;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.SiteAddress;
import dev.keelson.server.node.net.LoopbackPorts;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A site node's life, with real processes and TLS. */
class SiteCommandsTest {
  @SuppressWarnings("ArrayRecordComponent")
  record Mesh(byte[] data) {}

  record Part(int number, Ref<Mesh> mesh) {}

  private static final byte[] VALUE = {4, 2};

  @TempDir Path folder;

  @Test
  void isAddedFoundAndRemoved() throws IOException {
    List<SlowLink> links = new ArrayList<>();
    UnaryOperator<String> behindLink =
        listen -> {
          links.add(new SlowLink(listen));
          return links.getLast().address();
        };
    try (LocalCluster cluster =
            Clusters.started(
                folder.resolve("cluster"),
                Clusters.small(1).withTls(true).withAdvertise(behindLink));
        SlowLink link = links.getFirst()) {
      List<String> at = Clusters.at(cluster);
      String home = "--folder=" + cluster.folder().path();
      SiteAddress busan = new SiteAddress("site-busan", LoopbackPorts.reserve());
      Run.keelson("site", "add", "Busan!", busan.address(), at, home).failsWith("lower-case");
      Run.keelson("site", "add", "busan", "nowhere", at, home).failsWith("host:port");
      Run.keelson("site", "remove", "busan", at, home).failsWith("There is no site-busan");

      Run.keelson("site", "add", "busan", busan.address(), at, home).succeeds();

      Path made = cluster.folder().path().resolve(busan.name());
      assertNoWorkstationSharesAName(busan, at, home);
      assertKeyMustBePrivate(made);
      ClientOptions options = cluster.clientOptions();
      awaitStatus(at, "site-busan .* unreachable");
      try (Database asSite =
          Database.connect(options.withCredentials(made.resolve("credentials")))) {
        assertThatThrownBy(() -> asSite.write(tx -> tx.create(VALUE)))
            .isInstanceOf(AccessDeniedException.class);
      }
      link.delayBy(Duration.ofMillis(25));
      try (LocalSite site =
              new LocalSite(cluster.folder(), options, busan, busan.address(), Clusters.small(1));
          Database engineer = Database.connect(options);
          AdminClient admin = AdminClient.connect(options)) {
        long part = admin.database().update(tx -> tx.create(VALUE));
        site.awaitReady(1, Clusters.PATIENCE);
        assertThat(engineer.<byte[]>read(view -> view.get(part))).isEqualTo(VALUE);
        awaitStatus(at, "site-busan .* \\d+ ms +1 .*% +up");
        assertPreloadSparesTheLink(admin, busan, at, Keelson.of(engineer));
        admin.addSite(new SiteAddress("site-other", busan.address()));
        awaitMatch(
            () -> sitesOnThePage(cluster), "site-busan[^}]*\"up\"[^}]*\"workstations\":[1-9]");
        awaitMatch(() -> sitesOnThePage(cluster), "\"unreachable\"[^}]*not that of site-other");
        assertThatThrownBy(() -> admin.reportOf(new SiteAddress("site-other", busan.address())))
            .hasMessageContaining("not that of site-other");

        Run.keelson("site", "remove", "busan", at, home).succeeds();

        assertThat(Waiting.until(Clusters.PATIENCE, () -> site.pid().isEmpty())).isTrue();
        assertThat(made.resolve("data")).isDirectoryNotContaining("glob:**/pages-*");
        assertThat(engineer.<byte[]>read(view -> view.get(part))).isEqualTo(VALUE);
      }
      Run.keelson("site", "add", "busan", busan.address(), at, home).failsWith("another name");
    }
  }

  private static void assertPreloadSparesTheLink(
      AdminClient admin, SiteAddress site, List<String> at, Keelson engineer) {
    KeyIndex<Part, Integer> byNumber = KeyIndex.of(Part.class, "number", Integer.class);
    Root<Table<Part>> ship = Root.ofTable("ship", Part.class);
    Keelson.of(admin.database())
        .write(
            tx -> {
              Table<Part> parts = tx.root(ship, () -> tx.createTable(Part.class, byNumber));
              Ref<Mesh> mesh = tx.createApart(new Mesh(new byte[100_000]));
              IntStream.range(0, 3000).forEach(number -> parts.create(tx, new Part(number, mesh)));
            });
    Run.keelson("site", "preload", "boat", at).failsWith("neither a root");

    assertThat(Run.keelson("site", "preload", "ship", at).succeeds()).contains("Loaded 3,");

    Reply.SiteReport before = admin.reportOf(site);
    List<Part> found =
        engineer.read(view -> view.getAll(view.root(ship).range(view, byNumber, 5, 2500).toList()));
    assertThat(engineer.read(view -> view.get(found.getLast().mesh)).data).hasSize(100_000);
    Reply.SiteReport after = admin.reportOf(site);
    assertThat(after.localFetches()).isGreaterThan(before.localFetches());
    assertThat(after.linkBytes() - before.linkBytes()).isLessThan(10_000);
  }

  @Test
  void groupsSiteNodeServesOnlyThatGroupItsOwnAreas() throws IOException {
    List<SlowLink> links = new ArrayList<>();
    UnaryOperator<String> behindLink =
        listen -> {
          links.add(new SlowLink(listen));
          return links.getLast().address();
        };
    try (LocalCluster cluster =
            Clusters.started(
                folder.resolve("cluster"),
                Clusters.small(1).withTls(true).withAdvertise(behindLink));
        SlowLink link = links.getFirst()) {
      List<String> at = Clusters.at(cluster);
      String home = "--folder=" + cluster.folder().path();
      SiteAddress yard = new SiteAddress("site-yard", LoopbackPorts.reserve(), "yard");
      Path bob = folder.resolve("bob");
      Run.keelson("area", "create", "ferry", at).succeeds();
      Run.keelson("area", "grant", "ferry", "yard", "write", at).succeeds();
      Run.keelson("credentials", "issue", home, "--name=bob", "--group=yard", "--out", bob)
          .succeeds();
      Run.keelson("site", "add", "yard", yard.address(), "--group=yard", at, home).succeeds();
      Run.keelson("site", "add", "yard", yard.address(), "--group=other", at, home)
          .failsWith("cannot change its group");
      ClientOptions options = cluster.clientOptions();
      link.delayBy(Duration.ofMillis(25));
      try (LocalSite site =
              new LocalSite(cluster.folder(), options, yard, yard.address(), Clusters.small(1));
          Database firm = Database.connect(options);
          Database owner = Database.connect(options.withArea("ferry"));
          Client member = (Client) Database.connect(options.withCredentials(bob))) {
        long secret = firm.update(tx -> tx.create(VALUE));
        long part = owner.update(tx -> tx.create(VALUE));
        site.awaitReady(1, Clusters.PATIENCE);
        assertThat(Waiting.until(Clusters.PATIENCE, member.session::hasSite)).isTrue();

        assertThat(member.<byte[]>read(view -> view.get(part))).isEqualTo(VALUE);
        member.write(tx -> tx.put(part, new byte[] {7}));
        assertThatThrownBy(() -> member.read(view -> view.get(secret)))
            .isInstanceOf(AccessDeniedException.class);
        assertThat(((Client) firm).session.hasSite()).isFalse();

        Ref<Mesh> hidden = Keelson.of(firm).update(tx -> tx.create(new Mesh(VALUE)));
        long leading = Keelson.of(owner).update(tx -> tx.create(new Part(1, hidden))).id();
        assertThat(
                Run.keelson(
                        "site",
                        "preload",
                        leading,
                        "--cluster",
                        cluster.address(1),
                        "--credentials",
                        bob)
                    .succeeds())
            .contains("Loaded 1 ");

        for (long target : new long[] {part, leading, secret, part}) {
          firm.write(tx -> tx.setRoot("moving", target));
          assertThat(member.read(View::roots))
              .isEqualTo(target == secret ? Map.of() : Map.of("moving", target));
        }
        assertThat(member.session.hasSite()).isTrue();

        Run.keelson("area", "grant", "ferry", "yard", "none", at).succeeds();

        assertThatThrownBy(() -> member.read(view -> view.get(part)))
            .isInstanceOf(AccessDeniedException.class);
      }
    }
  }

  private void assertNoWorkstationSharesAName(SiteAddress site, List<String> at, String home) {
    List<String> issue =
        List.of("credentials", "issue", home, "--role=writer", "--out=" + folder.resolve("issued"));
    Run.keelson(issue, "--name", site.name()).failsWith("a site node's name");
    Run.keelson(issue, "--name", "site-manager").succeeds();
    Run.keelson("site", "add", "manager", site.address(), at, home)
        .failsWith("a workstation's name");
  }

  private static void assertKeyMustBePrivate(Path site) throws IOException {
    Path key = site.resolve("credentials/key.pem");
    Files.setPosixFilePermissions(key, PosixFilePermissions.fromString("rw-r--r--"));
    Run.keelson("node", "--config", site.resolve("keelson.toml")).failsWith("other users");
    Files.setPosixFilePermissions(key, PosixFilePermissions.fromString("rw-------"));
  }

  private static void awaitStatus(List<String> at, String line) {
    awaitMatch(() -> Run.keelson("status", at).out(), line);
  }

  private static String sitesOnThePage(LocalCluster cluster) {
    var request =
        HttpRequest.newBuilder(URI.create("https://" + cluster.address(1) + "/sites.json")).build();
    return assertDoesNotThrow(
        () -> {
          try (HttpClient http =
              HttpClient.newBuilder()
                  .sslContext(Credentials.load(cluster.credentials()).context())
                  .build()) {
            return http.send(request, HttpResponse.BodyHandlers.ofString()).body();
          }
        });
  }

  private static void awaitMatch(Supplier<String> source, String line) {
    assertThat(Waiting.poll(Clusters.PATIENCE, source, Pattern.compile(line).asPredicate()))
        .containsPattern(line);
  }
}
