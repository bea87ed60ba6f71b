package dev.keelson.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.keelson.client.Database;
import dev.keelson.client.View;
import dev.keelson.testkit.TestDatabase;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The commands, with real worker processes and real servers. */
class BenchTest {
  private static final String SMALL =
      " --workstations 10 --processes 1 --rate 50 --warm-up-seconds 0 --max-reads 300";

  @TempDir Path folder;

  private record Outcome(int status, String out, String err) {
    JsonNode json() throws IOException {
      assertThat(status).as(out + err).isZero();
      return new ObjectMapper().readTree(out.lines().toList().getLast());
    }
  }

  @Test
  void runsOnItsOwnClusterAndLeavesNothingBehind() throws IOException {
    JsonNode result =
        keelson(
                "bench --workload silent --seconds 4 --objects 20000 --server-cores 0 --server-heap-mb 256 --watchers 2 --cold-pages 10 --json"
                    + SMALL
                    + " --folder",
                folder.toString())
            .json();
    assertThat(result.get("correct").asBoolean()).isTrue();
    assertThat(result.get("frozen_workstations").asInt()).isEqualTo(1);
    assertThat(result.get("audited_writes").asLong()).isPositive();
    assertThat(result.fieldNames())
        .toIterable()
        .contains(
            "within_limits",
            "committed_per_s",
            "tx_per_server_core_s",
            "read_p99_ms",
            "update_p99_ms",
            "hot_writes_per_s",
            "hot_write_p99_ms",
            "hot_write_max_ms",
            "attempts_mean",
            "attempts_max",
            "starved",
            "hot_shard_reads_per_s",
            "server_bytes_per_tx",
            "client_cpu_us_per_tx");
    assertThat(folder).isEmptyDirectory();
    assertThat(ProcessHandle.current().children()).isEmpty();
  }

  @Test
  void workstationsRestartOnTheirFilesWhileOthersComeLate() throws IOException {
    JsonNode result =
        keelson(
                "bench --seconds 3 --objects 20000 --server-cores 0 --server-heap-mb 256 --restart-workstations --latecomers 2 --json"
                    + SMALL
                    + " --folder",
                folder.toString())
            .json();
    assertThat(result.get("correct").asBoolean()).isTrue();
    assertThat(result.get("fault_at_s").asInt()).isEqualTo(1);
    assertThat(result.get("refused").asInt()).isZero();
    assertThat(result.at("/server_counters/sessions_opened").asInt()).isGreaterThanOrEqualTo(2);
  }

