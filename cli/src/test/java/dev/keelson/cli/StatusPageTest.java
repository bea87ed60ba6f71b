package dev.keelson.cli;

import static dev.keelson.cli.Clusters.at;
import static dev.keelson.cli.Clusters.small;
import static dev.keelson.cli.Run.keelson;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.keelson.protocol.Credentials;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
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
      assertAlike(cluster, "healthy");
      cluster.kill(3);
      assertThat(assertAlike(cluster, "degraded").at("/nodes/2/condition").asText())
          .isEqualTo("down");
      cluster.kill(2);
      assertAlike(cluster, "unavailable");
    }
  }

  private static JsonNode assertAlike(LocalCluster cluster, String state) throws Exception {
    Waiting.until(
        Clusters.PATIENCE,
        () -> keelson("status", "--json", at(cluster)).out().contains("\"state\":\"" + state));
    JsonNode command = JSON.readTree(keelson("status", "--json", at(cluster)).out());
    try (HttpClient http =
        HttpClient.newBuilder()
            .sslContext(Credentials.load(cluster.credentials()).context())
            .build()) {
      URI uri = URI.create("https://" + cluster.address(1) + "/health.json");
      HttpResponse<String> response =
          http.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString());
      assertThat(response.statusCode()).isEqualTo(200);
      JsonNode page = JSON.readTree(response.body());
      assertThat(page.get("state").asText()).isEqualTo(state);
      assertThat(page.get("headline")).isEqualTo(command.get("headline"));
      assertThat(page.findValues("up")).isEqualTo(command.findValues("up"));
      return page;
    }
  }
}
