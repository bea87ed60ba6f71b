package dev.keelson.cli;

import static dev.keelson.cli.Run.keelson;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.cli.console.Waiting;
import dev.keelson.client.AccessDeniedException;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.ConflictException;
import dev.keelson.client.Database;
import dev.keelson.client.Transaction;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.View;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.client.internal.view.Roots;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.ObjectEditingSession;
import dev.keelson.objects.Ref;
import dev.keelson.objects.Root;
import dev.keelson.objects.Table;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A group knows exactly the roots that lead into its areas, and everybody else all of them. */
class GroupRootsTest extends AreaFixture {
  private static final Root<Ref<Part>> MAIN = Root.of("main", Part.class);

  private Database owner;
  private long ferry;
  private long tug;
  private long frigate;

  @BeforeEach
  void nameThreeShips() {
    area("create", "tug");
    ferry = partIn("ferry", "ferry").id();
    tug = partIn("tug", "tug").id();
    frigate = partIn("", "frigate").id();
    owner = connect(firm());
    owner.write(
        tx -> {
          tx.setRoot("main", ferry);
          tx.setRoot("tug", tug);
          IntStream.range(0, 500).forEach(i -> tx.setRoot("SECRET-" + i, frigate));
        });
  }

  @Test
  void hiddenRootAndAbsentOneAreDeniedAlike() {
    Database yard = connect(yard());

    for (String name : List.of("SECRET-1", "absent")) {
      assertThatThrownBy(() -> yard.read(view -> view.root(name)))
          .isInstanceOf(AccessDeniedException.class)
          .hasMessage("The areas of the group yard have no root " + name);
      assertThatThrownBy(() -> yard.write(tx -> tx.removeRoot(name)))
          .isInstanceOf(AccessDeniedException.class)
          .hasMessageContaining("may not change the roots");
    }
  }

  @Test
  void commandsShowAGroupOnlyItsRoots() throws IOException {
    List<String> at = List.of(cluster.at().getFirst(), "--credentials=" + yard().credentials());

    assertThat(keelson("roots", at).succeeds()).contains("main").doesNotContain("SECRET", "tug");
    assertThat(keelson("get", ferry, at).succeeds()).contains("ferry");
    assertThat(keelson("log", at).succeeds()).doesNotContain("SECRET");
    assertThat(seenBy(yard())).contains("main").doesNotContain("SECRET");
  }

  @Test
  void cacheFileServesAGroupAndAWriterInTurn() throws IOException {
    Path file = scratch.resolve("shared.cache");
    assertThat(rootsOf(yard().withCacheFile(file))).containsOnlyKeys("main");
    assertThat(Files.readString(file, ISO_8859_1)).doesNotContain("SECRET");
    assertThatThrownBy(() -> rootsOffline(firm().withCacheFile(file)))
        .isInstanceOf(UnavailableException.class);

    try (Database writer = Database.connect(firm().withCacheFile(file))) {
      writer.write(tx -> IntStream.range(0, 200).forEach(i -> tx.setRoot("spare-" + i, ferry)));
      assertThat(writer.read(View::roots)).hasSize(702);
    }
    owner.write(tx -> tx.removeRoot("spare-0"));
    assertThat(rootsOf(firm().withCacheFile(file))).hasSize(701);

    assertThat(rootsOf(yard().withCacheFile(file))).hasSize(200).doesNotContainKey("spare-0");
    assertThat(rootsOffline(yard().withCacheFile(file))).hasSize(200);
    assertThat(owner.read(View::roots)).hasSize(701);
  }

  @Test
  void grantedRootsAreThereOfflineWithoutALookup() {
    ClientOptions laptop = yard().withCacheFile(scratch.resolve("laptop.cache"));
    try (Database yard = Database.connect(laptop)) {
      yard.read(View::roots);
      area("grant", "tug", "yard", "read");
      yard.read(view -> view.get(tug));
    }

    assertThat(rootsOffline(laptop)).isEqualTo(Map.of("main", ferry, "tug", tug));
  }

