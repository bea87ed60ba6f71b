package dev.keelson.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import dev.keelson.cli.local.LocalCluster;
import dev.keelson.client.Admin;
import dev.keelson.client.Database;
import dev.keelson.objects.Blob;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.KeyIndex;
import dev.keelson.objects.Ref;
import dev.keelson.objects.Root;
import dev.keelson.objects.Table;
import dev.keelson.protocol.Credentials;
import dev.keelson.testkit.TestDatabase;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(240)
class ObjectPagesTest {
  private static final String MARKUP = "<img src=x> & Åse";
  private static final String ESCAPED = "&lt;img src=x&gt; &amp; Åse";

  record Tank(String name) {}

  record Pipe(
      String name,
      long serial,
      BigDecimal price,
      Map<String, Double> limits,
      Set<Ref<Tank>> tanks,
      Blob mesh) {}

  record Valve(String tag, long bore, double kg, float gap, boolean open, Ref<Tank> tank) {}

  /** What is typed for a field, and which valves have that. */
  private record Search(String field, String text, Predicate<Valve> finds) {}

  @TempDir Path scratch;

  @Test
  void aBrowserGoesFromTheRootsToAnObjectAndItsPast() throws Exception {
    try (TestDatabase cluster = TestDatabase.start();
        var browsers = Executors.newVirtualThreadPerTaskExecutor()) {
      Keelson db = Keelson.of(cluster.connect(cluster.options().withName("<b>ada")));
      Ref<Tank> tank = db.update(tx -> tx.create(new Tank("first")));
      var value =
          new Pipe(
              MARKUP,
              Long.MAX_VALUE,
              new BigDecimal("-0.050"),
              Map.of(MARKUP, 2.0),
              Set.of(tank),
              Blob.of(new byte[20_480]));
      Ref<Pipe> pipe = db.update(tx -> tx.create(value));
      long named = db.write(tx -> tx.setRoot(Root.of(MARKUP, Pipe.class), pipe));
      long deletion =
          db.write(
              tx -> {
                tx.setMessage(MARKUP);
                tx.delete(tank);
              });
      String page = "http://" + cluster.addresses().getFirst() + "/objects";
      Future<String> roots = browsers.submit(() -> browse(page));
      Future<String> present = browsers.submit(() -> browse(page + "?id=" + pipe.id()));
      Future<String> past =
          browsers.submit(() -> browse(page + "?id=" + tank.id() + "&at=" + named));

      assertThat(roots.get()).contains("<td>" + ESCAPED, "objects?id=" + pipe.id(), ">Pipe<");
      assertThat(present.get())
          .contains("<q>" + ESCAPED, "<dt>" + ESCAPED, ">9223372036854775807<", ">-0.050<", ">2.0<")
          .contains("set of 1", ">(deleted)<", "20.0 KiB", "<td>&lt;b&gt;ada</td>");
      assertThat(past.get()).contains("<q>first</q>", deletion + ", deleted", "<td>" + ESCAPED);
    }
  }

  @Test
  void invisibleCharactersAndLargeNumbersAreShownAsTheyAre() throws Exception {
    try (TestDatabase cluster = TestDatabase.start()) {
      Keelson db = Keelson.of(cluster.connect());
      Map<String, Double> limits = Map.of("bore" + (char) 0x200B, 1.0, (char) 0x202E + "erob", 2.0);
      var value =
          new Pipe(
              "P" + (char) 0xA0 + "1",
              1,
              new BigDecimal("-1.5e300"),
              limits,
              Set.of(),
              Blob.of(new byte[65]));
      long id = db.update(tx -> tx.create(value)).id();

      assertThat(browse("http://" + cluster.addresses().getFirst() + "/objects?id=" + id))
          .contains("bore<mark>U+200B</mark>", "<mark>U+202E</mark>erob", "P<mark>U+00A0</mark>1")
          .contains(">-1.5e300<", "00 </code><button>Show more</button>");
    }
  }

