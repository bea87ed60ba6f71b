package dev.keelson.bugs.cases;

import dev.keelson.bugs.Cluster;
import dev.keelson.bugs.Rig;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.Key;
import dev.keelson.objects.WrongTypeException;
import java.util.List;

/** A record that an older tool cuts, and later builds anew, keeps its fields or is refused. */
final class RebuiltInAnotherTransaction {
  interface New {
    record Fitting(String tag, int bore, String heat) {}

    record Pipe(String name, List<Fitting> fittings) {}
  }

  interface Old {
    record Fitting(@Key String tag, int bore) {}

    record Pipe(String name, List<Fitting> fittings) {}
  }

  public static void main(String[] args) {
    Rig.run(
        () -> {
          Keelson db = Cluster.local("a", "--nodes", "1").connect();
          var fitting = new New.Fitting("F1", 50, "heat-1");
          var from = db.update(tx -> tx.create(new New.Pipe("from", List.of(fitting))));
          var to = db.update(tx -> tx.create(new New.Pipe("to", List.of())));

          db.write(tx -> tx.put(from.as(Old.Pipe.class), new Old.Pipe("from", List.of())));
          var pasted = new Old.Pipe("to", List.of(new Old.Fitting("F1", 50)));
          Throwable refusal =
              Rig.thrownBy(() -> db.write(tx -> tx.put(to.as(Old.Pipe.class), pasted)));

          var now = db.read(tx -> tx.get(to)).fittings();
          Rig.expect(
              refusal instanceof WrongTypeException || now.equals(List.of(fitting)),
              "the fitting keeps its heat",
              now);
        });
  }
}
