package dev.keelson.server.node;

import dev.keelson.protocol.Credentials;
import dev.keelson.protocol.NodeStatus.Measure;
import dev.keelson.server.host.Gauge;
import dev.keelson.server.node.health.Expiry;
import dev.keelson.server.node.loop.AgentRunner;
import dev.keelson.server.node.loop.Background;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Measures how long a node's certificate and its authority's have left, and warns once a day. */
final class CertificateWatch {
  private static final Duration QUIET = Duration.ofDays(1);

  private static final Duration PERIOD = Duration.ofMinutes(1);

  private final Supplier<Credentials> credentials;
  private final InstantSource clock;
  private final Consumer<String> warn;
  private volatile Credentials current;

  private Instant warned = Instant.EPOCH;

  CertificateWatch(Supplier<Credentials> credentials, InstantSource clock, Consumer<String> warn) {
    this.credentials = credentials;
    this.clock = clock;
    this.warn = warn;
    current = credentials.get();
  }

  /** Checks now, and then for as long as the runner runs, which must not wait for the files. */
  void start(AgentRunner runner) {
    check();
    runner.every(PERIOD, () -> Background.start(this::check));
  }

  synchronized void check() {
    current = credentials.get();
    Instant now = clock.instant();
    List<String> warnings =
        Stream.of(Expiry.ofHolder(current), Expiry.ofAuthority(current))
            .flatMap(expiry -> expiry.warning(now).stream())
            .toList();
    if (!warnings.isEmpty() && Duration.between(warned, now).abs().compareTo(QUIET) >= 0) {
      warned = now;
      warnings.forEach(warn);
    }
  }

  boolean namesNoDatabase() {
    return Credentials.databaseOf(current.certificate()) == 0;
  }

  List<Measure> gauges() {
    Instant now = clock.instant();
    return List.of(
        Gauge.CERTIFICATE_EXPIRY_SECONDS.of(Expiry.ofHolder(current).secondsLeft(now)),
        Gauge.AUTHORITY_EXPIRY_SECONDS.of(Expiry.ofAuthority(current).secondsLeft(now)));
  }
}
