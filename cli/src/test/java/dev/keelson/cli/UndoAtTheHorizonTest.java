package dev.keelson.cli;

import static dev.keelson.cli.Run.keelson;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cli.local.LocalCluster;
import dev.keelson.client.Database;
import dev.keelson.client.internal.txn.Tx;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.Ref;
import dev.keelson.objects.Sum;
import dev.keelson.protocol.Undoes;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The history has two undos, but not the commits that they took back. */
@Timeout(300)
class UndoAtTheHorizonTest {
  record Part(int kg) {}

  @TempDir Path folder;

  @Test
  void theyStopNeitherARevertNorTheirOwnUndosNewestFirst() {
    try (LocalCluster cluster =
            Clusters.started(folder, Clusters.small(1).withDiskLimitBytes(200 << 20));
        Keelson ann = Keelson.connect(cluster.clientOptions().withTimeout(Duration.ofMinutes(2)));
        Keelson script = Keelson.connect(cluster.clientOptions().withName("script"))) {
      Sum weight = ann.update(tx -> tx.createSum());
      Ref<Part> part = ann.update(tx -> tx.create(new Part(0)));
      long first = add(ann, weight, part, 1, Undoes.NOTHING);
      long second = add(ann, weight, part, 2, Undoes.NOTHING);
      pushOutOfHistory(ann.raw(), second);
      // Made by hand, since nothing makes the history end between a commit and its undo.
      long earlier = add(ann, weight, part, -2, Undoes.of(Undoes.Kind.UNDO, second));
      long later = add(ann, weight, part, -1, Undoes.of(Undoes.Kind.UNDO, first));
      add(script, weight, part, 50, Undoes.NOTHING);
      String at = "--cluster=" + cluster.address(1);

      keelson("revert", "--author=script", "--since", earlier - 1, "--apply", at).succeeds();
      assertThat(ann.<Long>read(weight::get)).isZero();

      ann.history().undo(later);
      ann.history().undo(earlier);
      assertThat(ann.<Long>read(weight::get)).isEqualTo(3);
      assertThat(ann.<Part>read(view -> view.get(part)).kg).isEqualTo(3);
    }
  }

  private static long add(Keelson db, Sum weight, Ref<Part> part, int kg, Undoes undoes) {
    return db.write(
        tx -> {
          weight.add(tx, kg);
          tx.modify(part, old -> new Part(old.kg + kg));
          if (undoes.kind() == Undoes.Kind.UNDO) {
            ((Tx) tx.raw()).describeUndo(undoes, "Undo", false);
          }
        });
  }

  private static void pushOutOfHistory(Database db, long commit) {
    long filler = db.update(tx -> tx.createApart(new byte[0]));
    Random random = new Random(1);
    while (db.history().oldest() <= commit) {
      byte[] noise = new byte[1 << 20];
      random.nextBytes(noise);
      db.write(tx -> tx.overwrite(filler, noise));
    }
  }
}
