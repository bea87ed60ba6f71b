package dev.keelson.cli;

import static dev.keelson.cli.Run.keelson;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.cli.console.Waiting;
import dev.keelson.client.AccessDeniedException;
import dev.keelson.client.Baseline;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.History;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.UndoRefusedException;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.objects.Change;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.KeyIndex;
import dev.keelson.objects.Matches;
import dev.keelson.objects.ObjectEditingSession;
import dev.keelson.objects.ObjectTransaction;
import dev.keelson.objects.ObjectView;
import dev.keelson.objects.Ref;
import dev.keelson.objects.RefSet;
import dev.keelson.objects.Root;
import dev.keelson.objects.Sum;
import dev.keelson.objects.Table;
import dev.keelson.protocol.Credentials;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A subcontractor's tools work on its own ship, and on nothing else. */
class AreasTest extends RestoreFixture {
  record Part(String tag) {}

  record Remark(List<Ref<Part>> about) {}

  record Ship(String name, Table<Part> parts, RefSet<Part> loose, Sum weight) {}

  private static final KeyIndex<Part, String> BY_TAG =
      KeyIndex.of(Part.class, "tag", String.class).unique();
  private static final Root<Ref<Ship>> ORIGINAL = Root.of("ferry-original", Ship.class);
  private static final Root<Ref<Ship>> FERRY = Root.of("ferry", Ship.class);
  private static final Root<Ref<Ship>> FRIGATE = Root.of("frigate", Ship.class);

  private Cluster cluster;
  private Keelson firm;
  private ClientOptions bob;

  @BeforeEach
  void shareTheFerry() throws IOException {
    cluster = cluster(1);
    firm = open(cluster.options());
    firm.write(tx -> tx.setRoot(ORIGINAL, build(tx, "the ferry's hull")));
    firm.write(tx -> tx.setRoot(FRIGATE, build(tx, "classified")));
    area("create", "ferry").succeeds();
    area("copy", "ferry", "ferry-original", "ferry").succeeds();
    area("grant", "ferry", "yard", "write").succeeds();
    bob = cluster.options().withCredentials(issueMember("bob"));
  }

  @Test
  void toolsOfBothSidesKeepTheShipWithinItsArea() {
    Keelson yard = open(bob);
    for (Keelson tool : List.of(firm, yard)) {
      String who = tool == firm ? "firm" : "yard";
      tool.write(tx -> IntStream.range(0, 3000).forEach(i -> addMember(tx, who + i)));
      tool.write(tx -> addLoose(tx, who));
      tool.write(tx -> ferry(tx).weight().add(tx, 5));
      try (ObjectEditingSession session = tool.edit(scratch.resolve(who + ".edits"))) {
        session.write("member", tx -> addMember(tx, who + " edit"));
        session.write("loose", tx -> ferry(tx).loose().add(tx, tx.create(new Part("edit"))));
        session.save();
      }
    }
    firm.addIndex(
        firm.read(view -> ferry(view).parts()), KeyIndex.composite(Part.class, Part.class));

    Keelson cold = open(bob);
    assertThat(cold.<Long>read(view -> ferry(view).parts().all(view).map(view::get).count()))
        .isEqualTo(6003);
    assertThat(
            cold.<List<Part>>read(view -> ferry(view).loose().stream(view).map(view::get).toList()))
        .hasSize(4);
    assertThat(
            cold.<Boolean>read(view -> ferry(view).parts().find(view, BY_TAG, "firm7").isPresent()))
        .isTrue();
    assertThat(cold.<Long>read(view -> ferry(view).weight().get(view))).isEqualTo(10);
    keelson("check", cluster.at()).succeeds();
    keelson("check", as(bob)).succeeds();
  }

  @Test
  void recentViewMovesOnPastAReferenceThatLeavesItsAreas() {
    Ref<Part> note = firm.update(tx -> tx.create(new Part("classified")));
    Keelson yard = open(bob);
    Ref<Remark> remark = yard.update(tx -> tx.create(new Remark(List.of())));
    BooleanSupplier showsNote =
        () -> !yard.readRecent(Duration.ofDays(1), view -> view.get(remark)).about().isEmpty();
    assertThat(showsNote.getAsBoolean()).isFalse();

    firm.write(tx -> tx.put(remark, new Remark(List.of(note))));

    assertThat(Waiting.until(Clusters.PATIENCE, showsNote)).isTrue();
  }

