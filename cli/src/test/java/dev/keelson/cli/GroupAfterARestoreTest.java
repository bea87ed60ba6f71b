package dev.keelson.cli;

import static dev.keelson.cli.Run.keelson;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.Database;
import dev.keelson.client.History;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** A restore's commit numbers are so high that their records' ids leave the log's first shard. */
class GroupAfterARestoreTest extends RestoreFixture {
  @Test
  void groupReadsItsPartOfTheLogAndUndoes() throws IOException {
    Cluster original = cluster(1);
    Path bob = scratch.resolve("bob");
    String folder = "--folder=" + original.folder().path();
    keelson("credentials", "issue", folder, "--name=bob", "--group=yard", "--out", bob).succeeds();
    keelson("area", "create", "ferry", original.at()).succeeds();
    keelson("area", "grant", "ferry", "yard", "write", original.at()).succeeds();
    Cluster live = restored(original, backup(original));
    Database yard = connect(live.options().withCredentials(bob));
    long id = yard.update(tx -> tx.create(VALUE));

    long own = yard.write(tx -> tx.put(id, new byte[] {2}));
    long ofFirm =
        connect(live.options())
            .write(
                tx -> {
                  tx.create(VALUE);
                  tx.setMessage("classified");
                });

    History history = yard.history();
    assertThat(history.commit(own).written()).containsExactly(id);
    assertThat(history.commit(ofFirm).written()).isEmpty();
    assertThat(history.commit(ofFirm).message()).doesNotContain("classified");
    history.undo(own);
    assertThat(yard.<byte[]>read(view -> view.get(id))).isEqualTo(VALUE);
  }
}
