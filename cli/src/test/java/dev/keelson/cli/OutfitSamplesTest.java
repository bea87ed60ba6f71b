package dev.keelson.cli;

import static dev.keelson.cli.Clusters.GONE;
import static dev.keelson.cli.Run.keelson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.cli.SampleShip.Pipe;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.ConflictException;
import dev.keelson.client.View;
import dev.keelson.client.internal.table.TableDefinition;
import dev.keelson.client.internal.table.TableFormat;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.ObjectEditingSession;
import dev.keelson.objects.ObjectTransaction;
import dev.keelson.objects.ObjectView;
import dev.keelson.objects.Ref;
import dev.keelson.testkit.TestDatabase;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The baselines, the alternative and the session files that releases stored open whole. */
class OutfitSamplesTest extends SamplesFixture {
  @Test
  void tablesKeepTheirFormatUntilOldClientsAreShutOut() throws IOException {
    unpackCluster(Release.FIFTH);
    runCluster(
        options -> {
          String at = "--cluster=" + String.join(",", options.addresses());
          try (Keelson db = Keelson.connect(options)) {
            assertFormats(db, TableFormat.TYPED, TableFormat.UNTYPED);
            keelson("status", "--wait", at).succeeds();
            keelson("upgrade", "finish", at).succeeds();
            assertFormats(db, TableFormat.TYPED, TableFormat.UNTYPED);
            keelson("upgrade", "oldest-client", "0.6", at).succeeds();
            assertFormats(db, TableFormat.TYPED, TableFormat.TYPED);
            keelson("upgrade", "oldest-client", "0.8", at).succeeds();
            assertFormats(db, TableFormat.SPREAD, TableFormat.TYPED);
            assertWholeAndWritable(Release.FIFTH, db);
            keelson("check", at).succeeds();
          }
        });
  }

  private static void assertFormats(Keelson db, TableFormat ofNew, TableFormat afterAddIndex) {
    var created = db.update(tx -> tx.createTable(SampleOutfit.Fitting.class, SampleOutfit.BY_BOX));
    var old = db.read(view -> view.root(SampleOutfit.OUTFIT));
    db.addIndex(old, SampleOutfit.BY_BOX);
    assertThat(List.of(created, old))
        .extracting(table -> db.raw().read(view -> TableDefinition.read(view, table.id())).format())
        .containsExactly(ofNew, afterAddIndex);
  }

  @ParameterizedTest
  @EnumSource(from = "FIFTH")
  void baselinesOutlastTheEndOfTheUpgrade(Release release) throws IOException {
    unpackCluster(release);
    for (int start = 0; start < 2; start++) {
      runCluster(
          options -> {
            String at = "--cluster=" + String.join(",", options.addresses());
            try (Keelson db = Keelson.connect(options)) {
              assertBaselines(db);
              keelson("status", "--wait", at).succeeds();
              keelson("upgrade", "finish", at).succeeds();
              assertWholeAndWritable(release, db);
              keelson("check", at).succeeds();
            }
          });
    }
  }

  @ParameterizedTest
  @CsvSource({
    "FIFTH, ann, -20",
    "FIFTH, trial, -10",
    "SIXTH, ann, -20",
    "SIXTH, trial, -10",
    "SEVENTH, ann, -20",
    "SEVENTH, trial, -10"
  })
  void unsavedEditsAreShownAndSaved(Release release, String name, int frame) throws IOException {
    unpackCluster(release);
    Path file = copyOf(release, "ann.work");
    runCluster(
        options -> {
          try (Keelson db = Keelson.connect(options.withName("ann"));
              var session = name.equals("ann") ? db.edit(file) : db.alternative(name)) {
            assertShownAndSaved(db, session, name, frame);
          }
        });
  }

