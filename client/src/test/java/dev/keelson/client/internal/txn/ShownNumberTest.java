package dev.keelson.client.internal.txn;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.ConflictException;
import dev.keelson.client.Database;
import dev.keelson.client.OpenTransaction;
import dev.keelson.client.View;
import dev.keelson.client.internal.ScriptedTest;
import dev.keelson.client.internal.view.Roots;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A transaction that has given its commit number reads as of that number. */
class ShownNumberTest extends ScriptedTest {
  private final Database db = cluster.connect();

  @Test
  void anUpdateStoresNoNumberThatItsReadsHaveOutrun() {
    AtomicBoolean raced = new AtomicBoolean();
    db.write(
        tx -> {
          long number = tx.commitNumber();
          if (!raced.getAndSet(true)) {
            set(5, Y);
          }
          value(tx, X);
          assertThat(tx.version(Y)).isLessThanOrEqualTo(number);
          tx.put(X, bytes(number));
        });
    assertThat(read(db, X)).isEqualTo(cluster.current(Y).number());
  }

  @Test
  void askingWhetherItIsDoomedDoesNotMoveIt() {
    OpenTransaction tx = db.begin();
    long number = tx.commitNumber();
    set(5, Y);
    assertThat(tx.isDoomed()).isFalse();
    assertThat(value(tx, Y)).isZero();
    assertThat(tx.commitNumber()).isEqualTo(number);
    assertThat(tx.isDoomed()).isTrue();
    assertThatThrownBy(tx::commit).isInstanceOf(ConflictException.class);
  }

  @Test
  void itCommitsPastOtherNamesInItsBucketWithoutSeeingThem() {
    String theirs =
        IntStream.range(0, 10_000)
            .mapToObj(i -> "theirs-" + i)
            .filter(name -> Roots.bucketOf(name) == Roots.bucketOf("mine"))
            .findFirst()
            .orElseThrow();
    OpenTransaction tx = db.begin();
    long number = tx.commitNumber();
    tx.setRoot("mine", X);
    cluster.connect().write(other -> other.setRoot(theirs, Y));
    assertThat(tx.isDoomed()).isFalse();
    assertThat(tx.commitNumber()).isEqualTo(number);
    tx.commit();
    assertThat(db.read(View::roots)).isEqualTo(Map.of("mine", X, theirs, Y));
  }
}
