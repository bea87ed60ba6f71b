package dev.keelson.server.node.net;

import dev.keelson.protocol.Credentials;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Renewable;
import dev.keelson.server.node.loop.Background;
import dev.keelson.server.wire.Principal;
import io.netty.channel.Channel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AttributeKey;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** Mutual TLS 1.3 with a node's credentials, and what a certificate entitles its holder to. */
public final class Tls {
  /** The server name that a node asks for when it calls another. See {@link HandshakeTriage}. */
  static final String PEER_SERVER_NAME = "peer.keelson.invalid";

  private static final AttributeKey<X509Certificate> OWN_CERTIFICATE =
      AttributeKey.valueOf("keelson.certificate");

  /** By a certificate's OU. A node could do anything as a peer, so as a client it is an admin. */
  private static final Map<String, Principal.Role> ROLES =
      Map.of(
          "reader",
          Principal.Role.READER,
          "site",
          Principal.Role.READER,
          "writer",
          Principal.Role.WRITER,
          "group",
          Principal.Role.WRITER,
          "admin",
          Principal.Role.ADMIN,
          "node",
          Principal.Role.ADMIN);

  private record Contexts(Credentials credentials, SslContext answering, SslContext dialing) {}

  private final Renewable<Contexts> contexts;

  private Tls(Renewable<Contexts> contexts) {
    this.contexts = contexts;
  }

  /**
   * Loads a folder, and checks that it holds this node's valid certificate and a private key. If
   * its files are renewed, later connections use the new ones.
   */
  public static Tls load(Path folder, int node) throws IOException {
    return new Tls(new Renewable<>(folder, _ -> contextsOf(folder, node)));
  }

  /** Loads the libraries that {@link #load} and the first handshake need. */
  public static List<Object> preload() {
    return List.of(SSLSocketFactory.getDefault(), SslContext.defaultServerProvider());
  }

  private static Contexts contextsOf(Path folder, int node) throws IOException {
    Credentials credentials = Credentials.load(folder);
    Credentials.checkKeyIsPrivate(folder);
    Credentials.Subject subject = Credentials.subjectOf(credentials.certificate());
    Path file = folder.resolve("cert.pem");
    if (!isNode(subject, node)) {
      throw new IOException(
          "%s is for CN=%s, OU=%s, but this node needs CN=node-%s, OU=node"
              .formatted(file, subject.name(), subject.role(), node));
    }
    Optional<String> invalidity = Credentials.invalidity(credentials.certificate(), Instant.now());
    if (invalidity.isPresent()) {
      throw new IOException(file + " is not valid today: " + invalidity.get());
    }
    PrivateKey key = credentials.key();
    return new Contexts(
        credentials,
        build(SslContextBuilder.forServer(key, credentials.chain()), credentials),
        build(SslContextBuilder.forClient().keyManager(key, credentials.chain()), credentials));
  }

  /** The newest usable ones. This reads their files. */
  public Credentials credentials() {
    return contexts.get().credentials();
  }

  SslHandler handler(Channel channel, boolean isDialing) {
    Contexts current = contexts.get();
    channel.attr(OWN_CERTIFICATE).set(current.credentials().certificate());
    if (!isDialing) {
      return current.answering().newHandler(channel.alloc());
    }
    SslHandler handler = current.dialing().newHandler(channel.alloc());
    SSLParameters parameters = handler.engine().getSSLParameters();
    parameters.setServerNames(List.of(new SNIHostName(PEER_SERVER_NAME)));
    handler.engine().setSSLParameters(parameters);
    return handler;
  }

