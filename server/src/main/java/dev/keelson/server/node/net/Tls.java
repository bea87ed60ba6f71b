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
import java.nio.file.Path;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** Mutual TLS 1.3 with a node's credentials, and what a certificate entitles its holder to. */
public final class Tls {
  /** The server name that a node asks for when it calls another. See {@link HandshakeTriage}. */
  static final String PEER_SERVER_NAME = "peer.keelson.invalid";

  private static final AttributeKey<X509Certificate> OWN_CERTIFICATE =
      AttributeKey.valueOf("keelson.certificate");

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

  /** A node could do anything as a peer, so as a client it is an admin. */
  static Principal principalOf(Credentials.Subject subject, long otherDatabase)
      throws SSLPeerUnverifiedException {
    Principal.Role role =
        switch (subject.role()) {
          case "reader", "site" -> Principal.Role.READER;
          case "writer" -> Principal.Role.WRITER;
          case "admin", "node" -> Principal.Role.ADMIN;
          default -> throw new SSLPeerUnverifiedException("the certificate has no known role");
        };
    if (subject.name().isEmpty() || subject.name().length() > Limits.NAME_CHARS) {
      throw new SSLPeerUnverifiedException("the certificate has no usable name");
    }
    return new Principal(subject.name(), role, subject.role().equals("site"), otherDatabase);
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
