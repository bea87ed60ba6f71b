package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.IntNode;
import dev.keelson.client.ConflictException;
import dev.keelson.client.DanglingReferenceException;
import dev.keelson.client.DuplicateKeyException;
import dev.keelson.client.Watch;
import dev.keelson.protocol.Limits;
import dev.keelson.testkit.TestDatabase;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Which objects a table, its streams and its followers have. */
@Timeout(60)
class TableMembersTest {
  record Cable(List<Integer> decks) {}

  record Tray(Ref<Cable> cable) {}

  record Ship(Table<Cable> cables) {}

  static final KeyIndex<Cable, Integer> DECK = KeyIndex.of(Cable.class, "decks", Integer.class);
  static final Root<Table<Cable>> CURRENT = Root.ofTable("current", Cable.class);
  static final Cable RISER = new Cable(List.of(1, 2, 3));

  @AutoClose final TestDatabase database = TestDatabase.start();
  @AutoClose final Keelson db = Keelson.of(database.connect());
  final Table<Cable> cables = db.update(tx -> tx.createTable(Cable.class, DECK));
  final Ref<Cable> riser = db.update(tx -> cables.create(tx, RISER));
  final BlockingQueue<Matches<Cable>> told = new LinkedBlockingQueue<>();

  @Test
  void distinctGivesAMemberWithManyKeysOnce() {
    assertThat(db.<Long>read(view -> cables.range(view, DECK, 0, 9).distinct().count())).isOne();
  }

  @Test
  void aStreamKeepsAMemberThatWasAddedBeforeItAndDeletedAfter() {
    Ref<Cable> loose = db.update(tx -> tx.create(RISER));
    db.write(
        tx -> {
          cables.add(tx, loose);
          Stream<Ref<Cable>> all = cables.all(tx);
          tx.delete(loose);
          assertThat(all).containsExactlyInAnyOrder(riser, loose);
        });
  }

  sealed interface Outfit {}

  record Lamp() implements Outfit {}

  @Fallback
  record Other() implements Outfit {}

  @Test
  void aFallbackDoesNotMakeASumAMember() {
    Table<Outfit> outfit = db.update(tx -> tx.createTable(Outfit.class));
    Sum sum = db.update(tx -> tx.createSum());
    Ref<Outfit> disguised = Documents.ref(sum.id()).as(Outfit.class);
    assertThatThrownBy(() -> db.write(tx -> outfit.add(tx, disguised)))
        .isInstanceOf(WrongTypeException.class);
  }

  @Test
  void aUsedMemberChangesTablesAndStaysProtected() {
    var byCable = KeyIndex.ofRef(Tray.class, "cable", Cable.class).restrict();
    db.write(tx -> tx.createTable(Tray.class, byCable).create(tx, new Tray(riser)));
    db.write(
        tx -> {
          cables.remove(tx, riser);
          tx.createTable(Cable.class).add(tx, riser);
        });
    assertThatThrownBy(() -> db.write(tx -> tx.delete(riser)))
        .isInstanceOf(DanglingReferenceException.class);
    assertThat(Yard.faults(db)).isEmpty();
  }

  @Test
  void aFollowedQueryGoesWhereItsRootLeads() throws InterruptedException {
    try (Watch watch =
        db.follow(
            view -> view.findRoot(CURRENT).stream().flatMap(table -> table.all(view)), told::add)) {
      assertThat(told.remove().present()).isEmpty();
      db.write(tx -> tx.setRoot(CURRENT, cables));
      assertThat(told.take().present()).extracting(Change::ref).containsExactly(riser);
      db.write(tx -> tx.setRoot(CURRENT, tx.createTable(Cable.class)));
      assertThat(told.take().gone()).containsExactly(riser);
    }
  }

  @Test
  void onlyTheCurrentAnswerCountsTowardsTheWatchLimit() throws InterruptedException {
    int members = Limits.WATCHED_OBJECTS / 2 + 1;
    Ship first = shipOf(members);
    Ship second = shipOf(members);
    Ref<Ship> ship = db.update(tx -> tx.create(first));
    try (Watch watch = db.follow(view -> view.get(ship).cables().all(view), told::add)) {
      assertThat(told.remove().present()).hasSize(members);
      db.write(tx -> tx.put(ship, second));
      assertThat(told.take().present()).hasSize(members);
    }
  }

