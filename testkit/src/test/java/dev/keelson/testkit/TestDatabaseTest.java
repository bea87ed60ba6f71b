package dev.keelson.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.keelson.client.Database;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(90)
class TestDatabaseTest {
  @Test
  void oneNodeKeepsItsCommitsThroughARestart() {
    try (TestDatabase test = TestDatabase.start()) {
      long id = test.connect().update(tx -> tx.create(new byte[] {42}));
      test.stopNode(1);
      assertThatIllegalStateException().isThrownBy(() -> test.stopNode(1));
      test.startNode(1);
      assertThat(read(test.connect(), id)).containsExactly(42);
    }
  }

  @Test
  void threeNodesServeWithOneStoppedAndAfterAllHaveRestarted() {
    try (TestDatabase test = TestDatabase.start(3)) {
      Database db = test.connect();
      long id = db.update(tx -> tx.create(new byte[] {1}));
      test.stopNode(1);
      db.write(tx -> tx.put(id, new byte[] {2}));
      List.of(2, 3).forEach(test::stopNode);
      List.of(1, 2, 3).forEach(test::startNode);
      assertThat(read(test.connect(), id)).containsExactly(2);
    }
  }

  @Test
  void closingEndsEveryThreadOfItsNodes() throws InterruptedException {
    TestDatabase.start(2).close();
    for (Thread thread : Thread.getAllStackTraces().keySet()) {
      if (thread.getName().startsWith("keelson-")) {
        assertThat(thread.join(Duration.ofSeconds(20))).as(thread.getName()).isTrue();
      }
    }
  }

  private static byte[] read(Database db, long id) {
    return db.read(view -> view.get(id));
  }
}
