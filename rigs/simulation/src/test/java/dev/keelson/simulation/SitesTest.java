package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.AccessDeniedException;
import dev.keelson.client.Checkout;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.OpenTransaction;
import dev.keelson.client.Transaction;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.Watch;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.protocol.Answer;
import dev.keelson.protocol.ReleaseNumber;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Cluster;
import dev.keelson.simulation.world.Connection;
import dev.keelson.simulation.world.Disk;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Network;
import dev.keelson.simulation.world.SiteMachine;
import dev.keelson.simulation.world.Tap;
import dev.keelson.simulation.world.Workstation;
import dev.keelson.simulation.world.World;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An office that is 100 ms from the cluster, with a site node, on the simulation's clock. */
final class SitesTest {
  private static final long ROUND_TRIP = 100 * MILLIS;
  private static final ReleaseNumber EARLIER_RELEASE = ReleaseNumber.parse("0.4.9");
  private static final int PART_BYTES = 1000;

  private final Scene scene = new Scene();
  private final World world = scene.world;
  private final Cluster cluster = scene.cluster;
  private final SiteMachine site = cluster.addSiteMachine("site-far", 64 << 20);
  private final User headOffice = scene.connect(scene.leader());
  private final long counter = headOffice.create(1)[0];

  SitesTest() {
    scene.order(scene.leader(), new Request.Admin.AddSite(site.address()));
    cluster.moveAway(site.host(), ROUND_TRIP);
    site.start();
  }

  @Test
  void aPageCrossesTheLinkOnceAndAColleaguesMissIsLocal() {
    long[] parts = createParts();
    readAll(engineer("ann"), parts);
    User bob = engineer("bob");
    long bytes = site.report().linkBytes();
    long start = world.nowMicros();

    readAll(bob, parts);

    assertThat(site.report().linkBytes() - bytes).isLessThan(PART_BYTES);
    assertThat(world.nowMicros() - start).isBetween(ROUND_TRIP, 2 * ROUND_TRIP);
    assertThat(site.report().workstations()).as("the head office stays away").isEqualTo(2);
  }

  /** {@link BulkLoad} counts these answers as a load's progress. */
  @Test
  void tapsSeeEveryPageThatASiteNodeAnswers() {
    long[] ids = headOffice.create(100);
    User ann = engineer("ann");
    int[] pages = {0};
    cluster.addTap(
        new Tap() {
          @Override
          public void onSiteAnswer(Workstation workstation, Request request, Answer answer) {
            if (workstation.equals(ann.workstation)
                && request instanceof Request.Fetch fetch
                && !fetch.guess()
                && answer.reply() instanceof Reply.Pages) {
              pages[0] += fetch.queries().size();
            }
          }
        });

    readAll(ann, ids);

    assertThat(pages[0]).isEqualTo(ids.length);
  }

  @Test
  void aSiteNodeBelowTheClientsFloorFailsNoWorkstationAndServesAgainOnceThatIsLowered() {
    cluster.setRelease(site.address().name(), EARLIER_RELEASE);
    User ann = engineer("ann");
    List<Supplier<byte[]>> reads = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      world.after(
          i * 10L * MILLIS, () -> reads.add(ann.start(db -> db.read(view -> view.get(counter)))));
    }
    world.run(300 * MILLIS);

    scene.order(scene.leader(), new Request.Admin.SetOldestClient(ReleaseNumber.CURRENT));
    world.run(5 * SECONDS);

