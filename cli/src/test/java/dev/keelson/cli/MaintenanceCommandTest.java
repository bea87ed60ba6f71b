package dev.keelson.cli;

import static dev.keelson.cli.Run.keelson;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class MaintenanceCommandTest extends RestoreFixture {
  @Test
  void itShowsInTheStatusOutlastsARestartAndEndsOnlyOnceTheNodeIsBack() throws IOException {
    Cluster cluster = cluster(3);
    keelson("maintenance", 3, cluster.at()).failsWith("--for TIME or --end");
    keelson("maintenance", 3, "--for=8d", cluster.at()).failsWith("7 days");
    keelson("maintenance", 3, "--for=2h", cluster.at()).succeeds();
    keelson("maintenance", 2, "--for=2h", cluster.at()).failsWith("commits would stop");

    cluster.nodes().getLast().close();
    keelson("maintenance", 3, "--end", cluster.at()).failsWith("still away");
    restart(cluster);
    assertThat(keelson("status", "--wait", cluster.at()).succeeds()).contains("maintenance for 1");
    keelson("maintenance", 3, "--end", cluster.at()).succeeds();
    assertThat(keelson("status", "--wait", cluster.at()).succeeds()).doesNotContain("maintenance");
  }
}
