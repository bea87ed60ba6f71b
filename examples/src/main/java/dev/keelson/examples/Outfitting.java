package dev.keelson.examples;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.DanglingReferenceException;
import dev.keelson.examples.Hull.Part;
import dev.keelson.examples.Hull.Service;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.ObjectEditingSession;
import dev.keelson.objects.Ref;
import dev.keelson.objects.Root;
import dev.keelson.objects.Shared;
import dev.keelson.objects.Table;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The jobs of a CAD tool on a generated {@link Hull}: finding parts, routing pipes in sessions,
 * deleting safely, keeping an approved state, and starting a sister ship.
 */
public final class Outfitting {
  private final Keelson ada;
  private final Keelson bo;
  private final Consumer<String> log;
  private final String name = "hull-" + UUID.randomUUID();
  private final Ref<Hull> ref;
  private final Hull hull;

  private Outfitting(Keelson ada, Keelson bo, int zones, Consumer<String> log) {
    this.ada = ada;
    this.bo = bo;
    this.log = log;
    ref = ada.update(tx -> tx.root(Root.of(name, Hull.class), () -> Hull.create(tx, zones)));
    Hull created = ada.read(view -> view.get(ref));
    IntStream.range(0, zones).forEach(zone -> ada.write(tx -> created.erect(tx, zone)));
    hull = created;
  }

  /** Takes the addresses of some nodes, or none for the local cluster. */
  public static void main(String[] addresses) {
    run(
        ClientOptions.of(addresses.length > 0 ? addresses : new String[] {"127.0.0.1:7400"}),
        100,
        System.out::println);
  }

  static void run(ClientOptions options, int zones, Consumer<String> log) {
    try (Keelson ada = Keelson.connect(options.withName("ada"));
        Keelson bo = Keelson.connect(options.withName("bo"))) {
      Outfitting yard = new Outfitting(ada, bo, zones, log);
      yard.routeSideBySide();
      yard.find();
      yard.deleteAPiercedPlate();
      yard.rerouteAfterApproval();
      yard.startASister();
    }
  }

  private void routeSideBySide() {
    try (ObjectEditingSession session = ada.edit()) {
      session.write("route BW-1", tx -> hull.route(tx, "BW-1", Service.BALLAST, 0));
      bo.write(tx -> hull.route(tx, "BW-2", Service.BALLAST, 1));
      log.accept("Clashes with Bo's pipe in the next zone: " + session.clashes().size());
      bo.write(tx -> hull.route(tx, "BI-1", Service.BILGE, 0));
      log.accept("Bo takes Ada's place, so she redoes " + session.redo(session.clashes()));
      session.save();
    }
  }

  private void find() {
    Table<Part> parts = hull.parts();
    bo.addIndex(parts, Hull.BY_LOCATION);
    log.accept(
        ada.<String>read(
            view ->
                "BW-1 lies at %.0f m. Ballast has %d parts, zone 0 has %d, and %d are spools"
                    .formatted(
                        view.get(parts.find(view, Hull.BY_TAG, "BW-1/0").orElseThrow()).box().z0(),
                        parts
                            .where(view, Hull.BY_LOCATION, new Hull.Location(Service.BALLAST, null))
                            .count(),
                        parts.intersecting(view, Hull.BY_BOX, Hull.boxOf(0)).count(),
                        parts.where(view, Hull.BY_ITEM, hull.item(view, "spool")).count())));
  }

  private void deleteAPiercedPlate() {
    try {
      bo.write(tx -> hull.delete(tx, hull.parts().find(tx, Hull.BY_TAG, "Z0-F2-0").orElseThrow()));
    } catch (DanglingReferenceException e) {
      log.accept(
          "The plate stays for "
              + bo.read(
                  view ->
                      e.members().stream()
                          .map(id -> view.get(Ref.of(Part.class, id)).tag())
                          .sorted()
                          .toList()));
    }
  }

  private void rerouteAfterApproval() {
    long approved = ada.history().keep(name + " approved").commit();
    ada.write(
        tx -> {
          hull.spoolsOf(tx, "BW-2").forEach(spool -> hull.delete(tx, spool));
          hull.route(tx, "BW-2", Service.BALLAST, 2);
        });
    try (var changes = ada.history().between(approved, ada.history().newest(), Part.class)) {
      log.accept("Parts that differ from the approved state: " + changes.count());
    }
    ada.history().drop(name + " approved");
  }

  private void startASister() {
    Ref<Hull> copy =
        bo.copy(ref, Root.of(name + " sister", Hull.class), Shared.of(hull.catalogue()));
    bo.write(tx -> tx.get(copy).route(tx, "BI-2", Service.BILGE, 0));
    log.accept(
        ada.<String>read(
            view ->
                "With one more pipe, the sister is %d kg heavier"
                    .formatted(view.get(copy).kilograms(view) - hull.kilograms(view))));
  }
}
