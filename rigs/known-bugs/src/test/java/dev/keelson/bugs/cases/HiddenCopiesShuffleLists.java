package dev.keelson.bugs.cases;

import dev.keelson.bugs.Cluster;
import dev.keelson.bugs.Rig;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.Ref;
import dev.keelson.objects.StoredAs;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;

/** A list keeps its order when a tool that reads it as a set copies or edits its object. */
final class HiddenCopiesShuffleLists {
  record Trip(String name, List<String> stops) {}

  @StoredAs("Trip")
  record InAccessor(String name, Set<String> stops) {
    @Override
    public Set<String> stops() {
      return Set.copyOf(stops);
    }
  }

  @StoredAs("Trip")
  record InWrapper(String name, Set<String> stops) {
    InWrapper {
      stops = Collections.unmodifiableSet(Set.copyOf(stops));
    }

    InWrapper without(String stop) {
      Set<String> rest = new HashSet<>(stops);
      rest.remove(stop);
      return new InWrapper(name, rest);
    }
  }

  public static void main(String[] args) {
    Rig.run(
        () -> {
          Keelson db = Cluster.local("a", "--nodes", "1").connect();
          List<String> stops = new Random(1).ints(500).mapToObj(n -> "stop " + n).toList();
          Ref<Trip> trip = db.update(tx -> tx.create(new Trip("out", stops)));

          Ref<Trip> copy =
              db.update(tx -> tx.create(tx.get(trip.as(InAccessor.class))).as(Trip.class));
          db.write(tx -> tx.modify(trip.as(InWrapper.class), old -> old.without(stops.getLast())));

          List<String> copied = db.read(view -> view.get(copy)).stops();
          List<String> edited = db.read(view -> view.get(trip)).stops();
          Rig.expect(copied.equals(stops), "a copy keeps the order", copied.subList(0, 3));
          Rig.expect(
              edited.equals(stops.subList(0, 499)),
              "an edit keeps the order",
              edited.subList(0, 3));
        });
  }
}
