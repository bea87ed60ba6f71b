package dev.keelson.cli;

import static dev.keelson.cli.Run.keelson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.AccessDeniedException;
import dev.keelson.client.DanglingReferenceException;
import dev.keelson.client.KeelsonException;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.KeyIndex;
import dev.keelson.objects.ObjectEditingSession;
import dev.keelson.objects.ObjectTransaction;
import dev.keelson.objects.Ref;
import dev.keelson.objects.RefSet;
import dev.keelson.objects.Root;
import dev.keelson.objects.Table;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What works on a ship in no area also works on a shared one. */
class WorkInAreasTest extends AreaFixture {
  record Order(Ref<Part> part) {}

  private static final KeyIndex<Order, Ref<Part>> BY_PART =
      KeyIndex.ofRef(Order.class, "part", Part.class).restrict();

  @Test
  void editsObjectsGoToTheAreaThatItChangesWhateverItDidFirst() throws IOException {
    Ref<Part> shared = partIn("ferry", "main");
    Keelson db = open(firm());
    try (ObjectEditingSession session = db.edit(scratch.resolve("ann.edits"))) {
      Ref<Part> spur =
          session.update(
              "spur",
              tx -> {
                Ref<Part> made = tx.keyed("spur").create(new Part("spur"));
                retag(tx, shared, "branched");
                return made;
              });
      session.write("estimate", tx -> tx.create(new Part("estimate of " + tx.get(shared).tag())));
      assertThat(session.edits()).hasSize(2);

      session.save();

      assertThat(open(yard()).<Part>read(view -> view.get(spur))).isEqualTo(new Part("spur"));
    }
    assertThat(seenBy(firm())).containsOnlyOnce("estimate of branched").containsOnlyOnce("spur");
    assertThat(seenBy(yard())).doesNotContain("estimate");
  }

  @Test
  @ExpectedToFail(
      value = "The id is given out before the transaction shows its area",
      withExceptions = KeelsonException.class)
  void openTransactionThatCreatesBeforeItChangesAnAreaCommits() {
    Ref<Part> shared = partIn("ferry", "main");
    try (var tx = open(firm()).begin()) {
      tx.create(new Part("spur"));
      retag(tx, shared, "branched");

      assertThat(tx.commit()).isPositive();
    }
  }

  @Test
  @ExpectedToFail(
      value = "Only the firm's table knows which members it uses",
      withExceptions = AccessDeniedException.class)
  void groupDeletesAMemberThatNoTableOutsideUses() {
    Table<Part> parts = open(firm().withArea("ferry")).update(tx -> tx.createTable(Part.class));
    Keelson db = open(firm());
    Ref<Part> used = db.update(tx -> parts.create(tx, new Part("used")));
    Ref<Part> unused = db.update(tx -> parts.create(tx, new Part("unused")));
    db.write(tx -> tx.createTable(Order.class, BY_PART).create(tx, new Order(used)));

    open(yard()).write(tx -> tx.delete(unused));

    assertThat(db.<Long>read(view -> parts.all(view).count())).isEqualTo(1);
  }

  @Test
  void groupCreatesATable() {
    open(firm().withArea("ferry")).write(tx -> tx.createTable(Part.class));
    Keelson db = open(yard().withArea("ferry"));

    Table<Part> parts = db.update(tx -> tx.createTable(Part.class));
    Ref<Part> part = db.update(tx -> parts.create(tx, new Part("own")));

    assertThat(db.<List<Ref<Part>>>read(view -> parts.all(view).toList())).containsExactly(part);
  }

  record Catalogue(Table<Part> parts, List<Ref<Part>> loose) {}

  record Ship(Table<Order> orders, RefSet<Part> spares, Ref<Part> own, Ref<Part> loose) {}

  private static final Root<Ref<Catalogue>> OLD_CATALOGUE =
      Root.of("old-catalogue", Catalogue.class);
  private static final Root<Ref<Catalogue>> CATALOGUE = Root.of("catalogue", Catalogue.class);
  private static final Root<Ref<Ship>> SHIP = Root.of("ship", Ship.class);