    assertThat(reads).allSatisfy(read -> assertThat(read.get()).isNotEmpty());
    assertThat(site.report().workstations()).isZero();
    scene.order(scene.leader(), new Request.Admin.SetOldestClient(ReleaseNumber.NONE));
    world.run(70 * SECONDS);
    assertThat(readAll(engineer("bob"), new long[] {counter})).hasSize(1);
  }

  @Test
  void aWorkstationBelowTheClientsFloorCannotReadThroughItsSiteNode() {
    cluster.setRelease("ann", EARLIER_RELEASE);
    User ann = engineer("ann");
    readAll(ann, new long[] {counter});

    scene.order(scene.leader(), new Request.Admin.SetOldestClient(ReleaseNumber.CURRENT));

    assertThatThrownBy(() -> readAll(ann, new long[] {counter}))
        .isInstanceOf(AccessDeniedException.class);
  }

  @Test
  void aSiteNodeThatIsCutOffPilesUpNoCalls() {
    world.run(SECONDS);
    cutOff(site.host());
    world.run(120 * SECONDS);
    List<Reply> pings = scene.repliesTo(Request.Heartbeat.class, site.host()::equals);

    cluster.network().mendAll();
    world.run(5 * SECONDS);

    assertThat(pings).hasSizeBetween(1, 15);
  }

  @Test
  void aChangeCrossesTheLinkOnce() {
    long[] parts = createParts();
    List<User> office = Stream.of("ann", "bob", "cy", "di").map(this::engineer).toList();
    office.forEach(user -> readAll(user, parts));
    long bytes = site.report().linkBytes();
    byte[] changed = randomPart();

    headOffice.call(
        db ->
            db.write(
                tx ->
                    LongStream.of(parts)
                        .limit(20)
                        .forEach(id -> tx.put(id, id == parts[0] ? changed : randomPart()))));

    assertThat(office)
        .allSatisfy(user -> assertThat(readAll(user, parts).getFirst()).isEqualTo(changed));
    assertThat(site.report().linkBytes() - bytes).isBetween(20L * PART_BYTES, 25L * PART_BYTES);
  }

  @Test
  void theCacheSurvivesARestartAndWhatChangedMeanwhileIsFoundOut() {
    long[] parts = createParts();
    User ann = engineer("ann");
    readAll(ann, parts);
    ann.workstation.crash();
    world.run(SECONDS);
    site.crash();
    headOffice.call(db -> db.write(tx -> tx.put(parts[0], new byte[] {7})));
    site.start();

    assertThat(readAll(engineer("bob"), parts).getFirst()).containsExactly(7);
    assertThat(site.report().linkBytes()).isLessThan(parts.length / 2L * PART_BYTES);
  }

  @Test
  void workstationsDoWithoutAFrozenSiteNodeAndComeBack() {
    User ann = engineer("ann");
    ann.increment(counter);
    site.host().program().freeze();
    long start = world.nowMicros();

    ann.increment(counter); // Its answer waits for the site node, so it is in doubt and resolved.

    assertThat(world.nowMicros() - start).isLessThan(3 * SECONDS);
    assertThat(ann.read(counter)).isEqualTo(2);
    site.host().program().thaw();
    scene.await("return", () -> ann.read(counter) == 2 && site.report().workstations() == 1);
  }

  @Test
  void aSiteNodeThatIsCutOffServesNothingStale() {
    User ann = engineer("ann");
    assertThat(ann.read(counter)).isZero();
    cutOff(site.host());

    headOffice.increment(counter);

    assertThat(ann.read(counter)).isEqualTo(1);
  }

  @Test
  void aReadNeverJoinsAColleaguesReadIndexThatIsOnItsWayBack() {
    User ann = engineer("ann");
    User bob = engineer("bob");
    assertThat(List.of(ann.read(counter), bob.read(counter))).containsOnly(0);
    var _ = ann.start(db -> db.read(view -> view.get(counter)));
    world.run(ROUND_TRIP * 6 / 10);

    headOffice.increment(counter);

    assertThat(bob.read(counter)).isEqualTo(1);
  }

  @Test
  void anOfficeThatIsCutOffCommitsNothing() {
    User ann = engineer("ann");
    OpenTransaction open = ann.call(Database::begin);
    ann.call(_ -> open.get(counter));
    cutOff(site.host());
    cutOff(ann.workstation);

    assertThatThrownBy(() -> ann.call(_ -> open.commit())).isInstanceOf(UnavailableException.class);
  }

  @Test
  void aReadDoesWithoutASiteNodeThatLags() {
    User ann = engineer("ann");
    assertThat(ann.read(counter)).isZero();
    makeSiteNodeLag(ann);
    long start = world.nowMicros();

    assertThat(ann.read(counter)).isZero();

    assertThat(world.nowMicros() - start).isLessThan(6 * SECONDS);
  }

  @Test
  void aSiteNodeThatLagsKeepsALockForLessThanASilentClientWould() {
    User ann = engineer("ann");
    ann.increment(counter);
    makeSiteNodeLag(ann);

    Supplier<Long> save =
        ann.start(
            db -> {
              try (Checkout _ = db.lock(counter)) {
                return db.write(tx -> tx.put(counter, new byte[] {7}));
              }
            });
    world.run(7 * SECONDS);

    assertThat(headOffice.<Optional<String>>call(db -> db.lockHolder(counter))).isEmpty();
    assertThat(save.get()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRollbackErasesTheCache(boolean restarts) {
    world.run(2 * SECONDS);
    List<Disk> copies =
        cluster.machines().stream().map(node -> node.disk().afterPowerCut(world)).toList();
    long lost = headOffice.increment(counter);
    User ann = engineer("ann");
    assertThat(ann.read(counter)).isEqualTo(1);
    world.run(SECONDS);
    ann.workstation.crash();
    cutOff(site.host());
    cluster.machines().forEach(Machine::crash);
    for (Machine node : cluster.machines()) {
      node.replaceDisk(copies.get(node.id() - 1));
      node.start();
    }
    scene.await("leader", () -> cluster.leader().isPresent());
    User other = scene.connect(scene.leader());
    assertThat(other.<Long>call(db -> db.write(tx -> tx.put(counter, new byte[] {9}))))
        .isEqualTo(lost);
    if (restarts) {
      site.crash();
      site.start();
    }
    world.run(10 * SECONDS);
    cluster.network().mendAll();

    assertThat(engineer("bob").read(counter)).isEqualTo(9);
  }

  @Test
  void thePastIsRightThoughTheSiteNodeHoldsThePresent() {
    long changed = headOffice.increment(counter);
    long deleted = headOffice.call(db -> db.write(tx -> tx.delete(counter)));
    User ann = engineer("ann");
    assertThat(ann.<byte[]>call(db -> db.read(view -> view.get(counter)))).isNull();

    assertThat(asOf(ann, changed - 1)).containsExactly(0);
    assertThat(asOf(ann, changed)).containsExactly(1);
    assertThat(asOf(ann, deleted)).isNull();
  }

  @Test
  void aCommitWaitsForAGatewayThatIsBehindTheSiteNode() {
    scene.await("session", () -> site.report().trouble().isEmpty());
    Machine ofSite = cluster.connections(site.host().site()).getFirst().gateway();
    Machine lagging =
        scene.followers().stream().filter(one -> !one.equals(ofSite)).findFirst().orElseThrow();
    User ann = engineer("ann", lagging);
    ann.increment(counter);
    cluster.network().delay(scene.leader().id(), lagging.id(), 250 * MILLIS);
    List<Reply> outcomes = scene.repliesTo(Request.Commit.class, ann.workstation::equals);

    headOffice.increment(counter);
    assertThat(ann.read(counter)).isEqualTo(2);
    ann.increment(counter);

    assertThat(outcomes).singleElement().isInstanceOf(Reply.Committed.class);
  }

  @Test
  void aWarmUpdateCrossesTheLinkOnceThoughItsCacheIsStaleAndItCreates() {
    User ann = engineer("ann");
    Function<Database, Long> save = db -> db.write(tx -> tx.createApart(tx.get(counter)));
    ann.call(save);
    for (int i = 0; i < 8; i++) {
      headOffice.increment(counter);
      world.run(3 * SECONDS);
      long start = world.nowMicros();

      ann.call(save);

      assertThat(world.nowMicros() - start).isBetween(ROUND_TRIP, ROUND_TRIP * 3 / 2);
    }
  }

  @Test
  void aWorkstationThatOnlyLookedDistantLeavesTheSiteNode() {
    User ann = engineer("ann");

    cluster.moveAway(ann.workstation, 0);
    world.run(3 * SECONDS);

    assertThat(site.report().workstations()).isZero();
  }

  @Test
  void aWatchIsPushedThroughTheSiteNode() {
    User ann = engineer("ann");
    List<Watch.Change> seen = new ArrayList<>();
    ann.call(db -> db.watch(new long[] {counter}, seen::addAll));
    world.run(SECONDS);

    headOffice.increment(counter);
    world.run(2 * ROUND_TRIP);

    assertThat(seen).hasSize(1);
  }

  @Test
  void aRevokedNameGetsNothingFromTheSiteNode() {
    scene.await("session", () -> site.report().trouble().isEmpty());
    assertThat(reportFor("ann").trouble()).isEmpty();

    scene.order(scene.leader(), new Request.Admin.Revoke("ann"));
    world.run(ROUND_TRIP);

    assertThatThrownBy(() -> reportFor("ann")).isInstanceOf(UnavailableException.class);
    assertThat(reportFor("bob").trouble()).isEmpty();
  }

  @Test
  void workstationsLeaveARemovedSiteNodeThatHasNotHeardOfIt() {
    User ann = engineer("ann");
    cutOff(site.host());

    scene.order(scene.leader(), new Request.Admin.Revoke(site.address().name()));
    world.run(ROUND_TRIP);

    assertThat(site.report().trouble()).isEmpty();
    assertThat(site.report().workstations()).isZero();
    assertThat(ann.read(counter)).isZero();
  }

  @Test
  void anIdleLaptopsOfflineViewStaysCurrent(@TempDir Path folder) {
    User ann = engineer(scene.leader(), options -> options.withCacheFile(folder.resolve("cache")));
    assertThat(ann.read(counter)).isZero();
    world.run(5 * SECONDS);

    headOffice.increment(counter);
    world.run(5 * SECONDS);

    assertThat(ann.<byte[]>call(db -> db.offline().get(counter))).containsExactly(1);
    assertThat(site.report().workstations()).isOne();
  }

  @Test
  void aSiteNodeWhoseDiskIsVerySlowAsksTheCluster() {
    long[] parts = createParts();
    User ann = engineer("ann");
    readAll(ann, parts);
    ann.workstation.crash();
    world.run(SECONDS);
    site.crash();
    site.start();
    User bob = engineer("bob");
    site.slowDisk(SECONDS);
    long start = world.nowMicros();

    readAll(bob, parts);

    assertThat(world.nowMicros() - start).isLessThan(6 * SECONDS);
  }

  @Test
  void aSiteNodeWhoseDiskHangsAsksTheCluster() {
    long[] parts = createParts();
    User ann = engineer("ann");
    List<byte[]> values = readAll(ann, parts);
    ann.workstation.crash();
    world.run(SECONDS);
    site.crash();
    site.start();
    User bob = engineer("bob");
    site.hangDisk();
    long start = world.nowMicros();

    assertThat(readAll(bob, parts)).containsExactlyElementsOf(values);

    assertThat(world.nowMicros() - start).isLessThan(6 * SECONDS);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void aMissDoesWithoutASiteNodeThatLags() {
    long[] parts = createParts();
    User ann = engineer("ann");
    OpenTransaction open = ann.call(Database::begin);
    cluster
        .machines()
        .forEach(node -> cluster.network().narrow(node.id(), site.host().site(), 80_000));
    long start = world.nowMicros();

    ann.call(_ -> open.getMany(parts));

    assertThat(world.nowMicros() - start).isLessThan(6 * SECONDS);
  }

  @Test
  void aLongReadStaysWithASiteNodeThatKeepsAnswering() {
    long[] parts =
        Stream.generate(this::createParts).limit(5).flatMapToLong(LongStream::of).toArray();
    User ann = engineer(scene.leader(), options -> options.withCacheBytes(64 << 20));
    cluster
        .machines()
        .forEach(node -> cluster.network().narrow(node.id(), site.host().site(), 600_000));
    List<Reply> direct = scene.repliesTo(Request.Fetch.class, ann.workstation::equals);

    readAll(ann, parts);

    assertThat(direct).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOfficeThatOpensTheSameMeshesAtOnceStaysWithItsSiteNode(boolean reserves) {
    byte[] mesh = randomMesh();
    long[] meshes = createCopies(mesh, 4);
    List<User> office =
        Stream.generate(() -> engineer(scene.leader(), options -> options.withCacheBytes(64 << 20)))
            .limit(4)
            .toList();
    cluster
        .machines()
        .forEach(node -> cluster.network().narrow(node.id(), site.host().site(), 1_250_000));
    List<Reply> direct = scene.repliesTo(Request.Fetch.class, from -> !from.equals(site.host()));
    List<Reply> grants = scene.repliesTo(Request.Reserve.class, _ -> true);
    List<List<byte @Nullable []>> opened = new ArrayList<>();

    for (User user : office) {
      if (reserves) {
        startUnderReservation(user, tx -> opened.add(tx.getMany(meshes)));
      } else {
        var _ = user.start(db -> opened.add(db.read(view -> view.getMany(meshes))));
      }
    }
    world.run(20 * SECONDS);

    assertThat(direct.size()).as("fetches past the site node").isZero();
    assertThat(grants).hasSize(reserves ? office.size() : 0);
    assertThat(opened.size()).isEqualTo(office.size());
    opened.forEach(values -> assertThat(values).containsOnly(mesh));
  }

  @Test
  void valuesThatDoNotFitOneAnswerCrossTheLinkOnce() {
    byte[] mesh = randomMesh();
    long[] meshes = createCopies(mesh, 12);
    User ann = engineer(scene.leader(), options -> options.withCacheBytes(256 << 20));
    cluster
        .machines()
        .forEach(node -> cluster.network().narrow(node.id(), site.host().site(), 5 << 20));
    List<Reply> direct = scene.repliesTo(Request.Fetch.class, ann.workstation::equals);

    assertThat(readAll(ann, meshes)).containsOnly(mesh);

    assertThat(direct).isEmpty();
    assertThat(site.report().linkBytes()).isLessThan((meshes.length + 1L) * mesh.length);
  }

  @Test
  void aSiteNodeThatLagsKeepsAReservationForAboutItsLease() {
    User ann = engineer("ann");
    long[] parts = createParts();
    readAll(ann, parts);
    List<Reply> grants = scene.repliesTo(Request.Reserve.class, ann.workstation::equals);
    int[] runs = {0};
    Supplier<Long> update =
        ann.start(
            db ->
                db.write(
                    tx -> {
                      tx.put(counter, new byte[] {(byte) (tx.get(counter)[0] + 1)});
                      if (++runs[0] == 1) {
                        ann.workstation.sleep(SECONDS); // It earns a long reservation.
                      }
                    }));
    scene.await("first run", () -> runs[0] == 1);
    headOffice.increment(counter);
    boolean[] hasLost = {false};
    cluster.addTap(
        new Tap() {
          @Override
          public void onAnswer(Connection connection, Request request, Answer answer) {
            if (!hasLost[0] && answer.reply() instanceof Reply.Conflict) {
              hasLost[0] = true;
              ann.workstation.program().freeze();
            }
          }
        });
    scene.await("conflict", () -> hasLost[0]);
    makeSiteNodeLag(parts);
    world.run(ROUND_TRIP);
    headOffice.create(1);
    ann.workstation.program().thaw();
    scene.await("grant", () -> !grants.isEmpty());
    long start = world.nowMicros();

    headOffice.increment(counter);

    assertThat(world.nowMicros() - start).isLessThan(2 * SECONDS);
    assertThat(update.get()).isPositive();
    assertThat(headOffice.read(counter)).isEqualTo(3);
  }

  @Test
  void anUpdateOfAHotObjectCommitsThoughItsSiteNodeKeepsLagging() {
    User ann = engineer("ann");
    var _ =
        headOffice.start(
            db -> {
              while (true) {
                db.write(tx -> tx.put(counter, new byte[] {(byte) (tx.get(counter)[0] + 1)}));
                headOffice.workstation.sleep(100 * MILLIS);
              }
            });
    for (int millis = 100; millis <= 3000; millis += 100) {
      cluster.moveAway(site.host(), millis * MILLIS);
      world.run(2 * SECONDS);
    }
    assertThat(site.report().workstations()).isOne();

    long commit =
        ann.call(
            db ->
                db.write(
                    tx -> {
                      tx.put(counter, new byte[] {(byte) (tx.get(counter)[0] + 1)});
                      ann.workstation.sleep(SECONDS);
                    }));

    assertThat(commit).isPositive();
  }

  private User engineer(String name) {
    return engineer(name, scene.leader());
  }

  private User engineer(String name, Machine gateway) {
    return engineer(gateway, options -> options.withName(name));
  }

  private User engineer(Machine gateway, UnaryOperator<ClientOptions> settings) {
    int before = site.report().workstations();
    User user = scene.connect(gateway, settings);
    cluster.moveAway(user.workstation, ROUND_TRIP);
    scene.await("use of the site node", () -> site.report().workstations() > before);
    return user;
  }

  private Reply.SiteReport reportFor(String name) {
    Workstation desk = cluster.addWorkstation();
    ClientOptions options = ClientOptions.of(scene.leader().address()).withName(name);
    return desk.call(() -> AdminClient.connect(options, desk).reportOf(site.address()));
  }

  private byte @Nullable [] asOf(User user, long commit) {
    return user.call(
        db -> {
          try (var past = db.history().asOf(commit)) {
            return past.get(counter);
          }
        });
  }

  /** Gives the site node alone a minute of changes to download. It never falls silent. */
  private void makeSiteNodeLag(User holder) {
    long[] parts = createParts();
    readAll(holder, parts);
    makeSiteNodeLag(parts);
  }

  private void makeSiteNodeLag(long[] parts) {
    cluster
        .machines()
        .forEach(node -> cluster.network().narrow(node.id(), site.host().site(), 20_000));
    headOffice.call(
        db -> db.write(tx -> LongStream.of(parts).forEach(id -> tx.put(id, randomPart()))));
  }

  private void cutOff(Workstation party) {
    cluster
        .machines()
        .forEach(node -> cluster.network().cut(node.id(), party.site(), Network.Cut.STALLS));
  }

  private long[] createParts() {
    return headOffice.call(
        db ->
            db.update(tx -> LongStream.range(0, 1280).map(_ -> tx.create(randomPart())).toArray()));
  }

  /** Starts an update whose long first run loses a conflict, and whose second does the work. */
  private void startUnderReservation(User user, Consumer<Transaction> work) {
    long id = headOffice.create(1)[0];
    int[] runs = {0};
    var _ =
        user.start(
            db ->
                db.write(
                    tx -> {
                      tx.put(id, new byte[] {(byte) (tx.get(id)[0] + 1)});
                      if (++runs[0] == 1) {
                        user.workstation.sleep(2 * SECONDS);
                      } else {
                        work.accept(tx);
                      }
                    }));
    scene.await("first run", () -> runs[0] == 1);
    headOffice.increment(id);
  }

  private long[] createCopies(byte[] value, int count) {
    return LongStream.range(0, count)
        .map(_ -> headOffice.<Long>call(db -> db.update(tx -> tx.create(value))))
        .toArray();
  }

  private byte[] randomMesh() {
    byte[] mesh = new byte[4 << 20];
    world.random().nextBytes(mesh);
    return mesh;
  }

  private byte[] randomPart() {
    byte[] part = new byte[PART_BYTES];
    world.random().nextBytes(part);
    return part;
  }

  private static List<byte @Nullable []> readAll(User user, long[] ids) {
    return user.call(db -> db.read(view -> view.getMany(ids)));
  }
}
