package dev.keelson.cli;

import static dev.keelson.cli.Clusters.small;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Credentials;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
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
