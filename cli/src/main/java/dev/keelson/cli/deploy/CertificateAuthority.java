package dev.keelson.cli.deploy;

import dev.keelson.protocol.Credentials;
import dev.keelson.protocol.FileFacts;
import dev.keelson.protocol.Limits;
import dev.keelson.server.node.net.Addresses;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.asn1.DERUTF8String;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;
import org.jspecify.annotations.Nullable;

/** A cluster's own certificate authority. Whoever can read its folder can become anyone. */
public final class CertificateAuthority {
  /** The authority's life, and the longest of any certificate. */
  public static final Duration LIFE = Duration.ofDays(7305);

  /** Certificates are dated back, so that a machine whose clock is slow accepts them. */
  private static final Duration CLOCK_SKEW = Duration.ofDays(1);

  private static final SecureRandom RANDOM = new SecureRandom();

  /** What a workstation may do. Each role includes those before it. */
  public enum Role {
    READER,
    WRITER,
    ADMIN
  }

  /**
   * The database that a certificate names.
   *
   * @param database 0 if that is not known
   * @param isExclusive see {@link Credentials#isExclusive}
   */
  record Scope(long database, boolean isExclusive) {
    /** It takes the place of any that the subject has. */
    private X500Name addTo(X500Name subject) {
      if (database == 0) {
        return subject;
      }
      X500NameBuilder named = new X500NameBuilder();
      Stream.of(subject.getRDNs())
          .filter(part -> !List.of(BCStyle.O, BCStyle.L).contains(part.getFirst().getType()))
          .forEach(part -> named.addMultiValuedRDN(part.getTypesAndValues()));
      named.addRDN(BCStyle.O, HexFormat.of().toHexDigits(database));
      return (isExclusive ? named.addRDN(BCStyle.L, Credentials.EXCLUSIVE) : named).build();
    }
  }

  /** A certificate with its private key. */
  public record Issued(X509Certificate authority, X509Certificate certificate, PrivateKey key) {
    /** Writes a credentials folder, which must not exist yet, and returns it. */
    public Path writeTo(Path folder) throws IOException {
      PrivateFiles.newFolder(folder);
      PrivateFiles.write(folder.resolve("ca.pem"), pem(authority));
      PrivateFiles.write(folder.resolve("cert.pem"), pem(certificate));
      PrivateFiles.write(folder.resolve("key.pem"), pem("PRIVATE KEY", key.getEncoded()));
      return folder;
    }

    /** As {@link #writeTo}, with the form that browsers import and its password. */
    public Path writeForPersonTo(Path folder) throws IOException {
      writeTo(folder);
      byte[] random = new byte[15];
      RANDOM.nextBytes(random);
      String password = Base64.getUrlEncoder().encodeToString(random);
      PrivateFiles.write(folder.resolve("browser.p12"), toPkcs12(password));
      PrivateFiles.write(folder.resolve("browser.password"), password + "\n");
      return folder;
    }

    private byte[] toPkcs12(String password) throws IOException {
      ByteArrayOutputStream bytes = new ByteArrayOutputStream();
      try {
        KeyStore store = KeyStore.getInstance("PKCS12");
        store.load(null, null);
        store.setKeyEntry(
            "keelson", key, password.toCharArray(), new Certificate[] {certificate, authority});
        store.store(bytes, password.toCharArray());
      } catch (GeneralSecurityException e) {
        throw new IOException("Cannot make the file for browsers: " + e.getMessage(), e);
      }
      return bytes.toByteArray();
    }
  }

  private final X509Certificate certificate;
  private final PrivateKey key;

  private CertificateAuthority(X509Certificate certificate, PrivateKey key) {
    this.certificate = certificate;
    this.key = key;
  }

  /** Makes a new authority in a folder that does not exist yet. */
  public static CertificateAuthority create(Path folder) throws IOException {
    KeyPair keys = newKeys();
    X500Name name =
        new X500Name("CN=Keelson authority " + HexFormat.of().toHexDigits(RANDOM.nextInt()));
    X509v3CertificateBuilder draft =
        draft(name, name, keys.getPublic(), newSerial(), LIFE)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    CertificateAuthority authority =
        new CertificateAuthority(
            sign(draft, keys.getPublic(), keys.getPublic(), keys.getPrivate()), keys.getPrivate());
    authority.writeTo(folder);
    return authority;
  }

  /** Reads the folder that {@link #create} wrote. */
  public static CertificateAuthority read(Path folder) throws IOException {
    try (Reader key = Files.newBufferedReader(folder.resolve("ca-key.pem"))) {
      if (!(new PEMParser(key).readObject() instanceof PrivateKeyInfo keyInfo)) {
        throw new IOException(folder.resolve("ca-key.pem") + " holds no private key");
      }
      return new CertificateAuthority(
          readCertificate(folder.resolve("ca.pem")),
          new JcaPEMKeyConverter()
              .setAlgorithmMapping(keyInfo.getPrivateKeyAlgorithm().getAlgorithm(), "EC")
              .getPrivateKey(keyInfo));
    }
  }

