package dev.keelson.cli;

import static dev.keelson.cli.Run.keelson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.linesOf;

import dev.keelson.objects.Handle;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.RefSet;
import dev.keelson.objects.Root;
import dev.keelson.objects.Shared;
import dev.keelson.testkit.TestDatabase;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An export leaves out all that an unfinished copy has stored. */
class ExportDuringCopyTest {
  record Pipe(int bore) {}

  @Test
  void theLeavesOfItsSetsAreLeftOutToo(@TempDir Path folder) {
    try (TestDatabase database = TestDatabase.start()) {
      Keelson db = Keelson.of(database.connect());
      RefSet<Pipe> pipes = db.update(tx -> tx.createSet(Pipe.class));
      long before =
          db.write(
              tx ->
                  IntStream.range(0, 1500)
                      .forEach(bore -> pipes.add(tx, tx.create(new Pipe(bore)))));
      db.copy(pipes, Root.ofSet("copy", Pipe.class), Shared.of(new Handle[0]));
      long during = db.history().newest() - 2; // The last two set the root and remove the journal.

      for (long commit : new long[] {before, during}) {
        keelson(
                "export",
                folder.resolve("at-" + commit),
                "--at=" + commit,
                "--cluster",
                database.addresses().getFirst())
            .succeeds();
      }
      assertThat(linesOf(folder.resolve("at-" + during)).size())
          .isEqualTo(linesOf(folder.resolve("at-" + before)).size());
    }
  }
}
