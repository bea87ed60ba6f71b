package dev.keelson.client.internal.view;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.AccessDeniedException;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.View;
import dev.keelson.client.internal.ScriptedCluster;
import dev.keelson.client.internal.ScriptedTest;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OfflineTest extends ScriptedTest {
  @TempDir Path folder;
  private long[] ids;

  @BeforeEach
  void saveACacheFile() {
    ids = fill(400);
    try (Database db = cluster.connect(options())) {
      db.read(view -> view.getMany(ids));
    }
  }

  @Test
  void allOfACacheFileIsReadableAfterOneEditIsRead() {
    Database db = cluster.connect(options());
    set(1, ids[0]);
    assertThat(read(db, ids[0])).isEqualTo(1);
    ScriptedCluster.awaitTrue(() -> showsThePresent(db.offline()));
  }

  @Test
  void allOfTheCacheIsReadableAfterAFailOver() {
    Database db = cluster.connect(options().withCacheFile(null));
    db.read(view -> view.getMany(ids));
    cluster.cutAll();
    set(1, ids[0]);
    assertThat(read(db, ids[0])).isEqualTo(1);
    ScriptedCluster.awaitTrue(() -> showsThePresent(db.offline()));
  }

  @Test
  void aCheckOfTheCacheThatIsRefusedIsMadeAgain() {
    cluster.once(Request.Fetch.class, fetch -> fetch.refuse(Reply.Reason.OVERLOADED));
    set(1, ids[0]);
    Database db = cluster.connect(options());
    ScriptedCluster.awaitTrue(() -> showsThePresent(db.offline()));
  }

  @Test
  void aViewKeepsItsSnapshotWhileOtherThreadsMoveTheCache() {
    Database db = cluster.connect(options());
    db.read(view -> view.getMany(ids));
    View offline = db.offline();
    assertThat(value(offline, ids[0])).isEqualTo(ids[0]);
    for (int i = 1; i <= 3; i++) {
      set(i, ids[0], ids[100]);
      assertThat(read(db, ids[100])).isEqualTo(i);
    }
    assertThat(Arrays.stream(ids).map(id -> value(offline, id)).toArray()).isEqualTo(ids);
  }

  @Test
  void aViewOutlastsAnyNumberOfNewerOnes() {
    Database db = cluster.connect(options());
    View oldest = db.offline();
    for (int i = 1; i <= 100; i++) {
      set(i, ids[i]);
      read(db, ids[0]);
      assertThat(value(db.offline(), ids[0])).isEqualTo(ids[0]);
    }
    int heartbeats = cluster.heartbeats.size();
    ScriptedCluster.awaitTrue(() -> cluster.heartbeats.size() > heartbeats); // It has tidied up.
    assertThat(Arrays.stream(ids).map(id -> value(oldest, id)).toArray()).isEqualTo(ids);
  }

  @Test
  void valuesThatChangesCameWithoutAreFetchedForTheFile() {
    try (Database db = cluster.connect(options())) {
      changeToLargeValues();
      read(db, ids[0]);
      ScriptedCluster.awaitTrue(() -> showsThePresent(db.offline()));
      changeToLargeValues();
      read(db, ids[0]);
    }
    cutOff();
    assertThat(showsThePresent(cluster.connect(impatient()).offline())).isTrue();
  }

  @Test
  void valuesThatOneRunCouldNotFetchAreFetchedByTheNext() {
    try (Database db = cluster.connect(options())) {
      changeToLargeValues();
      cluster.always(Request.Fetch.class, unanswered -> true);
      read(db, ids[0]);
    }
    cluster.clearRules();
    assertThat(showsThePresent(cluster.connect(options()).offline())).isTrue();
  }

  @Test
  void pagesThatChangeUnreadStayReadableWithTheRest() {
    Database db = cluster.connect(options());
    db.read(view -> view.getMany(ids));
    for (int i = 0; i < 200; i++) {
      set(i, ids[0], ids[Ids.SLOTS]);
      read(db, ids[0]);
    }
    assertThat(showsThePresent(db.offline())).isTrue();
  }

  @Test
  void aClientStartsOfflineFromItsCacheFileAndGoesOnlineByItself() {
    cutOff();
    Database db = cluster.connect(impatient());
    assertThat(db.isOnline()).isFalse();
    assertThat(showsThePresent(db.offline())).isTrue();
    assertThatThrownBy(() -> read(db, ids[0])).isInstanceOf(UnavailableException.class);
    assertThatThrownBy(() -> increment(db, ids[0])).isInstanceOf(UnavailableException.class);

    set(1, ids[0]);
    cluster.clearRules();
    ScriptedCluster.awaitTrue(() -> showsThePresent(db.offline()));
    assertThat(db.isOnline()).isTrue();
    increment(db, ids[0]);
    assertThat(read(db, ids[0])).isEqualTo(2);
  }

  @Test
  void aClientWithNothingCachedDoesNotStartOffline() {
    cutOff();
    assertThatThrownBy(() -> cluster.connect(impatient().withCacheFile(folder.resolve("new"))))
        .isInstanceOf(UnavailableException.class);
  }

  @Test
  void aClientThatIsDeniedDoesNotStartOffline() {
    cluster.always(
        Request.Open.class,
        open -> {
          open.refuse(Reply.Reason.DENIED);
          return true;
        });
    assertThatThrownBy(() -> cluster.connect(options())).isInstanceOf(AccessDeniedException.class);
  }

  private void changeToLargeValues() {
    Map<Long, byte[]> values = new HashMap<>();
    for (int i = 1; i < ids.length; i += 50) {
      values.put(ids[i], new byte[9000]);
      new Random(cluster.model.number + i).nextBytes(values.get(ids[i]));
    }
    cluster.commit(values);
  }

  private ClientOptions options() {
    return ScriptedCluster.options().withCacheBytes(64 << 20).withCacheFile(folder.resolve("ship"));
  }

  private ClientOptions impatient() {
    return options().withTimeout(Duration.ofSeconds(2));
  }

  private void cutOff() {
    cluster.always(
        Request.Open.class,
        open -> {
          open.connection.cut();
          return true;
        });
  }

  private boolean showsThePresent(View view) {
    try {
      return Arrays.stream(ids)
          .allMatch(id -> Arrays.equals(view.get(id), cluster.current(id).bytes()));
    } catch (UnavailableException e) {
      return false;
    }
  }
}
