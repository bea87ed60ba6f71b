package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.Baseline;
import dev.keelson.client.Commit;
import dev.keelson.client.Database;
import dev.keelson.client.Snapshot;
import dev.keelson.client.internal.TakeOverPlan;
import dev.keelson.protocol.MirrorState;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.server.core.Salvage;
import dev.keelson.server.replication.Raft;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Cluster;
import dev.keelson.simulation.world.Disk;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Network;
import dev.keelson.simulation.world.Tap;
import dev.keelson.simulation.world.World;
import dev.keelson.simulation.world.Wreck;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The link between the sites was down for longer than the leader keeps its log. */
class LongOutageTest {
  private static final class HistoryLost extends RuntimeException {}

  private static final class SeveralWentAhead extends RuntimeException {}

  private static final int OUTAGE_COMMITS = 1000;

  private final Scene scene = new Scene(cluster -> cluster.found(4, 3, 3), 64 << 10);
  private final World world = scene.world;
  private final Cluster cluster = scene.cluster;
  private final TwoSites sites = new TwoSites(cluster, 80 * MILLIS);
  private final List<Machine> yard = sites.main();
  private final User ann = scene.connectAnywhere();
  private final long[] parts = ann.create(30);
  private final long created = ann.call(db -> db.read(view -> view.commitNumber()));
  private final Map<String, Long> baselines = new TreeMap<>();

  /** The mirrors to which no values come. */
  private Predicate<Machine> isStarved = _ -> false;

  private Predicate<Machine> getsNoHistory = _ -> false;
  private long cut;

