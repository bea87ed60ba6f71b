package dev.keelson.protocol;

import java.io.IOException;
import java.io.InputStream;
import java.math.BigInteger;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Instant;
import java.util.Base64;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.PBEParameterSpec;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;

/**
 * A folder with {@code ca.pem}, {@code cert.pem} and {@code key.pem} (PKCS#8), for a node or a
 * workstation. Only the cluster's own authority is trusted. Host names play no part: a
 * certificate's subject, {@code CN=name, OU=role}, says who holds it. It also has {@code
 * O=database}, in hexadecimal, unless a release before 0.7.0 issued it, or for a node before 0.6.0.
 * A node's has {@code L=exclusive} if all nodes of that database have such a certificate.
 */
public final class Credentials {
  /** The one protocol that either side enables. */
  public static final String PROTOCOL = "TLSv1.3";

  /**
   * An optional file with the nodes that were revoked when the folder was made, one a line. Its
   * first line may name their authority, since another's credentials may be copied over these.
   */
  public static final String REVOKED_FILE = "revoked-nodes";

  /** A renewal keeps this many low bits of the serial number of an authority's certificate. */
  public static final int AUTHORITY_ID_BITS = 127;

  /** See {@link #isExclusive}. */
  public static final String EXCLUSIVE = "exclusive";

  /** Stands for another database that a node's certificate does not name. */
  public static final long UNNAMED_DATABASE = -1;

  private static final String AUTHORITY = "authority ";