  @Test
  void copiedShipUsesTheCopyOfItsCatalogue() {
    Keelson db = shipWithACopiedCatalogue();

    copyShip().succeeds();

    assertUsesTheCatalogue(open(yard()));
    assertThat(db.<Long>read(view -> view.get(view.root(OLD_CATALOGUE)).parts().all(view).count()))
        .isEqualTo(300);
    assertThatThrownBy(
            () ->
                db.write(
                    tx -> tx.get(tx.root(CATALOGUE)).parts().all(tx).toList().forEach(tx::delete)))
        .isInstanceOf(DanglingReferenceException.class);
    keelson("check", cluster.at()).succeeds();
  }

  @Test
  void copiedShipUsesTheCopyOfACatalogueThatIsOneArticle() {
    Keelson db = open(firm());
    db.write(
        tx -> {
          Ref<Part> article = tx.create(new Part("DN50"));
          tx.setRoot(Root.of("old-catalogue", Part.class), article);
          tx.setRoot(Root.of("old-ship", Order.class), tx.create(new Order(article)));
        });
    area("create", "catalogue");
    area("copy", "catalogue", "old-catalogue", "catalogue", "--leave-references");

    area("copy", "ferry", "old-ship", "ship", "--share=catalogue", "--leave-references");

    assertThat(db.<Order>read(view -> view.get(view.root(Root.of("ship", Order.class)))).part())
        .isEqualTo(db.<Ref<Part>>read(view -> view.root(Root.of("catalogue", Part.class))));
  }

  @Test
  void shipThatUsesTheNewCatalogueGetsNoDuplicatesEither() {
    Keelson db = shipWithACopiedCatalogue();
    db.write(tx -> buildShip(tx, tx.get(tx.root(CATALOGUE)), tx.createApart(new Part("own"))));

    copyShip().succeeds();

    assertUsesTheCatalogue(open(yard()));
  }

  @Test
  void articleThatTheCatalogueLacksStopsTheCopy() {
    Keelson db = shipWithACopiedCatalogue();
    Ref<Order> late =
        db.update(
            tx -> {
              Ref<Part> article =
                  tx.get(tx.root(OLD_CATALOGUE)).parts().create(tx, new Part("late"));
              return tx.get(tx.root(Root.of("old-ship", Ship.class)))
                  .orders()
                  .create(tx, new Order(article));
            });
    copyShip("--leave-references").failsWith("was not copied with it");

    db.write(tx -> tx.delete(late));
    db.write(tx -> tx.delete(tx.get(tx.root(CATALOGUE)).loose().getFirst()));
    copyShip("--leave-references").failsWith("its copy was deleted");
  }

  @Test
  void recordOfACopyOutlastsARestoreAndIsNotExported() throws IOException {
    shipWithACopiedCatalogue();
    assertThat(seenBy(firm())).doesNotContain("keelson.copied", "\"bytes\"");
    cluster = restored(cluster, backup(cluster));

    copyShip().succeeds();

    assertUsesTheCatalogue(open(firm()));
  }

  @Test
  void recordedCopyCanBeUndoneAndMadeAgain() {
    Keelson db = shipWithACopiedCatalogue();
    long named = db.history().newest() - 1; // The last commit deletes the copy's journal.
    assertThat(db.history().commit(named).message()).contains("root of a copy");
    db.history().undo(named);
    area("copy", "catalogue", "old-catalogue", "catalogue", "--leave-references");

    copyShip().succeeds();

    assertUsesTheCatalogue(open(yard()));
  }