  @Test
  void theFormTakesARootsNameOrAGroupedNumberAndSaysWhatElseItWants() throws Exception {
    try (TestDatabase cluster = TestDatabase.start()) {
      Keelson db = Keelson.of(cluster.connect());
      Ref<Tank> tank = db.update(tx -> tx.create(new Tank("first")));
      db.write(tx -> tx.setRoot(Root.of("fore peak", Tank.class), tank));
      String page = "http://" + cluster.addresses().getFirst() + "/objects?id=";

      assertThat(browse(page + "fore+peak")).contains("<q>first</q>");
      assertThat(browse(page + String.format(Locale.ROOT, "%,d", tank.id())))
          .contains("<q>first</q>");
      assertThat(browse(page + "aft+peak")).contains("Give a root's name, or an object's id");
      assertThat(browse(page + tank.id() + "&at=today")).contains("Give a commit's number");
      assertThat(browse(page + 64)).contains("holds part of the list of roots");
    }
  }

  @Test
  void aNameOpensTheObjectThatGetPrints() throws Exception {
    try (TestDatabase cluster = TestDatabase.start()) {
      Keelson db = Keelson.of(cluster.connect());
      long plain = db.update(tx -> tx.create(new Tank("plain"))).id();
      List<String> names = List.of("1042", "spare", "spare ", Long.toString(plain));
      for (String name : names) {
        db.write(
            tx -> tx.setRoot(Root.of(name, Tank.class), tx.create(new Tank("(" + name + ")"))));
      }
      String node = cluster.addresses().getFirst();
      String page = "http://" + node + "/objects?id=";
      for (String name : names) {
        String printed = "(" + name + ")";
        assertThat(Run.keelson("get", name, "--cluster=" + node).succeeds()).contains(printed);
        assertThat(browse(page + URLEncoder.encode(name, UTF_8))).contains("<q>" + printed);
      }
      assertThat(browse(page + plain + "&byId")).contains("<q>plain</q>");
    }
  }

  @Test
  void aSearchThatQueryFindsAmbiguousIsRefused() throws Exception {
    record Narrow(float gap) {}
    record Wide(double gap) {}
    try (TestDatabase cluster = TestDatabase.start()) {
      Keelson db = Keelson.of(cluster.connect());
      Table<Narrow> table =
          db.update(
              tx -> tx.createTable(Narrow.class, KeyIndex.of(Narrow.class, "gap", Float.class)));
      db.write(tx -> tx.setRoot(Root.ofTable("gaps", Narrow.class), table));
      Table<Wide> same = db.read(view -> view.root(Root.ofTable("gaps", Wide.class)));
      db.addIndex(same, KeyIndex.of(Wide.class, "gap", Double.class));
      String node = cluster.addresses().getFirst();

      Run.keelson("query", "gaps", "--key=gap=0.1", "--cluster=" + node).failsWith("several types");
      assertThat(browse("http://" + node + "/objects?id=gaps&by=gap&key=0.1"))
          .contains("several types");
    }
  }