  @Test
  void aPrefetchGoesFromATableToItsMembers() {
    Ship large = shipOf(2000);
    Ref<Ship> ship = db.update(tx -> tx.create(large));
    for (String[] fields : new String[][] {{}, {"cables", "refs"}}) {
      try (Keelson laptop = Keelson.of(database.connect())) {
        laptop.read(
            view -> {
              view.prefetchReachable(ship, 100, fields);
              return true;
            });
        ObjectView offline = laptop.offline();
        assertThat(large.cables().where(offline, DECK, 2).map(offline::get)).hasSize(2000);
      }
    }
  }

  @Test
  void anOpenTransactionsQueryOutlastsAColleaguesAddIndex() {
    try (Keelson colleague = Keelson.of(database.connect());
        var tx = db.begin()) {
      tx.create(new Tray(cables.where(tx, DECK, 1).findFirst().orElseThrow()));
      colleague.addIndex(cables, DECK.unique());
      tx.commit();
    }
  }

  @Test
  void anOpenTransactionMaintainsAnIndexThatWasAddedSinceItsQuery() {
    try (var tx = db.begin()) {
      assertThat(cables.where(tx, DECK, 4)).isEmpty();
      cables.create(tx, new Cable(List.of(4)));
      db.addIndex(cables, DECK.unique());
      tx.commit();
    }
    assertThat(Yard.faults(db)).isEmpty();
  }

  @Test
  void anOpenTransactionConflictsIfItsOwnIndexGoesOrOneComesThatItMissed() {
    try (var asked = db.begin()) {
      asked.create(new Tray(cables.where(asked, DECK, 1).findFirst().orElseThrow()));
      assertThat(cables.has(asked, DECK.unique())).isFalse();
      db.addIndex(cables, DECK.unique());
      assertThatThrownBy(asked::commit).isInstanceOf(ConflictException.class);
    }
    try (var ofPlain = db.begin();
        var ofUnique = db.begin()) {
      ofPlain.create(new Tray(cables.where(ofPlain, DECK, 1).findFirst().orElseThrow()));
      ofUnique.create(new Tray(cables.find(ofUnique, DECK.unique(), 1).orElseThrow()));
      db.dropIndex(cables, DECK.unique());
      ofPlain.commit();
      assertThatThrownBy(ofUnique::commit).isInstanceOf(ConflictException.class);
    }
  }

  @Test
  void findRefusesAKeyThatTwoMembersHaveUntilTheCommit() {
    db.addIndex(cables, DECK.unique());
    try (var tx = db.begin()) {
      Ref<Cable> twin = cables.create(tx, RISER);
      assertThatThrownBy(() -> cables.find(tx, DECK.unique(), 1))
          .isInstanceOfSatisfying(
              DuplicateKeyException.class,
              e -> assertThat(e.members()).containsExactlyInAnyOrder(riser.id(), twin.id()));
      assertThatThrownBy(
              () ->
                  new DocumentTable(cables.id())
                      .find(tx, List.of("decks"), List.of(IntNode.valueOf(1))))
          .isInstanceOf(DuplicateKeyException.class);
    }
  }

  @Test
  void aRootOfAnotherTypeAddsNoMember() {
    db.write(tx -> tx.setRoot(CURRENT, cables));
    var mistaken = Root.ofTable(CURRENT.name(), Tray.class);
    assertThatThrownBy(() -> db.write(tx -> tx.root(mistaken).create(tx, new Tray(riser))))
        .isInstanceOf(WrongTypeException.class)
        .hasMessageContainingAll("Cable", "Tray", "addMemberTypes");
    assertThatThrownBy(() -> db.write(tx -> tx.root(mistaken).add(tx, tx.create(new Tray(riser)))))
        .isInstanceOf(WrongTypeException.class);
  }

  @Test
  void norDoesItInAnEditAfterANewIndexOrInACopy() {
    db.addIndex(cables, DECK.unique());
    db.dropIndex(cables, DECK);
    Ref<Ship> ship = db.update(tx -> tx.create(new Ship(cables)));
    Ref<Ship> copy = db.copy(ship, Root.of("copy", Ship.class), Shared.NOTHING);
    for (Table<Cable> table : List.of(cables, db.read(view -> view.get(copy)).cables())) {
      Table<Tray> trays = Root.ofTable("any", Tray.class).handle(table.id());
      try (var session = db.edit()) {
        assertThatThrownBy(() -> session.write("add", tx -> trays.create(tx, new Tray(riser))))
            .isInstanceOf(WrongTypeException.class);
      }
    }
  }