  @Test
  void catalogueThatTookOneMemberOfAShipsTableDoesNotStandForThatTable() {
    Keelson db = shipWithACopiedCatalogue();
    record Showcase(Ref<Order> example) {}
    db.write(
        tx -> {
          Ref<Order> order =
              tx.get(tx.root(Root.of("old-ship", Ship.class)))
                  .orders()
                  .all(tx)
                  .findFirst()
                  .orElseThrow();
          tx.setRoot(Root.of("old-showcase", Showcase.class), tx.create(new Showcase(order)));
        });
    area(
        "copy", "catalogue", "old-showcase", "showcase", "--share=catalogue", "--leave-references");

    copyShip("--share=showcase", "--leave-references").failsWith("with all its members");
  }

  record Stock(Map<Ref<Part>, Integer> counts, Set<Ref<Part>> approved, List<Ref<Part>> used) {}

  @Test
  void articleBesideItsOriginalStopsTheCopyOfASetOrAMap() {
    Keelson db = shipWithACopiedCatalogue();
    Ref<Part> old = db.read(view -> view.get(view.root(OLD_CATALOGUE)).loose().getFirst());
    Ref<Part> copy = db.read(view -> view.get(view.root(CATALOGUE)).loose().getFirst());
    Consumer<Stock> store =
        stock -> db.write(tx -> tx.setRoot(Root.of("old-ship", Stock.class), tx.create(stock)));

    store.accept(new Stock(Map.of(old, 3, copy, 2), Set.of(), List.of()));
    copyShip().failsWith("would become one");
    store.accept(new Stock(Map.of(), Set.of(old, copy), List.of()));
    copyShip().failsWith("would become one");
    store.accept(new Stock(Map.of(old, 5), Set.of(copy), List.of(old, copy)));
    copyShip().succeeds();

    assertThat(db.<Stock>read(view -> view.get(view.root(Root.of("ship", Stock.class)))))
        .isEqualTo(new Stock(Map.of(copy, 5), Set.of(copy), List.of(copy, copy)));
  }

  private Run copyShip(String... options) {
    return keelson(
        "area",
        "copy",
        "ferry",
        "old-ship",
        "ship",
        "--share=catalogue",
        List.of(options),
        cluster.at());
  }

  /** The ship's own part lies on a page of the catalogue. */
  private Keelson shipWithACopiedCatalogue() {
    Keelson db = open(firm());
    db.write(
        tx -> {
          Table<Part> parts = tx.createTable(Part.class);
          IntStream.range(0, 300).forEach(i -> parts.create(tx, new Part("DN" + i)));
          Ref<Part> loose = tx.createApart(new Part("loose"));
          var catalogue = new Catalogue(parts, List.of(loose));
          tx.setRoot(OLD_CATALOGUE, tx.create(catalogue));
          buildShip(tx, catalogue, tx.create(new Part("own"), loose));
        });
    area("create", "catalogue");
    area("grant", "catalogue", "everyone", "read");
    area("copy", "catalogue", "old-catalogue", "catalogue", "--leave-references");
    return db;
  }

  private static void buildShip(ObjectTransaction tx, Catalogue catalogue, Ref<Part> own) {
    Table<Order> orders = tx.createTable(Order.class, BY_PART);
    RefSet<Part> spares = tx.createSet(Part.class);
    for (Ref<Part> article : catalogue.parts().all(tx).toList()) {
      orders.create(tx, new Order(article));
      spares.add(tx, article);
    }
    var ship = new Ship(orders, spares, own, catalogue.loose().getFirst());
    tx.setRoot(Root.of("old-ship", Ship.class), tx.create(ship));
  }

  private static void assertUsesTheCatalogue(Keelson db) {
    db.write(
        view -> {
          Ship ship = view.get(view.root(SHIP));
          Catalogue catalogue = view.get(view.root(CATALOGUE));
          List<Ref<Part>> articles = catalogue.parts().all(view).toList();
          assertThat(articles)
              .hasSize(300)
              .allMatch(article -> ship.orders().where(view, BY_PART, article).count() == 1);
          assertThat(ship.spares().stream(view)).containsExactlyInAnyOrderElementsOf(articles);
          assertThat(ship.loose()).isEqualTo(catalogue.loose().getFirst());
          assertThat(view.get(ship.own())).isEqualTo(new Part("own"));
        });
  }
}
