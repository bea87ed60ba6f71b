package dev.keelson.cli;

import dev.keelson.objects.Keelson;
import dev.keelson.objects.ObjectTransaction;
import dev.keelson.objects.ObjectView;
import dev.keelson.objects.Ref;
import dev.keelson.objects.Root;
import dev.keelson.objects.Sum;
import dev.keelson.objects.Table;

/**
 * What the samples hold from 0.7.0 on: a ship in an area that a group may write. The release ran
 * this code, so its values must not change.
 */
final class SampleYard {
  static final String AREA = "ferry";
  static final String GROUP = "yard";

  static final Root<Table<Plate>> PLATES = Root.ofTable("plates", Plate.class);
  static final Root<Sum> KG = Root.ofSum("kg");
  static final Root<Ref<Plate>> ESTIMATE = Root.of("estimate", Plate.class);

  record Plate(String tag, int kg) {}

  private SampleYard() {}

  /** Three plates of 10 kg in the area, and one that only the firm may see. */
  static void build(Keelson firm, Keelson inArea) {
    firm.write(tx -> tx.setRoot(ESTIMATE, tx.create(new Plate("estimate", 99))));
    inArea.write(
        tx -> {
          tx.setRoot(PLATES, tx.createTable(Plate.class));
          tx.setRoot(KG, tx.createSum());
          for (String tag : new String[] {"A", "B", "C"}) {
            add(tx, tag);
          }
        });
  }

  static void add(ObjectTransaction tx, String tag) {
    tx.root(PLATES).create(tx, new Plate(tag, 10));
    tx.root(KG).add(tx, 10);
  }

  static void thicken(ObjectTransaction tx, String tag, int kg) {
    tx.modify(find(tx, tag), plate -> new Plate(tag, plate.kg() + kg));
    tx.root(KG).add(tx, kg);
  }

  static Ref<Plate> find(ObjectView view, String tag) {
    return view.root(PLATES)
        .all(view)
        .filter(plate -> view.get(plate).tag().equals(tag))
        .findAny()
        .orElseThrow();
  }
}
