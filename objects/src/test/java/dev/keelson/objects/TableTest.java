package dev.keelson.objects;

import static dev.keelson.objects.Yard.BOX;
import static dev.keelson.objects.Yard.GRAMS;
import static dev.keelson.objects.Yard.PLACE;
import static dev.keelson.objects.Yard.TAG;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.keelson.client.ConflictException;
import dev.keelson.client.DanglingReferenceException;
import dev.keelson.client.Database;
import dev.keelson.client.DuplicateKeyException;
import dev.keelson.client.NoSuchObjectException;
import dev.keelson.client.Transaction;
import dev.keelson.client.UndoRefusedException;
import dev.keelson.client.Watch;
import dev.keelson.client.internal.table.Upkeep;
import dev.keelson.client.internal.view.Roots;
import dev.keelson.objects.Yard.Box;
import dev.keelson.objects.Yard.Part;
import dev.keelson.objects.Yard.Place;
import dev.keelson.objects.Yard.Service;
import dev.keelson.testkit.TestDatabase;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class TableTest {
  @AutoClose final TestDatabase database = TestDatabase.start();
  @AutoClose final Keelson ann = Keelson.of(database.connect());
  @AutoClose final Keelson bob = Keelson.of(database.connect());
  final Yard yard = ann.update(Yard::create);
  final Table<Part> parts = yard.parts();
  final Ref<Part> plate = ann.update(tx -> yard.add(tx, "plate"));

  @Test
  void aBlindWriteOfPlainBytesIsRefusedIfItsObjectHasBecomeAMember() {
    record Note(String text) {}
    Table<Note> notes = ann.update(tx -> tx.createTable(Note.class));
    Ref<Note> note = ann.update(tx -> notes.create(tx, new Note("a")));
    long plain = ann.raw().update(tx -> tx.create(new byte[] {1}));
    try (var blind = ann.raw().begin()) {
      blind.overwrite(plain, new byte[] {2});
      bob.raw().write(tx -> tx.put(plain, Objects.requireNonNull(tx.get(note.id()))));
      assertThatThrownBy(blind::commit).hasMessageContaining("is a member of");
    }
    assertThat(ann.<Long>read(view -> notes.all(view).count())).isEqualTo(2);
  }

  @Test
  void aColdSearchForABoxWaitsOnceForEachLevelAndNotForEachRun() {
    record Block(Box box) {}
    var byBox = BoxIndex.of(Block.class, "box", Box.class);
    Table<Block> blocks = ann.update(tx -> tx.createTable(Block.class, byBox));
    ann.write(
        tx -> {
          for (int n = 0; n < 20_000; n++) {
            int x = n / 2000;
            int y = n / 200 % 10;
            int z = n % 200;
            blocks.create(tx, new Block(new Box(x, y, z, x + 0.5, y + 0.5, z + 0.5)));
          }
        });
    long before = bob.stats().fetchWaits();
    Box room = new Box(2, 2, 100, 7, 7, 101);
    assertThat(bob.<Long>read(view -> blocks.intersecting(view, byBox, room).count()))
        .isEqualTo(72);
    assertThat(bob.stats().fetchWaits() - before).isLessThanOrEqualTo(6);
  }

  @Test
  void theFirstAndLastOfAllTimesSortAtTheEnds() {
    record Permit(LocalDate due, Instant until) {}
    var byDate = KeyIndex.of(Permit.class, "due", LocalDate.class);
    var byInstant = KeyIndex.of(Permit.class, "until", Instant.class);
    LocalDate today = LocalDate.of(2027, 1, 8);
    Table<Permit> permits = ann.update(tx -> tx.createTable(Permit.class, byDate));
    List<Ref<Permit>> all =
        ann.update(
            tx ->
                List.of(
                    permits.create(tx, new Permit(LocalDate.MIN, Instant.MIN)),
                    permits.create(tx, new Permit(today, Instant.EPOCH)),
                    permits.create(tx, new Permit(LocalDate.MAX, Instant.MAX))));
    try (var view = ann.snapshot()) {
      assertThat(permits.range(view, byDate, today, LocalDate.MAX)).containsExactly(all.get(1));
      assertThat(permits.range(view, byDate, null, null)).isEqualTo(all);
    }
    ann.addIndex(permits, byInstant);
    try (var view = ann.snapshot()) {
      assertThat(permits.range(view, byInstant, Instant.MIN, null)).isEqualTo(all);
    }
  }

  @Test
  void aBlindWriteNeitherFailsNorRunsAgainWithTablesOrWithout() {
    String neighbour =
        IntStream.range(0, 10_000)
            .mapToObj(n -> "root " + n)
            .filter(name -> Roots.bucketOf(name) == Roots.bucketOf(Upkeep.ROOT))
            .findFirst()
            .orElseThrow();
    try (TestDatabase without = TestDatabase.start()) {
      for (TestDatabase each : List.of(without, database)) {
        try (Database writer = each.connect();
            Database colleague = each.connect()) {
          long id = writer.update(tx -> tx.create(new byte[] {1}));
          writer.read(view -> view.root(neighbour));
          AtomicInteger runs = new AtomicInteger();
          Consumer<Transaction> body =
              tx -> {
                tx.overwrite(id, new byte[] {(byte) runs.incrementAndGet()});
                colleague.write(other -> other.setRoot(neighbour, other.create(new byte[0])));
                colleague.write(other -> other.put(id, new byte[] {9}));
              };
          writer.write(body);
          try (var open = writer.begin()) {
            body.accept(open);
            open.commit();
          }
          assertThat(colleague.<byte[]>read(view -> Objects.requireNonNull(view.get(id))))
              .containsExactly(2);
        }
      }
    }
  }

  @Test
  void aDeletionOrUndoThatWouldLeaveAReferenceDanglingNamesTheUsers() {
    long creation = ann.<Long>read(view -> view.version(plate));
    Ref<Part> pipe = bob.update(tx -> parts.create(tx, yard.part("pipe").on(plate)));
    List<Consumer<ObjectTransaction>> ways =
        List.of(
            tx -> tx.delete(plate),
            tx -> tx.raw().delete(plate.id()),
            tx -> parts.remove(tx, plate));
    for (var way : ways) {
      assertThatThrownBy(() -> ann.write(way))
          .hasMessageContaining("still used by Part#" + pipe.id())
          .isInstanceOfSatisfying(
              DanglingReferenceException.class,
              e -> assertThat(e.members()).containsExactly(pipe.id()));
    }
    assertThatThrownBy(() -> ann.history().undo(creation))
        .isInstanceOfSatisfying(
            UndoRefusedException.class, e -> assertThat(e.objects()).containsExactly(pipe.id()));
    assertThatThrownBy(() -> ann.write(tx -> tx.delete(yard.items().getFirst())))
        .isInstanceOf(DanglingReferenceException.class);
    assertThatThrownBy(
            () ->
                ann.write(tx -> tx.put(pipe, yard.part("pipe").on(tx.create(yard.part("loose"))))))
        .hasMessageContaining("is in no table");
    assertThatThrownBy(() -> ann.dropTable(parts)).hasMessageContaining("has members");
    ann.write(tx -> List.of(plate, pipe, yard.items().getFirst()).forEach(tx::delete));
    ann.dropTable(parts);
    ann.write(tx -> tx.delete(yard.items().getLast()));
    assertThat(Yard.faults(ann)).isEmpty();
  }

  @Test
  void ofTwoOpenTransactionsThatBreakAConstraintTogetherTheSecondIsRefused() {
    try (var first = ann.begin();
        var twin = bob.begin();
        var deletion = bob.begin();
        var other = bob.begin()) {
      parts.create(first, yard.part("pipe").on(plate));
      yard.add(twin, "pipe");
      deletion.delete(plate);
      yard.add(other, "valve");
      first.commit();
      assertThatThrownBy(twin::commit)
          .isInstanceOf(DuplicateKeyException.class)
          .hasMessageContaining("\"pipe\"");
      assertThatThrownBy(deletion::commit).isInstanceOf(DanglingReferenceException.class);
      other.commit();
    }
    assertThat(ann.read(yard::tags)).containsExactly("pipe", "plate", "valve");
  }

  @Test
  void byteWritesAreMaintainedOrRefused() {
    Document stored =
        Document.decode(
            Objects.requireNonNull(
                ann.raw().read(view -> Objects.requireNonNull(view.get(plate.id())))));
    // So large that a write is not sent the value that it replaces.
    stored.fields().put("mesh", new byte[200_000]);
    for (String tag : List.of("put", "blind", "put again")) {
      stored.fields().put("tag", tag);
      try (Database cold = database.connect()) {
        cold.write(
            tx -> {
              if (tag.equals("blind")) {
                tx.overwrite(plate.id(), stored.encode());
              } else {
                tx.put(plate.id(), stored.encode());
              }
            });
      }
      assertThat(bob.<Optional<Ref<Part>>>read(view -> parts.find(view, TAG, tag))).contains(plate);
    }
    List<Consumer<Transaction>> refused =
        List.of(
            tx -> tx.put(plate.id(), new byte[1]),
            tx -> tx.overwrite(plate.id(), new byte[1]),
            tx -> tx.delete(parts.id()),
            tx -> tx.create(Objects.requireNonNull(tx.get(parts.id()))));
    for (var write : refused) {
      try (Database cold = database.connect()) {
        assertThatThrownBy(() -> cold.write(write)).isInstanceOf(IllegalArgumentException.class);
      }
    }
    try (Database cold = database.connect()) {
      cold.write(tx -> tx.delete(plate.id()));
    }
    assertThat(bob.read(yard::tags)).isEmpty();
    assertThat(Yard.faults(ann)).isEmpty();
  }

  @StoredAs("Part")
  record OlderPart(long grams, UnknownFields rest) {}

  @Test
  void aToolMaintainsIndexesOnFieldsThatItDoesNotKnow() {
    bob.write(tx -> tx.modify(plate.as(OlderPart.class), old -> new OlderPart(7, old.rest)));
    assertThat(
            ann.<List<Ref<Part>>>read(
                view -> parts.where(view, PLACE, new Place(Service.FIRE, 7L)).toList()))
        .containsExactly(plate);
    bob.write(
        tx ->
            Documents.forcePut(
                tx,
                plate,
                new Document(
                    "Part", JsonNodeFactory.instance.objectNode().put("tag", "scripted"))));
    assertThat(ann.<Optional<Ref<Part>>>read(view -> parts.find(view, TAG, "scripted")))
        .contains(plate);
    assertThat(Yard.faults(ann)).isEmpty();
  }

  @Test
  void sessionsClashOnlyOverWhatTheirQueriesWouldNowAnswer() {
    ObjectEditingSession session = ann.edit();
    session.write(
        "route",
        tx -> {
          assertThat(parts.range(tx, TAG, "p", null).findFirst()).contains(plate);
          parts.create(
              tx.keyed("pipe"),
              yard.part("a" + parts.intersecting(tx, BOX, Box.at(3)).count()).on(plate));
        });
    bob.write(
        tx -> IntStream.range(0, 500).forEach(n -> parts.create(tx, yard.part("q" + n).at(4.5))));
    bob.write(tx -> tx.modify(plate, part -> part.at(1)));
    bob.addIndex(parts, GRAMS);
    bob.dropIndex(parts, PLACE);
    assertThat(session.clashes()).isEmpty();
    bob.write(tx -> parts.create(tx, yard.part("z").at(3.5)));
    assertThat(session.clashes()).hasSize(1);
    assertThatThrownBy(session::save).isInstanceOf(ConflictException.class);
    session.redo(session.clashes());
    session.save();
    assertThat(bob.read(yard::tags)).startsWith("a1");
    assertThat(Yard.faults(ann)).isEmpty();
  }

  @Test
  void aSaveThatIsRefusedKeepsItsEdits() {
    ObjectEditingSession session = ann.edit();
    session.write("add", tx -> yard.add(tx, "valve"));
    Ref<Part> mine = session.read(view -> parts.find(view, TAG, "valve").orElseThrow());
    bob.write(tx -> yard.add(tx, "valve"));
    assertThatThrownBy(session::save).isInstanceOf(DuplicateKeyException.class);
    session.write("rename", tx -> tx.modify(mine, part -> part.withTag("valve 2")));
    session.save(tx -> yard.add(tx, "last of " + yard.tags(tx).size()));
    assertThat(bob.read(yard::tags)).containsExactly("last of 3", "plate", "valve", "valve 2");
  }

  @Test
  void editsThatAreMadeOfflineAreFoundAndSaved() throws InterruptedException {
    ObjectEditingSession session = ann.edit();
    session.write("rename", tx -> tx.modify(plate, part -> part.withTag("deck")));
    assertThat(session.read(yard::tags)).containsExactly("deck");
    database.stopNode(1);
    while (ann.isOnline()) {
      Thread.sleep(10);
    }
    session.write(
        "again",
        tx -> tx.modify(parts.find(tx, TAG, "deck").orElseThrow(), part -> part.withTag("hull")));
    assertThat(yard.tags(session.offline())).containsExactly("hull");
    database.startNode(1);
    while (!ann.isOnline()) {
      Thread.sleep(10);
    }
    session.save();
    assertThat(ann.read(yard::tags)).containsExactly("hull");
    assertThat(Yard.faults(ann)).isEmpty();
  }

  @Test
  void anIndexIsAddedWhileAColleagueWrites() throws Exception {
    List<Ref<Part>> all =
        ann.update(tx -> IntStream.range(0, 6000).mapToObj(n -> yard.add(tx, "p" + n)).toList());
    CompletableFuture<Void> build = CompletableFuture.runAsync(() -> ann.addIndex(parts, GRAMS));
    Random random = new Random(1);
    while (!build.isDone()) {
      int n = random.nextInt(all.size());
      bob.write(
          tx ->
              tx.put(
                  all.get(n),
                  new Part(
                      "p" + n,
                      Service.BILGE,
                      n % 2 + 1,
                      Box.at(n),
                      yard.items().getLast(),
                      List.of())));
    }
    build.get();
    assertThat(bob.<Long>read(view -> parts.range(view, GRAMS, null, null).count()))
        .isEqualTo(6001);
    assertThatThrownBy(() -> ann.addIndex(parts, GRAMS.unique()))
        .isInstanceOf(DuplicateKeyException.class);
    bob.write(tx -> yard.add(tx, "as heavy as the others"));
    assertThat(Yard.faults(ann)).isEmpty();
  }

  @Test
  void aLoopThatMovesWhatItFindsMeetsEachOnce() {
    ann.write(
        tx ->
            IntStream.range(1, 20).forEach(n -> parts.create(tx, yard.part("p" + n).at(10.0 * n))));
    Consumer<ObjectTransaction> shift =
        tx -> {
          Box all = new Box(0, 0, 0, 1000, 1, 1);
          List<Ref<Part>> expected = parts.intersecting(tx, BOX, all).toList();
          List<Ref<Part>> met = new ArrayList<>();
          parts
              .intersecting(tx, BOX, all)
              .forEach(
                  found -> {
                    met.add(found);
                    expected.forEach(ref -> tx.modify(ref, part -> part.at(part.box().x0() + 9)));
                    assertThat(parts.intersecting(tx, BOX, all)).hasSize(20);
                  });
          assertThat(met).isEqualTo(expected);
        };
    ann.write(shift.andThen(shift));
    ObjectEditingSession session = ann.edit();
    session.write("once", shift);
    session.write("twice", shift);
  }

  @Test
  void anEditsQueryClashesAsSoonAsItsIndexIsNoLongerMaintained() {
    ObjectEditingSession session = ann.edit();
    session.write(
        "place",
        tx -> {
          assertThat(parts.intersecting(tx, BOX, Box.at(5))).isEmpty();
          parts.create(tx, yard.part("mine").at(5));
        });
    AtomicInteger calls = new AtomicInteger();
    Database killed =
        (Database)
            java.lang.reflect.Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Database.class},
                (proxy, method, arguments) -> {
                  if (calls.incrementAndGet() > 1) {
                    throw new IllegalStateException("killed");
                  }
                  return method.invoke(bob.raw(), arguments);
                });
    assertThatThrownBy(() -> Keelson.of(killed).dropIndex(parts, BOX)).hasMessage("killed");
    bob.write(tx -> parts.create(tx, yard.part("theirs").at(5)));

    assertThatThrownBy(session::save).isInstanceOf(ConflictException.class);
    assertThat(Yard.faults(bob)).isEmpty();
    assertThat(bob.dropIndex(parts, BOX)).isTrue();
  }

  @Test
  void aMemberThatChangesBetweenAnyTwoStepsOfABuildHasOneEntry() {
    Ref<Part> flipped = ann.update(tx -> yard.add(tx, "flipped"));
    AtomicLong steps = new AtomicLong();
    Database interrupted =
        (Database)
            java.lang.reflect.Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Database.class},
                (proxy, method, arguments) -> {
                  long step = steps.incrementAndGet();
                  if (step < 12) {
                    bob.write(
                        tx ->
                            Map.of(plate, step, flipped, step % 2)
                                .forEach(
                                    (ref, grams) ->
                                        tx.modify(
                                            ref,
                                            old ->
                                                new Part(
                                                    old.tag(),
                                                    old.service(),
                                                    grams,
                                                    old.box(),
                                                    old.item(),
                                                    old.restsOn()))));
                  }
                  return method.invoke(ann.raw(), arguments);
                });
    Keelson.of(interrupted).addIndex(parts, GRAMS);
    assertThat(bob.<List<Ref<Part>>>read(view -> parts.range(view, GRAMS, null, null).toList()))
        .containsExactly(flipped, plate);
    assertThat(Yard.faults(ann)).isEmpty();
  }

  @Test
  void anUndoIsRefusedIfItsValueNoLongerFitsOrItsTableIsDropped() {
    record Memo(String text) {}
    Table<Memo> memos = ann.update(tx -> tx.createTable(Memo.class));
    Ref<Memo> memo = ann.update(tx -> memos.create(tx, new Memo("q".repeat(2000))));
    long deletion = ann.write(tx -> tx.delete(memo));
    ann.addIndex(memos, KeyIndex.of(Memo.class, "text", String.class));
    assertThatThrownBy(() -> ann.history().undo(deletion))
        .isInstanceOf(UndoRefusedException.class)
        .hasMessageContaining("does not fit");
    ann.dropTable(memos);
    assertThatThrownBy(() -> ann.history().undo(deletion))
        .isInstanceOf(UndoRefusedException.class)
        .hasMessageContaining("Table#" + memos.id());
    assertThat(ann.<Optional<Memo>>read(view -> view.find(memo))).isEmpty();
  }

  @Test
  void aSessionCreatesTablesAndDiscardsWhatRestsOnAQuery() {
    ObjectEditingSession session = ann.edit();
    Yard own = session.update("begin", Yard::create);
    Ref<Part> keel = session.update("keel", tx -> own.add(tx, "keel"));
    var frame = session.write("frame", tx -> own.parts().create(tx, own.part("frame").on(keel)));
    var count = session.write("count", tx -> own.add(tx, "of " + own.parts().all(tx).count()));
    assertThatThrownBy(() -> session.write("scrap", tx -> tx.delete(keel)))
        .isInstanceOf(DanglingReferenceException.class);
    assertThat(session.discard(frame)).containsExactly(frame, count);
    long saved = session.save();
    assertThat(bob.read(own::tags)).containsExactly("keel");
    bob.history().undo(saved);
    assertThatThrownBy(() -> bob.read(own::tags)).isInstanceOf(NoSuchObjectException.class);
    assertThat(Yard.faults(ann)).isEmpty();
  }

  @Test
  void aClashThatIsResolvedByValueLeavesTheMemberInItsTable() {
    ObjectEditingSession session = ann.edit();
    session.write("move", tx -> tx.modify(plate, part -> part.at(9)));
    bob.write(tx -> tx.modify(plate, part -> part.withTag("deck")));
    session.resolve(session.clashes().getFirst(), Part.class, (_, _, _) -> yard.part("deck").at(9));
    session.save();
    assertThat(bob.<List<Ref<Part>>>read(view -> parts.intersecting(view, BOX, Box.at(9)).toList()))
        .containsExactly(plate);
    assertThat(Yard.faults(ann)).isEmpty();
  }

  @Test
  void aResolutionKeepsAChangeOfMembershipByEitherSide() {
    for (boolean isMine : List.of(true, false)) {
      for (boolean adds : List.of(false, true)) {
        Consumer<ObjectTransaction> move =
            adds ? tx -> parts.add(tx, plate) : tx -> parts.remove(tx, plate);
        Consumer<ObjectTransaction> change =
            tx -> tx.modify(plate, part -> part.withTag(part.tag() + "'"));
        ObjectEditingSession session = ann.edit();
        session.write("edit", isMine ? move : change);
        bob.write(isMine ? change : move);
        session.resolve(session.clashes().getFirst(), Part.class, (_, _, _) -> yard.part("merged"));
        session.save();
        assertThat(bob.read(yard::tags)).isEqualTo(adds ? List.of("merged") : List.of());
      }
    }
    assertThat(Yard.faults(ann)).isEmpty();
  }

  @Test
  void aResolutionDoesNotChooseBetweenTwoTables() {
    Table<Part> spares = ann.update(tx -> tx.createTable(Part.class));
    ann.write(tx -> parts.remove(tx, plate));
    ObjectEditingSession session = ann.edit();
    var edit = session.write("fit", tx -> parts.add(tx, plate));
    bob.write(tx -> spares.add(tx, plate));
    var clash = session.clashes().getFirst();
    assertThatThrownBy(() -> session.resolve(clash, Part.class, (_, mine, _) -> mine))
        .hasMessageContaining("which table");
    assertThat(session.edits()).containsExactly(edit);
  }

  record Survey(Instant at, double depth) {}

  @Test
  void timesAndRealNumbersSortByValue() {
    var byTime = KeyIndex.of(Survey.class, "at", Instant.class);
    var byDepth = KeyIndex.of(Survey.class, "depth", Double.class);
    double[] depths = {
      Double.NEGATIVE_INFINITY,
      -1e300,
      -10,
      -1.25,
      -1.2,
      -0.0,
      1e-300,
      0.1,
      0.11,
      9,
      10,
      1e22,
      Double.NaN
    };
    List<Survey> surveys =
        IntStream.range(0, depths.length)
            .mapToObj(n -> new Survey(Instant.ofEpochMilli(500L * n - 1000), depths[n]))
            .toList();
    Table<Survey> table = ann.update(tx -> tx.createTable(Survey.class, byTime, byDepth));
    ann.write(tx -> surveys.forEach(survey -> table.add(tx, tx.create(survey))));
    assertThat(
            bob.<List<Survey>>read(
                view -> table.range(view, byTime, null, null).map(view::get).toList()))
        .isEqualTo(surveys);
    assertThat(
            bob.<List<Survey>>read(
                view -> table.range(view, byDepth, null, null).map(view::get).toList()))
        .isEqualTo(surveys);
  }

  @Test
  void badDeclarationsAndValuesAreRefused() {
    assertThatThrownBy(() -> KeyIndex.of(Part.class, "tagg", String.class))
        .hasMessageContaining("no field");
    assertThatThrownBy(() -> KeyIndex.of(Part.class, "tag", Long.class))
        .hasMessageContaining("holds java.lang.String");
    assertThatThrownBy(() -> KeyIndex.of(Part.class, "box", Box.class))
        .hasMessageContaining("cannot be in a key");
    assertThatThrownBy(TAG::restrict).hasMessageContaining("references");
    assertThatThrownBy(() -> ann.read(view -> parts.where(view, GRAMS, 1L)))
        .hasMessageContaining("has no index on grams");
    assertThatThrownBy(() -> ann.write(tx -> yard.add(tx, "x".repeat(1025))))
        .hasMessageContaining("limit is 1024");
    assertThatThrownBy(
            () -> ann.edit().write("move", tx -> tx.modify(plate, part -> part.at(Double.NaN))))
        .hasMessageContaining("is no box");
  }

  @Test
  void aFollowedBoxReportsWhatComesChangesAndGoes() throws InterruptedException {
    var name = Root.ofTable("parts", Part.class);
    ann.write(tx -> tx.setRoot(name, parts));
    BlockingQueue<Matches<Part>> told = new LinkedBlockingQueue<>();
    try (Watch watch =
        ann.follow(view -> view.root(name).intersecting(view, BOX, Box.at(0)), told::add)) {
      assertThat(told.remove().present()).extracting(Change::ref).containsExactly(plate);
      List<Ref<Part>> far =
          bob.update(
              tx ->
                  IntStream.range(2, 900)
                      .mapToObj(n -> parts.create(tx, yard.part("p" + n).at(n)))
                      .toList());
      bob.write(tx -> tx.modify(far.getLast(), part -> part.at(-1)));
      assertThat(told.take().present()).extracting(Change::ref).containsExactly(far.getLast());
      bob.write(tx -> tx.modify(plate, part -> part.withTag("deck")));
      assertThat(told.take().present().getFirst().value()).map(Part::tag).contains("deck");
      bob.write(tx -> tx.modify(plate, part -> part.at(5)));
      assertThat(told.take().gone()).containsExactly(plate);
      bob.dropIndex(parts, BOX);
      assertThatThrownBy(told.take()::gone).isInstanceOf(NoSuchObjectException.class);
    }
  }

  @Test
  void aCheckFindsWhatWentAroundTheUpkeep() {
    Ref<Part> pipe = ann.update(tx -> parts.create(tx, yard.part("pipe").on(plate)));
    ann.write(
        tx -> {
          Upkeep.bypass(tx.raw());
          tx.delete(plate);
          tx.modify(pipe, part -> part.withTag("tube"));
        });
    assertThat(String.join("\n", Yard.faults(bob)))
        .contains(
            "has \"plate\" for", "has \"pipe\" for", "lacks \"tube\"", "which does not exist");
  }
}
