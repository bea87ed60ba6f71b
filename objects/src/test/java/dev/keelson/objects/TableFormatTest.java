package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.client.Admin;
import dev.keelson.client.DuplicateKeyException;
import dev.keelson.client.internal.table.TableDefinition;
import dev.keelson.client.internal.table.Upkeep;
import dev.keelson.testkit.TestDatabase;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The formats of a table's definition, and the way from the first to the second. */
class TableFormatTest {
  record Drawing(String number, @MayBeAbsent int sheet) {}

  @StoredAs("Drawing")
  record OlderDrawing(String number) {}

  @StoredAs("Drawing")
  record NumberedDrawing(long number, double scale) {}

  static final KeyIndex<Drawing, String> NUMBER =
      KeyIndex.of(Drawing.class, "number", String.class);
  static final KeyIndex<Drawing, Integer> SHEET =
      KeyIndex.of(Drawing.class, "sheet", Integer.class).unique();

  @AutoClose final TestDatabase database = TestDatabase.start();
  @AutoClose final Keelson db = Keelson.of(database.connect());
  Table<Drawing> drawings = db.update(tx -> tx.createTable(Drawing.class, NUMBER));

  /** A change to these layouts needs a new format. */
  @Test
  void bothLayoutsArePinned() {
    rewriteInFormat1(db, drawings.id());
    db.addIndex(drawings, SHEET);
    assertThat(layout())
        .isEqualToIgnoringWhitespace(
            """
            {"indexes": [
              {"kind": "PLAIN", "restricts": false, "state": "READY", "fields": [], "roots": []},
              {"kind": "PLAIN", "restricts": false, "state": "READY",
               "fields": [{"path": "number", "order": "VALUE"}], "roots": []},
              {"kind": "UNIQUE", "restricts": false, "state": "READY",
               "fields": [{"path": "sheet", "order": "VALUE"}], "roots": []}]}
            """);
    shutOutOldClients(database);
    db.addIndex(drawings, SHEET);
    assertThat(layout())
        .isEqualToIgnoringWhitespace(
            """
            {"format": 2, "indexes": [
              {"kind": "one of format 2, which needs Keelson 0.6.0 or later"},
              {"kind": "PLAIN", "restricts": false, "state": "READY", "fields": [], "roots": []},
              {"kind": "PLAIN", "restricts": false, "state": "READY",
               "fields": [{"path": "number", "order": "VALUE"}], "roots": []},
              {"kind": "UNIQUE", "restricts": false, "state": "READY",
               "fields": [{"path": "sheet", "order": "VALUE", "type": "EXACT",
                 "defaults": [{"records": [""], "optional": false, "values": [0]}]}], "roots": []}]}
            """);
  }

  @Test
  void soAreTheOnesThatNameTheirRecords() {
    String layout =
        """
        {"format": %s, "records": ["Drawing"], "indexes": [
          {"kind": "PLAIN", "restricts": false, "state": "READY", "fields": [], "roots": []},
          {"kind": "PLAIN", "restricts": false, "state": "READY",
           "fields": [{"path": "number", "order": "VALUE", "type": "TEXT"}], "roots": []}]}
        """;
    assertThat(layout()).isEqualToIgnoringWhitespace(layout.formatted("2.1"));
    beginAgainInFormat3();
    assertThat(layout()).isEqualToIgnoringWhitespace(layout.formatted("3"));
  }

