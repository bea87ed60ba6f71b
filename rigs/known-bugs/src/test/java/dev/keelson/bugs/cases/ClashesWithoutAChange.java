package dev.keelson.bugs.cases;

import dev.keelson.bugs.Cluster;
import dev.keelson.bugs.Rig;
import dev.keelson.objects.Index;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.ObjectEditingSession;
import dev.keelson.objects.Ref;

/** An edit clashes only if a colleague has changed what it used. */
final class ClashesWithoutAChange {
  record Pipe(int bore) {}

  public static void main(String[] args) {
    Rig.run(
        () -> {
          Keelson db = Cluster.local("a", "--nodes", "1").connect();
          Ref<Pipe> pipe = db.update(tx -> tx.create(new Pipe(1)));
          Index<Integer, Pipe> tags = db.update(tx -> tx.createIndex(Integer.class, Pipe.class));

          ObjectEditingSession nested = db.edit();
          nested.write("look", tx -> db.read(view -> tags.get(view, 1)));
          db.write(tx -> tags.put(tx, 2, pipe));
          expectNoClash(nested, "another key beside a nested read");
        });
  }

  private static void expectNoClash(ObjectEditingSession session, String what) {
    var clashes = session.clashes();
    Rig.expect(clashes.isEmpty(), what + " is no clash", clashes);
  }
}
