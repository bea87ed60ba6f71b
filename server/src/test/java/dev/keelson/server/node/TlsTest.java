package dev.keelson.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.protocol.Credentials;
import dev.keelson.protocol.Hello;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Wire;
import dev.keelson.server.node.net.Addresses;
import dev.keelson.server.wire.PeerMessage.AskPresent;
import dev.keelson.server.wire.Principal;
import java.io.ByteArrayOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyStore;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import javax.net.SocketFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(60)
class TlsTest {
  /** Her certificate names no database, and she calls from loopback. */
  private static Principal ada(Path credentials) throws IOException {
    String key = Credentials.keyNameOf(Credentials.load(credentials).certificate());
    return new Principal("ada", Principal.Role.READER, false, 0, false, true, "", key);
  }

  @TempDir Path folder;
  private TestAuthority authority;
  private Puppet node;

  @BeforeEach
  void start() throws Exception {
    authority = new TestAuthority(folder);
    node = start(1);
  }

  @AfterEach
  void stop() {
    node.close();
  }

  @Test
  void theCertificateNamesTheClient() throws Exception {
    Path issued = authority.issue("ada", "reader");
    SocketFactory ada = socketsOf(issued);
    for (int visit = 0; visit < 3; visit++) { // Later visits may resume the TLS session.
      try (Caller caller = new Caller(node, ada)) {
        caller.greet(new Hello.Client("root")).expectService();
        assertThat(node.connected.take().principal()).isEqualTo(ada(issued));
        assertThat(caller.send(2, new Request.Forget(new long[3 << 20])).read(Wire.ANSWER).id())
            .isEqualTo(2);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"db.example", "peer.keelson.invalid"})
  void aHandshakeMayComeInPiecesAndItsServerNameGivesNoRights(String serverName) throws Exception {
    Socket trickling =
        new Socket() {
          @Override
          public OutputStream getOutputStream() throws IOException {
            return new FilterOutputStream(super.getOutputStream()); // It writes byte by byte.
          }
        };
    Path issued = authority.issue("ada", "reader");
    SSLSocketFactory ada = socketsOf(issued);
    trickling.connect(Addresses.resolve(node.config.listen()));

    try (Caller caller =
        new Caller(ada.createSocket(trickling, serverName, trickling.getPort(), true))) {
      caller.greet(new Hello.Client("root")).expectService();
      assertThat(node.connected.take().principal()).isEqualTo(ada(issued));
    }
  }

  @Test
  void aConnectionOutlasts32KeyUpdatesInARow() throws Exception {
    assertServedAfterKeyUpdates(32);
  }

  /**
   * Past its limit of 137 GB, the JDK asks after each record until the node's answer reaches it.
   */
  @Test
  @ExpectedToFail(value = "BoringSSL takes 32 in a row", withExceptions = IOException.class)
  void aConnectionOutlastsMoreKeyUpdatesInARow() throws Exception {
    assertServedAfterKeyUpdates(33);
  }

  private void assertServedAfterKeyUpdates(int count) throws Exception {
    SSLSocket secured = secure(new HeldSocket());
    try (Caller caller = new Caller(secured).greet(new Hello.Client("root"))) {
      caller.expectService();
      for (int update = 0; update < count; update++) {
        secured.startHandshake();
      }
      assertThat(caller.send(2, new Request.Forget(new long[1])).read(Wire.ANSWER).id())
          .isEqualTo(2);
    }
  }

  @Test
  void callsArriveWholeHoweverTheirRecordsAreCutAndKeysAreRenewed() throws Exception {
    node.answerer = request -> new Reply.Committed(((Request.Forget) request).pages().length);
    SplittableRandom random = new SplittableRandom(5);
    HeldSocket held = new HeldSocket();
    SSLSocket secured = secure(held);

    try (Caller caller = new Caller(secured).greet(new Hello.Client("root"))) {
      for (int longestPieceBits : new int[] {6, 14, 24}) {
        int[] sizes = random.ints(20, 0, 18).map(bits -> random.nextInt(1 << bits)).toArray();
        held.hold();
        for (int size : sizes) {
          caller.send(1, new Request.Forget(new long[size]));
          if (size % 3 == 0) {
            secured.startHandshake(); // In TLS 1.3 that renews the keys.
          }
        }
        byte[] records = held.release();
        for (int at = 0, to; at < records.length; at = to) {
          to = Math.min(records.length, at + 1 + random.nextInt(1 << longestPieceBits));
          held.getOutputStream().write(records, at, to - at);
        }
        for (int size : sizes) {
          assertThat(caller.read(Wire.ANSWER).reply()).isEqualTo(new Reply.Committed(size));
        }
      }
    }
  }

  @Test
  void aRecordThatWasChangedOnItsWayEndsTheConnectionUnanswered() throws Exception {
    HeldSocket held = new HeldSocket();

    try (Caller caller = new Caller(secure(held)).greet(new Hello.Client("root"))) {
      caller.expectService();
      held.hold();
      caller.send(2, new Request.Register());
      byte[] record = held.release();
      record[record.length / 2] ^= 1;
      held.getOutputStream().write(record);

      caller.expectEnd();
      assertThat(node.closed.take()).isSameAs(node.connected.take());
      assertThat(node.measure("connections_dropped")).isEqualTo(1);
    }
  }

  @Test
  void nobodyWithoutAValidCertificateIsHeard() throws Exception {
    Path foreign = new TestAuthority(folder).issue("eve", "admin");
    Path ownAuthority = Objects.requireNonNull(node.config.credentials()).resolve("ca.pem");
    Files.copy(ownAuthority, foreign.resolve("ca.pem"), StandardCopyOption.REPLACE_EXISTING);
    List<SocketFactory> strangers =
        List.of(
            SocketFactory.getDefault(),
            withoutCertificate(),
            socketsOf(foreign),
            socketsOf(authority.issue("ada", "admin", Duration.ofDays(-1))),
            socketsOf(authority.issue("ada", "janitor")));
    for (SocketFactory stranger : strangers) {
      try (Caller caller = new Caller(node, stranger)) {
        assertThatThrownBy(() -> caller.greet(new Hello.Client("x")).expectService())
            .isInstanceOfAny(IOException.class, AssertionError.class);
      }
    }
    Puppet.await(() -> node.measure("connections_dropped") == strangers.size());
    assertThat(node.connected).isEmpty();
  }

  @Test
  void aCertificateWithoutARoleIsDeniedWithTheReason() throws Exception {
    try (Caller client = callWith(authority.issue("ada", "Piping"));
        Caller browser = callWith(authority.issue("ada", "Piping"))) {
      assertThat(client.greet(new Hello.Client("x")).read(Wire.ANSWER).reply())
          .isInstanceOfSatisfying(
              Reply.Refused.class,
              refusal -> {
                assertThat(refusal.reason()).isEqualTo(Reply.Reason.DENIED);
                assertThat(refusal.message()).contains("no role", "OU=writer");
              });
      client.expectEnd();
      assertThat(browser.http("GET /", "db.example"))
          .startsWith("HTTP/1.1 403")
          .contains("no role");
    }
    assertThat(node.connected).isEmpty();
  }

  @Test
  void onlyANodesOwnCertificateMaySpeakForIt() throws Exception {
    for (Path posing :
        List.of(authority.issue("node-2", "admin"), authority.issue("node-3", "node"))) {
      try (Caller caller = callWith(posing)) {
        caller.greet(new Hello.Peer(2, node.config.advertise(), false, 1)).expectEnd();
      }
    }
    try (Puppet two = start(2)) {
      two.order(
          host -> {
            host.locate(3, node.config.advertise());
            host.send(3, new AskPresent(1));
          });
      assertThat(two.linksDown.take()).isEqualTo(3);
      two.order(
          host -> {
            host.locate(1, node.config.advertise());
            host.send(1, new AskPresent(2));
          });
      assertThat(node.messages.take()).isEqualTo(new Puppet.Message(2, new AskPresent(2)));
    }
  }

  @Test
  void theWebNeedsACertificateToo() throws Exception {
    try (Caller known = callWith(authority.issue("ada", "reader"));
        Caller unknown = new Caller(node, withoutCertificate())) {
      assertThat(known.http("GET /", "db.example")).startsWith("HTTP/1.1 200");
      try {
        unknown.sendHttp("GET /", "localhost");
        unknown.expectEnd();
      } catch (SocketException | SSLException reset) {
        // The node closed before the request was sent.
      }
    }
    Puppet.await(() -> node.measure("connections_dropped") == 1);
  }

  @Test
  void aNodeRefusesCredentialsThatAreNotItsOwnOrNotPrivate() throws Exception {
    NodeConfig config = Puppet.config(2, folder);
    NodeTest.assertRefused(
        config.withCredentials(authority.issue("node-3", "node")), "needs CN=node-2, OU=node");
    NodeTest.assertRefused(
        config.withCredentials(authority.issue("node-2", "node", Duration.ofDays(-1))),
        "is not valid today");
    Path exposed = authority.issue("node-2", "node");
    Files.setPosixFilePermissions(
        exposed.resolve("key.pem"), PosixFilePermissions.fromString("rw-r--r--"));
    NodeTest.assertRefused(config.withCredentials(exposed), "chmod 600");

    Path key = exposed.resolve("key.pem");
    Files.setPosixFilePermissions(key, PosixFilePermissions.fromString("r--r-----"));
    if (Files.getOwner(key).getName().equals("root")) {
      new Puppet(config.withCredentials(exposed)).close();
      Files.setAttribute(key, "unix:uid", 65534);
    }
    NodeTest.assertRefused(config.withCredentials(exposed), "chmod 600");
  }

  private Puppet start(int id) throws Exception {
    return new Puppet(
        Puppet.config(id, folder).withCredentials(authority.issue("node-" + id, "node")));
  }

  private SSLSocket secure(Socket plain) throws Exception {
    SSLSocketFactory ada = socketsOf(authority.issue("ada", "reader"));
    plain.connect(Addresses.resolve(node.config.listen()));
    return (SSLSocket) ada.createSocket(plain, "db.example", plain.getPort(), true);
  }

  /** A socket whose output the test can take, to send it in its own way. */
  private static final class HeldSocket extends Socket {
    private final ByteArrayOutputStream kept = new ByteArrayOutputStream();
    private boolean holds;

    void hold() {
      kept.reset();
      holds = true;
    }

    byte[] release() {
      holds = false;
      return kept.toByteArray();
    }

    @Override
    public OutputStream getOutputStream() throws IOException {
      return new FilterOutputStream(super.getOutputStream()) {
        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
          (holds ? kept : out).write(bytes, offset, length);
        }
      };
    }
  }

  private Caller callWith(Path credentials) throws IOException {
    return new Caller(node, socketsOf(credentials));
  }

  private static SSLSocketFactory socketsOf(Path credentials) throws IOException {
    return Credentials.load(credentials).context().getSocketFactory();
  }

  private SocketFactory withoutCertificate() throws Exception {
    KeyStore trusted = KeyStore.getInstance("PKCS12");
    trusted.load(null, null);
    trusted.setCertificateEntry("node", Credentials.load(node.config.credentials()).certificate());
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(trusted);
    SSLContext context = SSLContext.getInstance(Credentials.PROTOCOL);
    context.init(null, trust.getTrustManagers(), null);
    return context.getSocketFactory();
  }
}
