package dev.keelson.cli;

import static dev.keelson.cli.Clusters.small;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.cli.local.LocalCluster;
import dev.keelson.client.Admin;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.UnavailableException;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.PageQuery;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.server.node.net.Addresses;
import java.io.EOFException;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients that are each within their own limits, and together want more than a node has. */
@Timeout(120)
class NodeBoundsTest {
  private static final int HEAP_MEGABYTES = 256;

  @TempDir Path scratch;
  private final List<AutoCloseable> opened = new ArrayList<>();
  private LocalCluster cluster;

  @AfterEach
  void stop() throws Exception {
    for (AutoCloseable each : opened.reversed()) {
      each.close();
    }
  }

  @Test
  void watchesThatDoNotFitAreStillServed() throws Exception {
    start();
    Database db = connect();
    long id = db.update(tx -> tx.create(new byte[] {1}));
    long[] scattered =
        LongStream.range(0, Limits.WATCHED_OBJECTS).map(i -> id + i * Ids.SLOTS).toArray();
    Request watch = new Request.Watch(ObjectSet.of(scattered));
    RawClient last = null;
    for (int i = 0; i < HEAP_MEGABYTES; i++) { // 1.6 MB each.
      last = raw();
      long now = last.open();
      last.call(new Request.Fetch(now, List.of(new PageQuery(Ids.page(id), -1, 0, true))));
      assertThat(last.call(watch).reply()).isEqualTo(Reply.DONE);
    }
    db.write(tx -> tx.put(id, new byte[] {2}));
    assertThat(last.read().changes().versions().getFirst().id()).isEqualTo(id);
  }

  @Test
  void aLargeCommitThatEverySessionHoldsIsSurvived() throws Exception {
    start();
    Database db = connect();
    long[] ids =
        db.update(tx -> LongStream.range(0, 60_000).map(_ -> tx.create(new byte[1])).toArray());
    List<PageQuery> pages =
        LongStream.of(ids)
            .map(Ids::page)
            .distinct()
            .mapToObj(page -> new PageQuery(page, 3, 0, true))
            .toList();
    for (int i = 0; i < 150; i++) { // 2 MB of changes for each.
      RawClient holder = raw();
      long now = holder.open();
      for (int from = 0; from < pages.size(); from += Limits.FETCH_PAGES) {
        int to = Math.min(pages.size(), from + Limits.FETCH_PAGES);
        holder.call(new Request.Fetch(now, pages.subList(from, to)));
      }
    }
    Database watcher = connect();
    watcher.read(view -> view.getMany(ids));
    BlockingQueue<byte[]> seen = new LinkedBlockingQueue<>();
    watcher.watch(new long[] {ids[0]}, changes -> seen.add(changes.getFirst().value()));
    db.write(tx -> LongStream.of(ids).forEach(id -> tx.put(id, new byte[] {7})));
    assertThat(cluster.isRunning(1)).isTrue();
    assertThat(seen.take()).containsExactly(7);
    assertThat(watcher.<List<byte[]>>read(view -> view.getMany(ids)))
        .allMatch(value -> value[0] == 7);
  }

  @Test
  void aRequestThatWouldSwellIsRefusedBeforeItIsDecoded() throws Exception {
    start();
    RawClient client = raw();
    client.open();
    Request swelling = new Request.Sync(Collections.nCopies(7_900_000, new Request.Held(1, 0)), 0);
    for (int i = 0; i < 5; i++) {
      assertThat(((Reply.Refused) client.call(swelling).reply()).reason())
          .isEqualTo(Reply.Reason.LIMIT);
    }
    assertThat(client.call(Request.Sync.PLAIN).reply()).isInstanceOf(Reply.Synced.class);
  }

  @Test
  void aNodeWithTooFewFilesDoesNotStart() throws Exception {
    cluster = LocalCluster.create(scratch.resolve("cluster"), small(1));
    Process node = startWithFiles(200);
    while (node.isAlive()) {
      assertThat(scratch.resolve("log")).content().doesNotContain("is listening");
      Thread.sleep(20);
    }
    assertThat(scratch.resolve("log")).content().contains("only 200 files", "ulimit -n");
  }

