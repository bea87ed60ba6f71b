package dev.keelson.cli;

import static dev.keelson.cli.Run.keelson;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.cli.transfer.ImportJournal;
import dev.keelson.cli.transfer.Importer;
import dev.keelson.cli.transfer.Reporter;
import dev.keelson.client.AccessDeniedException;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.DatabaseReplacedException;
import dev.keelson.client.EditingSession.Clash;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.View;
import dev.keelson.client.internal.Client;
import dev.keelson.client.internal.cache.ReservedRoots;
import dev.keelson.client.internal.table.LoadNotice;
import dev.keelson.client.internal.table.Upkeep;
import dev.keelson.client.internal.txn.Writer;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.ObjectEditingSession;
import dev.keelson.objects.Ref;
import dev.keelson.objects.RefSet;
import dev.keelson.objects.Root;
import dev.keelson.objects.Shared;
import dev.keelson.objects.Table;
import dev.keelson.protocol.Rights;
import dev.keelson.protocol.Write;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A new object goes to the area that it is meant for, or nowhere. */
class AreaPlacementTest extends AreaFixture {
  record Ship(List<Ref<Part>> parts) {}

  private static final class Killed extends Error {}

  @Test
  void offlineObjectGoesToTheNamedAreaWhicheverWasOpenLast() throws IOException {
    area("create", "navy");
    ClientOptions laptop = firm().withCacheFile(scratch.resolve("cache"));
    for (String area : List.of("navy", "ferry")) {
      try (Keelson db = Keelson.connect(laptop.withArea(area))) {
        db.edit(scratch.resolve(area)).close();
        db.write(tx -> tx.create(new Part("hull")));
      }
    }
    for (String area : List.of("navy", "ferry")) {
      try (Keelson db = Keelson.connect(offline(laptop.withArea(area)));
          ObjectEditingSession session = db.edit(scratch.resolve(area))) {
        session.write("new", tx -> tx.create(new Part("for the " + area)));
      }
    }
    for (String area : List.of("navy", "ferry")) {
      try (ObjectEditingSession session = open(firm()).edit(scratch.resolve(area))) {
        session.save();
      }
    }

    assertThat(seenBy(firm())).contains("for the navy");
    assertThat(seenBy(yard())).contains("for the ferry").doesNotContain("for the navy");
  }

  @Test
  void editOfAReadOnlyAreaCreatesNothingInAnother() {
    area("create", "navy");
    area("grant", "navy", "yard", "read");
    Ref<Part> hull = partIn("navy", "hull");
    ObjectEditingSession session = open(yard()).edit();

    assertThatThrownBy(
            () ->
                session.write(
                    "new",
                    tx -> {
                      retag(tx, hull, "changed");
                      tx.create(new Part("for the navy"), hull);
                    }))
        .isInstanceOf(AccessDeniedException.class);
    assertThat(session.edits()).isEmpty();
  }

  @Test
  void updateThatIsGrantedAnAreaWhileItRunsCreatesThere() throws IOException {
    area("create", "navy");
    area("grant", "navy", "yard", "read");
    Ref<Part> hull = partIn("navy", "hull");

    open(yard())
        .write(
            tx -> {
              tx.create(new Part("for the navy"), hull);
              area("grant", "navy", "yard", "write");
              retag(tx, hull, "changed");
            });

    assertThat(seenBy(yard())).contains("for the navy");
    area("grant", "navy", "yard", "none");
    assertThat(seenBy(yard())).doesNotContain("for the navy");
  }

  @Test
  void offlineEditKnowsAnAreaThatCameWhileItsSessionWasOpen() {
    ClientOptions laptop = firm().withCacheFile(scratch.resolve("cache"));
    Ref<Part> hull;
    try (Keelson db = Keelson.connect(laptop);
        ObjectEditingSession _ = db.edit(scratch.resolve("edits"))) {
      area("create", "barge");
      hull = partIn("barge", "hull");
      db.write(tx -> retag(tx, hull, "seen"));
    }

    try (ObjectEditingSession session = open(offline(laptop)).edit(scratch.resolve("edits"))) {
      assertThatThrownBy(() -> session.write("new", tx -> tx.create(new Part("new"), hull)))
          .isInstanceOf(UnavailableException.class)
          .hasMessageContaining("barge");
    }
  }

