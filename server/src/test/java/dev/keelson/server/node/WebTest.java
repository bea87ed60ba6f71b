package dev.keelson.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.NodeStatus;
import dev.keelson.protocol.NodeStatus.Contended;
import dev.keelson.protocol.NodeStatus.Histogram;
import dev.keelson.protocol.NodeStatus.Measure;
import dev.keelson.protocol.NodeStatus.Member;
import dev.keelson.protocol.NodeStatus.Shard;
import dev.keelson.protocol.ReleaseNumber;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.SessionList;
import dev.keelson.protocol.SiteAddress;
import dev.keelson.protocol.Usage;
import dev.keelson.server.host.BrokenBulkLinks;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(90)
class WebTest {
  private static final String HOLDER = "<img src=x> \"O'Hara\" & Åse";

  @TempDir Path folder;
  private Puppet node;
  private String absent;
  private long seconds;
  private volatile List<SiteAddress> sites;
  private volatile String siteTrouble = "";

  @BeforeEach
  void start() {
    node = new Puppet(Puppet.config(1, folder));
    absent = Puppet.config(2, folder).listen();
    // The puppet also plays the site node that answers.
    sites =
        List.of(
            new SiteAddress("site-busan", node.config.listen()),
            new SiteAddress("site-gone", absent));
    node.answerer =
        request ->
            switch (request) {
              case Request.Admin.Sessions _ -> sessions();
              case Request.Admin.Sites _ -> new Reply.Sites(sites);
              case Request.Admin.DescribeSite _ ->
                  new Reply.SiteReport(
                      siteTrouble, 300, 240_000, 1 << 30, 21L << 30, 1000, 960, 5000);
              default -> new Reply.Status(statusAfter(++seconds));
            };
  }

  /** A whole yard, of which each workstation waits longer than the one before. */
  private Reply sessions() {
    List<SessionList.Workstation> yard = new ArrayList<>();
    for (long i = 1; i <= 3000; i++) {
      var usage = new Usage(5000, 50, 5, 1, 0, 100, 1000 * i, 90_000, 500 * i);
      yard.add(
          new SessionList.Workstation("ws-" + i, "10.0.0.1:" + i, ReleaseNumber.CURRENT, 1, usage));
    }
    return new Reply.Sessions(
        new SessionList(yard, statusAfter(0).contended(), List.of()),
        List.of(node.config.listen(), absent));
  }

  @AfterEach
  void stop() {
    node.close();
  }

  @Test
  void metricsAreInPrometheusFormat() throws IOException {
    assertThat(get("/metrics"))
        .startsWith("HTTP/1.1 200")
        .contains("# TYPE keelson_commits_total counter\nkeelson_commits_total 400\n")
        .contains("# TYPE keelson_client_connections gauge\nkeelson_client_connections 12\n")
        .contains("\nkeelson_ready 0\n")
        .contains("\nkeelson_broken_links 1\n")
        .contains("\nkeelson_broken_link{node=\"2\",messages=\"large\"} 1\n")
        .contains("\nkeelson_slow_node{node=\"1\",reason=\"disk\"} 1\n")
        .contains("\nkeelson_commit_seconds_bucket{le=\"0.002\"} 0\n")
        .contains("\nkeelson_commit_seconds_bucket{le=\"0.003\"} 400\n")
        .contains("\nkeelson_commit_seconds_bucket{le=\"+Inf\"} 400\n")
        .contains("\nkeelson_commit_seconds_sum 1\nkeelson_commit_seconds_count 400\n");
  }

  /** The node's own call for its status, which follows, would get all of it. */
  @Test
  void theHealthShowsNoMoreThanTheCallersOwnStatus() throws IOException {
    AtomicBoolean isCaller = new AtomicBoolean(true);
    node.answerer = _ -> new Reply.Status(isCaller.getAndSet(false) ? withheld() : statusAfter(1));
    assertThat(get("/health.json"))
        .startsWith("HTTP/1.1 200")
        .contains("\"nodes\":[]", "\"shards\":[]", "\"problems\":[\"Node 1 is cut off.\"]");
  }

  @Test
  void withheldFiguresAreNotPublishedAsZeros() throws IOException {
    node.answerer = _ -> new Reply.Status(withheld());
    assertThat(get("/metrics").lines().filter(line -> line.startsWith("keelson_")))
        .containsExactly("keelson_ready 0", "keelson_leader 0", "keelson_term 4");
  }

  @Test
  void onlySitesThatAnswerHaveFigures() throws IOException {
    assertThat(get("/metrics/sites"))
        .contains("\nkeelson_site_up{site=\"site-busan\"} 1\n")
        .contains("\nkeelson_site_up{site=\"site-gone\"} 0\n")
        .contains("\nkeelson_site_workstations{site=\"site-busan\"} 300\n")
        .contains(" counter\nkeelson_site_local_fetches_total{site=\"site-busan\"} 960\n")
        .containsOnlyOnce("site-gone");
    siteTrouble = "no route";
    assertThat(get("/metrics/sites"))
        .contains("\nkeelson_site_up{site=\"site-busan\"} 0\n")
        .contains("\nkeelson_site_fetches_total{site=\"site-busan\"} 1000\n");
    assertThat(get("/sites.json")).contains("\"state\":\"cut off\",\"trouble\":\"no route\"");
  }

