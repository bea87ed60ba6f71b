package dev.keelson.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.keelson.server.node.Node;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(90)
class TestDatabaseLifecycleTest {
  @Test
  void databasesThatStartTogetherShareNoPortAndNoData() {
    List<TestDatabase> all =
        IntStream.range(0, 4).parallel().mapToObj(_ -> TestDatabase.start()).toList();
    try {
      assertThat(all).flatMap(TestDatabase::addresses).doesNotHaveDuplicates();
      for (TestDatabase test : all) {
        test.connect()
            .write(
                tx -> {
                  assertThat(tx.roots()).isEmpty();
                  tx.setRoot("own", tx.create(new byte[1]));
                });
      }
    } finally {
      all.forEach(TestDatabase::close);
    }
  }

  @Test
  void closingDeletesTheDataOfRunningAndStoppedNodes() throws ReflectiveOperationException {
    Path folder;
    try (TestDatabase test = TestDatabase.start(3)) {
      test.stopNode(3);
      folder = (Path) field(test, "folder");
      assertThat(folder).isNotEmptyDirectory();
    }
    assertThat(folder).doesNotExist();
  }

  @Test
  void closingThrowsWhatHaltedANode() throws ReflectiveOperationException {
    Method halt = Node.class.getDeclaredMethod("halt", Throwable.class);
    halt.setAccessible(true);
    try (TestDatabase test = TestDatabase.start()) {
      halt.invoke(((Map<?, ?>) field(test, "running")).get(1), new IOException("disk failed"));

      assertThatIllegalStateException()
          .isThrownBy(test::close)
          .withStackTraceContaining("disk failed");
      assertThat((Path) field(test, "folder")).doesNotExist();
    }
  }

  private static Object field(TestDatabase test, String name) throws ReflectiveOperationException {
    Field field = TestDatabase.class.getDeclaredField(name);
    field.setAccessible(true);
    return field.get(test);
  }
}
