package dev.keelson.torture.upgrade;

import static dev.keelson.torture.upgrade.MixedCluster.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.keelson.cli.Main;
import dev.keelson.cli.local.LocalCluster;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.Ref;
import dev.keelson.objects.Sum;
import dev.keelson.server.node.net.LoopbackPorts;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The commands of this release and of the real previous one count each other's undos. */
@Timeout(400)
class PreviousReleaseUndoTest {
  record Part(int kg) {}

  private static final String CHECKOUT =
      System.getenv().getOrDefault("KEELSON_PREVIOUS_RELEASE", "");
  private static final String OLD = CHECKOUT + "/target/lib/*";
  private static final String NEW = System.getProperty("java.class.path");

  @TempDir Path folder;

  @Test
  void beforeAndAfterTheClusterIsUpgraded() throws Exception {
    assumeFalse(CHECKOUT.isEmpty(), "Set KEELSON_PREVIOUS_RELEASE to a built checkout");
    Path home = folder.resolve("cluster");
    MixedCluster.run(
        OLD, Main.class, List.of("init", "--folder", home.toString(), LoopbackPorts.reserve()));
    LocalCluster nodes = LocalCluster.open(home, MixedCluster.SPEC);
    nodes.useClassPath(1, OLD);
    try (MixedCluster cluster = new MixedCluster(nodes)) {
      nodes.start();
      nodes.awaitReady(PATIENCE);
      takeBackOnce(nodes, cluster, NEW);
      String mended = revertThereAndBack(nodes, cluster);

      nodes.stop(1);
      nodes.useClassPath(1, NEW);
      nodes.start(1);
      nodes.awaitReady(PATIENCE);
      assertThat(cluster.command(NEW, "upgrade", "finish")).contains("is finished");
      takeBackOnce(nodes, cluster, OLD);
      assertThat(cluster.command(NEW, "undo", mended)).contains("undone already");
    }
  }

  /** Returns a commit that the previous release has reverted, and whose value has stayed. */
  private static String revertThereAndBack(LocalCluster nodes, MixedCluster cluster)
      throws Exception {
    try (Keelson db = Keelson.connect(nodes.clientOptions())) {
      Ref<Part> part = db.update(tx -> tx.create(new Part(0)));
      long start = db.history().newest();
      db.write(tx -> tx.modify(part, _ -> new Part(5)));
      db.write(tx -> tx.create(new Part(1)));
      long mended = db.write(tx -> tx.modify(part, _ -> new Part(0)));
      String author = "--author=" + db.history().commit(mended).author();
      assertThat(cluster.command(OLD, "revert", author, "--since=" + start, "--apply"))
          .contains("reverted 3 commits");
      return Long.toString(mended);
    }
  }

  /** Neither way leaves more than a message in the log. */
  private static void takeBackOnce(LocalCluster nodes, MixedCluster cluster, String first)
      throws Exception {
    try (Keelson db = Keelson.connect(nodes.clientOptions())) {
      Sum total = db.update(tx -> tx.createSum());
      Ref<Part> part = db.update(tx -> tx.create(new Part(0)));
      long start = db.history().newest();
      long undone = db.write(tx -> total.add(tx, 100));
      long reverted =
          db.write(
              tx -> {
                tx.modify(part, _ -> new Part(5));
                total.add(tx, 5);
              });
      long last = db.write(tx -> total.add(tx, 20));
      db.write(
          tx -> {
            tx.create(new Part(1));
            tx.setMessage("Undo commit " + reverted);
          });
      String author = "--author=" + db.history().commit(undone).author();
      String[] revert = {"revert", author, "--since=" + start, "--until=" + last, "--apply"};

      assertThat(cluster.command(first, "undo", "" + undone)).contains("undid");
      assertThat(cluster.command(NEW, "undo", "" + last)).contains("undid");
      assertThat(cluster.command(OLD, "undo", "" + last)).contains("undone already");
      if (first.equals(OLD)) { // It believes that message.
        assertThat(cluster.command(OLD, "undo", "" + (last + 1))).contains("undid");
      }
      assertThat(cluster.command(first, revert)).contains("reverted 1 commits");
      long revertCommit = db.history().newest();
      long later = db.write(tx -> tx.modify(part, _ -> new Part(5)));

      assertThat(cluster.command(NEW, revert)).contains("no commit to revert");
      assertThat(cluster.command(NEW, "undo", "" + reverted))
          .contains("undone already, by commit " + revertCommit);
      assertThat(db.<Long>read(total::get)).isZero();
      db.history().undo(later);
      db.history().undo(revertCommit);
      assertThat(db.<Long>read(total::get)).isEqualTo(5);
      assertThat(cluster.command(NEW, revert)).contains("reverted 1 commits");
      assertThat(db.<Long>read(total::get)).isZero();
    }
  }
}
