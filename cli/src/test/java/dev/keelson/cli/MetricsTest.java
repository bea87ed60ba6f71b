package dev.keelson.cli;

import static dev.keelson.cli.Clusters.small;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cli.console.Progress;
import dev.keelson.cli.deploy.CertificateAuthority;
import dev.keelson.cli.local.LocalCluster;
import dev.keelson.protocol.Credentials;
import dev.keelson.server.node.health.Expiry;
import dev.keelson.server.node.health.Health;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a real node tells those who monitor it. */
@Timeout(180)
class MetricsTest {
  @TempDir static Path scratch;
  static LocalCluster cluster;

  @BeforeAll
  static void start() {
    cluster = Clusters.started(scratch.resolve("cluster"), small(1).withTls(true));
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void everyMetricHasOneHelpTextAndOneType() throws Exception {
    List<String> families = List.of(metrics().split("(?m)^(?=# HELP )", -1));
    assertThat(families).hasSizeGreaterThan(100);
    for (String family : families) {
      List<String> lines = family.lines().toList();
      assertThat(lines.getFirst()).matches("# HELP keelson_[a-z_]+ [A-Z1][^\\\\]+\\.");
      String name = nameOf(family);
      assertThat(lines.get(1)).matches("# TYPE " + name + " (counter|gauge|histogram)");
      assertThat(lines.subList(2, lines.size()))
          .allMatch(line -> line.matches(name + "(_bucket|_sum|_count)?(\\{.+})? -?[0-9.]+"));
      Stream.of("bytes", "micros", "millis", "seconds", "percent", "days")
          .filter(unit -> name.contains("_" + unit))
          .forEach(
              unit -> assertThat(lines.getFirst().split(" ", 4)[3]).containsIgnoringCase(unit));
    }
    assertThat(families.stream().map(MetricsTest::nameOf)).doesNotHaveDuplicates();
  }

  @Test
  void certificatesFarFromExpiryShowOnlyInTheMetrics() throws Exception {
    assertThat(metrics())
        .containsPattern("\nkeelson_certificate_expiry_seconds 631\\d{6}\n")
        .containsPattern("\nkeelson_authority_expiry_seconds 631\\d{6}\n");
    Run status = status(issue("far", 31));
    assertThat(status.out() + status.err()).doesNotContain("certificate");
  }

  @Test
  void statusWarnsOfItsCredentialsAndKeepsItsJsonWhole() throws Exception {
    Run status = status(issue("Ann O'Hara", 29), "--json");
    assertThat(status.out()).startsWith("{").doesNotContain("Warning");
    assertThat(status.err().lines())
        .singleElement()
        .asString()
        .startsWith("Warning: The certificate of Ann O'Hara expires on 2")
        .contains("`keelson credentials renew FOLDER`");
  }

  @Test
  void theEndOfANodesCertificateIsSeenInItsStatus() {
    Health health =
        new Progress(new PrintWriter(new StringWriter()))
            .await(cluster.clientOptions(), Clusters.PATIENCE, Health::settled);
    Instant now = Instant.now();
    Expiry expiry = Expiry.ofNodes(health, now).getFirst();
    assertThat(expiry.warning(now.plus(CertificateAuthority.LIFE).minus(Duration.ofDays(31))))
        .isEmpty();
    assertThat(
            expiry
                .warning(now.plus(CertificateAuthority.LIFE).minus(Duration.ofDays(29)))
                .orElseThrow())
        .contains("node 1 expires on", "keelson credentials renew node-1/");
  }

  private static Path issue(String name, int days) throws IOException {
    return cluster
        .folder()
        .issue(name, CertificateAuthority.Role.READER, Duration.ofDays(days))
        .writeTo(scratch.resolve("days-" + days));
  }

  private static Run status(Path credentials, String... options) {
    return Run.keelson(
        "status", "--cluster", cluster.address(1), "--credentials", credentials, List.of(options));
  }

  private static String nameOf(String family) {
    return family.split(" ", 4)[2];
  }

  private static String metrics() throws Exception {
    try (HttpClient http =
        HttpClient.newBuilder()
            .sslContext(Credentials.load(cluster.credentials()).context())
            .build()) {
      URI uri = URI.create("https://" + cluster.address(1) + "/metrics");
      return http.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString())
          .body();
    }
  }
}
