package dev.keelson.cli;

import static dev.keelson.cli.Clusters.GONE;
import static dev.keelson.cli.Run.keelson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;

/** Changes a database and its baselines beside plain maps, and holds restores against those. */
abstract class BackupModelFixture extends RestoreFixture {
  record State(Map<Long, ByteBuffer> objects, Map<String, Long> roots) {}

  record Kept(Baseline baseline, State state) {}

  final Random random = new Random(Long.getLong("seed", 1));
  final State present = new State(new TreeMap<>(), new TreeMap<>());
  final Map<Long, State> past = new HashMap<>();
  final Map<String, Kept> kept = new LinkedHashMap<>();
  private int shards = 2;
  Cluster cluster;
  Database db;

  @BeforeEach
  void start() throws IOException {
    cluster = cluster(Integer.getInteger("nodes", 1));
    db = connect(cluster.options());
  }

  Path part(String name, int number, long commit, String... options) {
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

  String restoreApart(List<Path> one, List<Path> other) throws Exception {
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

  void replaceCluster() throws IOException {
    db.close();
    cluster.stop();
    cluster = successor(cluster, addresses(cluster.nodes().size()));
  }

  void promoteAndCheck(String... options) {
    keelson("promote", GONE, List.of(options), cluster.at()).succeeds();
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

  void keep(String name, long commit) {
    kept.put(
        name, new Kept(db.history().keep(name, commit), Objects.requireNonNull(past.get(commit))));
  }

  void drop(String name) {
    assertThat(db.history().drop(name)).isTrue();
    kept.remove(name);
  }

  /** Opens a shard, and creates, replaces and deletes objects and roots. */
  long change() {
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