  @Test
  void objectThatNoAreaNeedsStaysOutside() {
    Ref<Part> note = firm.update(tx -> tx.create(new Part("cost of " + ferry(tx).name())));

    assertThatThrownBy(() -> open(bob).read(view -> view.get(note)))
        .isInstanceOf(AccessDeniedException.class);
    assertThatThrownBy(() -> firm.write(tx -> ferry(tx).parts().add(tx, note)))
        .hasMessageContaining("another area");
  }

  @Test
  void objectThatCouldBelongToTwoAreasIsRefused() {
    assertThatThrownBy(
            () ->
                firm.write(
                    tx -> {
                      addLoose(tx, "which?");
                      tx.get(tx.root(FRIGATE)).weight().add(tx, 1);
                      tx.modify(tx.root(FRIGATE), ship -> renamed(ship, "x"));
                    }))
        .isInstanceOf(KeelsonException.class)
        .hasMessageContaining("several areas");
    assertThatThrownBy(
            () ->
                firm.write(
                    tx -> {
                      tx.setRoot(
                          Root.of("estimate", Part.class), tx.create(new Part("classified")));
                      ferry(tx).weight().add(tx, 1);
                    }))
        .hasMessageContaining("several areas");
  }

  @Test
  void everythingElseIsDenied() throws IOException {
    Keelson yard = open(bob);
    Ref<Ship> frigate = firm.read(view -> view.root(FRIGATE));
    long both =
        firm.write(
            tx -> {
              tx.modify(frigate, ship -> renamed(ship, "classified too"));
              tx.modify(tx.root(FERRY), ship -> renamed(ship, "ferry"));
              tx.setMessage("classified");
            });

    for (Runnable call :
        List.<Runnable>of(
            () -> yard.read(view -> view.get(frigate)),
            () -> yard.write(tx -> tx.removeRoot(FRIGATE)),
            () -> yard.lock(frigate),
            () -> yard.watch(frigate, _ -> {}),
            () -> yard.claim("mine", frigate),
            () -> yard.history().undo(both),
            () -> yard.alternative("mine").write("x", tx -> addMember(tx, "x")))) {
      assertThatThrownBy(call::run).isInstanceOf(AccessDeniedException.class);
    }
    keelson("backup", scratch.resolve("stolen"), as(bob)).failsWith("may not take a backup");
    keelson("area", "grant", "ferry", "others", "read", as(bob)).failsWith("may not");
    assertThat(keelson("roots", as(bob)).succeeds()).contains("ferry").doesNotContain("frigate");
    assertThat(keelson("log", as(bob)).succeeds()).doesNotContain("classified");
    Path export = scratch.resolve("export.jsonl");
    keelson("export", export, "--root=ferry", as(bob)).succeeds();
    assertThat(Files.readString(export)).contains("ferry").doesNotContain("classified");
  }

  @Test
  void groupCannotUndoAStepOfACopy() {
    long before = firm.history().newest();
    firm.write(tx -> tx.setRoot(ORIGINAL, build(tx, "the second hull")));
    area("copy", "ferry", "ferry-original", "second").succeeds();
    long newest = firm.history().newest();
    Keelson yard = open(bob);

    for (long step = newest; step > before; step--) {
      long number = step;
      assertThatThrownBy(() -> yard.history().undo(number), "%s", firm.history().commit(number))
          .isInstanceOfAny(UndoRefusedException.class, AccessDeniedException.class);
    }
    assertThat(firm.history().newest()).isEqualTo(newest);
  }

