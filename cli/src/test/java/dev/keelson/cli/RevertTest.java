package dev.keelson.cli;

import static dev.keelson.cli.Run.keelson;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.internal.txn.Tx;
import dev.keelson.objects.Index;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.KeyIndex;
import dev.keelson.objects.Ref;
import dev.keelson.objects.RefSet;
import dev.keelson.objects.Root;
import dev.keelson.objects.StoredAs;
import dev.keelson.objects.Sum;
import dev.keelson.objects.Table;
import dev.keelson.objects.WrongTypeException;
import dev.keelson.protocol.Undoes;
import dev.keelson.protocol.Undoes.Kind;
import dev.keelson.testkit.TestDatabase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One command takes back an author's commits, and keeps what others did meanwhile. */
class RevertTest {
  record Part(int kg, String status) {}

  private static final KeyIndex<Part, Integer> BY_KG = KeyIndex.of(Part.class, "kg", Integer.class);

  @AutoClose final TestDatabase database = TestDatabase.start();
  final Keelson ann = Keelson.of(database.connect(database.options().withName("ann")));
  final Keelson script = Keelson.of(database.connect(database.options().withName("script")));
  final String cluster = "--cluster=" + String.join(",", database.options().addresses());
  final Table<Part> table = ann.update(tx -> tx.createTable(Part.class, BY_KG));
  final Sum weight = ann.update(tx -> tx.createSum());
  final List<Ref<Part>> parts =
      ann.update(
          tx -> IntStream.range(0, 8).mapToObj(_ -> table.create(tx, new Part(0, "new"))).toList());
  final long start = ann.history().newest();

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void theResultIsAsIfTheScriptHadNeverRun(int seed) {
    Random random = new Random(seed);
    List<Part> expected = new ArrayList<>(saved());
    for (int step = 0; step < 40; step++) {
      int n = random.nextInt(parts.size());
      String status = "step " + step;
      switch (random.nextInt(4)) {
        case 0 -> {
          ann.write(tx -> tx.modify(parts.get(n), part -> new Part(part.kg, status)));
          expected.set(n, new Part(0, status));
        }
        case 1 -> script.write(tx -> table.create(tx, new Part(n, status)));
        default -> setKg(script, parts.get(n), random.nextInt(1, 4));
      }
    }
    List<Part> spoiled = saved();
    assertThat(revert().succeeds()).contains("kg: ", "goes", "--apply");
    assertThat(saved()).isEqualTo(spoiled);

    revert("--apply").succeeds();
    assertThat(saved()).isEqualTo(expected);
    assertThat(ann.<Long>read(weight::get)).isZero();
    assertThat(ann.<List<Ref<Part>>>read(view -> table.range(view, BY_KG, null, null).toList()))
        .containsExactlyInAnyOrderElementsOf(parts);
    revert("--apply").exitsWith(1);

    ann.history().undo(ann.history().newest());
    assertThat(saved()).isEqualTo(spoiled);
  }

  @Test
  void aFieldThatWasChangedAgainIsAConflictAndCanBeKept() {
    setKg(script, parts.get(0), 20);
    setKg(script, parts.get(0), 30);
    setKg(script, parts.get(1), 5);
    setKg(ann, parts.get(0), 20);

    Run refused = revert("--apply");
    refused.failsWith("--keep-conflicts");
    assertThat(refused.out()).contains("Conflict: object " + parts.get(0).id() + ", kg");
    assertThat(saved().get(1).kg).isEqualTo(5);

    revert("--apply", "--keep-conflicts").succeeds();
    assertThat(saved()).extracting(Part::kg).startsWith(20, 0);
    assertThat(ann.<Long>read(weight::get)).isEqualTo(20);
  }

  record Span(int aft, int fore) {
    Span {
      if (aft > fore) {
        throw new IllegalArgumentException("aft is before fore");
      }
    }
  }

  @Test
  @ExpectedToFail(value = "The command has no classes", withExceptions = WrongTypeException.class)
  void fieldsThatARecordRefusesTogetherAreNotStored() {
    Ref<Span> span = ann.update(tx -> tx.create(new Span(3, 10)));
    script.write(tx -> tx.modify(span, old -> new Span(old.aft, 100)));
    ann.write(tx -> tx.modify(span, old -> new Span(50, old.fore)));

    revert("--apply");

    assertThat(ann.<Span>read(view -> view.get(span)).aft).isEqualTo(50);
  }

