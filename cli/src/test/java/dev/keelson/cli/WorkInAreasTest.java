package dev.keelson.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.AccessDeniedException;
import dev.keelson.client.KeelsonException;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.KeyIndex;
import dev.keelson.objects.ObjectEditingSession;
import dev.keelson.objects.Ref;
import dev.keelson.objects.Root;
import dev.keelson.objects.Table;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What works on a ship in no area also works on a shared one. */
class WorkInAreasTest extends AreaFixture {
  record Order(Ref<Part> part) {}

  private static final KeyIndex<Order, Ref<Part>> BY_PART =
      KeyIndex.ofRef(Order.class, "part", Part.class).restrict();

  @Test
  @ExpectedToFail(
      value = "The id is given out before the body shows its area",
      withExceptions = KeelsonException.class)
  void editThatCreatesBeforeItChangesAnAreaIsMade() {
    Ref<Part> shared = partIn("ferry", "main");
    ObjectEditingSession session = open(firm()).edit();

    session.write(
        "spur",
        tx -> {
          tx.create(new Part("spur"));
          retag(tx, shared, "branched");
        });

    assertThat(session.edits()).hasSize(1);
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
  @ExpectedToFail(
      value = "Nothing records which article of the copy stands for which of the original",
      withExceptions = AssertionError.class)
  void copiedShipUsesTheCopyOfItsCatalogue() {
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
}
