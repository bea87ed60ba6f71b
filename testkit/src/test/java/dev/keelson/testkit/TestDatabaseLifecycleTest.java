package dev.keelson.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Field;
import java.nio.file.Path;
import java.util.List;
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
    Field field = TestDatabase.class.getDeclaredField("folder");
    field.setAccessible(true);
    Path folder;
    try (TestDatabase test = TestDatabase.start(3)) {
      test.stopNode(3);
      folder = (Path) field.get(test);
      assertThat(folder).isNotEmptyDirectory();
    }
    assertThat(folder).doesNotExist();
  }
}
