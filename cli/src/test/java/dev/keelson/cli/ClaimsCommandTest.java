package dev.keelson.cli;

import static dev.keelson.cli.Run.keelson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.keelson.cli.local.LocalCluster;
import dev.keelson.client.AccessDeniedException;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.LockedException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClaimsCommandTest {
  @TempDir Path scratch;

  @Test
  void anyoneListsAHolderReleasesAndOnlyAnAdminBreaks() throws IOException {
    try (LocalCluster cluster =
        Clusters.started(scratch.resolve("cluster"), Clusters.small(1).withTls(true))) {
      List<String> admin = at(cluster, cluster.credentials());
      List<String> rita = at(cluster, issue(cluster, "rita", "reader"));
      List<String> walt = at(cluster, issue(cluster, "walt", "writer"));
      // A certificate's name counts, whatever the client calls itself.
      ClientOptions options = cluster.clientOptions().withName("admin");
      try (Database writer = Database.connect(options.withCredentials(scratch.resolve("walt")));
          Database reader = Database.connect(options.withCredentials(scratch.resolve("rita")))) {
        assertThat(keelson("claims", rita).succeeds()).contains("no claims");
        long id = writer.update(tx -> tx.create(new byte[1]));
        assertThatThrownBy(() -> reader.claim("mine", id))
            .isInstanceOf(AccessDeniedException.class);
        String name = "deck\n%s \u001b[2J";
        long claim = writer.claim(name, id).number();

        assertThat(keelson("claims", rita).succeeds())
            .containsPattern(claim + " +walt +1 +7[12]h \\d+m  deck\\?%s \\?\\[2J");
        String json = keelson("claims", "--json", "--on", id, rita).succeeds();
        assertThat(new ObjectMapper().readTree(json).get("name").asText()).isEqualTo(name);
        assertThat(keelson("claims", "--objects", claim, rita).succeeds().lines())
            .containsExactly(Long.toString(id));
        keelson("claims", "--break", claim, walt).failsWith("needs ADMIN");
        keelson("claims", "--break", claim + 1, admin).failsWith("no claim");
        keelson("claims", "--release", name, admin).failsWith("You have no claim");

        keelson("claims", "--break", claim, admin).succeeds();

        assertThat(keelson("claims", rita).succeeds()).contains("broken by admin");
        assertThatThrownBy(() -> writer.write(tx -> tx.delete(id)))
            .isInstanceOf(LockedException.class);
        keelson("claims", "--release", name, walt).succeeds();
        writer.write(tx -> tx.delete(id));
      }
    }
  }

  private Path issue(LocalCluster cluster, String name, String role) {
    return Clusters.issue(cluster, name, role, scratch.resolve(name));
  }

  private static List<String> at(LocalCluster cluster, Path credentials) {
    return List.of("--cluster=" + cluster.address(1), "--credentials=" + credentials);
  }
}
