package dev.keelson.bugs.cases;

import dev.keelson.bugs.Cluster;
import dev.keelson.bugs.Rig;
import dev.keelson.objects.Index;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.ObjectEditingSession;
import dev.keelson.objects.ObjectTransaction;
import dev.keelson.objects.Ref;
import dev.keelson.objects.Sum;

/** An edit clashes only if a colleague has changed what it used. */
final class ClashesWithoutAChange {
  record Pipe(int bore) {}

  public static void main(String[] args) {
    Rig.run(
        () -> {
          Keelson db = Cluster.local("a", "--nodes", "1").connect();
          Ref<Pipe> pipe = db.update(tx -> tx.create(new Pipe(1)));
          Index<Integer, Pipe> tags = db.update(tx -> tx.createIndex(Integer.class, Pipe.class));
          Sum grams = db.update(ObjectTransaction::createSum);

          ObjectEditingSession nested = db.edit();
          nested.write("look", tx -> db.read(view -> tags.get(view, 1)));
          db.write(tx -> tags.put(tx, 2, pipe));
          expectNoClash(nested, "another key beside a nested read");

          ObjectEditingSession last = db.edit();
          last.read(view -> view.get(pipe));
          last.save(tx -> tx.put(pipe, new Pipe(2)));
          last.write("widen", tx -> tx.put(pipe, new Pipe(3)));
          expectNoClash(last, "the body of the session's own save");

          ObjectEditingSession adder = db.edit();
          adder.read(grams::get);
          adder.write("add", tx -> grams.add(tx, 1));
          adder.save();
          adder.write("delete", grams::delete);
          expectNoClash(adder, "the session's own addition");
        });
  }

  private static void expectNoClash(ObjectEditingSession session, String what) {
    var clashes = session.clashes();
    Rig.expect(clashes.isEmpty(), what + " is no clash", clashes);
  }
}