  @BeforeEach
  void filterReads() {
    cluster.addTap(
        new Tap() {
          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            return switch (message) {
              case PeerMessage.ReadResult _ ->
                  to <= yard.size() || !isStarved.test(cluster.machine(to));
              case PeerMessage.Read read when read.query() instanceof PeerMessage.Past ->
                  !getsNoHistory.test(cluster.machine(from));
              default -> true;
            };
          }
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"-,-,-", "a,b,c,a,b,c", "a,b,c,c"})
  void theSiteTakesOverFromTheLastCutWhileItsFirstMirrorsCopy(String zones) {
    sufferOutage(zones);
    isStarved = _ -> true;
    sites.mendLink();
    world.run(400 * SECONDS); // A node that seemed silent would be dead by now.
    assertThat(sites.second()).anyMatch(this::hasJumped);
    assertThat(sites.measure("mirror_ready")).isOne();
    List<Machine> copying = sites.second().stream().filter(this::hasJumped).toList();
    boolean[] hearsNewLeader = {false};
    cluster.addTap(
        new Tap() {
          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            return hearsNewLeader[0] || !copying.contains(cluster.machine(to));
          }
        });
    assertThat(takeOver().candidate().held().commit()).isEqualTo(cut);
    assertThat(readParts()).containsOnly(0);
    hearsNewLeader[0] = true;
    assertThatThrownBy(() -> world.run(5 * SECONDS)).hasMessage(Raft.DIVERGED);
  }

  @Test
  void itTakesOverFromThePresentWhileTheOthersCopy() {
    sufferOutage("-,-,-");
    isStarved = mirror -> !mirror.equals(sites.second().getFirst());
    sites.mendLink();
    scene.await("snapshots", () -> sites.second().stream().allMatch(this::hasJumped));
    world.run(SECONDS);
    List<Integer> values = readParts();
    takeOver();
    assertThat(readParts()).isEqualTo(values).doesNotContain(0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"-,-,-", "a,b,c,a,b,c"})
  void aTakeOverIsPossibleAtEveryMomentUntilTheSiteHasCaughtUp(String zones) {
    sufferOutage(zones);
    sites.mendLink();
    long commit = scene.leader().status().commitNumber();
    Probe[] probes =
        sites.second().stream()
            .map(mirror -> new Probe(cluster.addWorkstation(), mirror, "admin"))
            .toArray(Probe[]::new);
    for (int looks = 0; sites.measure("mirrored_commit") < commit; looks++) {
      assertThat(looks).isLessThan(500);
      var _ = ann.startIncrement(parts[looks % parts.length]);
      sites.cutLink(Network.Cut.STALLS); // As in a take-over, the answers are of a quiet site.
      world.run(60 * MILLIS);
      List<MirrorState> states =
          Stream.of(probes)
              .map(probe -> (Reply.Mirror) scene.ask(probe, new Request.Admin.DescribeMirror()))
              .map(Reply.Mirror::state)
              .toList();
      assertThat(TakeOverPlan.ofSite(states))
          .as("%s", states)
          .isInstanceOfSatisfying(
              TakeOverPlan.Ready.class, plan -> assertThat(plan.witnesses()).isEmpty());
      sites.mendLink();
      world.run(100 * MILLIS);
    }
    sites.awaitMirrored();
  }

  @ParameterizedTest
  @CsvSource({"'-,-,-', false", "'-,-,-', true", "'a,b,c,a,b,c', false"})
  void aTakeOverBeforeTheHistoryHasComeKeepsThatFromBeforeTheOutage(
      String zones, boolean afterPowerCut) {
    sufferOutage(zones);
    getsNoHistory = this::isFar;
    sites.mendLink();
    world.run(60 * SECONDS);
    assertThat(sites.second().getFirst().measure("versions_copied")).isPositive();
    yard.forEach(Machine::crash);
    if (afterPowerCut) {
      sites.second().forEach(Machine::crash);
      sites.second().forEach(Machine::start);
    }

    world.run(3 * SECONDS);

    assertThat(sites.planTakeOver())
        .isInstanceOfSatisfying(
            TakeOverPlan.Ready.class,
            plan -> assertThat(plan.seenCommit()).isEqualTo(cut + OUTAGE_COMMITS));
    assertThat(takeOverAndEmptyThoseLeftOut().candidate().held().commit()).isEqualTo(cut);
    assertWholePast(cut);
  }

  @Test
  void theMirrorThatSuchATakeOverLeavesOutKeepsTheObjectsOfTheOutage() throws Exception {
    sufferOutage("-,-,-");
    Machine first = sites.second().getFirst();
    getsNoHistory = this::isFar;
    sites.mendLink();
    world.run(10 * SECONDS);

    assertThatThrownBy(
            () -> {
              takeOver();
              world.run(5 * SECONDS);
            })
        .hasMessage(Raft.DIVERGED);

    first.crash();
    assertThat(new Salvage(List.of(Wreck.of(cluster, first)), false).commitNumber())
        .isEqualTo(cut + OUTAGE_COMMITS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTakeOverHasTheOutageAndItsBaselinesOnceTheFirstMirrorHasTheHistory(boolean afterPowerCut) {
    sufferOutage("-,-,-");
    getsNoHistory = node -> isFar(node) && !node.equals(sites.second().getFirst());
    sites.mendLink();
    scene.await("snapshots", () -> sites.second().stream().allMatch(this::hasJumped));
    yard.forEach(Machine::crash);
    if (afterPowerCut) {
      sites.second().forEach(Machine::crash);
      sites.second().forEach(Machine::start);
    }

    takeOver();

    assertWholePast(cut + OUTAGE_COMMITS);
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 600, 1000, 1400, 1800, 2200, 2600, 3000, 3500, 4000, 5000, 7000})
  void theHistoryIsWholeWheneverTheMainSiteIsLost(int millisAfterTheOutage) {
    sufferOutage("-,-,-");
    sites.mendLink();
    world.run(millisAfterTheOutage * MILLIS);

    assertWholePast(takeOverAndEmptyThoseLeftOut().candidate().held().commit());
  }

  @Test
  void theOnlyWholeMirrorDoesNotGoFirstAfterASecondOutage() {
    sufferOutage("-,-,-");
    getsNoHistory = node -> isFar(node) && !node.equals(sites.second().getFirst());
    sites.mendLink();
    scene.await("snapshots", () -> sites.second().stream().allMatch(this::hasJumped));
    world.run(3 * SECONDS);
    sites.cutLink(Network.Cut.DROPS);
    LongStream.range(0, OUTAGE_COMMITS).forEach(_ -> ann.increment(parts[0]));
    getsNoHistory = this::isFar;
    sites.mendLink();
    world.run(10 * SECONDS);

    assertThat(takeOverAndEmptyThoseLeftOut().candidate().held().commit())
        .isEqualTo(cut + OUTAGE_COMMITS);
    assertWholePast(cut + OUTAGE_COMMITS);
  }

  @Test
  void aTakeOverKeepsTheHistoryThatOnlyTheFirstMirrorHadNoRoomFor() {
    sufferOutage("-,-,-");
    Machine first = sites.second().getFirst();
    first.setHistoryCapacity(4 << 10);
    getsNoHistory = node -> isFar(node) && !node.equals(first);
    sites.mendLink();
    world.run(60 * SECONDS);

    assertWholePast(takeOverAndEmptyThoseLeftOut().candidate().held().commit());
  }

  @ParameterizedTest
  @ValueSource(strings = {"-,-,-", "a,b,c,a,b,c"})
  void aTakeOverHasTheOutagesHistoryOnceTheGroupWithRoomHasCopied(String zones) {
    sufferOutage(zones);
    List<Machine> second = sites.second();
    second.getFirst().setHistoryCapacity(4 << 10);
    sites.mendLink();
    scene.await("a snapshot", () -> second.stream().anyMatch(this::hasJumped));
    int group = second.indexOf(second.stream().filter(this::hasJumped).findAny().orElseThrow()) % 3;
    getsNoHistory = node -> isFar(node) && second.indexOf(node) % 3 != group;
    world.run(60 * SECONDS);

    assertThat(takeOverAndEmptyThoseLeftOut().candidate().held().commit())
        .isEqualTo(cut + OUTAGE_COMMITS);
    assertWholePast(cut + OUTAGE_COMMITS);
  }

  @Test
  @ExpectedToFail(
      value = "The others give up the last cut for the outage's commits, which have no history yet",
      withExceptions = HistoryLost.class)
  void aTakeOverKeepsTheHistoryIfTheFirstMirrorLosesItsRoomWhileItCopies() {
    sufferOutage("-,-,-");
    Machine first = sites.second().getFirst();
    getsNoHistory = this::isFar;
    sites.mendLink();
    scene.await("a snapshot", () -> hasJumped(first));
    first.setHistoryCapacity(4 << 10);
    getsNoHistory = node -> isFar(node) && !node.equals(first);
    world.run(60 * SECONDS);

    takeOverAndEmptyThoseLeftOut();

    world.run(60 * SECONDS);
    User reader = scene.connect(sites.main().getLast(), _ -> TwoSites.optionsFor(sites.main()));
    assertThat(readParts()).doesNotContain(0);
    if (reader.<Long>call(db -> db.history().oldest()) > 0) {
      throw new HistoryLost();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {70, 190, 310, 430})
  void onlyOneMirrorGoesFirstThoughTheirRoomKeepsChanging(int periodMillis) {
    sufferOutage("-,-,-");
    List<Machine> second = sites.second();
    for (Machine one : second) {
      second.forEach(other -> cluster.network().delay(one.id(), other.id(), 400 * MILLIS));
    }
    isStarved = _ -> true;
    sites.mendLink();
    for (int turn = 0; turn < 30; turn++) {
      for (Machine mirror : second) {
        mirror.setHistoryCapacity(second.indexOf(mirror) == turn % 3 ? 1 << 30 : 1 << 20);
      }
      world.run(periodMillis * MILLIS);
    }
    world.run(5 * SECONDS);

    assertThat(second).filteredOn(this::hasJumped).hasSize(1);
  }

  @Test
  @ExpectedToFail(
      value = "Mirrors that restart on the checkpoint of their first copy keep no order",
      withExceptions = SeveralWentAhead.class)
  void onlyOneMirrorGoesFirstAfterACrashOfANewSite() {
    Stream.of("", "", "").forEach(sites::addMirror);
    scene.await("readiness", () -> sites.measure("mirror_ready") == 1);
    cut = scene.leader().status().commitNumber();
    sites.second().forEach(Machine::crash);
    changeParts("during");
    isStarved = _ -> true;

    sites.second().forEach(Machine::start);
    scene.await("a snapshot", () -> sites.second().stream().anyMatch(this::hasJumped));
    world.run(5 * SECONDS);

    if (sites.second().stream().filter(this::hasJumped).count() > 1) {
      throw new SeveralWentAhead();
    }
  }

  @Test
  void aNewSiteIsNotReadyUntilItHasTheHistory() {
    changeParts("during");
    world.run(3 * SECONDS);
    getsNoHistory = this::isFar;
    Stream.of("", "", "").forEach(sites::addMirror);
    world.run(60 * SECONDS);
    assertThat(sites.second().getFirst().measure("versions_copied")).isPositive();
    assertThat(sites.measure("mirror_ready")).isZero();

    getsNoHistory = _ -> false;
    scene.await("readiness", () -> sites.measure("mirror_ready") == 1);

    assertWholePast(takeOver().candidate().held().commit());
  }

  @Test
  void aBaselineThatTheMainSiteHasLostHoldsUpNoMirror() {
    changeParts("lost");
    getsNoHistory = _ -> true;
    for (Machine node : yard) {
      world.run(5 * SECONDS);
      node.replaceDisk(new Disk());
      node.start();
    }
    world.run(5 * SECONDS);
    getsNoHistory = _ -> false;
    scene.await(
        "loss",
        () ->
            yard.stream()
                .flatMap(node -> node.status().waiting().stream())
                .anyMatch(what -> what.startsWith("lacks the baseline")));
    world.run(30 * SECONDS);

    Stream.of("", "", "").forEach(sites::addMirror);
    world.run(60 * SECONDS);

    assertThat(sites.measure("mirror_ready")).isOne();
    sites.cutLink(Network.Cut.DROPS);
    sites.second().getLast().crash(); // It cannot say that it lacks the baseline too.
    changeParts("during");
    sites.mendLink();
    long commit = ann.increment(parts[0]);
    scene.await("the cut", () -> sites.measure("mirrored_commit") >= commit);
  }

  @Test
  void aSiteWithAMirrorDownCanTakeOverWhileItCopies() {
    copyWithAMirrorDown();
    Machine down = sites.second().getLast();
    Machine ahead = sites.second().getFirst();
    yard.forEach(Machine::crash);
    isStarved = _ -> false;
    boolean[] isEmptied = {false}; // It would halt, which ends a simulation.
    cluster.addTap(
        new Tap() {
          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            return to != ahead.id() || from == to || isEmptied[0];
          }
        });
    assertThat(sites.takeOver(down)).isInstanceOf(TakeOverPlan.Objection.class);

    assertThat(sites.takeOver(down, ahead)).isInstanceOf(TakeOverPlan.Ready.class);

    assertThat(readParts()).containsOnly(0);
    ahead.replaceDisk(new Disk());
    isEmptied[0] = true;
    ahead.start();
    assertWholePast(cut);
    scene.connect(ahead, _ -> TwoSites.optionsFor(sites.main())).increment(parts[0]);
    down.start();
    world.run(20 * SECONDS);
    sites.main().get(1).crash();
    assertThat(readParts()).containsOnlyOnce(1);
  }

  @Test
  void itCanOnceThatMirrorIsStarted() {
    copyWithAMirrorDown();
    yard.forEach(Machine::crash);
    assertThat(sites.takeOver()).isInstanceOf(TakeOverPlan.Objection.class);

    sites.second().getLast().start();

    takeOverAndEmptyThoseLeftOut();
    assertWholePast(cut);
  }

  @Test
  void aSiteWithFullDisksKeepsTheLastCutUntilItHasRoom() {
    sufferOutage("-,-,-");
    sites.second().forEach(mirror -> mirror.setDiskFull(true));
    sites.mendLink();
    world.run(30 * SECONDS);
    assertThat(sites.second()).noneMatch(this::hasJumped);
    assertThat(sites.measure("mirror_ready")).isOne();
    sites.second().forEach(mirror -> mirror.setDiskFull(false));
    sites.awaitMirrored();
  }

  @Test
  void theOthersCopyIfTheFirstMirrorIsLost() {
    sufferOutage("-,-,-");
    isStarved = _ -> true;
    sites.mendLink();
    world.run(5 * SECONDS);
    sites.second().getFirst().crash();
    isStarved = _ -> false;
    long commit = ann.increment(parts[0]);
    scene.await("the cut", () -> sites.measure("mirrored_commit") >= commit);
  }

  @Test
  @ExpectedToFail(
      value = "No group of nodes has just one mirror of each shard, so all copy at once",
      withExceptions = AssertionError.class)
  void aLargerSiteWithoutZonesCanTakeOverWhileItCopies() {
    sufferOutage("-,-,-,-,-,-");
    isStarved = _ -> true;
    sites.mendLink();
    world.run(5 * SECONDS);
    takeOver();
  }

  @Test
  void whileSuchASiteCopiesSalvageHasTheLastCut() throws Exception {
    sufferOutage("-,-,-,-,-,-");
    isStarved = _ -> true;
    sites.mendLink();
    scene.await("snapshots", () -> sites.second().stream().allMatch(this::hasJumped));
    world.run(3 * SECONDS);
    assertThat(sites.measure("mirror_ready")).isZero();
    sites.second().forEach(Machine::crash);
    var wrecks = sites.second().stream().map(node -> Wreck.of(cluster, node)).toList();
    assertThat(new Salvage(wrecks, false).commitNumber()).isGreaterThanOrEqualTo(cut);
    isStarved = _ -> false;
    sites.second().forEach(Machine::start);
    sites.awaitMirrored();
  }

  private void copyWithAMirrorDown() {
    sufferOutage("-,-,-");
    sites.second().getLast().crash();
    isStarved = _ -> true;
    sites.mendLink();
    world.run(30 * SECONDS);
  }

  /** Every part changes, and a shard is opened. A zone of "-" is none. */
  private void sufferOutage(String zones) {
    for (String zone : zones.split(",", -1)) {
      sites.addMirror(zone.replace("-", ""));
    }
    keepBaseline("before");
    sites.awaitMirrored();
    cut = scene.leader().status().commitNumber();
    sites.cutLink(Network.Cut.DROPS);
    scene.order(scene.leader(), new Request.Admin.Provision(3, 1000));
    changeParts("during");
    world.run(3 * SECONDS);
  }

  private void changeParts(String baseline) {
    for (int i = 0; i < OUTAGE_COMMITS; i++) {
      ann.increment(parts[i % parts.length]);
      if (i == OUTAGE_COMMITS / 2) {
        keepBaseline(baseline);
      }
    }
  }

  private void keepBaseline(String name) {
    long commit = scene.leader().status().commitNumber();
    ann.call(db -> db.history().keep(name, commit));
    baselines.put(name, commit);
  }

  /** The site must have every commit up to this one, and the baselines among them. */
  private void assertWholePast(long last) {
    world.run(60 * SECONDS); // The horizon would rise past a hole.
    User reader = scene.connect(sites.main().getLast(), _ -> TwoSites.optionsFor(sites.main()));
    assertThat(reader.<Long>call(db -> db.history().oldest())).isZero();
    assertThat(
            reader.<List<Long>>call(
                db -> db.history().commitsAfter(0).map(Commit::number).limit(last).toList()))
        .isEqualTo(LongStream.rangeClosed(1, last).boxed().toList());
    baselines.forEach(
        (name, commit) ->
            assertThat(
                    reader.<Optional<Long>>call(
                        db -> db.history().baseline(name).map(Baseline::commit)))
                .isEqualTo(Optional.of(commit).filter(_ -> commit <= last)));
    LongStream.concat(
            LongStream.of(created, (created + last) / 2, last),
            baselines.values().stream().mapToLong(Long::longValue))
        .filter(commit -> commit <= last)
        .forEach(
            commit ->
                assertThat(reader.<Long>call(db -> sumAt(db, commit))).isEqualTo(commit - created));
  }

  /** Each commit has added one. */
  private long sumAt(Database db, long commit) {
    try (Snapshot past = db.history().asOf(commit)) {
      return LongStream.of(parts).map(id -> past.get(id)[0]).sum();
    }
  }

  /** They would halt, which ends a simulation. */
  private TakeOverPlan.Ready takeOverAndEmptyThoseLeftOut() {
    boolean[] mayLead = {false};
    cluster.addTap(
        new Tap() {
          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            return mayLead[0] || from <= yard.size() || !(message instanceof PeerMessage.AskVote);
          }
        });
    TakeOverPlan.Ready plan = takeOver();
    for (Machine node : sites.main()) {
      if (plan.nodes().stream().noneMatch(one -> one.node() == node.id())) {
        node.replaceDisk(new Disk());
        node.start();
      }
    }
    mayLead[0] = true;
    return plan;
  }

  private boolean isFar(Machine node) {
    return !yard.contains(node);
  }

  private boolean hasJumped(Machine mirror) {
    return mirror.status().commitNumber() > cut;
  }

  private TakeOverPlan.Ready takeOver() {
    yard.forEach(Machine::crash);
    isStarved = _ -> false;
    getsNoHistory = _ -> false;
    TakeOverPlan plan = sites.takeOver();
    assertThat(plan).isInstanceOf(TakeOverPlan.Ready.class);
    return (TakeOverPlan.Ready) plan;
  }

  private List<Integer> readParts() {
    User reader = scene.connect(sites.main().getLast(), _ -> TwoSites.optionsFor(sites.main()));
    return LongStream.of(parts).mapToObj(reader::read).toList();
  }
}
