package dev.keelson.bugs.cases;

import dev.keelson.bugs.Cluster;
import dev.keelson.bugs.Rig;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.Ref;
import dev.keelson.objects.Root;
import java.nio.file.Files;
import java.util.List;
import java.util.Optional;

/** A point without a height still has none after a tool has moved it, or the tool is refused. */
final class AbsentBesideZeroIsFilledIn {
  interface Wrapped {
    record Point(int x, Optional<Integer> z) {}

    record Route(List<Point> points) {}
  }

  interface Plain {
    record Point(int x, int z) {}

    record Route(List<Point> points) {}
  }

  public static void main(String[] args) {
    Rig.run(
        () -> {
          Cluster cluster = Cluster.local("a", "--nodes", "1");
          Files.writeString(
              Rig.FOLDER.resolve("route.jsonl"),
              """
              {"root": "route", "id": 1}
              {"id": 1, "type": "Route", "value": {"points": [{"x": 1}, {"x": 2, "z": 0}]}}
              """);
          cluster.cli("import", "route.jsonl");
          Keelson db = cluster.connect();
          Ref<Plain.Route> route = db.read(view -> view.root(Root.of("route", Plain.Route.class)));

          var moved = new Plain.Route(List.of(new Plain.Point(11, 0), new Plain.Point(12, 0)));
          Rig.note(Rig.outcome(() -> db.write(tx -> tx.put(route, moved))));

          var now = db.read(view -> view.get(route.as(Wrapped.Route.class))).points();
          Rig.expect(now.getFirst().z().isEmpty(), "the first point has no height", now);
        });
  }
}
