package dev.keelson.cli;

import static dev.keelson.cli.Run.keelson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.cli.backup.Backup;
import dev.keelson.cli.backup.Meter;
import dev.keelson.cli.backup.Restore;
import dev.keelson.cli.backup.Section;
import dev.keelson.cli.console.CommandException;
import dev.keelson.cli.console.Waiting;
import dev.keelson.client.Snapshot;
import dev.keelson.client.SnapshotTooOldException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Holds restored baselines against copies of plain maps. */
@Timeout(300)
class BackupBaselinesTest extends BackupModelFixture {
  @Test
  void theyOutliveInterruptionsAndASecondRestore() throws Exception {
    long first = change();
    keep("later", change());
    keep("earlier", first);
    keep("twin", first);
    change();
    Path file = scratch.resolve("full");
    Meter backingUp = failingNowAndThen();
    untilDone(() -> Backup.take(cluster.options(), file, null, backingUp, _ -> {}));
    Restore restore = Restore.of(List.of(file), (_, _) -> {});
    replaceCluster();
    Meter restoring = failingNowAndThen();
    untilDone(() -> restore.into(cluster.options(), restoring));
    restart(cluster);
    promoteAndCheck();

    drop("twin");
    keep("newest", change());
    Path again = backup(cluster);
    replaceCluster();
    keelson("restore", again, cluster.at()).succeeds();
    promoteAndCheck();
  }

  @Test
  void aBackupOfAnOldCommitHasThoseThatWereNamedLater() throws Exception {
    long early = change();
    long wanted = change();
    long later = change();
    keep("early", early);
    keep("wanted", wanted);
    var _ = db.history().keep("later", later);
    Path file = scratch.resolve("old");
    keelson("backup", file, "--at=baseline:wanted", cluster.at()).succeeds();

    replaceCluster();
    keelson("restore", file, cluster.at()).succeeds();
    State then = past.get(wanted);
    present.objects().clear();
    present.objects().putAll(then.objects());
    present.roots().clear();
    present.roots().putAll(then.roots());
    promoteAndCheck();
  }

  @Test
  void onlyABackupThatBeganAtTheNewestCommitIsFinishedAsThePresent() throws Exception {
    long old = change();
    long newest = change();
    Path file = scratch.resolve("resumed");
    Meter failing =
        (_, _) -> {
          throw new CommandException("interrupted");
        };
    assertThatThrownBy(
            () ->
                Backup.takePart(
                    cluster.options(), file, Section.Part.WHOLE, old, null, failing, _ -> {}))
        .hasMessage("interrupted");
    assertThatThrownBy(() -> Backup.take(cluster.options(), file, null, failing, _ -> {}))
        .hasMessage("interrupted");
    change();

    assertThat(keelson("backup", file, cluster.at()).err()).contains("Resuming");
    assertThat(keelson("backup", "verify", file).succeeds()).contains("at commit " + newest + ",");
  }

  @Test
  void aChainRestoresThoseOfItsLastBackup() throws Exception {
    long forgotten = change();
    keep("inherited", change());
    keep("moved", change());
    long commit = change();
    Path second = part("full", 2, commit);
    keep("between two parts", commit);
    List<Path> full = List.of(part("full", 1, commit), second);

    change();
    keep("before the base", forgotten);
    drop("moved");
    Path single = scratch.resolve("single");
    keelson("backup", single, "--since", full.getFirst(), cluster.at()).succeeds();
    keep("moved", change());
    long end = change();
    List<Path> last =
        IntStream.of(1, 2).mapToObj(n -> part("last", n, end, "--since=" + single)).toList();

    restoreApart(
        List.of(full.get(0), single, last.get(0)), List.of(full.get(1), single, last.get(1)));
    promoteAndCheck();
  }