  @Test
  void aTablesPageFindsItsMembersByKey() throws Exception {
    try (TestDatabase cluster = TestDatabase.start();
        var browsers = Executors.newFixedThreadPool(3)) {
      Keelson db = Keelson.of(cluster.connect());
      Ref<Tank> fore = db.update(tx -> tx.create(new Tank("fore")));
      Ref<Tank> aft = db.update(tx -> tx.create(new Tank("aft")));
      Table<Valve> table =
          db.update(
              tx ->
                  tx.createTable(
                      Valve.class,
                      KeyIndex.of(Valve.class, "tag", String.class).unique(),
                      KeyIndex.of(Valve.class, "bore", Long.class),
                      KeyIndex.of(Valve.class, "kg", Double.class),
                      KeyIndex.of(Valve.class, "gap", Float.class),
                      KeyIndex.of(Valve.class, "open", Boolean.class),
                      KeyIndex.ofRef(Valve.class, "tank", Tank.class)));
      Map<Long, Valve> valves = new HashMap<>();
      db.write(
          tx -> {
            valves.clear();
            for (int i = 0; i < 12_000; i++) {
              var valve =
                  new Valve(
                      "Å管-" + i,
                      100L * (i % 150 - 50),
                      i == 7 ? 1e23 : i / 10.0,
                      i / 1000f,
                      i % 150 == 0,
                      i % 130 == 0 ? fore : aft);
              valves.put(table.create(tx, valve).id(), valve);
            }
          });
      String page = "http://" + cluster.addresses().getFirst() + "/objects?id=" + table.id();
      List<Search> searches =
          List.of(
              new Search("tag", "Å管-117", valve -> valve.tag.equals("Å管-117")),
              new Search("tag", "Å管-", _ -> false),
              new Search("bore", "-1.2e3", valve -> valve.bore == -1200),
              new Search("bore", "0", valve -> valve.bore == 0),
              new Search("kg", " 0.30", valve -> valve.kg == 0.3),
              new Search("kg", "1e23", valve -> valve.kg == 1e23),
              new Search("gap", "0.001", valve -> valve.gap == 0.001f),
              new Search("open", "true", Valve::open),
              new Search("tank", "#" + fore.id(), valve -> valve.tank.equals(fore)));
      Map<Search, Future<String>> pages = new LinkedHashMap<>();
      for (Search search : searches) {
        String query = "&by=" + search.field + "&key=" + URLEncoder.encode(search.text, UTF_8);
        pages.put(search, browsers.submit(() -> browse(page + query)));
      }

      for (Search search : searches) {
        assertThat(membersOn(pages.get(search).get()))
            .as("%s", search.text)
            .containsExactlyInAnyOrderElementsOf(
                valves.keySet().stream().filter(id -> search.finds.test(valves.get(id))).toList());
      }
      String many = browse(page + "&by=open&key=false");
      assertThat(many).contains("The first 100");
      assertThat(membersOn(many)).hasSize(100);
      assertThat(browse(page + "&by=kg&key=heavy")).contains("Give a number");
    }
  }

  private static List<Long> membersOn(String page) {
    assertThat(page).contains("<div id=\"members-section\">");
    String rows =
        page.substring(page.indexOf("<tbody id=\"members\">"), page.indexOf("id=\"value\""));
    return Pattern.compile("objects\\?id=(\\d+)")
        .matcher(rows)
        .results()
        .map(link -> Long.valueOf(link.group(1)))
        .toList();
  }

  @Test
  void onlyThoseWhoMayReadAreAnswered() throws Exception {
    try (LocalCluster cluster =
            Clusters.started(scratch.resolve("cluster"), Clusters.small(1).withTls(true));
        Keelson db = Keelson.connect(cluster.clientOptions());
        Admin admin = Admin.connect(cluster.clientOptions())) {
      long id = db.update(tx -> tx.create(new Tank("secret"))).id();
      Path reader = Clusters.issue(cluster, "ann", "reader", scratch.resolve("ann"));
      try (var http =
          HttpClient.newBuilder().sslContext(Credentials.load(reader).context()).build()) {
        Function<String, Integer> get =
            path ->
                http.sendAsync(
                        HttpRequest.newBuilder(URI.create("https://" + cluster.address(1) + path))
                            .build(),
                        HttpResponse.BodyHandlers.discarding())
                    .join()
                    .statusCode();
        var paths = List.of("/objects.json?ids=" + id, "/history.json?id=" + id, "/sessions.json");
        assertThat(paths).map(get).containsOnly(200);
        assertThat(
                List.of(
                    "/objects.json?ids=x",
                    "/objects.json?ids=0",
                    "/history.json",
                    "/objects.json?ids=64&at=99999"))
            .map(get)
            .containsExactly(400, 400, 404, 404);
        admin.revoke("ann");
        db.write(tx -> tx.create(new Tank("later")));
        assertThat(paths).map(get).containsOnly(403);
      }
    }
  }

  @Test
  void anOutageIsNoDenial() throws Exception {
    try (TestDatabase cluster = TestDatabase.start(3)) {
      cluster.stopNode(2);
      cluster.stopNode(3);
      // The first request may wait, until the gateway has noticed that it is cut off.
      HttpResponse<String> answer;
      do {
        answer = get(cluster.addresses().getFirst(), "/objects.json?ids=64");
      } while (answer.statusCode() == 200 || answer.body().contains("in time"));
      assertThat(answer.statusCode()).as(answer.body()).isEqualTo(503);
    }
  }

