package dev.keelson.server.node;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** Issues credentials folders, also ones that a real authority would refuse to. */
public final class TestAuthority {
  private static final X500Name NAME = new X500Name("CN=Test authority");

  private final Path folder;
  private final KeyPair keys;
  private final byte[] certificate;

  public TestAuthority(Path folder) throws Exception {
    this.folder = folder;
    keys = newKeys();
    certificate = certify(NAME, keys, Duration.ofDays(1));
  }

  public Path issue(String name, String role) throws Exception {
    return issue(name, role, Duration.ofDays(1));
  }

  Path issue(String name, String role, Duration lifeLeft) throws Exception {
    Path issued = Files.createTempDirectory(folder, "credentials");
    KeyPair own = newKeys();
    X500Name subject = new X500Name("CN=" + name + ",OU=" + role);
    write(issued.resolve("ca.pem"), "CERTIFICATE", certificate);
    write(issued.resolve("cert.pem"), "CERTIFICATE", certify(subject, own, lifeLeft));
    write(issued.resolve("key.pem"), "PRIVATE KEY", own.getPrivate().getEncoded());
    return issued;
  }

  @SuppressWarnings("JavaUtilDate")
  private byte[] certify(X500Name subject, KeyPair own, Duration lifeLeft) throws Exception {
    Date from = Date.from(Instant.now().minus(Duration.ofDays(7)));
    Date to = Date.from(Instant.now().plus(lifeLeft));
    return new JcaX509v3CertificateBuilder(NAME, BigInteger.ONE, from, to, subject, own.getPublic())
        .addExtension(Extension.basicConstraints, true, new BasicConstraints(subject.equals(NAME)))
        .build(new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate()))
        .getEncoded();
  }

  private static KeyPair newKeys() throws Exception {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(256);
    return generator.generateKeyPair();
  }

  private static void write(Path file, String label, byte[] der) throws IOException {
    String text = Base64.getMimeEncoder().encodeToString(der);
    Files.writeString(
        file, "-----BEGIN %s-----\n%s\n-----END %s-----\n".formatted(label, text, label));
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
  }
}
