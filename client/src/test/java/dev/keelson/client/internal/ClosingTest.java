package dev.keelson.client.internal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.Snapshot;
import dev.keelson.client.View;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Request;
import java.lang.ref.WeakReference;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a closed client still holds, and what it still answers. */
class ClosingTest extends ScriptedTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itsPagesAreCollectedThoughTheProgramKeepsTheClient(boolean hasFile) {
    long[] ids = fill(10);
    ClientOptions options = ScriptedCluster.options();
    Database db = cluster.connect(hasFile ? options.withCacheFile(folder.resolve("c")) : options);
    db.read(view -> view.getMany(ids));
    db.watch(new long[] {ids[0]}, _ -> {});
    var page = new WeakReference<>(((Client) db).cache().page(Ids.page(ids[0])));
    assertThat(page.get()).isNotNull();

    db.close();

    ScriptedCluster.awaitTrue(
        () -> {
          System.gc();
          return page.refersTo(null);
        });
    assertThat(db.stats().cachedBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itWaitsUntilTheGatewayHasReleasedItsPins(boolean isInterrupted) {
    Database db = cluster.connect();
    db.snapshot().close();
    Snapshot leftOpen = db.snapshot();
    // The first release is lost with its connection.
    AtomicInteger releases = new AtomicInteger();
    cluster.always(
        Request.Heartbeat.class,
        call -> {
          boolean isLost =
              ((Request.Heartbeat) call.request()).pins().length == 0
                  && releases.incrementAndGet() == 1;
          if (isLost) {
            call.connection.cut();
          }
          return isLost;
        });
    if (isInterrupted) {
      Thread.currentThread().interrupt();
    }

    db.close();

    assertThat(Thread.interrupted()).isEqualTo(isInterrupted);
    assertThat(releases).hasValueGreaterThan(1);
    assertThat(cluster.heartbeats.getLast().pins()).isEmpty();
    leftOpen.close();
  }

  @Test
  void itsViewsSayThatItIsClosed() {
    Database db = cluster.connect();
    read(db, Y);
    View offline = db.offline();
    Snapshot snapshot = db.snapshot();

    db.close();

    assertThatIllegalStateException()
        .isThrownBy(() -> offline.get(Y))
        .withMessageContaining("closed");
    assertThatIllegalStateException()
        .isThrownBy(() -> snapshot.get(Y))
        .withMessageContaining("closed");
    snapshot.close();
  }
}
