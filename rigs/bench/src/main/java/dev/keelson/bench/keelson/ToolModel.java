package dev.keelson.bench.keelson;

import dev.keelson.bench.ship.Ship;
import dev.keelson.bench.store.Parallel;
import dev.keelson.client.Database;
import dev.keelson.client.Snapshot;
import dev.keelson.client.internal.format.Membership;
import dev.keelson.client.internal.table.TableCheck;
import dev.keelson.objects.Blob;
import dev.keelson.objects.BoxIndex;
import dev.keelson.objects.Document;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.KeyIndex;
import dev.keelson.objects.ObjectSnapshot;
import dev.keelson.objects.Ref;
import dev.keelson.objects.Root;
import dev.keelson.objects.Sum;
import dev.keelson.objects.Table;
import dev.keelson.objects.TableIndex;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The table and the totals of the workload {@code tool}. */
record ToolModel(Table<ToolModel.Member> parts, Ref<ToolModel.Lists> lists) {
  /** What only a write needs. */
  record Lists(List<Ref<Item>> items, List<Sum> zoneGrams) {}

  record Item(int number) {}

  record Box(float x0, float y0, float z0, float x1, float y1, float z1) {}

  record Member(String tag, Ref<Item> item, int assembly, int grams, Box box, Blob data) {}

  record Use(Ref<Item> item, int assembly) {}

  static final KeyIndex<Member, String> BY_TAG =
      KeyIndex.of(Member.class, "tag", String.class).unique();
  static final KeyIndex<Member, Use> BY_ITEM = KeyIndex.composite(Member.class, Use.class);
  static final BoxIndex<Member, Box> BY_BOX = BoxIndex.of(Member.class, "box", Box.class);

  static final int ITEMS = 1000;
  static final int ASSEMBLIES_A_ZONE = 100;

  static Root<Ref<ToolModel>> root(Ship ship) {
    return Root.of("bench-tool/" + ship.seed(), ToolModel.class);
  }

  /** Does nothing if another slice's loader has been first. */
  static void create(Database database, Ship ship) {
    Keelson.of(database)
        .write(
            tx ->
                tx.root(
                    root(ship),
                    () -> {
                      var lists =
                          new Lists(
                              IntStream.range(0, ITEMS)
                                  .mapToObj(number -> tx.create(new Item(number)))
                                  .toList(),
                              IntStream.rangeClosed(0, ship.assemblies() / ASSEMBLIES_A_ZONE)
                                  .mapToObj(_ -> tx.createSum())
                                  .toList());
                      Ref<Lists> stored = tx.createApart(lists);
                      return tx.create(new ToolModel(tx.createTable(Member.class), stored), stored);
                    }));
  }

  static void addIndexes(Database database, Ship ship) {
    Keelson db = Keelson.of(database);
    Table<Member> parts = db.read(view -> view.get(view.root(root(ship))).parts);
    List<TableIndex<Member>> indexes = List.of(BY_TAG, BY_ITEM, BY_BOX);
    Parallel.run(indexes.size(), indexes.size(), index -> db.addIndex(parts, indexes.get(index)));
  }

  /** Holds every index and every zone's weight against the parts. */
  static void audit(Database database, Ship ship, Consumer<String> violations) {
    try (ObjectSnapshot view = Keelson.of(database).snapshot()) {
      ToolModel model = view.get(view.root(root(ship)));
      List<Sum> totals = view.get(model.lists).zoneGrams;
      long[] grams = new long[totals.size()];
      Snapshot raw = (Snapshot) view.raw();
      TableCheck.run(raw, raw::scan, violations);
      raw.scan(
          (_, value) -> {
            if (Membership.tableOf(value) == model.parts.id()) {
              var fields = Document.decode(value).fields();
              grams[fields.path("assembly").asInt() / ASSEMBLIES_A_ZONE] +=
                  fields.path("grams").asLong();
            }
          });
      for (int zone = 0; zone < grams.length; zone++) {
        if (totals.get(zone).get(view) != grams[zone]) {
          violations.accept(
              "Wrong total: the weight of zone " + zone + " is not that of its parts");
        }
      }
    }
  }
}