  @Test
  void denialByRightsThatTurnOutStaleRunsTheBodyAgain() {
    Database yard = connect(yard());

    long found =
        yard.read(
            view -> {
              try {
                return view.root("tug").orElseThrow();
              } catch (AccessDeniedException stale) {
                area("grant", "tug", "yard", "read");
                assertThat(Waiting.until(Clusters.PATIENCE, () -> BaseView.mayRead(view, tug)))
                    .isTrue();
                throw stale;
              }
            });

    assertThat(found).isEqualTo(tug);
  }

  @Test
  void openTransactionConflictsOnlyOverItsOwnRoot() {
    area("grant", "tug", "yard", "read");
    Database yard = connect(yard());
    String neighbour = neighbourOf("main");

    try (var tx = yard.begin()) {
      long id = tx.root("main").orElseThrow();
      tx.put(id, tx.get(id));
      owner.write(other -> other.removeRoot(neighbour));
      tx.commit();
    }
    try (var tx = yard.begin()) {
      long id = tx.root("main").orElseThrow();
      tx.put(id, tx.get(id));
      owner.write(other -> other.setRoot("main", tug));
      assertThatThrownBy(tx::commit).isInstanceOf(ConflictException.class);
    }
  }

  @Test
  void withdrawalOfAnAreaThatALookupPassedFailsNoTransaction() {
    area("create", "barge");
    area("grant", "barge", "yard", "read");
    long other = partIn("ferry", "other").id();
    long third = partIn("ferry", "third").id();
    Database yard = connect(yard());
    Keelson typed = Keelson.of(yard);
    Table<Part> parts = open(firm().withArea("ferry")).update(tx -> tx.createTable(Part.class));

    try (var commits = yard.begin();
        var withIndexes = typed.begin();
        var catchesUp = yard.begin();
        var stale = yard.begin()) {
      commits.put(commits.root("main").orElseThrow(), commits.get(ferry));
      catchesUp.root("main").orElseThrow();
      withIndexes.root(MAIN);
      parts.create(withIndexes, new Part("member"));
      stale.root("main").orElseThrow();
      stale.put(third, stale.get(third));
      area("grant", "barge", "yard", "none");
      yard.read(View::roots);

      commits.commit();
      withIndexes.commit();
      catchesUp.put(other, catchesUp.get(ferry));
      catchesUp.commit();
      owner.write(tx -> tx.setRoot("main", other));
      assertThatThrownBy(stale::commit).isInstanceOf(ConflictException.class);
    }
  }

  @Test
  @ExpectedToFail(
      value = "The names in a withdrawn area's bucket can no longer be compared",
      withExceptions = ConflictException.class)
  void transactionThatIsOpenThroughAWithdrawalConflictsOnlyOverItsOwnRoot() {
    area("create", "barge");
    area("grant", "barge", "yard", "read");
    Database yard = connect(yard());

    try (var tx = yard.begin()) {
      tx.put(tx.root("main").orElseThrow(), tx.get(ferry));
      area("grant", "barge", "yard", "none");
      yard.read(View::roots);
      owner.write(other -> other.removeRoot(neighbourOf("main")));

      tx.commit();
    }
  }

  @Test
  void editClashesWithAChangeOfTheRootThatItRead() {
    long other = partIn("ferry", "other").id();
    try (ObjectEditingSession session = open(yard()).edit(scratch.resolve("bob.edits"))) {
      session.write("retag", tx -> retag(tx, tx.root(MAIN), "new"));
      owner.write(tx -> IntStream.range(0, 500).forEach(i -> tx.removeRoot("SECRET-" + i)));
      assertThat(session.clashes()).isEmpty();

      owner.write(tx -> tx.setRoot("main", other));

      assertThat(session.clashes()).hasSize(1);
    }
  }

