package dev.keelson.bugs.cases;

import dev.keelson.bugs.Cluster;
import dev.keelson.bugs.Rig;
import dev.keelson.client.Database;
import java.util.List;
import java.util.stream.Stream;

/** A commit that was accepted can be undone, however much it deleted. */
final class UndoOfLargeDeletion {
  public static void main(String[] args) {
    Rig.run(
        () -> {
          Database db = Cluster.local("a", "--nodes", "1").connect().raw();
          byte[] drawing = new byte[1 << 20];
          List<Long> ids =
              Stream.generate(() -> db.update(tx -> tx.create(drawing))).limit(80).toList();
          long mistake = db.write(tx -> ids.forEach(tx::delete));

          Object undone = Rig.outcome(() -> db.history().undo(mistake));
          Rig.expect(undone instanceof Long, "the deletion of 80 MiB is undone", undone);
        });
  }
}
