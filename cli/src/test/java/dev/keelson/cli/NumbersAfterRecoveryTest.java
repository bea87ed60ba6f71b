package dev.keelson.cli;

import static dev.keelson.cli.Clusters.GONE;
import static dev.keelson.cli.Run.keelson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.cli.deploy.ClusterFolder;
import dev.keelson.cli.deploy.TakeOverNumbers;
import dev.keelson.client.Database;
import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.TakeOver;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.node.Node;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Commit numbers and ids in mixed orders of take-overs and restores. */
@Timeout(300)
class NumbersAfterRecoveryTest extends RestoreFixture {
  private static final long AFTER_MANY_TAKE_OVERS = 60 * TakeOver.resumeAfter(0);

  @Test
  void aTakeOverIsNotedAndARestoreTakesItsIdsPastIt() throws IOException {
    Cluster old = cluster(1);
    Path file = backup(old);
    List<String> far = addresses(1);
    keelson("add-mirror", "--no-wait", far, "--folder", old.folder().path(), old.at()).succeeds();
    Cluster second = new Cluster(old.folder(), far, List.of());
    long lost;
    try (Node _ = Node.start(old.folder().config(2), Tuning.forHeap(256 << 20));
        AdminClient admin = AdminClient.connect(old.options().withTimeout(Clusters.PATIENCE))) {
      assertThat(admin.awaitSecondSite()).isTrue();
      old.stop();
      keelson("take-over", "--accept-loss", second.at()).succeeds();
      lost = pageInNewArea(second, "lost");
    }

    assertThat(TakeOverNumbers.highestBeside(0, List.of(old.folder())))
        .isEqualTo(TakeOver.resumeAfter(0));
    assertThat(pageInNewArea(restored(old, file), "later")).isGreaterThan(lost + (1 << 26));
  }

  @Test
  void theSecondSiteOfARestoreConfirmsNoCommitOfTheOriginal() throws IOException {
    Cluster old = cluster(1);
    Path file = backup(old);
    long lost = connect(old.options()).write(tx -> tx.create(VALUE));
    Cluster live = restored(old, file);
    ClusterFolder folder = live.folder();
    keelson("add-mirror", "--no-wait", addresses(1), "--folder", folder.path(), live.at())
        .succeeds();
    try (Node _ = Node.start(folder.config(folder.nodes().getLast()), Tuning.forHeap(256 << 20))) {
      Database db = connect(live.options().withTimeout(Clusters.PATIENCE));
      db.awaitSecondSite(db.write(tx -> tx.create(VALUE)));
      db.awaitSecondSite(0);

      assertThatThrownBy(() -> db.awaitSecondSite(lost))
          .isInstanceOf(SnapshotTooOldException.class);
    }
  }

  @Test
  void aRestoreGoesPastEveryNotedTakeOver() throws IOException {
    Cluster old = cluster(1);
    Path file = backup(old);
    noteManyTakeOvers(old);

    Cluster standby = successor(old, addresses(1));
    keelson("restore", file, standby.at()).succeeds();

    assertThat(connect(standby.options().withRehearsal(true)).history().newest())
        .isGreaterThan(AFTER_MANY_TAKE_OVERS);
  }

  @Test
  void aStandbyGoesPastTheTakeOversThatWereNotedSinceItsRestore() throws IOException {
    Cluster old = cluster(1);
    Cluster standby = successor(old, addresses(1));
    keelson("restore", backup(old), standby.at()).succeeds();
    noteManyTakeOvers(old);
    old.stop();

    keelson("promote", GONE, standby.at()).succeeds();

    assertThat(connect(standby.options()).write(tx -> tx.create(VALUE)))
        .isGreaterThan(AFTER_MANY_TAKE_OVERS);
  }

  @Test
  void eachRestoreOfABackupOpensItsShardsPastThoseOfTheLast() throws IOException {
    Cluster old = cluster(1);
    Path file = backup(old);
    long earlier = pageInNewArea(old, "first");
    for (int i = 0; i < 4; i++) {
      Cluster live = restored(old, file);
      long page = pageInNewArea(live, "next");
      assertThat(page).isGreaterThan(earlier + (1 << 26));
      earlier = page;
      live.stop();
    }
  }

  @Test
  void aRestoreWorksOnceEveryShardsPagesAreUsedUp() throws IOException {
    Cluster old = cluster(1);
    long[] kept = new long[1];
    connect(old.options()).write(tx -> kept[0] = tx.create(VALUE));
    pageInNewArea(old, "ferry");
    try (AdminClient admin = AdminClient.connect(old.options())) {
      for (int shard = admin.describe().nextPages().size() - 1; shard >= 0; shard--) {
        admin.provision(shard, Ids.pageOf(1, 0) - (1L << 30));
      }
    }

    Cluster live = restored(old, backup(old));

    assertThat(connect(live.options()).<byte[]>read(view -> view.get(kept[0]))).isEqualTo(VALUE);
    connect(live.options()).write(tx -> tx.create(VALUE));
    connect(live.options().withArea("ferry")).write(tx -> tx.create(VALUE));
  }

  private static void noteManyTakeOvers(Cluster cluster) throws IOException {
    try (AdminClient admin = AdminClient.connect(cluster.options())) {
      TakeOverNumbers.note(cluster.folder(), admin.describe().identity(), AFTER_MANY_TAKE_OVERS);
    }
  }

  /** The number, within its shard, of the page of the area's first object. */
  private long pageInNewArea(Cluster cluster, String area) {
    keelson("area", "create", area, cluster.at()).succeeds();
    long id = connect(cluster.options().withArea(area)).update(tx -> tx.create(VALUE));
    return Ids.pageNumber(Ids.page(id));
  }
}