  @ParameterizedTest
  @CsvSource({
    "FIFTH, ann",
    "FIFTH, trial",
    "SIXTH, ann",
    "SIXTH, trial",
    "SEVENTH, ann",
    "SEVENTH, trial"
  })
  void unsavedEditsClashWithNewcomersAndKeepTheColleaguesRoots(Release release, String name)
      throws IOException {
    unpackCluster(release);
    Path file = copyOf(release, "ann.work");
    List<String> ships = IntStream.range(0, 500).mapToObj(n -> "ship-" + n).toList();
    runCluster(
        options -> {
          try (Keelson db = Keelson.connect(options.withName("ann"));
              var session = name.equals("ann") ? db.edit(file) : db.alternative(name)) {
            db.write(
                tx -> {
                  // One in each piece of the stored query.
                  IntStream.of(-50, 9000).forEach(frame -> SampleOutfit.fit(tx, frame, frame + 1));
                  ships.forEach(ship -> tx.raw().setRoot(ship, tx.root(SampleOutfit.GRAMS).id()));
                });
            var clashes = session.clashes();
            assertThat(clashes).filteredOn(clash -> clash.entry().isPresent()).hasSize(2);
            clashes.forEach(session::keepMine);
            session.save();
            assertThat(db.raw().<Map<String, Long>>read(View::roots).keySet())
                .containsAll(ships)
                .contains(SampleOutfit.countOf(name).name());
          }
        });
  }

  @ParameterizedTest
  @EnumSource(from = "SIXTH")
  void offlineEditsAreShownOfflineAndSavedOnline(Release release) throws IOException {
    unpackCluster(release);
    Path file = copyOf(release, "offline.work");
    Path cache = copyOf(release, "laptop.cache");
    try (FileChannel _ = awaitTurn();
        Keelson db = Keelson.connect(ClientOptions.of("127.0.0.1:6890").withCacheFile(cache));
        var session = db.edit(file)) {
      assertThat(session.edits())
          .map(Object::toString)
          .containsExactly("widen", "remove", "branch", "narrow");
      assertOfflineEdits(session.offline());
      // A copy of the file may have given out its spare ids.
      assertThatThrownBy(() -> session.write("new", ObjectTransaction::createSum))
          .hasMessageContaining("no spare ids");
    }
    runCluster(
        options -> {
          try (Keelson db = Keelson.connect(options.withCacheFile(cache));
              var session = db.edit(file)) {
            session.save();
            db.write(OutfitSamplesTest::assertOfflineEdits);
          }
        });
  }

  private static void assertOfflineEdits(ObjectView view) {
    List<Ref<Pipe>> pipes = view.get(view.root(SampleShip.DECK)).pipes();
    assertThat(view.get(pipes.get(10)))
        .isEqualTo(SampleEdits.withBore(SampleShip.pipe(10, pipes).orElseThrow(), 77));
    assertThat(view.find(pipes.get(11))).isEmpty();
    assertThat(view.get(view.root(SampleEdits.BRANCH))).isEqualTo(SampleEdits.branch(20, pipes));
  }

  @ParameterizedTest
  @EnumSource(from = "SIXTH")
  void aMergeIsKeptAndClashesStayUntilTheyAreSettled(Release release) throws IOException {
    unpackCluster(release);
    Path file = copyOf(release, "clashing.work");
    runCluster(
        options -> {
          try (Keelson db = Keelson.connect(options);
              var session = db.edit(file)) {
            List<Ref<Pipe>> pipes = pipes(db);
            Pipe shown = session.read(view -> view.get(pipes.get(23)));
            assertThat(shown).isEqualTo(new Pipe("new pipe-23", -1, Optional.of(pipes.get(22))));
            assertThatThrownBy(session::save).isInstanceOf(ConflictException.class);
            var clashes = session.clashes();
            assertThat(clashes)
                .map(clash -> clash.edit().toString())
                .containsExactly("modified", "put");
            clashes.forEach(clash -> session.discard(clash.edit()));
            session.save();
            for (int number : List.of(20, 22, 23)) {
              Pipe theirs = SampleShip.pipe(number, pipes).orElseThrow();
              Pipe saved = db.read(view -> view.get(pipes.get(number)));
              assertThat(saved).isEqualTo(number == 20 ? SampleEdits.renamed(theirs) : theirs);
            }
          }
        });
  }