  @Test
  void followedQueryFollowsItsRoot() throws InterruptedException {
    long other = partIn("ferry", "other").id();
    Keelson yard = open(yard());
    BlockingQueue<Long> found = new LinkedBlockingQueue<>();
    try (var _ =
        yard.follow(
            view -> Stream.of(view.root(MAIN)),
            now -> now.present().forEach(part -> found.add(part.ref().id())))) {
      assertThat(found.take()).isEqualTo(ferry);

      owner.write(tx -> tx.setRoot("main", other));

      assertThat(found.take()).isEqualTo(other);
    }
  }

  @Test
  void followedListOfRootsGainsThoseOfAGrantedArea() throws InterruptedException {
    area("grant", "ferry", "yard", "none");
    Keelson yard = open(yard());
    BlockingQueue<Long> found = new LinkedBlockingQueue<>();
    try (var _ =
        yard.follow(
            view ->
                view.raw().roots().keySet().stream()
                    .map(name -> view.root(Root.of(name, Part.class))),
            now -> now.present().forEach(part -> found.add(part.ref().id())))) {
      area("grant", "ferry", "yard", "read");
      assertThat(found.poll(1, TimeUnit.MINUTES)).isEqualTo(ferry);

      area("grant", "tug", "yard", "read");
      assertThat(found.poll(1, TimeUnit.MINUTES)).isEqualTo(tug);
    }
  }

  /** Long names make buckets that travel as differences, or are withheld. */
  @Test
  void everyViewAgreesWithAModelThroughChangesAndGrants() {
    Random random = new Random(83);
    Database yard = connect(yard());
    Map<String, Long> all = new TreeMap<>(owner.read(View::roots));
    Map<Long, Map<String, Long>> past = new HashMap<>();
    boolean hasTug = false;
    for (int step = 0; step < 60; step++) {
      Map<String, Long> changes = new HashMap<>();
      for (int i = step % 5 == 0 ? 400 : 2; i > 0; i--) {
        long target = List.of(0L, ferry, tug, frigate).get(random.nextInt(4));
        changes.put("long-".repeat(36) + random.nextInt(6000), target);
      }
      long commit = owner.write(tx -> changes.forEach((name, id) -> set(tx, name, id)));
      all.putAll(changes);
      all.values().removeIf(id -> id == 0);
      if (commit != 0) {
        past.put(commit, Map.copyOf(all));
      }
      if (random.nextInt(6) == 0) {
        hasTug = !hasTug;
        area("grant", "tug", "yard", hasTug ? "read" : "none");
      }

      List<Long> granted = hasTug ? List.of(ferry, tug) : List.of(ferry);
      assertThat(yard.read(View::roots)).isEqualTo(within(all, granted));
      long earlier = past.keySet().stream().sorted().toList().get(random.nextInt(past.size()));
      try (var then = yard.history().asOf(earlier)) {
        assertThat(then.roots()).isEqualTo(within(past.get(earlier), granted));
      }
      yard.write(tx -> tx.put(tx.root("main").orElseThrow(), tx.get(ferry)));
    }
    assertThat(owner.read(View::roots)).isEqualTo(all);
  }

  /** A hidden root in the same bucket. */
  private static String neighbourOf(String root) {
    return IntStream.range(0, 500)
        .mapToObj(i -> "SECRET-" + i)
        .filter(name -> Roots.bucketOf(name) == Roots.bucketOf(root))
        .findFirst()
        .orElseThrow();
  }

  private static void set(Transaction tx, String name, long id) {
    if (id == 0) {
      tx.removeRoot(name);
    } else {
      tx.setRoot(name, id);
    }
  }

  private static Map<String, Long> within(Map<String, Long> roots, List<Long> targets) {
    Map<String, Long> kept = new TreeMap<>(roots);
    kept.values().retainAll(targets);
    return kept;
  }

  private static Map<String, Long> rootsOf(ClientOptions options) {
    try (Database db = Database.connect(options)) {
      return db.read(View::roots);
    }
  }

  private static Map<String, Long> rootsOffline(ClientOptions options) {
    try (Database db = Database.connect(offline(options))) {
      return db.offline().roots();
    }
  }
}
