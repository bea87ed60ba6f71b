package dev.keelson.server.node.health;

import dev.keelson.protocol.Credentials;
import dev.keelson.server.host.Gauge;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * When a certificate ends, and what to tell an operator beforehand.
 *
 * @param whose its holder, in words that follow "the certificate of"
 * @param remedy a sentence with the command that replaces it
 */
public record Expiry(String whose, Instant end, String remedy) {
  private static final Duration NOTICE = Duration.ofDays(30);
  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("uuuu-MM-dd 'at' HH:mm 'UTC'", Locale.ROOT)
          .withZone(ZoneOffset.UTC);

  /** Of the holder's own certificate. */
  public static Expiry ofHolder(Credentials credentials) {
    Credentials.Subject subject = Credentials.subjectOf(credentials.certificate());
    Instant end = endOf(credentials.certificate());
    return subject.isNode()
        ? ofNode(subject.name().replaceFirst("^node-", ""), end)
        : new Expiry(subject.name(), end, "Renew it with `keelson credentials renew FOLDER`.");
  }

  /** Of the authority that signed the holder's certificate, since others may be trusted too. */
  public static Expiry ofAuthority(Credentials credentials) {
    var issuer = credentials.chain().getLast().getIssuerX500Principal();
    Instant end =
        credentials.authorities().stream()
            .filter(authority -> authority.getSubjectX500Principal().equals(issuer))
            .map(Expiry::endOf)
            .max(Comparator.naturalOrder())
            .orElseGet(() -> endOf(credentials.authorities().getFirst()));
    return new Expiry(
        "the cluster's authority",
        end,
        "Renew it with `keelson credentials renew-authority`, and hand out the new ca.pem.");
  }

  /** Of the certificates of the nodes that have just answered, by their metrics. */
  public static List<Expiry> ofNodes(Health health, Instant now) {
    return health.nodes().stream()
        .flatMap(
            member ->
                Optional.ofNullable(member.measures().get(Gauge.CERTIFICATE_EXPIRY_SECONDS.key()))
                    .map(left -> ofNode(String.valueOf(member.node()), now.plusSeconds(left)))
                    .stream())
        .toList();
  }

  /** Negative once it has expired. */
  public long secondsLeft(Instant now) {
    return Duration.between(now, end).toSeconds();
  }

  /** Empty until 30 days before the end. */
  public Optional<String> warning(Instant now) {
    return now.isBefore(end.minus(NOTICE))
        ? Optional.empty()
        : Optional.of(
            "The certificate of %s %s on %s. %s"
                .formatted(
                    whose, now.isBefore(end) ? "expires" : "expired", TIME.format(end), remedy));
  }

  private static Expiry ofNode(String node, Instant end) {
    return new Expiry(
        "node " + node,
        end,
        "Renew it with `keelson credentials renew node-%s/credentials`.".formatted(node));
  }

  private static Instant endOf(X509Certificate certificate) {
    return certificate.getNotAfter().toInstant();
  }
}
