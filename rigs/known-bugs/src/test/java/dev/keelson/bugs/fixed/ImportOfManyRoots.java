package dev.keelson.bugs.fixed;

import dev.keelson.bugs.Cluster;
import dev.keelson.bugs.Rig;
import dev.keelson.client.Database;
import dev.keelson.client.internal.view.Roots;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** An export of more roots than an import can set says so, and the import stores nothing. */
final class ImportOfManyRoots {
  public static void main(String[] args) {
    Rig.run(
        () -> {
          Cluster from = Cluster.local("from", "--nodes", "1");
          try (Database db = from.connect().raw()) {
            long id = db.update(tx -> tx.create(new byte[1]));
            IntStream.range(0, 96_000)
                .mapToObj(i -> i + "船".repeat(250))
                .collect(Collectors.groupingBy(Roots::bucketOf))
                .values()
                .forEach(names -> db.write(tx -> names.forEach(name -> tx.setRoot(name, id))));
          }
          Cluster.Ran export = from.must("KEELSON_JAVA_OPTS=-Xmx2g $K export ship.jsonl");
          Rig.expect(export.text().contains("cannot be imported"), "the export says so", export);
          from.cli("local", "stop");

          Cluster to = Cluster.local("to", "--nodes", "1");
          Cluster.Ran ran = to.sh("KEELSON_JAVA_OPTS=-Xmx2g $K import ship.jsonl");
          Rig.expect(ran.code() != 0 && ran.text().contains("roots do not fit"), "a refusal", ran);
          long newest = to.connect().history().newest();
          Rig.expect(newest == 0, "nothing is stored", newest);
        });
  }
}
