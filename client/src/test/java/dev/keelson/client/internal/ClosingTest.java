package dev.keelson.client.internal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.Snapshot;
import dev.keelson.client.View;
import dev.keelson.protocol.Ids;
import java.lang.ref.WeakReference;
import java.nio.file.Path;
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
