package dev.keelson.bugs.fixed;

import dev.keelson.bugs.Cluster;
import dev.keelson.bugs.Rig;
import dev.keelson.client.Database;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** A commit that was accepted can be undone, however much it deleted. */
final class UndoOfLargeDeletion {
  public static void main(String[] args) {
    Rig.run(
        () -> {
          Cluster cluster = Cluster.local("a", "--nodes", "1");
          Database db = cluster.connect().raw();
          byte[] drawing = new byte[1 << 20];
          List<Long> ids =
              Stream.generate(() -> db.update(tx -> tx.create(drawing))).limit(80).toList();
          long mistake = db.write(tx -> ids.forEach(tx::delete));

          Cluster.Ran ran = cluster.must("KEELSON_JAVA_OPTS=-Xmx64m $K undo " + mistake);
          Rig.expect(ran.text().contains("finished undoing"), "it tells of the parts", ran);
          long back =
              ids.stream()
                  .filter(id -> Arrays.equals(db.<byte[]>read(view -> view.get(id)), drawing))
                  .count();
          Rig.expect(back == ids.size(), "the deletion of 80 MiB is undone", back);
        });
  }
}
