package dev.keelson.protocol;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.Collection;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.TrustManagerFactory;

/**
 * A folder with {@code ca.pem}, {@code cert.pem} and {@code key.pem} (PKCS#8), for a node or a
 * workstation. Only the cluster's own authority is trusted. Host names play no part: a
 * certificate's subject, {@code CN=name, OU=role}, says who holds it.
 */
public final class Credentials {
  /** The one protocol that either side enables. */
  public static final String PROTOCOL = "TLSv1.3";

  private static final Pattern KEY =
      Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]+)-----END PRIVATE KEY-----");

  /** Who holds a certificate. The role is reader, writer, admin or node. */
  public record Subject(String name, String role) {
    public boolean isNode() {
      return role.equals("node");
    }
  }

  private final SSLContext context;
  private final X509Certificate certificate;

  private Credentials(SSLContext context, X509Certificate certificate) {
    this.context = context;
    this.certificate = certificate;
  }

  /** Reads a folder, or says which of its files is missing or unusable. */
  public static Credentials load(Path folder) throws IOException {
    X509Certificate[] authorities = certificates(folder.resolve("ca.pem"));
    X509Certificate[] chain = certificates(folder.resolve("cert.pem"));
    PrivateKey key = key(folder.resolve("key.pem"), chain[0].getPublicKey().getAlgorithm());
    try {
      char[] noPassword = {};
      KeyStore own = emptyStore();
      own.setKeyEntry("own", key, noPassword, chain);
      KeyManagerFactory keys = KeyManagerFactory.getInstance("SunX509");
      keys.init(own, noPassword);

      KeyStore trusted = emptyStore();
      for (int i = 0; i < authorities.length; i++) {
        trusted.setCertificateEntry("ca" + i, authorities[i]);
      }
      TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
      trust.init(trusted);

      SSLContext context = SSLContext.getInstance(PROTOCOL);
      context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
      return new Credentials(context, chain[0]);
    } catch (GeneralSecurityException e) {
      throw new IOException("The credentials in " + folder + " are unusable: " + e.getMessage(), e);
    }
  }

  /** Makes sockets and engines. Enable only {@link #PROTOCOL} on them. */
  public SSLContext context() {
    return context;
  }

  /** The holder's own certificate. */
  public X509Certificate certificate() {
    return certificate;
  }

  /** Who is at the other end of a finished handshake. */
  public static Subject peerOf(SSLSession session) throws SSLPeerUnverifiedException {
    return subjectOf((X509Certificate) session.getPeerCertificates()[0]);
  }

  /** The certificate's name and role. A part that is missing or repeated is empty. */
  public static Subject subjectOf(X509Certificate certificate) {
    try {
      List<Rdn> parts = new LdapName(certificate.getSubjectX500Principal().getName()).getRdns();
      return new Subject(only(parts, "CN"), only(parts, "OU"));
    } catch (InvalidNameException e) {
      return new Subject("", "");
    }
  }

  private static String only(List<Rdn> parts, String type) {
    List<Rdn> found = parts.stream().filter(part -> part.getType().equals(type)).toList();
    return found.size() == 1 && found.getFirst().getValue() instanceof String text ? text : "";
  }

  private static X509Certificate[] certificates(Path file) throws IOException {
    try (InputStream in = Files.newInputStream(existing(file))) {
      Collection<? extends Certificate> found =
          CertificateFactory.getInstance("X.509").generateCertificates(in);
      if (found.isEmpty()) {
        throw new IOException(file + " holds no certificate");
      }
      return found.toArray(X509Certificate[]::new);
    } catch (GeneralSecurityException e) {
      throw new IOException(file + " is not a PEM certificate", e);
    }
  }

  private static PrivateKey key(Path file, String algorithm) throws IOException {
    Matcher pem = KEY.matcher(Files.readString(existing(file), StandardCharsets.ISO_8859_1));
    if (!pem.find()) {
      throw new IOException(file + " holds no unencrypted PKCS#8 key");
    }
    try {
      byte[] encoded = Base64.getMimeDecoder().decode(pem.group(1));
      return KeyFactory.getInstance(algorithm).generatePrivate(new PKCS8EncodedKeySpec(encoded));
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new IOException(file + " is not the " + algorithm + " key that cert.pem needs", e);
    }
  }

  private static Path existing(Path file) throws IOException {
    if (!Files.isReadable(file)) {
      throw new IOException(file + " is missing or cannot be read");
    }
    return file;
  }

  private static KeyStore emptyStore() throws GeneralSecurityException, IOException {
    KeyStore store = KeyStore.getInstance("PKCS12");
    store.load(null, null);
    return store;
  }
}
