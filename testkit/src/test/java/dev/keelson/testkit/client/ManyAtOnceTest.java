package dev.keelson.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.ConflictException;
import dev.keelson.client.Database;
import dev.keelson.client.OpenTransaction;
import dev.keelson.testkit.TestDatabase;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Many roots and many watches cost no more each than a few, and do not get in each other's way. */
class ManyAtOnceTest {
  @AutoClose private final TestDatabase database = TestDatabase.start();
  private final Database db = database.connect();
  private final Database colleague = database.connect();
  private final long one = db.update(tx -> tx.create(new byte[1]));
  private final long two = db.update(tx -> tx.create(new byte[2]));

  @Test
  void settingARootDoesNotCopyTheOthers() {
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    db.write(
        tx -> {
          for (int i = 0; i < 30_000; i++) {
            tx.setRoot("root " + i, one);
            assertThat(tx.root("root " + i).orElseThrow() == one).isTrue();
          }
          tx.removeRoot("root 7");
        });
    assertThat((threads.getCurrentThreadAllocatedBytes() - before) / 30_000).isLessThan(10_000);
    assertThat(colleague.<Map<String, Long>>read(view -> view.roots()))
        .hasSize(29_999)
        .doesNotContainKey("root 7");
  }

  @Test
  void anOpenTransactionConflictsOnlyOnTheRootsThatItUsed() {
    db.write(tx -> IntStream.range(0, 3).forEach(i -> tx.setRoot("mine " + i, one)));
    for (boolean hearsOfItFirst : List.of(false, true)) {
      long next = hearsOfItFirst ? one : two;
      try (OpenTransaction tx = db.begin()) {
        tx.root("mine 0");
        tx.root("absent");
        tx.setRoot("mine 1", next);
        tx.removeRoot("mine 2");
        setOthersInEveryBucket(next);
        if (hearsOfItFirst) {
          assertThat(tx.isDoomed()).isFalse();
        }
        tx.commit();
      }
      Map<String, Long> expected = new HashMap<>(Map.of("mine 0", one, "mine 1", next));
      IntStream.range(0, 1000).forEach(i -> expected.put("other " + i, next));
      assertThat(colleague.<Map<String, Long>>read(view -> view.roots())).isEqualTo(expected);
    }
  }

  @Test
  void aRootThatWasUsedStillConflicts() {
    List<Consumer<OpenTransaction>> uses =
        List.of(
            tx -> tx.root("name"),
            tx -> tx.roots(),
            tx -> tx.setRoot("name", one),
            tx -> tx.removeRoot("name"));
    for (Consumer<OpenTransaction> use : uses) {
      db.write(tx -> tx.removeRoot("name"));
      try (OpenTransaction tx = db.begin()) {
        use.accept(tx);
        tx.put(one, new byte[3]);
        colleague.write(other -> other.setRoot("name", two));
        assertThatThrownBy(tx::commit).isInstanceOf(ConflictException.class);
      }
    }
  }

  @Test
  void watchesOfOneCommitShareTheirFetches() throws InterruptedException {
    long[] ids =
        db.update(tx -> LongStream.range(0, 3000).map(i -> tx.create(new byte[2000])).toArray());
    Semaphore told = new Semaphore(0);
    for (long id : ids) {
      db.watch(new long[] {id}, changes -> told.release(changes.getFirst().value()[0]));
    }
    byte[] changed = new byte[2000];
    Arrays.fill(changed, (byte) 1);
    long before = 0;
    for (int i = 0; i < 2; i++) { // The first also waits for the watches to have begun.
      before = db.stats().requests();
      changed[1]++;
      colleague.write(tx -> Arrays.stream(ids).forEach(id -> tx.put(id, changed)));
      told.acquire(ids.length);
    }
    assertThat(db.stats().requests() - before).isLessThan(100);
  }

  private void setOthersInEveryBucket(long id) {
    colleague.write(tx -> IntStream.range(0, 1000).forEach(i -> tx.setRoot("other " + i, id)));
  }
}
