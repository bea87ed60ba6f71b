package dev.keelson.torture;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.keelson.cli.Main;
import dev.keelson.cli.local.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the command itself, with real node and client processes. */
class TortureTest {
  @TempDir Path folder;
  private final StringWriter output = new StringWriter();

  @Test
  void keepsThePromisesUnderFaults() throws IOException {
    JsonNode report =
        verdict(
            "--faults=kill,kill-all,one-way,drop-replies,wipe",
            "--seconds=25",
            "--workstations=2",
            "--threads=3",
            "--seed=1",
            "--json");
    assertThat(report.get("faults_injected").asLong()).isPositive();
    assertThat(report.get("cross_shard_updates").asLong()).isPositive();
    assertThat(report.get("claims").asLong()).isPositive();
    JsonNode coverage = report.get("coverage");
    for (String way : List.of("update", "begin", "save", "blind update", "index update")) {
      assertThat(coverage.path("ways").path(way).path("hot").asLong())
          .as("%s in %s", way, report)
          .isPositive();
      assertThat(coverage.path("ways").path(way).path("ordinary").asLong())
          .as("%s in %s", way, report)
          .isPositive();
    }
    assertThat(coverage.get("past_reads").asLong()).isPositive();
  }

  @Test
  void checksRecordingsTogetherAndNoticesAMissingOne() throws IOException {
    Path first = folder.resolve("first");
    Path second = folder.resolve("second");
    var spec = LocalCluster.Spec.of(1).withTls(true).withHeapMegabytes(512);
    try (LocalCluster cluster = LocalCluster.create(folder.resolve("cluster"), spec)) {
      cluster.start();
      cluster.awaitReady(Duration.ofMinutes(1));
      for (Path history : List.of(first, second)) {
        int exit =
            run(
                "record",
                "--cluster=" + cluster.address(1),
                "--credentials=" + cluster.credentials(),
                "--history=" + history,
                "--seconds=4",
                "--workstations=1");
        assertThat(exit).as(output::toString).isZero();
      }
    }
    verdict("check", first.toString(), second.toString(), "--json");
    assertThat(run("check", second.toString())).isEqualTo(1);
    assertThat(output.toString()).contains("CORRUPT_READ");
  }

  @Test
  void namesTheFaultsWhenOneIsUnknown() {
    assertThat(run("--faults=flood")).isEqualTo(1);
    assertThat(output.toString()).contains("no fault 'flood'", "roll-back");
  }

  private JsonNode verdict(String... arguments) throws IOException {
    assertThat(run(arguments)).as(output::toString).isZero();
    JsonNode report = new ObjectMapper().readTree(output.toString().lines().toList().getLast());
    assertThat(report.get("violations").asLong()).isZero();
    assertThat(report.get("lost").asLong()).isZero();
    assertThat(report.get("acknowledged").asLong()).isPositive();
    return report;
  }

  private int run(String... arguments) {
    PrintWriter writer = new PrintWriter(output, true);
    return Main.commandLine(new TortureMain()).setOut(writer).setErr(writer).execute(arguments);
  }
}