  @Test
  void offlineEditErasesNothingThatWasGrantedWhileItsSessionWasOpen() {
    area("create", "catalogue");
    Ref<Part> article = partIn("catalogue", "DN100");
    ClientOptions laptop = yard().withCacheFile(scratch.resolve("cache"));
    try (Keelson db = Keelson.connect(laptop);
        ObjectEditingSession _ = db.edit(scratch.resolve("edits"))) {
      area("grant", "catalogue", "yard", "read");
      db.write(tx -> tx.create(tx.get(article)));
    }

    Keelson db = open(offline(laptop));
    try (ObjectEditingSession session = db.edit(scratch.resolve("edits"))) {
      session.write("new", tx -> tx.create(new Part("spur")));
    }
    assertThat(db.offline().get(article).tag()).isEqualTo("DN100");
  }

  @Test
  void rootCountsAsOutsideInAnEdit() {
    Ref<Part> shared = partIn("ferry", "main");
    ObjectEditingSession session = open(firm()).edit();

    assertThatThrownBy(
            () ->
                session.write(
                    "estimate",
                    tx -> {
                      retag(tx, shared, "wider");
                      tx.setRoot(Root.of("estimate", Part.class), tx.create(new Part("31%")));
                    }))
        .hasMessageContaining("several areas");
  }

  @Test
  void lastBodyOfASaveCreatesInTheAreaThatTheEditsChange() throws IOException {
    Ref<Part> shared = partIn("ferry", "main");
    try (ObjectEditingSession session = open(firm()).edit(scratch.resolve("edits"))) {
      session.write("retag", tx -> retag(tx, shared, "wider"));
      session.save(tx -> tx.create(new Part("flange")));
    }

    assertThat(seenBy(yard())).contains("flange");
  }

  @Test
  void redoKeepsNoIdOfAnotherArea() {
    Ref<Part> shared = partIn("ferry", "main");
    Ref<Part> own = partIn("", "classified");
    Keelson db = open(firm());
    Ref<Ship> choice = db.update(tx -> tx.create(new Ship(List.of(shared))));
    ObjectEditingSession session = db.edit();
    session.write(
        "duplicate",
        tx -> {
          Ref<Part> chosen = tx.get(choice).parts().getFirst();
          tx.keyed("copy").create(tx.get(chosen), chosen);
        });
    db.write(tx -> tx.put(choice, new Ship(List.of(own))));

    assertThat(session.clashes()).hasSize(1);
    assertThatThrownBy(session::redo).hasMessageContaining("outside all areas");
    assertThat(session.edits()).hasSize(1);
  }

  @Test
  void editOfALostAreaWaitsForThatAreaAndReturnsInIt() throws IOException {
    Path edits = scratch.resolve("edits");
    Path file = backup(cluster);
    area("create", "navy");
    Ref<Part> pipe = partIn("navy", "frigate");
    try (Keelson db = Keelson.connect(firm());
        ObjectEditingSession session = db.edit(edits)) {
      session.write("change", tx -> retag(tx, pipe, "classified change"));
      session.write("create", tx -> tx.create(new Part("classified creation"), pipe));
    }
    cluster = restored(cluster, file);
    area("create", "barge");
    area("grant", "barge", "yard", "read");
    Keelson db = open(firm().withArea("barge"));

    try (ObjectEditingSession session = db.edit(edits)) {
      assertThat(session.edits()).hasSize(2);
      assertThatThrownBy(session::save)
          .isInstanceOf(DatabaseReplacedException.class)
          .hasMessageContaining("the area navy");
    }
    area("create", "navy");
    try (ObjectEditingSession session = db.edit(edits)) {
      for (int left = 5; left > 0 && !session.clashes().isEmpty(); left--) {
        var clash = session.clashes().getFirst();
        if (clash.type().equals(Clash.UNVERIFIED)) {
          session.keepMine(clash);
        } else {
          session.resolve(clash, Part.class, (_, mine, _) -> mine);
        }
      }
      session.save();
    }

    assertThat(seenBy(yard())).doesNotContain("classified");
    area("grant", "navy", "yard", "read");
    assertThat(seenBy(yard())).contains("classified change", "classified creation");
  }

  @Test
  void sessionInMemoryFollowsARestoreOnlyIntoItsOwnArea() throws IOException {
    Path file = backup(cluster);
    area("create", "navy");
    Ref<Part> pipe = partIn("navy", "frigate");
    ObjectEditingSession session = open(firm()).edit();
    session.write("create", tx -> tx.create(new Part("classified")));
    session.write("near", tx -> tx.create(new Part("for the navy"), pipe));
    cluster.stop();
    cluster = successor(cluster, cluster.addresses());
    keelson("restore", "--promote", Clusters.GONE, file, cluster.at()).succeeds();
    area("create", "barge");
    area("grant", "barge", "yard", "read");

    assertThatThrownBy(session::save).hasMessageContaining("the area navy");
    area("create", "navy");
    session.clashes().forEach(session::keepMine);
    session.save();

    assertThat(seenBy(yard())).doesNotContain("for the navy");
    area("grant", "navy", "yard", "read");
    assertThat(seenBy(yard())).contains("for the navy").doesNotContain("classified");
  }