  @Test
  void oneLoadServesDriftAndThePeakAndIsNotRepeated() throws IOException {
    try (TestDatabase database = TestDatabase.start()) {
      String cluster = " --json --cluster " + String.join(",", database.addresses());
      String load = "bench load --objects 8000 --load-small --workload drift" + cluster;
      assertThat(keelson(load + " --slice 1/2").status).isZero();
      try (Database reader = database.connect()) {
        long loaded = reader.read(View::commitNumber);
        assertThat(keelson(load + " --slice 1/2").status).isZero();
        assertThat((long) reader.read(View::commitNumber)).isEqualTo(loaded);
      }
      assertThat(keelson(load + " --slice 0/2").status).isZero();
      for (String workload : List.of("drift", "peak-b")) {
        String run = "bench --seconds 1 --update-share 1 --workload " + workload;
        JsonNode result = keelson(run + cluster + SMALL).json();
        assertThat(result.get("correct").asBoolean()).isTrue();
        assertThat(result.get("audited_writes").asLong()).isPositive();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"swarm", "aged --typed"})
  void aLinkedShipIsLoadedInSlicesAndWalked(String workload) throws IOException {
    try (TestDatabase database = TestDatabase.start()) {
      String cluster = " --json --cluster " + String.join(",", database.addresses());
      String load = "bench load --objects 8000 --workload " + workload + cluster + " --slice";
      assertThat(keelson(load, "1/2").status).isZero();
      assertThat(keelson(load, "0/2").status).isZero();
      assertThat(keelson("bench" + cluster).err).contains("another --workload");

      String run = "bench --seconds 2 --update-share 1 --cold-start --prefetch --workload ";
      JsonNode result = keelson(run + workload + cluster + SMALL).json();
      assertThat(result.get("correct").asBoolean()).isTrue();
      assertThat(result.get("audited_writes").asLong()).isPositive();
      assertThat(result.fieldNames())
          .toIterable()
          .contains(
              "fetch_waits_per_tx",
              "shipped_per_byte_read",
              "shipped_per_needed_byte",
              "update_with_plan_p99_ms");
      // On a busy machine nothing may commit within the measured seconds.
      assertThat(result.get("shipped_bytes_per_tx").asDouble() > 0)
          .isEqualTo(result.get("committed_per_s").asDouble() > 0);
    }
  }

  @Test
  void aLongAndNarrowNetworkSlowsTheRunAndItsFloor() throws IOException {
    JsonNode result =
        keelson(
                "bench --seconds 2 --objects 8000 --server-cores 0 --server-heap-mb 256 --round-trip-ms 20 --node-mbit 40 --floor --json"
                    + SMALL
                    + " --folder",
                folder.toString())
            .json();
    assertThat(result.get("correct").asBoolean()).isTrue();
    assertThat(result.get("read_p50_ms").asDouble()).isGreaterThan(20);
    assertThat(result.get("cold_fill_mb_per_s").asDouble()).isLessThan(3 * 40 / 8.0);
    assertThat(result.at("/waits/sync/per_s").asDouble()).isPositive();
    assertThat(result.has("floor_server_cpu_us_per_tx")).isTrue();
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void aSerialRunOnAnUnevenNetworkWithAStarvedLeaderGetsItsVerdicts() throws IOException {
    JsonNode result =
        keelson(
                "bench --workload drift --seconds 3 --objects 8000 --load-small --server-cores 0 --server-heap-mb 256 --serial --round-trip-ms 2 --jitter --slow-node leader --slowdown steal --down-seconds 1 --hops --brief --json"
                    + SMALL
                    + " --folder",
                folder.toString())
            .json();

    assertThat(result.get("correct").asBoolean()).isTrue();
    assertThat(result.get("held_to").asText()).isEqualTo("keeps_up");
    assertThat(result.get("bare_round_trip_p99_ms").asDouble()).isGreaterThan(4);
    assertThat(result.fieldNames())
        .toIterable()
        .contains("keeps_up", "no_backlog", "read_p50_round_trips", "abnormal_seconds");
    assertThat(result.at("/phases/read/mean/read_index/ms").asDouble()).isPositive();
    assertThat(result.at("/phases/hot_write/mean/commit/ms").asDouble()).isPositive();
    // An answer that comes before its thread waits for it counts as no wait.
    assertThat(result.at("/phases/hot_write/mean/commit/times").asDouble()).isLessThanOrEqualTo(1);
    assertThat(result.at("/phases/read/mean/commit/times").asDouble(-1)).isZero();
  }

  @Test
  void farEngineersStayBehindTheirLinkWhenTheyMoveToAnotherNode() throws IOException {
    JsonNode result =
        keelson(
                "bench --seconds 3 --objects 8000 --load-small --server-cores 0 --server-heap-mb 256 --far-share 0.5 --far-round-trip-ms 50 --restart-node 1 --down-seconds 0 --json"
                    + SMALL
                    + " --folder",
                folder.toString())
            .json();

    assertThat(result.get("correct").asBoolean()).isTrue();
    assertThat(result.get("far_read_p50_ms").asDouble()).isGreaterThanOrEqualTo(50);
    assertThat(result.get("far_link_bytes_per_tx").asDouble() > 0)
        .isEqualTo(result.get("far_committed_per_s").asDouble() > 0);
    assertThat(result.fieldNames())
        .toIterable()
        .contains("far_read_p99_ms", "far_update_p50_ms", "far_update_p99_ms");
  }

  @Test
  void slicesJoinInOneMeasurement() throws IOException {
    try (TestDatabase database = TestDatabase.start()) {
      String join =
          "bench join --name one --workload peak-b --objects 4000 --seconds 1 --json --cluster "
              + String.join(",", database.addresses())
              + SMALL
              + " --slice";
      var other = CompletableFuture.supplyAsync(() -> keelson(join, "1/2"));
      JsonNode result = keelson(join, "0/2").json();

      assertThat(other.join().status).isZero();
      assertThat(result.get("correct").asBoolean()).isTrue();
      assertThat(result.get("processes").asInt()).isEqualTo(2);
      assertThat(keelson(join, "0/2").err).contains("Choose another --name");
    }
  }

  @Test
  @Timeout(120)
  void noSliceWaitsForOneWhoseWorkerHasDied() {
    try (TestDatabase database = TestDatabase.start()) {
      String join =
          "bench join --name one --workload peak-b --objects 4000 --seconds 1 --cluster "
              + String.join(",", database.addresses())
              + SMALL
              + " --slice";
      var other =
          CompletableFuture.supplyAsync(() -> keelson(join, "1/2", "--worker-jvm-arg=-Xmx1m"));
      Outcome waiting = keelson(join, "0/2");

      assertThat(other.join().status).isNotZero();
      assertThat(waiting.status).isNotZero();
      assertThat(waiting.err).contains("Slice 1 has failed");
    }
  }

  @Test
  void slicesLoadRunAndMerge() throws IOException {
    try (TestDatabase database = TestDatabase.start()) {
      String cluster = " --json --cluster " + String.join(",", database.addresses());
      // Such objects fill several pages for each assembly.
      String load = "bench load --objects 4000 --object-bytes 2000" + cluster + " --slice";
      assertThat(keelson(load, "1/2").status).isZero();
      assertThat(keelson("bench" + cluster).err).contains("breaks off at assembly 0");
      assertThat(keelson(load, "0/2").status).isZero();

      // The slices warm up for as long as they can, and measure from a common time.
      long start = System.currentTimeMillis() / 1000;
      String run =
          "bench run --workload peak-b --seconds 1 --start-at "
              + start
              + cluster
              + SMALL.replace("-seconds 0", "-seconds 30")
              + " --slice";
      String first = folder.resolve("0").toString();
      String second = folder.resolve("1").toString();
      var other = CompletableFuture.supplyAsync(() -> keelson(run, "1/2", "--out", second));
      Outcome own = keelson(run, "0/2", "--out", first);
      assertThat(other.join().status).isZero();
      assertThat(own.json().has("cold_fill_mb_per_s")).isTrue();

      String merge = "bench merge" + cluster;
      assertThat(keelson(merge, first).err).contains("missing: {1}");
      assertThat(keelson(merge, first, first).err).contains("twice");
      JsonNode merged = keelson(merge, first, second).json();
      assertThat(merged.get("correct").asBoolean()).isTrue();
      assertThat(merged.get("audited_writes").asLong()).isPositive();
      assertThat(merged.get("processes").asInt()).isEqualTo(2);

      Path file = Path.of(second);
      Files.writeString(file, Files.readString(file).replaceFirst("\"writes\":", "\"writes\":1"));
      Outcome wrong = keelson(merge, first, second);
      assertThat(wrong.status).isEqualTo(BenchMain.WRONG_ANSWER);
      assertThat(wrong.out).contains("Lost update").doesNotContain("committed_per_s");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "bench --workload nosuch, --workload",
    "bench --store nosuch, No store is called",
    "bench --rate fast, --rate must be",
    "bench --workstations 0, --workstations must be",
    "bench --update-share 2, --update-share must be",
    "bench --seconds 0, --seconds must be",
    "bench --processes 0, --processes must be",
    "bench --kill-node 4, --kill-node must be",
    "bench --typed, --typed needs",
    "bench --far-share 0.5, go together",
    "bench --overload-seconds 15, --overload-seconds must be",
    "bench --overload-seconds 5 --rate max, needs a --rate",
    "bench --far-share 2 --far-round-trip-ms 80, --far-share must be",
    "bench load, --cluster",
    "bench load --slice 2/2, --slice"
  })
  void aMistakeIsNamedBeforeAnythingStarts(String command, String words) {
    Outcome outcome = keelson(command);
    assertThat(outcome.status).isNotZero();
    assertThat(outcome.err.lines()).singleElement().asString().contains(words);
  }

  private static Outcome keelson(String words, String... more) {
    var out = new StringWriter();
    var err = new StringWriter();
    String[] arguments =
        Stream.concat(Stream.of(words.split(" ", -1)), Stream.of(more)).toArray(String[]::new);
    int status =
        BenchMain.commandLine()
            .setOut(new PrintWriter(out, true))
            .setErr(new PrintWriter(err, true))
            .execute(arguments);
    return new Outcome(status, out.toString(), err.toString());
  }
}
