package dev.keelson.client.internal.txn;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.ConflictException;
import dev.keelson.client.Database;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.OpenTransaction;
import dev.keelson.client.Snapshot;
import dev.keelson.client.internal.Client;
import dev.keelson.client.internal.ScriptedCluster;
import dev.keelson.client.internal.ScriptedTest;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.cache.ModelDatabase;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.table.TableHook;
import dev.keelson.client.internal.view.Refiller;
import dev.keelson.client.internal.view.Revalidator;
import dev.keelson.client.internal.work.Bookkeeping;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.PageImage;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Version;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The checks between a fetch and a run that stands. */
class ReadGuardsTest extends ScriptedTest {
  private Database db;

  @BeforeEach
  void connect() {
    db = cluster.connect();
  }

  @Test
  void aPageThatWasNotAskedForIsNotTakenIn() {
    List<Version> others = List.of(Version.value(Y, 2, bytes(7)));
    cluster.once(
        Request.Fetch.class,
        fetch -> {
          fetch.answer(
              new Reply.Pages(
                  ((Request.Fetch) fetch.request()).snapshot(),
                  List.of(new PageImage(Ids.page(Y), others, true, List.of()))));
          fetch.connection.cut();
        });
    try (Snapshot snapshot = db.snapshot()) {
      assertThat(value(snapshot, X)).isZero();
    }
  }

  @Test
  void anOldVersionIsNotAskedForAsADeltaFromANewerOne() {
    cluster.commit(Map.of(X, Arrays.copyOf(bytes(1), 2000)));
    try (Snapshot snapshot = db.snapshot()) {
      cluster.commit(Map.of(X, Arrays.copyOf(bytes(2), 2000)));
      try (Snapshot later = db.snapshot()) {
        assertThat(value(later, X)).isEqualTo(2);
      }
      assertThat(value(snapshot, X)).isEqualTo(1);
    }
  }

  @Test
  void aCheckTellsOfAChangeThatAnotherThreadHasFetchedMeanwhile() {
    long snapshot = cluster.current(X).number();
    long changed = set(1, X);
    read(db, X);
    Client client = (Client) db;
    PageMasks objects = new PageMasks();
    objects.add(X);
    List<Version> told = new ArrayList<>();
    client.fetcher.changes(
        client.session.cache(), snapshot, objects, client.fetcher::newDeadline, told::add);
    assertThat(told).extracting(Version::number).containsExactly(changed);
  }

  @Test
  void aViewOfAReplacedDatabaseFetchesNothingFromTheNewOne() {
    db.read(view -> value(view, X) + value(view, Y));
    cluster.model.pushesValues = false;
    set(1, X);
    try (Snapshot snapshot = db.snapshot()) {
      restore();
      cluster.requests.clear();
      assertThatThrownBy(() -> snapshot.get(X)).isInstanceOf(KeelsonException.class);
      db.begin().close();
      assertThat(cluster.seen(Request.Fetch.class)).isEmpty();
    }
  }

  @Test
  void whatABodyThrowsOfAReplacedDatabaseDoesNotReachTheCaller() {
    long found =
        db.read(
            view -> {
              view.commitNumber();
              if (value(view, X) == 0) {
                restore();
                throw new IllegalStateException("seen in the old database");
              }
              return value(view, X);
            });
    assertThat(found).isEqualTo(40);
  }

  @Test
  void aReadThatHasItsPlaceStillEndsWithAnAnswer() {
    db.read(
        view -> {
          view.commitNumber();
          cluster.requests.clear();
          return true;
        });
    assertThat(cluster.seen(Request.Refresh.class)).hasSize(1);
  }

  @Test
  void aChangeToAPageThatIsNoLongerTrackedDoomsItsReader() {
    cluster.model.tracks = false;
    try (OpenTransaction tx = db.begin()) {
      value(tx, X);
      set(1, X);
      assertThat(tx.isDoomed()).isTrue();
    }
  }

  @Test
  void aCommitIsValidatedFromTheNumberUpToWhichItsReadsWereChecked() {
    cluster.model.tracks = false;
    try (OpenTransaction tx = db.begin()) {
      tx.put(Y, bytes(value(tx, X)));
      set(1, X);
      db.begin().close();
      assertThatThrownBy(tx::commit).isInstanceOf(ConflictException.class);
    }
  }

  @Test
  void aChangeToANeighbourIsNoConflict() {
    cluster.model.tracks = false;
    try (OpenTransaction tx = db.begin()) {
      value(tx, X);
      set(1, NEAR_X);
      assertThat(tx.isDoomed()).isFalse();
    }
  }

  @Test
  void aChangeFromBeforeTheSnapshotIsNoConflictThoughThePageIsOlder() {
    cluster.model.tracks = false;
    read(db, X);
    set(1, X);
    try (Tx tx = (Tx) db.begin()) {
      tx.reads.add(X);
      set(1, Y);
      assertThat(tx.isDoomed()).isFalse();
    }
  }

  @Test
  void aTransactionCanBeAskedForItsPinWhileItIsBeingMade() {
    Client client = (Client) db;
    Cache cache = client.session.cache();
    var transactions =
        new Transactions(
            client.session,
            client.fetcher,
            new Refiller(
                client.session, new Revalidator(client.session, client.fetcher), deadline -> {}),
            Bookkeeping.GUARD,
            TableHook::new,
            "",
            1);
    var making =
        CompletableFuture.runAsync(
            () -> {
              for (int i = 0; i < 100_000; i++) {
                new Tx(transactions, cache, 0, UpdateAttempt.Start.FRESH, false).endReading();
              }
            });
    while (!making.isDone()) {
      assertThat(client.session.<long[]>callInOrder(() -> cache.views.pins(cluster.nanoTime())))
          .isEmpty();
    }
    making.join();
  }

  @Test
  void aDoomedTransactionGoesOnReadingItsOwnSnapshot() {
    try (OpenTransaction tx = db.begin()) {
      value(tx, X);
      set(1, X, Y);
      assertThat(tx.isDoomed()).isTrue();
      assertThat(value(tx, Y)).isZero();
    }
  }

  @Test
  void aReadLetsNoCallFromBeforeItBeganStandInForItsReadIndex() {
    read(db, X);
    long lastCall = ((Client) db).session.lastCallId();
    cluster.requests.clear();
    read(db, Y);

    assertThat(cluster.seen(Request.Sync.class))
        .isNotEmpty()
        .allMatch(sync -> sync.afterCall() >= lastCall);
  }

  @Test
  void anUpdateThatWritesNothingLetsNoEarlierCallStandInForItsReadIndex() {
    read(db, X);
    cluster.requests.clear();
    db.update(tx -> value(tx, Y));

    assertThat(cluster.seen(Request.Sync.class))
        .isNotEmpty()
        .allMatch(sync -> sync.afterCall() == Request.Sync.NOW);
  }

  /** Replaces the database by one in which X is 40, and waits until the client has followed. */
  private void restore() {
    cluster.model = new ModelDatabase(8);
    set(40, X);
    cluster.cutAll();
    Client client = (Client) db;
    ScriptedCluster.awaitTrue(
        () -> client.session.cache().identity() == 8 && client.session.isOpen());
  }
}
