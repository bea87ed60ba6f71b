package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.History;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code addIndex} writes each node of the index about once, whatever the program's heap. */
class IndexBuildWritesTest {
  record Part(String tag) {}

  private static final KeyIndex<Part, String> BY_TAG = KeyIndex.of(Part.class, "tag", String.class);
  private static final int MEMBERS = 30_000;
  private static final int BATCH = 2000;
  private static final String RESULT = "writes-of-each";

  @Test
  void inAHeapThatSortsAFewThousandKeysAtATime(@TempDir Path folder) throws Exception {
    Programs.run(
        System.getProperty("java.home"),
        Tool.class.getName(),
        "",
        folder,
        "-Xmx64m",
        "-XX:+ExitOnOutOfMemoryError");

    double times = Double.parseDouble(Files.readString(folder.resolve(RESULT)));
    assertThat(times).isLessThanOrEqualTo(2);
  }

  static final class Tool {
    private Tool() {}

    public static void main(String[] arguments) throws Exception {
      try (Keelson db = Keelson.connect(ClientOptions.of(arguments[1]).withCacheBytes(4 << 20))) {
        Table<Part> parts = db.update(tx -> tx.createTable(Part.class));
        Random random = new Random(1);
        for (int done = 0; done < MEMBERS; done += BATCH) {
          db.write(
              tx ->
                  random
                      .longs(BATCH)
                      .forEach(n -> parts.create(tx, new Part(n + "x".repeat(500)))));
        }
        History history = db.raw().history();
        long loaded = history.newest();

        db.addIndex(parts, BY_TAG);

        List<Long> written =
            history.commitsAfter(loaded).flatMap(commit -> commit.written().stream()).toList();
        assertThat(db.<Long>read(view -> parts.range(view, BY_TAG, null, null).count()))
            .isEqualTo(MEMBERS);
        double times = (double) written.size() / Set.copyOf(written).size();
        Files.writeString(Path.of(arguments[2], RESULT), Double.toString(times));
      }
    }
  }
}
