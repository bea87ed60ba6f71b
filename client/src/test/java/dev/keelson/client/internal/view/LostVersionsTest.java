package dev.keelson.client.internal.view;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.Database;
import dev.keelson.client.OpenTransaction;
import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.client.internal.ScriptedTest;
import dev.keelson.protocol.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** What a transaction does when the servers drop its versions as fast as others write. */
class LostVersionsTest extends ScriptedTest {
  @Test
  void aBodyThatOnlyCreatesCommitsWithoutAnyOldVersion() {
    Database db = cluster.connect();
    cluster.always(Request.Fetch.class, _ -> outrun());
    long id =
        db.update(
            tx -> {
              outrun();
              return tx.create(bytes(5));
            });
    assertThat(cluster.current(id).bytes()).isEqualTo(bytes(5));
    assertThat(cluster.seen(Request.Fetch.class)).isEmpty();
  }

  @Test
  void aCheckOfTheReadsThatIsOutrunAsksAgainAtALaterNumber() {
    Database db = cluster.connect();
    OpenTransaction tx = db.begin();
    tx.put(X, bytes(1));
    cluster.cutAll();
    outrun();
    outrunFetches(2);
    assertThat(tx.commit()).isEqualTo(cluster.current(X).number());
  }

  @Test
  void aMissThatIsOutrunAgainAndAgainKeepsMovingOn() {
    Database db = cluster.connect();
    outrunFetches(3);
    increment(db, X);
    assertThat(read(db, X)).isEqualTo(1);
  }

  @Test
  void aReadThatLosesItsSnapshotRunsAgainOnAPinnedOne() {
    Database db = cluster.connect();
    List<Long> numbers = new ArrayList<>();
    long sum =
        db.read(
            view -> {
              numbers.add(view.commitNumber());
              long x = value(view, X);
              if (numbers.size() == 1) {
                cluster.model.floor = set(1, X, Y);
              }
              return x + value(view, Y);
            });
    assertThat(sum).isEqualTo(2);
    assertThat(cluster.heartbeats)
        .anyMatch(h -> h.pins().length == 1 && h.pins()[0] == numbers.get(1));
  }

  @Test
  void soDoesOneThatLosesItInTheRerunOfAStaleRun() {
    Database db = cluster.connect();
    read(db, X);
    set(1, X);
    AtomicInteger runs = new AtomicInteger();
    long sum =
        db.read(
            view -> {
              long x = value(view, X);
              if (runs.incrementAndGet() == 1) {
                return x;
              } else if (runs.get() == 2) {
                cluster.model.floor = set(2, X, Y);
              }
              return x + value(view, Y);
            });
    assertThat(sum).isEqualTo(4);
    assertThat(runs).hasValue(3);
  }

  @Test
  void aReadRunsTwiceAtMost() {
    Database db = cluster.connect();
    AtomicInteger runs = new AtomicInteger();
    cluster.always(Request.Fetch.class, _ -> outrun());
    assertThatThrownBy(
            () -> db.read(view -> runs.incrementAndGet() + view.commitNumber() + value(view, X)))
        .isInstanceOf(SnapshotTooOldException.class);
    assertThat(runs).hasValue(2);
  }

  private void outrunFetches(int count) {
    AtomicInteger left = new AtomicInteger(count);
    cluster.always(Request.Fetch.class, _ -> left.getAndDecrement() > 0 && outrun());
  }

  /** Another client commits, and all older versions go. Leaves the call to the cluster. */
  private boolean outrun() {
    cluster.model.floor = set(0, Y);
    return false;
  }
}
