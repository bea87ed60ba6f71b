package dev.keelson.bugs.cases;

import dev.keelson.bugs.Cluster;
import dev.keelson.bugs.Rig;
import dev.keelson.client.ConflictException;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.Ref;
import dev.keelson.objects.Table;
import java.util.Objects;

/** A blind write of plain bytes is refused if its object has become a member meanwhile. */
final class BlindBytesReplaceANewMember {
  record Pipe(String name) {}

  public static void main(String[] args) {
    Rig.run(
        () -> {
          Keelson db = Cluster.local("a", "--nodes", "1").connect();
          Table<Pipe> pipes = db.update(tx -> tx.createTable(Pipe.class));
          Ref<Pipe> pipe = db.update(tx -> pipes.create(tx, new Pipe("a")));
          long plain = db.raw().update(tx -> tx.create(new byte[] {1}));

          boolean isRefused = false;
          try (var blind = db.raw().begin()) {
            blind.overwrite(plain, new byte[] {2});
            db.raw().write(tx -> tx.put(plain, Objects.requireNonNull(tx.get(pipe.id()))));
            try {
              blind.commit();
            } catch (IllegalArgumentException | ConflictException e) {
              isRefused = true;
            }
          }

          long members = db.read(view -> pipes.all(view).count());
          Rig.expect(members == (isRefused ? 2 : 1), "the table lists only its members", members);
        });
  }
}
