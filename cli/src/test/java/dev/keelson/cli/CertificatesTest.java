package dev.keelson.cli;

import static dev.keelson.cli.Clusters.PATIENCE;
import static dev.keelson.cli.Clusters.assertShutOut;
import static dev.keelson.cli.Clusters.at;
import static dev.keelson.cli.Clusters.small;
import static dev.keelson.cli.Run.keelson;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.cli.console.Waiting;
import dev.keelson.cli.deploy.CertificateAuthority.Role;
import dev.keelson.cli.local.LocalCluster;
import dev.keelson.client.AccessDeniedException;
import dev.keelson.client.Admin;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.internal.platform.Platform;
import dev.keelson.client.internal.platform.SocketPlatform;
import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Call;
import dev.keelson.protocol.Credentials;
import dev.keelson.protocol.Hello;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Output;
import dev.keelson.protocol.PageQuery;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Wire;
import dev.keelson.server.node.net.Addresses;
import dev.keelson.server.node.net.LoopbackPorts;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Certificates that are revoked, expire and are renewed while a cluster runs. */
@Timeout(180)
class CertificatesTest {
  private static final Duration DAY = Duration.ofDays(1);

  @TempDir static Path scratch;
  static LocalCluster cluster;

  @BeforeAll
  static void start() {
    cluster = Clusters.started(scratch.resolve("cluster"), small(3).withTls(true));
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aReadersUpdateThatKeepsConflictingIsDenied() {
    Path reader = Clusters.issue(cluster, "rosa", "reader", scratch.resolve("rosa"));
    try (Database admin = Database.connect(cluster.clientOptions());
        Database db = Database.connect(cluster.clientOptions().withCredentials(reader))) {
      long id = admin.update(tx -> tx.create(new byte[] {1}));
      assertThatThrownBy(
              () ->
                  db.update(
                      tx -> {
                        byte[] next = {(byte) (tx.get(id)[0] + 1)};
                        return CompletableFuture.supplyAsync(
                                () -> admin.write(other -> other.put(id, next)))
                            .join();
                      }))
          .isInstanceOf(AccessDeniedException.class)
          .hasMessageContaining("must reserve");
    }
  }

  @Test
  void aRevokedWatcherThatMakesNoCallHearsNothingMore() throws IOException {
    try (Database admin = Database.connect(cluster.clientOptions());
        RawClient reader = new RawClient(cluster.address(1), issue("rita", "rita", DAY))) {
      long id = admin.update(tx -> tx.create(new byte[] {1}));
      long now = reader.open();
      reader.call(new Request.Fetch(now, List.of(new PageQuery(Ids.page(id), -1, 0, true))));
      reader.call(new Request.Watch(ObjectSet.of(id)));
      admin.write(tx -> tx.put(id, new byte[] {2}));
      assertThat(reader.read().changes().versions()).hasSize(1);

      revoke("rita");
      admin.write(tx -> tx.put(id, new byte[] {3}));
      assertThat(reader.read())
          .isEqualTo(
              new Answer(
                  0, null, new Reply.Revoked(List.of(cluster.folder().database()), List.of())));
      Answer last = reader.read();
      assertThat(last.changes()).isNull();
      assertThat(((Reply.Refused) last.reply()).message()).contains("rita", "revoked");
      assertThatThrownBy(reader::read).isInstanceOf(IOException.class);
    }
  }

  @Test
  void aClientThatStartsWithRevokedCredentialsErasesItsCacheFile() throws IOException {
    Path file = scratch.resolve("ravi.cache");
    ClientOptions options =
        cluster.clientOptions().withCredentials(issue("ravi", "ravi", DAY)).withCacheFile(file);
    try (Database db = Database.connect(options)) {
      db.write(tx -> tx.create("armour plan".getBytes(StandardCharsets.UTF_8)));
    }
    assertThat(file).content(StandardCharsets.ISO_8859_1).contains("armour plan");
    revoke("ravi");
    // A gateway may hear of it a moment after the command has ended.
    Waiting.until(
        Duration.ofSeconds(60),
        () -> {
          try (Database _ = Database.connect(options)) {
            return false;
          } catch (AccessDeniedException e) {
            return true;
          }
        });
    assertThat(file).hasSize("KEELSON CACHE".length() + 1);
  }

  @Test
  void aMisspelledNameIsNotTakenForRevoked() throws IOException {
    issue("anna", "anna", DAY);
    for (String wrong : List.of("ana", "Anna", "anna ", "./anna", "node-7")) {
      keelson("credentials", "revoke", wrong, "--folder", cluster.folder().path(), at(cluster))
          .failsWith("nothing was revoked");
    }
    revoke("anna");
  }

  @Test
  void expiryEndsASessionAndRenewalNeedsNoRestart() throws Exception {
    Path folder = issue("walt", "walt", Duration.ofSeconds(8));
    ClientOptions options = cluster.clientOptions().withCredentials(folder);
    try (Database db = Database.connect(options);
        RawClient raw = new RawClient(cluster.address(1), folder)) {
      raw.open();
      long id = db.update(tx -> tx.create(new byte[] {1}));
      assertThat(((Reply.Refused) raw.read().reply()).message()).contains("walt expired at");
      assertThat(Instant.now())
          .isAfterOrEqualTo(Credentials.load(folder).certificate().getNotAfter().toInstant());
      assertThatThrownBy(raw::read).isInstanceOf(IOException.class);

      assertThatThrownBy(() -> Database.connect(options))
          .isInstanceOf(AccessDeniedException.class)
          .hasMessageContaining("walt expired at");
      assertShutOut(() -> db.write(tx -> tx.put(id, new byte[] {2})))
          .hasMessageContaining("walt expired at");

      copyCertificate(issue("walt", "renewed", DAY), folder);
      Waiting.until(PATIENCE, () -> isLetIn(db));
      db.write(tx -> tx.put(id, new byte[] {(byte) (tx.get(id)[0] + 10)}));
      assertThat(db.<byte[]>read(view -> view.get(id))).containsExactly(11);
    }
  }

  @Test
  void aNodeShowsItsRenewedCertificateWithoutARestart() throws IOException {
    Path renewed =
        cluster
            .folder()
            .authority()
            .issueNode(2, cluster.folder().database(), "127.0.0.1")
            .writeTo(scratch.resolve("node-2"));
    copyCertificate(renewed, cluster.folder().config(2).credentials());
    try (RawClient client = new RawClient(cluster.address(2), cluster.credentials())) {
      assertThat(client.nodeCertificate()).isEqualTo(Credentials.load(renewed).certificate());
    }
  }

  @Test
  @EnabledOnOs({OS.LINUX, OS.MAC})
  void aRenewedKeyThatOthersCouldReadIsTakenOnceItIsPrivate() throws IOException {
    Path renewed =
        cluster
            .folder()
            .authority()
            .issueNode(3, cluster.folder().database(), "127.0.0.1")
            .writeTo(scratch.resolve("node-3"));
    Path folder = cluster.folder().config(3).credentials();
    X509Certificate earlier = Credentials.load(folder).certificate();
    Path key = folder.resolve("key.pem");
    Files.setPosixFilePermissions(key, PosixFilePermissions.fromString("rw-r--r--"));
    for (String name : List.of("key.pem", "cert.pem")) {
      Files.write(folder.resolve(name), Files.readAllBytes(renewed.resolve(name)));
    }
    try (RawClient client = new RawClient(cluster.address(3), cluster.credentials())) {
      assertThat(client.nodeCertificate()).isEqualTo(earlier);
    }
    Files.setPosixFilePermissions(key, PosixFilePermissions.fromString("rw-------"));
    try (RawClient client = new RawClient(cluster.address(3), cluster.credentials())) {
      assertThat(client.nodeCertificate()).isEqualTo(Credentials.load(renewed).certificate());
    }
  }

  @Test
  void aServerWithARevokedNodesCertificateIsAskedToOpenNoSession() throws Exception {
    Path old =
        cluster
            .folder()
            .authority()
            .issueNode(9, cluster.folder().database(), "127.0.0.1")
            .writeTo(scratch.resolve("9"));
    Path before = issue("bea", "bea", DAY);
    revoke("node-9", "--unlisted");
    Path after = Clusters.issue(cluster, "abe", "reader", scratch.resolve("abe"));
    String address = LoopbackPorts.reserve();
    List<Request> heard = new CopyOnWriteArrayList<>();
    try (ServerSocket server =
        Credentials.load(old).context().getServerSocketFactory().createServerSocket()) {
      server.bind(Addresses.resolve(address));
      Thread.startVirtualThread(() -> recordFirstCalls(server, heard));
      for (int i = 0; i < 20; i++) { // Each starts at a random address.
        ClientOptions mixed = ClientOptions.of(address, cluster.address(1 + i % 3));
        Database.connect(mixed.withCredentials(before)).close();
      }
      ClientOptions alone = ClientOptions.of(address).withTimeout(Duration.ofSeconds(10));
      assertThatThrownBy(() -> Database.connect(alone.withCredentials(after)))
          .isInstanceOf(AccessDeniedException.class)
          .hasMessageContaining("node-9 has been revoked");
    }
    assertThat(heard).noneMatch(Request.Open.class::isInstance);
  }

  @Test
  void whatAClientHasHeardOfARevokedNodeOutlastsIt() throws Exception {
    Path first = issue("cleo", "cleo", DAY);
    revoke("node-8", "--unlisted");
    Database.connect(cluster.clientOptions().withCredentials(first)).close();
    // Nothing that this process remembers goes with the folder.
    Path later = Files.move(first, scratch.resolve("cleo-later"));
    try (StolenNode stolen = new StolenNode(8, List.of())) {
      assertThatThrownBy(
              () -> Database.connect(ClientOptions.of(stolen.address).withCredentials(later)))
          .isInstanceOf(AccessDeniedException.class)
          .hasMessageContaining("node-8 has been revoked");
    }
  }

  @Test
  void aLinkToAStolenNodeEndsOnceItIsRevoked() throws Exception {
    try (StolenNode stolen = new StolenNode(17, List.of())) {
      ClientOptions options =
          ClientOptions.of(stolen.address, cluster.address(1))
              .withCredentials(issue("dora", "dora", DAY));
      CompletableFuture<Answer> answered = new CompletableFuture<>();
      CompletableFuture<String> closed = link(options, stolen.address, answered);
      answered.get();
      revoke("node-17", "--unlisted");
      assertThat(closed.get(2, TimeUnit.MINUTES)).contains("node-17 has been revoked");
    }
  }

  @Test
  void aClientThatAStolenNodeMisledFindsItsClusterFromOneAddress() throws Exception {
    Path folder = issue("emma", "emma", DAY);
    revoke("node-6", "--unlisted");
    try (StolenNode stolen = new StolenNode(6, List.of("node-1", "node-2", "node-3"))) {
      CompletableFuture<Answer> answered = new CompletableFuture<>();
      var _ =
          link(ClientOptions.of(stolen.address).withCredentials(folder), stolen.address, answered);
      answered.get();
    }
    Database.connect(ClientOptions.of(cluster.address(1)).withCredentials(folder)).close();
  }

  /** Opens a bare link, and returns why it has ended. */
  private static CompletableFuture<String> link(
      ClientOptions options, String address, CompletableFuture<Answer> firstAnswer) {
    CompletableFuture<String> closed = new CompletableFuture<>();
    Platform.Listener listener =
        new Platform.Listener() {
          @Override
          public void onAnswer(Answer answer) {
            firstAnswer.complete(answer);
          }

          @Override
          public void onProgress() {}

          @Override
          public void onClosed(String reason, boolean denied) {
            closed.complete(reason);
          }
        };
    new SocketPlatform(options).connect(address, new Hello.Client(""), listener);
    return closed;
  }

  /** Holds a node's certificate, and keeps telling each caller that these nodes are revoked. */
  private static final class StolenNode implements AutoCloseable {
    final String address = LoopbackPorts.reserve();
    private final ServerSocket server;
    private final Output list = new Output();

    StolenNode(int node, List<String> accused) throws IOException {
      Path folder = scratch.resolve("stolen-" + node);
      cluster
          .folder()
          .authority()
          .issueNode(node, cluster.folder().database(), "127.0.0.1")
          .writeTo(folder);
      Wire.ANSWER.writeFrame(
          new Answer(0, null, new Reply.RevokedNodes(accused, false, List.of())), list);
      server = Credentials.load(folder).context().getServerSocketFactory().createServerSocket();
      server.bind(Addresses.resolve(address));
      Thread.startVirtualThread(this::serveNext);
    }

    private void serveNext() {
      try (Socket socket = server.accept()) {
        Thread.startVirtualThread(this::serveNext);
        socket.getOutputStream().write(Wire.preamble());
        while (!server.isClosed()) {
          socket.getOutputStream().write(list.toArray());
          Thread.sleep(100);
        }
      } catch (IOException | InterruptedException ended) {
        // The caller has hung up, or the test is over.
      }
    }

    @Override
    public void close() throws IOException {
      server.close();
    }
  }

  @Test
  void aMemberThatIsRevokedIsSentNoMoreData() throws IOException {
    try (LocalCluster own = Clusters.started(scratch.resolve("own"), small(3).withTls(true));
        Admin admin = Admin.connect(own.clientOptions())) {
      int leader = admin.status(own.address(1)).leader();
      int follower = leader % 3 + 1;
      admin.revoke("node-" + follower);
      int other = follower % 3 + 1;
      long before = bytesSentElsewhere(own, leader, other);
      try (Database db =
          Database.connect(
              ClientOptions.of(own.address(leader)).withCredentials(own.credentials()))) {
        for (int i = 0; i < 3; i++) {
          db.write(tx -> tx.create(new byte[1 << 20]));
        }
      }
      assertThat(bytesSentElsewhere(own, leader, other) - before).isLessThan(1 << 20);
    }
  }

  /** What two nodes have sent, less what the second has received. A revoked node tells nothing. */
  private static long bytesSentElsewhere(LocalCluster cluster, int first, int second)
      throws IOException {
    return counter(cluster, first, "bytes_sent")
        + counter(cluster, second, "bytes_sent")
        - counter(cluster, second, "bytes_received");
  }

  private static long counter(LocalCluster cluster, int node, String name) throws IOException {
    try (RawClient client = new RawClient(cluster.address(node), cluster.credentials())) {
      return ((Reply.Status) client.call(new Request.Admin.Status()).reply())
          .status().counters().stream()
              .filter(counter -> counter.name().equals(name))
              .findAny()
              .orElseThrow()
              .value();
    }
  }

  private static void recordFirstCalls(ServerSocket server, List<Request> heard) {
    while (!server.isClosed()) {
      try (Socket socket = server.accept()) {
        DataInputStream in = new DataInputStream(socket.getInputStream());
        in.skipNBytes(Wire.PREAMBLE_BYTES);
        in.skipNBytes(in.readInt());
        Call call = Wire.CALL.decode(in.readNBytes(in.readInt()));
        heard.add(call.request());
      } catch (IOException hungUp) {
        // As a client should.
      }
    }
  }

  private static boolean isLetIn(Database db) {
    try {
      db.snapshot().close();
      return true;
    } catch (AccessDeniedException e) {
      return false;
    }
  }

  private static Path issue(String name, String folder, Duration life) throws IOException {
    return cluster.folder().issue(name, Role.WRITER, life).writeTo(scratch.resolve(folder));
  }

  private static void revoke(String... arguments) {
    keelson(
            "credentials",
            "revoke",
            List.of(arguments),
            "--folder",
            cluster.folder().path(),
            at(cluster))
        .succeeds();
  }

  private static void copyCertificate(Path from, Path to) throws IOException {
    for (String file : List.of("cert.pem", "key.pem")) {
      Files.copy(from.resolve(file), to.resolve(file), REPLACE_EXISTING);
    }
  }
}
