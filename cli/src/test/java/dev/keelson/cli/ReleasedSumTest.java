package dev.keelson.cli;

import static dev.keelson.cli.Run.keelson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.internal.index.StoredSums;
import dev.keelson.client.internal.index.UnfinishedUndo;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.ObjectTransaction;
import dev.keelson.objects.Root;
import dev.keelson.objects.Sum;
import dev.keelson.testkit.TestDatabase;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * An export has caught a sum between the parts of an undo, which cannot end where it is imported.
 */
class ReleasedSumTest {
  private static final Root<Sum> WEIGHT = Root.ofSum("weight");
  private static final long UNDONE = (1L << 52) + 77;

  @AutoClose final TestDatabase original = TestDatabase.start();
  @AutoClose final TestDatabase copy = TestDatabase.start();

  @Test
  void itIsReadOnlyOnceAnOperatorHasReleasedIt(@TempDir Path folder) {
    Keelson db = Keelson.of(original.connect());
    Sum sum = db.update(ObjectTransaction::createSum);
    db.write(
        tx -> {
          sum.add(tx, 40);
          tx.setRoot(WEIGHT, sum);
          new StoredSums(tx.raw())
              .setUnfinished(sum.id(), UNDONE, new UnfinishedUndo(UNDONE, 1023));
        });
    Path file = folder.resolve("export.jsonl");
    keelson("export", file, clusterOf(original)).succeeds();
    keelson("import", file, clusterOf(copy)).succeeds();
    Keelson other = Keelson.of(copy.connect());
    Sum imported = other.read(view -> view.root(WEIGHT));

    assertThatThrownBy(() -> other.read(imported::get))
        .hasMessageContainingAll("keelson undo " + UNDONE, "--release-sum " + imported.id());
    keelson("undo", 77, "--release-sum", imported.id(), clusterOf(copy)).failsWith("no sum that");
    assertThat(keelson("undo", UNDONE, "--release-sum", imported.id(), clusterOf(copy)).succeeds())
        .contains("reads 40 again");
    assertThat(other.<Long>read(imported::get)).isEqualTo(40);
  }

  private static String clusterOf(TestDatabase database) {
    return "--cluster=" + String.join(",", database.options().addresses());
  }
}
