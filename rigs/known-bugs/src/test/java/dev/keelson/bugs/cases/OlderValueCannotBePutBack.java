package dev.keelson.bugs.cases;

import dev.keelson.bugs.Cluster;
import dev.keelson.bugs.Rig;
import dev.keelson.objects.Blob;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.Ref;
import dev.keelson.objects.StoredAs;
import java.util.List;
import java.util.stream.IntStream;

/** An older tool undoes an unsaved edit with the value that it read, after its heap was short. */
final class OlderValueCannotBePutBack {
  record Part(String name, Blob mesh) {}

  @StoredAs("Part")
  record Older(String name) {}

  public static void main(String[] args) {
    Rig.run(
        () -> {
          Cluster cluster = Cluster.local("a", "--nodes", "1");
          Keelson db = Keelson.connect(cluster.via(1).withCacheBytes(16 << 20));
          Part part = new Part("new", Blob.of(new byte[400_000]));
          List<Ref<Older>> refs =
              IntStream.range(0, 320)
                  .mapToObj(_ -> db.update(tx -> tx.create(part)).as(Older.class))
                  .toList();
          // Their stored bytes are more than an eighth of the heap.
          List<Older> model = refs.stream().map(ref -> db.read(view -> view.get(ref))).toList();

          var session = db.edit();
          Ref<Older> pump = refs.getFirst();
          session.write("first", tx -> tx.put(pump, new Older("first")));
          Older first = session.read(view -> view.get(pump));
          session.write("second", tx -> tx.put(pump, new Older("second")));
          Rig.note(Rig.thrownBy(() -> Rig.note(new byte[760 << 20].length)));

          Object undo = Rig.outcome(() -> session.write("undo", tx -> tx.put(pump, first)));
          Rig.note("the tool still holds " + model.size() + " values");
          Rig.expect(!(undo instanceof Throwable), "the undo is made", undo);
        });
  }
}