  /** The members fill several blocks of pages, and several reads of a build. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void membersAreListedIndexedAndDeletedInOneTreeOrMany(boolean isOld) {
    if (!isOld) {
      beginAgainInFormat3();
    }
    List<Ref<Drawing>> all =
        db.update(
            tx ->
                IntStream.range(0, 10_000)
                    .mapToObj(i -> drawings.create(tx, new Drawing("D-" + i, i)))
                    .toList());
    db.addIndex(drawings, SHEET);
    db.write(tx -> all.subList(2000, 7000).forEach(tx::delete));

    Set<Ref<Drawing>> left = new HashSet<>(all);
    all.subList(2000, 7000).forEach(left::remove);
    assertThat(db.<List<Ref<Drawing>>>read(view -> drawings.all(view).toList()))
        .hasSize(left.size())
        .allMatch(left::contains);
    assertThat(db.<Long>read(view -> drawings.range(view, SHEET, null, null).count()))
        .isEqualTo(left.size());
    assertThat(stored().findValue("roots")).hasSize(isOld ? 1 : 131);
    assertThat(Yard.faults(db)).isEmpty();
  }

  private void beginAgainInFormat3() {
    shutOutClientsBefore("0.8", database);
    drawings = db.update(tx -> tx.createTable(Drawing.class, NUMBER));
  }

  @Test
  void aLaterFormatIsRefused() {
    rewrite(db, drawings.id(), fields -> fields.put("format", 4));
    assertThatThrownBy(() -> addOlder("D-1")).hasMessageContaining("needs a later release");
  }

  @Test
  void anOldClientIsKeptFromJustTheTablesThatItCouldSpoil() {
    assertThat(opensToOldClients()).isTrue();
    db.addIndex(drawings, SHEET);
    assertThat(opensToOldClients()).isFalse();
    db.dropIndex(drawings, SHEET);
    assertThat(opensToOldClients()).isTrue();

    Table<NumberedDrawing> numbered =
        Root.ofTable("any", NumberedDrawing.class).handle(drawings.id());
    var rounded = KeyIndex.of(NumberedDrawing.class, "scale", Double.class);
    var lookalike = KeyIndex.of(NumberedDrawing.class, "number", Long.class);
    for (var index : List.of(rounded, lookalike)) {
      db.addIndex(numbered, index);
      assertThat(opensToOldClients()).isFalse();
      db.dropIndex(numbered, index);
    }
  }

  @Test
  void anOldTableStaysOpenToOldClientsAndAnswersRightly() {
    rewriteInFormat1(db, drawings.id());
    db.addIndex(drawings, SHEET);
    Ref<Drawing> older = addOlder("D-1");
    assertThat(opensToOldClients()).isTrue();
    assertThat(db.<Boolean>read(view -> drawings.has(view, SHEET))).isTrue();
    assertThat(onSheet(0)).containsExactly(older);
    assertThat(Yard.faults(db)).singleElement().asString().contains("Note:", "has no sheet");
    db.write(tx -> tx.put(older, new Drawing("D-1", 5)));
    assertThat(onSheet(0)).isEmpty();
    assertThat(Yard.faults(db)).isEmpty();
    assertThat(db.dropIndex(drawings, SHEET)).isTrue();
  }

  @Test
  void addIndexMendsAnOldIndexWhoseConstraintHoldsMeanwhile() {
    rewriteInFormat1(db, drawings.id());
    db.addIndex(drawings, SHEET);
    Ref<Drawing> first = addOlder("D-1");
    Ref<Drawing> twin = db.update(tx -> drawings.create(tx, new Drawing("D-2", 0)));
    shutOutOldClients(database);
    assertThatThrownBy(() -> db.addIndex(drawings, SHEET))
        .isInstanceOf(DuplicateKeyException.class);
    assertThatThrownBy(() -> db.write(tx -> drawings.create(tx, new Drawing("D-3", 0))))
        .isInstanceOf(DuplicateKeyException.class);

    db.write(tx -> tx.delete(twin));
    db.addIndex(drawings, SHEET);
    assertThatThrownBy(() -> addOlder("D-4")).isInstanceOf(DuplicateKeyException.class);
    assertThat(onSheet(0)).containsExactly(first);
    assertThat(Yard.faults(db)).isEmpty();
  }

  @Test
  void anOldIndexWithTheRightKeysKeepsItsTrees() {
    rewriteInFormat1(db, drawings.id());
    var roots = stored().findValues("roots");
    shutOutOldClients(database);
    db.addIndex(drawings, NUMBER);
    assertThat(stored().findValuesAsText("type")).containsExactly("TEXT");
    assertThat(stored().findValues("roots")).isEqualTo(roots);
  }

  @Test
  void aBuildOutlastsAnOldClientsRewriteOfTheDefinition() {
    addOlder("D-1");
    int[] commits = {0};
    Keelson builder =
        Keelson.of(
            CopyTest.beforeEachCommit(
                db.raw(),
                () -> {
                  if (++commits[0] == 2) {
                    rewriteInFormat1(db, drawings.id());
                  }
                }));
    builder.addIndex(drawings, NUMBER.unique());
    assertThat(db.<Boolean>read(view -> drawings.has(view, NUMBER.unique()))).isTrue();
    assertThatThrownBy(() -> addOlder("D-1")).isInstanceOf(DuplicateKeyException.class);
  }

  static void shutOutOldClients(TestDatabase database) {
    shutOutClientsBefore("0.6", database);
  }

  static void shutOutClientsBefore(String release, TestDatabase database) {
    try (Admin admin = Admin.connect(database.options())) {
      admin.setOldestClient(release);
    }
  }

  /** Release 0.5.0 refuses a table if, and only if, it does not know the kind of an index. */
  private boolean opensToOldClients() {
    return Set.of("PLAIN", "UNIQUE", "BOX").containsAll(stored().findValuesAsText("kind"));
  }

  private ObjectNode stored() {
    return db.raw()
        .read(view -> Document.decode(Objects.requireNonNull(view.get(drawings.id()))).fields());
  }

  private String layout() {
    TableDefinition table = db.raw().read(view -> TableDefinition.read(view, drawings.id()));
    return Document.decode(table.detached().encode()).fields().toString();
  }

  private List<Ref<Drawing>> onSheet(int sheet) {
    return db.read(view -> drawings.where(view, SHEET, sheet).toList());
  }

  private Ref<Drawing> addOlder(String number) {
    Ref<Drawing> older = db.update(tx -> tx.create(new OlderDrawing(number))).as(Drawing.class);
    db.write(tx -> drawings.add(tx, older));
    return older;
  }

  /** Leaves the definition of an empty table as release 0.5.0 would have created it. */
  static void rewriteInFormat1(Keelson db, long table) {
    rewrite(
        db,
        table,
        fields -> {
          fields.remove(List.of("format", "records"));
          fields.withArrayProperty("indexes").removeIf(index -> !index.has("roots"));
          fields
              .findParents("path")
              .forEach(field -> ((ObjectNode) field).remove(List.of("type", "defaults")));
        });
  }

  private static void rewrite(Keelson db, long table, Consumer<ObjectNode> change) {
    db.raw()
        .write(
            tx -> {
              Upkeep.bypass(tx);
              Document definition = Document.decode(Objects.requireNonNull(tx.get(table)));
              ObjectNode fields = definition.fields();
              change.accept(fields);
              tx.put(table, new Document(definition.type(), fields).encode());
            });
  }
}
