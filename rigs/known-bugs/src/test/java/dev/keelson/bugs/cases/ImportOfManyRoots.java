package dev.keelson.bugs.cases;

import dev.keelson.bugs.Cluster;
import dev.keelson.bugs.Rig;
import dev.keelson.client.Database;
import dev.keelson.client.internal.view.Roots;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** An export can be imported, however many roots it has. */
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
          from.must("KEELSON_JAVA_OPTS=-Xmx2g $K export ship.jsonl");
          from.cli("local", "stop");

          Cluster to = Cluster.local("to", "--nodes", "1");
          Cluster.Ran ran = to.sh("KEELSON_JAVA_OPTS=-Xmx2g $K import ship.jsonl");
          Rig.expect(ran.code() == 0, "the export is imported", ran);
        });
  }
}