  @Test
  void oneThatOnlySomeFilesHaveIsNeverRestoredInPart() throws Exception {
    long early = change();
    keep("in all", change());
    long commit = change();
    Path first = part("full", 1, commit);
    Path without = backup(cluster);
    keep("too late", early);
    Path second = part("full", 2, commit);
    Path with = scratch.resolve("with");
    Path increment = scratch.resolve("increment");
    keelson("backup", with, cluster.at()).succeeds();
    keelson("backup", increment, "--since", with, cluster.at()).succeeds();
    keelson("backup", "verify", without, increment).failsWith("has baselines that");

    kept.remove("too late");
    assertThat(restoreApart(List.of(first), List.of(second))).doesNotContain("\"in all\"");
    promoteAndCheck();
  }

  @Test
  void oneThatIsDroppedJustAsItsCopyResumesIsNotRestoredInPart() throws Exception {
    IntStream.range(0, 5).forEach(_ -> change());
    keep("dropped", change());
    change();
    // After a restore, only its baseline keeps that commit.
    Path original = backup(cluster);
    replaceCluster();
    keelson("restore", original, cluster.at()).succeeds();
    promoteAndCheck();
    Path file = scratch.resolve("resumed");
    Meter failing =
        (_, _) -> {
          throw new CommandException("interrupted");
        };
    assertThatThrownBy(() -> Backup.take(cluster.options(), file, null, failing, _ -> {}))
        .hasMessage("interrupted");

    Backup.take(
        cluster.options(),
        file,
        null,
        (_, _) -> {},
        _ -> List.copyOf(kept.keySet()).forEach(this::dropForGood));

    assertThat(kept).isEmpty();
    replaceCluster();
    keelson("restore", file, cluster.at()).succeeds();
    promoteAndCheck();
  }

  @Test
  void oneThatIsRenamedAfterTheFullBackupIsRestored() throws Exception {
    long approved = change();
    keep("approved", approved);
    change();
    Path full = backup(cluster);
    keep("released", approved);
    drop("approved");
    Path increment = scratch.resolve("increment");
    keelson("backup", increment, "--since", full, cluster.at()).succeeds();

    replaceCluster();
    keelson("restore", full, increment, cluster.at()).succeeds();
    promoteAndCheck();
  }

  @Test
  void oneThatIsRenamedBetweenTwoPartsKeepsBothNames() throws Exception {
    long approved = change();
    keep("approved", approved);
    long commit = change();
    Path first = part("full", 1, commit);
    keep("released", approved);
    assertThat(db.history().drop("approved")).isTrue();
    Path second = part("full", 2, commit);

    replaceCluster();
    keelson("restore", first, second, cluster.at()).succeeds();
    promoteAndCheck();
  }

  @Test
  void verifyAndRestoreNameOneThatOnlyALaterPartHas() throws Exception {
    long early = change();
    long commit = change();
    Path first = part("full", 1, commit);
    var _ = db.history().keep("too late", early);
    Path second = part("full", 2, commit);

    assertThat(keelson("backup", "verify", first, second).err()).contains("\"too late\"");
    replaceCluster();
    assertThat(keelson("restore", first, second, cluster.at()).err()).contains("\"too late\"");
    promoteAndCheck();
  }

  /** Waits until no pin of an earlier reader keeps its commit either. */
  private void dropForGood(String name) {
    long commit = db.history().commitOf(name);
    drop(name);
    assertThat(Waiting.poll(Clusters.PATIENCE, () -> isTooOld(commit), gone -> gone)).isTrue();
  }

  private boolean isTooOld(long commit) {
    try (Snapshot _ = db.history().asOf(commit)) {
      return false;
    } catch (SnapshotTooOldException e) {
      return true;
    }
  }

  private static Meter failingNowAndThen() {
    AtomicInteger calls = new AtomicInteger();
    return (_, _) -> {
      int call = calls.incrementAndGet();
      if (call % 4 == 0 && call < 40) {
        throw new CommandException("interrupted");
      }
    };
  }

  private static void untilDone(Callable<?> run) throws Exception {
    for (int failures = 0; ; failures++) {
      try {
        run.call();
        assertThat(failures).isPositive();
        return;
      } catch (CommandException e) {
        assertThat(e).hasMessage("interrupted");
      }
    }
  }
}
