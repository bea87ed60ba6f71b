package dev.keelson.server.node.net;

import dev.keelson.protocol.Credentials;
import dev.keelson.protocol.Limits;
import dev.keelson.server.wire.Principal;
import io.netty.channel.Channel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.security.cert.CertificateException;
import java.util.Set;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/** Mutual TLS 1.3 with a node's credentials, and what a certificate entitles its holder to. */
public final class Tls {
  private final SslContext answering;
  private final SslContext dialing;

  private Tls(Path folder) throws IOException {
    File certificate = folder.resolve("cert.pem").toFile();
    File key = folder.resolve("key.pem").toFile();
    answering = build(SslContextBuilder.forServer(certificate, key), folder);
    dialing = build(SslContextBuilder.forClient().keyManager(certificate, key), folder);
  }

  /** Loads a folder, and checks that it holds this node's valid certificate and a private key. */
  public static Tls load(Path folder, int node) throws IOException {
    Credentials credentials = Credentials.load(folder);
    checkPrivate(folder.resolve("key.pem"));
    Credentials.Subject subject = Credentials.subjectOf(credentials.certificate());
    Path file = folder.resolve("cert.pem");
    if (!isNode(subject, node)) {
      throw new IOException(
          "%s is for CN=%s, OU=%s, but this node needs CN=node-%s, OU=node"
              .formatted(file, subject.name(), subject.role(), node));
    }
    try {
      credentials.certificate().checkValidity();
    } catch (CertificateException e) {
      throw new IOException(file + " is not valid today: " + e.getMessage(), e);
    }
    return new Tls(folder);
  }

  SslHandler handler(Channel channel, boolean isDialing) {
    return (isDialing ? dialing : answering).newHandler(channel.alloc());
  }

  /** Whose certificate the other side has shown, or null on a connection without TLS. */
  static Credentials.@Nullable Subject subjectOf(Channel channel)
      throws SSLPeerUnverifiedException {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    return tls == null ? null : Credentials.peerOf(tls.engine().getSession());
  }

  static boolean isNode(Credentials.Subject subject, int node) {
    return subject.isNode() && subject.name().equals("node-" + node);
  }

  /** A node could do anything as a peer, so as a client it is an admin. */
  static Principal principalOf(Credentials.Subject subject) throws SSLPeerUnverifiedException {
    Principal.Role role =
        switch (subject.role()) {
          case "reader" -> Principal.Role.READER;
          case "writer" -> Principal.Role.WRITER;
          case "admin", "node" -> Principal.Role.ADMIN;
          default -> throw new SSLPeerUnverifiedException("the certificate has no known role");
        };
    if (subject.name().isEmpty() || subject.name().length() > Limits.NAME_CHARS) {
      throw new SSLPeerUnverifiedException("the certificate has no usable name");
    }
    return new Principal(subject.name(), role);
  }

  /** Uses BoringSSL where its library loads, and the JDK's TLS elsewhere. */
  private static SslContext build(SslContextBuilder builder, Path folder) throws IOException {
    return builder
        .trustManager(folder.resolve("ca.pem").toFile())
        .clientAuth(ClientAuth.REQUIRE)
        .protocols(Credentials.PROTOCOL)
        .endpointIdentificationAlgorithm(null) // The subject says who a node is, not its host.
        .build();
  }

  private static void checkPrivate(Path key) throws IOException {
    if (key.getFileSystem().supportedFileAttributeViews().contains("posix")) {
      Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(key);
      if (permissions.contains(PosixFilePermission.GROUP_READ)
          || permissions.contains(PosixFilePermission.OTHERS_READ)) {
        throw new IOException(key + " can be read by other users. Run chmod 600 on it");
      }
    }
  }
}