  @Test
  void importResumesOnlyInItsOwnArea() throws IOException {
    area("create", "navy");
    String text =
        """
        {"root": "frigate", "id": "p"}
        {"id": "p", "type": "Part", "value": {"tag": "classified"}}
        """;
    Reporter killer =
        message -> {
          if (message.get().startsWith("Stored")) {
            throw new Killed();
          }
        };
    Importer mistaken = new Importer(connect(firm().withArea("ferry")), false, killer);
    assertThatThrownBy(() -> mistaken.run(new ByteArrayInputStream(text.getBytes(UTF_8)), scratch))
        .isInstanceOf(Killed.class);

    Path file = Files.writeString(scratch.resolve("frigate.jsonl"), text);
    keelson("import", file, "--area=navy", cluster.at()).succeeds();

    assertThat(seenBy(firm())).contains("classified");
    assertThat(seenBy(yard())).doesNotContain("classified");
  }

  @Test
  void groupsExportLeavesOutAnUnfinishedImport() throws IOException {
    partIn("ferry", "earlier");
    String text = killAnImport();

    for (ClientOptions client : List.of(firm(), yard())) {
      assertThat(seenBy(client)).contains("earlier").doesNotContain("imported", "keelson.");
    }

    Path file = Files.writeString(scratch.resolve("deck.jsonl"), text);
    keelson("import", file, "--area=ferry", cluster.at()).succeeds();
    assertThat(seenBy(yard())).contains("imported");
    Database db = connect(firm());
    assertThat(db.read(View::roots)).containsOnlyKeys("deck");
    db.history().undo(lastCommitNamed(db, "Set the roots of an import"));
    assertThat(db.read(View::roots)).isEmpty();
  }

  @Test
  void noticeOfALoadIsDiscardedOnlyOnceItsJournalIsGone() {
    var _ = killAnImport();
    Database db = connect(firm());
    Map<String, Long> notices = db.read(LoadNotice::all);
    String notice = notices.keySet().iterator().next();
    keelson("discard-import", notice, cluster.at()).failsWith("No unfinished import");
    assertThat(db.read(LoadNotice::all)).isEqualTo(notices);

    // So ends a load under 0.7.0's command, which knows no notice.
    String journal = ImportJournal.all(db).getFirst().root();
    db.write(
        tx -> {
          ReservedRoots.allowIn(tx);
          tx.delete(tx.root(journal).orElseThrow());
          tx.removeRoot(journal);
        });
    keelson("discard-import", notice, cluster.at()).succeeds();

    assertThat(db.read(View::roots)).isEmpty();
    assertThat(db.<byte[]>read(view -> view.get(notices.get(notice)))).isNull();
    keelson("discard-import", notice, cluster.at()).failsWith("No unfinished import");
  }

  @Test
  void groupsExportHasACopyFromTheCommitThatNamesIt() throws IOException {
    Keelson db = open(firm());
    db.write(
        tx -> {
          RefSet<Part> parts = tx.createSet(Part.class);
          IntStream.range(0, 2000).forEach(i -> parts.add(tx, tx.create(new Part("copied"))));
          tx.raw().setRoot("draft", parts.id());
        });
    long before = db.history().newest();
    area("copy", "ferry", "draft", "ship");
    long named = lastCommitNamed(db.raw(), "Set the root of a copy");

    for (long commit = before + 1; commit <= named; commit++) {
      Path file = scratch.resolve(commit + ".jsonl");
      keelson(
              "export",
              file,
              "--at=" + commit,
              cluster.at().getFirst(),
              "--credentials=" + yard().credentials())
          .succeeds();
      assertThat(Files.readString(file).contains("\"id\"")).isEqualTo(commit == named);
    }
    assertThat(db.raw().read(View::roots).keySet()).noneMatch(ReservedRoots::isOfJournal);
  }

  /** Leaves one unfinished in the ferry, and returns its input. */
  private String killAnImport() {
    String text =
        """
        {"root": "deck", "id": "p"}
        {"id": "p", "type": "Part", "value": {"tag": "imported"}}
        """;
    Reporter killer =
        message -> {
          if (message.get().startsWith("Stored")) {
            throw new Killed();
          }
        };
    Importer killed = new Importer(connect(firm().withArea("ferry")), false, killer);
    assertThatThrownBy(() -> killed.run(new ByteArrayInputStream(text.getBytes(UTF_8)), scratch))
        .isInstanceOf(Killed.class);
    return text;
  }

