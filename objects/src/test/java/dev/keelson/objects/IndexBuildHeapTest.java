package dev.keelson.objects;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.testkit.TestDatabase;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IndexBuildHeapTest {
  record Cable(String route, List<Integer> trays) {}

  /** A member's keys repeat its route, and so take far more room than it does. */
  record RouteAndTray(String route, Integer trays) {}

  static final KeyIndex<Cable, RouteAndTray> INDEX =
      KeyIndex.composite(Cable.class, RouteAndTray.class);
  static final Root<Table<Cable>> CABLES = Root.ofTable("cables", Cable.class);

  @Test
  void aFewMembersWithMoreKeysThanFitTheHeapAreIndexed() throws Exception {
    try (TestDatabase database = TestDatabase.start();
        Keelson db = Keelson.of(database.connect())) {
      List<Integer> trays = IntStream.range(0, 500).boxed().toList();
      db.write(
          tx -> {
            Table<Cable> cables = tx.root(CABLES, () -> tx.createTable(Cable.class));
            IntStream.range(0, 300)
                .forEach(i -> cables.create(tx, new Cable(i + "x".repeat(1000), trays)));
          });
      runInASmallHeap(Tool.class, 128, database);
      assertThat(db.<Long>read(view -> view.root(CABLES).range(view, INDEX, null, null).count()))
          .isEqualTo(300 * 500);
    }
  }

  @Test
  void moreTreesThanFitTheHeapAreChecked() throws Exception {
    try (TestDatabase database = TestDatabase.start();
        Keelson db = Keelson.of(database.connect())) {
      for (int i = 0; i < 20; i++) {
        db.write(tx -> IntStream.range(0, 100).forEach(_ -> tx.createTable(Cable.class, INDEX)));
      }
      runInASmallHeap(Check.class, 48, database);
    }
  }

  private static void runInASmallHeap(Class<?> program, int megabytes, TestDatabase database)
      throws Exception {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    Process tool =
        new ProcessBuilder(
                java,
                "-Xmx" + megabytes + "m",
                "-XX:+ExitOnOutOfMemoryError",
                "-cp",
                System.getProperty("java.class.path"),
                program.getName(),
                database.addresses().getFirst())
            .redirectErrorStream(true)
            .start();
    try {
      String output = new String(tool.getInputStream().readAllBytes(), UTF_8);
      assertThat(tool.waitFor()).as(output).isZero();
    } finally {
      tool.destroyForcibly();
    }
  }

  static final class Check {
    private Check() {}

    public static void main(String[] addresses) {
      try (Keelson db = Keelson.connect(addresses[0])) {
        assertThat(Yard.faults(db)).isEmpty();
      }
    }
  }

  static final class Tool {
    private Tool() {}

    public static void main(String[] addresses) {
      try (Keelson db = Keelson.connect(addresses[0])) {
        db.addIndex(db.read(view -> view.root(CABLES)), INDEX);
      }
    }
  }
}