  @Test
  void mistakesAreExplainedAndPastedIdsAreTaken() throws Exception {
    try (TestDatabase cluster = TestDatabase.start()) {
      Keelson db = Keelson.of(cluster.connect(cluster.options().withName("ada" + (char) 0x9B)));
      Ref<Tank> tank = db.update(tx -> tx.create(new Tank("first")));
      String node = cluster.addresses().getFirst();
      assertThat(get(node, "/objects.json?ids=0").body()).isEqualTo("0 is not an object id");
      assertThat(get(node, "/objects.json?ids=64&at=99999").body())
          .isEqualTo("There is no commit 99999. The newest is " + db.raw().history().newest());
      assertThat(get(node, "/history.json?id=" + tank.id()).body()).contains("ada\\u009B");
      assertThat(browse("http://" + node + "/objects?id=+%23" + tank.id() + "+"))
          .contains("<q>first</q>");
    }
  }

  @Test
  void beforeTheHistoryBeginsOnlyBaselinesAreShown() throws Exception {
    try (LocalCluster cluster =
            Clusters.started(
                scratch.resolve("cluster"), Clusters.small(1).withDiskLimitBytes(200 << 20));
        Database db =
            Database.connect(cluster.clientOptions().withTimeout(Duration.ofMinutes(2)))) {
      long id = db.update(tx -> tx.create(new byte[] {1}));
      long kept = db.history().keep("first").commit();
      long expired = db.write(tx -> tx.put(id, new byte[] {2}));
      long deletion = db.write(tx -> tx.delete(id));
      long old = db.update(tx -> tx.create("old".getBytes(UTF_8)));
      long creation = db.history().newest();
      long filler = db.update(tx -> tx.createApart(new byte[0]));
      Random random = new Random(1);
      while (db.history().oldest() <= creation) {
        byte[] value = new byte[1 << 20];
        random.nextBytes(value);
        db.write(tx -> tx.overwrite(filler, value));
      }

      String at = "/objects.json?ids=" + id + "&at=";
      assertThat(get(cluster.address(1), at + kept).body()).contains("AQ==");
      assertThat(get(cluster.address(1), at + expired).body())
          .isEqualTo("The history no longer reaches back to commit " + expired);
      assertThat(get(cluster.address(1), "/history.json?id=" + id).body())
          .contains("expired", "\"commit\":" + deletion + ",")
          .doesNotContain("\"commit\":" + expired + ",");

      db.write(tx -> tx.put(old, "new".getBytes(UTF_8)));
      String objects = "http://" + cluster.address(1) + "/objects";
      var link =
          Pattern.compile("href=\"objects([^\"]+)\">" + creation + "<")
              .matcher(browse(objects + "?id=" + old));
      assertThat(link.find()).isTrue();
      assertThat(browse(objects + link.group(1).replace("&amp;", "&"))).contains("6f 6c 64");
    }
  }

  private static HttpResponse<String> get(String node, String path) throws Exception {
    try (HttpClient http = HttpClient.newHttpClient()) {
      return http.send(
          HttpRequest.newBuilder(URI.create("http://" + node + path)).build(),
          HttpResponse.BodyHandlers.ofString());
    }
  }

  /** The page once its scripts have run, which must hold none of the users' markup. */
  private String browse(String address) throws Exception {
    Path folder = Files.createTempDirectory(scratch, "browser");
    Path page = folder.resolve("page.html");
    Process browser;
    try {
      browser =
          new ProcessBuilder(
                  "chromium",
                  "--headless",
                  "--no-sandbox", // Containers run tests as root, where the sandbox cannot start.
                  "--disable-background-networking",
                  "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                  "--user-data-dir=" + folder.resolve("profile"),
                  "--virtual-time-budget=2000",
                  "--dump-dom",
                  address)
              .redirectOutput(page.toFile())
              .redirectError(ProcessBuilder.Redirect.DISCARD)
              .start();
    } catch (IOException e) {
      return abort("chromium is not on the PATH");
    }
    try {
      assertThat(browser.waitFor()).isZero();
    } finally {
      browser.destroyForcibly();
    }
    assertThat(page).content().doesNotContain("<img", "<b>");
    return Files.readString(page);
  }
}
