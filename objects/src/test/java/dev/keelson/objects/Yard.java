package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.Snapshot;
import dev.keelson.client.internal.table.TableCheck;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A ship's parts in a table with every kind of index, and a catalogue that they refer to. */
record Yard(Table<Part> parts, Table<Item> catalogue, List<Ref<Item>> items) {
  enum Service {
    BALLAST,
    BILGE,
    FIRE
  }

  record Box(double x0, double y0, double z0, double x1, double y1, double z1) {
    static Box at(double x) {
      return new Box(x, 0, 0, x + 1, 1, 1);
    }

    boolean meets(Box o) {
      return x0 <= o.x1 && o.x0 <= x1 && y0 <= o.y1 && o.y0 <= y1 && z0 <= o.z1 && o.z0 <= z1;
    }
  }

  record Item(String code) {}

  record Part(
      String tag, Service service, long grams, Box box, Ref<Item> item, List<Ref<Part>> restsOn) {
    Part withTag(String other) {
      return new Part(other, service, grams, box, item, restsOn);
    }

    Part at(double x) {
      return new Part(tag, service, grams, Box.at(x), item, restsOn);
    }

    Part on(Ref<Part> support) {
      return new Part(tag, service, grams, box, item, List.of(support));
    }
  }

  record Place(Service service, @Nullable Long grams) {}

  static final KeyIndex<Part, String> TAG = KeyIndex.of(Part.class, "tag", String.class).unique();
  static final KeyIndex<Part, Long> GRAMS = KeyIndex.of(Part.class, "grams", Long.class);
  static final KeyIndex<Part, Place> PLACE = KeyIndex.composite(Part.class, Place.class);
  static final KeyIndex<Part, Ref<Item>> ITEM =
      KeyIndex.ofRef(Part.class, "item", Item.class).restrict();
  static final KeyIndex<Part, Ref<Part>> RESTS_ON =
      KeyIndex.ofRef(Part.class, "restsOn", Part.class).restrict();
  static final BoxIndex<Part, Box> BOX = BoxIndex.of(Part.class, "box", Box.class);

  static Yard create(ObjectTransaction tx) {
    Table<Item> catalogue = tx.createTable(Item.class);
    return new Yard(
        tx.createTable(Part.class, TAG, PLACE, ITEM, RESTS_ON, BOX),
        catalogue,
        Stream.of("valve", "flange", "plate")
            .map(code -> catalogue.create(tx, new Item(code)))
            .toList());
  }

  static List<String> faults(Keelson db) {
    List<String> faults = new ArrayList<>();
    try (Snapshot snapshot = db.raw().snapshot()) {
      assertThat(TableCheck.run(snapshot, snapshot::scan, faults::add).tables()).isPositive();
    }
    return faults;
  }

  Part part(String tag) {
    return new Part(tag, Service.FIRE, 1, Box.at(0), items.getFirst(), List.of());
  }

  Ref<Part> add(ObjectTransaction tx, String tag) {
    return parts.create(tx, part(tag));
  }

  List<String> tags(ObjectView view) {
    return parts.range(view, TAG, null, null).map(part -> view.get(part).tag()).toList();
  }
}