  private static final Pattern KEY =
      Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]+)-----END PRIVATE KEY-----");

  /** Begins the name under which one key is revoked. */
  public static final String KEY_PREFIX = "key:";

  /**
   * Who holds a certificate.
   *
   * @param role reader, writer, admin, node or site; or for those who are restricted to a group's
   *     areas, {@code group:NAME} or {@code site:NAME}, which earlier releases refuse
   */
  public record Subject(String name, String role) {
    /** The group that it is restricted to, or empty. */
    public String group() {
      String group = role.substring(role.indexOf(':') + 1);
      return role.matches("(group|site):.*") && Areas.isValidName(group) ? group : "";
    }

    /** Its role without the group. */
    public String kind() {
      return group().isEmpty() ? role : role.substring(0, role.indexOf(':'));
    }

    public boolean isSite(String site) {
      return name.equals(site) && kind().equals("site");
    }

    public boolean isNode() {
      return role.equals("node");
    }

    /** The subject of a node's certificate. */
    public static Subject ofNode(int node) {
      return new Subject("node-" + node, "node");
    }

    /** The subject of a site node's certificate. */
    public static Subject ofSite(String name, String group) {
      return new Subject(name, group.isEmpty() ? "site" : "site:" + group);
    }

    public static Subject ofMember(String name, String group) {
      return new Subject(name, "group:" + group);
    }
  }

  private final SSLContext context;
  private final List<X509Certificate> authorities;
  private final List<X509Certificate> chain;
  private final PrivateKey key;
  private final List<String> revokedNames;

  private Credentials(
      SSLContext context,
      X509Certificate[] authorities,
      X509Certificate[] chain,
      PrivateKey key,
      List<String> revokedNames) {
    this.revokedNames = revokedNames;
    this.context = context;
    this.authorities = List.of(authorities);
    this.chain = List.of(chain);
    this.key = key;
  }

  /** Reads a folder, or says which of its files is missing or unusable. */
  public static Credentials load(Path folder) throws IOException {
    X509Certificate[] authorities = certificates(folder.resolve("ca.pem"));
    X509Certificate[] chain = certificates(folder.resolve("cert.pem"));
    PrivateKey key = key(folder.resolve("key.pem"), chain[0].getPublicKey().getAlgorithm());
    try {
      if (!belongTogether(key, chain[0])) {
        throw new IOException(folder.resolve("key.pem") + " is not the key that cert.pem needs");
      }
      char[] noPassword = {};
      KeyStore own = emptyStore();
      // The store never leaves memory, and its usual 10,000 rounds would only slow every start.
      var oneRound = new PBEParameterSpec(new byte[16], 1, new IvParameterSpec(new byte[16]));
      own.setEntry(
          "own",
          new KeyStore.PrivateKeyEntry(key, chain),
          new KeyStore.PasswordProtection(noPassword, "PBEWithHmacSHA256AndAES_128", oneRound));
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
      return new Credentials(context, authorities, chain, key, revokedIn(folder, authorities[0]));
    } catch (GeneralSecurityException e) {
      throw new IOException("The credentials in " + folder + " are unusable: " + e.getMessage(), e);
    }
  }

  private static List<String> revokedIn(Path folder, X509Certificate authority) throws IOException {
    Path file = folder.resolve(REVOKED_FILE);
    List<String> lines =
        FileFacts.exists(file)
            ? Files.readString(file).replace("\uFEFF", "").lines().toList()
            : List.of();
    if (lines.isEmpty() || !lines.getFirst().startsWith(AUTHORITY)) {
      return lines;
    }
    return lines.getFirst().equals(headingOf(authority))
        ? lines.subList(1, lines.size())
        : List.of();
  }

  private static String headingOf(X509Certificate authority) {
    return AUTHORITY + idOf(authority);
  }

  /** What names an authority in files, through all renewals of its certificate. */
  public static String idOf(X509Certificate authority) {
    return authority.getSerialNumber().mod(BigInteger.TWO.pow(AUTHORITY_ID_BITS)).toString(16);
  }

  /** What {@link #REVOKED_FILE} holds beside these credentials if those nodes are revoked. */
  public String revokedFileFor(List<String> nodes) {
    StringBuilder text = new StringBuilder(headingOf(authorities.getFirst())).append('\n');
    nodes.forEach(node -> text.append(node).append('\n'));
    return text.toString();
  }

  /** Makes sockets and engines. Enable only {@link #PROTOCOL} on them. */
  public SSLContext context() {
    return context;
  }

  /** A key that root has mounted can reach an ordinary user's node only through its group. */
  public static void checkKeyIsPrivate(Path folder) throws IOException {
    Path key = folder.resolve("key.pem");
    if (key.getFileSystem().supportedFileAttributeViews().contains("posix")) {
      Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(key);
      if (permissions.contains(PosixFilePermission.OTHERS_READ)
          || (permissions.contains(PosixFilePermission.GROUP_READ)
              && !Files.getOwner(key).getName().equals("root"))) {
        throw new IOException(
            key
                + " can be read by other users. Run chmod 600 on it, or if root owns it, give it"
                + " the node's group and mode 440");
      }
    }
  }

  /** Starts TLS on a connected socket, as the caller, and checks that a node is at its far end. */
  public SSLSocket secure(Socket socket) throws IOException {
    SSLSocket secure = shakeHands(socket);
    if (!peerOf(secure.getSession()).isNode()) {
      throw new SSLPeerUnverifiedException("its certificate is not a node's");
    }
    return secure;
  }

  /** Like {@link #secure}, and checks that this site node is at the far end. */
  public SSLSocket secureToSite(Socket socket, String name) throws IOException {
    SSLSocket secure = shakeHands(socket);
    if (!peerOf(secure.getSession()).isSite(name)) {
      throw new SSLPeerUnverifiedException("its certificate is not that of " + name);
    }
    return secure;
  }

  private SSLSocket shakeHands(Socket socket) throws IOException {
    String host = socket.getInetAddress().getHostAddress();
    SSLSocket secure =
        (SSLSocket) context.getSocketFactory().createSocket(socket, host, socket.getPort(), true);
    secure.setEnabledProtocols(new String[] {PROTOCOL});
    secure.startHandshake();
    return secure;
  }

  /** The holder's own certificate. */
  public X509Certificate certificate() {
    return chain.getFirst();
  }

  public List<X509Certificate> chain() {
    return chain;
  }

  public List<X509Certificate> authorities() {
    return authorities;
  }

  public List<String> revokedNames() {
    return revokedNames;
  }

  public PrivateKey key() {
    return key;
  }

  /** Why the certificate is not valid at this time, if it is not. */
  public static Optional<String> invalidity(X509Certificate certificate, Instant now) {
    Instant from = certificate.getNotBefore().toInstant();
    Instant until = certificate.getNotAfter().toInstant();
    String whose = "the certificate of " + subjectOf(certificate).name();
    if (!now.isBefore(until)) {
      return Optional.of(whose + " expired at " + until);
    }
    return now.isBefore(from)
        ? Optional.of(whose + " is not valid before " + from)
        : Optional.empty();
  }

  /** Who is at the other end of a finished handshake. */
  public static Subject peerOf(SSLSession session) throws SSLPeerUnverifiedException {
    return subjectOf((X509Certificate) session.getPeerCertificates()[0]);
  }

  /** The certificate's name and role. A part that is missing or repeated is empty. */
  public static Subject subjectOf(X509Certificate certificate) {
    List<Rdn> parts = partsOf(certificate);
    return new Subject(only(parts, "CN"), only(parts, "OU"));
  }

  /**
   * Whether the other end is a node whose certificate names another database than this. Clusters
   * that share an authority may have given out the same node numbers.
   *
   * @param isExclusive whether a certificate that names none is another database's too
   * @return that database, {@link #UNNAMED_DATABASE}, or 0
   */
  public static long otherDatabaseOf(SSLSession session, long database, boolean isExclusive)
      throws SSLPeerUnverifiedException {
    if (database == 0 || !peerOf(session).isNode()) {
      return 0;
    }
    long theirs = databaseOf((X509Certificate) session.getPeerCertificates()[0]);
    if (theirs == 0) {
      return isExclusive ? UNNAMED_DATABASE : 0;
    }
    return theirs == database ? 0 : theirs;
  }

  /** Names a certificate's key, through all its renewals: the start of that key's SHA-256. */
  public static String keyNameOf(X509Certificate certificate) {
    try {
      byte[] hash =
          MessageDigest.getInstance("SHA-256").digest(certificate.getPublicKey().getEncoded());
      return KEY_PREFIX + HexFormat.of().formatHex(hash, 0, Long.BYTES);
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("Every Java runtime has SHA-256", e);
    }
  }

  /** The database that a certificate was issued for, or 0 if it names none. */
  public static long databaseOf(X509Certificate certificate) {
    String named = only(partsOf(certificate), "O");
    return named.matches("\\p{XDigit}{16}") ? HexFormat.fromHexDigitsToLong(named) : 0;
  }

  /** Whether a node's certificate says that those of all its peers name their database. */
  public static boolean isExclusive(X509Certificate certificate) {
    return only(partsOf(certificate), "L").equals(EXCLUSIVE);
  }

  private static List<Rdn> partsOf(X509Certificate certificate) {
    try {
      return new LdapName(certificate.getSubjectX500Principal().getName()).getRdns();
    } catch (InvalidNameException e) {
      return List.of();
    }
  }

  private static boolean belongTogether(PrivateKey key, X509Certificate certificate)
      throws GeneralSecurityException {
    Signature signature =
        Signature.getInstance(
            switch (key.getAlgorithm()) {
              case "EC" -> "SHA256withECDSA";
              case "RSA" -> "SHA256withRSA";
              default -> key.getAlgorithm();
            });
    signature.initSign(key);
    byte[] signed = signature.sign();
    signature.initVerify(certificate.getPublicKey());
    return signature.verify(signed);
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
    } catch (NoSuchAlgorithmException e) {
      throw new IOException(
          "This Java runtime cannot use %s keys such as %s. On Java 21, link the module jdk.crypto.ec"
              .formatted(algorithm, file),
          e);
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new IOException(file + " is not the " + algorithm + " key that cert.pem needs", e);
    }
  }

  private static Path existing(Path file) throws IOException {
    if (!FileFacts.isReadable(file)) {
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
