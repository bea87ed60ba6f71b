package dev.keelson.cli;

import static dev.keelson.cli.Run.keelson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.Alternative;
import dev.keelson.client.Database;
import dev.keelson.client.EditingSession;
import dev.keelson.client.KeelsonException;
import dev.keelson.objects.Index;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.ObjectEditingSession;
import dev.keelson.objects.Ref;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What becomes of design alternatives in a restore and in an import. */
class AlternativesTransferTest extends RestoreFixture {
  record Pipe(int bore) {}

  @Test
  void aRestoredOneHasTheClashesThatItHadAndCanBeMerged() throws IOException {
    Cluster original = cluster(1);
    Keelson db = Keelson.of(connect(original.options()));
    List<Ref<Pipe>> pipes =
        db.update(tx -> Stream.of(1, 2, 3).map(bore -> tx.create(new Pipe(bore))).toList());
    Index<String, Pipe> tags = db.update(tx -> tx.createIndex(String.class, Pipe.class));
    try (ObjectEditingSession trial = db.alternative("trial")) {
      pipes.forEach(pipe -> trial.write("widen", tx -> tx.put(pipe, new Pipe(50))));
      trial.write("route", tx -> tags.put(tx, "new", tx.create(new Pipe(60))));
    }
    db.write(tx -> tx.put(pipes.get(1), new Pipe(20)));
    db.write(tx -> tx.delete(pipes.get(2)));

    Keelson restored = Keelson.of(connect(restored(original, backup(original)).options()));
    try (ObjectEditingSession trial = restored.alternative("trial")) {
      assertThat(trial.clashes())
          .extracting(EditingSession.Clash::id)
          .containsExactly(pipes.get(1).id(), pipes.get(2).id());
      trial.clashes().forEach(clash -> trial.resolve(clash, Pipe.class, (_, _, theirs) -> theirs));
    }
    restored.alternative("trial").save();

    assertThat(
            restored.<List<Pipe>>read(
                view ->
                    Stream.concat(pipes.stream(), tags.get(view, "new").stream())
                        .flatMap(pipe -> view.find(pipe).stream())
                        .toList()))
        .extracting(Pipe::bore)
        .containsExactly(50, 20, 60);
  }

  @Test
  void aSessionInAFileCanBeSavedAfterARestoreToo() throws IOException {
    Cluster original = cluster(1);
    Keelson db = Keelson.of(connect(original.options()));
    Ref<Pipe> pipe = db.update(tx -> tx.create(new Pipe(1)));
    Path file = scratch.resolve("ann.work");
    try (ObjectEditingSession session = db.edit(file)) {
      session.write("widen", tx -> tx.put(pipe, new Pipe(50)));
    }

    Keelson restored = Keelson.of(connect(restored(original, backup(original)).options()));
    restored.edit(file).save();
    assertThat(restored.<Pipe>read(view -> view.get(pipe))).isEqualTo(new Pipe(50));
  }

  @Test
  void anImportedOneCanOnlyBeDropped() throws IOException {
    Cluster original = cluster(1);
    connect(original.options()).alternative("trial").write("create", tx -> tx.create(VALUE));
    Path export = scratch.resolve("export.jsonl");
    keelson("export", export, original.at()).succeeds();
    Cluster other = cluster(1);
    keelson("import", export, other.at()).succeeds();
    Database db = connect(other.options());
    assertThatThrownBy(() -> db.viewAlternative("trial")).hasMessageContaining("import");
    db.alternative("new").close();

    assertThat(db.alternatives()).extracting(Alternative::isImported).containsExactly(false, true);
    assertThatThrownBy(() -> db.alternative("trial")).hasMessageContaining("import");
    assertThat(db.dropAlternative("trial")).isTrue();
    assertThat(db.alternative("trial").edits()).isEmpty();
  }

  @Test
  void anImportLeavesTheDatabasesOwnAlone() throws IOException {
    Cluster cluster = cluster(1);
    Database db = connect(cluster.options());
    db.alternative("trial").write("create", tx -> tx.create(VALUE));
    Path export = scratch.resolve("export.jsonl");
    keelson("export", export, cluster.at()).succeeds();
    keelson("import", export, cluster.at()).succeeds();
    keelson("import", "--replace-roots", export, cluster.at()).succeeds();

    assertThat(db.viewAlternative("trial").edits()).hasSize(1);
  }

  @Test
  void exportAndImportNameThoseThatTheyCannotCarryOver() throws IOException {
    Cluster cluster = cluster(1);
    Database db = connect(cluster.options());
    db.alternative("trial").write("create", tx -> tx.create(VALUE));
    EditingSession merged = db.alternative("merged");
    merged.write("create", tx -> tx.create(VALUE));
    merged.save();
    Path export = scratch.resolve("export.jsonl");
    for (String command : List.of("export", "import")) {
      Run run = keelson(command, export, cluster.at());
      run.succeeds();
      assertThat(run.err()).contains("alternative \"trial\"").doesNotContain("\"merged\"");
    }

    Cluster other = cluster(1);
    keelson("import", export, other.at()).succeeds();
    assertThat(connect(other.options()).alternatives())
        .extracting(Alternative::name)
        .containsExactly("trial");
  }

  @Test
  @ExpectedToFail(withExceptions = KeelsonException.class)
  void anImportedOneHasItsEdits() throws IOException {
    Cluster original = cluster(1);
    connect(original.options()).alternative("trial").write("create", tx -> tx.create(VALUE));
    Path export = scratch.resolve("export.jsonl");
    keelson("export", export, original.at()).succeeds();
    Cluster other = cluster(1);
    keelson("import", export, other.at()).succeeds();

    assertThat(connect(other.options()).viewAlternative("trial").edits()).hasSize(1);
  }
}
