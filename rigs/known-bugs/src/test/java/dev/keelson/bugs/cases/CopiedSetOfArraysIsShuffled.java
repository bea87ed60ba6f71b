package dev.keelson.bugs.cases;

import dev.keelson.bugs.Cluster;
import dev.keelson.bugs.Rig;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.Ref;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** A list of points keeps its order when a tool that copies it into a set renames its route. */
@SuppressWarnings("ArrayRecordComponent") // An array gives each decoding other hashes.
final class CopiedSetOfArraysIsShuffled {
  record Point(double[] at) {}

  interface Listing {
    record Route(String name, List<Point> points) {}
  }

  interface Copying {
    record Route(String name, Set<Point> points) {
      public Route {
        points = Set.copyOf(points);
      }
    }
  }

  public static void main(String[] args) {
    Rig.run(
        () -> {
          Keelson db = Cluster.local("a", "--nodes", "1").connect();
          List<Double> places = IntStream.range(0, 30).mapToObj(i -> (double) i).toList();
          List<Point> points = places.stream().map(x -> new Point(new double[] {x})).toList();
          Ref<Listing.Route> route = db.update(tx -> tx.create(new Listing.Route("a", points)));

          Ref<Copying.Route> copied = route.as(Copying.Route.class);
          db.write(tx -> tx.modify(copied, old -> new Copying.Route("b", old.points())));

          var now = db.read(view -> view.get(route)).points().stream().map(p -> p.at()[0]).toList();
          Rig.expect(now.equals(places), "the points keep their order", now);
        });
  }
}
