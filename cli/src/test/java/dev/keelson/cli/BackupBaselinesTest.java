package dev.keelson.cli;

import static dev.keelson.cli.Clusters.GONE;
import static dev.keelson.cli.Run.keelson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.cli.backup.Backup;
import dev.keelson.cli.backup.Meter;
import dev.keelson.cli.backup.Restore;
import dev.keelson.cli.console.CommandException;
import dev.keelson.cli.console.Waiting;
import dev.keelson.client.Baseline;
import dev.keelson.client.Database;
import dev.keelson.client.History;
import dev.keelson.client.Snapshot;
import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Write;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Holds restored baselines against copies of plain maps. */
@Timeout(300)
class BackupBaselinesTest extends RestoreFixture {
  private record State(Map<Long, ByteBuffer> objects, Map<String, Long> roots) {}

  private record Kept(Baseline baseline, State state) {}

  private final Random random = new Random(Long.getLong("seed", 1));
  private final State present = new State(new TreeMap<>(), new TreeMap<>());
  private final Map<Long, State> past = new HashMap<>();
  private final Map<String, Kept> kept = new LinkedHashMap<>();
  private int shards = 2;
  private Cluster cluster;
  private Database db;

  @BeforeEach
  void start() throws IOException {
    cluster = cluster(Integer.getInteger("nodes", 1));
    db = connect(cluster.options());
  }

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

  private Path part(String name, int number, long commit, String... options) {
    Path file = scratch.resolve(name + "." + number);
    keelson(
            "backup",
            file,
            "--part=" + number + "/2",
            "--at=" + commit,
            List.of(options),
            cluster.at())
        .succeeds();
    return file;
  }

  private String restoreApart(List<Path> one, List<Path> other) throws Exception {
    replaceCluster();
    try (var machine = Executors.newSingleThreadExecutor()) {
      Future<Run> beside =
          machine.submit(() -> keelson("restore", "--some-parts", one, cluster.at()));
      Run run = keelson("restore", "--some-parts", other, cluster.at());
      run.succeeds();
      beside.get().succeeds();
      return run.err() + beside.get().err();
    }
  }

  private void replaceCluster() throws IOException {
    db.close();
    cluster.stop();
    cluster = successor(cluster, addresses(cluster.nodes().size()));
  }

  private void promoteAndCheck() {
    keelson("promote", GONE, cluster.at()).succeeds();
    db = connect(cluster.options());
    History history = db.history();
    assertThat(history.baselines())
        .usingRecursiveFieldByFieldElementComparatorIgnoringFields("commit")
        .containsExactlyElementsOf(kept.values().stream().map(Kept::baseline).toList());
    Map<Long, State> states = new HashMap<>(Map.of(history.newest(), present));
    kept.forEach(
        (name, each) ->
            assertThat(states.put(history.commitOf(name), each.state)).isIn(null, each.state));
    states.forEach(
        (from, state) -> {
          try (Snapshot snapshot = history.asOf(from)) {
            State read = new State(new HashMap<>(), snapshot.roots());
            snapshot.scan((id, value) -> read.objects.put(id, ByteBuffer.wrap(value)));
            assertThat(read).isEqualTo(state);
            present
                .objects
                .keySet()
                .forEach(id -> assertThat(wrap(snapshot.get(id))).isEqualTo(state.objects.get(id)));
          }
          states.forEach(
              (to, other) -> assertLeads(history.between(from, to).toList(), state, other));
          assertThatThrownBy(() -> history.asOf(from - 1))
              .isInstanceOf(SnapshotTooOldException.class);
        });
  }

  private static void assertLeads(List<History.Change> changes, State from, State to) {
    Map<Long, ByteBuffer> objects = new HashMap<>(from.objects);
    for (History.Change change : changes) {
      assertThat(wrap(change.before()))
          .isEqualTo(objects.get(change.id()))
          .isNotEqualTo(wrap(change.after()));
      objects.compute(change.id(), (_, _) -> wrap(change.after()));
    }
    assertThat(objects).isEqualTo(to.objects);
  }

  private static @Nullable ByteBuffer wrap(byte @Nullable [] value) {
    return value == null ? null : ByteBuffer.wrap(value);
  }

  private void keep(String name, long commit) {
    kept.put(
        name, new Kept(db.history().keep(name, commit), Objects.requireNonNull(past.get(commit))));
  }

  private void drop(String name) {
    assertThat(db.history().drop(name)).isTrue();
    kept.remove(name);
  }

  /** Opens a shard, and creates, replaces and deletes objects and roots. */
  private long change() {
    try (AdminClient admin = AdminClient.connect(cluster.options())) {
      admin.provision(shards++, Ids.FIRST_FREE_PAGE);
      List<Long> ids = new ArrayList<>(present.objects.keySet());
      for (int i = 0; i < 3; i++) {
        long page = admin.allocate(1);
        IntStream.range(0, Ids.SLOTS).forEach(slot -> ids.add(Ids.of(page, slot)));
      }
      List<Write> writes = new ArrayList<>();
      for (long id : ids) {
        byte[] value = new byte[random.nextInt(100)];
        random.nextBytes(value);
        if (random.nextInt(3) == 0) {
          writes.add(new Write(id, Write.Kind.BLIND, value));
          present.objects.put(id, ByteBuffer.wrap(value));
        } else if (random.nextInt(4) == 0 && present.objects.remove(id) != null) {
          writes.add(new Write(id, Write.Kind.DELETE, new byte[0]));
        }
      }
      admin.load(writes, _ -> {});
      present.roots.clear();
      random.ints(4, 0, 8).forEach(n -> present.roots.put("root " + n, ids.get(random.nextInt(9))));
    }
    db.write(
        tx -> {
          tx.roots().keySet().forEach(tx::removeRoot);
          present.roots.forEach(tx::setRoot);
        });
    long commit = db.history().newest();
    past.put(commit, new State(Map.copyOf(present.objects), Map.copyOf(present.roots)));
    return commit;
  }
}
