package dev.keelson.bugs.cases;

import dev.keelson.bugs.Cluster;
import dev.keelson.bugs.Rig;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.Root;
import dev.keelson.objects.WrongTypeException;
import java.nio.file.Files;

/** An empty number that release 0.3.0 stored, here by way of its export, is not read as 0. */
final class PlainNullReadsAsZero {
  record Trial(String name, int bar) {}

  public static void main(String[] args) {
    Rig.run(
        () -> {
          Cluster cluster = Cluster.local("a", "--nodes", "1");
          Files.writeString(
              Rig.FOLDER.resolve("old.jsonl"),
              """
              {"keelson": 1}
              {"root": "trial", "id": 1}
              {"id": 1, "type": "Trial", "value": {"name": "not yet run", "bar": null}}
              """);
          cluster.cli("import", "old.jsonl");
          Keelson db = cluster.connect();

          var trial = Root.of("trial", Trial.class);
          Object read = Rig.outcome(() -> db.read(view -> view.get(view.root(trial))));
          Rig.expect(read instanceof WrongTypeException, "an int refuses the empty value", read);
        });
  }
}