  private Process startWithFiles(int files) throws Exception {
    Process node =
        new ProcessBuilder(
                "sh",
                "-c",
                "ulimit -n " + files + " && exec \"$@\"",
                "sh",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx" + HEAP_MEGABYTES + "m",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "node",
                "--config",
                cluster.folder().configFile(1).toString())
            .redirectErrorStream(true)
            .redirectOutput(scratch.resolve("log").toFile())
            .start();
    opened.add(() -> node.destroyForcibly().waitFor());
    return node;
  }

  @Test
  void idleConnectionsLeaveRoomForFilesAndClients() throws Exception {
    cluster = LocalCluster.create(scratch.resolve("cluster"), small(1).withTls(true));
    Process node = startWithFiles(512);
    Database db = connect();
    for (int round = 0; round < 6; round++) { // Enough for new log and table files.
      for (int i = 0; i < 300; i++) {
        Socket idle = new Socket();
        opened.add(idle);
        idle.connect(Addresses.resolve(cluster.address(1)));
      }
      long id = db.update(tx -> tx.create(new byte[6 << 20]));
      assertThat(connect().<byte[]>read(view -> view.get(id))).hasSize(6 << 20);
    }
    ClientOptions impatient = cluster.clientOptions().withTimeout(Duration.ofSeconds(10));
    assertThatThrownBy(
            () -> {
              for (int i = 0; i < 512; i++) {
                opened.add(Database.connect(impatient));
              }
            })
        .isInstanceOf(UnavailableException.class);
    assertThat(scratch.resolve("log")).content().contains("has 224 clients");
    db.write(tx -> tx.create(new byte[1]));
    assertThat(node.isAlive()).isTrue();
    assertThat(scratch.resolve("log")).content().doesNotContain("Too many open files");
  }

  /** The leaking program has an admin's rights too. */
  @ParameterizedTest(name = "TLS: {0}")
  @ValueSource(booleans = {false, true})
  void anOperatorGetsIntoANodeThatIsFullOfWorkstations(boolean tls) throws Exception {
    startFull(tls);
    ClientOptions impatient = cluster.clientOptions().withTimeout(Duration.ofSeconds(1));
    assertThatThrownBy(() -> opened.add(Database.connect(impatient)))
        .isInstanceOf(UnavailableException.class);

    try (Admin admin = Admin.connect(cluster.clientOptions())) {
      assertThat(admin.status(cluster.address(1)).leader()).isEqualTo(1);
      assertThat(admin.sessions().workstations()).hasSizeGreaterThanOrEqualTo(112);
      assertThat(admin.pins()).as("a call that needs a session").isEmpty();
    }
    for (String command : List.of("log", "claims", "roots")) {
      Run.keelson(command, "--timeout=10s", Clusters.at(cluster)).succeeds();
    }
  }

  @Test
  void anAdminsImportGetsIntoANodeThatIsFullOfWorkstations() throws Exception {
    startFull(true);
    Path file = scratch.resolve("export.jsonl");
    Run.keelson("export", file, Clusters.at(cluster)).succeeds();

    Run.keelson("import", file, "--timeout=3s", Clusters.at(cluster)).succeeds();
  }

  private void startFull(boolean tls) throws Exception {
    cluster = LocalCluster.create(scratch.resolve("cluster"), small(1).withTls(tls));
    startWithFiles(256);
    for (int i = 0; i < 112; i++) {
      connect();
    }
  }

  /** Its kernel still acknowledges, so no timeout of TCP's could do this. */
  @Test
  void aClientThatSaysNothingAfterItsHelloIsDisconnected() throws Exception {
    start();
    assertThatThrownBy(raw()::read).isInstanceOf(EOFException.class);
  }

  private void start() {
    cluster =
        Clusters.started(scratch.resolve("cluster"), small(1).withHeapMegabytes(HEAP_MEGABYTES));
    opened.add(cluster);
  }

  private Database connect() {
    Database db = Database.connect(cluster.clientOptions());
    opened.add(db);
    return db;
  }

  private RawClient raw() throws IOException {
    RawClient client = new RawClient(cluster.address(1), null);
    opened.add(client);
    return client;
  }
}