  private static long lastCommitNamed(Database db, String message) {
    return db.history()
        .commitsAfter(0)
        .filter(one -> one.message().equals(message))
        .toList()
        .getLast()
        .number();
  }

  @Test
  void importStoresNothingOfAlternativesInTheArea() {
    Ref<Part> pipe = partIn("", "main");
    Keelson db = open(firm());
    for (String name : List.of("classified one", "classified two")) {
      try (ObjectEditingSession trial = db.alternative(name)) {
        trial.write("classified label", tx -> retag(tx, pipe, "classified value"));
      }
    }
    Path file = scratch.resolve("export.jsonl");
    keelson("export", file, "--without-alternative=classified two", cluster.at()).succeeds();

    keelson("import", file, "--area=ferry", cluster.at()).succeeds();

    Database group = connect(yard());
    List<String> stored =
        group
            .history()
            .commitsAfter(0)
            .flatMap(commit -> group.history().changes(commit.number()).stream())
            .map(change -> Objects.requireNonNullElse(change.after(), new byte[0]))
            .map(value -> new String(value, ISO_8859_1))
            .toList();
    assertThat(String.join("", stored)).contains("main").doesNotContain("classified");
    assertThat(db.viewAlternative("classified one (2)").edits()).hasSize(1);
  }

  @Test
  void copyIntoAnAreaTakesNothingThatAnAreaRefersToElsewhere() throws IOException {
    Ref<Part> own = partIn("ferry", "main");
    Ref<Part> secret = partIn("", "classified");
    Keelson db = open(firm().withArea("ferry"));
    Ref<Ship> ship = db.update(tx -> tx.create(new Ship(List.of(own, secret))));
    Root<Ref<Ship>> sister = Root.of("sister", Ship.class);

    db.copy(ship, sister, Shared.of());

    assertThat(db.<Ship>read(view -> view.get(view.root(sister))).parts())
        .hasSize(2)
        .contains(secret)
        .doesNotContain(own);
    assertThat(seenBy(yard())).doesNotContain("classified");
  }

  /** Has the group store, under an id of its own, what the firm has in another object. */
  private void plant(long own, long model) {
    byte[] bytes = connect(firm()).read(view -> Objects.requireNonNull(view.get(model)));
    connect(yard())
        .write(
            tx -> {
              Upkeep.bypass(tx);
              Writer.load(tx, List.of(new Write(own, Write.Kind.BLIND, bytes)));
            });
  }

  private Ref<Ship> ferryWith(List<Ref<Part>> parts) {
    Ref<Ship> ship = open(firm().withArea("ferry")).update(tx -> tx.create(new Ship(parts)));
    open(firm()).write(tx -> tx.setRoot(Root.of("ferry", Ship.class), ship));
    return ship;
  }

  private Run exportFerry(String... options) {
    return keelson("export", exported(), "--force", "--root=ferry", List.of(options), cluster.at());
  }

  private Path exported() {
    return scratch.resolve("ferry.jsonl");
  }

  @Test
  void exportOfARootTakesNothingOfAnotherAreaThatAGroupRefersTo() throws IOException {
    area("create", "navy");
    Ref<Part> own = partIn("ferry", "main");
    var parts = List.of(own, partIn("navy", "classified"), partIn("", "classified too"));
    Ref<Ship> ship = ferryWith(List.of(own));
    plant(ship.id(), open(firm()).update(tx -> tx.create(new Ship(parts))).id());

    String at = "--at=" + open(firm()).history().newest();

    for (Run run : List.of(exportFerry("--type=Part", "--csv"), exportFerry(at), exportFerry())) {
      run.succeeds();
      assertThat(run.err()).contains("--follow 'navy'", "--follow ''");
    }

    assertThat(Files.readString(exported()))
        .contains("main")
        .doesNotContain("classified", "deleted");
  }

  @Test
  void exportTakesWhatEveryoneMayReadAndTheAreasThatItIsToldToFollow() throws IOException {
    area("create", "catalogue");
    area("grant", "catalogue", "everyone", "read");
    Ref<Part> gone = partIn("", "gone");
    ferryWith(List.of(partIn("catalogue", "DN50"), partIn("", "customer"), gone));
    open(firm()).write(tx -> tx.delete(gone));

    exportFerry().succeeds();
    assertThat(Files.readString(exported())).contains("DN50", "deleted").doesNotContain("customer");
    String bob = "--credentials=" + yard().credentials();
    keelson("export", exported(), "--force", "--root=ferry", cluster.at().getFirst(), bob)
        .succeeds();
    assertThat(Files.readString(exported())).contains("DN50");

    exportFerry("--follow=").succeeds();
    assertThat(Files.readString(exported())).contains("DN50", "customer");
    keelson("import", exported(), "--replace-roots", cluster.at()).succeeds();
  }