  @ParameterizedTest
  @EnumSource(from = "SIXTH")
  void clashesInAnOldFileAreMergedByFieldWithoutAQuestion(Release release) throws IOException {
    unpackCluster(release);
    Path file = copyOf(release, "clashing.work");
    runCluster(
        options -> {
          try (Keelson db = Keelson.connect(options);
              var session = db.edit(file)) {
            session.clashes().forEach(clash -> session.merge(clash, Pipe.class, Assertions::fail));
            session.save();
            List<Ref<Pipe>> pipes = pipes(db);
            for (int number : List.of(20, 22, 23)) {
              Pipe saved = db.read(view -> view.get(pipes.get(number)));
              assertThat(saved)
                  .isEqualTo(SampleEdits.renamed(SampleShip.pipe(number, pipes).orElseThrow()));
            }
          }
        });
  }

  @Test
  void anExportRefusesAnAlternativeThatDidNotStoreWhichRootsItRead() throws IOException {
    unpackCluster(Release.FIFTH);
    runCluster(
        options -> {
          String at = "--cluster=" + String.join(",", options.addresses());
          Path file = folder.resolve("ship.jsonl");
          keelson("export", at, file).failsWith("alternative \"trial\", the edit \"count\"");
          keelson("export", at, file, "--without-alternative=trial").succeeds();
        });
  }

  @ParameterizedTest
  @EnumSource(from = "SIXTH")
  void theExportHasTheAlternative(Release release) throws IOException {
    try (TestDatabase target = TestDatabase.start()) {
      String at = "--cluster=" + target.addresses().getFirst();
      keelson("import", at, copyOf(release, "ship.jsonl")).succeeds();
      Keelson db = Keelson.of(target.connect());
      try (var trial = db.alternative(SampleOutfit.ALTERNATIVE)) {
        assertShownAndSaved(db, trial, SampleOutfit.ALTERNATIVE, -10);
      }
    }
  }

  @ParameterizedTest
  @EnumSource(from = "FIFTH")
  void theRestoredChainHasTheBaselinesAndTheAlternative(Release release) throws IOException {
    try (FileChannel _ = awaitTurn();
        TestDatabase target = TestDatabase.start()) {
      String at = "--cluster=" + target.addresses().getFirst();
      keelson("restore", "--promote", GONE, at, backupsOf(release)).succeeds();
      Keelson db = Keelson.of(target.connect());
      assertBaselines(db);
      try (var trial = db.alternative(SampleOutfit.ALTERNATIVE)) {
        assertShownAndSaved(db, trial, SampleOutfit.ALTERNATIVE, -10);
      }
    }
  }

  private static void assertBaselines(Keelson db) {
    for (String name : List.of("approved", "released")) {
      try (var baseline = db.history().asOf(name)) {
        assertOutfit(baseline, IntStream.range(0, SampleOutfit.APPROVED));
      }
    }
  }

  private static void assertShownAndSaved(
      Keelson db, ObjectEditingSession session, String name, int frame) {
    assertThat(session.edits()).map(Object::toString).containsExactly("count", "fit");
    assertThat(session.clashes()).isEmpty();
    long shown = session.read(view -> countBesideTheNewFitting(view, name, frame));
    session.save();
    long saved = db.read(view -> countBesideTheNewFitting(view, name, frame));
    assertThat(List.of(shown, saved)).containsOnly((long) SampleOutfit.FITTINGS);
  }

  private static long countBesideTheNewFitting(ObjectView view, String name, int frame) {
    assertOutfit(
        view, IntStream.concat(IntStream.of(frame), IntStream.range(0, SampleOutfit.FITTINGS)));
    return view.get(view.root(SampleOutfit.countOf(name))).fittings();
  }
}