  @Test
  void groupUndoesAndExportsBesideTheFirmsAlternativesAndReferences() throws IOException {
    Ref<Part> secret = firm.update(tx -> tx.create(new Part("classified")));
    firm.write(tx -> ferry(tx).loose().add(tx, secret));
    try (ObjectEditingSession alternative = firm.alternative("classified")) {
      alternative.write("member", tx -> addMember(tx, "classified"));
    }
    Keelson yard = open(bob);

    yard.history().undo(yard.write(tx -> addMember(tx, "mistake")));

    for (List<String> selection : List.of(List.<String>of(), List.of("--root=ferry"))) {
      Path export = scratch.resolve("export" + selection.size() + ".jsonl");
      Run run = keelson("export", export, selection, as(bob));
      run.succeeds();
      assertThat(run.err()).contains("other types or areas (1)");
      assertThat(Files.readString(export)).contains("keel").doesNotContain("classified", "mistake");
    }
  }

  @Test
  void withdrawalErasesTheCacheAndKeepsTheEdits() {
    Path file = scratch.resolve("cache");
    Keelson yard = open(bob.withCacheFile(file));
    try (ObjectEditingSession session = yard.edit(scratch.resolve("edits"))) {
      session.write("member", tx -> addMember(tx, "unsaved"));
      assertThat(Waiting.until(Clusters.PATIENCE, () -> holdsTheShip(file))).isTrue();

      area("grant", "ferry", "yard", "none").succeeds();

      assertThatThrownBy(() -> yard.read(AreasTest::ferry))
          .isInstanceOf(AccessDeniedException.class);
      assertThat(Waiting.until(Clusters.PATIENCE, () -> !holdsTheShip(file))).isTrue();
      assertThatThrownBy(session::save).isInstanceOf(AccessDeniedException.class);
      area("grant", "ferry", "yard", "write").succeeds();
      session.save();
    }
    assertThat(
            firm.<Boolean>read(
                view -> ferry(view).parts().find(view, BY_TAG, "unsaved").isPresent()))
        .isTrue();
  }

  @Test
  void groupListsNoBaselines() {
    firm.history().keep("classified offer");

    assertThat(connect(bob).history().baselines()).isEmpty();
  }

  @Test
  void groupKnowsOnlyBaselinesThatAreNamedAfterItsAreas() {
    firm.history().keep("classified offer");
    firm.history().keep("ferry-2/offer");
    long shared = firm.history().keep("ferry/revision B").commit();
    History history = connect(bob).history();

    assertThat(history.baselines()).extracting(Baseline::name).containsExactly("ferry/revision B");
    assertThat(history.commitOf("ferry/revision B")).isEqualTo(shared);
    assertThat(history.baseline("ferry/revision C")).isEmpty();
    for (String guess : List.of("classified offer", "classified bid", "ferry-2/offer")) {
      assertThatThrownBy(() -> history.baseline(guess))
          .isInstanceOf(AccessDeniedException.class)
          .hasMessageContaining("Ask for its commit number");
    }
  }

  @Test
  void groupIsSentNoRootsOfOtherShips() {
    Set<String> sent = connect(bob).read(view -> ((BaseView) view).allRoots().keySet());

    assertThat(sent).containsExactly("ferry", "keelson.tables");
  }

  @Test
  void openViewsLoseAWithdrawnArea() {
    Keelson yard = open(bob);
    Ref<Ship> ferry = yard.read(view -> view.root(FERRY));
    try (var past = yard.history().asOf(yard.history().newest());
        var present = yard.snapshot()) {
      assertThat(past.get(ferry).name()).isEqualTo(present.get(ferry).name());

      area("grant", "ferry", "yard", "none").succeeds();

      assertThatThrownBy(() -> yard.read(view -> view.get(ferry)))
          .isInstanceOf(AccessDeniedException.class);
      assertThatThrownBy(() -> past.get(ferry)).isInstanceOf(AccessDeniedException.class);
      assertThatThrownBy(() -> present.get(ferry)).isInstanceOf(AccessDeniedException.class);
    }
  }