  /**
   * Says why, on the channel's thread, once either side's certificate has expired. That may be at
   * once, since a resumed TLS session is not checked again.
   */
  static void onExpiry(Channel channel, Consumer<String> end) {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    if (tls == null) {
      return;
    }
    try {
      X509Certificate own = channel.attr(OWN_CERTIFICATE).get();
      var other = (X509Certificate) tls.engine().getSession().getPeerCertificates()[0];
      X509Certificate first =
          own.getNotAfter().toInstant().isBefore(other.getNotAfter().toInstant()) ? own : other;
      Instant expiry = first.getNotAfter().toInstant();
      Runnable expire = () -> end.accept(Credentials.invalidity(first, expiry).orElseThrow());
      long millis = Duration.between(Instant.now(), expiry).toMillis();
      if (millis < 0) {
        expire.run();
      } else {
        Future<?> timer =
            Background.schedule(channel.eventLoop(), Duration.ofMillis(millis + 1), expire);
        Background.whenDone(channel.closeFuture(), () -> timer.cancel(false));
      }
    } catch (SSLPeerUnverifiedException e) {
      end.accept(String.valueOf(e.getMessage()));
    }
  }

  /** Whose certificate the other side has shown, or null on a connection without TLS. */
  static Credentials.@Nullable Subject subjectOf(Channel channel)
      throws SSLPeerUnverifiedException {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    return tls == null ? null : Credentials.peerOf(tls.engine().getSession());
  }

  /** See {@link Credentials#otherDatabaseOf}. */
  static long otherDatabaseOf(Channel channel, long database) throws SSLPeerUnverifiedException {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    return tls == null
        ? 0
        : Credentials.otherDatabaseOf(
            tls.engine().getSession(),
            database,
            Credentials.isExclusive(channel.attr(OWN_CERTIFICATE).get()));
  }

  static boolean isNode(Credentials.Subject subject, int node) {
    return subject.equals(Credentials.Subject.ofNode(node));
  }

  /** Why the other side's certificate, though trusted, entitles it to nothing. Otherwise null. */
  static @Nullable String denialOf(Channel channel) throws SSLPeerUnverifiedException {
    if (!(subjectOf(channel) instanceof Credentials.Subject subject)) {
      return null;
    } else if (!ROLES.containsKey(subject.kind()) || subject.role().equals("group")) {
      return "the certificate has no role: its subject needs OU=reader, OU=writer, OU=admin or OU=group:NAME";
    } else if (subject.name().isEmpty() || subject.name().length() > Limits.NAME_CHARS) {
      return "the certificate has no usable name: its subject needs a CN of 1 to %s characters"
          .formatted(Limits.NAME_CHARS);
    }
    return null;
  }

  /** For a certificate that has no {@link #denialOf denial}. */
  static Principal principalOf(Channel channel, Credentials.Subject subject, long database)
      throws SSLPeerUnverifiedException {
    Principal.Role role = Objects.requireNonNull(ROLES.get(subject.kind()));
    SSLSession session = channel.pipeline().get(SslHandler.class).engine().getSession();
    var certificate = (X509Certificate) session.getPeerCertificates()[0];
    long named = Credentials.databaseOf(certificate);
    return new Principal(
        subject.name(),
        role,
        subject.kind().equals("site"),
        otherDatabaseOf(channel, database),
        named != 0 && named == database,
        isWithinMachine(channel.remoteAddress(), channel.localAddress()),
        subject.group(),
        Credentials.keyNameOf(certificate));
  }

  /** A machine that calls one of its own addresses does so from that address. */
  static boolean isWithinMachine(SocketAddress remote, SocketAddress local) {
    return remote instanceof InetSocketAddress from
        && local instanceof InetSocketAddress to
        && (from.getAddress().isLoopbackAddress() || from.getAddress().equals(to.getAddress()));
  }

  /** Uses BoringSSL where its library loads, and the JDK's TLS elsewhere. */
  private static SslContext build(SslContextBuilder builder, Credentials credentials)
      throws IOException {
    return builder
        .trustManager(credentials.authorities())
        .clientAuth(ClientAuth.REQUIRE)
        .protocols(Credentials.PROTOCOL)
        .endpointIdentificationAlgorithm(null) // The subject says who a node is, not its host.
        .build();
  }
}
