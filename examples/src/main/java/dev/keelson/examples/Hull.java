package dev.keelson.examples;

import dev.keelson.objects.BoxIndex;
import dev.keelson.objects.KeyIndex;
import dev.keelson.objects.ObjectTransaction;
import dev.keelson.objects.ObjectView;
import dev.keelson.objects.Ref;
import dev.keelson.objects.Sum;
import dev.keelson.objects.Table;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A ship's model, and a designer's edits of it. The database maintains all of its indexes. */
record Hull(Table<Part> parts, Table<Item> catalogue, List<Sum> zoneGrams) {
  enum Service {
    STRUCTURE,
    BALLAST,
    BILGE
  }

  record Box(float x0, float y0, float z0, float x1, float y1, float z1) {}

  record Item(String code, int grams) {}

  record Part(
      String tag, Service service, int zone, Box box, Ref<Item> item, List<Ref<Part>> restsOn) {}

  record Location(Service service, @Nullable Integer zone) {}

  static final KeyIndex<Item, String> BY_CODE =
      KeyIndex.of(Item.class, "code", String.class).unique();
  static final KeyIndex<Part, String> BY_TAG =
      KeyIndex.of(Part.class, "tag", String.class).unique();
  static final KeyIndex<Part, Location> BY_LOCATION =
      KeyIndex.composite(Part.class, Location.class);
  static final KeyIndex<Part, Ref<Item>> BY_ITEM =
      KeyIndex.ofRef(Part.class, "item", Item.class).restrict();
  static final KeyIndex<Part, Ref<Part>> BY_SUPPORT =
      KeyIndex.ofRef(Part.class, "restsOn", Part.class).restrict();
  static final BoxIndex<Part, Box> BY_BOX = BoxIndex.of(Part.class, "box", Box.class);

  private static final int FRAMES_A_ZONE = 6;
  private static final int FRAME_METRES = 4;
  private static final int PLATES_A_FRAME = 10;
  private static final int PLATE_METRES = 3;
  private static final int DEPTH_METRES = 20;

  static Ref<Hull> create(ObjectTransaction tx, int zones) {
    Table<Item> catalogue = tx.createTable(Item.class, BY_CODE);
    List.of(new Item("plate", 5_600_000), new Item("stiffener", 400_000), new Item("spool", 96_000))
        .forEach(item -> catalogue.create(tx, item));
    return tx.create(
        new Hull(
            tx.createTable(Part.class, BY_TAG, BY_ITEM, BY_SUPPORT, BY_BOX),
            catalogue,
            Stream.generate(tx::createSum).limit(zones).toList()));
  }

  static Box boxOf(int zone) {
    float aft = (float) zone * FRAMES_A_ZONE * FRAME_METRES;
    return new Box(
        aft,
        0,
        0,
        aft + FRAMES_A_ZONE * FRAME_METRES - 0.1f,
        PLATES_A_FRAME * PLATE_METRES,
        DEPTH_METRES);
  }

  /** Fills a zone with frames of stiffened plates. */
  void erect(ObjectTransaction tx, int zone) {
    for (int frame = 0; frame < FRAMES_A_ZONE; frame++) {
      float x = boxOf(zone).x0 + (frame + 0.5f) * FRAME_METRES;
      for (int strake = 0; strake < PLATES_A_FRAME; strake++) {
        float y = (float) strake * PLATE_METRES;
        String tag = "Z%d-F%d-%d".formatted(zone, frame, strake);
        Ref<Part> plate =
            add(
                tx,
                new Part(
                    tag,
                    Service.STRUCTURE,
                    zone,
                    new Box(x, y, 0, x, y + PLATE_METRES, DEPTH_METRES),
                    item(tx, "plate"),
                    List.of()));
        add(
            tx,
            new Part(
                tag + "S",
                Service.STRUCTURE,
                zone,
                new Box(x, y, 0, x + 0.2f, y + 0.1f, DEPTH_METRES),
                item(tx, "stiffener"),
                List.of(plate)));
      }
    }
  }

  /** Lays a pipe along a zone, at the lowest height that is free. It rests on what it pierces. */
  void route(ObjectTransaction tx, String tag, Service service, int zone) {
    Box room = boxOf(zone);
    float z = 1;
    while (parts
        .intersecting(tx, BY_BOX, new Box(room.x0, 1, z, room.x1, 1.2f, z + 0.2f))
        .anyMatch(part -> tx.get(part).service != Service.STRUCTURE)) {
      z++;
    }
    for (int frame = 0; frame < FRAMES_A_ZONE; frame++) {
      float x = room.x0 + (float) frame * FRAME_METRES;
      Box box = new Box(x, 1, z, x + FRAME_METRES - 0.1f, 1.2f, z + 0.2f);
      add(
          tx,
          new Part(
              tag + "/" + frame,
              service,
              zone,
              box,
              item(tx, "spool"),
              parts.intersecting(tx, BY_BOX, box).toList()));
    }
  }

  List<Ref<Part>> spoolsOf(ObjectView view, String pipe) {
    return parts.range(view, BY_TAG, pipe + "/", pipe + "0").toList();
  }

  void delete(ObjectTransaction tx, Ref<Part> ref) {
    Part part = tx.get(ref);
    zoneGrams.get(part.zone).add(tx, -tx.get(part.item).grams);
    tx.delete(ref);
  }

  Ref<Item> item(ObjectView view, String code) {
    return catalogue.find(view, BY_CODE, code).orElseThrow();
  }

  long kilograms(ObjectView view) {
    return zoneGrams.stream().mapToLong(zone -> zone.get(view)).sum() / 1000;
  }

  private Ref<Part> add(ObjectTransaction tx, Part part) {
    zoneGrams.get(part.zone).add(tx, tx.get(part.item).grams);
    return parts.create(tx.keyed(part.tag), part);
  }
}
