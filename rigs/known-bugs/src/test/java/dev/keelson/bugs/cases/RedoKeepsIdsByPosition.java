package dev.keelson.bugs.cases;

import dev.keelson.bugs.Cluster;
import dev.keelson.bugs.Rig;
import dev.keelson.objects.Index;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.ObjectEditingSession;
import dev.keelson.objects.Ref;
import java.util.List;

/** After a redo, a kept reference leads to the copy of the same pipe, or nowhere. */
final class RedoKeepsIdsByPosition {
  record Pipe(String name) {}

  public static void main(String[] args) {
    Rig.run(
        () -> {
          Keelson db = Cluster.local("a", "--nodes", "1").connect();
          Index<String, Pipe> pipes = db.update(tx -> tx.createIndex(String.class, Pipe.class));
          for (String name : List.of("a", "b")) {
            db.write(tx -> pipes.put(tx, name, tx.create(new Pipe(name))));
          }

          ObjectEditingSession session = db.edit();
          List<Ref<Pipe>> copies =
              session.update(
                  "copy",
                  tx -> pipes.entries(tx).map(e -> tx.create(tx.get(e.getValue()))).toList());
          db.write(
              tx -> {
                pipes.remove(tx, "a");
                pipes.put(tx, "c", tx.create(new Pipe("c")));
              });
          session.redo(session.clashes());

          var copyOfB = session.read(view -> view.find(copies.getLast()));
          Rig.expect(
              copyOfB.stream().allMatch(pipe -> pipe.name().equals("b")),
              "the reference leads to no other pipe's copy",
              copyOfB);
        });
  }
}
