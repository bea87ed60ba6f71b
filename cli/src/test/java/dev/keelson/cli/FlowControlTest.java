package dev.keelson.cli;

import static dev.keelson.cli.Clusters.small;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cli.local.LocalCluster;
import dev.keelson.client.ClientStats;
import dev.keelson.client.Database;
import dev.keelson.protocol.NodeStatus;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Large and slow transfers through real clients and a real node. Nothing may be sent twice. */
@Timeout(180)
class FlowControlTest {
  private static final int MB = 1 << 20;

  @TempDir Path scratch;
  private final List<AutoCloseable> opened = new ArrayList<>();
  private LocalCluster cluster;

  @AfterEach
  void stop() throws Exception {
    for (AutoCloseable each : opened.reversed()) {
      each.close();
    }
  }

  @ParameterizedTest
  @CsvSource({"8, 16", "40, 4"})
  void threadsThatEachReadALargeObjectGetItOnce(int threads, int megabytes) throws Exception {
    start(small(1));
    long[] ids = create(threads, megabytes * MB);
    Database reader = connect();

    inParallel(
        threads,
        i -> {
          byte[] value = reader.read(view -> view.get(ids[i]));
          assertThat(Arrays.equals(value, value(i, megabytes * MB))).isTrue();
        });

    assertThat(measure("connections_dropped")).isZero();
    assertThat(reader.stats().bytesReceived()).isLessThan((threads + 1L) * megabytes * MB);
  }

  @Test
  void clientsThatDoNotReadTheirAnswersGiveWayToOneThatDoes() throws Exception {
    start(small(1));
    long id = create(1, 16 * MB)[0];
    // Three such answers take all the credit of a node with this heap.
    for (int i = 0; i < 3; i++) {
      DeafClient deaf = keep(new DeafClient(cluster.address(1), id));
      deaf.fetch(1);
      deaf.awaitAnswer();
      deaf.fetch(19);
    }
    assertThat(measure("connections_dropped")).as("while nobody else waits").isZero();
    keep(new DeafClient(cluster.address(1), id)).fetch(1);

    assertThat(connect().<Integer>read(view -> view.get(id).length)).isEqualTo(16 * MB);

    assertThat(measure("client_backlog_bytes")).isLessThan(50 * MB);
    assertThat(measure("sessions_lapsed")).isZero();
    assertThat(cluster.logFile(1)).content().contains("too slow to use it");
  }

  @Test
  void moreBulkCommitsThanANodeHasRoomForAreEachSentOnce() throws Exception {
    start(small(1));
    List<Database> writers = Stream.generate(this::connect).limit(6).toList();
    byte[] value = value(1, MB);

    inParallel(
        writers.size(),
        i -> writers.get(i).write(tx -> IntStream.range(0, 48).forEach(_ -> tx.create(value))));

    assertThat(measure("refusals")).isZero();
    assertThat(writers).allMatch(writer -> writer.stats().bytesSent() < 49 * MB);
  }

  /** With TLS, one record takes longer than a client waits for a silent gateway. */
  @ParameterizedTest
  @CsvSource({"false, 40000, 100000", "true, 12000, 35000"})
  void aSlowLinkIsNotTakenForASilentOne(boolean tls, int bytesPerSecond, int size) {
    List<SlowLink> links = new ArrayList<>();
    start(
        small(1)
            .withTls(tls)
            .withAdvertise(
                node -> {
                  links.add(keep(new SlowLink(node)));
                  return links.getLast().address();
                }));
    long id = create(1, size)[0];
    Database db = connect();
    db.write(tx -> tx.create(new byte[1]));
    ClientStats before = db.stats();
    links.forEach(link -> link.limitTo(bytesPerSecond));

    assertThat(db.<byte[]>read(view -> view.get(id))).isEqualTo(value(0, size));
    db.write(tx -> tx.create(value(1, size)));

    assertThat(db.stats().reconnects()).isEqualTo(before.reconnects());
    assertThat(db.stats().bytesSent() - before.bytesSent()).isLessThan(2L * size);
  }

  private void start(LocalCluster.Spec spec) {
    cluster = keep(Clusters.started(scratch.resolve("cluster"), spec));
  }

  private <T extends AutoCloseable> T keep(T closeable) {
    opened.add(closeable);
    return closeable;
  }

  private Database connect() {
    return keep(
        Database.connect(
            cluster.clientOptions().withCacheBytes(MB).withTimeout(Duration.ofMinutes(2))));
  }

  private long[] create(int count, int size) {
    Database db = connect();
    return IntStream.range(0, count)
        .mapToLong(i -> db.update(tx -> tx.createApart(value(i, size))))
        .toArray();
  }

  /** It does not compress, so all of it travels. */
  private static byte[] value(int seed, int size) {
    byte[] value = new byte[size];
    new SplittableRandom(seed).nextBytes(value);
    return value;
  }

  private static void inParallel(int threads, IntConsumer task) throws Exception {
    try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
      List<Future<?>> results = new ArrayList<>();
      IntStream.range(0, threads).forEach(i -> results.add(pool.submit(() -> task.accept(i))));
      for (Future<?> result : results) {
        result.get();
      }
    }
  }

  private long measure(String name) throws IOException {
    try (RawClient client = new RawClient(cluster.address(1), cluster.credentials())) {
      NodeStatus status = ((Reply.Status) client.call(new Request.Admin.Status()).reply()).status();
      return Stream.concat(status.counters().stream(), status.gauges().stream())
          .filter(measure -> measure.name().equals(name))
          .findAny()
          .orElseThrow()
          .value();
    }
  }
}