  @Test
  void aColumnLeadsOutOfAnAreaOnlyToWhatEveryoneMayRead() throws IOException {
    record Pipe(String tag, Ref<Part> material) {}
    area("create", "navy");
    area("create", "catalogue");
    area("grant", "catalogue", "everyone", "read");
    Keelson ferry = open(firm().withArea("ferry"));
    Table<Pipe> pipes = ferry.update(tx -> tx.createTable(Pipe.class));
    for (Ref<Part> material : List.of(partIn("ferry", "steel"), partIn("catalogue", "brass"))) {
      ferry.write(tx -> pipes.create(tx, new Pipe("main", material)));
    }
    assertThat(keelson("query", pipes.id(), "--select=material/tag", cluster.at()).succeeds())
        .contains("steel", "brass");
    Ref<Part> secret = partIn("navy", "classified");
    ferry.write(tx -> pipes.create(tx, new Pipe("planted", secret)));

    Run query = keelson("query", pipes.id(), "--select=tag,material/tag", cluster.at());

    query.failsWith("leads out of its area");
    assertThat(query.out()).doesNotContain("classified");
  }

  @Test
  void toolsBelieveNoTableOfAGroupAboutAnotherShip() throws IOException {
    area("create", "navy");
    Keelson navy = open(firm().withArea("navy"));
    Table<Part> secrets = navy.update(tx -> tx.createTable(Part.class));
    Ref<Part> secret = navy.update(tx -> secrets.create(tx, new Part("classified")));
    Ref<Part> entries = partIn("ferry", "takes the definition");
    Ref<Part> member = partIn("ferry", "takes the mark");
    Ref<Part> pointer = partIn("ferry", "takes a reference");
    ferryWith(List.of(entries, member));
    record Deck(Table<Part> parts) {}
    plant(entries.id(), secrets.id());
    plant(member.id(), navy.update(tx -> secrets.create(tx, new Part("marked"))).id());
    plant(pointer.id(), navy.update(tx -> tx.create(new Deck(secrets))).id());
    assertThat(keelson("query", secrets.id(), cluster.at()).succeeds()).contains("classified");

    Run export = exportFerry();

    export.succeeds();
    assertThat(export.err()).contains("--follow 'navy'");
    assertThat(Files.readString(exported())).doesNotContain("classified", "" + secret.id());
    assertThat(keelson("query", entries.id(), cluster.at()).out()).doesNotContain("classified");
    keelson("query", pointer.id(), "parts", cluster.at()).failsWith("leads out of its area");
  }

  @Test
  void groupDuplicatesAnObjectThatRefersOutside() {
    Ref<Part> article = partIn("", "DN50");
    Ref<Ship> ship =
        open(firm().withArea("ferry")).update(tx -> tx.create(new Ship(List.of(article))));
    Keelson db = open(yard());

    Ref<Ship> copy = db.update(tx -> tx.create(tx.get(ship)));

    assertThat(db.<Ship>read(view -> view.get(copy)).parts()).containsExactly(article);
  }

  @Test
  void checkFindsMembersOutsideTheirTablesAreaAndACopyMendsThem() {
    Table<Part> parts = open(firm().withArea("ferry")).update(tx -> tx.createTable(Part.class));
    Keelson blind = open(firm());
    blind.write(tx -> tx.setRoot(Root.ofTable("damaged", Part.class), parts));
    ((Client) blind.raw()).session.cache().setRights(Rights.FULL);
    blind.write(tx -> IntStream.range(0, 600).forEach(i -> parts.create(tx, new Part("p" + i))));

    assertThat(keelson("check", cluster.at()).out())
        .containsPattern("Member \\d+ is outside all areas")
        .containsPattern("Index node \\d+ is outside all areas");

    area("copy", "ferry", "damaged", "mended");
    Root<Table<Part>> mended = Root.ofTable("mended", Part.class);
    assertThat(open(yard()).<Long>read(view -> view.root(mended).all(view).map(view::get).count()))
        .isEqualTo(600);
    Keelson db = open(firm());
    db.write(tx -> parts.all(tx).toList().forEach(tx::delete));
    db.dropTable(parts);
    keelson("check", cluster.at()).succeeds();
  }
}