  @Test
  void watchGoesOnForWhatIsGrantedAndTellsOfWhatIsNot() throws InterruptedException {
    area("create", "catalogue").succeeds();
    area("grant", "catalogue", "yard", "read").succeeds();
    Ref<Part> kept = open(bob).update(tx -> tx.create(new Part("kept")));
    Ref<Part> lost =
        open(cluster.options().withArea("catalogue")).update(tx -> tx.create(new Part("lost")));
    BlockingQueue<Change<Part>> changes = new LinkedBlockingQueue<>();
    BlockingQueue<Matches<Part>> matches = new LinkedBlockingQueue<>();
    Keelson yard = open(bob);
    yard.watch(List.of(kept, lost), changes::addAll);
    yard.follow(_ -> Stream.of(lost), matches::add);
    assertThat(next(matches).present()).hasSize(1);

    area("grant", "catalogue", "yard", "none").succeeds();

    Change<Part> denial = next(changes);
    assertThat(denial.ref()).isEqualTo(lost);
    assertThatThrownBy(denial::value).isInstanceOf(AccessDeniedException.class);
    assertThatThrownBy(next(matches)::present).isInstanceOf(AccessDeniedException.class);
    firm.write(tx -> tx.put(lost, new Part("unseen")));
    firm.write(tx -> tx.put(kept, new Part("changed")));
    assertThat(next(changes).value()).contains(new Part("changed"));

    area("grant", "catalogue", "yard", "read").succeeds();

    assertThat(next(changes).value()).contains(new Part("unseen"));
    firm.write(tx -> tx.put(lost, new Part("seen")));
    assertThat(next(changes).value()).contains(new Part("seen"));
  }

  private static <T> T next(BlockingQueue<T> queue) throws InterruptedException {
    return Objects.requireNonNull(queue.poll(Clusters.PATIENCE.toSeconds(), TimeUnit.SECONDS));
  }

  @Test
  void runningProgramCommitsWithTheKeyThatReplacedItsRevokedOne() throws IOException {
    Path own = Objects.requireNonNull(bob.credentials());
    Keelson yard = open(bob);
    yard.write(tx -> addMember(tx, "before"));
    String key = Credentials.keyNameOf(Credentials.load(own).certificate());
    Path another = scratch.resolve("new key");
    String home = "--folder=" + cluster.folder().path();
    keelson("credentials", "issue", home, "--name=bob", "--group=yard", "--out", another)
        .succeeds();
    for (String file : List.of("cert.pem", "key.pem")) {
      Files.copy(another.resolve(file), own.resolve(file), StandardCopyOption.REPLACE_EXISTING);
    }

    keelson("credentials", "revoke", key, home, cluster.at()).succeeds();

    assertThat(Waiting.until(Clusters.PATIENCE, () -> reads(yard))).isTrue();
    yard.write(tx -> addMember(tx, "after"));
  }

  private static boolean reads(Keelson client) {
    try {
      return !client.read(AreasTest::ferry).name().isEmpty();
    } catch (AccessDeniedException e) {
      return false;
    }
  }

  @Test
  void rightsAndUnsavedEditsSurviveARestore() throws IOException {
    Path edits = scratch.resolve("edits");
    Path file = backup(cluster);
    try (Keelson yard = Keelson.connect(bob);
        ObjectEditingSession session = yard.edit(edits)) {
      session.write("member", tx -> addMember(tx, "unsaved"));
    }
    Cluster restored = restored(cluster, file);

    Keelson yard = open(restored.options().withCredentials(bob.credentials()));
    try (ObjectEditingSession session = yard.edit(edits)) {
      session.save();
    }
    assertThat(yard.<Long>read(view -> ferry(view).parts().all(view).count())).isEqualTo(2);
    assertThatThrownBy(() -> yard.read(view -> view.get(view.root(FRIGATE))))
        .isInstanceOf(AccessDeniedException.class);
  }

  @Test
  void unsavedObjectNeverGoesToTheAreaThatGotItsLostShard() throws IOException {
    Path edits = scratch.resolve("edits");
    Path file = backup(cluster);
    area("create", "navy").succeeds();
    try (Keelson navy = Keelson.connect(cluster.options().withArea("navy"));
        ObjectEditingSession session = navy.edit(edits)) {
      session.write("new", tx -> tx.create(new Part("classified")));
    }
    cluster = restored(cluster, file);
    area("create", "barge").succeeds();
    area("grant", "barge", "yard", "read").succeeds();
    area("create", "navy").succeeds();

    try (ObjectEditingSession session = open(cluster.options().withArea("navy")).edit(edits)) {
      session.clashes().forEach(session::keepMine);
      session.save();
    }

    Path all = scratch.resolve("all.jsonl");
    Path seen = scratch.resolve("seen.jsonl");
    keelson("export", all, cluster.at()).succeeds();
    keelson("export", seen, as(bob)).succeeds();
    assertThat(all).content().contains("\"tag\":\"classified\"");
    assertThat(seen).content().doesNotContain("classified");
  }

