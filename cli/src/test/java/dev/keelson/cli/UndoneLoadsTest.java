package dev.keelson.cli;

import static dev.keelson.cli.Run.keelson;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cli.transfer.ImportJournal;
import dev.keelson.client.Database;
import dev.keelson.client.History;
import dev.keelson.client.Snapshot;
import dev.keelson.client.internal.txn.Tx;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.Ref;
import dev.keelson.objects.Root;
import dev.keelson.objects.Shared;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Release 0.5.0 lets an undo put the journal of a finished import or copy back to loading. */
class UndoneLoadsTest extends RestoreFixture {
  record Pipe(int bore) {}

  static final Root<Ref<Pipe>> PIPE = Root.of("pipe", Pipe.class);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itsObjectsAreExportedAndNotDiscarded(boolean copies) throws IOException {
    Cluster cluster = cluster(1);
    Keelson db = Keelson.of(connect(cluster.options()));
    Ref<Pipe> original = db.update(tx -> tx.root(PIPE, () -> tx.create(new Pipe(1))));
    Path export = scratch.resolve("export.jsonl");
    keelson("export", export, cluster.at()).succeeds();
    db.raw().write(tx -> tx.removeRoot("pipe"));
    if (copies) {
      db.copy(original, PIPE, Shared.NOTHING);
    } else {
      keelson("import", export, cluster.at()).succeeds();
    }
    Ref<Pipe> loaded = db.update(tx -> tx.root(PIPE));
    long commit = db.history().newest();
    while (db.<Boolean>read(view -> view.findRoot(PIPE).isPresent())) {
      undoByBytes(db.raw(), commit--);
    }

    Path later = scratch.resolve("later.jsonl");
    keelson("export", later, cluster.at()).succeeds();
    assertThat(later).content().contains("\"id\":" + loaded.id());
    db.discardCopy("pipe");
    ImportJournal.all(db.raw())
        .forEach(journal -> keelson("discard-import", journal.root(), cluster.at()).succeeds());
    assertThat(db.<Pipe>update(tx -> tx.get(loaded))).isEqualTo(new Pipe(1));
    assertThat(db.raw().<Map<String, Long>>update(tx -> tx.roots())).isEmpty();
  }

  private static void undoByBytes(Database db, long commit) {
    List<History.Change> changes = db.history().changes(commit);
    try (Snapshot before = db.history().asOf(commit - 1)) {
      Map<String, Long> roots = before.roots();
      db.write(
          transaction -> {
            Tx tx = (Tx) transaction;
            changes.forEach(change -> tx.system().restore(change.id(), change.before()));
            tx.roots().keySet().forEach(name -> tx.restoreRoot(name, null));
            roots.forEach(tx::restoreRoot);
            tx.setMessage("Undo commit " + commit);
          });
    }
  }
}
