package dev.keelson.cli;

import static dev.keelson.cli.Clusters.at;
import static dev.keelson.cli.Clusters.small;
import static dev.keelson.cli.Run.keelson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.keelson.cli.console.Waiting;
import dev.keelson.cli.local.LocalCluster;
import dev.keelson.protocol.Credentials;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class StatusPageTest {
  private static final ObjectMapper JSON = new ObjectMapper();

  @Test
  void thePageSaysWhatTheCommandSays(@TempDir Path scratch) throws Exception {
    try (LocalCluster cluster =
        Clusters.started(scratch.resolve("cluster"), small(3).withTls(true))) {
      assertAlike(cluster, "healthy", true, true, true);
      cluster.kill(3);
      JsonNode page = assertAlike(cluster, "degraded", true, true, false);
      assertThat(page.at("/nodes/2/condition").asText()).isEqualTo("down");
      cluster.kill(2);
      assertAlike(cluster, "unavailable", true, false, false);
    }
  }

  private static JsonNode assertAlike(LocalCluster cluster, String state, Boolean... up)
      throws IOException {
    try (HttpClient http =
        HttpClient.newBuilder()
            .sslContext(Credentials.load(cluster.credentials()).context())
            .build()) {
      JsonNode command = await(() -> keelson("status", "--json", at(cluster)).out(), state, up);
      // The page is never stale: a node that has died is down in its very first report.
      JsonNode first = parse(() -> page(http, cluster));
      for (int i = 0; i < up.length; i++) {
        if (!up[i]) {
          assertThat(first.at("/nodes/" + i + "/up").asBoolean()).as("%s", first).isFalse();
        }
      }
      JsonNode page = await(() -> page(http, cluster), state, up);
      assertThat(page.get("headline")).isEqualTo(command.get("headline"));
      return page;
    }
  }

  /** Each report is of its own moment, and an election may make any moment "unavailable". */
  private static JsonNode await(Callable<String> source, String state, Boolean... up) {
    Predicate<JsonNode> isExpected =
        report ->
            report.get("state").asText().equals(state)
                && report.findValues("up").stream()
                    .map(JsonNode::asBoolean)
                    .toList()
                    .equals(List.of(up));
    JsonNode report = Waiting.poll(Clusters.PATIENCE, () -> parse(source), isExpected);
    assertThat(report).matches(_ -> isExpected.test(report), state + " with " + List.of(up));
    return report;
  }

  private static JsonNode parse(Callable<String> source) {
    return assertDoesNotThrow(() -> JSON.readTree(source.call()));
  }

  private static String page(HttpClient http, LocalCluster cluster) throws Exception {
    URI uri = URI.create("https://" + cluster.address(1) + "/health.json");
    HttpResponse<String> response =
        http.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString());
    assertThat(response.statusCode()).isEqualTo(200);
    return response.body();
  }
}