  @Test
  void offlineEditCreatesNothingInTheWrongArea() {
    ClientOptions laptop =
        cluster.options().withCacheFile(scratch.resolve("cache")).withTimeout(BRIEF);
    Path edits = scratch.resolve("edits");
    try (Keelson online = Keelson.connect(laptop.withTimeout(Clusters.PATIENCE));
        ObjectEditingSession session = online.edit(edits)) {
      session.write("member", tx -> addMember(tx, "online"));
    }
    cluster.stop();

    try (ObjectEditingSession session = open(laptop).edit(edits)) {
      assertThatThrownBy(() -> session.write("member", tx -> addMember(tx, "offline")))
          .isInstanceOf(UnavailableException.class)
          .hasMessageContaining("withArea");
    }
  }

  @Test
  void copyThatWouldStrandAReferenceIsRefused() {
    firm.write(
        tx -> {
          Ship original = tx.get(tx.root(ORIGINAL));
          Ref<Part> part = original.parts().all(tx).findFirst().orElseThrow();
          tx.get(tx.root(FRIGATE)).loose().add(tx, part);
        });

    area("copy", "ferry", "ferry-original", "again").failsWith("The root frigate leads to object");
    area("copy", "ferry", "ferry-original", "again", "--leave-references").succeeds();
  }

  @Test
  void lostCertificateIsRevokedWithoutItsOwner() {
    Keelson lost = open(bob);
    lost.write(tx -> addMember(tx, "before"));
    String home = "--folder=" + cluster.folder().path();
    String key =
        keelson("credentials", "list", home)
            .succeeds()
            .lines()
            .filter(line -> line.contains("bob"))
            .findFirst()
            .orElseThrow()
            .split(" ", 2)[0];

    keelson("credentials", "revoke", key, home, cluster.at()).succeeds();

    Clusters.assertShutOut(() -> lost.write(tx -> addMember(tx, "stolen")));
    Path another = scratch.resolve("second laptop");
    keelson("credentials", "issue", home, "--name=bob", "--group=yard", "--out", another)
        .succeeds();
    open(bob.withCredentials(another)).write(tx -> addMember(tx, "after"));
  }

  private static Ref<Ship> build(ObjectTransaction tx, String name) {
    Table<Part> parts = tx.createTable(Part.class, BY_TAG);
    parts.create(tx, new Part("keel"));
    return tx.create(new Ship(name, parts, tx.createSet(Part.class), tx.createSum()));
  }

  private static Ship renamed(Ship ship, String name) {
    return new Ship(name, ship.parts(), ship.loose(), ship.weight());
  }

  private static Ship ferry(ObjectView view) {
    return view.get(view.root(FERRY));
  }

  private static void addMember(ObjectTransaction tx, String tag) {
    ferry(tx).parts().create(tx, new Part(tag));
  }

  /** It creates the part before anything shows which ship that is for. */
  private static void addLoose(ObjectTransaction tx, String tag) {
    Ref<Part> part = tx.create(new Part(tag));
    ferry(tx).loose().add(tx, part);
  }

  private static boolean holdsTheShip(Path cacheFile) {
    try {
      return Files.readString(cacheFile, ISO_8859_1).contains("the ferry's hull");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Keelson open(ClientOptions options) {
    return Keelson.of(connect(options));
  }

  private Run area(String... arguments) {
    return keelson("area", List.of(arguments), cluster.at());
  }

  private List<String> as(ClientOptions client) {
    return List.of(cluster.at().getFirst(), "--credentials=" + client.credentials());
  }

  private Path issueMember(String name) {
    Path out = scratch.resolve(name);
    String home = "--folder=" + cluster.folder().path();
    keelson("credentials", "issue", home, "--name", name, "--group=yard", "--out", out).succeeds();
    return out;
  }
}
