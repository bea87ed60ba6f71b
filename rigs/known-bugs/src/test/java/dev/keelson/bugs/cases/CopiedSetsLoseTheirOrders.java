package dev.keelson.bugs.cases;

import dev.keelson.bugs.Cluster;
import dev.keelson.bugs.Rig;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.Ref;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * A trip out and its return keep their orders when a tool that reads sets renames and swaps them.
 */
final class CopiedSetsLoseTheirOrders {
  interface Listing {
    record Trip(String name, List<String> stops) {}

    record Plan(List<Trip> trips) {}
  }

  interface Copying {
    record Trip(String name, Set<String> stops) {
      public Trip {
        stops = new HashSet<>(stops);
      }

      Trip renamed() {
        return new Trip("day " + name, stops);
      }
    }

    record Plan(List<Trip> trips) {
      Plan renamed() {
        return new Plan(trips.reversed().stream().map(Trip::renamed).toList());
      }
    }
  }

  public static void main(String[] args) {
    Rig.run(
        () -> {
          Keelson db = Cluster.local("a", "--nodes", "1").connect();
          List<String> stops = List.of("sea chest", "strainer", "pump", "valve", "cooler", "tank");
          List<Listing.Trip> trips =
              List.of(new Listing.Trip("out", stops), new Listing.Trip("back", stops.reversed()));
          Ref<Listing.Plan> plan = db.update(tx -> tx.create(new Listing.Plan(trips)));

          Ref<Copying.Plan> copied = plan.as(Copying.Plan.class);
          Rig.note(Rig.outcome(() -> db.write(tx -> tx.modify(copied, Copying.Plan::renamed))));

          var now =
              db.read(view -> view.get(plan)).trips().stream().map(Listing.Trip::stops).toList();
          Rig.expect(now.equals(List.of(stops.reversed(), stops)), "both keep their orders", now);
        });
  }
}