  @Test
  void aTableThatNamesNoRecordsTakesAnyUntilItIsDeclared() {
    long id = db.update(tx -> DocumentTable.create(tx, List.of()));
    db.write(tx -> Root.ofTable("any", Tray.class).handle(id).create(tx, new Tray(riser)));
    db.addMemberTypes(Root.ofTable("any", Tray.class).handle(id));
    assertThatThrownBy(() -> db.write(tx -> CURRENT.handle(id).create(tx, RISER)))
        .isInstanceOf(WrongTypeException.class);
  }

  sealed interface Line {}

  @StoredAs("Cable")
  record Copper(List<Integer> decks) implements Line {}

  record Fibre() implements Line {}

  @Test
  void aLaterProgramAddsMembersOfANewSubtype() {
    Table<Line> lines = Root.ofTable("any", Line.class).handle(cables.id());
    db.write(tx -> lines.create(tx, new Fibre()));
    assertThat(db.<List<Line>>read(view -> lines.all(view).map(view::get).toList()))
        .containsExactlyInAnyOrder(new Copper(RISER.decks), new Fibre());
  }

  @Test
  void aProgramThatHasDroppedTheFirstSubtypeAddsMembersOnceItHasSaidSo() {
    Table<Fibre> fibres = Root.ofTable("any", Fibre.class).handle(cables.id());
    db.addMemberTypes(fibres);
    db.write(tx -> fibres.create(tx, new Fibre()));
    db.write(tx -> fibres.add(tx, tx.create(new Fibre())));
    Table<Line> lines = Root.ofTable("any", Line.class).handle(cables.id());
    assertThat(db.<List<Line>>read(view -> lines.all(view).map(view::get).toList()))
        .containsExactlyInAnyOrder(new Copper(RISER.decks), new Fibre(), new Fibre());
  }

  record Area(double x0, double y0, double x1, double y1) {}

  record Plate(Area area) {}

  @Test
  void aBoxStaysReadableOfflineWhenMembersOutsideItAreDeleted(@TempDir Path folder) {
    var byArea = BoxIndex.of(Plate.class, "area", Area.class);
    Random random = new Random(1);
    Supplier<Area> areas =
        () -> {
          int x = random.nextInt(3000);
          int y = random.nextInt(3000);
          return new Area(x, y, x + 1 + random.nextInt(40), y + 1 + random.nextInt(40));
        };
    Table<Plate> plates = db.update(tx -> tx.createTable(Plate.class, byArea));
    List<Plate> all = Stream.generate(areas).limit(20_000).map(Plate::new).toList();
    List<Ref<Plate>> outside =
        new ArrayList<>(
            db.<List<Ref<Plate>>>update(
                tx -> all.stream().map(plate -> plates.create(tx, plate)).toList()));
    List<Area> rooms = Stream.generate(areas).limit(12).toList();
    Function<ObjectView, List<Ref<Plate>>> query =
        view -> rooms.stream().flatMap(room -> plates.intersecting(view, byArea, room)).toList();
    var options = database.options().withCacheFile(folder.resolve("cache"));
    try (Keelson laptop = Keelson.of(database.connect(options))) {
      List<Ref<Plate>> inside = laptop.read(query);
      outside.removeAll(inside);
      db.write(tx -> outside.subList(0, 10_000).forEach(tx::delete));
      laptop.write(tx -> tx.create(RISER)); // Its offline view is then at least this new.
      assertThat(query.apply(laptop.offline())).isEqualTo(inside);
    }
  }

  @Test
  void aQueryStaysReadableOfflineWhenItsIndexIsReplaced(@TempDir Path folder) {
    var options = database.options().withCacheFile(folder.resolve("cache"));
    try (Keelson laptop = Keelson.of(database.connect(options))) {
      laptop.read(view -> cables.where(view, DECK, 1).toList());
      db.addIndex(cables, DECK.unique());
      db.dropIndex(cables, DECK);
      laptop.write(tx -> tx.create(RISER)); // Its offline view is then at least this new.
      assertThat(cables.where(laptop.offline(), DECK, 1).toList()).containsExactly(riser);
    }
  }

  private Ship shipOf(int members) {
    return db.update(
        tx -> {
          Table<Cable> table = tx.createTable(Cable.class, DECK);
          for (int i = 0; i < members; i++) {
            table.create(tx, new Cable(List.of(2)));
          }
          return new Ship(table);
        });
  }
}