  @Test
  void theJsonKeepsTheIdentityAndNamesExact() throws IOException {
    JsonNode status = new ObjectMapper().readTree(get("/status.json?x").split("\r\n\r\n", 2)[1]);
    assertThat(status.get("identity").textValue()).isEqualTo("7fffffffffffffff");
    assertThat(status.at("/contended/0/holder").textValue()).isEqualTo(HOLDER);
    assertThat(status.at("/counters/commits").longValue()).isEqualTo(400);
  }

  @Test
  void otherRequestsAreRefused() throws IOException {
    assertThat(get("/../status.js")).startsWith("HTTP/1.1 404");
    assertThat(request("POST /metrics", "localhost")).startsWith("HTTP/1.1 405");
    assertThat(request("GET /metrics", "rebound.example:7400")).startsWith("HTTP/1.1 403");
    assertThat(request("GET /metrics", "127.0.0.1.example")).startsWith("HTTP/1.1 403");
    node.answerer = _ -> new Reply.Refused(Reply.Reason.DENIED, "revoked");
    assertThat(get("/metrics")).startsWith("HTTP/1.1 403").endsWith("revoked");
    assertThat(get("/sites.json")).startsWith("HTTP/1.1 403");
    assertThat(get("/metrics/sites")).startsWith("HTTP/1.1 403");
  }

  @Test
  void aBrowserShowsLiveFiguresAndNamesAsText() throws Exception {
    Optional<Path> chromium =
        Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
            .map(entry -> Path.of(entry, "chromium"))
            .filter(Files::isExecutable)
            .findFirst();
    assumeTrue(chromium.isPresent(), "chromium is not on the PATH");
    sites = List.of(sites.getFirst(), new SiteAddress("<img src=y>", absent));
    Path page = folder.resolve("page.html");
    Process browser =
        new ProcessBuilder(
                chromium.get().toString(),
                "--headless",
                "--no-sandbox", // Containers run tests as root, where the sandbox cannot start.
                "--disable-background-networking",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                "--user-data-dir=" + folder.resolve("profile"),
                "--virtual-time-budget=3500",
                "--dump-dom",
                "http://" + node.config.listen())
            .redirectOutput(page.toFile())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    try {
      assertThat(browser.waitFor()).isZero();
    } finally {
      browser.destroyForcibly();
    }
    assertThat(Files.readString(page))
        .contains("<title>Keelson node 1</title>", "<li>Node 1 is copying shard 1.</li>")
        .contains(
            "class=\"badge bad\"", "Unavailable: ", "<li>Node 2 at " + absent + " does not answer")
        .contains("<td>voter</td><td>down, draining</td>", "<td>3.0 GiB</td>")
        .contains("<output>1,200</output>", "<output>2.50 ms</output>")
        .contains("<output>p50 2.5 ms · p99 3.0 ms</output>", " has a slow disk.</li>")
        .contains("<td>&lt;img src=x&gt; \"O'Hara\" &amp; Åse</td>")
        .contains("3,000 of 3,000 sessions. Each second: 30,000 transactions", "Missing: " + absent)
        .contains("<tbody id=\"workstations\"><tr><td>ws-3000</td>", "<td>60%</td><td>30%</td>")
        .contains("id=\"site-nodes\">", "<td>site-busan</td>")
        .contains("<td>up</td><td>240 ms</td><td>300</td><td>21.0 GiB</td><td>96%</td>")
        .contains("<td>&lt;img src=y&gt;</td><td>" + absent + "</td><td>unreachable: ")
        .doesNotContain("<img", "<td>ws-1</td>");
  }

  private String get(String path) throws IOException {
    return request("GET " + path, node.config.listen());
  }

  private String request(String line, String host) throws IOException {
    try (Caller caller = new Caller(node)) {
      return caller.http(line, host);
    }
  }

  private static NodeStatus withheld() {
    return new NodeStatus(
        1,
        Long.MAX_VALUE,
        0,
        4,
        0,
        List.of("is cut off"),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        NodeStatus.Standing.GOOD,
        NodeStatus.Releases.of(FormatVersion.NEWEST, ReleaseNumber.NONE, List.of()));
  }

  private NodeStatus statusAfter(long seconds) {
    return new NodeStatus(
        1,
        Long.MAX_VALUE,
        1,
        4,
        1200 * seconds,
        List.of("is copying shard 1"),
        List.of(
            new Member(1, node.config.listen(), "north", true, false),
            new Member(2, absent, "", true, true)),
        List.of(new Shard(0, List.of(1, 2), 0, 9, 3L << 30), new Shard(1, List.of(2), 1, 9, 0)),
        List.of(
            new Measure("commits", 400 * seconds),
            new Measure("commit_micros", 1_000_000 * seconds)),
        List.of(
            new Measure("client_connections", 12),
            BrokenBulkLinks.gaugeOf(2),
            new Measure("jvm_uptime_millis", 1000 * seconds)),
        List.of(new Contended(128, 31, HOLDER)),
        List.of(new NodeStatus.Slow(1, "disk", "has a slow disk")),
        List.of(new Histogram("commit", commitCounts(400 * seconds), 1_000_000 * seconds)),
        NodeStatus.Standing.GOOD,
        NodeStatus.Releases.of(FormatVersion.NEWEST, ReleaseNumber.NONE, List.of()));
  }

  /** All of them took between 2 and 3 ms. */
  private static List<Long> commitCounts(long commits) {
    List<Long> counts =
        new ArrayList<>(Collections.nCopies(Histogram.BOUNDS_MICROS.size() + 1, 0L));
    counts.set(Histogram.BOUNDS_MICROS.indexOf(3_000L), commits);
    return counts;
  }
}