  /** The first certificate in a file. */
  public static X509Certificate readCertificate(Path file) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(in);
    } catch (GeneralSecurityException e) {
      throw new IOException(file + " holds no certificate", e);
    }
  }

  /**
   * The same name and key under a new certificate. So whoever has either certificate trusts all
   * that was issued under both.
   */
  CertificateAuthority renewed(Duration life) throws IOException {
    BigInteger serial =
        BigInteger.valueOf(RANDOM.nextInt(1, Integer.MAX_VALUE))
            .shiftLeft(Credentials.AUTHORITY_ID_BITS)
            .or(new BigInteger(Credentials.idOf(certificate), 16));
    return new CertificateAuthority(
        signAgain(certificate, nameOf(certificate), serial, life, null), key);
  }

  void replaceCertificateIn(Path folder) throws IOException {
    replace(folder.resolve("ca.pem"), certificate);
  }

  /**
   * Gives a credentials folder a new certificate for the same name, role and key, and this
   * authority's own. The key need not be there.
   *
   * @param host for a node, in place of the one that its certificate has
   * @param scope what it is to name, or null for what it has named
   */
  X509Certificate renew(Path folder, Duration life, @Nullable String host, @Nullable Scope scope)
      throws IOException {
    Path file = folder.resolve("cert.pem");
    X509Certificate old = readCertificate(file);
    if (!hasSigned(old) || old.getBasicConstraints() >= 0) {
      throw new IllegalArgumentException(
          file + " was not issued by this cluster's authority. Give its --folder.");
    }
    X509Certificate renewed =
        signAgain(
            old, scope == null ? nameOf(old) : scope.addTo(nameOf(old)), newSerial(), life, host);
    Path browser = folder.resolve("browser.p12");
    Path password = folder.resolve("browser.password");
    if (FileFacts.exists(browser) && FileFacts.exists(password)) {
      var issued = new Issued(certificate, renewed, Credentials.load(folder).key());
      PrivateFiles.replace(browser, issued.toPkcs12(Files.readString(password).strip()));
    }
    if (FileFacts.exists(folder.resolve("ca.pem"))) {
      replaceCertificateIn(folder);
    }
    replace(file, renewed);
    return renewed;
  }

  private static void replace(Path file, X509Certificate certificate) throws IOException {
    PrivateFiles.replace(file, pem(certificate).getBytes(StandardCharsets.UTF_8));
  }

  private X509Certificate signAgain(
      X509Certificate old,
      X500Name subject,
      BigInteger serial,
      Duration life,
      @Nullable String host)
      throws IOException {
    X509v3CertificateBuilder draft =
        draft(nameOf(certificate), subject, old.getPublicKey(), serial, life);
    try {
      var holder = new JcaX509CertificateHolder(old);
      for (var kind :
          List.of(
              Extension.basicConstraints,
              Extension.keyUsage,
              Extension.extendedKeyUsage,
              Extension.subjectAlternativeName)) {
        if (host != null && kind.equals(Extension.subjectAlternativeName)) {
          draft.addExtension(kind, false, namesOf(host));
        } else if (holder.getExtension(kind) != null) {
          draft.addExtension(holder.getExtension(kind));
        }
      }
    } catch (GeneralSecurityException e) {
      throw new IOException(e);
    }
    return sign(draft, old.getPublicKey(), certificate.getPublicKey(), key);
  }

  private static X500Name nameOf(X509Certificate holder) {
    return X500Name.getInstance(holder.getSubjectX500Principal().getEncoded());
  }

  private static GeneralNames namesOf(String host) {
    String named = Addresses.canonicalHost(host);
    int kind = IPAddress.isValid(named) ? GeneralName.iPAddress : GeneralName.dNSName;
    return new GeneralNames(new GeneralName(kind, named));
  }

  private static BigInteger newSerial() {
    return new BigInteger(Credentials.AUTHORITY_ID_BITS, RANDOM);
  }

  void writeTo(Path folder) throws IOException {
    PrivateFiles.newFolder(folder);
    PrivateFiles.write(folder.resolve("ca.pem"), pem(certificate));
    PrivateFiles.write(folder.resolve("ca-key.pem"), pem("PRIVATE KEY", key.getEncoded()));
  }

  boolean hasSigned(X509Certificate other) {
    try {
      other.verify(certificate.getPublicKey());
      return true;
    } catch (GeneralSecurityException foreign) {
      return false;
    }
  }

  /** The name in a node's certificate. */
  public static String nodeName(int node) {
    return "node-" + node;
  }

  /** Whether a certificate can have this name. */
  static boolean isValidName(String name) {
    return !name.isBlank()
        && name.length() <= Limits.NAME_CHARS
        && name.equals(name.strip())
        && name.chars().noneMatch(Character::isISOControl);
  }

  /** Certifies a workstation or a person. */
  Issued issue(Credentials.Subject holder, Duration life, long database) throws IOException {
    String name = holder.name();
    if (!isValidName(name)) {
      throw new IllegalArgumentException(
          "A name has 1 to %d printable characters, and no space at either end"
              .formatted(Limits.NAME_CHARS));
    } else if (name.matches("node-\\d+")) {
      throw new IllegalArgumentException("Names such as " + name + " are kept for nodes");
    } else if (name.startsWith(Credentials.KEY_PREFIX)) {
      throw new IllegalArgumentException("A name may not begin with " + Credentials.KEY_PREFIX);
    }
    KeyPair keys = newKeys();

    return finish(
        draftLeaf(
            new Scope(database, false).addTo(subject(name, holder.role())),
            keys,
            life,
            KeyPurposeId.id_kp_clientAuth),
        keys);
  }

  /** Certifies a site node, which may read the database and serve it to workstations. */
  Issued issueSite(String name, String group, long database) throws IOException {
    KeyPair keys = newKeys();
    return finish(
        draftLeaf(
            new Scope(database, false)
                .addTo(subject(name, Credentials.Subject.ofSite(name, group).role())),
            keys,
            LIFE,
            KeyPurposeId.id_kp_serverAuth,
            KeyPurposeId.id_kp_clientAuth),
        keys);
  }

  /**
   * Certifies a node. Only browsers and metrics scrapers check the host.
   *
   * @param database the only one in which it counts, or 0 if that is not known
   */
  public Issued issueNode(int node, long database, String host) throws IOException {
    return issueNode(node, new Scope(database, false), host);
  }

  Issued issueNode(int node, Scope scope, String host) throws IOException {
    KeyPair keys = newKeys();
    X509v3CertificateBuilder draft =
        draftLeaf(
                scope.addTo(subject(nodeName(node), "node")),
                keys,
                LIFE,
                KeyPurposeId.id_kp_serverAuth,
                KeyPurposeId.id_kp_clientAuth)
            .addExtension(Extension.subjectAlternativeName, false, namesOf(host));
    return finish(draft, keys);
  }

  private static X500Name subject(String name, String unit) {
    // As an encoded value, so that no character of the name is taken for syntax.
    return new X500NameBuilder()
        .addRDN(BCStyle.OU, unit)
        .addRDN(BCStyle.CN, new DERUTF8String(name))
        .build();
  }

  private X509v3CertificateBuilder draftLeaf(
      X500Name subject, KeyPair keys, Duration life, KeyPurposeId... purposes) throws IOException {
    return draft(nameOf(certificate), subject, keys.getPublic(), newSerial(), life)
        .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
        .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
        .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes));
  }

  private Issued finish(X509v3CertificateBuilder draft, KeyPair keys) throws IOException {
    return new Issued(
        certificate,
        sign(draft, keys.getPublic(), certificate.getPublicKey(), key),
        keys.getPrivate());
  }

  private static X509v3CertificateBuilder draft(
      X500Name issuer, X500Name subject, PublicKey key, BigInteger serial, Duration life) {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
        issuer, serial, Date.from(now.minus(CLOCK_SKEW)), Date.from(now.plus(life)), subject, key);
  }

  private static X509Certificate sign(
      X509v3CertificateBuilder draft, PublicKey subject, PublicKey issuer, PrivateKey issuerKey)
      throws IOException {
    try {
      JcaX509ExtensionUtils ids = new JcaX509ExtensionUtils();
      draft
          .addExtension(
              Extension.subjectKeyIdentifier, false, ids.createSubjectKeyIdentifier(subject))
          .addExtension(
              Extension.authorityKeyIdentifier, false, ids.createAuthorityKeyIdentifier(issuer));
      return new JcaX509CertificateConverter()
          .getCertificate(
              draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(issuerKey)));
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("Cannot sign a certificate: " + e.getMessage(), e);
    }
  }

  private static KeyPair newKeys() {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
      return generator.generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Every JDK has P-256", e);
    }
  }

  private static String pem(X509Certificate certificate) throws IOException {
    try {
      return pem("CERTIFICATE", certificate.getEncoded());
    } catch (GeneralSecurityException e) {
      throw new IOException(e);
    }
  }

  private static String pem(String label, byte[] der) throws IOException {
    StringWriter text = new StringWriter();
    try (PemWriter writer = new PemWriter(text)) {
      writer.writeObject(new PemObject(label, der));
    }
    return text.toString();
  }
}
