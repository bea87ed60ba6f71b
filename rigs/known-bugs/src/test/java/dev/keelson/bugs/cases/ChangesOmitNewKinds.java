package dev.keelson.bugs.cases;

import dev.keelson.bugs.Cluster;
import dev.keelson.bugs.Rig;
import dev.keelson.objects.Fallback;
import dev.keelson.objects.Keelson;

/** A commit's changes of a sealed interface include the objects that read as its fallback. */
final class ChangesOmitNewKinds {
  interface New {
    sealed interface Equipment {}

    record Pump(String tag) implements Equipment {}

    record Valve(String tag) implements Equipment {}
  }

  interface Old {
    sealed interface Equipment {}

    record Pump(String tag) implements Equipment {}

    @Fallback
    record Other(String tag) implements Equipment {}
  }

  public static void main(String[] args) {
    Rig.run(
        () -> {
          Keelson db = Cluster.local("a", "--nodes", "1").connect();
          long commit =
              db.write(
                  tx -> {
                    tx.create(new New.Pump("P1"));
                    tx.create(new New.Valve("V1"));
                  });
          var changes = db.history().changes(commit, Old.Equipment.class);
          Rig.expect(changes.size() == 2, "the pump and the valve are listed", changes);
        });
  }
}