  @Test
  void fieldsThatAMigrationChangedTogetherStayTogether() {
    @StoredAs("Plate")
    record Old(String size, String status) {}
    @StoredAs("Plate")
    record Next(int length, int width, String status) {}
    List<Long> plates =
        ann.update(tx -> Stream.of(1, 2).map(_ -> tx.create(new Old("3x4", "new")).id()).toList());
    byte[] migrated = ann.update(tx -> tx.raw().get(tx.create(new Next(3, 4, "spoiled")).id()));
    script.raw().write(tx -> plates.forEach(id -> tx.put(id, migrated)));
    Ref<Next> edited = Ref.of(Next.class, plates.getFirst());
    ann.write(tx -> tx.modify(edited, old -> new Next(5, old.width, old.status)));

    assertThat(revert("--apply", "--keep-conflicts").succeeds()).contains("size, width: added");
    setStatus(script, parts.get(0), "spoiled");
    revert("--apply", "--keep-conflicts").succeeds();

    assertThat(ann.<Next>read(view -> view.get(edited))).isEqualTo(new Next(5, 4, "new"));
    assertThat(ann.<Old>read(view -> view.get(Ref.of(Old.class, plates.getLast()))))
        .isEqualTo(new Old("3x4", "new"));
  }

  /** So no command can tell the record whose mix is unreadable from the one whose mix it owes. */
  @Test
  void aConstructorsCheckLeavesNoTraceInWhatIsStored() {
    @StoredAs("Span")
    record Unchecked(int aft, int fore) {}
    ann.write(
        tx ->
            assertThat(tx.raw().get(tx.create(new Span(3, 10)).id()))
                .isEqualTo(tx.raw().get(tx.create(new Unchecked(3, 10)).id())));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRevertedCommitWhoseValueStayedCannotBeUndone(boolean changesAnother) {
    setStatus(script, parts.get(0), "spoiled");
    if (changesAnother) {
      setStatus(script, parts.get(1), "spoiled");
    }
    long mended = setStatus(script, parts.get(0), "new");
    revert("--apply").succeeds();
    long reverted = ann.history().newest();

    keelson("undo", mended, cluster).failsWith("undone already, by commit " + reverted);
    assertThat(saved()).extracting(Part::status).containsOnly("new");

    long back = ann.history().undo(reverted);
    ann.history().undo(mended);
    assertThat(saved().getFirst().status).isEqualTo("spoiled");
    keelson("undo", back, cluster).exitsWith(1);
  }

  @Test
  void norCanARevertedDeletionOfWhatTheAuthorHadCreated() {
    Ref<Part> passing = script.update(tx -> table.create(tx, new Part(1, "passing")));
    long deletion = script.write(tx -> tx.delete(passing));
    setStatus(script, parts.get(1), "spoiled");
    revert("--apply").succeeds();
    long reverted = ann.history().newest();

    keelson("undo", deletion, cluster).failsWith("undone already");
    assertThat(ann.<Long>read(view -> table.all(view).count())).isEqualTo(parts.size());
    revert("--apply").failsWith("no commit to revert");

    ann.history().undo(reverted);
    ann.history().undo(deletion);
    assertThat(ann.<List<Ref<Part>>>read(view -> table.all(view).toList())).contains(passing);
  }

  @Test
  void theTraceOfARevertIsNoConflictForAnother() {
    setStatus(script, parts.get(0), "spoiled");
    long since = ann.history().newest();
    ann.write(tx -> tx.modify(parts.get(0), part -> new Part(5, part.status)));
    setStatus(script, parts.get(0), "new");
    revert("--apply").succeeds();

    keelson("revert", "--author=ann", "--since", since, "--apply", cluster).succeeds();
    assertThat(saved()).containsOnly(new Part(0, "new"));
  }

  @Test
  void aCommitThatAColleagueHasUndoneIsLeftOut() {
    setKg(script, parts.get(0), 5);
    ann.history().undo(setKg(script, parts.get(1), 7));
    ann.history().undo(ann.history().undo(setKg(script, parts.get(2), 9)));

    assertThat(revert("--apply").succeeds()).contains("undone already", "Sum " + weight.id());
    assertThat(saved()).extracting(Part::kg).containsOnly(0);
    assertThat(ann.<Long>read(weight::get)).isZero();
  }

  @Test
  void thePartsOfALargeUndoCountOnlyTogether() {
    List<Long> large =
        IntStream.range(0, 70)
            .mapToObj(_ -> ann.raw().update(tx -> tx.create(new byte[1_000_000])))
            .toList();
    long mistake = script.raw().write(tx -> large.forEach(tx::delete));
    long lastPart = script.history().undo(mistake);
    setKg(script, parts.get(0), 5);

    for (long since : List.of(mistake, lastPart - 1)) {
      keelson("revert", "--author=script", "--since", since, "--apply", cluster)
          .failsWith("a part of the undo of commit " + mistake);
    }
    assertThat(revert("--apply").succeeds()).contains(mistake + " has been undone already");
    assertThat(saved()).extracting(Part::kg).containsOnly(0);
    assertThat(large).allMatch(id -> ann.raw().read(view -> view.version(id) <= lastPart));

    ann.history().undo(lastPart);
    revert("--apply").failsWith("not all are in force");
  }

  @Test
  void commitsThatDoNotFitOneTransactionAreRevertedInTurn() {
    List<Long> large =
        IntStream.range(0, 70)
            .mapToObj(_ -> ann.raw().update(tx -> tx.create(new byte[1_000_000])))
            .toList();
    List<Long> commits = large.stream().map(id -> script.raw().write(tx -> tx.delete(id))).toList();

    long middle = commits.get(2);
    revert("--apply").failsWith("first with --since " + middle);
    keelson("revert", "--author=script", "--since", middle, "--apply", cluster).succeeds();
    revert("--apply", "--until", middle).succeeds();
    assertThat(large).allMatch(id -> ann.raw().read(view -> view.get(id) != null));
  }

  @Test
  void aCommitWhoseUndoIsUnfinishedIsRefused() {
    long mistake = setKg(script, parts.get(0), 5);
    ann.write(
        tx -> {
          tx.modify(parts.get(0), part -> new Part(0, part.status));
          ((Tx) tx.raw()).describeUndo(Undoes.of(Kind.PART, mistake), "The first part", true);
        });

    revert("--apply").failsWith("not all are in force");
  }

  @Test
  void aRepeatedRevertLeavesWhatAColleagueHasSetSince() {
    setStatus(script, parts.get(0), "approved");
    script.write(tx -> tx.delete(parts.get(1)));
    revert("--apply").succeeds();
    setStatus(ann, parts.get(0), "approved");
    ann.write(tx -> tx.delete(parts.get(1)));
    setStatus(script, parts.get(2), "approved");

    revert("--apply").succeeds();
    assertThat(ann.<List<Part>>read(view -> view.getAll(table.all(view).toList())))
        .hasSize(7)
        .extracting(Part::status)
        .startsWith("approved", "new");
  }

  @Test
  void aCommitWhoseUndoWasRevertedIsInForce() {
    ann.history().undo(setKg(script, parts.get(0), 5));
    keelson("revert", "--author=ann", "--since", start, "--apply", cluster).succeeds();
    assertThat(saved().getFirst().kg).isEqualTo(5);

    revert("--apply").succeeds();
    assertThat(saved().getFirst().kg).isZero();
    assertThat(ann.<Long>read(weight::get)).isZero();
  }

  @ParameterizedTest
  @EnumSource
  void noWriterCanPassOffACommitAsUndone(Kind kind) {
    for (Keelson writer : List.of(script, ann)) {
      List<Long> commits =
          List.of(
              setStatus(script, parts.get(0), "spoiled"),
              script.write(tx -> weight.add(tx, 7)),
              script.write(tx -> tx.setRoot(Root.of("cover", Part.class), parts.get(0))));
      for (long commit : commits) {
        writer.write(
            tx -> {
              tx.modify(parts.get(7), part -> new Part(part.kg + 1, part.status));
              ((Tx) tx.raw()).describeUndo(Undoes.of(kind, commit), "Undo commit " + commit, true);
            });
      }

      revert("--apply").succeeds();
      assertThat(saved()).extracting(Part::status).containsOnly("new");
      assertThat(saved().getLast().kg).isEqualTo(writer.equals(script) ? 0 : 3);
      assertThat(ann.<Long>read(weight::get)).isZero();
      assertThat(ann.raw().<Boolean>read(view -> view.root("cover").isPresent())).isFalse();
    }
  }

  @Test
  void damageThatCallsItselfARevertIsReverted() {
    long first = setStatus(script, parts.get(0), "spoiled");
    script.write(
        tx -> {
          tx.modify(parts.get(0), part -> new Part(9, "worse"));
          ((Tx) tx.raw()).describeUndo(Undoes.of(Kind.REVERT, first), "A revert", true);
        });

    revert("--apply").succeeds();
    assertThat(saved()).containsOnly(new Part(0, "new"));
  }

  @Test
  void anUnchangedSaveBringsNoUndoneValueBack() {
    long plain = ann.raw().update(tx -> tx.create(new byte[] {1}));
    long mistake =
        script.write(
            tx -> {
              tx.put(parts.get(0), new Part(999, "new"));
              tx.put(parts.get(1), new Part(999, "new"));
              tx.raw().put(plain, new byte[] {2});
            });
    ann.write(
        tx -> {
          parts.subList(0, 2).forEach(part -> tx.put(part, tx.get(part)));
          tx.raw().put(plain, new byte[] {2});
        });
    ann.history().undo(mistake);
    setStatus(script, parts.get(0), "spoiled");
    script.write(tx -> tx.put(parts.get(1), new Part(7, "new")));
    script.raw().write(tx -> tx.put(plain, new byte[] {3}));

    revert("--apply").succeeds();

    assertThat(saved()).containsOnly(new Part(0, "new"));
    assertThat(ann.raw().<byte[]>read(view -> view.get(plain))).containsExactly(1);
  }

  @Test
  void aValueThatAnUnchangedSaveKeptStaysInASecondRevert() {
    setStatus(script, parts.get(0), "approved");
    setStatus(ann, parts.get(0), "approved");
    setStatus(script, parts.get(1), "spoiled");
    revert("--apply", "--keep-conflicts").succeeds();
    script.write(tx -> tx.put(parts.get(0), new Part(7, "approved")));

    revert("--apply").succeeds();

    assertThat(saved().getFirst()).isEqualTo(new Part(0, "approved"));
  }

  @Test
  void aLaterWriteIsAConflictWhateverItsValue() {
    setStatus(script, parts.get(0), "approved");
    setStatus(ann, parts.get(0), "rejected");
    setStatus(ann, parts.get(0), "approved");
    setStatus(script, parts.get(1), "approved");
    setStatus(ann, parts.get(1), "approved");
    setStatus(script, parts.get(2), "new");
    setKg(ann, parts.get(2), 4);

    Run refused = revert("--apply");
    refused.failsWith("--keep-conflicts");
    assertThat(refused.out().lines().filter(line -> line.startsWith("Conflict"))).hasSize(2);
    revert("--apply", "--keep-conflicts").succeeds();
    assertThat(saved()).extracting(Part::status).startsWith("approved", "approved", "new");
  }

  @Test
  void soIsOneOfAnEntryOrARoot() {
    Root<Ref<Part>> cover = Root.of("cover", Part.class);
    RefSet<Part> set = ann.update(tx -> tx.createSet(Part.class));
    script.write(
        tx -> {
          set.add(tx, parts.get(0));
          tx.setRoot(cover, parts.get(0));
        });
    List<Long> later =
        List.of(
            ann.write(tx -> tx.setRoot(cover, parts.get(1))),
            ann.write(tx -> tx.setRoot(cover, parts.get(0))),
            ann.write(tx -> set.remove(tx, parts.get(0))),
            ann.write(tx -> set.add(tx, parts.get(0))));

    revert("--apply").failsWith("root \"cover\", ");
    later.reversed().forEach(ann.history()::undo);
    ann.write(tx -> set.add(tx, parts.get(2)));
    revert("--apply").succeeds();
    assertThat(ann.<List<Ref<Part>>>read(view -> set.stream(view).toList()))
        .containsExactly(parts.get(2));
  }

  @Test
  void anUndoLeavesAnEntryThatAColleagueHasRemovedAndAddedAgain() {
    RefSet<Part> set = ann.update(tx -> tx.createSet(Part.class));
    long commit = script.write(tx -> set.add(tx, parts.get(0)));
    ann.write(tx -> set.remove(tx, parts.get(0)));
    ann.write(tx -> set.add(tx, parts.get(0)));

    keelson("undo", commit, cluster).failsWith("Changed since");
    assertThat(ann.<Boolean>read(view -> set.contains(view, parts.get(0)))).isTrue();
  }

  @Test
  void aRevertSeesLaterWorkOnAKeyThatSplitsHaveMoved() {
    Index<Integer, Part> index = ann.update(tx -> tx.createIndex(Integer.class, Part.class));
    ann.write(tx -> IntStream.range(0, 100).forEach(key -> index.put(tx, key, parts.get(0))));
    script.write(tx -> index.put(tx, 9000, parts.get(1)));
    ann.write(tx -> IntStream.range(100, 500).forEach(key -> index.put(tx, key, parts.get(0))));
    ann.write(tx -> index.remove(tx, 9000));
    ann.write(tx -> index.put(tx, 9000, parts.get(1)));

    revert("--apply").failsWith("key 9000");
  }

  @Test
  void aSumThatAColleagueWorkedOutFromTheAuthorsValueIsAConflict() {
    setKg(script, parts.get(0), 5);
    ann.write(
        tx -> {
          weight.add(tx, tx.get(parts.get(0)).kg);
          tx.modify(parts.get(0), part -> new Part(part.kg, "counts twice"));
        });

    revert("--apply").failsWith("Sum " + weight.id());
  }

  record Assembly(List<Ref<Part>> parts) {}

  @Test
  void anObjectThatAColleagueHasUsedStays() {
    RefSet<Part> set = ann.update(tx -> tx.createSet(Part.class));
    List<Ref<Part>> added =
        IntStream.range(0, 4)
            .mapToObj(_ -> script.update(tx -> table.create(tx, new Part(0, "added"))))
            .toList();
    ann.write(tx -> tx.create(new Assembly(List.of(added.get(0)))));
    ann.write(tx -> set.add(tx, added.get(1)));
    ann.write(tx -> tx.setRoot(Root.of("cover", Part.class), added.get(2)));

    revert("--apply").failsWith("would refer to object " + added.get(0).id());
    revert("--apply", "--keep-conflicts").succeeds();
    assertThat(added)
        .map(part -> ann.read(view -> view.find(part)).isPresent())
        .containsExactly(true, true, true, false);
  }

  @Test
  void noReferenceReturnsToAnObjectThatAColleagueHasDeleted() {
    RefSet<Part> set = ann.update(tx -> tx.createSet(Part.class));
    ann.write(tx -> set.add(tx, parts.get(1)));
    Ref<Assembly> assembly = ann.update(tx -> tx.create(new Assembly(List.of(parts.get(0)))));
    script.write(tx -> tx.put(assembly, new Assembly(List.of())));
    script.write(tx -> set.remove(tx, parts.get(1)));
    ann.write(tx -> parts.subList(0, 2).forEach(tx::delete));

    revert("--apply").failsWith("would refer to object " + parts.get(0).id());
    revert("--apply", "--keep-conflicts").succeeds();
    assertThat(ann.read(view -> view.get(assembly)).parts).isEmpty();
    assertThat(ann.<Long>read(view -> set.stream(view).count())).isZero();
  }

  @Test
  void aCreatedObjectThatAColleagueHasTidiedAwayIsNoConflict() {
    RefSet<Part> set = ann.update(tx -> tx.createSet(Part.class));
    Ref<Part> duplicate =
        script.update(
            tx -> {
              weight.add(tx, 9);
              tx.modify(parts.get(0), part -> new Part(9, part.status));
              Ref<Part> made = table.create(tx, new Part(0, "twice"));
              set.add(tx, made);
              return made;
            });
    ann.write(
        tx -> {
          set.remove(tx, duplicate);
          tx.delete(duplicate);
        });

    revert("--apply").succeeds();
    revert("--apply").failsWith("no commit to revert");
    assertThat(saved()).containsOnly(new Part(0, "new"));
    assertThat(ann.<Long>read(weight::get)).isZero();
  }

  record Labelled(long kg, List<String> labels) {}

  @Test
  void markingAnImportedArrayAsAListIsNoChange(@TempDir Path folder) throws IOException {
    String lines =
        """
        {"id": 1, "type": "Labelled", "value": {"kg": 10, "labels": ["a"]}}
        {"root": "plain", "id": 1}
        """;
    keelson("import", Files.writeString(folder.resolve("parts.jsonl"), lines), cluster).succeeds();
    Ref<Labelled> part = ann.read(view -> view.root(Root.of("plain", Labelled.class)));
    script.write(tx -> tx.modify(part, old -> new Labelled(999, old.labels)));
    ann.write(tx -> tx.modify(part, old -> new Labelled(old.kg, List.of("a", "b"))));

    revert("--apply").succeeds();
    assertThat(ann.<Labelled>read(view -> view.get(part)))
        .isEqualTo(new Labelled(10, List.of("a", "b")));
  }

  @Test
  void aDeletedObjectReturnsAndOneThatAColleagueHasBuiltOnIsInTheWay() {
    long deletion = script.write(tx -> tx.delete(parts.get(0)));
    Ref<Part> added = script.update(tx -> table.create(tx, new Part(1, "new")));
    setKg(ann, added, 2);

    revert("--apply").failsWith("object " + added.id());
    revert("--apply", "--until", deletion).succeeds();
    assertThat(saved()).hasSize(8);
  }

  @Test
  void theLogAndABackupCanBeLimitedToASpan(@TempDir Path folder) {
    long first = setKg(script, parts.get(0), 1);
    long second = setKg(ann, parts.get(0), 2);
    setKg(script, parts.get(0), 3);

    assertThat(
            keelson("log", "--author=script", "--since", start, "--until", second, cluster)
                .succeeds()
                .lines())
        .singleElement()
        .asString()
        .startsWith(first + " ");
    assertThat(keelson("log", parts.get(0).id(), "--author=script", cluster).succeeds().lines())
        .hasSize(2);
    Path file = folder.resolve("then");
    keelson("backup", file, "--at", first, cluster).succeeds();
    assertThat(keelson("backup", "verify", file).succeeds()).contains("at commit " + first + ",");
  }

  @Test
  void theLogShowsTheNamesOfASavesEdits() {
    var session = ann.edit();
    for (String status : List.of("check", "approve", "check")) {
      session.write(status, tx -> tx.modify(parts.get(0), part -> new Part(part.kg + 1, status)));
    }
    session.save(tx -> tx.setMessage("Review"));

    assertThat(keelson("log", "-n1", cluster).succeeds())
        .contains("\"Review\"  edits: check, approve");
    assertThat(keelson("log", "-n1", "--json", cluster).succeeds())
        .contains("\"message\":\"Review\",\"edits\":[\"check\",\"approve\"]");
  }

  @Test
  void noLabelKeepsASaveFromCommitting() {
    var session = ann.edit();
    for (int i = 0; i < 30; i++) {
      String label = i == 0 ? (char) 0xD800 + "x".repeat(5000) : i == 1 ? "" : "step " + i;
      session.write(label, tx -> tx.modify(parts.get(0), part -> new Part(part.kg + 1, "new")));
    }

    assertThat(ann.raw().history().commit(session.save()).edits())
        .hasSize(20)
        .startsWith("?" + "x".repeat(98) + "…", "step 2")
        .endsWith("step 19", "… 10 more");
  }

  private long setKg(Keelson db, Ref<Part> ref, int kg) {
    return db.write(
        tx -> {
          weight.add(tx, kg - tx.get(ref).kg);
          tx.modify(ref, part -> new Part(kg, part.status));
        });
  }

  private long setStatus(Keelson db, Ref<Part> ref, String status) {
    return db.write(tx -> tx.modify(ref, part -> new Part(part.kg, status)));
  }

  private List<Part> saved() {
    return ann.read(view -> view.getAll(parts));
  }

  private Run revert(Object... options) {
    return keelson("revert", "--author=script", "--since", start, List.of(options), cluster);
  }
}
