package dev.keelson.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Credentials;
import dev.keelson.protocol.NodeStatus.Measure;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateWatchTest {
  private final List<String> log = new ArrayList<>();
  private Instant now = Instant.EPOCH;

  @Test
  void warnsDailyFromThirtyDaysBeforeUntilRenewal(@TempDir Path folder) throws Exception {
    TestAuthority authority = new TestAuthority(folder);
    var held =
        new AtomicReference<>(
            Credentials.load(authority.issue("node-2", "node", Duration.ofDays(-5))));
    Instant end = held.get().certificate().getNotAfter().toInstant();
    Instant authorityEnd = held.get().authorities().getFirst().getNotAfter().toInstant();
    CertificateWatch watch = new CertificateWatch(held::get, () -> now, log::add);

    Instant notice = end.minus(Duration.ofDays(30));
    assertThat(warningsAt(notice.minusSeconds(1), watch)).isEmpty();
    assertThat(warningsAt(notice, watch))
        .singleElement()
        .asString()
        .contains("node 2 expires on " + end.atZone(ZoneOffset.UTC).toLocalDate())
        .contains("`keelson credentials renew node-2/credentials`");
    assertThat(watch.gauges())
        .containsExactly(
            new Measure("certificate_expiry_seconds", 30 * 86_400),
            new Measure(
                "authority_expiry_seconds", Duration.between(now, authorityEnd).toSeconds()));
    assertThat(warningsAt(notice.plusSeconds(86_399), watch)).isEmpty();
    assertThat(warningsAt(notice.plusSeconds(86_400), watch)).hasSize(1);
    assertThat(warningsAt(end.plusSeconds(7), watch))
        .hasSize(2)
        .first()
        .asString()
        .contains("expired");
    assertThat(watch.gauges().getFirst().value()).isEqualTo(-7);

    held.set(Credentials.load(authority.issue("node-2", "node", Duration.ofDays(90))));
    assertThat(warningsAt(end.plus(Duration.ofDays(2)), watch))
        .singleElement()
        .asString()
        .contains("the cluster's authority expires on", "`keelson credentials renew-authority`");
    assertThat(watch.gauges().getFirst().value()).isGreaterThan(90 * 86_400);
  }

  private List<String> warningsAt(Instant time, CertificateWatch watch) {
    now = time;
    log.clear();
    watch.check();
    return log;
  }
}
